#pragma once

#include <memory>

#include "carrier/host.h"
#include "carrier/instance.h"
#include "carrier/orders.h"
#include "dataplane/dataplane.h"

namespace hollowmere::carrier {

// Plant time goes back if the controllers restart and no two clocks know how long they were away. An instance is named
// by its time, so this agent then serves none until plant time has passed what it had reached. It keeps that on a shelf
// for its next process.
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
  Micros read_local_ = kNever;
  Micros longest_cycle_us_ = 0;  // that it has served
  Micros jumped_us_ = 0;         // of late; nothing tells a jump of the host's clock from a stall
  Micros resume_us_ = -kNever;
};

}  // namespace hollowmere::carrier
