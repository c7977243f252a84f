#include "simulation/script.h"

#include <array>
#include <cstdlib>

namespace hollowmere::simulation {
namespace {

using attachment::Role;

// By attachment::Cause.
constexpr std::array kCauses{"", "absent", "overran", "failed", "too_large", "late", "lost", "no_grant", "nothing"};

PlantPtr plain_plant(World& world, const std::function<void(Layout&)>& adapt) {
  Layout layout = small_plant(world, {.second_link_percent = 0});
  for (Node& node : layout.nodes) {
    if (node.kind == NodeKind::edge) node = {.id = node.id, .kind = NodeKind::edge, .lanes = 1};
  }
  if (adapt) adapt(layout);
  return std::make_shared<const Plant>(std::move(layout));
}

}  // namespace

Script::Script(std::uint64_t seed, const std::function<void(Layout&)>& adapt)
    : world(seed, std::getenv("HOLLOWMERE_TRACE") != nullptr), plant(plain_plant(world, adapt)) {
  world.traces_frames = world.tracing() && std::string_view(std::getenv("HOLLOWMERE_TRACE")) == "frames";
  controllers.group.start_all();
  const auto is_up = [&] {
    const auto is_serving = [](const Agents::Host& host) { return host.core->serving(); };
    return controllers.group.whole() && std::ranges::all_of(agents.hosts(), is_serving);
  };
  world.require(world.run_until(10 * kSecond, is_up), "the cluster does not start");
  run(kSecond);
}

Spec Script::line(std::string id, std::string model, NodeIndex cell) const {
  Spec spec = *modest_spec(std::move(id), 0);
  spec.source = camera_of(cell);
  spec.sink = plc_of(cell);
  spec.attached = true;
  spec.stages[0].program = std::move(model);
  spec.stages[0].wcet_us = 4 * plant->timing().slot_us;  // enough for any model
  return spec;
}

void Script::start_model(const std::string& model, NodeIndex edge, Mood mood) {
  set_program(model, edge, {static_cast<std::size_t>(plant->nodes()[edge].lanes), mood});
}

void Script::set_program(const std::string& name, NodeIndex node, const Programs::State& state) {
  const NodeIndex cell = node / kNodesInCell;
  const Role role = node == edge_of(cell) ? Role::stage : node == camera_of(cell) ? Role::source : Role::sink;
  agents.programs.set({role, plant->nodes()[node].id, name}, state);
  run(200 * kMillisecond);
}

controller::Reply Script::ask(const controller::Request& request) {
  const auto answer = std::make_shared<std::optional<controller::Reply>>();
  controllers.call(controllers.group.leader().value_or(0), request,
                   [answer](const std::optional<controller::Reply>& reply) { *answer = reply; });
  world.require(world.run_until(30 * kSecond, [&] { return answer->has_value(); }), "a request has no answer");
  return **answer;
}

controller::Reply Script::changeover(std::vector<ledger::Step> steps, std::optional<Instant> at) {
  return decide({.steps = std::move(steps), .changeover = true, .at = at});
}

void Script::admit(const Spec& spec) {
  const controller::Reply reply =
      ask(controller::Write{.command = {ledger::Decide{{step(spec)}}}, .wait_running = true});
  world.require(!reply.refusal && reply.results.at(0).status->state == State::running, "{} does not run: {}", spec.id,
                reply.refusal ? reply.refusal->message : "");
}

ledger::Put Script::step(Spec spec) {
  spec.max_miss = modest_spec("", ++serials_)->max_miss;
  if (spec.attached) agents.programs.start_ends(*plant, spec);
  return {std::make_shared<const Spec>(std::move(spec))};
}

Instant Script::instant_in(Micros delay) {
  const Micros hyperperiod_us = plant->timing().hyperperiod_us;
  return {ceil_div(record.plant_now() + delay, hyperperiod_us) * hyperperiod_us, ++serials_};
}

Script::Words Script::hears(const std::string& id, Micros span, std::optional<NodeIndex> sink) {
  const Micros from = world.now();
  run(span);
  Words words;
  for (const Programs::Frame& frame : agents.programs.log_of(id).heard) {
    if (frame.at <= from || (sink && frame.node != plant->nodes()[*sink].id)) continue;
    std::string word =
        frame.trail != 0 ? agents.programs.maker_of(frame) : kCauses.at(static_cast<std::size_t>(frame.cause));
    if (words.empty() || words.back() != word) words.push_back(std::move(word));
  }
  return words;
}

}  // namespace hollowmere::simulation
