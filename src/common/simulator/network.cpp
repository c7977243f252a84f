#include "simulator/network.h"

#include <algorithm>

#include "model/passive.h"
#include "simulator/physics.h"

namespace hollowmere::simulator {
namespace {

constexpr std::int64_t kPicosAMicro = 1'000'000;

std::int64_t picos(Micros us) { return std::min(us, INT64_MAX / 4 / kPicosAMicro) * kPicosAMicro; }

std::int64_t time_for(std::int64_t bytes, double picos_a_byte) {
  return static_cast<std::int64_t>(static_cast<double>(bytes) * picos_a_byte);
}

}  // namespace

Network::RouteId Network::add_route(ChainKey chain, Message message, const Segment& segment) {
  const NodeIndex sender = segment.sender(plant_);
  Pacer& pacer = pacers_[{chain, sender, message, segment.hops.front().pacer}];
  for (const RouteId known : pacer.routes) {
    if (std::ranges::equal(routes_[known].hops, segment.hops)) return known;
  }
  const auto slot = static_cast<double>(picos(plant_.timing().slot_us));
  Route route{{segment.hops.begin(), segment.hops.end()},
              {},
              &pacer,
              slot / segment.run().amount,
              picos(send_window_us(plant_, sender)),
              picos(segment.allowance_us()),
              segment.lists_its_queues()};
  for (const Hop& hop : segment.hops) {
    const NodeIndex at = plant_.from(hop.resource);
    const auto [port, is_new] =
        ports_.try_emplace(hop.resource, Port{hop.resource, slot / plant_.capacity(hop.resource)});
    Switch* owner = plant_.is_passive(at) ? &switches_[at] : nullptr;
    if (is_new && owner != nullptr) owner->ports.push_back(&port->second);
    route.ports.emplace_back(&port->second, owner);
  }
  routes_.push_back(std::move(route));
  return pacer.routes.emplace_back(routes_.size() - 1);
}

void Network::send(Sending sending) {
  if (free_transfers_.empty()) {
    free_transfers_.push_back(transfers_.size());
    transfers_.emplace_back();
  }
  const std::uint32_t transfer = free_transfers_.back();
  free_transfers_.pop_back();
  if (sending.frame_bytes == 0) sending.frame_bytes = full_frame(plant_);
  const auto frame = static_cast<std::int64_t>(mix(sending.seed) % ceil_div(sending.wire_bytes, sending.frame_bytes));
  const std::int64_t stalls_at_bytes = sending.is_steady ? -1 : frame * sending.frame_bytes;
  transfers_[transfer] = {.sending = std::move(sending), .stalls_at_bytes = stalls_at_bytes};
  pace(transfer);
}

void Network::schedule(Event event) {
  event.order = scheduled_++;
  events_.push(event);
}

// A sender is as hard on the queues as its pacer allows. It is a whole window ahead from the start. At one frame it
// falls back by that window and its stall, and then gets a window ahead again.
void Network::pace(std::uint32_t transfer) {
  const Transfer& own = transfers_[transfer];
  const Route& route = routes_[own.sending.route];
  Picos at = std::max(now_, picos(own.sending.start_us));
  if (!settings_.unpaced) {
    at = std::max(at, route.pacer->next - route.window);
    if (own.sent_bytes == own.stalls_at_bytes)
      at = std::max(
          at, picos(own.sending.start_us) + time_for(own.sent_bytes, route.picos_a_byte) + picos(own.sending.stall_us));
  }
  schedule({.at = std::max(now_, std::min(at, picos(own.sending.run_ends_us) + 1)), .transfer = transfer});
}

void Network::emit(Event event) {
  Transfer& own = transfers_[event.transfer];
  const Route& route = routes_[own.sending.route];
  Pacer& pacer = *route.pacer;
  const bool is_over = now_ > picos(own.sending.run_ends_us);
  if (!is_over && own.sent_bytes == 0) pacer.message = event.transfer;
  if (is_over || pacer.message != event.transfer) {
    // An empty last packet follows the others, so that the transfer is kept until they have all passed.
    std::exchange(own.sending.on_end, nullptr)(is_over ? Outcome::run_ended : Outcome::dropped, now_ / kPicosAMicro);
    event.is_last = true;
    return forward(event);
  }
  if (!settings_.unpaced && now_ < pacer.next - route.window) return pace(event.transfer);
  event.bytes = std::min(own.sending.wire_bytes - own.sent_bytes, own.sending.frame_bytes);
  own.sent_bytes += event.bytes;
  event.is_last = own.sent_bytes == own.sending.wire_bytes;
  pacer.next = std::max(pacer.next, now_) + time_for(route.hops.front().frame_bytes, route.picos_a_byte);
  ++counts_.sent;
  if (!event.is_last) pace(event.transfer);
  forward(event);
}

void Network::let_go(Port& port, Switch& owner) const {
  for (; !port.held.empty() && port.held.front().until <= now_; port.held.pop_front()) {
    port.held_bytes -= port.held.front().bytes;
    owner.held_bytes -= port.held.front().bytes;
  }
}

bool Network::has_memory(Port& port, Switch& owner, std::int64_t bytes) {
  const Node& node = plant_.nodes()[plant_.from(port.link)];
  let_go(port, owner);
  if (owner.held_bytes + bytes > node.buffer_bytes) {
    for (Port* other : owner.ports) let_go(*other, owner);
  }
  return port.held_bytes + bytes <= port_buffer_bytes(node) && owner.held_bytes + bytes <= node.buffer_bytes;
}

// Foreign traffic takes all of a link that is not reservable. Half the packets that find a port idle also find the
// foreign bytes just ahead of them, which bunches them with the next.
void Network::forward(Event event) {
  Transfer& own = transfers_[event.transfer];
  const Route& route = routes_[own.sending.route];
  const auto [port, owner] = route.ports[event.hop];
  if (event.bytes > 0 && owner != nullptr && !has_memory(*port, *owner, event.bytes)) {
    ++counts_.dropped;
    own.is_torn = true;
    if (!event.is_last) return;
    event.bytes = 0;
  }
  if (owner != nullptr) {
    port->held_bytes += event.bytes;
    owner->held_bytes += event.bytes;
  }
  const bool is_first = port->small.empty() && port->large.empty();
  if (is_first && port->busy_until <= now_) {
    const bool is_blocked = event.bytes > 0 && mix(own.sending.seed + event.order) % 2 == 0;
    port->busy_until = now_ + (is_blocked ? time_for(other_bytes(plant_, port->link), port->picos_a_byte) : 0);
    if (port->busy_until == now_) return transmit(event);
  }
  (route.hops.front().queue_class == QueueClass::small ? port->small : port->large).push_back(event);
  if (is_first) wake_when_free(*port);
}

// While any packet waits in a port, exactly one such event is on its way. It names the port by a packet that waits.
void Network::wake_when_free(const Port& port) {
  Event event = (port.small.empty() ? port.large : port.small).front();
  event.at = port.busy_until;
  event.frees_port = true;
  schedule(event);
}

void Network::serve(Port& port) {
  std::deque<Event>& queue = port.small.empty() ? port.large : port.small;
  const Event packet = queue.front();
  queue.pop_front();
  transmit(packet);
  if (!port.small.empty() || !port.large.empty()) wake_when_free(port);
}

// Nothing interrupts a packet that has begun to leave.
void Network::transmit(Event packet) {
  const Transfer& own = transfers_[packet.transfer];
  const Route& route = routes_[own.sending.route];
  const auto [port, owner] = route.ports[packet.hop];
  port->busy_until = now_ + time_for(packet.bytes, port->picos_a_byte);
  if (packet.bytes > 0) {
    if (owner != nullptr) port->held.push_back({port->busy_until, packet.bytes});
    const Picos stay = port->busy_until - packet.at;
    packet.stayed += stay;
    const double share = route.lists_its_queues
                             ? static_cast<double>(stay) / static_cast<double>(picos(route.hops[packet.hop].queue_us))
                             : static_cast<double>(packet.stayed) / static_cast<double>(route.allowance);
    counts_.longest_stay = std::max(counts_.longest_stay, share);
    const Link& link = plant_.links()[index_of_resource(port->link)];
    const double u = uniform(mix(own.sending.seed + packet.order));
    const Picos crossing = picos(link.delay_us + draw_jitter(plant_.jitter(link.jitter), u));
    port->last_arrival = std::max(port->last_arrival, port->busy_until + crossing);
  }
  packet.at = std::max(now_, port->last_arrival);
  if (++packet.hop < route.ports.size()) return schedule(packet);
  if (packet.is_last) finish(packet.transfer, own.is_torn ? Outcome::dropped : Outcome::arrived, packet.at);
}

void Network::finish(std::uint32_t transfer, Outcome outcome, Picos at) {
  const auto on_end = std::exchange(transfers_[transfer].sending.on_end, nullptr);
  free_transfers_.push_back(transfer);
  if (on_end) on_end(outcome, ceil_div(at, kPicosAMicro));
}

void Network::run_until(Micros us) {
  while (!events_.empty() && (us >= kNever || events_.top().at < picos(us))) {
    const Event event = events_.top();
    events_.pop();
    now_ = event.at;
    if (event.frees_port) {
      serve(*routes_[transfers_[event.transfer].sending.route].ports[event.hop].first);
    } else {
      event.hop == 0 ? emit(event) : forward(event);
    }
  }
}

}  // namespace hollowmere::simulator
