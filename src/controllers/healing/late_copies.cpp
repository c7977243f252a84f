#include "healing/late_copies.h"

#include <algorithm>
#include <utility>

#include "admission/add_copy.h"
#include "ledger/grants/state_rules.h"

namespace hollowmere::healing {
namespace {

constexpr Micros kLookEvery = 250 * kMillisecond;
constexpr Micros kRestAfterRefusal = 60 * kSecond;
// A client that waits for its own change reads the status well before that.
constexpr Micros kRestAfterChange = kSecond;
// A trial that fails can cost frames.
constexpr Micros kRestAfterAbort = 600 * kSecond;

// No change has plans for it, and real frames have tried its programs, so the trial tests only the copy.
bool is_at_rest(const ledger::Ledger& ledger, const Chain& chain, Micros plant_now) {
  return chain.state == State::running && !chain.versions && !chain.is_successor && untested_of(chain) == 0 &&
         plant_now >= chain.changed_us + (chain.failed_change ? kRestAfterAbort : kRestAfterChange) &&
         !ledger.change_that_keeps(chain);
}

}  // namespace

std::optional<admission::Write> LateCopies::next(const ledger::Ledger& ledger, Micros plant_now) {
  const ledger::Tables& tables = ledger.tables();
  if (!has_work_ || is_asking_ || plant_now < next_look_us_) return std::nullopt;
  next_look_us_ = plant_now + kLookEvery;
  if (std::exchange(plant_version_, tables.plant_version) != tables.plant_version) tried_us_.clear();
  has_work_ = false;
  std::optional<ledger::Put> put;
  tables.chains.for_each([&](const ChainPtr& chain) {
    if (!chain || ledger::sinks_without_copy(*tables.plant, *chain).empty()) return;
    has_work_ = true;
    if (put || !is_at_rest(ledger, *chain, plant_now) || !lack_of_a_witness(tables, nullptr, *chain->spec)) return;
    const auto tried = tried_us_.find(chain->id());
    if (tried != tried_us_.end() && tried->second >= chain->changed_us && plant_now < tried->second + kRestAfterRefusal)
      return;
    if (SpecPtr spec = admission::witnessed_by_copy(tables, *chain->spec)) put = {std::move(spec), chain->revision};
  });
  if (!put) return std::nullopt;
  is_asking_ = true;
  tried_us_[put->spec->id] = plant_now;
  return admission::Write{.command = {ledger::Decide{.steps = {std::move(*put)}}}, .bulk = true};
}

}  // namespace hollowmere::healing
