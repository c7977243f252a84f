#pragma once

#include <gmock/gmock.h>

#include "model/hosted.h"
#include "simulation/script.h"

namespace hollowmere::simulation {

// The switches are passive, and the first cell's PLC has the first two edge nodes as hosts. Each edge node has "m".
class TwoHosts : public Script {
 public:
  using Kind = Breakdowns::Kind;
  using Frames = std::vector<Programs::Frame>;

  // The camera has the same two, or else the third alone.
  explicit TwoHosts(bool camera_too, std::optional<std::int32_t> period_us = {})
      : Script(1, [camera_too, period_us](Layout& layout) {
          if (period_us) layout.timing.hyperperiod_us = *period_us;
          for (Node& node : layout.nodes) {
            node.passive = node.kind == NodeKind::network_switch;
            node.buffer_bytes = node.passive ? 2'000'000 : 0;
          }
          layout.nodes[plc_of(0)].hosts = {edge_of(0), edge_of(1)};
          layout.nodes[camera_of(0)].hosts = camera_too ? layout.nodes[plc_of(0)].hosts : std::vector{edge_of(2)};
        }) {
    for (const NodeIndex cell : {0, 1, 2}) start_model("m", edge_of(cell));
    spec.deadline_us = 150'000;
    if (period_us) spec.period_us = *period_us;
  }

  void start() {
    admit(spec);
    run(500 * kMillisecond);
    former = plcs_host();
  }
  void set_mode(NodeIndex node, Mode mode) { ask(controller::Write{{ledger::SetMode{{node_part(node)}, mode}}}); }
  void cut_cable(NodeIndex node) { breakdowns.inflict(Kind::silence_link, node, plant->ports(node).front().link); }

  [[nodiscard]] NodeIndex plcs_host() const { return sink_host(*plant, *status("c")->grants.front().grant, plc_of(0)); }
  [[nodiscard]] NodeIndex spare() const { return edge_of(former == edge_of(0) ? 1 : 0); }
  [[nodiscard]] const Frames& sent() const { return agents.programs.log_of("c").sent; }
  [[nodiscard]] Frames heard() const {
    Frames frames = agents.programs.log_of("c").heard;
    std::erase_if(frames, [&](const Programs::Frame& frame) { return frame.node != plant->nodes()[plc_of(0)].id; });
    return frames;
  }
  // From each frame's cycle to the next one's, where that is not 1.
  [[nodiscard]] std::vector<std::int64_t> jumps_in(const Frames& frames) const {
    std::vector<std::int64_t> jumps;
    for (std::size_t next = 1; next < frames.size(); ++next)
      jumps.push_back(frames[next].instance_us / spec.period_us - frames[next - 1].instance_us / spec.period_us);
    std::erase(jumps, 1);
    return jumps;
  }
  void expect_each_cycle_once() const {
    EXPECT_THAT(jumps_in(heard()), ::testing::IsEmpty());
    expect_no_cycle_twice();
  }
  void expect_no_cycle_twice() const {
    EXPECT_THAT(jumps_in(heard()), ::testing::Each(::testing::Gt(1)));
    EXPECT_THAT(jumps_in(sent()), ::testing::Each(::testing::Gt(1)));
    EXPECT_EQ(heard().back().cause, attachment::Cause::none);
  }

  Spec spec = line("c", "m");
  NodeIndex former = 0;  // the PLC's first host
};

}  // namespace hollowmere::simulation
