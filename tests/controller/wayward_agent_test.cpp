// An agent that says what it should not harms no controller, and speaks for no other agent's nodes.

#include <gmock/gmock.h>
#include <random>

#include "controller/lone_controller.h"

namespace hollowmere::controller {
namespace {

using namespace hollowmere::testing;
using namespace protocol;
using ::testing::ElementsAre;
using ::testing::Field;

class WaywardAgent : public ::testing::Test, public LoneController {};

TEST_F(WaywardAgent, N1640AnIndexThatWouldWrapAroundEndsOnlyItsSession) {
  join(1, "edge-a");
  say(1, Heartbeat{1, 1, {{kEdgeA}, {{1U << 31, kEdgeA}}}});
  EXPECT_EQ(answer_to(ReadRevision{}).refusal, nullptr);
  EXPECT_THAT(closed, ElementsAre(1));
}

TEST_F(WaywardAgent, N1650AnOverlongAddressStaysOutOfTheLedger) {
  greet(1, "edge-a", std::string(1'000, 'x'));
  say(1, Subscribe{1});
  pass(20 * kMillisecond);
  EXPECT_EQ(ledger().tables().addresses[kEdgeA].size(), 0);
  EXPECT_THAT(closed, ElementsAre(1));
}

TEST_F(WaywardAgent, N1648AShortMessageThatWouldDecodeToFarMoreIsNotRead) {
  join(1, "edge-a");
  std::string empty_rows;
  for (int row = 0; row < 2'000'000; ++row) empty_rows.append("\x12\x00", 2);
  core.on_agent(1, encode(ToController(Tallies{}).index()) + encode(empty_rows), now);
  pass(kMillisecond);
  EXPECT_THAT(closed, ElementsAre(1));
}

TEST_F(WaywardAgent, N1651OnlyASinksOwnAgentTellsTheAgesOfItsPictures) {
  join(1, "edge-a");
  join(2, "sw");
  Ages ages{"c", kPlc, 40'000};
  ages.recent.add(100);
  const auto count_after_report_of = [&](SessionId session) {
    say(session, Timings{.ages = {ages}});
    std::size_t count = 0;
    for (const TimingsPtr& timings : answer_to(ReadCluster{}).cluster->timings) count += timings->ages.size();
    return count;
  };
  EXPECT_EQ(count_after_report_of(1), 0);
  EXPECT_EQ(count_after_report_of(2), 1);
}

TEST_F(WaywardAgent, N1651AnAgentTellsOnlyOfMissesAndDropsAtItsOwnNodes) {
  join(1, "edge-a");
  join(2, "sw");
  greet(3, "edge-b", "at sw");
  const RequestId read = ask(ReadMisses{"c"});
  pass(10 * kMillisecond);
  const Misses misses{read,
                      {{.sink = kPlc}},
                      {{.witness = kEdgeA},
                       {.witness = kSwitch},
                       {.mishap = Mishap::stage, .hop = {kEdgeB, kEdgeB}, .witness = kEdgeA}}};
  for (const SessionId session : {3, 1, 2}) say(session, misses);
  pass(10 * kMillisecond);
  const auto& answers = replies.at(read).testimony->answers;
  EXPECT_EQ(answers.at("at edge-a").missed.size(), 0);
  EXPECT_THAT(answers.at("at edge-a").drops, ElementsAre(Field(&Drop::witness, kEdgeA)));
  EXPECT_EQ(answers.at("at sw").missed.size(), 1);
  EXPECT_THAT(answers.at("at sw").drops, ElementsAre(Field(&Drop::witness, kSwitch)));
}

TEST(AgentWithAnUnknownNode, N1793StartsOnlyIfARestoreMayHaveTakenThatNodeAway) {
  for (const std::uint64_t epoch : {1, 2}) {
    LoneController lone(ledger::genesis(small_plant(), epoch, true));
    lone.say(1, Hello{kVersion, {"edge-a", "edge-later"}, "here", 1, kSupportedFeatureVersion});
    lone.say(1, Subscribe{1});
    lone.pass(20 * kMillisecond);
    EXPECT_EQ(lone.closed.contains(1), epoch == 1);
    EXPECT_EQ(lone.ledger().tables().addresses[kEdgeA], epoch == 1 ? "" : "here");
  }
}

TEST(PlantTimeVote, N1645AnAgentHasOneVoteHoweverManySessionsItOpens) {
  constexpr Micros kTrue = 100 * kSecond;
  ledger::Ledger before(ledger::genesis(small_plant(), 1, true));
  before.advance(90 * kSecond);
  for (const NodeIndex node : {kSwitch, kEdgeA, kEdgeB})
    before.apply({ledger::Register{{node}, "at " + before.plant().nodes()[node].id}});
  // A registered node, one that has never had an agent, and one that the plant lacks.
  for (const std::string claimed : {"edge-b", "edge-c", "elsewhere"}) {
    LoneController lone(before.tables());
    lone.greet(1, "sw", "at sw");
    lone.greet(2, "edge-a", "at edge-a");
    for (SessionId session = 3; session <= 10; ++session) lone.greet(session, claimed, std::to_string(session));
    for (int beat = 0; beat < 100; ++beat) {
      for (SessionId session = 10; session >= 1; --session)
        lone.say(session, Heartbeat{lone.now, lone.now + kTrue + (session > 2 ? 86'400 * kSecond : 0)});
      lone.pass(30 * kMillisecond);
    }
    const Micros asked = lone.now;
    EXPECT_EQ(lone.answer_to(ReadCluster{}).cluster->plant_us, asked + kTrue) << claimed;
  }
}

// Fills every field of a message: mostly with what the small plant has, and otherwise with the edges of its type.
class Extremes {
 public:
  explicit Extremes(std::uint64_t seed) : random_(seed) {}

  template <class T>
  void fill(T& value) {
    if constexpr (std::is_same_v<T, bool>) {
      value = random_() % 2 == 0;
    } else if constexpr (codec::Integer<T>) {
      value = static_cast<T>(number());
    } else if constexpr (std::is_same_v<T, double>) {
      value = one_of<double>({1, 0, -1, 1e300, std::numeric_limits<double>::quiet_NaN()});
    } else if constexpr (codec::Text<T>) {
      value = one_of<std::string>({"c", "c", "sw", "edge-a", "", "\xff", std::string(5'000, 'x')});
    } else if constexpr (codec::Sequence<T>) {
      value.resize(random_() % 4);
      for (auto& item : value) fill(item);
    } else if constexpr (codec::kIs<T, std::optional>) {
      if (random_() % 3 != 0) fill(value.emplace());
    } else if constexpr (codec::Packed<T>) {
      boost::pfr::for_each_field(value, [this](auto& field) { this->fill(field); });
    } else if constexpr (codec::Tagged<T>) {
      std::apply([&](const auto&... tag) { (fill(value.*tag.member), ...); }, codec::kTags<T>);
    }
  }

 private:
  template <class T>
  T one_of(std::initializer_list<T> all) {
    return all.begin()[random_() % all.size()];
  }

  std::uint64_t number() {
    if (random_() % 4 != 0) return random_() % 6;
    return one_of<std::uint64_t>({0, 1 << 8, 1 << 20, 1 << 30, 1U << 31, 3U << 30, 1ULL << 62, 1ULL << 63}) - 3 +
           random_() % 9;
  }

  std::mt19937_64 random_;
};

template <class Message>
void expect_to_bear_extremes(std::uint64_t seed) {
  SCOPED_TRACE(fmt::format("kind {}, seed {}", ToController(Message()).index(), seed));
  Extremes extremes(seed);
  LoneController lone;
  ASSERT_EQ(lone.answer_to(Write{{ledger::Decide{{ledger::Put{share(chain_spec("c"))}}}}}).refusal, nullptr);
  SessionId session = 0;
  for (int count = 0; count < 40; ++count) {
    if constexpr (std::is_same_v<Message, Hello>) {
      lone.say(session++, Subscribe{1});
    } else if (session == 0 || lone.closed.contains(session)) {
      lone.join(++session, seed % 2 == 0 ? "sw" : "edge-a");
    }
    Message message;
    extremes.fill(message);
    lone.say(session, message);
    lone.pass(2 * kMillisecond);
  }
  EXPECT_EQ(lone.answer_to(ReadChain{"c"}).refusal, nullptr);
  EXPECT_LT(lone.ledger().tables().time_us, lone.now);
  lone.ledger().tables().addresses.for_each([](const std::string& address) { EXPECT_LE(address.size(), 256); });
}

TEST(ExtremeFields, OfEachKindOfMessageLeaveTheControllerServing) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    [seed]<class... Message>(const std::variant<Message...>& /*only_for_its_type*/) {
      (expect_to_bear_extremes<Message>(seed), ...);
    }(ToController());
  }
}

}  // namespace
}  // namespace hollowmere::controller
