#include "agent/protection.h"

#include <string>
#include <utility>

#include "agent/switching.h"
#include "protocol/grants.h"

namespace hollowmere::agent {

using dataplane::Moment;
using protocol::DefectNotice;

void ProtectionSwitch::check_programs(const ProgramWatch& programs, const ChecklistFacts& facts, const Moment& now) {
  const auto before = std::exchange(stopped_, {});
  for (const NodeIndex node : programs.edge_nodes()) {
    for (const auto& [id, entry] : grants_.protected_on(node_resource(node))) {
      for (const WalkedHop& job : jobs_of(*entry->holding.grant)) {
        if (job.resource != node_resource(node)) continue;
        const HopIndex hop = job.index;
        const std::string& program = entry->holding.spec->stages[job.stage()].program;
        const auto known = before.find({id, hop});
        const Micros since_us = known != before.end() ? known->second : now.plant;
        const bool is_gone = !programs.is_ready(node, program);
        const bool works = !is_gone && !programs.has_just_failed(node, program, entry->holding.grant->chain);
        if (!works && known == before.end() && facts.may_be_deadly(*entry, job.stage())) continue;
        if (!works) stopped_.emplace(std::pair(id, hop), since_us);
        // A failure may be the frames' own fault, so it never takes the reserve from a part that is surely down.
        if (!works || known != before.end()) pass_from(*entry, node, {since_us, now.plant, is_gone, works}, now);
      }
    }
  }
}

void ProtectionSwitch::pass_from(const GrantTable::Entry& entry, NodeIndex node, const protocol::Defect& defect,
                                 const Moment& now) {
  for (HopIndex hop = 0; hop < entry.hops().size(); ++hop) {
    if (is_link_resource(entry.hops()[hop].resource) && entry.path[hop + 1] == node)
      pass(entry, {entry.holding.id, hop, hop + 1, defect}, now);
  }
}

void ProtectionSwitch::receive(const DefectNotice& notice, const Moment& now) {
  const GrantTable::Entry* entry = grants_.find(notice.grant);
  if (entry != nullptr && notice.place < entry->path.size() && notice.hop < entry->hops().size() &&
      is_instant(notice.defect.from_us) && is_instant(notice.defect.until_us))
    pass(*entry, notice, now);
}

void ProtectionSwitch::pass(const GrantTable::Entry& entry, DefectNotice notice, const Moment& now) {
  const Switching switching = FailedHop(grants_, entry, notice.hop, true).switching_at(notice.place);
  for (Switch each : switching.switches) {
    each.bypass.far_node.reset();  // it has sent the notice
    each.apply(grants_, dataplane_, notice.defect, now);
  }
  for (const auto& [link, place] : switching.upstream) {
    notice.place = place;
    dataplane_.send(protocol::reversed(link), notice, now);
  }
}

}  // namespace hollowmere::agent
