#include "simulation/programs.h"

#include <array>
#include <cstring>

#include "model/graph.h"

namespace hollowmere::simulation {
namespace {

using attachment::Buffer;
using attachment::Program;
using attachment::Role;

constexpr std::array<Micros, kModels> kTimeForABatch{200, 1'100, 2'800};
constexpr std::array<Micros, kModels> kTimeForAFrame{400, 600, 900};
constexpr std::array<Mood, kModels> kFlaws{Mood::failing, Mood::overrunning, Mood::crashing};
constexpr std::string_view kBroken = "broken";
constexpr Micros kRestartTime = kRestartedWithin / 4;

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

// It follows the mark, in a payload that has room for it.
States::Past past_of(const Buffer& payload) {
  States::Past past = 0;
  if (payload.size() >= sizeof(Mark) + sizeof past) std::memcpy(&past, payload.data() + sizeof(Mark), sizeof past);
  return past;
}

std::vector<std::uint64_t> trails_of(const Plant& plant, const Spec& spec, Message message) {
  if (is_from_source(message)) return {extended(0, plant.nodes()[source_of(message)].id)};
  std::vector<std::uint64_t> trails;
  for (const Message input : frame_inputs_of(spec, stage_of(message))) {
    for (const std::uint64_t trail : trails_of(plant, spec, input))
      trails.push_back(extended(trail, spec.stages[stage_of(message)].program));
  }
  return trails;
}

}  // namespace

std::string model_name(std::uint32_t model) { return fmt::format("model{}", model); }

std::string broken_model_name(std::uint32_t model) { return fmt::format("{}{}", kBroken, model); }

bool is_broken_model_name(std::string_view name) { return name.starts_with(kBroken); }

Micros run_time_of(std::string_view model, std::size_t frames) {
  const std::size_t number = static_cast<unsigned char>(model.back()) % kModels;
  return kTimeForABatch.at(number) + kTimeForAFrame.at(number) * static_cast<Micros>(frames);
}

bool leaves_trail(const Plant& plant, const Spec& spec, const std::string& sink, std::uint64_t trail) {
  return std::ranges::any_of(sinks_of(spec), [&](const Sink& one) {
    return plant.nodes()[one.node].id == sink && std::ranges::count(trails_of(plant, spec, one.from), trail) > 0;
  });
}

void Programs::start_models(const Plant& plant) {
  for (const Node& node : plant.nodes()) {
    for (std::uint32_t model = 0; model < kModels && node.kind == NodeKind::edge; ++model) {
      const auto processes = static_cast<std::size_t>(world_.percent(70) ? node.lanes : world_.below(2));
      if (processes > 0) set({Role::stage, node.id, model_name(model)}, {processes});
    }
  }
}

void Programs::start_broken_models(const Plant& plant) {
  for (const Node& node : plant.nodes()) {
    for (std::uint32_t model = 0; model < kModels && node.kind == NodeKind::edge; ++model)
      set({Role::stage, node.id, broken_model_name(model)}, {static_cast<std::size_t>(node.lanes), kFlaws[model]});
  }
}

void Programs::mend_broken_models() {
  for (const auto& [program, state] : states_) {
    if (is_broken_model(program.name, world_.now())) restart(program, {state.processes});
  }
  models_mended_at_ = world_.now() + kRestartedWithin;
}

bool Programs::is_broken_model(std::string_view name, Micros at) const {
  return is_broken_model_name(name) && at < models_mended_at_;
}

void Programs::start_lines() {
  for (auto& [camera, until] : stopped_until_) until = std::min(until, world_.now());
}

bool Programs::was_stopped(const std::string& camera, Micros since) const {
  const auto found = stopped_until_.find(camera);
  return found != stopped_until_.end() && found->second > since;
}

// A frame that an agent takes is a triggered source's answer.
void Programs::note_push(const attachment::Push& push, NodeIndex agent, attachment::Uptake uptake) {
  if (push.frame && uptake <= attachment::Uptake::beyond_rate)
    logs_[push.source.name].answers.push_back({push.source, world_.now()});
  parts.note_uptake(push, agent, uptake);
}

void Programs::note_turn(const Program& program, NodeIndex agent, const attachment::Turn& turn, attachment::Cause end) {
  const attachment::Instance& instance = turn.instance;
  Log& log = logs_[instance.chain];
  log.answers.push_back({program, world_.now(), end, micros(instance.name), turn.stage});
  if (program.role != Role::source || end != attachment::Cause::none) return;
  world_.trace("source {} on {} sends {}", instance.chain, program.node, micros(instance.name));
  log.sent.push_back({.node = program.node,
                      .instance_us = micros(instance.name),
                      .period_us = micros(instance.period),
                      .at = world_.now(),
                      .bytes = static_cast<std::int32_t>(turn.output_bytes),
                      .agent = agent});
}

const Programs::Log& Programs::log_of(const std::string& chain) const {
  static const Log kEmpty;
  const auto found = logs_.find(chain);
  return found == logs_.end() ? kEmpty : found->second;
}

void Programs::start_ends(const Plant& plant, const Spec& spec) {
  const auto start = [&](Role role, NodeIndex node) {
    const Program end{role, plant.nodes()[node].id, spec.id};
    if (states_.contains(end)) return;
    set(end, {1});
    if (on_new_end) on_new_end(end);
  };
  for (const Source& source : sources_of(spec)) start(Role::source, source.node);
  for (const Sink& sink : sinks_of(spec)) start(Role::sink, sink.node);
}

void Programs::set(const Program& program, const State& state) {
  states_[program] = state;
  on_change(program);
}

void Programs::restart(const Program& program, const State& state) {
  const auto set_after = [&](Micros delay, const State& next) {
    world_.after(delay, std::bind_front(&Programs::set, this, program, next));
  };
  // An agent can tell a restart from another crash only once the program has stayed up.
  if (state_of(program).mood == Mood::crashing) {
    for (const Micros delay : {2 * kRestartTime, 3 * kRestartTime}) {
      set_after(delay, {});
      set_after(delay + kRestartTime / 2, state);
    }
  }
  set_after(kRestartTime, state);
  set(program, {});
}

Programs::State Programs::state_of(const Program& program) const {
  const auto found = states_.find(program);
  return found == states_.end() ? State{} : found->second;
}

void Programs::work(const Program& program, const attachment::Turn& turn, attachment::Done& done) {
  if (turn.part_tag) return parts.work(turn, done);
  std::vector<States::Past> pasts;
  const attachment::Instance& instance = turn.instance;
  Mark mark{chain_key(instance.chain), micros(instance.name), extended(0, program.node)};
  std::string camera = program.node;
  if (program.role == Role::stage) {
    const std::uint64_t trail = mark_of(world_, turn.input, instance).trail;
    camera = turn.origins.size() > 1 ? "" : cameras_[{mark.chain, trail}];
    mark.trail = extended(trail, program.name);
    for (const attachment::Origin& origin : turn.origins) {
      if (origin.input.size() > 0) mark_of(world_, origin.input, instance);
      pasts.push_back(past_of(origin.input));
    }
  }
  makers_.try_emplace(mark.trail, program.role == Role::source ? program.node : program.name);
  cameras_[{mark.chain, mark.trail}] = camera;
  const States::Past past = states.work(program.name, turn, camera, pasts, done);
  const bool is_full = world_.noise_for("output", instance.chain).percent(20);
  done.output = Buffer(is_full ? turn.output_bytes : sizeof mark + (past == 0 ? 0 : sizeof past));
  std::memcpy(done.output.data(), &mark, sizeof mark);
  if (done.output.size() >= sizeof mark + sizeof past)
    std::memcpy(done.output.data() + sizeof mark, &past, sizeof past);
  if (on_work) on_work(program, turn, done);
}

void Programs::hear(const Program& sink, NodeIndex agent, const attachment::Result& result, bool is_late) {
  const attachment::Instance& instance = result.instance;
  const bool is_result = result.cause == attachment::Cause::none;
  if (is_result) logs_[instance.chain].answers.push_back({sink, world_.now()});
  if (result.part_tag || result.is_idle) return parts.hear(sink, agent, result, is_late);
  const attachment::Place last = std::exchange(places_[{sink, agent}], result.place);
  const std::uint64_t before = result.place.parts - 1;
  const auto skipped = static_cast<std::uint32_t>(last.run == result.place.run ? before - last.parts : result.skipped);
  const bool may_have_skipped = last.run != result.place.run && before != result.skipped;
  world_.trace("sink {} on {} hears of {}, with cause {}; {}{} are skipped", instance.chain, sink.node,
               micros(instance.name), static_cast<int>(result.cause), may_have_skipped ? "at least " : "", skipped);
  if (is_result) states.hear(sink, result, past_of(result.payload));
  if (on_result) on_result(result);
  logs_[instance.chain].heard.push_back({sink.node, micros(instance.name), micros(instance.period), world_.now(),
                                         is_result ? mark_of(world_, result.payload, instance).trail : 0, result.cause,
                                         0, agent, is_late, skipped, may_have_skipped});
}

}  // namespace hollowmere::simulation
