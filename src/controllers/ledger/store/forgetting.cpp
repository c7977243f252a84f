#include "ledger/store/forgetting.h"

#include <algorithm>
#include <limits>

#include "ledger/ledger.h"

namespace hollowmere::ledger {

std::optional<Forget> what_to_forget(const Tables& tables, std::size_t most_bytes) {
  constexpr std::uint64_t kAll = std::numeric_limits<std::uint64_t>::max();
  bool is_needed = false;
  // A list that fits may have grown by the time that the command is applied.
  const auto to_keep = [&](const auto& archive, std::size_t bytes) {
    const std::size_t fitting = archive.fitting_in(bytes);
    is_needed |= fitting < archive.size();
    return fitting < archive.size() ? fitting : kAll;
  };
  // Each result has other grants, which take 2 KB for a protected graph. Retired statuses and the history have none.
  Forget forget{to_keep(tables.retired, most_bytes / 2), to_keep(tables.decisions, 2 * most_bytes)};
  // The last changeover stays, however large it is.
  forget.changeover_statuses =
      tables.changeovers.size() > 1 ? to_keep(tables.changeover_statuses, 2 * most_bytes) : kAll;
  for (const auto& entries : tables.history.topics) forget.history.push_back(to_keep(entries, most_bytes / 2));
  forget.last_statuses = to_keep(tables.last_statuses, most_bytes / 2);
  return is_needed ? std::optional(forget) : std::nullopt;
}

Outcome Ledger::run(const Forget& forget) {
  while (tables_.retired.size() > forget.retired) store_.forget_oldest(tables_);
  while (tables_.last_statuses.size() > forget.last_statuses) tables_.last_statuses.pop_front();
  if (tables_.decisions.size() > forget.results) {
    const RefusalPtr gone =
        make_refusal(Reason::history_gone, "a request with this key has been decided; its result is no longer kept");
    tables_.decisions.blank_before(tables_.decisions.end_position() - forget.results,
                                   {.refusal = gone, .refused_step = Outcome::kNoStep});
  }
  while (tables_.changeover_statuses.size() > forget.changeover_statuses && tables_.changeovers.size() > 1)
    tables_.forget_changeover();
  for (std::size_t topic = 0; topic < std::min(forget.history.size(), History::kTopics); ++topic)
    tables_.history.keep_newest(topic, forget.history[topic]);
  return {};
}

}  // namespace hollowmere::ledger
