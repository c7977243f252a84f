#include "admission/undoer.h"

#include <fmt/core.h>
#include <algorithm>

#include "base/error.h"
#include "format/read.h"
#include "format/write.h"
#include "model/timers.h"

namespace hollowmere::admission {
namespace {

using ledger::WayBack;

constexpr Micros kRetryAfter = 100 * kMillisecond;
// A part that is in doubt has had its verdict by then, and displaced chains their turn.
constexpr Micros kGiveUpAfter = micros(timers::kPromise) + kSecond;
constexpr std::size_t kMostInterruptedOneByOne = 8;

bool lacks_room(Reason reason) { return reason == Reason::no_room || reason == Reason::search_gave_up; }

bool is_final(Reason reason) {
  return lacks_room(reason) || reason == Reason::impossible || reason == Reason::path_unhealthy ||
         reason == Reason::too_late;
}

// That room will be free soon, like that of the spec which has failed.
bool is_draining(const ledger::Ledger& ledger, const WayBack& way) {
  return std::ranges::any_of(way.members, [&](const WayBack::Member& member) {
    const ChainPtr chain = ledger.find(member.id);
    return chain && std::ranges::count(chain->grants, Phase::draining, &Holding::phase) > 0;
  });
}

// Throws InputError if no client could put it now.
void require_valid(const Spec& spec, const Plant& plant) {
  std::string text;
  format::write_spec(text, spec, plant);
  format::read_spec(format::parse_json(text), plant);
}

ledger::Command giving_up(const ledger::Ledger& ledger, const WayBack& way, Reason reason, const std::string& id,
                          std::string_view why) {
  if (!way.is_made) {
    const std::string message =
        fmt::format("{} failed its trial, but the rest of its changeover stands, since {} cannot be put back: {}",
                    way.culprit, id, why);
    return {ledger::Refuse{make_refusal(reason, message), way.revision}};
  }
  const std::string message =
      fmt::format("{} failed its trial, and its changeover is undone, but {} cannot have its {} back: {}", way.culprit,
                  id, timed_sequel(ledger, way, *way.find(id)) != nullptr ? "timed changeover" : "waiting spec", why);
  return {ledger::Refuse{make_refusal(reason, message), way.revision, id}};
}

// Nothing if the chain is to be retired.
std::optional<WayBack::Placed> wanted_for(const WayBack::Member& member, const Timed* timed, bool only_waiting) {
  if (timed != nullptr)
    return timed->spec ? std::optional(WayBack::Placed{*timed->spec, member.upcoming}) : std::nullopt;
  if (member.earlier && !only_waiting) return member.earlier;
  return member.spec ? std::optional(WayBack::Placed{*member.spec, member.grants}) : std::nullopt;
}

}  // namespace

bool Undoer::try_harder(const ledger::Ledger& ledger, const WayBack& way, Attempts& attempts, Micros now) {
  if (is_draining(ledger, way)) {
    attempts.refused_since = kNever;
  } else if (attempts.refusal && attempts.refused_since != kNever) {
    if (now - attempts.refused_since > kGiveUpAfter) {
      attempts.refused_since = kNever;
      const WayBack::Member* member = way.find(attempts.refused_id);
      if (std::ranges::count(left_to_undo(ledger, way), member) == 0) return true;
      return member->earlier && attempts.only_waiting.insert(member->id).second;
    }
    if (lacks_room(attempts.refusal->reason))
      attempts.interrupts_all |= !attempts.interrupted.insert(attempts.refused_id).second ||
                                 attempts.interrupted.size() > kMostInterruptedOneByOne;
  } else if (attempts.refusal) {
    attempts.refused_since = now;
  }
  return true;
}

ledger::Command Undoer::next_command(const ledger::Ledger& ledger, const WayBack& way, Attempts& attempts, Micros now) {
  if (!try_harder(ledger, way, attempts, now))
    return giving_up(ledger, way, attempts.refusal->reason, attempts.refused_id, attempts.refusal->message);
  const bool has_same_plant = way.plant_version == ledger.tables().plant_version;
  ledger::Decide undo{.changeover = !way.is_made, .undoes = way.revision};
  for (const WayBack::Member* member : left_to_undo(ledger, way)) {
    const bool interrupts =
        !way.is_made && !member->was_retired && (attempts.interrupts_all || attempts.interrupted.contains(member->id));
    const Timed* timed = timed_sequel(ledger, way, *member);
    if (timed != nullptr) undo.at = timed->at;
    const auto wanted = wanted_for(*member, timed, attempts.only_waiting.contains(member->id));
    if (!wanted) {
      undo.steps.emplace_back(ledger::Retire{.id = member->id, .why_undone = why_undone(way, member->id)});
      continue;
    }
    if (interrupts) undo.steps.emplace_back(ledger::Retire{member->id});
    ledger::Put put{.spec = wanted->spec, .interrupt = interrupts, .why_undone = why_undone(way, member->id)};
    try {
      has_same_plant ? void(put.suggested.value = wanted->grants) : require_valid(*put.spec, ledger.plant());
    } catch (const InputError& error) {
      if (member->earlier && attempts.only_waiting.insert(member->id).second)
        return next_command(ledger, way, attempts, now);
      return giving_up(ledger, way, Reason::impossible, member->id, error.what());
    }
    undo.steps.emplace_back(std::move(put));
  }
  attempts.ids.resize(undo.steps.size());
  std::ranges::transform(undo.steps, attempts.ids.begin(), ledger::id_of);
  return {std::move(undo)};
}

std::vector<std::pair<RequestId, Write>> Undoer::tend(const ledger::Ledger& ledger, Micros now) {
  const ledger::WaysBack& ways = ledger.tables().ways_back;
  std::erase_if(attempts_, [&](const auto& one) { return !due_way_back(ways, one.first); });
  std::vector<std::pair<RequestId, Write>> writes;
  for (const ledger::WayBackPtr& way : ways) {
    if (!way->is_due()) continue;
    Attempts& attempts = attempts_[way->revision];
    if (attempts.open != 0 || now < attempts.next_at || (way->is_made && left_to_undo(ledger, *way).empty())) continue;
    attempts.open = next_id_++;
    Write write{.command = next_command(ledger, *way, attempts, now), .bulk = true};
    write.make_room = attempts.interrupts_all;
    write.read_against = ledger.tables().plant;
    writes.emplace_back(attempts.open, std::move(write));
  }
  return writes;
}

void Undoer::on_answer(RequestId id, const Answer& answer, Micros now) {
  const auto found = std::ranges::find(attempts_, id, [](const auto& one) { return one.second.open; });
  if (found == attempts_.end()) return;
  Attempts& attempts = found->second;
  if (!answer.refusal) return void(attempts = {});
  attempts.open = 0;
  attempts.next_at = now + kRetryAfter;
  attempts.refusal = nullptr;
  for (std::size_t step = 0; step < answer.results.size(); ++step) {
    const RefusalPtr& refusal = answer.results[step].refusal;
    if (refusal && is_final(refusal->reason))
      std::tie(attempts.refusal, attempts.refused_id) = std::tie(refusal, attempts.ids.at(step));
  }
  if (!attempts.refusal) attempts.refused_since = kNever;
}

}  // namespace hollowmere::admission
