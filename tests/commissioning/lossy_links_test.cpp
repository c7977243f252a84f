// `check-network` on a network that is sound but for one cable, which loses packets at random.

#include <gmock/gmock.h>
#include <random>

#include "commissioning/check.h"
#include "format/read.h"

namespace hollowmere::commissioning {
namespace {

// Its ports serve by strict priority, and have the queues that the plant declares.
class LossyNetwork : public Hosts {
 public:
  LossyNetwork(const Plant& plant, LinkIndex cable, std::uint32_t percent)
      : plant_(plant), cable_(cable), percent_(percent) {}

  [[nodiscard]] bool share_a_machine(NodeIndex one, NodeIndex other) const override { return one == other; }
  bool has_address(NodeIndex /*node*/, std::uint32_t /*address*/) override { return true; }

  std::vector<Count> play(std::span<const Sending> sendings, Micros limit) override {
    std::map<std::int32_t, double, std::greater<>> offered;  // packets, by class
    std::vector<Count> counts;
    for (const auto& [sender, flow] : sendings) {
      const std::int64_t sent = std::clamp<std::int64_t>((limit - kCalmStart) * 1'000 / flow.gap_ns, 1, flow.packets);
      counts.push_back({.sent = sent, .round_us = limit});
      offered[rank_of(flow)] += static_cast<double>(sent);
    }
    std::map<std::int32_t, double> passing;  // the share, by class
    const double mbps = flooded ? plant_.links()[index_of_resource(*flooded)].mbps : 1e9;
    double room = static_cast<double>(limit - kCalmStart) * mbps / (8 * (plant_.layout().packets.mtu + 42));
    for (const auto& [rank, packets] : offered) {
      passing[rank] = std::min(1.0, room / packets);
      room -= passing[rank] * packets;
    }
    for (std::size_t i = 0; i < counts.size(); ++i) {
      const double share = passing[rank_of(sendings[i].flow)];
      const bool is_at_risk = crosses_cable(sendings[i]);
      for (auto left = std::llround(share * static_cast<double>(counts[i].sent)); left > 0; --left)
        counts[i].heard += is_at_risk && draw_() % 100 < percent_ ? 0 : 1;
      counts[i].heard_with_mark = counts[i].heard;
      if (share < 1) counts[i].queued_ns = 20'000'000;
    }
    return counts;
  }

  std::optional<ResourceIndex> flooded;

 private:
  [[nodiscard]] std::int32_t rank_of(const Flow& flow) const {
    return flow.dscp == plant_.layout().packets.dscp ? INT32_MAX : flow.dscp;
  }
  [[nodiscard]] bool crosses_cable(const Sending& sending) const {
    for (NodeIndex receiver = 0; receiver < plant_.nodes().size(); ++receiver) {
      if (receiver == sending.sender || plant_.is_passive(receiver)) continue;
      for (const Way& way : ways_between(plant_, sending.sender, receiver)) {
        if (address_on(plant_, index_of_resource(way.first), way.tree) == sending.flow.from &&
            address_on(plant_, index_of_resource(way.last), way.tree) == sending.flow.to)
          return std::ranges::count(links_of(plant_, way), link_part(cable_), part_of) > 0;
      }
    }
    return false;
  }

  const Plant& plant_;
  LinkIndex cable_;
  std::uint32_t percent_;
  std::mt19937 draw_{1};
};

// As the command does it.
std::vector<Finding> faults_with_flood(const Plant& plant, LinkIndex cable, std::uint32_t percent) {
  LossyNetwork network(plant, cable, percent);
  std::vector<NodeIndex> hosts;
  for (NodeIndex node = 0; node < plant.nodes().size(); ++node) {
    if (!plant.is_passive(node) && !plant.is_hosted(node)) hosts.push_back(node);
  }
  Report report;
  const std::vector<Path> paths = check_paths(plant, hosts, network, report);
  if (!report.faults.empty()) return report.faults;
  for (NodeIndex node = 0; node < plant.nodes().size(); ++node) {
    for (const Plant::Port& port : plant.ports(node)) {
      network.flooded = port.out;
      if (!plant.is_hosted(node)) check_port(plant, port.out, paths, network, report);
    }
  }
  network.flooded.reset();
  rule_out_lossy_links(plant, paths, network, report);
  EXPECT_THAT(report.ports, testing::Not(testing::IsEmpty()));
  return report.faults;
}

class LossyCable : public testing::Test {
 protected:
  void expect_named_alone(LinkIndex cable, std::uint32_t percent) const {
    const std::string& id = plant->links()[cable].id;
    const std::vector<Finding> faults = faults_with_flood(*plant, cable, percent);
    EXPECT_FALSE(faults.empty()) << id << " at " << percent;
    for (const Finding& fault : faults) {
      const bool has_lost_all_pings = leads_to_a_device(cable) && fault.parts == std::vector{id};
      EXPECT_TRUE((fault.kind == "loss" || has_lost_all_pings) && std::ranges::count(fault.parts, id) > 0)
          << id << " at " << percent << ": " << fault.message;
    }
  }
  [[nodiscard]] bool leads_to_a_device(LinkIndex cable) const {
    return plant->is_hosted(plant->links()[cable].a) || plant->is_hosted(plant->links()[cable].b);
  }

  PlantPtr plant = format::load_plant(HOLLOWMERE_SOURCE_DIR "/tests/commissioning/ring.yaml");
};

TEST_F(LossyCable, ItIsNamedAndNothingElse) {
  for (LinkIndex cable = 0; cable < plant->links().size(); ++cable) {
    for (const std::uint32_t percent : {6, 20, 70}) {
      // A device gets so few pings that a small loss need not show.
      if (percent > 50 || !leads_to_a_device(cable)) expect_named_alone(cable, percent);
    }
  }
}

TEST_F(LossyCable, WithNoLossNothingIsBlamed) { EXPECT_TRUE(faults_with_flood(*plant, 0, 0).empty()); }

}  // namespace
}  // namespace hollowmere::commissioning
