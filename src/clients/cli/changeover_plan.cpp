// `plan` takes the steps of `apply`, each as a dry run. A dry run sees none of the earlier ones, so what those have
// admitted goes along with it: in an atomic changeover, which counts the room that they free.

#include <absl/container/flat_hash_map.h>
#include <algorithm>

#include "cli/changeover.h"
#include "cli/statuses.h"
#include "controller/request.h"

namespace hollowmere::cli {
namespace {

namespace json = boost::json;
using client::field_of;

// Such a move frees nothing, however little its new spec needs.
bool keeps_a_grant(const boost::json::value& before, const boost::json::value& planned) {
  const auto id_of = [](const boost::json::value& grant) { return client::integer_of(grant, "id"); };
  const boost::json::array& had = client::list_of(before, "grants");
  return std::ranges::find_first_of(had, client::list_of(planned, "grants"), {}, id_of, id_of) != had.end();
}

}  // namespace

void Changeover::plan() {
  dry_run_ = true;
  std::vector<Item*> items = to_send();
  const std::vector<Item*> apart = take_apart(items);
  if (!atomic_) std::erase_if(items, [](const Item* item) { return item->change.pruned; });
  atomic_ ? send(items, true, is_timed() ? conditions_of_whole(items) : Extras()) : rehearse_in_order(items);
  send_in_parts(apart);
  if (!atomic_) rehearse_retries();
  send_later_items();
  if (!atomic_) prune();
  keep_if_refused();
}

// A dry run names an id once, or retires and then puts it. The other changes of an id each take a later one, where only
// a put needs the controllers.
void Changeover::rehearse_in_order(std::span<Item* const> items) {
  std::vector<Item*> left(items.begin(), items.end());
  while (!left.empty()) {
    std::vector<Item*> round;
    std::vector<Item*> later;
    absl::flat_hash_map<std::string_view, const Item*> last;
    for (Item* item : left) {
      const Item* previous = std::exchange(last[item->change.id], item);
      const bool follows_retire = previous != nullptr && !previous->change.spec && previous->earlier == nullptr;
      if (previous != nullptr && !(follows_retire && item->change.spec)) {
        later.push_back(item);
      } else if (item->change.spec || item->earlier == nullptr) {
        round.push_back(item);
      } else if (const json::value& status = status_before(*item); !status.is_null()) {
        item->result = {{"id", item->change.id}, {"state", "retired"}, {"spec", field_of(status, "spec")}};
      } else {
        item->was_live = false;
      }
    }
    send_in_parts(round);
    left = std::move(later);
  }
}

bool Changeover::assume_planned(std::size_t more) {
  assumed_.clear();
  for (const Item& item : items_) {
    const Effect effect = effect_of(item);
    if (effect == Effect::retired || (effect == Effect::moved && !keeps_a_grant(item.before, item.result)))
      assumed_.push_back({item.change.id});
    if (effect == Effect::added || effect == Effect::moved) assumed_.push_back(client::change_to(item.result, *plant_));
  }
  return assumed_.size() + more <= controller::kMaxAtomicSteps;
}

void Changeover::rehearse_retries() {
  for (std::size_t before = SIZE_MAX; count(Effect::moved) + count(Effect::retired) > 0;) {
    const std::vector<Item*> waiting = select(lacked_room);
    if (waiting.empty() || std::exchange(before, waiting.size()) == waiting.size()) break;
    if (!assume_planned(waiting.size())) break;
    // One by one, a chain can reuse only its own room.
    std::vector<Item*> interrupting;
    for (Item* item : waiting) {
      if (std::exchange(item->change.interrupt, false)) interrupting.push_back(item);
    }
    send(waiting, true);
    for (Item* item : interrupting) item->change.interrupt = true;
    for (Item* item : interrupting) {
      if (!lacked_room(item->result) || !item->was_live || item->earlier != nullptr) continue;
      if (!assume_planned(2)) break;
      send({&item, 1}, true);
    }
  }
  assumed_.clear();
}

void Changeover::rehearse_whole(std::span<Item* const> items) {
  const std::vector<Item> tried = items_;
  if (assume_planned(items.size() + count(Effect::refused))) send(items, true);
  assumed_.clear();
  if (count(Effect::refused) > 0) std::ranges::copy(tried, items_.begin());
}

}  // namespace hollowmere::cli
