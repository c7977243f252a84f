#pragma once

// Plays a scenario against running controllers, and records what happened.

#include <boost/json/object.hpp>
#include <optional>
#include <span>

#include "cluster/local.h"
#include "model/delivery.h"
#include "replay/event_recorder.h"
#include "replay/fault_injector.h"

namespace hollowmere::lab {

// All instants are on this machine's monotonic clock.
struct Recording {
  // What became of one event.
  struct Outcome {
    Micros due = 0;  // when the scenario wanted it
    Micros done = 0;
    Revision revision = 0;                 // of the status that it was answered with
    bool running = false;                  // that status was running already
    std::string reason;                    // if it was turned down
    bool unknown = false;                  // no controller gave a decision
    std::vector<std::size_t> controllers;  // those that a fault was done to
  };
  struct DeliverySample {
    Micros at = 0;
    absl::flat_hash_map<std::string, Delivery> chains;
  };

  PlantPtr plant;
  std::span<const Event> events;
  std::size_t initial = 0;        // the first events, which are the initial load
  std::vector<Outcome> outcomes;  // one for each event
  Timelines timelines;
  std::vector<DeliverySample> samples;  // at the start, between faults, and at the end
  Micros began = 0;
  Micros loaded = 0;   // the initial load was decided
  Micros started = 0;  // and runs: the scenario's time zero
  Micros ended = 0;
  EventRecorder::Position last;
  std::uint64_t retries = 0;
  std::int64_t false_alarms = 0;  // links that were suspected and then heard again, as the controllers count them
};

// For one of several replays that share a scenario.
struct Teamwork {
  Micros not_before = 0;  // its clock starts no earlier
  bool watches = true;    // otherwise it follows no events, and knows only the replies
};

// Faults need `local`. Throws InputError, before anything is sent, for a scenario that cannot be played.
// A record needs an observer, without which the streams are not all read.
Recording replay(const client::Settings& settings, const std::optional<cluster::Manifest>& local, const PlantPtr& plant,
                 std::span<const Event> events, const cluster::Progress& progress,
                 const EventRecorder::Observer& observer = {}, const Teamwork& teamwork = {}, Record* record = nullptr);

// The figures of a recording. docs/commands.md describes the fields.
boost::json::object report(const Recording& recording);

inline bool is_request(const Event& event) { return event.op == Event::Op::put || event.op == Event::Op::retire; }

}  // namespace hollowmere::lab
