#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <variant>
#include <vector>

#include "controller/request.h"
#include "controller/standing.h"

namespace hollowmere::controller {

// What controllers tell each other before one of them proposes a change of the plant.
struct PlantNotice {
  admission::RequestId request = 0;  // at that one
  std::optional<ExpectPlant> plant;  // absent in the answer, which says that it has been built
  TAGS(request = 1, plant = 2);
};

// Has every controller build a plant before its entry comes, off the thread that applies the log, and holds the result
// for change_by to find. Nothing depends on this but time.
class NextPlants {
 public:
  struct Outlets {
    std::function<void(replica::Member, PlantNotice)> send;
    std::function<void(admission::RequestId)> answer;
    std::function<void(ledger::Chore)> run_elsewhere;
  };

  NextPlants(const Standing& standing, std::uint32_t members, Outlets outlets)
      : standing_(standing), outlets_(std::move(outlets)), heard_(members, -kNever) {}

  void on_request(admission::RequestId id, const ExpectPlant& plant);
  void on_notice(replica::Member from, const PlantNotice& notice);
  // Only the members that have lately said anything are waited for.
  void note_heard(replica::Member member) { heard_[member] = standing_.now; }
  void work();

 private:
  struct Building {
    PlantPtr before;  // freeing it is no work for the thread that applies the log either
    PlantChangePtr change;
    std::atomic<bool> is_done = false;
  };
  struct Expected {
    replica::Member asker = 0;
    admission::RequestId request = 0;
    Micros since = 0;
    std::shared_ptr<Building> building;
    std::vector<replica::Member> awaited;
    bool is_answered = false;
  };

  void build(replica::Member asker, admission::RequestId request, const ExpectPlant& plant);
  void answer(Expected& expected) const;

  const Standing& standing_;
  Outlets outlets_;
  std::vector<Micros> heard_;
  std::deque<Expected> expected_;  // oldest first
};

}  // namespace hollowmere::controller
