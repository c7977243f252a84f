#pragma once

// All that a carrier is to do at a set time.

#include <absl/functional/function_ref.h>
#include <algorithm>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <variant>
#include <vector>

#include "dispatch/shedder.h"
#include "dispatch/table.h"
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
  Micros of_use_us = 0;       // and from then on for anything
  bool is_unbooked = false;   // it has left its segment's pacer to the next message
  bool is_counted = false;    // among Counters::messages_sent
};

// A join's slots have ended. If it still lacks an input, the sinks must hear of those that did come.
struct GiveUp {
  Label label;
};

using Task = std::variant<CallSource, CloseTurn, ReturnStates, Arrive, Depart, SendMore, GiveUp, protocol::Vacated>;

// Times are the plant's. Tasks are done in the order of their times, and those of one time in the order in which they
// were added. But a thread that is far behind takes the due tasks of the highest rank first (Shedder::rank_of). So the
// higher priorities stay on time, whatever else it has been given (journal/small-frames.md).
class Agenda {
 public:
  Agenda(const Table& table, const Shedder& shedder) : table_(table), shedder_(shedder), now_(table.now) {}

  template <class Kind>
  void add(Micros at_us, Kind&& task) {
    heap_.push_back({std::max(at_us, now_.plant), ++added_, std::make_unique<Task>(std::forward<Kind>(task))});
    std::ranges::push_heap(heap_, kIsLater);
  }
  // Of the earliest.
  [[nodiscard]] Micros next_us() const { return std::min(overdue_us_, heap_.empty() ? kNever : heap_.front().at_us); }
  [[nodiscard]] bool has_due() const { return next_us() <= now_.plant; }
  // One must be due.
  std::unique_ptr<Task> take_next();

  // Drops the earliest tasks for as long as they pass the test.
  void drop_while(absl::FunctionRef<bool(const Task&)> is_void) {
    while (!heap_.empty() && is_void(*heap_.front().task)) take_earliest();
  }

  // Call it when none is due.
  void note_idle() { busy_since_ = kNever; }
  // Since the first task after that was taken.
  [[nodiscard]] Micros busy_for_us() const { return now_.local - std::min(busy_since_, now_.local); }

  // The highest rank of which a task has been overdue for so long, if any.
  [[nodiscard]] std::optional<Shedder::Rank> starving(Micros for_us) const;

  // Of the messages that wait for the grant's slots, or are in the middle of them.
  void cancel_departures(GrantId grant);
  void clear();

 private:
  // A task is large, and has left the caches by its time. So it is not touched to keep the order.
  struct Entry {
    Micros at_us = 0;
    std::uint64_t number = 0;
    std::unique_ptr<Task> task;
  };
  static constexpr auto kIsLater = [](const Entry& one, const Entry& other) {
    return one.at_us != other.at_us ? one.at_us > other.at_us : one.number > other.number;
  };

  Entry take_earliest();
  void review_overdue();

  const Table& table_;
  const Shedder& shedder_;
  const Moment& now_;
  std::vector<Entry> heap_;
  std::uint64_t added_ = 0;
  Micros busy_since_ = kNever;                                          // local
  std::map<Shedder::Rank, std::deque<Entry>, std::greater<>> overdue_;  // none is empty
  Micros overdue_us_ = kNever;                                          // the earliest of those
};

}  // namespace hollowmere::carrier
