// How a changeover is put back: later by its undo file, or at once because a part of it has failed.

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/error.h"
#include "cli/changeover.h"
#include "cli/statuses.h"
#include "cli/terminal.h"
#include "controller/request.h"

namespace hollowmere::cli {
namespace {

bool are_same(const SpecPtr& a, const SpecPtr& b) { return a && b ? *a == *b : a == b; }

}  // namespace

// The old grants go along, so that on a full plant each chain finds the very slots that it had.
std::optional<client::Change> Changeover::undo_of(const Item& item) const try {
  if (item.is_later) {
    if (item.stands || has_no_effect(item)) return std::nullopt;
    if (is_in_force(item.before) || waits_for_its_time(item.before))
      throw InputError("one chain's timed change cannot be taken back by itself");
    return item.earlier != nullptr ? std::nullopt
                                   : std::optional(client::Change{.id = item.change.id, .if_spec = item.change.spec});
  }
  const Item* done = item.last ? &item : nullptr;
  while (done != nullptr && is_refused(*done) && has_no_effect(*done)) done = done->earlier;
  if (done == nullptr || has_no_effect(*done)) return std::nullopt;
  const SpecPtr& spec = done->change.spec;
  client::Change back =
      is_in_force(item.before) ? client::change_to(item.before, *plant_) : client::Change{item.change.id};
  // A retire ends a timed change, and so does a put of that very spec.
  back.next = is_timed() ? std::nullopt : client::next_of(item.before, *plant_);
  if (back.next && spec && back.spec && !are_same(spec, back.next->spec)) back.next.reset();
  if (are_same(spec, back.spec) && !back.next) return std::nullopt;
  back.if_spec = spec;
  if (!spec) back.if_match = 0;
  back.interrupt = spec && back.spec;
  return back;
} catch (const InputError& error) {
  throw InputError(fmt::format("chain {} could not be put back: {}", item.change.id, error.what()));
}

client::Changes Changeover::undo(const client::Changes& unfinished) const {
  client::Changes changes;
  absl::flat_hash_set<std::string_view> known;
  for (const Item& item : items_) {
    std::optional<client::Change> back = undo_of(item);
    if (back || (!item.is_later && has_no_effect(item))) known.insert(item.change.id);
    if (back) changes.list.push_back(std::move(*back));
  }
  for (const client::Change& back : unfinished.list) {
    if (!known.contains(back.id)) changes.list.push_back(back);
  }
  changes.atomic = changes.list.size() <= controller::kMaxAtomicSteps;
  return changes;
}

// The ledger takes back only the chain whose trial has failed.
void Changeover::take_back(std::span<Item* const> items) {
  absl::flat_hash_map<std::string, Item*> by_id;
  try {
    client::Changes changes{.atomic = true};
    for (Item* item : items) {
      if (std::optional<client::Change> back = undo_of(*item)) {
        by_id.emplace(back->id, item);
        changes.list.push_back(std::move(*back));
      }
    }
    if (changes.list.empty()) return;
    Changeover back(client_, plant_, std::move(changes));
    back.takes_back_ = true;
    back.apply(patience_);
    back.print_gaps();
    revision_ = back.revision_;
    for (const Item& done : back.items_) {
      if (done.is_later || is_refused(done)) continue;
      Item* item = by_id.at(done.change.id);
      item->result = done.result;
      for (; item != nullptr; item = item->earlier) item->undone = true;
    }
    for (Item* item : items)
      item->undone |= item->is_later && !is_refused(*item) && item->earlier != nullptr && item->earlier->undone;
    if (back.count(Effect::refused) > 0)
      remark("Not all of the changeover could be taken back. What stands is listed.");
  } catch (const InputError& error) {
    remark(fmt::format("The rest of the changeover stands, since {}.", error.what()));
  } catch (const client::ApiError& error) {
    if (error.status() != 409 && error.status() != 412) throw;
    remark(harmless(fmt::format("The rest of the changeover stands, since it cannot be taken back: {}: {}.",
                                client::text_of(error.body(), "id"), error.what())));
  }
}

}  // namespace hollowmere::cli
