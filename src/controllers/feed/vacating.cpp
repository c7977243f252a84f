#include "feed/vacating.h"

#include <algorithm>
#include <utility>

namespace hollowmere::feed {
namespace {

constexpr Duration kRoundEvery = std::chrono::milliseconds(10);
// An election can lose an answer, and an agent that was away has missed the question.
constexpr Duration kRepeatEvery = std::chrono::milliseconds(100);

}  // namespace

void Vacating::note(std::span<const NodeIndex> nodes, const protocol::Vacated& answer) {
  for (const NodeIndex node : nodes) answers_[node] = std::max(answers_[node], answer.revision);
}

void Vacating::work(const ledger::Tables& tables, HostTime now, PlantTime plant_now, ledger::CommandLog& log, Ask ask) {
  if (tables.freed_room.empty()) return answers_.clear();
  if (now < next_round_) return;
  next_round_ = now + kRoundEvery;
  ledger::Vacated vacated;
  for (const auto& [node, revision] : std::exchange(answers_, {})) vacated.senders.push_back({node, revision});
  // While the log stands still, one such command for each repeat is enough.
  const auto is_due = [&](const ledger::FreedRoomPtr& room) {
    return ledger::is_due(tables, *room, micros(plant_now));
  };
  if (!vacated.senders.empty() || (now >= next_repeat_ && std::ranges::any_of(tables.freed_room, is_due)))
    log.propose({std::move(vacated)}, {});

  if (now >= next_repeat_) {
    next_repeat_ = now + kRepeatEvery;
    asked_ = 0;
  }
  // An answer covers all of a sender's room up to its revision, so the longest of those ways counts.
  std::map<NodeIndex, protocol::AskVacate> questions;
  for (const ledger::FreedRoomPtr& room : tables.freed_room) {
    if (room->until_us != 0) continue;
    protocol::AskVacate& question = questions[room->confirmer()];
    question = {std::max(question.revision, room->revision), std::max(question.travel_us, room->travel_us)};
  }
  for (const auto& [sender, question] : questions) {
    if (question.revision > asked_) ask(sender, question);
  }
  asked_ = tables.revision;
}

}  // namespace hollowmere::feed
