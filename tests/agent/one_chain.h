#pragma once

// One attached chain, and the faults that its changes meet.

#include "changes.h"

namespace hollowmere::agent {

class OneChain : public Changes {
 protected:
  using Changes::Changes;

  void begin() {
    ASSERT_TRUE(put(spec));
    run(2 * kSecond);
    ASSERT_EQ(ledger.find("c")->state, State::running);
    ASSERT_TRUE(all_are_good());
  }
  // The second camera is the PLC, which is in another agent than the first and the sink.
  void add_camera(int min_inputs) {
    spec.sink = kCam;
    spec.other_sources = {{kPlc, 500}};
    spec.stages[0].min_inputs = min_inputs;
  }
  Micros set_timed_upgrade() {
    const Micros at_us = (rig.plant_time() / kSecond + 3) * kSecond;
    spec.stages[0].program = "v2";
    put_at(spec, at_us);
    run(200 * kMs);
    return at_us;
  }
  // The node's agent loses its controllers just before it would hear the instant of the switch.
  void put_and_cut_off(NodeIndex node) {
    ASSERT_TRUE(put(spec));
    before_news = [this, node] {
      if (has_named_instant()) rig.fault(node, {Fault::Kind::cut});
    };
    run(150 * kMs);
    ASSERT_TRUE(has_named_instant());
    before_news = [] {};
  }
  // Of a change, or of the chain's first start.
  [[nodiscard]] bool has_named_instant() const {
    return std::ranges::none_of(ledger.find("c")->grants, &Holding::is_held);
  }
  void lose_all_frames_for(Micros duration) {
    const auto delays = std::exchange(carriers.delays, [](const Carriers::Sent&) { return std::vector<Micros>(); });
    run(duration);
    carriers.delays = delays;
  }
  [[nodiscard]] bool all_are_good() const { return std::ranges::all_of(heard("c"), &Carriers::Heard::is_intact); }
  // By its own name, but for those still on their way.
  [[nodiscard]] bool each_frame_is_told() const {
    return std::ranges::all_of(sent("c"), [&](Micros instance_us) {
      return instance_us > rig.plant_time() - 12 * kPeriod ||
             std::ranges::count(carriers.heard, instance_us, &Carriers::Heard::instance_us) == 1;
    });
  }

  Spec spec = spec_of("c");
};

}  // namespace hollowmere::agent
