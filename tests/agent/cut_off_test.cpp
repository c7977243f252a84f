// An agent that no controller reaches misses what is decided meanwhile.

#include <gmock/gmock.h>
#include <array>
#include <set>

#include "base/codec.h"
#include "model/timers.h"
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

// How often each report has been sent to a neighbour, and to a controller.
class Copies {
 public:
  using Counts = std::map<std::tuple<NodeIndex, LinkIndex, Micros>, int>;

  explicit Copies(Rig& rig) : rig_(rig) {
    rig.after_poll = [this](const Rig::Process& /*sender*/, const Output& output) {
      for (const Datagram& datagram : output.datagrams) count(datagram);
    };
    for (const NodeIndex node : kAgents) rig.at(node).relayed.clear();
  }

  [[nodiscard]] Counts to_controllers() const {
    Counts counts;
    for (const NodeIndex node : kAgents) {
      for (const auto& report : rig_.at(node).relayed) ++counts[{report.witness, report.link, report.at_us}];
    }
    return counts;
  }

  Counts to_neighbours;

 private:
  static constexpr std::array kAgents{kSw1, kEdge1, kEdge2, kSw2};

  void count(const Datagram& datagram) {
    Decoder decoder(datagram.bytes);
    for (std::ignore = decoder.get<protocol::Header>(); !decoder.done();) {
      const auto record = decoder.get<protocol::Record>();
      if (const auto* relay = std::get_if<protocol::Relay>(&record))
        ++to_neighbours[{relay->report.witness, relay->report.link, relay->report.at_us}];
    }
  }

  Rig& rig_;
};

auto each_comes(int times) { return ::testing::Each(::testing::Pair(::testing::_, times)); }

TEST(CutOffAgent, TellsOfEachSilenceOnceThoughItHasManyLinksAndNeighbours) {
  std::vector<Link> parallel(40, Rig().plant().links()[1]);
  Fault cuts{Fault::Kind::silence, {}, {"l1"}};
  for (std::size_t index = 0; index < parallel.size(); ++index) {
    parallel[index].id = "p" + std::to_string(index);
    if (index < 5 || index >= 35) cuts.links.push_back(parallel[index].id);
  }
  Rig rig(false, 1, {}, 2, 2 * kPeriod, parallel);
  rig.run(kSecond);
  const Copies copies(rig);
  rig.fault(kSw1, {Fault::Kind::cut});
  rig.fault(kSw1, cuts);
  rig.run(kSecond);
  std::set<LinkIndex> told;
  for (const auto& [report, count] : copies.to_controllers()) told.insert(std::get<1>(report));
  EXPECT_EQ(told.size(), cuts.links.size());
  EXPECT_THAT(copies.to_neighbours, each_comes(1));
  EXPECT_THAT(copies.to_controllers(), each_comes(1));
}

// The rig's controllers stop answering, so each agent finds that out at a heartbeat of its own.
TEST(CutOffAgent, ItsWordComesRoundByOthersThatWereCutOffWithIt) {
  for (Micros phase = 0; phase < 100 * kMillisecond; phase += 10 * kMillisecond) {
    Rig rig;
    rig.run(kSecond + phase);
    rig.answers = [](auto, const protocol::Hello& hello) { return hello.nodes.front() == "sw2"; };
    rig.fault(kEdge1, {Fault::Kind::silence, {}, {"l2"}});
    rig.run(2 * micros(timers::kHeartbeatEvery));  // the leader misses no agent sooner while a witness is unheard
    EXPECT_THAT(rig.at(kSw2).relayed, ::testing::Contains(::testing::Field(&protocol::RelayedReport::witness, kEdge1)));
    const Copies copies(rig);
    rig.run(kSecond);
    EXPECT_GE(copies.to_controllers().size(), 10);
    EXPECT_THAT(copies.to_controllers(), each_comes(1));
  }
}

TEST(CutOffAgent, ThatHearsNoNeighbourStillTellsOneThatHadAController) {
  Rig rig;
  rig.run(kSecond);
  rig.fault(kEdge1, {Fault::Kind::cut});
  rig.copies = [&](const Datagram& datagram) { return datagram.to == Rig::address_of(rig.at(kEdge1)) ? 0 : 1; };
  const Copies copies(rig);
  rig.run(kSecond);
  EXPECT_GE(copies.to_controllers().size(), 10);
  EXPECT_THAT(copies.to_controllers(), each_comes(1));
}

TEST(CutOffAgent, N2260NothingIsRelayedWhileAllControllersAreLate) {
  Rig rig;
  rig.run(kSecond);
  rig.answers = [](auto, const auto&) { return false; };
  rig.run(kSecond);
  const Copies copies(rig);
  rig.fault(kEdge1, {Fault::Kind::silence, {}, {"l2"}});
  rig.run(kSecond);
  ASSERT_THAT(rig.silences(), ::testing::SizeIs(2));
  EXPECT_THAT(copies.to_neighbours, ::testing::IsEmpty());
  EXPECT_THAT(copies.to_controllers(), ::testing::IsEmpty());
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
  const auto& relayed = rig.at(rig.at(kEdge1).relayed.empty() ? kEdge2 : kEdge1).relayed;
  ASSERT_FALSE(relayed.empty());
  const protocol::RelayedReport& report = relayed.front();
  EXPECT_EQ(report.proof, proof_of(report, *key));
}

}  // namespace
}  // namespace hollowmere::agent
