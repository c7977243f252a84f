#include "repair/what_if.h"

#include <absl/container/flat_hash_set.h>
#include <algorithm>

#include "repair/rehearsal.h"

namespace hollowmere::repair {
namespace {

Forecast forecast_failure(Rehearsal& rehearsal, const std::vector<PartIndex>& parts) {
  Forecast forecast;
  for (const ChainPtr& hit : rehearsal.fail(parts)) {
    if (hit->over()) continue;
    const ChainPtr after = rehearsal.ledger().find(hit->id());
    if (after->state == State::revoked) {
      forecast.lost.push_back({hit, *after->trouble});
    } else if (hit->state == State::displaced) {
      forecast.replaced.push_back(hit);
    } else if (hit->spec->standby || hit->spec->protection != Protection::none) {
      forecast.covered.push_back(hit);
    }
  }
  return forecast;
}

Forecast forecast_drain(Rehearsal& rehearsal, const std::vector<PartIndex>& parts, planning::Progress& progress) {
  const ledger::Ledger& ledger = rehearsal.ledger();
  const std::vector<ChainPtr> riders = ledger.chains_on(parts);
  rehearsal.apply({ledger::SetMode{parts, Mode::draining}});
  const std::vector<ChainPtr> left = ledger.chains_on(parts);
  absl::flat_hash_set<std::string_view> stuck;
  Forecast forecast;
  for (const ChainPtr& chain : left) {
    const auto need = need_of(ledger.tables(), *chain);
    if (!need || progress.abandoned) continue;
    RefusalPtr why;
    if (stuck.size() < Rehearsal::kMostExplained) why = explain(ledger.tables(), rehearsal.planner(), *chain, *need);
    if (!why) why = make_refusal(Reason::no_room, "there is no room elsewhere now");
    stuck.insert(chain->id());
    forecast.lost.push_back({chain, why});
    ++progress.done;
  }
  std::ranges::copy_if(riders, std::back_inserter(forecast.replaced),
                       [&](const ChainPtr& chain) { return !chain->over() && !stuck.contains(chain->id()); });
  return forecast;
}

}  // namespace

Forecast what_if(const ledger::Tables& tables, const std::vector<PartIndex>& parts, bool drain,
                 planning::Progress* progress) {
  planning::Progress unwatched;
  planning::Progress& watched = progress != nullptr ? *progress : unwatched;
  // A drain waits for chains that are displaced, and their verdict would never come here.
  Rehearsal rehearsal(scratch_copy(tables, !drain), watched);
  watched.total = rehearsal.ledger().chains_on(parts).size();
  return drain ? forecast_drain(rehearsal, parts, watched) : forecast_failure(rehearsal, parts);
}

}  // namespace hollowmere::repair
