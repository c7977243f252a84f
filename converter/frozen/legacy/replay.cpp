#include "converter/frozen/legacy/replay.h"

#include <fmt/core.h>
#include <algorithm>

#include "converter/frozen/base/codec.h"
#include "converter/frozen/legacy/lifecycle.h"

namespace frozen::legacy {
namespace {

bool holds(const Chain& chain, const Holding& holding) {
  return std::ranges::count(chain.grants, holding.id, &Holding::id) > 0;
}

// When the first of its grants will have drained.
std::optional<std::pair<Time, std::string>> expiry_of(const Chain& chain) {
  std::optional<std::pair<Time, std::string>> first;
  for (const Holding& one : chain.grants) {
    if (one.phase == Phase::draining && (!first || drained_at(one) < first->first)) {
      first = {drained_at(one), chain.spec->id};
    }
  }
  return first;
}

bool looks_same(const Chain& a, const Chain& b) {
  const auto face = [](const Chain& one) {
    return std::tie(one.generation, one.state, one.standby_missing, one.trouble, one.duty);
  };
  const auto step = [](const Holding& one) { return std::pair(one.id, one.phase); };
  return face(a) == face(b) && std::ranges::equal(a.grants, b.grants, {}, step, step);
}

}  // namespace

bool is_old_snapshot(std::string_view bytes) { return bytes.starts_with('\1') || bytes.starts_with('\2'); }

// It begins with a time that is not negative.
bool is_old_entry(std::string_view bytes) { return bytes.front() % 2 == 0; }

Replay::Replay(std::string_view snapshot, std::size_t remembered) : remembered_(remembered) {
  Decoder in(snapshot);
  in.read<Head>(tables_);
  const Layout& layout = tables_.layout;
  const auto dangles = [&](const Link& link) { return std::max(link.a, link.b) >= layout.nodes.size(); };
  if (std::ranges::any_of(layout.links, dangles) || tables_.addresses.size() != layout.nodes.size() ||
      tables_.health.size() != 2 * std::max(layout.nodes.size(), layout.links.size())) {
    throw DecodeError("the ledger's tables do not match its plant");
  }
  for (const ChainPtr& chain : in.get<std::vector<ChainPtr>>()) {
    tables_.chains[chain->spec->id] = chain;
    for (const Holding& holding : chain->grants) add(*holding.grant, 1);
    if (const auto expiry = expiry_of(*chain)) expiries_.insert(*expiry);
  }
  for (const auto& chain : in.get<std::vector<std::optional<ChainPtr>>>()) {
    chain ? store(*chain) : tables_.retired.push_back(nullptr);
  }
  for (Decision& decision : in.get<std::vector<Decision>>()) remember(std::move(decision));
  if (tables_.version == 2) std::ranges::move(in.get<std::vector<EndedDuty>>(), std::back_inserter(tables_.ended));
  if (!in.done()) throw DecodeError("bytes are left after the ledger");
}

void Replay::apply(std::string_view entry) {
  const auto [plant_us, batches] = decode<LogEntry>(entry);
  tables_.time_us = std::max(tables_.time_us, plant_us);
  while (!expiries_.empty() && expiries_.begin()->first <= tables_.time_us) {
    const ChainPtr chain = find(expiries_.begin()->second);
    publish(chain, *chain);
  }
  for (const Batch& batch : batches) {
    for (const auto& [action, claim] : batch.commands) {
      if (claim && keys_.contains({claim->key_high, claim->key_low})) continue;
      Outcome outcome = std::visit([this](const auto& one) { return this->run(one); }, action);
      outcome.revision = tables_.revision;
      if (claim && !outcome.again) remember({*claim, std::move(outcome)});
    }
  }
}

ChainPtr Replay::find(const std::string& id) const {
  if (const auto live = tables_.chains.find(id); live != tables_.chains.end()) return live->second;
  const auto gone = retired_.find(id);
  return gone == retired_.end() ? nullptr : *gone->second;
}

std::int32_t Replay::capacity(Place resource) const {
  const auto of = [&](const auto& parts, auto amount) {
    const auto& part = parts.at(resource / 3);
    return part.removed ? 0 : part.*amount;
  };
  return resource % 3 == 0 ? of(tables_.layout.nodes, &Node::lanes) : of(tables_.layout.links, &Link::slot_bytes);
}

// Whether every slot that it touched is within its capacity.
bool Replay::add(const Grant& grant, std::int32_t sign) {
  const Timing& timing = tables_.layout.timing;
  const std::int32_t slots = timing.hyperperiod_us / timing.slot_us;
  const std::int32_t period = grant.period_us / timing.slot_us;
  bool fits = true;
  for (const auto& [resource, runs] : grant.hops) {
    std::vector<std::int32_t>& row = booked_.try_emplace(resource, slots).first->second;
    const std::int32_t most = capacity(resource);
    for (const auto [first, count, amount] : runs) {
      for (std::int32_t instance = first % period; instance < slots; instance += period) {
        for (std::int32_t slot = instance; slot < instance + count; ++slot) {
          const std::int64_t sum = std::int64_t{row[slot % slots]} + sign * amount;
          fits &= sum <= most;
          row[slot % slots] = static_cast<std::int32_t>(sum);
        }
      }
    }
  }
  return fits;
}

// Books all of them or none, as if the yielding ones were gone.
bool Replay::book(const Grants& grants, const Grants& yielding) {
  const auto add_all = [this](const Grants& some, std::int32_t sign) {
    return std::ranges::count_if(some, [&](const GrantPtr& grant) { return !add(*grant, sign); }) == 0;
  };
  add_all(yielding, -1);
  const bool fits = add_all(grants, 1);
  if (!fits) add_all(grants, -1);
  add_all(yielding, 1);
  return fits;
}

void Replay::hold(Chain& chain, const Grants& grants, Serial twin) {
  for (const GrantPtr& grant : grants) {
    const Serial id = tables_.next_grant++;
    chain.grants.push_back({id, chain.generation, chain.spec, grant, {}, 0, 0, std::exchange(twin, id)});
  }
}

ChainPtr Replay::publish(const ChainPtr& before, Chain after) {
  const Chain nothing;
  const Chain& earlier = before ? *before : nothing;
  const std::vector<Holding> offered = after.grants;
  settle(tables_, after);
  for (const Holding& one : offered) {
    if (!holds(earlier, one) && !holds(after, one)) add(*one.grant, -1);
  }
  if (before && looks_same(earlier, after)) return before;
  for (const Holding& one : earlier.grants) {
    if (holds(after, one)) continue;
    add(*one.grant, -1);
    ++tables_.openings;
  }
  if (const auto expiry = expiry_of(earlier)) expiries_.erase(*expiry);
  if (const auto expiry = expiry_of(after)) {
    expiries_.insert(*expiry);
    ++tables_.openings;
  }
  after.revision = ++tables_.revision;
  after.changed_us = tables_.time_us;
  if (earlier.duty && earlier.duty != after.duty) {
    tables_.ended.push_back({after.spec->id, *earlier.duty, end_of_duty(earlier, after), tables_.time_us});
    if (tables_.ended.size() > remembered_) tables_.ended.pop_front();
  }
  ChainPtr chain = std::make_shared<const Chain>(std::move(after));
  store(chain);
  return chain;
}

void Replay::store(const ChainPtr& chain) {
  const std::string& id = chain->spec->id;
  if (const auto earlier = retired_.extract(id)) earlier.mapped()->reset();
  tables_.chains[id] = chain;
  if (chain->state != State::retired || !chain->grants.empty()) return;
  tables_.chains.erase(id);
  retired_[id] = &tables_.retired.emplace_back(chain);
  if (tables_.retired.size() <= remembered_) return;
  if (const ChainPtr& oldest = tables_.retired.front()) retired_.erase(oldest->spec->id);
  tables_.retired.pop_front();
}

void Replay::remember(Decision decision) {
  const auto forget_changeover = [this] {
    Outcome& outcome = *changeovers_.front();
    changeovers_.pop_front();
    changeover_statuses_ -= std::exchange(outcome.statuses, {}).size();
    outcome.refused_step = UINT32_MAX;
    outcome.refusal = std::make_shared<const Refusal>(Refusal{
        Reason::history_gone,
        fmt::format("this changeover was made at revision {}; its results are no longer kept", outcome.revision)});
  };
  keys_.emplace(decision.claim.key_high, decision.claim.key_low);
  Outcome& outcome = tables_.decisions.emplace_back(std::move(decision)).outcome;
  if (outcome.statuses.size() > 1) {
    changeovers_.push_back(&outcome);
    changeover_statuses_ += outcome.statuses.size();
  }
  while (changeover_statuses_ > remembered_ && changeovers_.size() > 1) forget_changeover();
  if (tables_.decisions.size() <= remembered_) return;
  const Decision& oldest = tables_.decisions.front();
  if (oldest.outcome.statuses.size() > 1) forget_changeover();
  keys_.erase({oldest.claim.key_high, oldest.claim.key_low});
  tables_.decisions.pop_front();
}

}  // namespace frozen::legacy
