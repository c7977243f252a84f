// N1871, N1894, N1923: a sink's program must not act on a word after the next host's has acted on a later one.

#include "ends/sink_leases.h"

#include <gtest/gtest.h>

#include "model/timers.h"

namespace hollowmere::carrier {
namespace {

constexpr Micros kMs = kMillisecond;
constexpr Micros kCycle = 20 * kMs;
constexpr Micros kBegin = 100 * kSecond;
constexpr NodeIndex kPlc = 5;
constexpr NodeIndex kLonePlc = 6;

// Its program answers nothing.
class StalledSink final : public Host {
 public:
  std::map<Micros, Micros> leases;  // by name

 private:
  attachment::Buffer buffer_for(const attachment::Program& /*program*/, std::size_t /*size*/) override { return {}; }
  void call(const attachment::Program& /*program*/, attachment::Turn /*turn*/) override {}
  void deliver(const attachment::Program& /*sink*/, attachment::Result /*result*/) override {}
  bool renew_lease(const attachment::Program& /*sink*/, PlantTime from, HostTime lease) override {
    for (auto one = leases.lower_bound(micros(from)); one != leases.end(); ++one) one->second = micros(lease);
    return true;
  }
};

class SinkLease : public testing::Test {
 protected:
  SinkLease() {
    const protocol::Slice slice{.timing = {.cycle_us = kCycle, .slot_us = 1'000, .hyperperiod_us = kCycle},
                                .nodes = {{0, {.id = "edge", .kind = NodeKind::edge, .lanes = 1}},
                                          {kPlc, {.id = "plc", .kind = NodeKind::device, .hosts = {0, 1}}},
                                          {kLonePlc, {.id = "lone", .kind = NodeKind::device, .hosts = {0}}}}};
    fabric.configure(slice, {now, now});
    stints.note_time({now, now});
    stints.configure(slice);
    add_stint(0, kSecond);
    run(kCycle);
  }

  void add_stint(NodeIndex host, Micros from_us) {
    all.push_back({{kPlc}, host, from_us, all.empty() ? 0 : from_us});
    stints.set({"c", all, now});
  }
  void run(Micros time_us, bool has_controller = true) {
    for (const Micros end = now + time_us; now < end;) {
      now += kCycle;
      stints.note_time({now, now});
      if (has_controller) stints.note_informed({now});
      leases.poll({now, now});
    }
  }
  Micros tell(NodeIndex sink = kPlc) {
    sink_program.leases[now] = micros(leases.grant({"c", sink}, {}, now, {now, now}));
    return now;
  }
  [[nodiscard]] bool may_act(Micros name_us) const { return now <= sink_program.leases.at(name_us); }

  Micros now = kBegin;
  std::vector<Stint> all;
  dataplane::Fabric fabric{1};
  StalledSink sink_program;
  Stints stints{fabric, sink_program, 1};
  SinkLeases leases{sink_program, stints};
};

TEST_F(SinkLease, HasNoEndIfTheDeviceHasOneHost) { EXPECT_EQ(sink_program.leases.at(tell(kLonePlc)), kNever); }

TEST_F(SinkLease, LastsAsLongAsTheStint) {
  const Micros word = tell();
  run(5 * kSecond);
  add_stint(1, now + 100 * kMs);
  run(100 * kMs);
  EXPECT_TRUE(may_act(word));
  run(kCycle);
  EXPECT_FALSE(may_act(word));
}

TEST_F(SinkLease, EndsWhenItsHostFallsSilent) {
  const Micros word = tell();
  EXPECT_EQ(sink_program.leases.at(word), now + HostPact::kLease);
  run(HostPact::kLease + kCycle, false);
  EXPECT_FALSE(may_act(word));
}

TEST_F(SinkLease, DoesNotComeBackWithTheChain) {
  const Micros word = tell();
  add_stint(1, now + 100 * kMs);
  add_stint(0, now + 200 * kMs);
  run(200 * kMs);
  const Micros later = tell();
  run(kSecond);
  EXPECT_FALSE(may_act(word));
  EXPECT_TRUE(may_act(later));
}

TEST_F(SinkLease, N2580NoWordComesAfterItsStintUnlessTheNextHostWaits) {
  const Instance last(Cycles(Grant{.period_us = kCycle}), now);
  add_stint(1, now + kCycle);
  run(kCycle);
  EXPECT_TRUE(stints.serve("c", {kPlc}, last));
  run(kCycle);
  EXPECT_FALSE(stints.serve("c", {kPlc}, last));
}

TEST_F(SinkLease, LeavesAProgramThatKeepsUpTheLastWordOfAStint) {
  add_stint(1, now + 1);
  const Micros word = tell();
  run(2 * kCycle);
  EXPECT_TRUE(may_act(word));
}

}  // namespace
}  // namespace hollowmere::carrier
