#pragma once

#include <memory>

#include "dataplane/dataplane.h"
#include "frames/host.h"
#include "frames/instance.h"
#include "frames/orders.h"

namespace hollowmere::carrier {

// Plant time goes back if the controllers restart and no two clocks know how long they were away. An instance is named
// by its time, so this agent then serves none until plant time has passed what it had reached. It keeps that on a shelf
// for its next process. A boot empties the shelf, and the coarser protocol::TimeMark then takes its place.
class TimeReached {
 public:
  // A longer step is taken for the correction of a wrong time, for which no line may stand still.
  static constexpr Micros kLongestWait = 600 * kSecond;

  explicit TimeReached(Host& host) : host_(host) {}

  // `node` names this agent.
  void open(const std::string& node, const dataplane::Moment& now);
  void set_clock(const SetClock& clock, const dataplane::Moment& now);
  // Call it whenever the clock has been read.
  void note_time(const dataplane::Moment& now);
  // While the agent has a controller, that one checks its clock before a long gap is over.
  void set_checked(bool is_checked) { is_checked_ = is_checked; }
  // Whether the instance cannot have been served before plant time went back. It then counts as served.
  bool serve(const Instance& instance, bool is_source, const dataplane::Moment& now);

 private:
  struct Mark {
    std::uint64_t cluster = 0;  // another one has a time of its own
    Micros served_us = 0;       // when it last served an instance
    Micros steady_us = 0;       // the same without this host's own jumps
    TAGS(cluster = 1, served_us = 2, steady_us = 3);
  };

  void wait_for_mark(Micros now_us);

  Host& host_;
  bool is_open_ = false;
  std::unique_ptr<Shelf> shelf_;
  Mark mark_;
  std::uint64_t cluster_ = 0;
  Micros on_disk_us_ = 0;  // SetClock::reached_us
  Micros read_local_ = kNever;
  Micros longest_cycle_us_ = 0;  // that it has served
  Micros jumped_us_ = 0;         // of late; nothing tells a jump of the host's clock from a stall
  bool is_checked_ = false;
  Micros resume_us_ = -kNever;
  Micros sources_resume_us_ = -kNever;  // after a jump has been taken back; a sink knows itself what it has been told
};

}  // namespace hollowmere::carrier
