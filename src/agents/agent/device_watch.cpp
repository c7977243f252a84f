#include "agent/device_watch.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <algorithm>

#include "model/probes.h"
#include "model/timers.h"

namespace hollowmere::agent {
namespace {

constexpr Micros kEvery = micros(kPingEvery);
constexpr std::int32_t kMostUnanswered = 5;
// In one silence. They last until the device has failed, and its chains have left it.
constexpr std::int64_t kMostKnocks = micros(timers::kPromise) / kEvery;
constexpr std::int32_t kAnswersForTrust = 40;
// After a loss of power, a device or the switch may come up a little later than the host.
constexpr std::int64_t kPingsForADeviceToStart = micros(timers::kPromise) / kEvery;
// A device may answer only one ping a second. If it is a firewall that answers the knocks, the verdict on a dead device
// is still in time for its chains.
constexpr Micros kKnocksVouchFor = 1'200 * kMillisecond;
// After so many lone answers it surely limits pings, and other hosts may be getting most of its answers.
constexpr std::int32_t kLoneAnswersOfALimit = 2;
constexpr Micros kKnocksVouchUnderALimitFor = 10 * kSecond;
// For so many pings, a lost knock shows that it is not the device that drops them.
constexpr std::int64_t kLostKnockCountsFor = micros(timers::kFailuresCountFor) / kEvery;
// A stretch is degraded if it loses so many of so many pings, or if so many in a row are slow. A short outage counts as
// no more than two losses.
constexpr std::size_t kLossesToDegrade = 12;
constexpr std::int64_t kPingsForLosses = 200;
constexpr std::int64_t kMostLossesInARow = 2;
constexpr std::int32_t kSlowToDegrade = 5;
constexpr Micros kSlowRoundTrip = 2 * micros(timers::kMaxLag) / 3;
constexpr Micros kLongestRoundTrip = 2 * micros(timers::kMaxLag);

static_assert(kMostUnanswered * kPingEvery < timers::kDownAfter, "the report comes by the time that it is down");
static_assert(kKnocksVouchFor + kEvery < micros(timers::kRecheckUntil));

}  // namespace

void DeviceWatch::watch(std::span<const protocol::WayView> ways, std::span<const LinkIndex> links) {
  auto known = std::exchange(stretches_, {});
  for (std::size_t index = 0; index < ways.size(); ++index) {
    const protocol::WayView& view = ways[index];
    if (!view.device) continue;
    const bool is_from_b = view.device == view.a;
    const std::uint32_t device_ip = is_from_b ? view.a_ip : view.b_ip;
    // A new address may belong to a device that answers no pings.
    if (auto old = known.extract(view.name); old && old.mapped().device_ip == device_ip)
      stretches_.insert(std::move(old));
    Stretch& stretch = stretches_[view.name];
    stretch.parts = fmt::to_string(fmt::join(view.ids, " "));
    stretch.host = view.other_end(*view.device);
    stretch.device = *view.device;
    stretch.way = is_from_b ? reversed(view.way) : view.way;
    stretch.port = link_resource(links[index], is_from_b);
    stretch.own_ip = is_from_b ? view.b_ip : view.a_ip;
    stretch.device_ip = device_ip;
    if (has_real_devices_ && std::ranges::count(remembered_, WatchedDevice{stretch.own_ip, device_ip}) > 0)
      stretch.is_trusted = stretch.is_only_remembered = true;
    stretch.is_trusted |= !has_real_devices_;
  }
  if (stretches_.empty() && known.empty()) return;
  remembered_.clear();
  has_other_devices_ = has_real_devices_;
}

void DeviceWatch::tick(const dataplane::Moment& now, std::vector<Ping>& out) {
  for (auto& [name, stretch] : stretches_) {
    if (now.local < stretch.next_ping_local) continue;
    // Each has a phase of its own, so that a host's pings do not all leave in one tick.
    stretch.next_ping_local = now.local + kEvery - static_cast<Micros>((now.local + name % kEvery) % kEvery);
    if (dataplane_.is_running(stretch.host)) {
      ping(name, stretch, now, out);
    } else {
      stretch.sent_since_an_answer = 0;
    }
  }
}

// It counts pings and not time, so a stall of this host blames no device.
std::optional<Micros> DeviceWatch::start_of_silence(const Stretch& stretch, Micros now_local) {
  if (stretch.sent_since_an_answer < kMostUnanswered || !stretch.is_trusted) return std::nullopt;
  if (stretch.is_only_remembered && stretch.sent < kPingsForADeviceToStart) return std::nullopt;
  // As on a cable, a silence that outlasts a stall is taken to have lasted through the end of that.
  const auto outlasting_stalls = [&](Micros since_local, Micros patience_us) {
    return std::max(since_local, now_local - patience_us - kEvery - micros(timers::kMostPatience));
  };
  if (stretch.sent - std::max(stretch.answered, stretch.knock.number) >= kMostUnanswered)
    return outlasting_stalls(std::max(stretch.answered_local, stretch.knock.sent_local), kMostUnanswered * kEvery);
  const Micros patience_us =
      stretch.lone_answers >= kLoneAnswersOfALimit ? kKnocksVouchUnderALimitFor : kKnocksVouchFor;
  if ((stretch.sent - stretch.answered) * kEvery < patience_us) return std::nullopt;
  return outlasting_stalls(stretch.answered_local, kKnocksVouchFor);
}

void DeviceWatch::ping(protocol::LinkName name, Stretch& stretch, const dataplane::Moment& now,
                       std::vector<Ping>& out) {
  if (!stretch.silent_since_local) {
    stretch.silent_since_local = start_of_silence(stretch, now.local);
    has_news_ |= stretch.silent_since_local.has_value();
  }
  std::erase_if(stretch.open_knocks, [&](std::int64_t number) {
    const bool is_lost = stretch.sent - number >= kMostUnanswered;
    if (is_lost) stretch.lost_knock = number;
    return is_lost;
  });
  const bool has_knock = stretch.is_trusted && stretch.sent_since_an_answer > 0 &&
                         (!stretch.silent_since_local || stretch.sent - stretch.answered < kMostKnocks);
  stretch.sent_since_an_answer = std::min(stretch.sent_since_an_answer + 1, kMostUnanswered);
  const Echo echo{name, ++stretch.sent, now.local};
  const std::optional<Micros> round_trip_us = dataplane_.round_trip(stretch.port);
  if (!round_trip_us) return;
  if (!has_real_devices_) return take(stretch, echo, *round_trip_us, now);
  if (stretch.own_ip == 0 || stretch.device_ip == 0) return;
  out.push_back({stretch.own_ip, stretch.device_ip, dataplane_.keep_alive_dscp(), echo, has_knock});
  if (has_knock) stretch.open_knocks.push_back(echo.number);
  stretch.first_ping_local = std::min(stretch.first_ping_local, now.local);
}

void DeviceWatch::on_echo(const Echo& echo, const dataplane::Moment& now) {
  const auto found = stretches_.find(echo.stretch);
  if (found != stretches_.end() && echo.number <= found->second.sent && is_instant(echo.sent_local) &&
      echo.sent_local <= now.local)
    take(found->second, echo, now.local - echo.sent_local, now);
}

void DeviceWatch::on_knock_answered(const Echo& echo) {
  const auto found = stretches_.find(echo.stretch);
  if (found == stretches_.end()) return;
  Stretch& stretch = found->second;
  if (std::erase(stretch.open_knocks, echo.number) > 0 && echo.number > stretch.knock.number) stretch.knock = echo;
  // It is there, and may have been replaced by a device that answers no pings.
  if (stretch.is_only_remembered && stretch.knock.number >= kPingsForADeviceToStart - kMostUnanswered) {
    stretch.is_trusted = stretch.is_only_remembered = false;
    has_news_ |= std::exchange(stretch.silent_since_local, std::nullopt).has_value();
    has_other_devices_ = true;
  }
}

void DeviceWatch::take(Stretch& stretch, const Echo& echo, Micros round_trip_us, const dataplane::Moment& now) {
  if (echo.number <= stretch.answered || round_trip_us > kLongestRoundTrip) return;
  const std::int64_t lost = echo.number - std::exchange(stretch.answered, echo.number) - 1;
  if (lost == 0) stretch.lone_answers = 0;
  if (lost >= kMostUnanswered && stretch.knock.number >= echo.number - lost)
    stretch.lone_answers = std::min(stretch.lone_answers + 1, kLoneAnswersOfALimit);
  stretch.answered_local = echo.sent_local;
  if (lost > 0) stretch.resumed_local = echo.sent_local;
  stretch.sent_since_an_answer = 0;
  if (std::exchange(stretch.silent_since_local, std::nullopt)) {
    has_news_ = true;
    // An outage says nothing of what the cable loses while it works.
    stretch.lost_knock.reset();
    stretch.open_knocks.clear();
  }
  const bool is_slow = round_trip_us > kSlowRoundTrip;
  stretch.slow_in_a_row = is_slow ? std::min(stretch.slow_in_a_row + 1, kSlowToDegrade) : 0;
  stretch.answers_in_a_row = lost > 0 || is_slow ? 0 : std::min(stretch.answers_in_a_row + 1, kAnswersForTrust);
  if (std::exchange(stretch.is_only_remembered, false) ||
      (stretch.answers_in_a_row == kAnswersForTrust && !std::exchange(stretch.is_trusted, true))) {
    newly_watched_.push_back(stretch.parts);
    has_other_devices_ = true;
  }
  if (!stretch.is_trusted || (lost == 0 && !is_slow)) return;

  std::erase_if(stretch.losses, [&](std::int64_t number) { return number < echo.number - kPingsForLosses; });
  stretch.losses.insert(stretch.losses.end(), std::min(lost, kMostLossesInARow), echo.number);
  const bool drops_only_pings =
      stretch.knock.number > 0 && (!stretch.lost_knock || *stretch.lost_knock < echo.number - kLostKnockCountsFor);
  if ((stretch.losses.size() < kLossesToDegrade || drops_only_pings) && stretch.slow_in_a_row < kSlowToDegrade) return;
  has_news_ |= std::exchange(stretch.degraded_until_local, now.local + micros(timers::kHoldFor)) <= now.local;
}

std::optional<DeviceWatch::Contact> DeviceWatch::contact_over(protocol::LinkName stretch) const {
  const auto found = stretches_.find(stretch);
  if (found == stretches_.end() || !found->second.is_trusted) return std::nullopt;
  return Contact{found->second.answered_local, found->second.resumed_local};
}

std::optional<std::vector<WatchedDevice>> DeviceWatch::take_watched() {
  if (!std::exchange(has_other_devices_, false)) return std::nullopt;
  std::vector<WatchedDevice> all;
  for (const auto& [name, stretch] : stretches_) {
    if (stretch.is_trusted) all.push_back({stretch.own_ip, stretch.device_ip});
  }
  return all;
}

Reaches DeviceWatch::reaches() const {
  Reaches all;
  for (const auto& [name, stretch] : stretches_) {
    if (!has_real_devices_ || !stretch.is_trusted) continue;
    Reach& reach = all[stretch.device];
    reach.answered_local = std::max({reach.answered_local, stretch.answered_local, stretch.knock.sent_local});
    reach.is_silent &= stretch.silent_since_local && stretch.sent - stretch.knock.number > kMostUnanswered;
  }
  return all;
}

void DeviceWatch::report(const dataplane::Moment& now, std::vector<protocol::LinkReport>& reports) const {
  for (const auto& [name, stretch] : stretches_) {
    protocol::LinkReport report{
        .link = index_of_resource(stretch.way.first), .witness = stretch.host, .way = stretch.way};
    if (stretch.silent_since_local) {
      report.state = protocol::LinkState::silent;
      report.since_us = now.plant - (now.local - *stretch.silent_since_local);
    } else if (now.local < stretch.degraded_until_local) {
      report.state = protocol::LinkState::degraded;
    } else if (stretch.answered_local <= now.local - micros(kEchoCountsFor)) {
      report.state = protocol::LinkState::starting;
      if (!stretch.is_trusted && stretch.first_ping_local != kNever)
        report.since_us = now.plant - (now.local - std::max(stretch.first_ping_local, stretch.answered_local));
    } else {
      continue;
    }
    if (dataplane_.is_running(stretch.host)) reports.push_back(report);
  }
}

}  // namespace hollowmere::agent
