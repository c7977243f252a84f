#include "ledger/fingerprint.h"

#include "base/codec.h"

namespace hollowmere::ledger {
namespace {

class Hasher {
 public:
  template <class... Values>
  void add(const Values&... values) {
    Encoder out(bytes_);
    (out.put(values), ...);
  }

  std::uint64_t take() {
    const std::uint64_t hash = key_of_name(bytes_);
    bytes_.clear();
    return hash;
  }

 private:
  std::string bytes_;
};

void add_holding(Hasher& hash, const Holding& holding) {
  const Grant& grant = *holding.grant;
  hash.add(holding.id, holding.generation, holding.phase, holding.start_us, holding.stop_us, holding.twin,
           holding.from_us, holding.until_us, holding.checklist.untested, grant.release_us, grant.period_us,
           grant.covers);
  for (const Hop& hop : grant.hops) hash.add(hop.resource, hop.runs);
}

void add_chain(Hasher& hash, const Chain& chain) {
  hash.add(chain.id(), chain.state, chain.revision, chain.generation, chain.spec_revision, chain.changed_us,
           chain.degraded, chain.unheard, chain.exposed, chain.gap_us, chain.protection_missing, chain.order,
           chain.unconfirmed);
  if (chain.duty) hash.add(chain.duty->generation, chain.duty->from_us);
  if (chain.trouble) hash.add((*chain.trouble)->reason);
  if (chain.displacement) hash.add(chain.displacement->cause, chain.displacement->since_us);
  if (chain.timed) hash.add(chain.next().at.plant_us, chain.next().generation);
  for (const Holding& holding : chain.grants) add_holding(hash, holding);
}

}  // namespace

std::uint64_t fingerprint(const Tables& tables) {
  Hasher hash;
  std::uint64_t chains = 0;  // a sum, since their order depends on the snapshot that was loaded
  tables.chains.for_each([&](const ChainPtr& chain) {
    if (!chain) return;
    add_chain(hash, *chain);
    chains += hash.take();
  });
  tables.open_changes.for_each([&](const ChangePtr& change) {
    if (!change) return;
    hash.add(change->id, change->state, change->instant_us, change->first_result_us);
    chains += hash.take();
  });
  hash.add(chains, tables.epoch, tables.revision, tables.time_us, tables.next_grant, tables.plant_version,
           tables.openings, tables.reliefs, tables.feature_version, tables.nominations.size(), tables.retired.size(),
           tables.decisions.size(), tables.ended.size(), tables.history.count);
  tables.health.for_each([&](const Health& health) { hash.add(health.condition, health.mode, health.since_us); });
  for (const BadWay& bad : tables.bad_ways)
    hash.add(bad.way.first, bad.way.last, bad.way.tree, bad.condition, bad.since_us);
  tables.addresses.for_each([&](const std::string& address) { hash.add(address); });
  for (const Token& token : tables.access->tokens) hash.add(token.sha256, token.role);
  for (const RevokedKey& key : tables.access->revoked) hash.add(key.sha256);
  for (const AttachedProgram& one : tables.programs->all) hash.add(one.node, one.name, one.processes, one.condition);
  for (const Machines::Entry& one : tables.programs->machines.entries)
    hash.add(one.node, one.agent, one.machine.millicores, one.machine.turn_ns, one.machine.byte_in_ps);
  return hash.take();
}

}  // namespace hollowmere::ledger
