#include "dataplane/simulated.h"

#include <tuple>
#include <utility>
#include <variant>

#include "base/codec.h"
#include "base/overloaded.h"
#include "model/timers.h"
#include "protocol/traffic.h"

namespace hollowmere::dataplane {
namespace {

constexpr Micros kSweepEvery = kSecond;

// Whether frames of that grant can be on their way, or about to be.
bool has_frames(const Flow& flow, Micros now_us) {
  const protocol::HoldingView& holding = flow.holding;
  return !holding.is_held && holding.from_us <= now_us + micros(timers::kTick) &&
         (holding.until_us == 0 || now_us < holding.until_us + flow.deadline_us);
}

}  // namespace

SimulatedDataplane::SimulatedDataplane(std::uint64_t seed, double traffic, Listener& listener)
    : traffic_(traffic),
      listener_(listener),
      fabric_(seed),
      driver_(seed, fabric_, flows_, sinks_, drops_, counters_) {}

void SimulatedDataplane::configure(const protocol::Slice& slice, const Moment& now) {
  take_in();
  for (const auto& hosted : slice.nodes) {
    if (fabric_.node(hosted.index) == nullptr) sinks_.adopt(hosted.index, now.plant);
    sinks_.set_key(hosted.index, sink_key_of(hosted.node));
  }
  fabric_.configure(slice, now);
  flows_.resolve(now);
}

void SimulatedDataplane::open_ports(std::span<const protocol::Slice::Port> ports, const Moment& now) {
  fabric_.open_ports(ports, now);
}

void SimulatedDataplane::close_ports(std::span<const LinkIndex> links, const Moment& now) {
  take_in();
  fabric_.close_ports(links);
  flows_.resolve_removed(now);
}

bool SimulatedDataplane::is_running(NodeIndex node) const {
  const SimulatedNode* found = fabric_.node(node);
  return found != nullptr && !found->silent;
}

bool SimulatedDataplane::send(PortIndex port, protocol::KeepAlive keep_alive, const Moment& now) {
  Port& end = fabric_.port_at(port);
  if (end.node->silent) return false;
  keep_alive.sent_us = now.plant;
  keep_alive.age_us = -end.node->skew_us;
  if (fabric_.send(end, keep_alive, now.local)) hand_over(*end.twin, keep_alive, now.local, now);
  if (end.parcels.take_need_of_test(now.local) && may_ask_for_test_parcels())
    fabric_.send(end, protocol::ParcelsMissed{}, now.local);
  return true;
}

void SimulatedDataplane::send(PortIndex port, protocol::Pulse pulse, const Moment& now) {
  Port& end = fabric_.port_at(port);
  if (end.node->silent) return;
  pulse.sent_us = now.plant;
  if (end.channel != nullptr) {
    end.channel->hurry();
    // To a neighbour that is behind it waits for the tick all the same, so it must not promise that the next is quick.
    if (!end.channel->hurried(now.local)) pulse.next_us = 0;
  }
  if (fabric_.send(end, pulse, now.local)) hand_over(*end.twin, pulse, now.local, now);
}

void SimulatedDataplane::send(ResourceIndex link, const protocol::Probe& probe, bool urgent, const Moment& now) {
  Port* end = fabric_.port(link);
  if (end == nullptr) return;
  if (urgent && end->channel != nullptr) end->channel->hurry();
  if (fabric_.send(*end, probe, now.local)) hand_over(*end->twin, probe, now.local, now);
}

void SimulatedDataplane::send(ResourceIndex link, protocol::DefectNotice notice, const Moment& now) {
  send_notice(link, notice, now);
}

void SimulatedDataplane::send(ResourceIndex link, protocol::LinkNotice notice, const Moment& now) {
  send_notice(link, notice, now);
}

void SimulatedDataplane::send(ResourceIndex link, protocol::Terms terms, const Moment& now) {
  Port* end = fabric_.port(link);
  if (end == nullptr || end->channel == nullptr || end->node->silent) return;
  fabric_.send(*end, terms, now.local);
}

template <class Notice>
void SimulatedDataplane::send_notice(ResourceIndex link, Notice notice, const Moment& now) {
  Port* end = fabric_.port(link);
  if (end == nullptr) return;
  notice.defect.from_us += micros(timers::kNoticePerHop) + end->link.delay_us;
  if (fabric_.send(*end, notice, now.local)) hand_over(*end->twin, notice, now.local, now);
}

void SimulatedDataplane::hand_over(Port& port, const protocol::KeepAlive& keep_alive, Micros arrived_local,
                                   const Moment& now) {
  if (port.node->silent || !is_instant(keep_alive.age_us)) return;
  if (port.channel != nullptr) port.channel->note_keep_alive(keep_alive, arrived_local);
  const Micros stamp_us = now.plant - (now.local - arrived_local);
  listener_.on_keep_alive(
      port.number, keep_alive,
      {arrived_local, stamp_us, keep_alive.age_us + port.node->skew_us, std::exchange(port.frames_lag, false)});
}

void SimulatedDataplane::hand_over(const Port& port, const protocol::Pulse& pulse, Micros arrived_local,
                                   const Moment& now) {
  if (!port.node->silent)
    listener_.on_pulse(port.number, pulse, {arrived_local, now.plant - (now.local - arrived_local)});
}

void SimulatedDataplane::hand_over(const Port& port, const protocol::Probe& probe, Micros /*arrived_local*/,
                                   const Moment& /*now*/) {
  if (!port.node->silent) listener_.on_probe(probe);
}

void SimulatedDataplane::hand_over(const Port& port, const protocol::DefectNotice& notice, Micros /*arrived_local*/,
                                   const Moment& /*now*/) {
  if (!port.node->silent) listener_.on_notice(notice);
}

void SimulatedDataplane::hand_over(const Port& port, protocol::LinkNotice notice, Micros /*arrived_local*/,
                                   const Moment& /*now*/) {
  notice.towards = port.out;
  if (!port.node->silent) listener_.on_notice(notice);
}

void SimulatedDataplane::hand_over(Port& port, const protocol::ParcelsSent& /*sent*/, Micros /*arrived_local*/,
                                   const Moment& now) {
  if (!port.node->silent && port.parcels.note_sent(now.local)) listener_.on_blocked(port.out);
}

void SimulatedDataplane::hand_over(Port& port, const protocol::Terms& terms, Micros /*arrived_local*/,
                                   const Moment& /*now*/) {
  if (!port.node->silent) listener_.on_terms(terms, port.out);
}

void SimulatedDataplane::relay(ResourceIndex link, std::span<const protocol::RelayedReport> reports,
                               const Moment& now) {
  Port* end = fabric_.port(link);
  if (end == nullptr || end->channel == nullptr || end->node->silent) return;
  for (const protocol::RelayedReport& report : reports)
    fabric_.send(*end, protocol::Relay{.report = report}, now.local);
}

void SimulatedDataplane::hand_over(const Port& port, const protocol::Relay& relay, Micros /*arrived_local*/,
                                   const Moment& /*now*/) {
  if (!port.node->silent) listener_.on_relayed(relay.report);
}

void SimulatedDataplane::hand_over(Port& port, const protocol::ParcelsMissed& /*missed*/, Micros /*arrived_local*/,
                                   const Moment& /*now*/) {
  if (!port.node->silent) send_test_parcel(port.out);
}

void SimulatedDataplane::install(const protocol::Install& install, Micros loaded_local, const Moment& now) {
  take_in();
  const Spec& spec = *install.holding.spec;
  if (spec.attached || protocol::carries_frames(spec.id, traffic_)) flows_.install(install, loaded_local, now);
  sinks_.note_terms(install.holding);
  if (install.interlude) sinks_.note_interlude(install.holding, *install.interlude);
}

void SimulatedDataplane::start(GrantId grant, Micros first_release_us) { flows_.start(grant, first_release_us); }

void SimulatedDataplane::stop(GrantId grant, Micros stop_us) { flows_.stop(grant, stop_us); }

void SimulatedDataplane::pause(GrantId grant, Micros pause_us) { flows_.pause(grant, pause_us); }

void SimulatedDataplane::switch_over(GrantId fallback, const protocol::Defect& defect, const protocol::Bypass& bypass,
                                     const Moment& now) {
  driver_.forwarder().switch_over(fallback, defect, now);
  Flow* flow = flows_.find(fallback);
  const Flow* twin = flow != nullptr ? flows_.find(flow->holding.twin) : nullptr;
  if (twin == nullptr || !has_frames(*twin, now.plant)) return;
  // It may also stand in for another link, which is still silent.
  if (defect.was_only_late && flow->defect.until_us > defect.until_us) return;
  // One failure can start it for several reasons, each of which is repeated at every tick.
  if (bypass.reserve >= flow->bypass.reserve || now.local - flow->bypass_local > 2 * micros(timers::kTick))
    std::tie(flow->bypass, flow->bypass_local) = std::tie(bypass, now.local);
  const protocol::ReserveClaim claim{fallback, 0, defect.was_only_late ? defect : flow->defect, flow->bypass};
  for (const auto& [other, keeping] : twin->fallbacks) {
    if (other == flow) pass_claim(*flow, keeping.hop, claim, now);
  }
}

void SimulatedDataplane::hand_over(const Port& port, const protocol::ReserveClaim& claim, Micros /*arrived_local*/,
                                   const Moment& now) {
  const Flow* flow = flows_.find(claim.grant);
  if (flow == nullptr || !flow->is_fallback || claim.place > flow->hops() || flow->places[claim.place].entry != &port ||
      !is_instant(claim.defect.from_us) || !is_instant(claim.defect.until_us))
    return;
  for (const std::uint32_t hop : flow->places[claim.place].next) pass_claim(*flow, hop, claim, now);
}

void SimulatedDataplane::pass_claim(const Flow& fallback, std::uint32_t hop, protocol::ReserveClaim claim,
                                    const Moment& now) {
  const Flow::Leg& leg = fallback.legs[hop];
  if (is_stopped(leg.node) || !driver_.forwarder().arbiter().learn(fallback, hop, claim, now.plant)) return;
  on_claim(claim, hop);
  claim.place = hop + 1;
  if (!leg.is_link) {
    for (const std::uint32_t next : fallback.places[claim.place].next) pass_claim(fallback, next, claim, now);
  } else if (leg.port != nullptr) {
    if (leg.port->channel != nullptr) leg.port->channel->hurry();
    if (fabric_.send(*leg.port, claim, now.local)) hand_over(*leg.port->twin, claim, now.local, now);
  }
}

void SimulatedDataplane::make_up(GrantId fallback, const Clearance& clearance, Micros heard_us, const Moment& now) {
  driver_.forwarder().make_up(fallback, clearance, heard_us, now);
}

void SimulatedDataplane::remove(GrantId grant, Micros at_us, const Moment& now) {
  driver_.forwarder().remove(grant, at_us, now);
}

void SimulatedDataplane::begin_duty(const protocol::BeginDuty& begin, const Moment& now) {
  take_in();
  if (begin.attached || protocol::carries_frames(begin.chain, traffic_)) sinks_.begin(begin, now.plant);
}

void SimulatedDataplane::end_duty(const protocol::EndDuty& end) { sinks_.end(end); }

void SimulatedDataplane::set_duties(const protocol::Table& table, const Moment& now) {
  take_in();
  sinks_.set_epoch(table.epoch, now.plant);
  for (const protocol::EndDuty& end : table.ended) end_duty(end);
  sinks_.keep_only(table.duties, table.at_us, now.plant);
  for (const protocol::BeginDuty& begin : table.duties) begin_duty(begin, now);
}

std::vector<Delivery> SimulatedDataplane::tallies(const Moment& now, Micros known_us) {
  take_in();
  return sinks_.tallies(now.plant, known_us);
}

void SimulatedDataplane::on_datagram(std::string_view from, std::string_view bytes, const Moment& now,
                                     Micros waited_us) try {
  Channel* channel = fabric_.channel(from, Decoder(bytes).get<protocol::Header>().way);
  if (channel == nullptr) {
    ++counters_.datagrams_refused;
    return;
  }
  read_at_ = now;
  const Micros arrived_local = now.local - waited_us;
  const auto for_control = [&](const auto& record) {
    Port* port = fabric_.port_to(*channel, record.link);
    if (port != nullptr && fabric_.lets_in(*port, record, arrived_local)) hand_over(*port, record, arrived_local, now);
  };
  const Overloaded take{[&](const protocol::Frame& frame) { driver_.receive(*channel, frame, now); },
                        [](const protocol::Resend&) {}, for_control};
  counters_.datagrams_missed +=
      channel->receive(bytes, [&](const protocol::Record& record) { std::visit(take, record); });
} catch (const DecodeError&) {
  ++counters_.datagrams_refused;
}

void SimulatedDataplane::on_clock_step(Micros before_us, const Moment& now) {
  take_in();
  fabric_.reset_meters();
  driver_.forwarder().restart(now);
  sinks_.step(before_us, now.plant);
}

void SimulatedDataplane::poll(const Moment& now, bool tick, std::vector<Datagram>& out) {
  take_in();
  fabric_.release_delayed(now.local, [&](Port& port, const protocol::Record& record, Micros arrived_local) {
    std::visit(Overloaded{[&](const protocol::Frame& frame) { driver_.receive_delayed(frame, now); },
                          [](const protocol::Resend&) {},
                          [&](const auto& other) { hand_over(port, other, arrived_local, now); }},
               record);
  });
  if (tick) driver_.begin_round(now);
  const bool steps = driver_.is_in_round();
  if (steps) driver_.step(now);
  const bool ends_round = steps && !driver_.is_in_round();
  for (auto& [address, channel] : fabric_.channels()) {
    if (tick || ends_round || channel.hurried(now.local)) channel.flush(now.local, out);
  }
  sinks_.count_interludes(now.plant);
  if (now.local < next_sweep_) return;
  next_sweep_ = now.local + kSweepEvery;
  sinks_.sweep(now.plant);
}

void SimulatedDataplane::inject(const Fault& fault) {
  take_in();
  fabric_.inject(fault);
  driver_.drop_silenced();
}

}  // namespace hollowmere::dataplane
