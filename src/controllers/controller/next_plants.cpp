#include "controller/next_plants.h"

#include <algorithm>

#include "base/codec.h"
#include "model/timers.h"

namespace hollowmere::controller {
namespace {

constexpr Micros kWaitAtMost = 3 * kSecond;
// By then its change has been decided, or has been given up.
constexpr Micros kKeepFor = 15 * kSecond;
constexpr std::size_t kMostKept = 4;

}  // namespace

void NextPlants::build(replica::Member asker, admission::RequestId request, const ExpectPlant& plant) {
  const auto building = std::make_shared<Building>();
  expected_.push_back({asker, request, standing_.now, building});
  building->is_done = !standing_.ledger || standing_.tables().plant_version != plant.plant_version;
  if (building->is_done) return;
  building->before = standing_.tables().plant;
  outlets_.run_elsewhere([building, edit = plant.edit] {
    try {
      building->change = change_by(edit, *building->before);
    } catch (const DecodeError&) {
      building->before = nullptr;  // the leader refuses it in its turn
    }
    building->is_done = true;
  });
}

void NextPlants::on_request(admission::RequestId id, const ExpectPlant& plant) {
  build(standing_.self, id, plant);
  for (replica::Member member = 0; member < heard_.size(); ++member) {
    if (heard_[member] < standing_.now - micros(timers::kOverdueAfter)) continue;
    expected_.back().awaited.push_back(member);
    outlets_.send(member, {id, plant});
  }
}

void NextPlants::on_notice(replica::Member from, const PlantNotice& notice) {
  if (notice.plant) return build(from, notice.request, *notice.plant);
  for (Expected& expected : expected_) {
    if (expected.request == notice.request) std::erase(expected.awaited, from);
  }
}

void NextPlants::answer(Expected& expected) const {
  if (std::exchange(expected.is_answered, true)) return;
  expected.asker == standing_.self ? outlets_.answer(expected.request)
                                   : outlets_.send(expected.asker, {expected.request});
}

void NextPlants::work() {
  for (Expected& expected : expected_) {
    if ((expected.building->is_done && expected.awaited.empty()) || standing_.now >= expected.since + kWaitAtMost)
      answer(expected);
  }
  while (expected_.size() > kMostKept || (!expected_.empty() && standing_.now >= expected_.front().since + kKeepFor)) {
    answer(expected_.front());
    outlets_.run_elsewhere([garbage = std::move(expected_.front().building)] {});
    expected_.pop_front();
  }
}

}  // namespace hollowmere::controller
