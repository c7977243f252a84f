#pragma once

// What directories of formats 1 to 3 and backups of format 1 hold. Nothing here may change: the order of the fields and
// of the enumerators is the format. The structs of the same names in model/ and ledger/ say what the fields mean.

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "converter/frozen/base/tags.h"

namespace frozen::legacy {

using Time = std::int64_t;  // plant time, in microseconds
using Serial = std::uint64_t;

// Part 2n is node n, and part 2n + 1 is link n. Resource 3n is node n; 3n + 1 and 3n + 2 are link n, from a and from b.
using Place = std::uint32_t;

struct Jitter {
  struct Point {
    double us = 0, tail = 0;
    bool operator==(const Point&) const = default;
    FROZEN_PACKED_FIELDS;
  };
  std::string name;
  double exponential_p99_us = 0;
  std::vector<Point> table;
  bool operator==(const Jitter&) const = default;
  FROZEN_PACKED_FIELDS;
};

enum class NodeKind : std::uint8_t { device, edge, network_switch };

struct Node {
  std::string id;
  NodeKind kind{};
  std::string zone;
  std::int32_t lanes = 0;
  std::vector<std::string> labels;
  std::int32_t jitter = 0;
  bool removed = false;
  bool operator==(const Node&) const = default;
  FROZEN_PACKED_FIELDS;
};

struct Link {
  std::string id;
  Place a = 0, b = 0;
  double mbps = 0, reservable = 0;
  std::int32_t slot_bytes = 0, delay_us = 0, jitter = 0;
  bool removed = false;
  bool operator==(const Link&) const = default;
  FROZEN_PACKED_FIELDS;
};

struct Timing {
  std::int32_t cycle_us = 0, slot_us = 0, hyperperiod_us = 0, clock_error_us = 0;
  bool jitter_independent = false;
  bool operator==(const Timing&) const = default;
  FROZEN_PACKED_FIELDS;
};

struct Layout {
  std::string name;
  Timing timing;
  std::vector<Jitter> profiles;
  std::vector<Node> nodes;
  std::vector<Link> links;
  FROZEN_PACKED_FIELDS;
};

// Which optional fields a client wrote out. It takes no part in comparisons.
struct Written {
  enum Field : std::uint8_t { stages, period, max_miss, priority, standby, needs, startup };  // numbers of bits
  std::uint8_t bits = 0;
  bool operator==(const Written& /*other*/) const { return true; }
  FROZEN_PACKED_FIELDS;
};

struct Stage {
  std::int32_t wcet_us = 0, out_bytes = 0, startup_us = 0;
  Written written;
  std::vector<std::string> needs;
  std::vector<Place> on;
  bool operator==(const Stage&) const = default;
  FROZEN_PACKED_FIELDS;
};

struct Spec {
  std::string id;
  Place source = 0, sink = 0;
  std::int32_t deadline_us = 0, bytes = 0, period_us = 0;
  std::optional<std::int32_t> release_us;
  std::uint8_t priority = 0;
  bool standby = false;
  Written written;
  double max_miss = 0;
  std::vector<Stage> stages;
  bool operator==(const Spec&) const = default;
  FROZEN_PACKED_FIELDS;
};

struct Run {
  std::int32_t first = 0, count = 0, amount = 0;
  FROZEN_PACKED_FIELDS;
};

struct Hop {
  Place resource = 0;
  std::vector<Run> runs;
  FROZEN_PACKED_FIELDS;
};

struct Grant {
  std::int32_t release_us = 0, period_us = 0;
  std::vector<Hop> hops;
  FROZEN_PACKED_FIELDS;
};

enum class Reason : std::uint8_t {
  impossible,
  no_room,
  path_unhealthy,
  search_gave_up,
  key_reused,
  breaks_grants,
  bad_input,
  unauthorized,
  forbidden,
  not_found,
  history_gone,
  stale_revision,
  too_large,
  busy,
  no_quorum,
  timed_out,
  path_suspect,
  path_failed,
};

struct Shortage {
  Place resource = 0;
  std::int64_t needed = 0, available = 0;
  FROZEN_PACKED_FIELDS;
};

struct Refusal {
  Reason reason{};
  std::string message;
  std::optional<Shortage> shortage;
  std::optional<std::int32_t> best_deadline_us;
  std::optional<Place> part;
  std::string field;
  std::vector<std::string> chains;
  FROZEN_PACKED_FIELDS;
};

using SpecPtr = std::shared_ptr<const Spec>;
using GrantPtr = std::shared_ptr<const Grant>;
using RefusalPtr = std::shared_ptr<const Refusal>;

enum class State : std::uint8_t { admitted, running, displaced, revoked, retired };
enum class Phase : std::uint8_t { installing, active, draining };

struct Holding {
  Serial id = 0, generation = 0;
  SpecPtr spec;
  GrantPtr grant;
  Phase phase{};
  Time start_us = 0, stop_us = 0;
  Serial twin = 0;
  FROZEN_PACKED_FIELDS;
};

struct Duty {
  Serial generation = 0;
  Place sink = 0;
  std::int32_t period_us = 0, deadline_us = 0;
  Time from_us = 0;
  bool operator==(const Duty&) const = default;
  FROZEN_PACKED_FIELDS;
};

struct Chain {
  SpecPtr spec;
  State state{};
  Serial revision = 0, generation = 0;
  Time changed_us = 0;
  std::vector<Holding> grants;
  std::optional<Duty> duty;
  std::optional<RefusalPtr> trouble;
  bool standby_missing = false;

  [[nodiscard]] bool over() const { return state >= State::revoked; }
  FROZEN_PACKED_FIELDS;
};

using ChainPtr = std::shared_ptr<const Chain>;

enum class Condition : std::uint8_t { healthy, held, unreachable, suspect, failed };
enum class Mode : std::uint8_t { open, cordoned, draining };

struct Health {
  Condition condition{};
  Mode mode{};
  Time since_us = 0;
  FROZEN_PACKED_FIELDS;
};

struct EndedDuty {
  std::string chain;
  Duty duty;
  Time until_us = 0, logged_us = 0;
  FROZEN_PACKED_FIELDS;
};

struct Put {
  SpecPtr spec;
  std::optional<Serial> if_match;
  bool interrupt = false;
  std::vector<GrantPtr> grants;
  std::optional<RefusalPtr> refusal;
  FROZEN_PACKED_FIELDS;
};

struct Retire {
  std::string id;
  std::optional<Serial> if_match;
  FROZEN_PACKED_FIELDS;
};

using Step = std::variant<Put, Retire>;

struct Decide {
  std::vector<Step> steps;
  bool changeover = false;
  std::optional<Serial> if_ledger;
  Serial plant_version = 0;
  std::optional<Serial> basis;
  FROZEN_PACKED_FIELDS;
};

struct Started {
  std::string id;
  Serial grant = 0;
  Time first_release_us = 0;
  FROZEN_PACKED_FIELDS;
};

struct SetHealth {
  struct Verdict {
    Place part = 0;
    Condition condition{};
    Time since_us = 0;
    FROZEN_PACKED_FIELDS;
  };
  std::vector<Verdict> verdicts;
  FROZEN_PACKED_FIELDS;
};

struct SetMode {
  std::vector<Place> parts;
  Mode mode{};
  FROZEN_PACKED_FIELDS;
};

struct Repair {
  enum class Freeing : std::uint8_t { never, first, in_exchange };
  struct Item {
    std::string id;
    Serial generation = 0;
    Freeing frees_dead{};
    std::vector<GrantPtr> grants;
    Serial twin = 0;
    std::optional<RefusalPtr> revocation;
    FROZEN_PACKED_FIELDS;
  };
  std::vector<Item> items;
  Serial plant_version = 0;
  FROZEN_PACKED_FIELDS;
};

struct SetPlant {
  Layout layout;
  Serial plant_version = 0, proven_below = 0;
  FROZEN_PACKED_FIELDS;
};

struct Register {
  std::vector<Place> nodes;
  std::string address;
  FROZEN_PACKED_FIELDS;
};

struct Refuse {
  RefusalPtr refusal;
  FROZEN_PACKED_FIELDS;
};

struct Claim {
  std::uint64_t key_high = 0, key_low = 0, request = 0;
  FROZEN_PACKED_FIELDS;
};

struct Command {
  std::variant<Decide, Started, SetHealth, SetMode, Repair, SetPlant, Register, Refuse> action;
  std::optional<Claim> claim;
  FROZEN_PACKED_FIELDS;
};

struct Batch {
  std::uint64_t origin = 0, sequence = 0;
  std::vector<Command> commands;
  FROZEN_PACKED_FIELDS;
};

struct LogEntry {
  Time plant_us = 0;
  std::vector<Batch> batches;
  FROZEN_PACKED_FIELDS;
};

struct Outcome {
  bool again = false;
  Serial revision = 0;
  std::optional<RefusalPtr> refusal;
  std::uint32_t refused_step = 0;
  std::vector<ChainPtr> statuses;
  FROZEN_PACKED_FIELDS;
};

struct Decision {
  Claim claim;
  Outcome outcome;
  FROZEN_PACKED_FIELDS;
};

// How a snapshot or a backup begins. Then come lists of the chains, the retired ones, the decisions and, from version
// 2 on, the ended duties.
struct Head {
  std::uint32_t version = 0;
  Serial epoch = 0, revision = 0;
  Time time_us = 0;
  Serial next_grant = 0, plant_version = 0, openings = 0;
  Layout layout;
  std::vector<Health> health;
  std::vector<std::string> addresses;
  FROZEN_PACKED_FIELDS;
};

struct Delivery {
  std::string id;
  std::uint64_t on_time = 0, jitter = 0, no_grant = 0, host_lag = 0, lost = 0, longest_gap_cycles = 0;
  FROZEN_PACKED_FIELDS;
};

struct SinkRecord {
  struct Unseen {
    Serial generation = 0;
    std::string chain;
    std::uint64_t cycles = 0;
    FROZEN_PACKED_FIELDS;
  };
  std::uint64_t boot = 0;
  std::vector<Place> nodes;
  Time from_us = 0, counted_us = 0;
  std::vector<Delivery> chains;
  Time witnessed_us = 0;
  bool failed = false, closed = false;
  std::vector<Unseen> unseen;
  FROZEN_PACKED_FIELDS;
};

struct SavedNotes {
  Serial epoch = 0;
  std::vector<SinkRecord> records;
  FROZEN_PACKED_FIELDS;
};

}  // namespace frozen::legacy
