// An agent that no controller reaches misses what is decided meanwhile.

#include <gmock/gmock.h>

#include "base/codec.h"
#include "protocol/relay_proof.h"
#include "works.h"

namespace hollowmere::agent {
namespace {

TEST(CutOffSource, GoesOnSharingSlotsWithAGrantThatAllOthersHaveLetGo) {
  Works works;
  works.admit(attached());
  works.start(attached({.id = 2}).install(0));
  works.rig.run(10 * kPeriod);
  works.rig.fault(kSw1, {Fault::Kind::cut});
  works.drain(1);
  works.rig.run(4 * kSecond);
  ASSERT_THAT(works.rig.at(kSw1).agent->grants(), ::testing::ElementsAre(1, 2));
  EXPECT_THAT(works.misses(), ::testing::IsEmpty());
}

TEST(CutOffSource, ReleasesOnceItHearsThatTheTrialIsOverWhichItMissed) {
  Works works;
  protocol::Install install = attached().install(works.rig.plant_time());
  install.holding.is_held = true;
  works.rig.send(install);
  works.rig.run(200 * kMillisecond);
  ASSERT_FALSE(works.rig.started.empty());
  ASSERT_TRUE(works.carriers.calls.empty());
  install.holding.is_held = false;
  install.holding.from_us = works.rig.plant_time() - 100 * kMillisecond;
  works.rig.send(install);
  works.rig.run(200 * kMillisecond);
  EXPECT_FALSE(works.carriers.calls.empty());
}

TEST(CutOffAgent, TellsANeighbourOfASilenceOverOnlyAFewOfTheLinksThatWork) {
  std::vector<Link> parallel(40, Rig().plant().links()[1]);
  Fault cuts{Fault::Kind::silence, {}, {"l1"}};
  for (std::size_t index = 0; index < parallel.size(); ++index) {
    parallel[index].id = "p" + std::to_string(index);
    if (index < 5 || index >= 35) cuts.links.push_back(parallel[index].id);
  }
  Rig rig(false, 1, {}, 2, 2 * kPeriod, parallel);
  std::map<std::pair<LinkIndex, Micros>, int> copies;
  rig.after_poll = [&](const Rig::Process& sender, const Output& output) {
    for (const Datagram& datagram : output.datagrams) {
      if (&sender != &rig.at(kSw1) || datagram.to != Rig::address_of(rig.at(kEdge1))) continue;
      Decoder decoder(datagram.bytes);
      for (std::ignore = decoder.get<protocol::Header>(); !decoder.done();) {
        const auto record = decoder.get<protocol::Record>();
        const auto* relay = std::get_if<protocol::Relay>(&record);
        if (relay != nullptr && relay->report.witness == kSw1) ++copies[{relay->report.link, relay->report.at_us}];
      }
    }
  };
  rig.run(kSecond);
  rig.fault(kSw1, {Fault::Kind::cut});
  rig.fault(kSw1, cuts);
  rig.run(kSecond);
  EXPECT_EQ(rig.at(kEdge1).links.relayed.size(), cuts.links.size());
  EXPECT_THAT(copies, ::testing::Each(::testing::Pair(::testing::_, 4)));
  EXPECT_GE(copies.size(), cuts.links.size());
}

TEST(CutOffAgent, U19ProvesItsRelayedReportsWithTheKeyThatItToldTheControllers) {
  Link spare = Rig().plant().links()[1];
  spare.id = "spare";
  Rig rig(false, 1, {}, 2, 2 * kPeriod, {spare});
  rig.run(kSecond);
  const std::optional<protocol::RelayKey> key = rig.at(kSw1).links.relay_key;
  ASSERT_TRUE(key.has_value());
  rig.fault(kSw1, {Fault::Kind::cut});
  rig.fault(kSw1, {Fault::Kind::silence, {}, {"l1"}});
  rig.run(kSecond);
  ASSERT_THAT(rig.at(kEdge1).links.relayed, ::testing::SizeIs(1));
  const protocol::RelayedReport& report = rig.at(kEdge1).links.relayed.front();
  EXPECT_EQ(report.proof, proof_of(report, *key));
}

}  // namespace
}  // namespace hollowmere::agent
