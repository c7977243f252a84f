#include "admission/add_copy.h"

#include <algorithm>

#include "format/limits.h"
#include "ledger/grants/state_rules.h"
#include "model/graph.h"
#include "model/state_copy.h"

namespace hollowmere::admission {

namespace {

bool ends_with_copy(const Spec& spec) { return !spec.stages.empty() && is_copy(spec.stages.back()); }

}  // namespace

SpecPtr witnessed_by_copy(const ledger::Tables& tables, const Spec& spec) {
  std::optional<Spec> longer = with_copy(spec);
  if (!longer || bytes_of(*longer, made_by(longer->stages.size() - 1)) > format::kMaxAttachedBytes) return nullptr;
  const Plant& plant = *tables.plant;
  const Stage& copy = longer->stages.back();
  const NodeIndex sink = copy.on.front();
  const auto has_lanes = [&](NodeIndex node) { return plant.capacity(node_resource(node)) > 0; };
  // An edge node forwards nothing, so no other machine reaches a sink that is cabled only to that.
  const auto ends_at_its_server = [&](const Plant::Port& port) {
    return port.to == plant.home(sink) && plant.nodes()[port.to].kind == NodeKind::edge;
  };
  if (std::ranges::none_of(nodes_named_by(plant, copy), has_lanes) ||
      std::ranges::all_of(plant.ports(sink), ends_at_its_server) || lack_of_a_witness(tables, nullptr, *longer))
    return nullptr;
  return std::make_shared<const Spec>(std::move(*longer));
}

void add_copy_if_needed(const ledger::Ledger& ledger, ledger::Step& step) {
  ledger::Put* put = std::get_if<ledger::Put>(&step);
  if (put == nullptr || !lack_of_a_witness(ledger.tables(), nullptr, *put->spec)) return;
  // A chain that may do without it gets its first from the leader (late_copies.h).
  if (!lack_of_a_witness(ledger, step) && !ends_with_copy(*ledger.find(put->spec->id)->spec)) return;
  SpecPtr spec = witnessed_by_copy(ledger.tables(), *put->spec);
  if (!spec) return;
  put->spec = std::move(spec);
  put->grants.clear();
}

bool give_up_impossible_copy(ledger::Put& put, const Chain* present) {
  if (!put.refusal || (*put.refusal)->reason != Reason::impossible || present == nullptr ||
      !ends_with_copy(*present->spec) || !ends_with_copy(*put.spec) ||
      std::ranges::find_first_of(present->sinks_without_copy, put.spec->stages.back().on) ==
          present->sinks_without_copy.end())
    return false;
  Spec shorter = *put.spec;
  shorter.stages.pop_back();
  if (with_copy(shorter) != *put.spec) return false;
  if (!put.interrupt) {
    Refusal refusal = **put.refusal;
    refusal.reason = Reason::needs_interrupt;
    refusal.message += "; without its copy, the state would be lost with one machine; allow that with interrupt";
    put.refusal = std::make_shared<const Refusal>(std::move(refusal));
    return false;
  }
  put.spec = std::make_shared<const Spec>(std::move(shorter));
  return true;
}

}  // namespace hollowmere::admission
