#include "protocol/agent_input.h"

#include <fmt/core.h>
#include <algorithm>
#include <array>

#include "base/decoded_size.h"

namespace hollowmere::protocol {
namespace {

constexpr std::size_t kKiB = 1 << 10;
constexpr std::size_t kMiB = 1 << 20;
constexpr std::size_t kMostDecodedBytes = 320 * kMiB;
constexpr std::size_t kMostPaced = 4'096;
constexpr std::size_t kLongestAddress = 256;  // as of a net::Contact
constexpr std::size_t kLongestName = kKiB;
// No plant has so many links or nodes, and the parts and resources of so many are still no zone's.
constexpr std::uint32_t kIndexBound = 1 << 28;

struct Kind {
  std::size_t most_bytes = 0;  // once it is decoded
  bool is_paced = false;
  bool is_heartbeat = false;
  std::size_t (*measure)(std::string_view fields) = nullptr;
};

template <class Message, class... Some>
constexpr bool kIsOneOf = (std::is_same_v<Message, Some> || ...);

// One agent may serve a whole plant, so the lists of nodes and of chains are long.
template <class Message>
constexpr Kind kind_of() {
  constexpr std::size_t kMostBytes = kIsOneOf<Message, Tallies, Timings>    ? 256 * kMiB
                                     : kIsOneOf<Message, Hello, Heartbeat>  ? 32 * kMiB
                                     : kIsOneOf<Message, Misses, Testimony> ? 8 * kMiB
                                     : kIsOneOf<Message, Relayed>           ? 64 * kKiB
                                                                            : 4 * kKiB;
  return {kMostBytes,
          kIsOneOf<Message, Hello, Heartbeat, Beat, Relayed, Subscribe, Unsubscribe, Tallies, Timings, Misses>,
          kIsOneOf<Message, Heartbeat, Beat>, decoded_size<Message>};
}

constexpr auto kKinds = []<class... Message>(const std::variant<Message...>* /*only_for_its_type*/) {
  return std::array{kind_of<Message>()...};
}(static_cast<const ToController*>(nullptr));

bool is_in_range(const Hello& hello) {
  return hello.address.size() <= kLongestAddress && (!hello.machine || hello.machine->is_plausible()) &&
         std::ranges::all_of(hello.nodes, [](const std::string& name) { return name.size() <= kLongestName; });
}

constexpr auto kHasLowIndexes = [](const auto& report) {
  return report.link < kIndexBound && report.witness < kIndexBound &&
         (!report.way || index_of_resource(std::max(report.way->first, report.way->last)) < kIndexBound);
};

bool is_in_range(const Heartbeat& heartbeat) { return std::ranges::all_of(heartbeat.links.reports, kHasLowIndexes); }

bool is_in_range(const Relayed& relayed) { return std::ranges::all_of(relayed.reports, kHasLowIndexes); }

bool is_in_range(const Timings& timings) {
  return std::ranges::all_of(
      timings.all, [](const Measurement& one) { return index_of_resource(one.subject.resource) < kIndexBound; });
}

bool is_in_range(const Tallies& tallies) {
  return tallies.traffic >= 0 && tallies.traffic <= 1 && std::ranges::all_of(tallies.chains, [](const Delivery& row) {
           return row.id.size() <= kLongestName && row.sink.value_or(0) < kIndexBound;
         });
}

bool is_in_range(const Checked& checked) {
  return checked.check.kind <= Check::arrival && checked.finding <= Finding::idle;
}

// The other kinds name a chain or a grant, which is looked up, or nodes that are compared with the sender's own.
bool is_in_range(const auto& /*message*/) { return true; }

}  // namespace

bool InputLoad::is_excessive() const { return bytes > kMostDecodedBytes || paced > kMostPaced; }

bool AgentFrame::next() {
  if (rest_.done()) return false;
  kind_ = rest_.get<std::size_t>();
  if (kind_ >= kKinds.size()) throw DecodeError("unknown kind of message");
  const Kind& kind = kKinds[kind_];
  const auto fields = rest_.get<std::string_view>();
  bytes_ = {bytes_.end(), fields.end()};
  const std::size_t bytes = kind.measure(fields);
  if (bytes > kind.most_bytes)
    throw DecodeError(fmt::format("it would take {} bytes of memory, and may take {}", bytes, kind.most_bytes));
  load_.bytes += sizeof(ToController) + bytes;
  load_.paced += kind.is_paced ? 1 : 0;
  if (load_.is_excessive()) throw DecodeError("its frame has too many others");
  return true;
}

bool AgentFrame::is_heartbeat() const { return kKinds[kind_].is_heartbeat; }

ToController AgentFrame::message() const {
  auto message = Decoder(bytes_).get<ToController>();
  if (!std::visit([](const auto& one) { return is_in_range(one); }, message))
    throw DecodeError("a field is out of range");
  return message;
}

}  // namespace hollowmere::protocol
