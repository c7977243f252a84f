#include "simulation/programs.h"

#include <array>
#include <cstring>

namespace hollowmere::simulation {
namespace {

using attachment::Buffer;
using attachment::Program;
using attachment::Role;

constexpr std::array<Micros, kModels> kRunTimes{600, 1'700, 3'700};

// The start of each payload. The rest is never read.
struct Mark {
  std::uint64_t chain = 0;
  Micros instance_us = 0;
  std::uint64_t trail = 0;  // of the camera and the models so far
};

std::uint64_t extended(std::uint64_t trail, std::string_view name) { return 31 * trail + key_of_name(name); }

Mark mark_of(World& world, const Buffer& payload, const attachment::Instance& instance) {
  Mark mark;
  if (payload.size() >= sizeof mark) std::memcpy(&mark, payload.data(), sizeof mark);
  world.require(mark.chain == chain_key(instance.chain) && mark.instance_us == micros(instance.name),
                "a program of {} got the bytes of another frame than {}", instance.chain, micros(instance.name));
  return mark;
}

}  // namespace

std::string model_name(std::uint32_t model) { return fmt::format("model{}", model); }

Micros run_time_of(std::string_view model) { return kRunTimes.at(model.back() - '0'); }

std::uint64_t trail_of(const Plant& plant, const Spec& spec) {
  std::uint64_t trail = extended(0, plant.nodes()[spec.source].id);
  for (const Stage& stage : spec.stages) trail = extended(trail, stage.program);
  return trail;
}

void Programs::start_models(const Plant& plant) {
  for (const Node& node : plant.nodes()) {
    for (std::uint32_t model = 0; model < kModels && node.kind == NodeKind::edge; ++model) {
      const auto processes = static_cast<std::size_t>(world_.percent(70) ? node.lanes : world_.below(2));
      if (processes > 0) set({Role::stage, node.id, model_name(model)}, {processes});
    }
  }
}

void Programs::start_ends(const Plant& plant, const Spec& spec) {
  for (const Program& end : {Program{Role::source, plant.nodes()[spec.source].id, spec.id},
                             Program{Role::sink, plant.nodes()[spec.sink].id, spec.id}}) {
    if (!states_.contains(end)) set(end, {1});
  }
}

void Programs::set(const Program& program, const State& state) {
  states_[program] = state;
  on_change(program);
}

Programs::State Programs::state_of(const Program& program) const {
  const auto found = states_.find(program);
  return found == states_.end() ? State{} : found->second;
}

Buffer Programs::work(const Program& program, const attachment::Turn& turn) {
  const attachment::Instance& instance = turn.instance;
  Mark mark{chain_key(instance.chain), micros(instance.name), extended(0, program.node)};
  if (program.role == Role::source) {
    logs_[instance.chain].sent.push_back({program.node, mark.instance_us, micros(instance.period), world_.now()});
  } else {
    mark.trail = extended(mark_of(world_, turn.input, instance).trail, program.name);
  }
  Buffer output(world_.percent(20) ? turn.output_bytes : sizeof mark);
  std::memcpy(output.data(), &mark, sizeof mark);
  return output;
}

void Programs::hear(const Program& sink, const attachment::Result& result) {
  const attachment::Instance& instance = result.instance;
  const bool is_result = result.cause == attachment::Cause::none;
  logs_[instance.chain].heard.push_back({sink.node, micros(instance.name), micros(instance.period), world_.now(),
                                         is_result ? mark_of(world_, result.payload, instance).trail : 0});
}

}  // namespace hollowmere::simulation
