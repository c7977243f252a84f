#include "ledger/prefetch.h"

#include "ledger/store/history.h"

namespace hollowmere::ledger {
namespace {

void prefetch_specs(std::span<const Spec* const> specs) {
  for (const Spec* spec : specs) prefetch(spec);
  for (const Spec* spec : specs) {
    prefetch(spec->id.data());
    prefetch(spec->stages.data(), spec->stages.size());
  }
  for (const Spec* spec : specs) {
    for (const Stage& stage : spec->stages) prefetch(stage.needs.data(), stage.needs.size());
  }
}

void prefetch_statuses(std::span<const Chain* const> chains) {
  prefetch_to_read(chains);
  Wave::List<const Spec*> specs;
  for (const Chain* chain : chains) specs.push_back(chain->spec.get());
  prefetch_specs(specs);
}

}  // namespace

Wave wave_of(std::span<const Decide* const> decides) {
  Wave::List<const Step*> steps;
  for (const Decide* decide : decides) {
    if (decide->steps.size() == 1) prefetch(steps.emplace_back(decide->steps.data()));
  }
  for (const Step* step : steps) {
    const Put* put = std::get_if<Put>(step);
    if (put == nullptr) continue;
    prefetch_shared(put->spec.get());
    prefetch(put->grants.data(), put->grants.size());
  }
  Wave wave;
  for (const Step* step : steps) {
    prefetch(wave.ids.emplace_back(id_of(*step)).data());
    const Put* put = std::get_if<Put>(step);
    if (put != nullptr && !put->grants.empty()) wave.grants.push_back(put->grants.front().get());
  }
  return wave;
}

Wave wave_of(std::span<const Command> commands) {
  prefetch(commands.data(), commands.size());
  Wave::List<const Decide*> decides;
  Wave::List<std::string_view> started;
  for (const Command& command : commands) {
    if (const auto* decide = std::get_if<Decide>(&command.action)) decides.push_back(decide);
    if (const auto* start = std::get_if<Started>(&command.action)) prefetch(started.emplace_back(start->id).data());
  }
  Wave wave = wave_of(decides);
  wave.ids.insert(wave.ids.end(), started.begin(), started.end());
  return wave;
}

void prefetch_chains(std::span<const Chain* const> chains) {
  for (const Chain* chain : chains) prefetch_shared(chain);
  for (const Chain* chain : chains) {
    prefetch_shared(chain->spec.get());
    prefetch(chain->grants.data(), chain->grants.size());
  }
  for (const Chain* chain : chains) {
    prefetch(chain->id().data());
    for (const Holding& holding : chain->grants) {
      prefetch_shared(holding.grant.get());
      if (holding.spec != chain->spec) prefetch_shared(holding.spec.get());
    }
  }
}

void prefetch_to_read(std::span<const Chain* const> chains) {
  for (const Chain* chain : chains) prefetch(chain);
  for (const Chain* chain : chains) prefetch(chain->grants.data(), chain->grants.size());
  Wave::List<const Grant*> grants;
  for (const Chain* chain : chains) {
    prefetch(chain->spec.get());
    for (const Holding& holding : chain->grants) prefetch(grants.emplace_back(holding.grant.get()));
  }
  for (const Grant* grant : grants) prefetch(grant->hops.data(), grant->hops.size());
}

void prefetch_whole(std::span<const ChainPtr> statuses) {
  Wave::List<const Chain*> chains;
  for (const ChainPtr& status : statuses) {
    if (status) prefetch_shared(chains.emplace_back(status.get()));
  }
  prefetch_statuses(chains);
}

void prefetch_whole(std::span<const Outcome> outcomes) {
  for (const Outcome& outcome : outcomes) prefetch(outcome.statuses.data(), outcome.statuses.size());
  Wave::List<const Chain*> chains;
  for (const Outcome& outcome : outcomes) {
    if (!outcome.statuses.empty() && outcome.statuses.front()) chains.push_back(outcome.statuses.front().get());
  }
  prefetch_statuses(chains);
}

void prefetch_whole(std::span<const HistoryEntry> entries) {
  Wave::List<const Spec*> specs;
  for (const HistoryEntry& entry : entries) {
    if (entry.spec) specs.push_back(entry.spec->get());
    if (entry.previous) specs.push_back(entry.previous->get());
  }
  prefetch_specs(specs);
}

}  // namespace hollowmere::ledger
