#include "agent/protection.h"

#include <algorithm>
#include <string>
#include <utility>

#include "protocol/grants.h"

namespace hollowmere::agent {
namespace {

using dataplane::Moment;
using protocol::DefectNotice;

Walk walk_of(const GrantTable::Entry& entry) { return walk(*entry.holding.spec, *entry.holding.grant); }

protocol::PlaceIndex place_before(const GrantTable::Entry& entry, const WalkedHop& link) {
  return protocol::places_before(entry.path, *entry.holding.grant, link).front();
}

}  // namespace

void ProtectionSwitch::on_defect(ResourceIndex link, const protocol::Defect& defect, const Moment& now) {
  const GrantTable::Entry* last = nullptr;
  for (const GrantTable::Entry* entry : grants_.protected_on(link)) {
    if (std::exchange(last, entry) == entry) continue;
    for (const WalkedHop& hop : walk_of(*entry)) {
      if (hop.resource == link) pass(*entry, {entry->holding.id, hop.index, place_before(*entry, hop), defect}, now);
    }
  }
}

void ProtectionSwitch::check_programs(const ProgramWatch& programs, const Moment& now) {
  const auto before = std::exchange(stopped_, {});
  for (const NodeIndex node : programs.edge_nodes()) {
    for (const GrantTable::Entry* entry : grants_.protected_on(node_resource(node))) {
      for (const WalkedHop& job : jobs_of(*entry->holding.grant)) {
        if (job.resource != node_resource(node)) continue;
        const HopIndex hop = job.index;
        const std::string& program = entry->holding.spec->stages[job.stage()].program;
        const auto known = before.find({entry->holding.id, hop});
        const Micros since_us = known != before.end() ? known->second : now.plant;
        const bool is_gone = !programs.is_ready(node, program);
        const bool works = !is_gone && !programs.has_just_failed(node, program, entry->holding.grant->chain);
        if (!works) stopped_.emplace(std::pair(entry->holding.id, hop), since_us);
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

// Takes the notice back through the stages at its place, and over the link before them.
void ProtectionSwitch::pass(const GrantTable::Entry& entry, DefectNotice notice, const Moment& now) {
  if (switch_over(entry, notice, now) || notice.place == 0 || notice.place > entry.hops().size()) return;
  const WalkedHop crossed = walk_of(entry)[notice.place - 1];
  notice.link = index_of_resource(crossed.resource);
  for (const protocol::PlaceIndex place : protocol::places_before(entry.path, *entry.holding.grant, crossed)) {
    notice.place = place;
    crossed.is_job() ? pass(entry, notice, now) : dataplane_.send(protocol::reversed(crossed.resource), notice, now);
  }
}

// Nobody can tell a dead link from a dead node beyond it. A fallback that avoids that node serves in both cases.
bool ProtectionSwitch::switch_over(const GrantTable::Entry& entry, const DefectNotice& notice, const Moment& now) {
  const auto switch_for = [&](PartIndex part, protocol::Defect defect, bool avoids_far_node) {
    bool found = false;
    for (const GrantTable::Entry* fallback : grants_.fallbacks_of(entry.holding.id)) {
      const Grant& grant = *fallback->holding.grant;
      if (!std::ranges::binary_search(grant.covers, part)) continue;
      const auto keepings = protocol::keepings_of(fallback->path, grant, entry.path, *entry.holding.grant);
      const auto is_here = [&](const protocol::Keeping& one) {
        return one.needs_notice && one.twin_place == notice.place;
      };
      if (std::ranges::none_of(keepings, is_here)) continue;
      defect.from_us = std::max(defect.from_us, fallback->at_us);
      dataplane_.switch_over(fallback->holding.id, defect, avoids_far_node, now);
      // One that is still loading may be the successor of one that is ready further upstream.
      // And a graph's may be kept at further places.
      found |= fallback->holding.phase != Phase::installing && keepings.size() == 1;
    }
    return found;
  };
  if (switch_for(node_part(entry.path[notice.hop + 1]), notice.defect, true)) return true;
  if (switch_for(part_of(entry.hops()[notice.hop].resource), notice.defect, false)) return false;
  // The way around an edge node also avoids the link out of it. No reserve is kept for that, so it comes last.
  const Walk hops = walk_of(entry);
  const protocol::PlaceIndex near = place_before(entry, hops[notice.hop]);
  if (!hops[notice.hop].after().empty() && hops[near - 1].is_job()) {
    protocol::Defect unconfirmed = notice.defect;
    unconfirmed.confirmed = false;
    switch_for(node_part(entry.path[near]), unconfirmed, false);
  }
  return false;
}

}  // namespace hollowmere::agent
