#include "simulation/conveyors.h"

#include "model/graph.h"
#include "model/hosted.h"
#include "model/state.h"
#include "simulation/small_plant.h"

namespace hollowmere::simulation {
namespace {

constexpr Micros kLookEvery = 50 * kMillisecond;
constexpr std::size_t kLeastBytes = 50;  // of any spec's frames and results

}  // namespace

Spec with_trigger(Spec spec, std::uint64_t seed) {
  Chance own(seed * 31 + key_of_name(spec.id));
  Chance edit(own.bits() + serial_of(spec));
  Chance& chance = edit.percent(15) ? edit : own;
  spec.trigger = {};
  spec.recipes.clear();
  if (!spec.attached || spec.rate || !spec.other_sources.empty() || has_state(spec) || chance.percent(15)) return spec;
  spec.trigger = {spec.period_us * chance.between(1, 4), chance.percent(60) ? 1 : 3};
  spec.recipes = {{"1", "1"}, {"2", "2"}};
  spec.params.clear();
  spec.release_us.reset();
  spec.written.fields |= Written::period;
  const std::int32_t wait_us = spec.trigger.burst * spec.period_us;
  const auto make_room = [&](std::int32_t& deadline_us) {
    if (deadline_us != 0 && deadline_us < 2 * wait_us) deadline_us += wait_us;
  };
  make_room(spec.deadline_us);
  for (Sink& sink : spec.other_sinks) make_room(sink.deadline_us);
  return spec;
}

void Conveyors::start() {
  for (const auto& [program, state] : agents_.programs.all()) {
    if (program.role == attachment::Role::source && spec_for(program) && fed_.insert(program).second) feed(program);
  }
  world_.after(kLookEvery, [this] { start(); });
}

SpecPtr Conveyors::spec_for(const attachment::Program& source) const {
  const ChainPtr chain = record_.status_at(source.name, record_.revision());
  if (!chain || chain->state == State::retired) return nullptr;
  const auto is_its = [&](const SpecPtr& spec) {
    return spec->trigger && record_.tables().plant->nodes()[spec->source].id == source.node;
  };
  const auto holding = std::ranges::find_if(chain->grants, is_its, &Holding::spec);
  return holding != chain->grants.end() ? holding->spec : is_its(chain->spec) ? chain->spec : nullptr;
}

void Conveyors::feed(const attachment::Program& source) {
  const SpecPtr spec = spec_for(source);
  if (!spec) return void(fed_.erase(source));
  Chance chance = world_.chance_for("parts", source.name);
  Programs& programs = agents_.programs;
  const Mood mood = programs.state_of(source).mood;
  const bool has_parts =
      (mood == Mood::well || mood == Mood::failing) && !programs.was_stopped(source.node, world_.now());
  const Micros parts = chance.between(1, spec->trigger.burst);
  for (Micros left = has_parts ? parts : 0; left > 0; --left) {
    attachment::Push push = programs.parts.trigger(source, std::array{"", "1", "2"}[chance.below(3)], kLeastBytes,
                                                   key_of_name(source.name) % 2 == 0 ? 5 : kLeastBytes);
    if (mood == Mood::failing) push.frame.reset();
    for (const NodeIndex node : possible_hosts(*record_.tables().plant, spec->source)) {
      if (const Agents::Host& host = agents_.host_of(node); host.machine) host.machine->push(push, 0);
    }
  }
  const Micros gap_us = parts * spec->trigger.min_gap_us;
  const Micros next_us = chance.percent(3)    ? gap_us / 4
                         : chance.percent(50) ? gap_us
                                              : chance.between(gap_us, 3 * gap_us);
  world_.after(next_us, [this, source] { feed(source); });
}

}  // namespace hollowmere::simulation
