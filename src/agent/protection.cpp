#include "agent/protection.h"

#include <algorithm>
#include <string>
#include <utility>

#include "protocol/grants.h"

namespace hollowmere::agent {

using dataplane::Moment;
using protocol::DefectNotice;

void ProtectionSwitch::on_defect(ResourceIndex link, const protocol::Defect& defect, const Moment& now) {
  for (const GrantTable::Entry* entry : grants_.protected_on(link)) {
    const auto hop =
        static_cast<std::uint32_t>(std::ranges::find(entry->hops(), link, &Hop::resource) - entry->hops().begin());
    pass(*entry, {entry->holding.id, hop, hop, defect}, now);
  }
}

void ProtectionSwitch::check_programs(const ProgramWatch& programs, const Moment& now) {
  const auto before = std::exchange(stopped_, {});
  for (const NodeIndex node : programs.edge_nodes()) {
    for (const GrantTable::Entry* entry : grants_.protected_on(node_resource(node))) {
      auto stage = entry->holding.spec->stages.begin();
      std::uint32_t link = 0;  // the last one so far
      for (std::uint32_t hop = 0; hop < entry->hops().size(); ++hop) {
        if (is_link_resource(entry->hops()[hop].resource)) {
          link = hop;
          continue;
        }
        const std::string& program = (stage++)->program;
        if (entry->path[hop] != node) continue;
        const auto known = before.find({entry->holding.id, hop});
        const Micros since_us = known != before.end() ? known->second : now.plant;
        const bool is_gone = !programs.is_ready(node, program);
        const bool works = !is_gone && !programs.has_just_failed(node, program, entry->holding.grant->chain);
        if (!works) stopped_.emplace(std::pair(entry->holding.id, hop), since_us);
        // A failure may be the frames' own fault, so it never takes the reserve from a part that is surely down.
        if (!works || known != before.end())
          pass(*entry, {entry->holding.id, link, link + 1, {since_us, now.plant, is_gone, works}}, now);
      }
    }
  }
}

void ProtectionSwitch::receive(const DefectNotice& notice, const Moment& now) {
  const GrantTable::Entry* entry = grants_.find(notice.grant);
  if (entry != nullptr && notice.place <= notice.hop && notice.hop < entry->hops().size() &&
      is_instant(notice.defect.from_us) && is_instant(notice.defect.until_us))
    pass(*entry, notice, now);
}

// Takes the notice back through the stages at its place, and over the link before them.
void ProtectionSwitch::pass(const GrantTable::Entry& entry, DefectNotice notice, const Moment& now) {
  while (!switch_over(entry, notice, now) && notice.place > 0) {
    const ResourceIndex crossed = entry.hops()[--notice.place].resource;
    if (!is_link_resource(crossed)) continue;
    notice.link = index_of_resource(crossed);
    return dataplane_.send(protocol::reversed(crossed), notice, now);
  }
}

// Nobody can tell a dead link from a dead node beyond it. A fallback that avoids that node serves in both cases.
bool ProtectionSwitch::switch_over(const GrantTable::Entry& entry, const DefectNotice& notice, const Moment& now) {
  const auto switch_for = [&](PartIndex part, protocol::Defect defect, bool avoids_far_node) {
    bool found = false;
    for (const GrantTable::Entry* fallback : grants_.fallbacks_of(entry.holding.id)) {
      const Grant& grant = *fallback->holding.grant;
      if (grant.kept_at != notice.place || !std::ranges::binary_search(grant.covers, part)) continue;
      defect.from_us = std::max(defect.from_us, fallback->at_us);
      dataplane_.switch_over(fallback->holding.id, defect, avoids_far_node, now);
      // One that is still loading may be the successor of one that is ready further upstream.
      found |= fallback->holding.phase != Phase::installing;
    }
    return found;
  };
  if (switch_for(node_part(entry.path[notice.hop + 1]), notice.defect, true)) return true;
  if (switch_for(part_of(entry.hops()[notice.hop].resource), notice.defect, false)) return false;
  // The way around an edge node also avoids the link out of it. No reserve is kept for that, so it comes last.
  if (notice.hop > 0 && !is_link_resource(entry.hops()[notice.hop - 1].resource)) {
    protocol::Defect unconfirmed = notice.defect;
    unconfirmed.confirmed = false;
    switch_for(node_part(entry.path[notice.hop]), unconfirmed, false);
  }
  return false;
}

}  // namespace hollowmere::agent
