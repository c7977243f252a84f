#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/tags.h"
#include "model/message.h"
#include "model/plant.h"
#include "model/rate.h"
#include "model/trigger.h"

namespace hollowmere {

inline constexpr double kMaxMiss = 1e-4;
inline constexpr std::size_t kMaxStages = 8;  // of a line
inline constexpr std::size_t kMaxSeats = 64;

// The optional fields that a client wrote out, so that a status shows the spec as it was sent.
// It takes no part in comparisons: a default means the same whether it was written or not.
struct Written {
  enum Field : std::uint16_t {
    stages = 1,
    period = 2,
    max_miss = 4,
    priority = 8,
    standby = 16,
    needs = 32,
    startup = 64,
    wcet_us_on = 128,
    memory = 256,
    protection = 512,
    attached = 1024,
    labels = 2048,
    readmit = 4096,
    sources = 8192,
    sinks = 16384
  };

  std::uint16_t fields = 0;

  [[nodiscard]] bool has(Field field) const { return (fields & field) != 0; }
  bool operator==(const Written& /*other*/) const { return true; }

  PACKED_FIELDS;
};

// A stage's run time on nodes that have a label.
struct LabelledTime {
  std::string label;
  std::int32_t us = 0;
  std::vector<std::int32_t> batch_us;  // as in Stage
  bool operator==(const LabelledTime&) const = default;

  TAGS(label = 1, us = 2, batch_us = 3);
};

struct Stage {
  std::int32_t wcet_us = 0;
  std::int32_t out_bytes = 0;
  std::int32_t startup_us = 0;
  Written written;
  std::vector<std::string> needs;
  std::vector<NodeIndex> on;             // empty allows every edge node
  std::vector<LabelledTime> wcet_us_on;  // by label
  std::string program;                   // empty if no other chain shares it
  std::int32_t memory_mb = 0;
  // The times for a batch of 1, 2, ... frames, of which the first is wcet_us. Empty if the client gave no list.
  std::vector<std::int32_t> batch_us;
  std::string name;             // by which later stages and sinks take its message
  std::vector<Message> from;    // empty for the stage before, or for all sources if it is the first
  std::uint8_t min_inputs = 0;  // if set, it starts on time with the inputs that have come, if they are so many
  // The most that one turn may leave for the next. model/state.h says how that travels.
  std::int32_t state_bytes = 0;
  bool operator==(const Stage&) const = default;

  // Whether it matters that a node has its program already.
  [[nodiscard]] bool must_be_loaded() const { return startup_us > 0 || memory_mb > 0 || !program.empty(); }
  // Whether it states the time of a batch of two or more, on any kind of node.
  [[nodiscard]] bool can_be_batched() const;

  TAGS(wcet_us = 1, out_bytes = 2, startup_us = 3, written = 4, needs = 5, on = 6, wcet_us_on = 7, program = 8,
       memory_mb = 9, batch_us = 10, name = 20, from = 21, min_inputs = 22, state_bytes = 30);
};

struct Source {
  NodeIndex node = 0;
  std::int32_t bytes = 0;  // that it sends each period
  bool operator==(const Source&) const = default;

  TAGS(node = 1, bytes = 2);
};

struct Sink {
  NodeIndex node = 0;
  Message from = Message::none;    // none for the last stage, or for the only source
  std::int32_t deadline_us = 0;    // zero for the chain's
  std::int32_t deliver_at_us = 0;  // the same
  bool operator==(const Sink&) const = default;

  TAGS(node = 1, from = 2, deadline_us = 3, deliver_at_us = 4);
};

// The single failures that a chain must survive, however full the plant is.
enum class Protection : std::uint8_t {
  none,
  edge,  // of any edge node
  full,  // of any node or link
  zone,  // of any edge node, or of all nodes of any one zone
};

// An operator's own note on a chain, for filters. The planner ignores it.
struct ChainLabel {
  std::string key;
  std::string value;
  bool operator==(const ChainLabel&) const = default;

  TAGS(key = 1, value = 2);
};

// What a client asks for, already checked against the plant, with every default filled in. The first source and the
// first sink stand by themselves, as all that a line has. model/graph.h lists them with the others.
struct Spec {
  std::string id;
  NodeIndex source = 0;
  NodeIndex sink = 0;
  std::int32_t deadline_us = 0;
  std::int32_t bytes = 0;
  std::int32_t period_us = 0;  // with a rate, the least time between two instances; with a trigger, the standing one
  std::optional<std::int32_t> release_us;
  std::uint8_t priority = 5;  // 9 is repaired first
  bool standby = false;
  Written written;
  double max_miss = kMaxMiss;  // for its path. A pool's waits have as much again.
  std::vector<Stage> stages;
  Protection protection = Protection::none;
  std::optional<std::int32_t> survival_us;  // the longest gap in results that such a failure may cause
  Rate rate;
  bool attached = false;           // the user's programs send, compute and receive its bytes; each stage names one
  bool readmit = false;            // if revoked, it is admitted again when there is room
  std::vector<ChainLabel> labels;  // by key
  std::vector<Source> other_sources;
  Message sink_from = Message::none;  // of the first sink, as in Sink
  std::int32_t sink_deadline_us = 0;
  std::vector<Sink> other_sinks;
  std::string params;  // the JSON text that each turn gets; empty if the spec has none
  Trigger trigger;
  Pool pool;
  std::vector<Recipe> recipes;  // by name
  // A sink gets no result sooner after its release, or its trigger. Zero if it gets each when that is ready.
  std::int32_t deliver_at_us = 0;
  std::int32_t sink_deliver_at_us = 0;  // of the first sink, as in Sink
  Unstored<bool> books_headers;         // set only inside the planner, for the grants that it makes
  bool operator==(const Spec&) const = default;

  TAGS(id = 1, source = 2, sink = 3, deadline_us = 4, bytes = 5, period_us = 6, release_us = 7, priority = 8,
       standby = 9, written = 10, max_miss = 11, stages = 12, protection = 13, survival_us = 14, attached = 15,
       labels = 16, readmit = 17, rate = 20, other_sources = 30, sink_from = 31, sink_deadline_us = 32,
       other_sinks = 33, params = 40, trigger = 50, recipes = 51, deliver_at_us = 52, sink_deliver_at_us = 53,
       pool = 54);
};

using SpecPtr = std::shared_ptr<const Spec>;

// The longest of the times for the node's labels, or else wcet_us.
std::int32_t wcet_on(const Stage& stage, const Node& node);
// The same for a batch of 1, 2, ... frames, as far as each of those lists goes. Never empty.
std::vector<std::int32_t> batch_times_on(const Stage& stage, const Node& node);

// Hashes that stand for a chain and for a program wherever capacity is counted.
using ChainKey = std::uint64_t;
using ProgramKey = std::uint64_t;
inline constexpr ChainKey kNoChain = 0;

std::uint64_t key_of_name(std::string_view name);
ChainKey chain_key(std::string_view id);
// A stage that names no program has one of its own, which all its chain's grants share.
ProgramKey program_key(const Spec& spec, std::size_t stage);

// With a leap slot, if there are any.
inline std::int32_t longest_period_us(const Spec& spec) {
  return spec.period_us + (spec.rate.has_leap_slots() ? spec.rate.slot_us : 0);
}

// The most that a frame loses, on its way to such a deadline, by waiting for its instance.
inline Micros instance_wait_us(const Spec& spec, Micros deadline_us) {
  return spec.rate ? spec.rate.wait_us(deadline_us) : Micros{spec.trigger.burst} * spec.period_us;
}

// Whether the turns of the two get the same params, whichever recipe a frame has.
inline bool have_same_params(const Spec& one, const Spec& other) {
  return one.params == other.params && one.recipes == other.recipes;
}

// The part of the deadline in which a grant must carry a message, as its runs count time.
inline Micros time_allowed_us(const Spec& spec, Micros deadline_us) {
  return deadline_us - instance_wait_us(spec, deadline_us);
}
inline Micros time_allowed_us(const Spec& spec) { return time_allowed_us(spec, spec.deadline_us); }

inline Micros startup_of(const Spec& spec) {
  Micros total = 0;
  for (const Stage& stage : spec.stages) total += stage.startup_us;
  return total;
}

}  // namespace hollowmere
