#include "ledger/prefetch.h"

namespace hollowmere::ledger {
namespace {

void prefetch_to_the_hops(std::span<const Chain* const> chains) {
  prefetch_chains(chains);
  for (const Chain* chain : chains) {
    prefetch(chain->spec->stages.data(), chain->spec->stages.size());
    for (const Holding& holding : chain->grants) {
      prefetch(holding.grant->hops.data(), holding.grant->hops.size());
      if (holding.spec != chain->spec) prefetch(holding.spec->stages.data(), holding.spec->stages.size());
    }
  }
}

}  // namespace

void Wave::add(const Decide& decide) {
  if (decide.steps.size() != 1) return;
  ids.push_back(id_of(decide.steps.front()));
  const Put* put = std::get_if<Put>(decide.steps.data());
  if (put != nullptr && !put->grants.empty()) grants.push_back(put->grants.front().get());
}

void Wave::add(const Command& command) {
  if (const auto* started = std::get_if<Started>(&command.action)) ids.push_back(started->id);
  if (const auto* decide = std::get_if<Decide>(&command.action)) add(*decide);
}

Wave wave_of(std::span<const Decide* const> decides) {
  for (const Decide* decide : decides) {
    const Put* put = decide->steps.size() == 1 ? std::get_if<Put>(decide->steps.data()) : nullptr;
    if (put == nullptr) continue;
    prefetch_shared(put->spec.get());
    prefetch(put->grants.data(), put->grants.size());
  }
  Wave wave;
  for (const Decide* decide : decides) wave.add(*decide);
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

void prefetch_whole(std::span<const ChainPtr> chains) {
  Wave::List<const Chain*> held;
  for (const ChainPtr& chain : chains) {
    if (chain) held.push_back(chain.get());
  }
  prefetch_to_the_hops(held);
}

void prefetch_whole(std::span<const Outcome> outcomes) {
  for (const Outcome& outcome : outcomes) prefetch(outcome.statuses.data(), outcome.statuses.size());
  Wave::List<const Chain*> held;
  for (const Outcome& outcome : outcomes) {
    if (!outcome.statuses.empty()) held.push_back(outcome.statuses.front().get());
  }
  prefetch_to_the_hops(held);
}

}  // namespace hollowmere::ledger
