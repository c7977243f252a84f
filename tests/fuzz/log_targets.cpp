// The entries of the replicated log, which can be read only against the ledger that they go on from.

#include "controller/log_entry.h"
#include "fuzz/target.h"
#include "support/small_plant.h"

namespace hollowmere::fuzz {
namespace {

using namespace hollowmere::testing;

ledger::Command put(const std::string& id, NodeIndex node) {
  const Spec spec = chain_spec(id);
  Grant grant = *grant_on(node);
  bind_to_chain(grant, spec);
  const ledger::Put step{.spec = share(spec), .grants = {std::make_shared<const Grant>(grant)}};
  return {ledger::Decide{.steps = {step}, .plant_version = 1}, ledger::make_claim(id, "put")};
}

std::string next_entry(ledger::Ledger& ledger, const ledger::Command& command) {
  ledger::Decider decider(ledger.frozen_tables(), ledger::kRemembered);
  return controller::encode_entry(controller::decide(decider, {kSecond, {{.commands = {command}}}}));
}

ledger::Ledger& ledger_with_a_chain() {
  static ledger::Ledger ledger(ledger::genesis(small_plant(), 1, true));
  if (!ledger.find("a")) controller::apply_entry(ledger, next_entry(ledger, put("a", kEdgeA)));
  return ledger;
}

void read_entry(std::string_view bytes) { controller::decode_entry(bytes, ledger_with_a_chain()); }

std::vector<std::string> entry_seeds() {
  std::vector<std::string> seeds;
  for (const ledger::Command& command :
       std::vector<ledger::Command>{put("a", kEdgeA),
                                    put("b", kEdgeB),
                                    {ledger::Started{"a", 1}},
                                    {ledger::Register{{kEdgeA}, "here", 7}},
                                    {ledger::CreateToken{{.name = "mes", .sha256 = "00"}}},
                                    {ledger::SetHealth{{{node_part(kEdgeA), Condition::failed}}}},
                                    {ledger::Decide{.steps = {ledger::Retire{"a"}}}},
                                    {ledger::SetPlant{edit_between(*small_plant(), *small_plant()), 1, 100}}}) {
    seeds.push_back(next_entry(ledger_with_a_chain(), command));
  }
  return seeds;
}

const Registration kEntry("entry", {read_entry, entry_seeds});

}  // namespace
}  // namespace hollowmere::fuzz
