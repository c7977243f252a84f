#include "simulation/contest.h"

#include "job_pool/mirror.h"
#include "simulation/small_plant.h"

namespace hollowmere::simulation {
namespace {

constexpr NodeIndex kDoomed = edge_of(0);
constexpr NodeIndex kRefuge = edge_of(1);
constexpr Micros kJudgedAfter = 2 * kSecond;

bool is_on(const Plant& plant, const Chain& chain, NodeIndex node) {
  return std::ranges::any_of(chain.grants, [&](const Holding& holding) {
    return holding.phase != Phase::draining && uses(plant, *holding.grant, node_part(node));
  });
}

}  // namespace

Layout Contest::plant(World& world) {
  Layout layout = small_plant(world, {.second_link_percent = 100});
  // A device with one link cannot avoid its switch, however doubtful that is.
  std::erase_if(layout.links, [&](const Link& link) {
    return layout.nodes[link.b].kind == NodeKind::device && link.a != switch_of(link.b / 4) && world.percent(60);
  });
  layout.nodes[kRefuge].lanes = 1 + static_cast<std::int32_t>(world.below(2));
  layout.nodes[kDoomed].lanes = layout.nodes[kRefuge].lanes + 1 + static_cast<std::int32_t>(world.below(3));
  return layout;
}

void Contest::spare_the_devices(Layout& layout) {
  for (Node& node : layout.nodes)
    std::erase_if(node.hosts, [](NodeIndex host) { return host == kDoomed || host == kRefuge; });
}

Spec Contest::lane_filler(std::string id, std::uint8_t priority, std::vector<NodeIndex> on) {
  Spec spec = *modest_spec(std::move(id), clients_.next_serial());
  spec.priority = priority;
  spec.source = camera_of(world_.below(cells_of(*record_.tables().plant)));
  spec.sink = plc_of(world_.below(cells_of(*record_.tables().plant)));
  spec.stages = {{.wcet_us = spec.period_us * 9 / 10, .out_bytes = 100, .on = std::move(on)}};
  return spec;
}

void Contest::admit(const Spec& spec, const std::vector<PartIndex>& closed) {
  clients_.ask({ledger::SetMode{closed, Mode::cordoned}});
  const auto answer = clients_.ask({ledger::Decide{{ledger::Put{std::make_shared<const Spec>(spec)}}}}, true);
  world_.require(!answer.refusal, "a free lane takes no chain: {}", answer.refusal ? answer.refusal->message : "");
  clients_.ask({ledger::SetMode{closed, Mode::open}});
}

void Contest::run() {
  const PlantPtr plant = record_.tables().plant;
  const int room = plant->nodes()[kRefuge].lanes;
  const int chains = std::max(room + 1, plant->nodes()[kDoomed].lanes - static_cast<int>(world_.below(2)));
  std::uint32_t side = 0;
  for (std::uint8_t priority = 0; priority < chains; ++priority) {
    // The last to deserve the room and the first not to are always on different links.
    side = priority == chains - room ? 1 - side : world_.below(2);
    const Spec spec = lane_filler(fmt::format("priority{}", priority), priority, {kDoomed, kRefuge});
    admit(spec, {node_part(kRefuge), link_part(plant->ports(kDoomed)[side].link)});
    contenders_.push_back({std::make_shared<const Spec>(spec)});
  }
  has_tenant_ = world_.percent(40);
  if (has_tenant_) admit(lane_filler("tenant", 0, {kRefuge}), {});
  record_.on_revision.emplace_back([this](const ledger::StatusChange& change) { on_revision(change); });
  drill_.run([this] { strike(); });
  record_.on_revision.pop_back();
}

void Contest::strike() {
  breakdowns_.strike_for_good(kDoomed);
  struck_ = true;
  // After a false alarm a chain may have moved for good.
  for (Contender& contender : contenders_)
    contender.touched =
        is_on(*record_.tables().plant, *record_.status_at(contender.spec->id, record_.revision()), kDoomed);
  if (has_tenant_)
    world_.cue_after(world_.between(0, kSecond),
                     [this] { clients_.send({ledger::Decide{{ledger::Retire{"tenant"}}}}); });
  if (world_.percent(75)) {
    world_.cue_after(world_.spread(30 * kMillisecond, 200 * kMillisecond),
                     [this, until = world_.now() + kSecond] { send_newcomers(until); });
  }
  world_.after(kJudgedAfter, [this] { count_winners(); });
}

void Contest::send_newcomers(Micros until) {
  if (world_.now() >= until) return;
  Spec spec = lane_filler("", static_cast<std::uint8_t>(world_.below(10)), {kRefuge});
  spec.id = fmt::format("newcomer{}", serial_of(spec));
  clients_.send({ledger::Decide{{ledger::Put{std::make_shared<const Spec>(std::move(spec))}}}});
  world_.count("newcomers in contests");
  world_.cue_after(world_.spread(2 * kMillisecond, 200 * kMillisecond), [this, until] { send_newcomers(until); });
}

void Contest::on_revision(const ledger::StatusChange& change) {
  const Chain& after = *change.after;
  const auto contender =
      std::ranges::find(contenders_, after.id(), [](const Contender& each) { return each.spec->id; });
  if (contender == contenders_.end() || change.before->state == after.state) return;
  if (after.state == State::displaced) contender->displaced_at = after.revision;
  if (after.state == State::revoked && struck_) require_no_place_for(*contender);
}

// It is planned once more, on the plant as it is but without the lower priorities and the later requests.
void Contest::require_no_place_for(const Contender& revoked) {
  const ledger::Tables& tables = record_.tables();
  planner::Planner planner = job_pool::planner_for(tables);
  std::vector<std::string> rivals;
  for (const ChainPtr& chain : tables.sorted_chains()) {
    const bool is_lower = std::ranges::any_of(contenders_, [&](const Contender& other) {
      return other.spec->id == chain->id() && other.touched && other.spec->priority < revoked.spec->priority;
    });
    if (!is_lower && chain->generation < revoked.displaced_at) continue;
    for (const Holding& holding : chain->grants) planner.release(*holding.grant);
    if (is_on(*tables.plant, *chain, kRefuge)) rivals.push_back(chain->id());
  }
  planner.set_open(node_part(kDoomed), false);
  world_.require(std::holds_alternative<Refusal>(planner.plan(*revoked.spec, {.explain = false})),
                 "{} is revoked, though it has a right to room that is free or with: {}", revoked.spec->id,
                 fmt::join(rivals, ", "));
  world_.count(rivals.empty() ? "revocations in contests that left nobody an advantage"
                              : "revocations in contests of a chain that had no way to the room");
}

void Contest::count_winners() {
  const Plant& plant = *record_.tables().plant;
  const bool won =
      std::ranges::all_of(std::span(contenders_).last(plant.nodes()[kRefuge].lanes), [&](const Contender& each) {
        return is_on(plant, *record_.status_at(each.spec->id, record_.revision()), kRefuge);
      });
  world_.count("contests won by the higher priorities", won ? 1 : 0);
}

}  // namespace hollowmere::simulation
