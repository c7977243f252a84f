#include "commissioning/lossy_links.h"

#include <fmt/format.h>
#include <algorithm>
#include <cmath>
#include <map>

#include "commissioning/paths.h"

namespace hollowmere::commissioning {
namespace {

struct Losses {
  double sent = 0;
  double lost = 0;
  bool operator==(const Losses&) const = default;

  void add(const Losses& other) {
    sent += other.sent;
    lost += other.lost;
  }
  [[nodiscard]] double share() const { return lost / sent; }
  // The logarithm of the chance of these losses if all packets run the same risk, but for a constant.
  [[nodiscard]] double fit() const { return lost == 0 ? 0 : lost * std::log(share()); }
};

struct Sample {
  std::vector<ResourceIndex> links;
  Losses losses;
};

std::vector<Sample> take_samples(const Plant& plant, std::span<const Path> paths, std::int32_t ip_bytes, double share,
                                 Hosts& hosts) {
  constexpr std::int64_t kPackets = 100;
  constexpr std::size_t kPings = 20;  // a device may be slow to answer
  const Micros packet_us = time_for_a_packet(plant, paths, ip_bytes, share);
  std::vector<Sample> samples;
  while (!paths.empty()) {
    const auto count = std::clamp<Micros>(kLongestRound / 2 / (kPackets * packet_us), 1, std::ssize(paths));
    const std::int64_t gap_ns = count * packet_us * 1'000;
    std::vector<Hosts::Sending> sendings;
    std::vector<std::size_t> sample_of;  // by sending
    for (const Path& path : paths.first(count)) {
      const bool is_ping = plant.is_hosted(plant.to(path.way.last));
      const Flow flow{0,
                      is_ping ? Flow::Kind::ping : Flow::Kind::even,
                      plant.layout().packets.dscp,
                      path.from,
                      path.to,
                      ip_bytes,
                      is_ping ? 1 : kPackets,
                      gap_ns};
      sendings.insert(sendings.end(), is_ping ? kPings : 1, {plant.from(path.way.first), flow});
      sample_of.resize(sendings.size(), samples.size());
      samples.push_back({links_needed(plant, path)});
    }
    for (std::size_t sending = 0; const Count& one : hosts.play(sendings, kLongestRound)) {
      Losses& losses = samples[sample_of[sending++]].losses;
      if (!one.receiver_overflowed)
        losses.add({static_cast<double>(one.sent), static_cast<double>(one.sent - std::min(one.sent, one.heard))});
    }
    paths = paths.subspan(count);
  }
  std::erase_if(samples, [](const Sample& sample) { return sample.losses.lost == sample.losses.sent; });
  return samples;
}

// The link to blame is the one that best divides the paths that lose much from those that lose little.
std::vector<Finding> blame_losses(const Plant& plant, std::vector<Sample> samples) {
  constexpr double kFewestLost = 3;
  constexpr double kLeastShare = 0.01;
  std::vector<Finding> findings;
  for (;;) {
    Losses all;
    std::map<ResourceIndex, Losses> by_link;
    for (const Sample& sample : samples) {
      all.add(sample.losses);
      for (const ResourceIndex link : sample.links) by_link[link].add(sample.losses);
    }
    std::erase_if(by_link, [&](const auto& entry) { return entry.second.share() < all.share(); });
    if (by_link.empty()) return findings;
    const auto fit = [&](const auto& entry) {
      return entry.second.fit() + Losses{all.sent - entry.second.sent, all.lost - entry.second.lost}.fit();
    };
    const auto& worst = *std::ranges::max_element(by_link, {}, fit);
    if (worst.second.lost < kFewestLost || worst.second.share() < kLeastShare) return findings;
    std::vector<Finding> places;
    for (const auto& [link, losses] : by_link) {
      if (losses == worst.second) places.push_back(entrance_of(plant, link, "loss"));
    }
    Finding& finding = findings.emplace_back(any_of(places));
    finding.message = fmt::format("{:.0f}% of the packets are lost {}.", 100 * worst.second.share(), finding.message);
    std::erase_if(samples, [&](const Sample& sample) { return std::ranges::count(sample.links, worst.first) > 0; });
  }
}

}  // namespace

std::vector<Finding> find_lossy_links(const Plant& plant, std::span<const Path> paths, std::int32_t ip_bytes,
                                      double share, Hosts& hosts) {
  // A host that stalls can spoil a round, so a loss counts only if it shows twice.
  if (blame_losses(plant, take_samples(plant, paths, ip_bytes, share, hosts)).empty()) return {};
  return blame_losses(plant, take_samples(plant, paths, ip_bytes, share, hosts));
}

}  // namespace hollowmere::commissioning
