#include "ledger/contention.h"

#include "ledger/lifecycle.h"

namespace hollowmere::ledger {
namespace {

// A repair may lead over a link of the same failure that has yet to be reported. So it counts only once it runs, unless
// that takes long.
bool is_contender(const Tables& tables, const Chain& chain) {
  if (chain.state != State::displaced) return false;
  const auto need = need_of(tables, chain);
  return need && need->kind == Need::path ? need->is_waiting() : startup_of(*chain.spec) == 0;
}

}  // namespace

bool Contention::update(const Tables& tables, const Chain& chain) {
  const bool waits = is_contender(tables, chain);
  const auto known = waiting_.empty() ? waiting_.end() : waiting_.find(chain.id());
  const bool waited = known != waiting_.end();
  if (waited && waits && known->second == chain.spec) return false;
  if (waited) {
    count(*tables.plant, *known->second, -1);
    waiting_.erase(known);
  }
  if (waits) {
    count(*tables.plant, *chain.spec, 1);
    waiting_.emplace(chain.id(), chain.spec);
  }
  return waited && !waits;
}

// A device may have another home now.
void Contention::on_new_plant(const Plant& plant) {
  scarcity_ = {};
  for (const auto& [id, spec] : waiting_) scarcity_.count(plant, *spec, 1);
}

void Contention::count(const Plant& plant, const Spec& spec, std::int64_t sign) {
  priorities_[spec.priority] += sign;
  if (priorities_[spec.priority] == 0) priorities_.erase(spec.priority);
  scarcity_.count(plant, spec, sign);
}

}  // namespace hollowmere::ledger
