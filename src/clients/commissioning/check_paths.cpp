#include <fmt/format.h>
#include <algorithm>
#include <map>
#include <set>

#include "commissioning/check.h"
#include "commissioning/lossy_links.h"
#include "commissioning/miswiring.h"
#include "commissioning/paths.h"
#include "commissioning/setup.h"
#include "model/keep_alives.h"
#include "model/passive.h"

namespace hollowmere::commissioning {
namespace {

constexpr std::int32_t kSmallPacketBytes = 64;
// Of the slowest link, for all hosts together.
constexpr double kGentleShare = 0.02;

class PathCheck {
 public:
  PathCheck(const Plant& plant, Hosts& hosts, Report& report) : plant_(plant), hosts_(hosts), report_(report) {}

  std::vector<Path> run(std::span<const NodeIndex> nodes) {
    const PacketFormat& packets = plant_.layout().packets;
    const Outcome small = probe(list_paths(nodes), kSmallPacketBytes, packets.dscp);
    std::vector<Path> working = small.marked;
    working.insert(working.end(), small.unmarked.begin(), small.unmarked.end());
    const Outcome large = probe(a_few_for_each_port(working), packets.mtu, packets.dscp);
    const Outcome lower = probe(a_few_for_each_port(small.marked), kSmallPacketBytes, keep_alive_dscp(packets));
    const Outcome higher = probe(a_few_for_each_port(packets.has_small_class() ? small.marked : std::vector<Path>()),
                                 kSmallPacketBytes, packets.small_dscp);
    working.insert(working.end(), small.echoed.begin(), small.echoed.end());
    report_.ways = working.size() + small.silent.size();
    if (!lossy_.empty()) {
      std::ranges::copy(lossy_, std::back_inserter(report_.faults));
      return {};  // which ways were silent is then a matter of chance
    }
    if (!small.silent.empty()) {
      explain_silence(small.silent, working);
      return {};  // the other ways may have arrived by wrong links, so they would put the blame on wrong parts
    }

    const auto blame_all = [&](const std::vector<Path>& bad, const std::vector<Path>& good, const char* kind,
                               const std::string& symptom) {
      name_receivers(blame_links(bad, good, kind, symptom), kind, symptom);
    };
    blame_all(small.unmarked, small.marked, "mark", "Reserved packets lose their mark");
    blame_all(lower.unmarked, lower.marked, "mark", "Keep-alives lose their mark");
    blame_all(higher.unmarked, higher.marked, "mark", "Packets of the small class lose their mark");
    blame_all(higher.silent, higher.marked, "mark", "Packets of the small class are lost");
    if (packets.has_small_class()) check_classes(small.echoed);
    // An answer that is marked for one host has lost its mark further on, which the ways between hosts show.
    for (const auto& [last, is_marked] : is_device_marked_) {
      if (is_marked) continue;
      const std::string& cable = plant_.part_id(part_of(last));
      report_.faults.push_back(
          {"mark",
           {id_of(plant_.from(last)), cable},
           fmt::format(
               "What {} sends reaches its hosts without the right mark. {} must set that on its port of link {}.",
               id_of(plant_.to(last)), id_of(plant_.from(last)), cable)});
    }
    std::vector<Path> roomy = large.marked;
    roomy.insert(roomy.end(), large.unmarked.begin(), large.unmarked.end());
    blame_all(large.silent, roomy, "mtu",
              fmt::format("Small packets pass, but those of {} bytes are lost", plant_.layout().packets.mtu));
    return small.marked;
  }

 private:
  struct Outcome {
    std::vector<Path> marked;
    std::vector<Path> unmarked;
    std::vector<Path> echoed;  // by a hosted device
    std::vector<Path> silent;
  };

  [[nodiscard]] const std::string& id_of(NodeIndex node) const { return plant_.nodes()[node].id; }

  // Nothing is sent to an address of a host until that host has said that it is its own.
  bool has_address(NodeIndex node, ResourceIndex link, std::uint32_t address) {
    if (plant_.is_hosted(node)) return true;
    if (const auto known = addresses_.find(address); known != addresses_.end()) return known->second;
    addresses_[address] = hosts_.has_address(node, address);
    if (addresses_[address]) return true;
    const std::string& cable = plant_.part_id(part_of(link));
    report_.faults.push_back(
        {"address",
         {id_of(node), cable},
         fmt::format("{} lacks its address {} on link {}.", id_of(node), ip_text(address), cable)});
    return false;
  }

  std::vector<Path> list_paths(std::span<const NodeIndex> nodes) {
    std::vector<Path> paths;
    for (const NodeIndex sender : nodes) {
      for (NodeIndex receiver = 0; receiver < plant_.nodes().size(); ++receiver) {
        const bool is_peer = std::ranges::count(nodes, receiver) > 0 && !hosts_.share_a_machine(sender, receiver);
        if (!is_peer && std::ranges::count(plant_.nodes()[receiver].hosts, sender) == 0) continue;
        for (const Way& way : ways_between(plant_, sender, receiver)) {
          if (way.first == way.last) continue;  // a device's own cable to its host passes no switch
          Path path{way, links_of(plant_, way), address_on(plant_, index_of_resource(way.first), way.tree).value_or(0),
                    address_on(plant_, index_of_resource(way.last), way.tree).value_or(0)};
          if (has_address(sender, way.first, path.from) && has_address(receiver, way.last, path.to))
            paths.push_back(std::move(path));
        }
      }
    }
    return paths;
  }

  // Sends one packet along each path, and up to two more if it is lost.
  Outcome probe(const std::vector<Path>& paths, std::int32_t ip_bytes, std::int32_t dscp) {
    constexpr int kAttempts = 3;
    constexpr Micros kRound = 500 * kMillisecond;
    const Micros packet_us = time_for_a_packet(plant_, paths, ip_bytes, kGentleShare);
    Outcome outcome{.silent = paths};
    std::size_t lost_at_first = 0;
    for (int attempt = 0; attempt < kAttempts; ++attempt) {
      const std::vector<Path> open = std::exchange(outcome.silent, {});
      for (std::span rest = open; !rest.empty();) {
        const auto count = std::clamp<Micros>(kRound / packet_us, 1, std::ssize(rest));
        probe_once(rest.first(count), ip_bytes, dscp, std::min(count * packet_us, kRound), outcome);
        rest = rest.subspan(count);
      }
      if (attempt == 0) lost_at_first = outcome.silent.size();
    }
    if (outcome.silent.size() < lost_at_first && lossy_.empty())
      lossy_ = find_lossy_links(plant_, a_few_for_each_port(paths), ip_bytes, kGentleShare, hosts_);
    return outcome;
  }

  void probe_once(std::span<const Path> paths, std::int32_t ip_bytes, std::int32_t dscp, Micros spread,
                  Outcome& outcome) {
    std::vector<Hosts::Sending> sendings;
    for (const Path& path : paths) {
      const auto kind = plant_.is_hosted(plant_.to(path.way.last)) ? Flow::Kind::ping : Flow::Kind::even;
      // A device would copy the mark of a ping into its answer.
      sendings.push_back({plant_.from(path.way.first),
                          {0, kind, kind == Flow::Kind::ping ? keep_alive_dscp(plant_.layout().packets) : dscp,
                           path.from, path.to, ip_bytes, 1, spread * 1'000}});
    }
    const std::vector<Count> counts = hosts_.play(sendings, kLongestRound);
    for (std::size_t i = 0; i < paths.size(); ++i) {
      const bool is_ping = sendings[i].flow.kind == Flow::Kind::ping;
      if (is_ping && counts[i].sent == 0) {
        report_.unchecked.push_back(
            {"path",
             {id_of(sendings[i].sender), id_of(plant_.to(paths[i].way.last))},
             fmt::format("The way {}: only root may send the ping.", way_text(plant_, paths[i].way))});
      } else if (counts[i].heard == 0) {
        outcome.silent.push_back(paths[i]);
      } else if (is_ping) {
        outcome.echoed.push_back(paths[i]);
        is_device_marked_[paths[i].way.last] |= counts[i].heard_with_mark > 0;
      } else {
        (counts[i].heard_with_mark > 0 ? outcome.marked : outcome.unmarked).push_back(paths[i]);
      }
    }
  }

  // The answer to a ping has the keep-alives' mark, so only one to a knock shows the class that a device's port sets.
  void check_classes(const std::vector<Path>& to_devices) {
    constexpr std::size_t kKnocksInARound = 100;
    constexpr int kAttempts = 3;
    std::map<ResourceIndex, Count> answers;  // by the link that leads to the device
    for (int attempt = 0; attempt < kAttempts; ++attempt) {
      std::vector<const Path*> open;
      for (const Path& path : to_devices) {
        if (answers[path.way.last].heard_with_mark == 0) open.push_back(&path);
      }
      for (std::span rest = open; !rest.empty(); rest = rest.subspan(std::min(rest.size(), kKnocksInARound))) {
        std::vector<Hosts::Sending> sendings;
        for (const Path* path : rest.first(std::min(rest.size(), kKnocksInARound))) {
          const QueueClass queue = class_of(plant_.nodes()[plant_.to(path->way.last)]);
          sendings.push_back({plant_.from(path->way.first),
                              {0, Flow::Kind::knock, plant_.layout().packets.dscp_of(queue), path->from, path->to,
                               kSmallPacketBytes, 1}});
        }
        for (std::size_t i = 0; const Count& count : hosts_.play(sendings, kLongestRound)) {
          Count& sum = answers[rest[i++]->way.last];
          sum.heard += count.heard;
          sum.heard_with_mark += count.heard_with_mark;
        }
      }
    }
    for (const auto& [last, sum] : answers) {
      const std::string& cable = plant_.part_id(part_of(last));
      if (sum.heard == 0) {
        report_.unchecked.push_back(
            {"mark",
             {id_of(plant_.from(last)), cable},
             fmt::format("The class of {}: it does not answer at TCP port {}.", id_of(plant_.to(last)), kKnockPort)});
      } else if (sum.heard_with_mark == 0) {
        is_device_marked_[last] = false;
      }
    }
  }

  void explain_silence(const std::vector<Path>& silent, const std::vector<Path>& working) {
    const std::vector<Finding> mistakes = mistakes_that_explain(plant_, silent, working);
    if (mistakes.empty()) {
      const std::string symptom = "Packets are lost";
      return name_receivers(blame_links(silent, working, "cabling", symptom), "path", symptom);
    }
    Finding& fault = report_.faults.emplace_back(any_of(mistakes));
    fault.message = fmt::format("{} of {} ways are silent, exactly as if {}.", silent.size(),
                                silent.size() + working.size(), fault.message);
    if (working.empty()) fault.message += " Since no way works, see first whether every switch and host is set up.";
  }

  // Names few links that only bad paths take, and that together lie on as many of them as can be. Returns the rest.
  std::vector<Path> blame_links(std::vector<Path> bad, const std::vector<Path>& good, const char* kind,
                                const std::string& symptom) {
    std::set<ResourceIndex> cleared;
    for (const Path& path : good) std::ranges::copy(links_needed(plant_, path), std::inserter(cleared, cleared.end()));
    for (;;) {
      std::map<ResourceIndex, std::set<Way>> suspects;
      for (const Path& path : bad) {
        for (const ResourceIndex link : links_needed(plant_, path)) {
          if (!cleared.contains(link)) suspects[link].insert(path.way);
        }
      }
      if (suspects.empty()) return bad;
      const std::set<Way>& most =
          std::ranges::max_element(suspects, {}, [](const auto& suspect) { return suspect.second.size(); })->second;
      std::vector<Finding> places;
      for (const auto& [link, ways] : suspects) {
        if (ways == most) places.push_back(entrance_of(plant_, link, kind));
      }
      Finding& fault = report_.faults.emplace_back(any_of(places));
      fault.message = fmt::format("{} {}.", symptom, fault.message);
      std::erase_if(bad, [&](const Path& path) { return most.contains(path.way); });
    }
  }

  // For bad paths whose links all carry good ones too. A switch's settings for one address or tree must be wrong.
  void name_receivers(const std::vector<Path>& bad, const char* kind, const std::string& symptom) {
    std::map<std::uint32_t, const Path*> shortest;
    for (const Path& path : bad) {
      const Path*& best = shortest[path.to];
      if (best == nullptr || path.links.size() < best->links.size()) best = &path;
    }
    for (const auto& [address, path] : shortest) {
      std::vector<std::string> switches;
      for (const ResourceIndex link : std::span(path->links).subspan(1)) switches.push_back(id_of(plant_.from(link)));
      report_.faults.push_back(
          {kind, switches,
           fmt::format("{} {}, though its links carry other ways. Compare the settings for {} in {}.", symptom,
                       way_text(plant_, path->way), ip_text(address), fmt::join(switches, ", "))});
    }
  }

  const Plant& plant_;
  Hosts& hosts_;
  Report& report_;
  std::vector<Finding> lossy_;                      // sought once a packet has arrived only at a later attempt
  std::map<std::uint32_t, bool> addresses_;         // whether its host has it
  std::map<ResourceIndex, bool> is_device_marked_;  // by the link that leads to it
};

}  // namespace

std::vector<Path> check_paths(const Plant& plant, std::span<const NodeIndex> nodes, Hosts& hosts, Report& report) {
  return PathCheck(plant, hosts, report).run(nodes);
}

std::string way_text(const Plant& plant, const Way& way) {
  return fmt::format("from {} to {} on tree {}", plant.nodes()[plant.from(way.first)].id,
                     plant.nodes()[plant.to(way.last)].id, way.tree);
}

}  // namespace hollowmere::commissioning
