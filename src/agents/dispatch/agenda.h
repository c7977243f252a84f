#pragma once

// All that a carrier is to do at a set time.

#include <algorithm>
#include <map>
#include <utility>
#include <variant>

#include "frames/message.h"
#include "frames/slot_times.h"
#include "protocol/management.h"
#include "wire/sender.h"

namespace hollowmere::carrier {

struct CallSource {
  GrantId grant = 0;
  Micros release_us = 0;
};

// A triggered source's frame would be too late from now on.
struct CloseTurn {
  protocol::Frame frame;
};

// The keeper at the frame's place sends the states back to their stages.
struct ReturnStates {
  protocol::Frame frame;
  Micros at_us = 0;
};

// The message was whole at `at_us`, at the place that its frame names.
struct Arrive {
  Message message;
  Micros at_us = 0;
};

// A message waits for its slots.
struct Depart {
  enum Start : std::uint8_t {
    booked,
    undecided,  // it waits for its release, and may then go early
    early,      // `pieces` has the new times, and on a link so has `held`
    late,       // the same, for a frame that has no claim
    ticket,     // the message itself waits among the LinkStarts or LaneStarts
    given_up,   // it was late, and has found no room
    withheld,   // the same, but for a stage's overruns, so it counts as a turn that has failed
  };
  // Frames that go to a stage together, in free room.
  struct Batch {
    std::size_t frames = 0;
    Micros until_us = 0;
  };

  Message message;
  Flow::Held held;
  Pieces pieces;
  Micros until_us = 0;   // the last chance of the next hop
  Micros of_use_us = 0;  // the same or later, if it may go on late from there
  std::size_t stood_back = 0;
  Start start = booked;
  Micros early_us = 0;  // on a segment or a lane, how long before its booked start; negative if it is late
  Batch batch;

  [[nodiscard]] Micros start_us() const { return pieces.front().at_us; }
  [[nodiscard]] bool is_of(const protocol::Frame& frame) const {
    return held.frame.grant == frame.grant && held.frame.hop == frame.hop && held.frame.release_us == frame.release_us;
  }
  // Returns what it was, and becomes the ticket for that.
  Depart leave_ticket() {
    return std::exchange(*this, {.message = {message.label}, .held = held, .pieces = pieces, .start = ticket});
  }
};

// A message has its slots on a link to another agent, and some of it has yet to leave.
struct SendMore {
  Message news;  // without its payload, in case it is given up
  Flow::Held held;
  Send send;
  Micros lapses_us = kNever;  // from then on it is too late for the next hop's booking
  bool is_counted = false;    // among Counters::messages_sent
};

// A join's slots have ended. If it still lacks an input, the sinks must hear of those that did come.
struct GiveUp {
  Label label;
};

using Task = std::variant<CallSource, CloseTurn, ReturnStates, Arrive, Depart, SendMore, GiveUp, protocol::Vacated>;

// Times are the plant's. Tasks of one time are done in the order in which they were added.
class Agenda {
 public:
  explicit Agenda(const Moment& now) : now_(now) {}

  void add(Micros at_us, Task task) { tasks_.emplace(std::max(at_us, now_.plant), std::move(task)); }
  [[nodiscard]] Micros next_us() const { return tasks_.empty() ? kNever : tasks_.begin()->first; }
  [[nodiscard]] bool has_due() const { return next_us() <= now_.plant; }
  Task take_next() { return std::move(tasks_.extract(tasks_.begin()).mapped()); }

  // Of the messages that wait for the grant's slots, or are in the middle of them.
  void cancel_departures(GrantId grant) {
    std::erase_if(tasks_, [grant](const auto& entry) {
      const auto* depart = std::get_if<Depart>(&entry.second);
      const auto* more = std::get_if<SendMore>(&entry.second);
      return (depart != nullptr && depart->held.frame.grant == grant) ||
             (more != nullptr && more->held.frame.grant == grant);
    });
  }
  void clear() { tasks_.clear(); }

 private:
  const Moment& now_;
  std::multimap<Micros, Task> tasks_;
};

}  // namespace hollowmere::carrier
