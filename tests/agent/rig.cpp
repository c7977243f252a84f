#include "rig.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/codec.h"
#include "base/overloaded.h"
#include "simulator/physics.h"

namespace hollowmere::agent {
namespace {

using namespace protocol;

constexpr Micros kStep = 100;
constexpr std::int32_t kSlot = 125;
constexpr std::int32_t kSlotBytes = 1500;

Layout small_plant(Jitter link_jitter, std::int32_t lanes, std::int32_t hyperperiod_us) {
  Layout layout{.timing = {kPeriod, kSlot, hyperperiod_us, 1, true}, .profiles = {std::move(link_jitter)}};
  layout.nodes = {{"cam"},
                  {"sw1", NodeKind::network_switch},
                  {"edge1", NodeKind::edge, "", lanes},
                  {"edge2", NodeKind::edge, "", lanes},
                  {"sw2", NodeKind::network_switch},
                  {"plc"}};
  for (const auto& [a, b] : std::vector<std::pair<NodeIndex, NodeIndex>>{
           {kCam, kSw1}, {kSw1, kEdge1}, {kEdge1, kSw2}, {kSw1, kEdge2}, {kEdge2, kSw2}, {kSw2, kPlc}}) {
    const std::string id = "l" + std::to_string(layout.links.size());
    layout.links.push_back({.id = id, .a = a, .b = b, .slot_bytes = kSlotBytes, .jitter = a == kCam ? 0 : kNoJitter});
  }
  return layout;
}

}  // namespace

Install Way::install(Micros at_us) const {
  const LinkIndex up = edge == kEdge1 ? 1 : 3;
  Grant grant{release_us, period_us};
  std::vector resources{link_resource(0, false), link_resource(up, false), node_resource(edge),
                        link_resource(up + 1, false), link_resource(5, false)};
  std::vector<NodeIndex> path{kCam, kSw1, edge, edge, kSw2, kPlc};
  if (sink == kSw2) resources.pop_back(), path.pop_back();
  for (int lap = 0; lap < laps; ++lap) {
    resources.insert(resources.begin() + 1, {link_resource(1, false), link_resource(2, false), link_resource(4, true),
                                             link_resource(3, true)});
    path.insert(path.begin() + 1, {kSw1, kEdge1, kSw2, kEdge2});
  }
  for (const ResourceIndex resource : resources) {
    const auto first = static_cast<std::int32_t>(release_us / kSlot + (laps > 0 ? 2 : 8) * grant.hops.size());
    grant.hops.push_back({resource, {{first, 1, is_link_resource(resource) ? kSlotBytes : 1}}});
  }
  Spec spec{.id = chain,
            .source = kCam,
            .sink = sink,
            .deadline_us = deadline_us,
            .bytes = bytes,
            .period_us = period_us,
            .stages = {{.wcet_us = kSlot, .out_bytes = 64, .startup_us = startup_us, .program = program}}};
  spec.priority = static_cast<decltype(spec.priority)>(priority);
  spec.protection = protection;
  spec.attached = attached;
  bind_to_chain(grant, spec);
  Install install{{id, generation, std::make_shared<Spec>(spec), std::make_shared<Grant>(grant)}, path, at_us};
  return install;
}

BeginDuty Way::duty(Micros from_us) const {
  return {chain, {generation, sink, period_us, deadline_us, from_us}, attached};
}

Rig::Rig(bool one_process, double traffic, Jitter link_jitter, std::int32_t lanes, std::int32_t hyperperiod_us,
         const std::vector<Link>& more_links)
    : layout_(small_plant(std::move(link_jitter), lanes, hyperperiod_us)), traffic_(traffic) {
  layout_.links.insert(layout_.links.end(), more_links.begin(), more_links.end());
  using Groups = std::vector<std::vector<NodeIndex>>;
  for (const auto& nodes : one_process ? Groups{{kSw1, kCam, kEdge1, kEdge2, kSw2, kPlc}}
                                       : Groups{{kSw1, kCam}, {kEdge1}, {kEdge2}, {kSw2, kPlc}}) {
    boot(processes_.emplace_back(Process{nodes}));
  }
}

void Rig::boot(Process& process) {
  process = Process{process.nodes};
  process.agent = std::make_unique<Agent>(Settings{.nodes = {layout_.nodes[process.nodes[0]].id},
                                                   .address = address_of(process),
                                                   .boot = simulator::mix(++boots_),
                                                   .traffic = traffic_},
                                          now_);
}

void Rig::restart(NodeIndex node) { boot(at(node)); }

void Rig::step_clock(NodeIndex node, Micros forward) {
  at(node).clock_us += forward;
  turn(at(node));
}

Rig::Process& Rig::at(NodeIndex node) {
  return *std::ranges::find_if(processes_, [&](const Process& one) { return std::ranges::count(one.nodes, node) > 0; });
}

void Rig::run(Micros duration) {
  for (const Micros end = now_ + duration; now_ < end; now_ += kStep) {
    deliver();
    for (Process& process : processes_) {
      const bool woken = !process.frames.empty() || (process.agent->listens() && !process.datagrams.empty());
      if (!process.paused && (woken || process.agent->next_poll() <= now_ + process.clock_us)) turn(process);
      if (!process.paused) at_each_step(process);
    }
  }
}

void Rig::deliver() {
  while (!on_their_way_.empty() && on_their_way_.begin()->first <= now_) {
    const auto [from, datagram] = on_their_way_.extract(on_their_way_.begin()).mapped();
    at(std::stoi(datagram.to)).datagrams.emplace_back(from, now_, datagram.bytes);
  }
}

void Rig::turn(Process& process) {
  for (const auto& [controller, frame] : std::exchange(process.frames, {}))
    process.agent->on_controller(controller, frame, now_ + process.clock_us);
  for (const auto& [from, came, bytes] : std::exchange(process.datagrams, {}))
    process.agent->on_datagram(from, bytes, now_ + process.clock_us, now_ - came);
  Output output = process.agent->poll(now_ + process.clock_us);
  after_poll(process, output);
  for (Datagram& datagram : output.datagrams) {
    for (int left = copies(datagram); left > 0; --left) {
      on_their_way_.emplace(now_ + delay(datagram), std::pair(address_of(process), datagram));
    }
  }
  deliver();
  for (const auto& [controller, frame] : output.to_controllers) {
    for (Decoder decoder(frame); !decoder.done();) serve(process, decoder.get<ToController>(), controller);
  }
}

void Rig::serve(Process& process, const ToController& message, std::uint32_t controller) {
  if (const auto* hello = std::get_if<Hello>(&message)) process.hello = *hello;
  if (const auto* heartbeat = std::get_if<Heartbeat>(&message)) process.links = heartbeat->links;
  if (const auto* relayed = std::get_if<Relayed>(&message))
    std::ranges::copy(relayed->reports, std::back_inserter(process.relayed));
  if (const auto* answer = std::get_if<Misses>(&message)) misses[address_of(process)] = *answer;
  if (const auto* report = std::get_if<Timings>(&message)) timings[address_of(process)] = *report;
  if (!answers(controller, process.hello)) return;
  const auto reply = [&](const ToAgent& answer) { process.frames.emplace_back(controller, encode(answer)); };
  const auto greet = [&](const Subscribe& subscription) {
    process.controller = controller;
    process.connected = true;
    Table table{.at_us = plant_time(), .ended = ended};
    for (const auto& [id, install] : grants) table.grants.push_back(install);
    for (const auto& [generation, duty] : duties) {
      if (&process == &at(duty.duty.sink)) table.duties.push_back({duty.chain, duty.duty, duty.attached});
    }
    reply(Welcome{subscription.number, {std::nullopt, plant_time()}});
    reply(slice_for(process));
    reply(table);
  };
  const auto answer = [&](const auto& heartbeat) {
    if (heartbeat.wants_ack) reply(Ack{Offer::follower, Clock{heartbeat.local_us, plant_time()}});
  };
  std::visit(
      Overloaded{greet, [&](const Heartbeat& heartbeat) { answer(heartbeat); }, [&](const Beat& beat) { answer(beat); },
                 [&](const Started& report) { started.push_back(report); },
                 [&](const Checked& report) { checked.push_back(report); },
                 [&](const Confirmed& report) { confirmed.emplace_back(report, process.nodes); }, [](const auto&) {}},
      message);
}

Slice Rig::slice_for(const Process& process) {
  Slice slice{layout_.timing, layout_.profiles};
  for (const NodeIndex node : process.nodes) {
    slice.nodes.push_back({node, layout_.nodes[node]});
    for (LinkIndex index = 0; index < layout_.links.size(); ++index) {
      const Link& link = layout_.links[index];
      if (link.a != node && link.b != node) continue;
      slice.ports.push_back({node, index, link, address_of(at(link.a == node ? link.b : link.a))});
    }
  }
  return slice;
}

void Rig::send(const ToAgent& message) {
  const auto update = [&](const Update& change) { change.apply_to(grants.at(change.grant).holding); };
  std::visit(Overloaded{update, [&](const Install& install) { grants[install.holding.id] = install; },
                        [&](const Remove& remove) { grants.erase(remove.grant); },
                        [&](const BeginDuty& begin) { duties[begin.duty.generation] = begin; },
                        [&](const EndDuty& end) { duties.erase(end.generation); }, [](const auto&) {}},
             message);
  for (Process& process : processes_) {
    const auto* begin = std::get_if<BeginDuty>(&message);
    const bool for_another_sink = begin != nullptr && &process != &at(begin->duty.sink);
    if (process.connected && !for_another_sink) process.frames.emplace_back(process.controller, encode(message));
  }
}

void Rig::send_all(std::string_view encoded_messages) {
  for (Decoder in(encoded_messages); !in.done();) send(in.get<ToAgent>());
}

std::string Rig::encoded(const ToAgent& message) { return encode(message); }

Micros Rig::start(const Way& way) {
  send(way.install(plant_time()));
  for (const Micros limit = now_ + 5 * kSecond; started.empty() || started.back().grant != way.id; run(kStep)) {
    CHECK(now_ < limit);
  }
  send(Update{way.id, Phase::active, started.back().first_release_us});
  return started.back().first_release_us;
}

Micros Rig::admit(const Way& way) {
  const Micros first = start(way);
  send(way.duty(first));
  return first;
}

Delivery Rig::delivery(const std::string& chain) {
  for (const Delivery& found : at(kPlc).agent->tallies(now_ + at(kPlc).clock_us)) {
    if (found.id == chain) return found;
  }
  return {};
}

std::vector<LinkReport> Rig::reports(NodeIndex node, LinkState state) {
  std::vector<LinkReport> reports = at(node).links.reports;
  std::erase_if(reports, [&](const LinkReport& report) { return report.state != state; });
  return reports;
}

std::vector<LinkIndex> Rig::links_in(NodeIndex node, LinkState state) {
  std::vector<LinkIndex> links;
  for (const LinkReport& report : reports(node, state)) links.push_back(report.link);
  return links;
}

std::vector<std::string> Rig::silences() const {
  std::vector<std::string> all;
  for (const Process& process : processes_) {
    for (const LinkReport& silence : process.links.reports) {
      if (silence.state != LinkState::silent) continue;
      all.push_back(layout_.nodes[silence.witness].id + ":" + layout_.links[silence.link].id);
    }
  }
  std::ranges::sort(all);
  return all;
}

}  // namespace hollowmere::agent
