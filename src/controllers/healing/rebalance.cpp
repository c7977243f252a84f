#include "healing/rebalance.h"

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>
#include <algorithm>
#include <numeric>

#include "admission/booking.h"
#include "admission/holders.h"
#include "model/walk.h"
#include "repair/rehearsal.h"

namespace hollowmere::healing {
namespace {

using job_pool::Grants;

// A chain goes to an idler node only if that is still idler by this share of its lanes afterwards.
constexpr double kIdlerBy = 0.2;
// And only if its way grows by no more links than this, which is two switches further there and back.
constexpr std::size_t kMostDetour = 4;
constexpr double kRounding = 1e-9;

// Of some resources. Every move lowers `crowding`, or leaves it and lowers `holes`, so rebalancing comes to an end.
struct Cost {
  double crowding = 0;  // the sum of the squares of their loads, by capacity for nodes
  double holes = 0;     // how often one lane, or a whole link, goes from free to booked
  double lanes = 0;     // that are booked
};

class Round {
 public:
  Round(planner::Planner& planner, const ledger::Tables& tables, job_pool::Progress& progress)
      : planner_(planner), tables_(tables), plant_(*tables.plant), progress_(progress), after_(tables.plant) {
    for (const ChainPtr& chain : chains_) {
      for (const Holding& holding : chain->grants) after_.book(holding.grant);
      for (const Stage& stage : chain->spec->stages) needed_.insert(stage.needs.begin(), stage.needs.end());
    }
  }

  std::vector<ledger::Move> run() {
    progress_.total += chains_.size();
    spread();
    for (const ChainPtr& chain : chains_) {
      if (progress_.abandoned) break;
      close_hole(*chain);
      ++progress_.done;
    }
    for (const ledger::Move& move : moves_) admission::release_all(planner_, move.grants);
    return std::move(moves_);
  }

 private:
  using ByLoad = absl::btree_set<std::pair<double, NodeIndex>>;

  // The busiest node gives up one chain at a time, and only the nodes that are idle enough for it are left open.
  void spread() {
    const admission::Holders holders(tables_);
    ByLoad sources;
    for (NodeIndex node = 0; node < plant_.nodes().size(); ++node) {
      if (plant_.capacity(node_resource(node)) > 0 && tables_.health[node_part(node)].takes_grants())
        sources.emplace(load_of(node_resource(node)), node);
    }
    const ByLoad all = sources;
    ByLoad open = sources;
    absl::flat_hash_set<const Chain*> tried;
    while (!sources.empty() && !progress_.abandoned) {
      const auto [load, node] = sources.extract(std::prev(sources.end())).value();
      close_above(load - kIdlerBy, open);
      if (open.empty()) break;
      for (const Chain* chain : holders.of(node_resource(node))) {
        if (!is_free_to_move(*chain) || !tried.insert(chain).second) continue;
        if (!consider(*chain, admission::try_plan(planner_, *chain->spec))) continue;
        sources.emplace(load_of(node_resource(node)), node);
        for (const ResourceIndex resource : measured(moves_.back().grants, true)) {
          const NodeIndex target = index_of_resource(resource);
          erase_if(open, [&](const auto& entry) { return entry.second == target; });
          open.emplace(load_of(resource), target);
        }
        break;
      }
    }
    for (const auto& [load, node] : all) planner_.set_open(node_part(node), true);
  }

  void close_above(double limit, ByLoad& open) {
    while (!open.empty() && open.rbegin()->first > limit)
      planner_.set_open(node_part(open.extract(std::prev(open.end())).value().second), false);
  }

  void close_hole(const Chain& chain) {
    if (!is_free_to_move(chain)) return;
    const Grants present = grants_of(chain);
    // One that is packed tightly on both sides would only leave a hole.
    const std::vector<ResourceIndex> resources = measured(present, !chain.spec->stages.empty());
    const double holes = cost_of(resources).holes;
    exchange(present, {});
    const bool is_packed = cost_of(resources).holes >= holes + static_cast<double>(resources.size());
    exchange({}, present);
    if (is_packed || consider(chain, admission::try_plan(planner_, *chain.spec)) || present.size() > 1) return;
    if (chain.spec->protection != Protection::none) return;  // bound to its nodes, it would need no fallback
    if (!chain.spec->stages.empty())
      consider(chain, admission::try_plan(planner_, pinned_to(*chain.spec, *present.front())));
  }

  // Makes the move if it is worth it.
  bool consider(const Chain& chain, const Grants& grants) {
    const Grants present = grants_of(chain);
    if (grants.empty() || takes_scarce_node(*present.front(), *grants.front())) return false;
    const bool computes = !chain.spec->stages.empty();
    Grants both = present;
    both.insert(both.end(), grants.begin(), grants.end());
    const std::vector<ResourceIndex> resources = measured(both, computes);
    const Cost before = cost_of(resources);
    exchange(present, grants);
    const Cost after = cost_of(resources);

    double lanes = 0;
    for (const Stage& stage : chain.spec->stages) lanes += static_cast<double>(stage.wcet_us) / chain.spec->period_us;
    const std::size_t hops = grants.front()->hops.size();
    const std::size_t hops_before = present.front()->hops.size();
    const bool spreads =
        computes && after.crowding <= before.crowding - 2 * lanes * kIdlerBy && hops <= hops_before + kMostDetour;
    const bool tidies = after.holes <= before.holes - 1 + kRounding && after.crowding <= before.crowding + kRounding &&
                        hops <= hops_before;
    const bool breaks_a_batch = !present.front()->seats.empty() && after.lanes > before.lanes + kRounding;
    if ((!spreads && !tidies) || breaks_a_batch) {
      exchange(grants, present);
      return false;
    }
    for (const GrantPtr& grant : grants) planner_.book(grant);
    moves_.push_back({chain.id(), chain.revision, grants});
    moved_.insert(&chain);
    return true;
  }

  // A node whose label other chains need is not filled just because it is idle.
  [[nodiscard]] bool takes_scarce_node(const Grant& present, const Grant& next) const {
    const auto labels_of = [&](const WalkedHop& job) -> const std::vector<std::string>& {
      return plant_.nodes()[index_of_resource(job.resource)].labels;
    };
    const Walk before = jobs_of(present);
    for (const WalkedHop& job : jobs_of(next)) {
      const WalkedHop* old = std::ranges::find(before, job.message, &WalkedHop::message);
      for (const std::string& label : labels_of(job)) {
        if (needed_.contains(label) && (old == before.end() || std::ranges::count(labels_of(*old), label) == 0))
          return true;
      }
    }
    return false;
  }

  [[nodiscard]] bool is_free_to_move(const Chain& chain) const {
    return !moved_.contains(&chain) && is_movable(tables_, chain);
  }

  // A chain is judged by its edge nodes, or by its links if it has no stage.
  static std::vector<ResourceIndex> measured(const Grants& grants, bool nodes) {
    std::vector<ResourceIndex> resources;
    for (const GrantPtr& grant : grants) {
      for (const Hop& hop : grant->hops) {
        if (is_link_resource(hop.resource) != nodes && std::ranges::count(resources, hop.resource) == 0)
          resources.push_back(hop.resource);
      }
    }
    return resources;
  }

  [[nodiscard]] double load_of(ResourceIndex resource) const {
    const std::span<const std::int32_t> row = after_.row(resource);
    if (row.empty()) return 0;
    return std::accumulate(row.begin(), row.end(), 0.0) / static_cast<double>(row.size()) / plant_.capacity(resource);
  }

  [[nodiscard]] Cost cost_of(const std::vector<ResourceIndex>& resources) const {
    Cost cost;
    for (const ResourceIndex resource : resources) {
      const std::span<const std::int32_t> row = after_.row(resource);
      if (row.empty()) continue;
      const double unit = is_link_resource(resource) ? plant_.capacity(resource) : 1;
      double rises = std::max(row.front() - row.back(), 0);
      for (std::size_t slot = 1; slot < row.size(); ++slot) rises += std::max(row[slot] - row[slot - 1], 0);
      cost.holes += rises / unit * plant_.timing().slots() / static_cast<double>(row.size());
      cost.lanes += load_of(resource) * plant_.capacity(resource) / unit;
      cost.crowding += load_of(resource) * load_of(resource) * plant_.capacity(resource) / unit;
    }
    return cost;
  }

  void exchange(const Grants& leaving, const Grants& coming) {
    for (const GrantPtr& grant : leaving) after_.release(*grant);
    for (const GrantPtr& grant : coming) after_.book(grant);
  }

  planner::Planner& planner_;  // has the old grants and the new ones
  const ledger::Tables& tables_;
  const Plant& plant_;
  job_pool::Progress& progress_;
  const std::vector<ChainPtr> chains_ = tables_.sorted_chains();
  Occupancy after_;  // as it will be when the moves are over
  absl::flat_hash_set<std::string_view> needed_;
  absl::flat_hash_set<const Chain*> moved_;
  std::vector<ledger::Move> moves_;
};

}  // namespace

std::vector<ledger::Move> plan_rebalance(planner::Planner& planner, const ledger::Tables& tables,
                                         job_pool::Progress& progress) {
  return Round(planner, tables, progress).run();
}

std::vector<std::string> rehearse_rebalance(const ledger::Tables& tables, job_pool::Progress& progress) {
  repair::Rehearsal rehearsal(repair::scratch_copy(tables, false), progress);
  std::vector<std::string> moved;
  for (int round = 0; round < kRebalanceRounds; ++round) {
    ledger::Decide decide{.plant_version = rehearsal.ledger().tables().plant_version,
                          .moves = plan_rebalance(rehearsal.planner(), rehearsal.ledger().tables(), progress)};
    if (decide.moves.empty()) break;
    for (const ChainPtr& chain : rehearsal.apply({std::move(decide)}).statuses) moved.push_back(chain->id());
  }
  return moved;
}

}  // namespace hollowmere::healing
