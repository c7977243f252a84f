// A running agent, fed by a controller and a neighbour that may say anything.

#include "agent/agent.h"
#include "base/overloaded.h"
#include "fuzz/target.h"
#include "protocol/neighbour.h"
#include "simulator/bench_plant.h"

namespace hollowmere::fuzz {
namespace {

using namespace protocol;

// A message from either, bytes that may be no message at all, or milliseconds that pass.
using Input = std::variant<ToAgent, Record, std::string, std::uint8_t>;

void run_agent(std::string_view script) {
  Micros now = kSecond;
  std::uint64_t datagrams = 0;
  agent::Agent agent({.nodes = {"sw"}, .address = "here", .controllers = 1, .boot = 1}, now);
  const Overloaded take{[&](const ToAgent& message) { agent.on_controller(0, encode(message), now); },
                        [&](const Record& record) {
                          agent.on_datagram("edge", encode(Header{kVersion, 1, ++datagrams}) + encode(record), now);
                        },
                        [&](const std::string& bytes) {
                          agent.on_datagram("edge", bytes, now);
                          agent.on_controller(0, bytes, now);
                        },
                        [&](std::uint8_t ms) { now += ms * kMillisecond; }};
  Decoder decoder(script);
  for (int steps = 0; steps < 60 && !decoder.done(); ++steps) {
    std::ignore = agent.poll(now);
    std::visit(take, decoder.get<Input>());
  }
  std::ignore = agent.tallies(now);
}

// The switch's agent, with the camera and the PLC, takes one chain from its install to its removal.
std::vector<std::string> agent_seeds() {
  const Plant plant = simulator::bench_plant();
  Slice slice{plant.timing(), plant.layout().profiles};
  for (const NodeIndex node : {0, 1, 3}) {
    slice.nodes.push_back({node, plant.nodes()[node]});
    for (const Plant::Port& port : plant.ports(node)) {
      slice.ports.push_back({node, port.link, plant.links()[port.link], port.to == simulator::kEdge ? "edge" : "here"});
    }
  }
  const Holding booked = simulator::chain_of({})->grants[0];
  const HoldingView holding{7, booked.generation, booked.spec, booked.grant};
  const Duty duty{0, simulator::kPlc, holding.spec->period_us, holding.spec->deadline_us, 10'000};
  const std::uint8_t tick = 10;
  std::string script;
  for (const Input& step : std::initializer_list<Input>{ToAgent(Ack{Offer::follower}),
                                                        ToAgent(Welcome{1}),
                                                        ToAgent(slice),
                                                        ToAgent(Table{}),
                                                        ToAgent(Install{holding, {0, 1, 2, 2, 1, 3}}),
                                                        Record(KeepAlive{1, 9, 1}),
                                                        Record(KeepAlive{1, 9, 3, 0, 0, 5, 7, 0, {{1, 4}}}),
                                                        Record(Probe{7, 4, false, 1}),
                                                        Record(Probe{7, 1, true, 1}),
                                                        tick,
                                                        ToAgent(Update{7, Phase::active, 10'000}),
                                                        ToAgent(BeginDuty{"chain", duty}),
                                                        tick,
                                                        Record(Frame{7, 4, Fate::on_time, false, 12'000, 700}),
                                                        Record(Resend{1, 2}),
                                                        Record(DefectNotice{7, 2, 1, {5, 9}, 1}),
                                                        tick,
                                                        ToAgent(Update{7, Phase::draining, 10'000, 40'000}),
                                                        ToAgent(AskTallies{1}),
                                                        ToAgent(AskConfirm{"chain", 1}),
                                                        tick,
                                                        ToAgent(EndDuty{"chain", 0, 40'000}),
                                                        ToAgent(Remove{7, 50'000}),
                                                        tick,
                                                        std::string("\x01\x01\x09")}) {
    Encoder(script).put(step);
  }
  return {script};
}

const Registration kAgent("agent", {run_agent, agent_seeds});

}  // namespace
}  // namespace hollowmere::fuzz
