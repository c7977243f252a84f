#pragma once

// What has happened, for people to read. It is part of the ledger so that every controller tells the same story, also
// after a restart or a restore. No decision depends on it.

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "converter/frozen/base/tags.h"
#include "converter/frozen/ledger/archive.h"
#include "converter/frozen/model/attached.h"
#include "converter/frozen/model/chain.h"
#include "converter/frozen/model/health.h"

namespace frozen::ledger {

struct HistoryEntry {
  enum Kind : std::uint8_t {
    added,
    changed,
    retired,
    timed,      // a put or a retire is set for a time
    cancelled,  // and then called off
    readmitted,
    refused,
    displaced,
    recovered,  // it is no longer displaced
    revoked,
    overtaken,  // a put or a retire came while it was displaced
    moved,      // another grant carries it, and it was not displaced
    measured,   // the gap of the outage that began at `revision`
    verdict,
    mode_set,
    plant_changed,
    token_created,
    token_revoked,
    certificate_revoked,
    interrupted,  // a source or a sink has gone, or a program of any role ails
    resumed,
  };

  Kind kind = added;
  Condition condition = Condition::healthy;  // of the parts
  Mode mode = Mode::open;
  Stamp stamp;
  Micros plant_us = 0;
  Revision revision = 0;
  std::string name;  // of the token or certificate, or of the chain if there is no spec
  std::optional<SpecPtr> spec;
  std::optional<SpecPtr> previous;  // if it was changed
  std::optional<RefusalPtr> why;
  std::vector<PartIndex> parts;    // those that it is about, or the one that the chain had to leave
  std::vector<NodeIndex> was_on;   // edge nodes
  std::vector<NodeIndex> went_to;  // edge nodes
  Micros since_us = 0;             // the plant time at which that part fell silent
  Micros until_us = 0;             // the plant time of the first release on the grant that carries it now
  Micros gap_us = 0;
  Micros due_us = 0;                // the wall time of a timed change
  std::string program;              // if the chain lost only that, and not the node
  std::optional<ProgramRole> role;  // of the program that was interrupted
  Ailment ailment = Ailment::none;
  bool on_fallback = false;  // `went_to` is a fallback's
  Purpose purpose = Purpose::none;

  FROZEN_TAGS(kind = 1, condition = 2, mode = 3, stamp = 4, plant_us = 5, revision = 6, name = 7, spec = 8,
              previous = 9, why = 10, parts = 11, was_on = 12, went_to = 13, since_us = 14, until_us = 15, gap_us = 16,
              due_us = 17, program = 25, role = 40, ailment = 41, on_fallback = 60, purpose = 61);
};

// Each topic forgets its own oldest entries, so a flood of requests pushes out no failure.
struct History {
  enum Topic : std::uint8_t { requests, refusals, outages, verdicts, upkeep };
  static constexpr std::size_t kTopics = 5;
  static constexpr std::array<std::size_t, kTopics> kKept{100'000, 10'000, 100'000, 10'000, 10'000};

  // What a reader can see without decoding the entry.
  struct Label {
    std::uint64_t number = 0;  // counts the entries of all topics
    Micros wall_us = 0;
    FROZEN_PACKED_FIELDS;
  };

  std::array<Archive<Label, HistoryEntry>, kTopics> topics;
  std::uint64_t count = 0;
  std::array<Micros, kTopics> forgotten_us{};  // the wall time of the last entry that each topic forgot

  // No topic keeps more than `most`.
  void add(HistoryEntry entry, std::size_t most);
  void keep_newest(std::size_t topic, std::size_t most);
};

}  // namespace frozen::ledger
