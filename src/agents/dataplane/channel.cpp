#include "dataplane/channel.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/codec.h"
#include "model/frames.h"
#include "model/keep_alives.h"
#include "model/pulses.h"
#include "model/timers.h"

namespace hollowmere::dataplane {
namespace {

constexpr std::size_t kMaxRecordBytes = 70;
constexpr std::size_t kMaxHeaderBytes = 26;
// Ethernet, IPv4, UDP, the seal and the header.
constexpr std::int64_t kBytesAroundRecords = kFrameOverhead + 28 + 32 + kMaxHeaderBytes;
constexpr Micros kKeepSent = micros(timers::kMaxLag) / 2;
constexpr std::uint64_t kShortGap = 8;  // datagrams

bool is_for_a_way(const protocol::Record& record) {
  const auto names_a_way = [](const auto& held) {
    if constexpr (requires { held.link; }) return (held.link & protocol::kWayBit) != 0;
    return false;
  };
  return std::visit(names_a_way, record);
}

}  // namespace

// Each keep-alive of a way brings that way's allowance for the tick, and takes the first part of it. A pulse
// brings its own, and adds it to what is left.
bool Channel::send_reserved(const protocol::Record& record, Micros now) {
  if (std::holds_alternative<protocol::KeepAlive>(record)) {
    if (std::exchange(allowed_at_, now) != now) reserved_bytes_left_ = 0;
    reserved_bytes_left_ += kKeepAliveBytesInATick;
  }
  if (std::holds_alternative<protocol::Pulse>(record)) reserved_bytes_left_ += kPulseBytes;
  if (kMaxHeaderBytes + reserved_.size() + kMaxRecordBytes > protocol::kMaxDatagramBytes) seal_reserved();
  const std::size_t before = reserved_.size();
  Encoder(reserved_).put(record);
  const std::int64_t bytes =
      static_cast<std::int64_t>(reserved_.size() - before) + (before == 0 ? kBytesAroundRecords : 0);
  if (bytes > reserved_bytes_left_) {
    reserved_.resize(before);
    return false;
  }
  reserved_bytes_left_ -= bytes;
  return true;
}

std::string Channel::next_header() {
  return encode(protocol::Header{protocol::kVersion, stream_, ++number_, route_.way});
}

void Channel::seal_reserved() {
  if (reserved_.empty()) return;
  sealed_.push_back({address_, next_header() + reserved_, route_, true});
  reserved_.clear();
}

void Channel::send(const protocol::Record& record, Micros now) {
  if (is_for_a_way(record) && send_reserved(record, now)) return;
  if (kMaxHeaderBytes + frames_.size() + others_.size() + kMaxRecordBytes > protocol::kMaxDatagramBytes) seal(now);
  Encoder(std::holds_alternative<protocol::Frame>(record) ? frames_ : others_).put(record);
}

void Channel::seal(Micros now) {
  if (frames_.empty() && others_.empty()) return;
  std::string& bytes = sealed_.emplace_back(Datagram{address_, next_header(), route_}).bytes;
  bytes.reserve(kMaxHeaderBytes + frames_.size() + others_.size());
  bytes += frames_;
  if (!frames_.empty()) {
    // Dropping the old ones in bulk keeps the cost for each constant.
    if (!sent_.empty() && sent_.front().at < now - 2 * kKeepSent) {
      std::erase_if(sent_, [&](const Sent& sent) { return sent.at < now - kKeepSent; });
    }
    sent_.push_back({number_, now, bytes});
  }
  bytes += others_;
  frames_.clear();
  others_.clear();
}

// A long pause between keep-alives may be the link's doing. It is the sender's if that says itself that it runs late.
void Channel::note_keep_alive(const protocol::KeepAlive& keep_alive, Micros arrived) {
  const Micros pause_us = arrived - std::exchange(keep_alive_came_, arrived);
  if (pause_us >= 2 * micros(timers::kTick) && keep_alive.stalls_ms * kMillisecond >= micros(timers::kTick))
    far_is_behind_until_ = arrived + std::min(2 * pause_us, micros(timers::kMaxLag));
}

void Channel::ask_for_gaps(Micros now) {
  std::erase_if(gaps_, [this](Gap& gap) {
    auto& [first, count] = gap.request;
    for (; count > 0 && seen_.test(first % kWindow); --count) ++first;
    return count == 0 || gap.requests_left-- == 0;
  });
  for (const Gap& gap : gaps_) send(gap.request, now);
}

void Channel::flush(Micros now, std::vector<Datagram>& out) {
  ask_for_gaps(now);
  seal_reserved();
  seal(now);
  std::ranges::move(sealed_, std::back_inserter(out));
  sealed_.clear();
  hurried_ = false;
}

void Channel::resend(const protocol::Resend& request) {
  const auto is_wanted = [&](const Sent& sent) {
    return sent.number >= request.first && sent.number - request.first < request.count;
  };
  // The repeats of a request may all come within a tick. After an outage, a copy for each would swamp the far end.
  const auto first = std::ranges::find_if(sent_, is_wanted);
  if (first == sent_.end() ||
      (request.count > kShortGap && std::ranges::count(sealed_, first->bytes, &Datagram::bytes) > 0))
    return;
  for (const Sent& sent : sent_) {
    if (is_wanted(sent) && sealed_.size() < kWindow) sealed_.push_back({address_, sent.bytes, route_});
  }
}

bool Channel::is_news(const protocol::Header& header, std::uint64_t& skipped) {
  if (header.stream != far_stream_ || far_number_ == 0) {
    far_stream_ = header.stream;
    far_number_ = header.number - 1;
    seen_.reset();
    gaps_.clear();
  }
  if (header.number > far_number_) {
    skipped = header.number - far_number_ - 1;
    for (std::uint64_t back = 0; back <= skipped && back < kWindow; ++back) {
      seen_.reset((header.number - back) % kWindow);
    }
    far_number_ = header.number;
  }
  if (far_number_ - header.number >= kWindow || seen_.test(header.number % kWindow)) return false;
  seen_.set(header.number % kWindow);
  return true;
}

std::uint64_t Channel::receive(std::string_view bytes, absl::FunctionRef<void(const protocol::Record&)> take) {
  Decoder decoder(bytes);
  const auto header = decoder.get<protocol::Header>();
  if (header.version != protocol::kVersion || header.number == 0) throw DecodeError("a datagram of another version");
  std::uint64_t skipped = 0;
  if (!is_news(header, skipped)) return 0;
  const std::uint64_t wanted = std::min<std::uint64_t>(skipped, kWindow - 1);
  if (wanted > 0 && gaps_.size() < kWindow) gaps_.push_back({{header.number - wanted, wanted}});
  while (!decoder.done()) {
    const auto record = decoder.get<protocol::Record>();
    if (const auto* request = std::get_if<protocol::Resend>(&record)) {
      resend(*request);
    } else {
      take(record);
    }
  }
  return skipped;
}

}  // namespace hollowmere::dataplane
