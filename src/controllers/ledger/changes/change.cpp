#include "ledger/changes/change.h"

#include <absl/container/flat_hash_set.h>

namespace hollowmere::ledger {
namespace {

Change entering(Change change, ChangeState state) {
  change.state = state;
  if (state > ChangeState::armed) {
    change.as_they_are.clear();
    change.kept_specs.clear();
  }
  if (state == ChangeState::committed) change.reason.reset();
  return change;
}

Change with_reason(Change change, RefusalPtr why) {
  change.reason = std::move(why);
  return change;
}

Change aborting(const Change& change, RefusalPtr why) {
  return with_reason(entering(change, ChangeState::aborting), std::move(why));
}

// What cannot be taken back stays open, and says why it needs attention.
std::optional<Change> after_failure(const Change& change, const Event& event) {
  if (change.aborts_on_failure(event.now_us)) return aborting(change, event.why);
  if (change.reason) return std::nullopt;
  return with_reason(change, event.why);
}

std::optional<Change> when_due(const Change& change) {
  if (change.state == ChangeState::armed) return entering(change, ChangeState::trial);
  return aborting(change, make_refusal(Reason::too_late, "it was not ready a second before its time"));
}

}  // namespace

Micros Change::due_us() const {
  if (state == ChangeState::armed) return instant_us;
  return state == ChangeState::preparing && at ? at->plant_us - kLeastNotice : kNever;
}

std::vector<std::string> chains_that_left(const Change& change, absl::FunctionRef<bool(const std::string&)> is_member) {
  if (!change.knows_who_left || change.state >= ChangeState::committed) return change.left;
  const absl::flat_hash_set<std::string_view> done(change.done_at_once.begin(), change.done_at_once.end());
  std::vector<std::string> left;
  for (const std::string& name : change.chains) {
    if (!done.contains(name) && !is_member(name)) left.push_back(name);
  }
  return left;
}

std::optional<Change> step(const Change& change, const Event& event) {
  if (!change.is_open()) return std::nullopt;
  if (change.state == ChangeState::aborting) {
    if (event.kind == Event::confirmed) return entering(change, ChangeState::aborted);
    return std::nullopt;
  }
  switch (event.kind) {
    case Event::ready:
      if (change.state == ChangeState::preparing) {
        Change armed = entering(change, ChangeState::armed);
        armed.instant_us = change.at ? change.at->plant_us : event.instant_us;
        return armed;
      }
      break;
    case Event::time:
      if (event.now_us >= change.due_us()) return when_due(change);
      break;
    case Event::result:
      if (change.first_result_us == 0) {
        Change flowing = change;
        flowing.first_result_us = event.now_us;
        return flowing;
      }
      break;
    case Event::proven:
    case Event::commit:
      if (change.state == ChangeState::trial) return entering(change, ChangeState::committed);
      break;
    case Event::failure:
      return after_failure(change, event);
    case Event::cancel:
      return aborting(change, event.why);
    case Event::confirmed:
      break;
  }
  return std::nullopt;
}

}  // namespace hollowmere::ledger
