#include <fmt/format.h>
#include <algorithm>
#include <map>
#include <ranges>

#include "commissioning/check.h"
#include "commissioning/lossy_links.h"
#include "commissioning/paths.h"
#include "commissioning/setup.h"
#include "model/keep_alives.h"
#include "model/passive.h"

namespace hollowmere::commissioning {
namespace {

// A flood is made of flows that each have a tenth of the port's speed.
constexpr double kFlowShare = 0.1;
constexpr std::size_t kMostFlows = 18;
constexpr std::size_t kFewestFlows = 14;
// How far a round may misread a port's speed.
constexpr double kSpeedError = 0.04;

double mbps_of(const Plant& plant, ResourceIndex link) { return plant.links()[index_of_resource(link)].mbps; }

// So many flows across the port that overload no other: those before it stay below 90%, and those after it can take
// their share of what it passes. Fewer if that cannot be done.
std::vector<const Path*> choose_flows(const Plant& plant, ResourceIndex port, std::span<const Path* const> crossing,
                                      std::size_t wanted) {
  const double speed = mbps_of(plant, port);
  std::map<ResourceIndex, double> flows_on;
  const auto has_room = [&](const Path& path) {
    bool is_past = false;
    return std::ranges::all_of(path.links, [&](ResourceIndex link) {
      is_past = is_past || link == port;
      const double share = is_past ? 1 / static_cast<double>(wanted) : kFlowShare / 0.9;
      return (flows_on[link] + 1) * share * speed <= 1.001 * mbps_of(plant, link);
    });
  };
  std::vector<const Path*> flows;
  for (std::size_t pass = 0; pass < wanted; ++pass) {
    for (const Path* path : crossing) {
      if (flows.size() == wanted || !has_room(*path)) continue;
      flows.push_back(path);
      for (const ResourceIndex link : path->links) ++flows_on[link];
    }
  }
  return flows;
}

// The sums over some flows of one round.
struct Total {
  double sent = 0;
  double heard = 0;
  double queued_us = 0;  // that of the flow which lost most, since it has met the full queue most often
  double flood_us = 0;   // the longest that the flood can have lasted
  bool receiver_overflowed = false;

  explicit Total(std::span<const Count> counts) : flood_us(static_cast<double>(counts.front().round_us - kCalmStart)) {
    for (const Count& count : counts) {
      sent += static_cast<double>(count.sent);
      heard += static_cast<double>(count.heard);
      receiver_overflowed = receiver_overflowed || count.receiver_overflowed;
    }
    const auto evidence = [](const Count& count) {
      return std::pair(std::min(count.sent - count.heard, count.heard), count.queued_ns);
    };
    queued_us = static_cast<double>(std::ranges::max(counts, {}, evidence).queued_ns) / 1'000;
  }

  [[nodiscard]] double loss() const { return sent == 0 ? 0 : 1 - heard / sent; }
};

class PortCheck {
 public:
  PortCheck(const Plant& plant, ResourceIndex port, Hosts& hosts, Report& report)
      : plant_(plant), port_(port), hosts_(hosts), report_(report), reading_{port} {}

  void run(std::span<const Path> paths) {
    std::vector<const Path*> crossing;
    for (const Path& path : paths) {
      if (std::ranges::count(path.links, port_) > 0) crossing.push_back(&path);
    }
    std::size_t wanted = kMostFlows;
    while ((flows_ = choose_flows(plant_, port_, crossing, wanted)).size() < wanted) {
      if (--wanted >= kFewestFlows) continue;
      const char* const why = plant_.is_hosted(plant_.to(port_))
                                  ? "leads to a hosted device, which is never flooded"
                                  : "cannot be overloaded by these hosts without overloading another port too";
      return report_.unchecked.push_back(finding("priority", why));
    }
    const auto is_roomy = [&](QueueClass queue) { return holds([&] { return fill_queue(queue); }); };
    if (!plant_.is_passive(plant_.from(port_)) || std::ranges::all_of(classes_of(plant_.layout().packets), is_roomy))
      check_priorities();
    report_.ports.push_back(reading_);
  }

 private:
  struct Verdict {
    enum Kind : std::uint8_t { sound, unclear, faulty } kind = sound;
    Finding finding;
  };

  struct TrafficClass {
    const char* name;
    std::int32_t dscp;
    double share;  // of the port's speed, beside a flood of a lower class
  };

  // The reserved packets take most of what can be booked, so that weights cannot pass for strict priority.
  void check_priorities() {
    const PacketFormat& packets = plant_.layout().packets;
    const double share = 0.85 * plant_.links()[index_of_resource(port_)].reservable;
    const TrafficClass reserved{packets_text(packets, QueueClass::large), packets.dscp, share};
    const TrafficClass keep_alives{"keep-alives", keep_alive_dscp(packets), 0.2};
    const TrafficClass ordinary{"ordinary traffic", 0, 0};
    for (const auto& pair : {std::pair(reserved, ordinary), {keep_alives, ordinary}, {reserved, keep_alives}}) {
      if (!holds([&] { return flood_beside(pair.first, pair.second); })) return;
    }
    const TrafficClass small{packets_text(packets, QueueClass::small), packets.small_dscp, share};
    if (packets.has_small_class()) holds([&] { return flood_beside(small, reserved); });
  }

  [[nodiscard]] Finding finding(const char* kind, std::string_view predicate) const {
    return {kind,
            {plant_.nodes()[plant_.from(port_)].id, plant_.part_id(part_of(port_))},
            fmt::format("{} {}.", port_text(plant_, port_), predicate)};
  }

  // A host that stalls can spoil a round, so a fault counts only if it shows twice and the port never does well.
  bool holds(absl::FunctionRef<Verdict()> test) {
    constexpr int kAttempts = 3;
    constexpr int kAttemptsWhileUnclear = 6;
    std::vector<Finding> faults;
    Finding doubt;
    for (int attempt = 0; attempt < (faults.size() < 2 ? kAttemptsWhileUnclear : kAttempts); ++attempt) {
      const Verdict verdict = test();
      if (verdict.kind == Verdict::sound) return true;
      (verdict.kind == Verdict::faulty ? faults.emplace_back() : doubt) = verdict.finding;
    }
    faults.size() < 2 ? report_.unchecked.push_back(doubt) : report_.faults.push_back(faults.back());
    return false;
  }

  [[nodiscard]] double speed() const { return mbps_of(plant_, port_); }
  [[nodiscard]] double flood_mbps() const { return static_cast<double>(flows_.size()) * kFlowShare * speed(); }
  [[nodiscard]] double frame_bits() const {
    return 8 * static_cast<double>(plant_.layout().packets.mtu + kFrameOverhead);
  }

  void add_flows(std::vector<Hosts::Sending>& sendings, Flow::Kind kind, std::int32_t dscp, double mbps) const {
    const auto gap_ns = static_cast<std::int64_t>(1'000 * frame_bits() * static_cast<double>(flows_.size()) / mbps);
    for (const Path* path : flows_) {
      sendings.push_back({plant_.from(path->way.first),
                          {0, kind, dscp, path->from, path->to, plant_.layout().packets.mtu, INT32_MAX, gap_ns}});
    }
  }

  // Long enough for a thousand packets, and for the excess to come to twice so many bytes.
  [[nodiscard]] Micros time_to_overfill(std::int64_t bytes) const {
    const double us =
        std::max(2 * 8 * static_cast<double>(bytes) / (flood_mbps() - speed()), 1'000 * frame_bits() / flood_mbps());
    return std::clamp(static_cast<Micros>(us), 200 * kMillisecond, kLongestRound - kCalmStart);
  }

  // Whether the round overloaded a port of the declared speed at all.
  Verdict judge_speed(const Total& total) {
    const double offered = total.sent * frame_bits() / total.flood_us;
    reading_.mbps = total.heard * frame_bits() / (total.flood_us + total.queued_us);
    if (total.receiver_overflowed) return {Verdict::unclear, finding("speed", "is faster than the hosts can receive")};
    if (offered < 1.25 * speed()) {
      return {Verdict::unclear,
              finding("speed", fmt::format("was not overloaded, since the hosts sent only {:.0f} Mbit/s", offered))};
    }
    if (reading_.mbps > 0.6 * speed() && reading_.mbps < 1.15 * speed()) return {};
    const char* const cause = reading_.mbps > speed() ? "Its link is faster, or ways that should cross it go elsewhere"
                                                      : "Its link, or another on the same ways, is slower";
    return {Verdict::faulty,
            finding("speed", fmt::format("seems to pass {:.0f} Mbit/s, not {}. {}", reading_.mbps, speed(), cause))};
  }

  // With packets of one reserved class alone. How long those wait that find the queue full tells its size.
  Verdict fill_queue(QueueClass queue) {
    const std::int64_t declared = port_buffer_bytes(plant_.nodes()[plant_.from(port_)]);
    const Micros duration = time_to_overfill(declared);
    std::vector<Hosts::Sending> sendings;
    add_flows(sendings, Flow::Kind::even, plant_.layout().packets.dscp_of(queue), flood_mbps());
    const Total total(hosts_.play(sendings, kCalmStart + duration));
    if (Verdict verdict = judge_speed(total); verdict.kind != Verdict::sound) return verdict;

    // Senders can only fall behind their pace, so the port was busy for at least this long, and is no faster.
    const double busy_us = total.sent * frame_bits() / flood_mbps() + total.queued_us;
    const double mbps = std::min(total.heard * frame_bits() / busy_us, speed());
    const double bookable = plant_.links()[index_of_resource(port_)].reservable * speed();
    if (mbps < (1 - kSpeedError) * bookable) {
      return {Verdict::faulty,
              finding("speed", fmt::format("seems to pass {:.0f} Mbit/s, and {:.0f} can be booked", mbps, bookable))};
    }
    // The further the senders fell behind, the less that bound says. It must not clear a port that passed too little.
    if (reading_.mbps < (1 - kSpeedError) * bookable) {
      return {Verdict::unclear,
              finding("speed", fmt::format("passed only {:.0f} Mbit/s, but the hosts fell behind", reading_.mbps))};
    }

    // The packet that waited took room too, and so did the one that was leaving.
    const auto held = static_cast<std::int64_t>((total.queued_us * mbps + 2 * frame_bits()) / 8);
    held_[queue] = held;
    reading_.queue_bytes = std::ranges::min(std::views::values(held_));
    if (held >= declared - declared / 10) return {};
    const std::string sizes = fmt::format("about {} of the {} bytes that the plant declares", held, declared);
    if (total.loss() < 0.01) return {Verdict::unclear, finding("queue", "could be filled only to " + sizes)};
    return {Verdict::faulty, finding("queue", fmt::format("has too small a queue for {}: it holds {}",
                                                          packets_text(plant_.layout().packets, queue), sizes))};
  }

  Verdict flood_beside(const TrafficClass& higher, const TrafficClass& lower) {
    const Micros duration = time_to_overfill(0);
    std::vector<Hosts::Sending> sendings;
    add_flows(sendings, Flow::Kind::even, higher.dscp, higher.share * speed());
    add_flows(sendings, Flow::Kind::random, lower.dscp, flood_mbps() - higher.share * speed());
    const std::vector<Count> played = hosts_.play(sendings, kCalmStart + duration);
    const std::span counts = played;
    if (Verdict verdict = judge_speed(Total(counts)); verdict.kind != Verdict::sound) return verdict;

    const Total favoured(counts.first(flows_.size()));
    if (higher.dscp == plant_.layout().packets.dscp) reading_.reserved_loss = favoured.loss();
    // A very long queue that both classes share loses nothing in so short a time, but the wait gives it away.
    if (favoured.loss() > 0.03 || favoured.queued_us > static_cast<double>(duration) / 8) {
      return {Verdict::faulty,
              finding("priority",
                      fmt::format("gives {} no strict priority over {}: {:.0f}% were lost, and others waited {:.0f} us",
                                  higher.name, lower.name, 100 * favoured.loss(), favoured.queued_us))};
    }
    return judge_crossing(counts.last(flows_.size()));
  }

  // A way that really crosses the port feels the flood.
  [[nodiscard]] Verdict judge_crossing(std::span<const Count> flood) const {
    const Total total(flood);
    for (std::size_t i = 0; i < flood.size(); ++i) {
      const Count& count = flood[i];
      if (count.heard < count.sent || static_cast<double>(count.queued_ns) / 1'000 > total.queued_us / 4) continue;
      return {Verdict::faulty, finding("path", fmt::format("should carry the way {}, which goes elsewhere",
                                                           way_text(plant_, flows_[i]->way)))};
    }
    return {};
  }

  const Plant& plant_;
  ResourceIndex port_;
  Hosts& hosts_;
  Report& report_;
  PortReading reading_;
  std::map<QueueClass, std::int64_t> held_;  // by the last round that filled each queue
  std::vector<const Path*> flows_;
};

}  // namespace

void check_port(const Plant& plant, ResourceIndex port, std::span<const Path> paths, Hosts& hosts, Report& report) {
  PortCheck(plant, port, hosts, report).run(paths);
}

void rule_out_lossy_links(const Plant& plant, std::span<const Path> paths, Hosts& hosts, Report& report) {
  if (report.faults.empty() || report.ports.empty()) return;
  std::vector<Finding> lossy =
      find_lossy_links(plant, a_few_for_each_port(paths), plant.layout().packets.mtu, 2 * kFlowShare, hosts);
  if (lossy.empty()) return;
  report.faults = std::move(lossy);
  report.unchecked.push_back({"priority", {}, "The ports cannot be judged while a link loses packets."});
}

std::string port_text(const Plant& plant, ResourceIndex port) {
  return fmt::format("{}'s {} of link {}", plant.nodes()[plant.from(port)].id,
                     plant.is_passive(plant.from(port)) ? "port" : "card", plant.part_id(part_of(port)));
}

}  // namespace hollowmere::commissioning
