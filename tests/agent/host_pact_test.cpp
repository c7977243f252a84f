// N1110: two hosts of one device under every combination of a few cuts, delays and restarts.

#include "ends/host_pact.h"

#include <gtest/gtest.h>
#include <array>

#include "base/codec.h"
#include "ends/stints.h"

namespace hollowmere::carrier {
namespace {

constexpr Micros kMs = kMillisecond;
constexpr Micros kCycle = 20 * kMs;
constexpr Micros kBegin = 10 * kSecond;
constexpr Micros kRepair = kBegin + 2'600 * kMs;  // the ledger gives the device to host 1
constexpr Micros kEnd = kRepair + 2'200 * kMs;
constexpr NodeIndex kDevice = 9;

struct Cut {
  Micros from = kNever;
  Micros until = kNever;

  [[nodiscard]] bool holds(Micros now) const { return from <= now && now < until; }
};

constexpr std::array<Cut, 6> kCuts{{{},
                                    {kBegin + 100 * kMs},
                                    {kRepair - 500 * kMs, kRepair + 300 * kMs},
                                    {kRepair - 20 * kMs, kRepair + 1'500 * kMs},
                                    {kRepair + 20 * kMs},
                                    {kRepair + 280 * kMs}}};

struct Scene {
  std::array<Cut, 2> from_controller;  // by receiver
  std::array<Cut, 2> from_other_host;
  Micros lag = 0;                 // of host 0's controller
  Micros delay = 0;               // of each word
  Micros given_back_at = kNever;  // by the ledger
  Micros restart_at = kNever;     // of host 1
  Micros displaced_at = kNever;   // the chain awaits the repair from then on
  bool is_source = false;
  bool has_pact = true;
  std::size_t chains = 1;
};

class Pair {
 public:
  explicit Pair(const Scene& scene) : scene_(scene) {
    for (Micros now = kBegin; now < kEnd; now += kCycle) {
      if (now == scene.restart_at) hosts_[1].reset();
      for (const NodeIndex host : {0, 1}) run(host, now);
    }
  }

  [[nodiscard]] bool is_once_and_in_order() const {
    return std::ranges::adjacent_find(served, std::greater_equal()) == served.end();
  }

  std::vector<Micros> served;  // the cycles of the last chain

 private:
  [[nodiscard]] HostPact::Key key_of(std::size_t chain) const {
    return {std::to_string(chain), {kDevice, scene_.is_source}};
  }

  [[nodiscard]] protocol::SetStints ledger_at(std::size_t chain, Micros time, bool is_next) const {
    const auto [id, end] = key_of(chain);
    protocol::SetStints news{id, {{end, 0, kSecond}}, kSecond, 1};
    for (const Micros at : {kRepair, scene_.given_back_at}) {
      if (at > time) break;
      news.stints.push_back({end, static_cast<NodeIndex>(news.stints.size() % 2), at + 120 * kMs});
      news.at_us = at;
    }
    news.awaits_repair = scene_.displaced_at <= time && time < kRepair;
    news.is_next = is_next;
    return news;
  }

  void hear_controller(NodeIndex host, const HostPact::Moment& now) {
    std::optional<HostPact>& pact = hosts_[host];
    if (!pact) pact.emplace(2 * ++boots_).set_hosts({{kDevice, {{host}, {1 - host}}}}, now);
    for (std::size_t chain = 0; chain < scene_.chains; ++chain)
      pact->set(ledger_at(chain, now.plant - (host == 0 ? scene_.lag : 0),
                          !scene_.from_controller[host].holds(now.plant - kCycle)),
                now);
    pact->note_informed(now.local);
  }

  void run(NodeIndex host, Micros time) {
    const HostPact::Moment now{time + Micros{host} * 1'000 * kSecond, time};
    if (!scene_.from_controller[host].holds(time)) hear_controller(host, now);
    std::optional<HostPact>& pact = hosts_[host];
    if (!pact) return;
    for (auto& mail = mail_[host]; !mail.empty() && mail.front().first <= time; mail.pop_front())
      pact->hear(mail.front().second, now);
    std::vector<protocol::HostWord> words;
    if (scene_.has_pact) pact->speak(now, words);
    for (protocol::HostWord& word : words) {
      EXPECT_TRUE(word.news.size() < 2 || encode(word).size() < protocol::kMaxDatagramBytes);
      if (!scene_.from_other_host[1 - host].holds(time))
        mail_[1 - host].emplace_back(time + scene_.delay, std::move(word));
    }
    // The hosts' grants have different phases.
    const Instance instance(Cycles(Duty{.period_us = kCycle}), time + (scene_.is_source ? kCycle : 0) + host);
    const HostPact::Key key = key_of(scene_.chains - 1);
    const auto later = std::ranges::upper_bound(pact->stints_of(key), instance.name_us, {}, &Stint::from_us);
    if (pact->is_own(*std::prev(later)) && (!scene_.has_pact || pact->serve(key, instance, now)))
      served.push_back(instance.start_us);
  }

  Scene scene_;
  std::array<std::optional<HostPact>, 2> hosts_;
  std::array<std::deque<std::pair<Micros, protocol::HostWord>>, 2> mail_;
  std::uint64_t boots_ = 0;
};

constexpr std::size_t kAllCycles = (kEnd - kBegin) / kCycle;

class EveryCut : public ::testing::TestWithParam<std::tuple<bool, Micros>> {};
INSTANTIATE_TEST_SUITE_P(HostPact, EveryCut,
                         ::testing::Combine(::testing::Bool(), ::testing::Values(0, 80 * kMs, 200 * kMs)));

TEST_P(EveryCut, LeavesEachCycleToOneHostAndLetsAnInformedOneServe) {
  const auto [is_source, delay] = GetParam();
  const std::array<Scene, 5> kinds{{{},
                                    {.lag = 280 * kMs, .displaced_at = kRepair - 400 * kMs},
                                    {.lag = 280 * kMs},
                                    {.lag = 280 * kMs, .given_back_at = kRepair + 200 * kMs},
                                    {.restart_at = kRepair + 40 * kMs}}};
  constexpr std::size_t kN = kCuts.size();
  for (std::size_t number = 0; number < kN * kN * kN * kN * kinds.size(); ++number) {
    Scene scene = kinds[number / (kN * kN * kN * kN)];
    scene.from_controller = {kCuts[number % kN], kCuts[number / kN % kN]};
    scene.from_other_host = {kCuts[number / (kN * kN) % kN], kCuts[number / (kN * kN * kN) % kN]};
    scene.delay = delay;
    scene.is_source = is_source;
    const Pair pair(scene);
    ASSERT_TRUE(pair.is_once_and_in_order()) << number;
    const bool is_informed = !scene.from_controller[scene.given_back_at == kNever ? 1 : 0].holds(kRepair + kSecond);
    ASSERT_TRUE(!is_informed || pair.served.back() >= kEnd - kCycle) << number;
  }
}

TEST(HostPact, IsWhatKeepsAHostThatIsCutOffFromServingOn) {
  EXPECT_FALSE(Pair({.from_controller = {Cut{kRepair}}, .has_pact = false}).is_once_and_in_order());
}

// The chain has moved to the other host meanwhile, and has then been given another sink.
TEST(HostPact, N2841ATableThatLacksAnEndDoesNotMakeAHostSureOfItAgain) {
  const HostPact::Key key("c", {kDevice});
  const auto serves_after = [&](Micros silence_us) {
    HostPact pact(2);
    pact.set_hosts({{kDevice, {{0}, {1}}}}, {kBegin, kBegin});
    pact.set({"c", {{key.second, 0, kSecond}}, kSecond, 1}, {kBegin, kBegin});
    pact.note_informed(kBegin);
    const HostPact::Moment back{kBegin + silence_us, kBegin + silence_us};
    pact.set({"c"}, back);
    pact.note_informed(back.local);
    return pact.serve(key, Instance(Cycles(Duty{.period_us = kCycle}), back.plant - kCycle), back);
  };
  EXPECT_TRUE(serves_after(100 * kMs));
  EXPECT_FALSE(serves_after(2 * kSecond));
}

TEST(HostPact, CostsNoCycleWhileTheHostsHearEachOther) {
  const Cut early{kBegin + 100 * kMs};
  for (const auto& cuts : {std::array{early, Cut{}}, {Cut{}, early}, {early, early}})
    EXPECT_EQ(Pair({.from_controller = cuts}).served.size(), kAllCycles);
}

// N1760: the two seconds have no room for that wait after a repair that has had to wait for the final verdict.
TEST(HostPact, TheWaitForADeafHostRunsWhileTheChainAwaitsItsRepair) {
  const Cut deaf{kRepair - micros(timers::kFailAfter)};
  const Pair pair({.from_controller = {deaf}, .from_other_host = {deaf}, .displaced_at = deaf.from + 260 * kMs});
  EXPECT_TRUE(pair.is_once_and_in_order());
  EXPECT_EQ(std::ranges::count(pair.served, kRepair + 120 * kMs), 1);
}

class NoPrograms final : public Host {
  attachment::Buffer buffer_for(const attachment::Program& /*program*/, std::size_t /*size*/) override { return {}; }
  void call(const attachment::Program& /*program*/, attachment::Turn /*turn*/) override {}
  void deliver(const attachment::Program& /*sink*/, attachment::Result /*result*/) override {}
};

// N1761: its chain was retired and put on the other host meanwhile, with stints that begin anew.
TEST(HostPact, AHostThatHasBeenSilentTellsNothingFromBeforeAnothersFirstStint) {
  const protocol::Slice slice{.timing = {.cycle_us = kCycle, .slot_us = 1'000, .hyperperiod_us = kCycle},
                              .nodes = {{0, {.id = "edge", .kind = NodeKind::edge, .lanes = 1}},
                                        {kDevice, {.id = "plc", .kind = NodeKind::device, .hosts = {0, 1}}}}};
  dataplane::Fabric fabric(1);
  NoPrograms host;
  Stints stints(fabric, host, 1);
  fabric.configure(slice, {kBegin, kBegin});
  stints.note_time({kBegin, kBegin});
  stints.configure(slice);
  stints.set({"c", {{{kDevice}, 0, kSecond}}, kSecond});
  stints.note_informed({kBegin});
  Report report;
  for (Micros now = kBegin; now <= kEnd; now += kCycle) {
    stints.note_time({now, now});
    stints.report(report);
  }
  ASSERT_EQ(report.silences.size(), 1);
  stints.set({"c", {{{kDevice}, 1, kEnd - kSecond}}, kRepair});
  stints.note_informed({kEnd});
  EXPECT_FALSE(stints.serve("c", {kDevice}, {Cycles(Duty{.period_us = kCycle}), kEnd - kSecond - kCycle}));
}

// N1764
TEST(TimeReached, LeavesOutAJumpOfTheClockBeforeTheFirstInstance) {
  NoPrograms host;
  TimeReached reached(host);
  const Cycles cycles(Duty{.period_us = kCycle});
  reached.note_time({kBegin, kBegin});
  const Micros jumped = kBegin + 300 * kSecond;
  reached.note_time({jumped, jumped});
  ASSERT_TRUE(reached.serve({cycles, jumped}, false, {jumped, jumped}));
  reached.set_clock({.stepped = true}, {jumped, kBegin});
  EXPECT_TRUE(reached.serve({cycles, kBegin + kCycle}, false, {jumped + kCycle, kBegin + kCycle}));
}

// N1571
TEST(HostPact, AHostThatARestoreGivesThePastServesNoneOfItAgain) {
  const HostPact::Key key("c", {kDevice});
  const Cycles cycles(Duty{.period_us = kCycle});
  std::array hosts{HostPact(2), HostPact(4)};
  const auto tell_both = [&](const std::vector<Stint>& stints, Micros time) {
    std::vector<protocol::HostWord> words;
    for (const NodeIndex host : {0, 1, 0, 1}) {
      hosts[host].set_hosts({{kDevice, {{host}, {1 - host}}}}, {time, time});
      hosts[host].note_informed(time);
      hosts[host].set({"c", stints, time}, {time, time});
      for (const protocol::HostWord& word : std::exchange(words, {})) hosts[host].hear(word, {time, time});
      hosts[host].speak({time, time}, words);
    }
  };
  tell_both({{key.second, 0, kSecond}, {key.second, 1, kBegin}}, kBegin);
  const Micros last_us = kBegin + 5 * kCycle;
  ASSERT_TRUE(hosts[1].serve(key, {cycles, last_us}, {last_us, last_us}));
  const HostPact::Moment now{last_us + kCycle, last_us + kCycle};
  tell_both({{key.second, 0, kSecond}}, now.plant);
  EXPECT_FALSE(hosts[0].serve(key, {cycles, last_us}, now));
  EXPECT_TRUE(hosts[0].serve(key, {cycles, last_us + kCycle}, now));
}

TEST(HostPact, N1876NorIfTheRestoredPlantLacksTheOtherHost) {
  const HostPact::Key key("c", {kDevice});
  const Cycles cycles(Duty{.period_us = kCycle});
  HostPact host(2);
  host.set_hosts({{kDevice, {{0}, {1}}}}, {kBegin, kBegin});
  host.set({"c", {{key.second, 0, kSecond}, {key.second, 1, kBegin}}, kBegin}, {kBegin, kBegin});
  host.set_hosts({{kDevice, {{0}, {}}}}, {kRepair, kRepair});
  host.set({"c", {{key.second, 0, kSecond}}, kRepair}, {kRepair, kRepair});
  const HostPact::Moment now{kRepair + kSecond, kRepair + kSecond};
  EXPECT_FALSE(host.serve(key, {cycles, kRepair - kCycle}, now));
  EXPECT_FALSE(host.serve(key, {cycles, kRepair + HostPact::kLease}, now));
  EXPECT_TRUE(host.serve(key, {cycles, now.plant}, now));
}

TEST(HostPact, N1871ASuccessorWaitsWhileTheFormerHostsProgramHasResultsToTake) {
  const HostPact::Key key("c", {kDevice});
  std::array hosts{HostPact(2), HostPact(4)};
  std::vector<protocol::HostWord> all;
  const auto talk = [&](Micros time) {
    std::vector<protocol::HostWord> words;
    for (const NodeIndex host : {0, 1, 0, 1}) {
      hosts[host].set_hosts({{kDevice, {{host}, {1 - host}}}}, {time, time});
      hosts[host].set({"c", {{key.second, 0, kSecond}, {key.second, 1, kBegin}}, kBegin}, {time, time});
      for (const protocol::HostWord& word : std::exchange(words, {})) hosts[host].hear(word, {time, time});
      hosts[host].speak({time, time}, words);
      if (host == 0) std::ranges::copy(words, std::back_inserter(all));
    }
  };
  const auto waits_at = [&](Micros time) { return hosts[1].is_behind_backlog(key, {time, time}); };
  talk(kBegin);
  EXPECT_FALSE(waits_at(kBegin));
  hosts[0].note_backlog(key, kBegin + 100 * kMs);
  EXPECT_LT(hosts[0].awaited_until(key, {kBegin, kBegin}), kBegin) << "N2580: the successor has yet to read that";
  talk(kBegin + kCycle);
  EXPECT_EQ(hosts[0].awaited_until(key, {kBegin + kCycle, kBegin + kCycle}), kBegin + 100 * kMs);
  EXPECT_TRUE(waits_at(kBegin + kCycle));
  EXPECT_FALSE(waits_at(kBegin + 101 * kMs)) << "they are late by then";
  hosts[0].note_backlog(key, kEnd);
  talk(kBegin + 2 * kCycle);
  EXPECT_TRUE(waits_at(kBegin + 101 * kMs));
  EXPECT_FALSE(waits_at(kRepair)) << "that host has died";
  hosts[0].note_backlog(key, 0);
  const std::vector<protocol::HostWord> earlier = all;
  talk(kBegin + 3 * kCycle);
  for (const protocol::HostWord& word : earlier) hosts[1].hear(word, {kBegin + 3 * kCycle, kBegin + 3 * kCycle});
  EXPECT_FALSE(waits_at(kBegin + 3 * kCycle));
}

TEST(HostPact, HoldsWhenTheNewsNeedsManyWords) {
  const Pair pair({.from_controller = {Cut{kRepair - kSecond}}, .chains = 50});
  EXPECT_TRUE(pair.is_once_and_in_order());
  EXPECT_GT(pair.served.size(), kAllCycles - HostPact::kPromise / kCycle);
}

}  // namespace
}  // namespace hollowmere::carrier
