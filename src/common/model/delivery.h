#pragma once

#include <absl/functional/function_ref.h>
#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/tags.h"
#include "model/spec.h"

namespace hollowmere {

// With fewer cycles, chance alone can put a chain below its promise, so such chains are judged together.
inline constexpr std::uint64_t kCyclesToJudgeAlone = 10'000;

// What a sink saw of one chain. Each cycle is on time or is missed for exactly one cause.
struct Delivery {
  std::string id;
  std::uint64_t on_time = 0;
  std::uint64_t jitter = 0;
  std::uint64_t no_grant = 0;
  std::uint64_t host_lag = 0;
  std::uint64_t lost = 0;
  std::uint64_t longest_gap_cycles = 0;  // the most cycles missed in a row
  // Only an attached chain has these: one of its programs was not there, or did not answer as it should.
  std::uint64_t absent = 0;
  std::uint64_t overran = 0;
  std::uint64_t failed = 0;
  std::uint64_t too_large = 0;
  // Where they were counted; for a line, last. The rows of release 0.3.0 lack it.
  std::optional<NodeIndex> sink = std::nullopt;
  std::uint32_t sink_key = 0;  // tells that node from one that has its index in another epoch; 0 if it is not known
  // Cycles in which neither the sink's agent nor a controller was watching. They are not among `cycles`.
  std::uint64_t unobserved = 0;
  // Of a triggered chain, whose cycles are its standing ones: the parts that its sink has had a word or a count for.
  std::uint64_t parts_on_time = 0;
  std::uint64_t parts_missed = 0;
  bool is_named_later = false;  // it is a row of release 0.3.0, and has its `sink` from name_old_rows
  // Of a graph, as users see it: in the spec's order. The counts above are of whichever was the first at the time.
  Unstored<std::vector<Delivery>> sinks = {};
  Unstored<std::vector<Delivery>> former_sinks = {};

  [[nodiscard]] std::uint64_t cycles() const;
  // On time in at least 99.9% of its cycles.
  [[nodiscard]] bool keeps_promise() const { return 1'000 * on_time >= 999 * cycles(); }
  void add(const Delivery& other);

  TAGS(id = 1, on_time = 2, jitter = 3, no_grant = 4, host_lag = 5, lost = 6, longest_gap_cycles = 7, absent = 8,
       overran = 9, failed = 10, too_large = 11, sink = 12, sink_key = 30, unobserved = 31, is_named_later = 32,
       parts_on_time = 33, parts_missed = 34);
};

// Agents and controllers count a line in a row with its id, and a graph in one for each sink and place in the spec.
// In one process that row of a line keeps its first sink, and a later one is counted as a graph's first is.
std::string row_id(std::string_view chain, std::optional<std::uint8_t> index, NodeIndex sink,
                   std::uint32_t sink_key = 0);
std::uint32_t sink_key_of(const Node& node);
// Rows outlive a restore, which may give a later node's index out again. This takes such a row from its new owner.
void disown_if_stale(Delivery& row, const Plant& plant);

// Null if there is no such chain, live or retired.
using FindSpec = absl::FunctionRef<SpecPtr(std::string_view id)>;
std::string_view chain_of(const Delivery& row, FindSpec find_spec);
// Adds up the rows of any number of processes. Sorted by id.
std::vector<Delivery> by_chain(const std::vector<Delivery>& rows, FindSpec find_spec);
// Gives the rows of release 0.3.0 for good the sinks under which they would be shown now, so that no later order of a
// graph's sinks can move them.
void name_old_rows(std::vector<Delivery>& rows, FindSpec find_spec);
// Of a graph's counts, or the line's own. Nothing counted if it has no such sink.
Delivery counts_at(const Delivery& chain, NodeIndex sink);

struct MissCause {
  const char* name;
  std::uint64_t Delivery::*count;
  bool of_program = false;  // users see it only once it has happened

  [[nodiscard]] bool is_shown(const Delivery& delivery) const { return !of_program || delivery.*count > 0; }
};

inline constexpr std::array<MissCause, 8> kMissCauses{{{"jitter", &Delivery::jitter},
                                                       {"no_grant", &Delivery::no_grant},
                                                       {"host_lag", &Delivery::host_lag},
                                                       {"lost", &Delivery::lost},
                                                       {"absent", &Delivery::absent, true},
                                                       {"overran", &Delivery::overran, true},
                                                       {"failed", &Delivery::failed, true},
                                                       {"too_large", &Delivery::too_large, true}}};

inline std::uint64_t Delivery::cycles() const {
  std::uint64_t all = on_time;
  for (const MissCause& cause : kMissCauses) all += this->*cause.count;
  return all;
}

inline void Delivery::add(const Delivery& other) {
  on_time += other.on_time;
  unobserved += other.unobserved;
  parts_on_time += other.parts_on_time;
  parts_missed += other.parts_missed;
  for (const MissCause& cause : kMissCauses) this->*cause.count += other.*cause.count;
  longest_gap_cycles = std::max(longest_gap_cycles, other.longest_gap_cycles);
  if (other.sink) sink = other.sink;
  is_named_later |= other.is_named_later;
  if (other.sink_key != 0) sink_key = other.sink_key;
}

}  // namespace hollowmere
