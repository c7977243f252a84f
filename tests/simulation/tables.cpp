#include "simulation/tables.h"

#include "base/codec.h"
#include "feed/agent_view.h"
#include "model/graph.h"

namespace hollowmere::simulation {
namespace {

// A grant never changes under its id, so that is left out. Only the ends of a simulated chain hear how far it has come.
std::string gist_of(const protocol::HoldingView& one, bool follows_phase) {
  std::string gist =
      fmt::format("generation {} from {} until {}, held {}, candidate {}, yields {}, twin {}", one.generation,
                  one.from_us, one.until_us, one.is_held, one.is_candidate, one.yields_turn, one.twin);
  if (!follows_phase) return gist;
  return gist + fmt::format(", {} from {} to {}, reported {}, unconfirmed {}", name_of(one.phase), one.start_us,
                            one.stop_us, one.is_reported, one.is_unconfirmed);
}

}  // namespace

void require_whole_table(World& world, const Record& record, NodeIndex node, const agent::Agent& agent) {
  const std::optional<Revision> revision = agent.revision();
  if (!revision || !record.is_boundary(*revision)) return;  // it is from before a restore
  const Plant& plant = *record.tables().plant;
  const std::string& name = plant.nodes()[node].id;
  const std::vector<NodeIndex> hosted = feed::hosted_by(plant, {node});
  const auto is_here = [&](NodeIndex one) { return std::ranges::binary_search(hosted, one); };
  std::size_t expected = 0;
  for (const ChainPtr& chain : record.statuses_at(*revision)) {
    for (const Holding& holding : chain->grants) {
      if (std::ranges::none_of(feed::audience_of(plant, holding), is_here)) continue;
      ++expected;
      const protocol::HoldingView* held = agent.holding(holding.id);
      world.require(held != nullptr, "the table of {} lacks grant {} at revision {}", name, holding.id, *revision);
      const protocol::HoldingView whole = feed::install_for(plant, *chain, holding).holding;
      const bool follows_phase = holding.spec->attached || std::ranges::any_of(ends_of(*holding.spec), is_here);
      const std::string has = gist_of(*held, follows_phase);
      const std::string needs = gist_of(whole, follows_phase);
      world.require(has == needs && encode(*held->spec) == encode(*whole.spec) &&
                        (!follows_phase || held->checklist == whole.checklist),
                    "the table of {} has an outdated grant {} at revision {}: {} instead of {}", name, holding.id,
                    *revision, has, needs);
    }
  }
  world.require(agent.grants().size() == expected, "the table of {} has grants that were gone at revision {}", name,
                *revision);
}

}  // namespace hollowmere::simulation
