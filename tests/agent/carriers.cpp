#include "carriers.h"

#include <algorithm>

#include "base/codec.h"
#include "simulator/physics.h"

namespace hollowmere::agent {
namespace {

using attachment::Buffer;
using attachment::Cause;

// A source's frame follows from its instance, and fills its room.
Buffer frame_of(Micros instance_us, std::size_t size) {
  Buffer frame(size);
  for (std::size_t i = 0; i < size; ++i)
    frame.data()[i] = static_cast<std::byte>(simulator::mix(instance_us ^ i << 40));
  return frame;
}

bool is_frame_of(Micros instance_us, const Buffer& bytes) {
  return bytes.size() > 0 && std::ranges::equal(bytes.bytes(), frame_of(instance_us, bytes.size()).bytes());
}

}  // namespace

class Carriers::Machine final : public carrier::Host, public carrier::Network {
 public:
  Machine(Carriers& all, std::string address) : all_(all), address_(std::move(address)) {}

  void step(Rig::Process& process) {
    const Micros now = all_.rig_.now();
    for (; !parcels.empty() && parcels.begin()->first <= now; parcels.erase(parcels.begin()))
      core.on_parcel(parcels.begin()->second.first, parcels.begin()->second.second, now, now - parcels.begin()->first);
    std::size_t steps = 0;
    do {
      for (; !answers_.empty() && answers_.begin()->first <= now; answers_.erase(answers_.begin()))
        core.on_programs({.done = {answers_.begin()->second}}, now);
      for (; !overruns_.empty() && overruns_.begin()->first <= now; overruns_.erase(overruns_.begin()))
        core.on_programs({.overruns = {overruns_.begin()->second}}, now);
      for (; !stuck_.empty() && stuck_.begin()->first <= now; stuck_.erase(stuck_.begin()))
        core.on_programs({.unanswered = {{stuck_.begin()->second}}}, now);
    } while (steps++ < all_.most_steps && core.step(now));
    core.on_programs({.taken = std::exchange(taken_, {})}, now);
    const carrier::Report report = std::exchange(core.report(), {.counters = core.report().counters});
    if (!report.outcomes.empty() || !report.observations.empty() || !report.delays.empty() ||
        !report.lossy_ports.empty() || !report.port_uses.empty() || !report.turns.empty() || !report.drops.empty() ||
        !report.late_answers.empty())
      process.agent->on_carrier(report, now);
    std::ranges::copy(report.saved, std::back_inserter(all_.reported.saved));
    std::ranges::copy(report.sheddings, std::back_inserter(all_.reported.sheddings));
    std::ranges::copy(report.lossy_ports, std::back_inserter(all_.reported.lossy_ports));
    std::ranges::copy(report.delays, std::back_inserter(all_.reported.delays));
    std::ranges::copy(report.turns, std::back_inserter(all_.reported.turns));
    std::ranges::copy(report.run_times, std::back_inserter(all_.reported.run_times));
  }

  void send(const std::string& to, const net::DatagramRoute& route, std::string_view head,
            std::span<const std::byte> payload) override {
    all_.sent.push_back({address_, to, Decoder(head).get<carrier::ParcelHead>(), payload.size(), all_.rig_.plant_time(),
                         route, head.size()});
    std::string parcel(head);
    parcel.append(reinterpret_cast<const char*>(payload.data()), payload.size());
    for (const Micros delay_us : all_.delays(all_.sent.back()))
      all_.machine_of(all_.rig_.at(std::stoi(to)))
          .parcels.emplace(all_.rig_.now() + delay_us, std::pair(address_, parcel));
  }
  Micros flush() override { return all_.rig_.now(); }

  Buffer buffer_for(const attachment::Program& /*program*/, std::size_t size) override { return Buffer(size); }

  // A stage passes on the start of its input, if all of that is right.
  void call(const attachment::Program& program, attachment::Turn turn) override {
    const Micros instance_us = micros(turn.instance.name);
    all_.calls.push_back({program, instance_us, all_.rig_.plant_time(), turn.instance.chain, turn.frames_after});
    for (const attachment::Origin& origin : turn.origins) {
      all_.calls.back().inputs.push_back(origin.cause);
      all_.calls.back().makers.push_back(origin.node);
    }
    all_.calls.back().period_us = micros(turn.instance.period);
    all_.calls.back().allowed_us = micros(turn.finish_by) - all_.rig_.now();
    const Answer answer = all_.answer(all_.calls.back());
    const Micros at = all_.rig_.now() + answer.after_us;
    attachment::Done done{turn.tag, answer.cause, {}, Duration(answer.after_us)};
    done.has_died = answer.dies;
    if (answer.finds_no_process) done = {.tag = turn.tag, .cause = Cause::overran};
    const Micros over_at = micros(turn.finish_by + turn.grace);
    if (at > over_at) {
      done = {.tag = turn.tag, .cause = Cause::overran, .is_at_work = true};
      overruns_.emplace(at, attachment::Overrun{turn.tag, Duration(answer.after_us)});
      const Micros stuck_at = micros(turn.finish_by + timers::kFailingAfter);
      if (answer.gets_stuck && at > stuck_at) stuck_.emplace(stuck_at, turn.tag);
    } else if (answer.cause != Cause::none) {
      done.output = {};
    } else if (turn.stage == 0) {
      done.output = frame_of(instance_us, turn.output_bytes);
    } else if (is_frame_of(instance_us, turn.input)) {
      done.output = turn.input.first(std::min(turn.input.size(), turn.output_bytes));
    }
    answers_.emplace(std::min(at, over_at), std::move(done));
  }

  void deliver(const attachment::Program& /*sink*/, attachment::Result result) override {
    taken_.push_back({result.tag, !all_.has_sink ? Cause::absent : all_.sink_is_late ? Cause::overran : Cause::none});
    taken_.back().has_died = all_.sink_dies;
    if (!all_.has_sink) return;
    const Micros instance_us = micros(result.instance.name);
    all_.heard.push_back({result.instance.chain, instance_us, result.cause, result.stage,
                          is_frame_of(instance_us, result.payload), all_.rig_.plant_time()});
    all_.heard.back().hop = result.hop;
    all_.heard.back().period_us = micros(result.instance.period);
    for (const attachment::Origin& origin : result.origins) {
      all_.heard.back().programs.push_back(origin.name);
      all_.heard.back().nodes.push_back(origin.node);
    }
  }

 private:
  Carriers& all_;
  std::string address_;
  std::multimap<Micros, attachment::Done> answers_;
  std::multimap<Micros, attachment::Overrun> overruns_;
  std::multimap<Micros, std::uint64_t> stuck_;  // tags
  std::vector<attachment::Taken> taken_;

 public:
  carrier::Carrier core{all_.settings_, *this, *this};
  std::multimap<Micros, std::pair<std::string, std::string>> parcels;  // with their senders
};

Carriers::Carriers(Rig& rig, carrier::Settings settings) : rig_(rig), settings_(settings) {
  rig.after_poll = [this](Rig::Process& process, const Output& output) {
    for (const carrier::Order& order : output.for_carrier) {
      machine_of(process).core.obey(order, rig_.now());
      if (!std::holds_alternative<protocol::Slice>(order)) continue;
      for (const char* node : {"edge1", "edge2"})
        process.agent->on_program(ProgramRole::stage, node, "p", 1, rig_.now());
    }
  };
  rig.at_each_step = [this](Rig::Process& process) {
    if (!is_stalled(process.nodes[0])) machine_of(process).step(process);
  };
}

Carriers::~Carriers() = default;

Carriers::Machine& Carriers::machine_of(const Rig::Process& process) {
  std::unique_ptr<Machine>& machine = machines_[Rig::address_of(process)];
  if (!machine) machine = std::make_unique<Machine>(*this, Rig::address_of(process));
  return *machine;
}

void Carriers::restart(NodeIndex node) { machines_.erase(Rig::address_of(rig_.at(node))); }

void Carriers::set_processes(NodeIndex node, const attachment::Program& program, std::size_t processes) {
  machine_of(rig_.at(node)).core.on_programs({.presence = {{program, processes}}}, rig_.now());
}

carrier::Carrier& Carriers::core_at(NodeIndex node) { return machine_of(rig_.at(node)).core; }

void Carriers::inject(NodeIndex node, const std::string& from, std::string_view parcel) {
  carrier::Carrier& core = machine_of(rig_.at(node)).core;
  core.on_parcel(from, parcel, rig_.now());
  reported.counters = core.report().counters;
}

}  // namespace hollowmere::agent
