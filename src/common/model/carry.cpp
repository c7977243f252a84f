#include "model/carry.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>
#include <algorithm>
#include <array>
#include <boost/pfr/core.hpp>
#include <cmath>
#include <tuple>

#include "model/frames.h"
#include "model/passive.h"
#include "model/segment.h"
#include "model/timers.h"
#include "model/walk.h"

namespace hollowmere {
namespace {

constexpr std::int64_t kMegabit = 1'000'000;
// What `carry_mbps` adds to the bytes of each message, and of each paced parcel.
constexpr std::int64_t kCarryBytesForAMessage = 32'768;
constexpr std::int64_t kCarryBytesForAParcel = 2'048;
constexpr std::int64_t kFullParcelBytes = 55'000;

// A timing has warm caches and never sleeps, and frames come in bursts. The programs need cores too. So only this much
// of a thread's time is booked, and of the machine's. journal/processor-time.md has the loads at which frames were
// late.
constexpr double kShareOfAThread = 0.55;
constexpr double kShareOfTheCores = 0.5;
constexpr double kCoresForWakeUps = 0.15;  // which come off that share
// A large copy between two programs' small pages, while they use the memory too, takes so many times as long as alone.
constexpr double kCopyAmongPrograms = 2.5;
// Likewise a turn among those of a hundred chains, whose records have left the caches.
constexpr double kTurnAmongMany = 2;

// No machine does so much, and no sum of such rates overflows.
std::int64_t each_second(std::int64_t amount, Micros in_us) {
  constexpr std::int64_t kMostRate = 10'000'000'000'000;
  return std::min(ceil_div(amount * kSecond, std::max<Micros>(in_us, 1)), kMostRate);
}

std::int64_t packets_of(const PacketFormat& packets, std::int64_t bytes) {
  return std::max<std::int64_t>(ceil_div(bytes, packets.mtu - kPacketHeaders), 1);
}

// The message's bytes pass within `run_us`.
AgentWork work_of_parcels(const PacketFormat& packets, std::int64_t bytes, std::int64_t parcels, std::int32_t period_us,
                          Micros run_us, bool is_sent) {
  AgentWork work{.bits = carry_bits(bytes, period_us),
                 .messages = each_second(1, period_us),
                 .packets = each_second(packets_of(packets, bytes), run_us)};
  const bool is_large = bytes >= kLargeMessageBytes;
  const std::int64_t further = std::max(parcels, ceil_div(bytes, kFullParcelBytes)) - 1;
  (is_sent    ? work.parcels_out
   : is_large ? work.large_parcels_in
              : work.small_parcels_in) = each_second(further, run_us);
  (is_sent ? work.bytes_out : is_large ? work.large_bytes_in : work.small_bytes_in) = each_second(bytes, run_us);
  return work;
}

std::int64_t pacers_wake_ups() {
  static const std::int64_t kWakeUps = 2 * kSecond / send_window_us(Node());
  return kWakeUps;
}

// Of all the work with one neighbour. Paced parcels that are due together share one call of the kernel, which is most
// of what a parcel costs. So beyond one for each wake-up of the default send window, four count as one, or two if they
// are sent.
AgentWork with_shared_writes(AgentWork work) {
  const auto share = [](std::int64_t& parcels, std::int64_t bytes, std::int64_t as_one) {
    const std::int64_t writes = std::max(pacers_wake_ups(), bytes / kFullParcelBytes);
    if (parcels > writes) parcels = writes + (parcels - writes) / as_one;
  };
  share(work.parcels_out, work.bytes_out, 2);
  share(work.small_parcels_in, work.small_bytes_in, 4);
  share(work.large_parcels_in, work.large_bytes_in, 4);
  return work;
}

// What is left of it if both ends are in one process.
AgentWork in_shared_memory(const AgentWork& work) {
  return {.turns = work.turns,
          .small_bytes_copied = work.small_bytes_copied + work.small_bytes_in,
          .large_bytes_copied = work.large_bytes_copied + work.large_bytes_in};
}

// Without its payloads, a grant's message is known to fit the least budget that it has on any link. Of one
// that passes none, nothing is known.
std::int64_t bytes_of(const Grant& grant, const Walk& hops, Message message) {
  const auto payload = std::ranges::find(grant.payloads, message, &Payload::message);
  if (payload != grant.payloads.end()) return payload->bytes;
  std::optional<std::int64_t> least;
  for (const WalkedHop& hop : hops) {
    if (hop.is_job() || hop.message != message) continue;
    std::int64_t budget = 0;
    for (const Run& run : hop.runs()) budget += std::min<std::int64_t>(std::int64_t{run.count} * run.amount, INT32_MAX);
    least = std::min(least.value_or(INT32_MAX), budget);
  }
  return least.value_or(0);
}

// The nodes whose agents have a link's message before and after it, or before and after its segment.
std::pair<NodeIndex, NodeIndex> ends_of(const Plant& plant, const Grant& grant, const WalkedHop& link) {
  if (!link.hop->is_paced()) return {plant.home(plant.from(link.resource)), plant.home(plant.to(link.resource))};
  const Segment segment = segment_at(grant.hops, link.index);
  return {segment.sender(plant), segment.receiver(plant)};
}

// A message that comes from another agent is put straight into its program's memory. Any other is copied there.
std::int64_t bytes_copied_after(const Plant& plant, const Grant& grant, const Walk& hops, const WalkedHop& hop) {
  if (!hop.is_job()) {
    const auto [from, to] = ends_of(plant, grant, hop);
    if (from != to && !plant.is_hosted(from) && !plant.is_hosted(to)) return 0;
  }
  return bytes_of(grant, hops, hop.message);
}

// Calls `take` with the node, its neighbour or else itself, and the work.
template <class Take>
void for_each_work(const Plant& plant, const Grant& grant, const Walk& hops, const WalkedHop& hop, Take take) {
  if (hop.is_job()) {
    AgentWork work = work_of_turn(grant.period_us);
    for (const HopIndex input : hop.after())
      work.add(work_of_turn(grant.period_us, bytes_copied_after(plant, grant, hops, hops[input])))
          .add(work_of_turn(grant.period_us), -1);
    return take(plant.from(hop.resource), plant.from(hop.resource), work);
  }
  const auto [from, to] = ends_of(plant, grant, hop);
  const std::int64_t bytes = bytes_of(grant, hops, hop.message);
  const auto follows = [&](const WalkedHop& next) { return std::ranges::count(next.after(), hop.index) > 0; };
  const AgentWork sources_turn = work_of_turn(grant.period_us);
  const AgentWork sinks_turn = work_of_turn(grant.period_us, bytes_copied_after(plant, grant, hops, hop));
  if (hop.after().empty() && !plant.is_hosted(from)) take(from, from, sources_turn);
  if (!plant.is_hosted(to) && std::ranges::none_of(hops.begin() + hop.index, hops.end(), follows))
    take(to, to, sinks_turn);
  for (const NodeIndex agent : agents_at(plant, hop.resource)) {
    const NodeIndex neighbour = agent == from ? to : from;
    // No agent carries a stretch. Its host only calls the device's program.
    take(agent, neighbour,
         plant.is_hosted(neighbour)
             ? AgentWork{.bits = carry_bits(bytes, grant.period_us)}.add(agent == from ? sinks_turn : sources_turn)
             : work_of_message(plant, grant, hop.index, bytes, agent == from));
  }
}

}  // namespace

AgentWork& AgentWork::add(const AgentWork& other, std::int64_t times) {
  [&]<std::size_t... Field>(std::index_sequence<Field...> /*all*/) {
    ((boost::pfr::get<Field>(*this) += times * boost::pfr::get<Field>(other)), ...);
  }(std::make_index_sequence<boost::pfr::tuple_size_v<AgentWork>>());
  return *this;
}

std::int64_t carry_bits(std::int64_t bytes, std::int32_t period_us) {
  return each_second(8 * (bytes + kCarryBytesForAMessage), period_us);
}

AgentWork work_of_message(const PacketFormat& packets, std::int64_t bytes, std::int32_t period_us, bool is_sent) {
  return work_of_parcels(packets, bytes, 1, period_us, period_us, is_sent);
}

AgentWork work_of_message(const Plant& plant, const Grant& grant, HopIndex hop, std::int64_t bytes, bool is_sent) {
  const PacketFormat& format = plant.layout().packets;
  const std::int64_t packets = packets_of(format, bytes);
  if (!grant.hops[hop].is_paced() || packets == 1) return work_of_message(format, bytes, grant.period_us, is_sent);
  const Segment segment = segment_at(grant.hops, hop);
  const Micros run_us = Micros{segment.run().count} * plant.timing().slot_us;
  // A sender wakes twice in each send window, and sends all that is due as one parcel.
  const Micros window_us = send_window_us(plant, segment.sender(plant));
  const std::int64_t parcels =
      window_us == 0 ? packets : std::clamp<std::int64_t>(ceil_div(2 * run_us, window_us), 1, packets);
  AgentWork work =
      work_of_parcels(format, bytes, parcels, grant.period_us, std::min<Micros>(run_us, grant.period_us), is_sent);
  work.bits = std::max(
      work.bits, carry_bits(0, grant.period_us) + each_second(8 * (bytes + parcels * kCarryBytesForAParcel), run_us));
  return work;
}

AgentWork work_of_turn(std::int32_t period_us, std::int64_t copied_bytes) {
  AgentWork work{.turns = each_second(1, period_us)};
  (copied_bytes >= kLargeMessageBytes ? work.large_bytes_copied : work.small_bytes_copied) =
      each_second(copied_bytes, period_us);
  return work;
}

AgentUse use_of(const Machine& machine, const AgentWork& work) {
  const auto ns = [](std::int64_t rate, std::int32_t cost) { return 1e-9 * static_cast<double>(rate) * cost; };
  const auto ps = [&](std::int64_t rate, std::int32_t cost) { return ns(rate, cost) / 1e3; };
  // Each of these is a number of cores.
  double carrier = kTurnAmongMany * ns(work.turns, machine.turn_ns) + ns(work.messages, machine.message_ns) +
                   ns(work.parcels_out, machine.parcel_out_ns) + ps(work.bytes_out, machine.byte_out_ps) +
                   ns(work.small_parcels_in, machine.parcel_in_ns) + ps(work.small_bytes_in, machine.byte_in_ps) +
                   ps(work.small_bytes_copied, machine.byte_copied_ps);
  double wire = ns(work.large_parcels_in, machine.parcel_in_ns) + ps(work.large_bytes_in, machine.byte_in_ps);
  carrier += 2 * ns(std::min(work.parcels_out, pacers_wake_ups()), machine.parcel_out_ns);  // to sleep and wake
  carrier += ns(work.large_parcels_in, machine.parcel_in_ns) / 2;  // it checks each parcel's head
  if (machine.wire_threads() == 0) carrier += std::exchange(wire, 0);
  const double copiers = kCopyAmongPrograms * ps(work.large_bytes_copied, machine.byte_copied_ps);
  const double control =
      ns(work.neighbours * (kSecond / micros(timers::kTick)), machine.parcel_out_ns + machine.parcel_in_ns);
  // Nothing else books the program that has written those bytes, which takes as long again.
  const double all = carrier + wire + 2 * copiers + control + ns(work.packets, machine.packet_ns);
  const double cores = machine.millicores / 1e3;
  const std::array<AgentUse, 5> uses{
      {{AgentUse::carrier, carrier / kShareOfAThread},
       {AgentUse::wire, wire / kShareOfAThread / std::max(machine.wire_threads(), 1)},
       {AgentUse::copiers, copiers / kShareOfAThread / machine.copiers()},
       {AgentUse::control, control / kShareOfAThread},
       {AgentUse::all, all / (kShareOfTheCores * cores - kCoresForWakeUps * std::min(cores, 1.0))}}};
  return std::ranges::max(uses, {}, &AgentUse::share);
}

std::string_view name_of(AgentUse::Threads threads) {
  constexpr std::array kNames{"carrier", "wire", "copiers", "control", "all"};
  return kNames.at(threads);
}

absl::InlinedVector<NodeIndex, 2> agents_at(const Plant& plant, ResourceIndex link) {
  const NodeIndex from = plant.home(plant.from(link));
  const NodeIndex to = plant.home(plant.to(link));
  absl::InlinedVector<NodeIndex, 2> agents;
  for (const NodeIndex end : {from, to}) {
    if (from != to && !plant.is_passive(end) && !plant.is_hosted(end)) agents.push_back(end);
  }
  return agents;
}

absl::InlinedVector<NodeIndex, 8> agents_on(const Plant& plant, const Grant& grant) {
  absl::InlinedVector<NodeIndex, 8> agents;
  for (const Hop& hop : grant.hops) {
    for (const NodeIndex end : {plant.home(plant.from(hop.resource)), plant.home(plant.to(hop.resource))}) {
      if (!plant.is_passive(end) && !plant.is_hosted(end) && std::ranges::count(agents, end) == 0)
        agents.push_back(end);
    }
  }
  return agents;
}

std::string AgentOverload::describe(const Plant& plant, const Machines& machines) const {
  const Node& own = plant.nodes()[node];
  if (bits) {
    return fmt::format("the agent of {} would carry {} Mbit/s of real frames, and its carry_mbps is {}", own.id,
                       ceil_div(*bits, kMegabit), own.carry_mbps.value_or(0));
  }
  constexpr std::array kFor{"on its one thread for turns and sending", "for taking in large frames",
                            "for copying large frames", "for keep-alives", "on all its cores together"};
  const double cores = machines.of(node).millicores / 1e3;
  return fmt::format("the agent of {} would need {:.0f}% of the processor time that it has {}, by {} {:g} core{}",
                     own.id, std::ceil(100 * use.share), kFor.at(use.threads),
                     machines.find(node) != nullptr ? "its own timing on" : "the default machine with", cores,
                     cores == 1 ? "" : "s");
}

std::optional<AgentOverload> passes_carry_mbps(const Plant& plant, NodeIndex node, std::int64_t bits) {
  const std::optional<std::int32_t> mbps = plant.nodes()[node].carry_mbps;
  return mbps && bits > *mbps * kMegabit ? std::optional(AgentOverload{node, bits}) : std::nullopt;
}

void AgentLoads::add(const Plant& plant, std::span<const Grant* const> grants, std::int32_t sign) {
  // The node and its neighbour; the resource and the message; the period, the phase, the first slot and the pacer.
  using Task =
      std::tuple<NodeIndex, NodeIndex, ResourceIndex, Message, std::int32_t, std::int32_t, std::int32_t, std::uint16_t>;
  absl::flat_hash_map<Task, AgentWork> tasks;
  for (const Grant* grant : grants) {
    if (!grant->attached) continue;
    const Walk hops = walk(plant, *grant);
    for (const WalkedHop& hop : hops) {
      if (hop.runs().empty()) continue;
      for_each_work(plant, *grant, hops, hop, [&](NodeIndex node, NodeIndex neighbour, const AgentWork& work) {
        AgentWork& most = tasks[{node, neighbour, hop.resource, hop.message, grant->period_us, grant->release_us,
                                 hop.runs().front().first, hop.hop->pacer}];
        most = std::max(most, work);
      });
    }
  }
  for (const auto& [task, work] : tasks) {
    const auto [node, neighbour] = std::tie(std::get<0>(task), std::get<1>(task));
    NodeLoad& load = nodes_[node];
    AgentWork& sum = load.by_neighbour[neighbour];
    load.total.add(with_shared_writes(sum), -1);
    load.total.add(with_shared_writes(sum.add(work, sign)));
    if (sum == AgentWork()) load.by_neighbour.erase(neighbour);
    load.total.neighbours = std::ssize(load.by_neighbour) - (load.by_neighbour.contains(node) ? 1 : 0);
    if (load.by_neighbour.empty()) nodes_.erase(node);
  }
}

const AgentLoads::NodeLoad* AgentLoads::find(NodeIndex node) const {
  const auto found = nodes_.find(node);
  return found == nodes_.end() ? nullptr : &found->second;
}

std::int64_t AgentLoads::bits_at(NodeIndex node) const {
  const NodeLoad* load = find(node);
  return load == nullptr ? 0 : load->total.bits;
}

AgentWork AgentLoads::work_at(NodeIndex node, const Machines& machines, const AgentLoads* more) const {
  const Machines::Entry* entry = machines.find(node);
  const bool is_shared = entry != nullptr && entry->is_shared;
  const auto is_inside = [&](NodeIndex other) {
    return is_shared ? machines.agent_of(other) == entry->agent : other == node;
  };
  AgentWork sum;
  const auto add_by_neighbour = [&](const NodeLoad& load, const NodeLoad* counted) {
    for (const auto& [neighbour, work] : load.by_neighbour) {
      if (is_inside(neighbour)) {
        sum.add(in_shared_memory(work));
      } else if (counted == nullptr || !counted->by_neighbour.contains(neighbour)) {
        ++sum.add(with_shared_writes(work)).neighbours;
      } else {
        AgentWork before = counted->by_neighbour.at(neighbour);
        sum.add(with_shared_writes(before), -1);
        sum.add(with_shared_writes(before.add(work)));
      }
    }
  };
  if (is_shared) {
    for (const auto& [own, load] : nodes_) {
      if (is_inside(own)) add_by_neighbour(load, nullptr);
    }
  } else if (const NodeLoad* load = find(node)) {
    sum = load->total;
  }
  if (more == nullptr) return sum;
  for (const auto& [own, load] : more->nodes_) {
    if (is_inside(own)) add_by_neighbour(load, find(own));
  }
  return sum;
}

std::vector<NodeIndex> AgentLoads::nodes() const {
  std::vector<NodeIndex> all;
  for (const auto& [node, load] : nodes_) all.push_back(node);
  std::ranges::sort(all);
  return all;
}

std::optional<AgentOverload> AgentLoads::past_carry_mbps(const Plant& plant, ResourceIndex link) const {
  if (nodes_.empty()) return std::nullopt;
  for (const NodeIndex agent : agents_at(plant, link)) {
    if (const auto overload = passes_carry_mbps(plant, agent, bits_at(agent))) return overload;
  }
  return std::nullopt;
}

std::optional<AgentOverload> AgentLoads::short_of_time(const Plant& plant, const Grant& grant,
                                                       const Machines& machines) const {
  for (const NodeIndex agent : agents_on(plant, grant)) {
    if (const AgentUse use = use_at(agent, machines); !use.fits()) return AgentOverload{.node = agent, .use = use};
  }
  return std::nullopt;
}

}  // namespace hollowmere
