#include "commissioning/paths.h"

#include <fmt/format.h>
#include <algorithm>
#include <map>

#include "model/frames.h"

namespace hollowmere::commissioning {

std::vector<Path> a_few_for_each_port(std::span<const Path> paths) {
  constexpr int kEnough = 8;
  std::map<ResourceIndex, int> uses;
  std::vector<Path> chosen;
  for (const Path& path : paths) {
    if (std::ranges::all_of(path.links, [&](ResourceIndex link) { return uses[link] >= kEnough; })) continue;
    for (const ResourceIndex link : path.links) ++uses[link];
    chosen.push_back(path);
  }
  return chosen;
}

std::vector<ResourceIndex> links_needed(const Plant& plant, const Path& path) {
  std::vector<ResourceIndex> links(path.links.begin(), path.links.end());
  if (!plant.is_hosted(plant.to(path.way.last))) return links;
  for (const ResourceIndex link : path.links) links.push_back(opposite(link));
  return links;
}

Micros time_for_a_packet(const Plant& plant, std::span<const Path> paths, std::int32_t ip_bytes, double share) {
  Micros packet_us = 1;
  for (const Path& path : paths) {
    for (const ResourceIndex link : path.links) {
      const double mbps = share * plant.links()[index_of_resource(link)].mbps;
      packet_us = std::max(packet_us, static_cast<Micros>(static_cast<double>(8 * (ip_bytes + kFrameOverhead)) / mbps));
    }
  }
  return packet_us;
}

Finding entrance_of(const Plant& plant, ResourceIndex link, const char* kind) {
  const std::string& cable = plant.part_id(part_of(link));
  const std::string& end = plant.nodes()[plant.to(link)].id;
  return {kind, {end, cable}, fmt::format("where link {} enters {}", cable, end)};
}

Finding any_of(std::span<const Finding> findings) {
  constexpr std::size_t kMostShown = 4;
  Finding all{findings.front().kind};
  for (const Finding& finding : findings.first(std::min(findings.size(), kMostShown))) {
    all.message += (all.message.empty() ? "" : ", or ") + finding.message;
    for (const std::string& part : finding.parts) {
      if (std::ranges::count(all.parts, part) == 0) all.parts.push_back(part);
    }
  }
  if (findings.size() > kMostShown) all.message += fmt::format(", or any of {} more", findings.size() - kMostShown);
  return all;
}

}  // namespace hollowmere::commissioning
