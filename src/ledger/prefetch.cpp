#include "ledger/prefetch.h"

namespace hollowmere::ledger {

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

}  // namespace hollowmere::ledger
