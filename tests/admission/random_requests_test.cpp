// Every way to a grant, in a random order on random plants. The audit judges each ledger.

#include "bench.h"
#include "model/protection.h"
#include "planner/workshop.h"

namespace hollowmere::admission {
namespace {

using testing::share;
using workshop::Dice;

class RandomRequests {
 public:
  explicit RandomRequests(std::uint64_t seed)
      : dice_(seed), made_(workshop::random_plant(dice_, workshop::kTiming, 3)), bench_(made_.plant->layout()) {}

  void step() {
    const int kind = dice_.between(0, 9);
    const std::vector<ChainPtr> chains = bench_.ledger.tables().sorted_chains();
    if (kind < 2 || chains.empty()) {
      put(fresh_spec());
    } else if (kind < 4) {
      put_with_altered_grants(fresh_spec());
    } else if (kind < 7) {
      put(edited(*dice_.pick(chains)->spec));
    } else if (kind < 9) {
      change_plant_during([&] { put(dice_.one_in(3) ? fresh_spec() : edited(*dice_.pick(chains)->spec)); });
    } else {
      const PartIndex node = node_part(dice_.pick(made_.edges));
      bench_.judge(node, Condition::failed);
      put(edited(*dice_.pick(chains)->spec));
      bench_.judge(node, Condition::healthy);
    }
    EXPECT_THAT(bench_.faults(), ::testing::IsEmpty());
    bench_.settle();
    EXPECT_THAT(bench_.faults(), ::testing::IsEmpty());
  }

  int admitted = 0;
  int plant_changes = 0;

 private:
  Spec fresh_spec() {
    Spec spec = workshop::random_chain(dice_, made_, workshop::kTiming.cycle_us, 2);
    spec.id = "c" + std::to_string(dice_.between(0, 5));
    spec.deadline_us = dice_.pick<std::int32_t>({4'000, 10'000, 60'000});
    spec.max_miss = kMaxMiss;
    return dice_.one_in(2) ? edited(std::move(spec)) : spec;
  }

  Spec edited(Spec spec) {
    if (dice_.one_in(2)) spec.deadline_us = std::max(500, spec.deadline_us * dice_.between(2, 6) / 4);
    if (dice_.one_in(4)) spec.bytes = dice_.between(0, 2'500);
    if (dice_.one_in(3)) spec.standby = dice_.one_in(2);
    if (dice_.one_in(3))
      spec.protection = dice_.pick<Protection>({Protection::none, Protection::edge, Protection::full});
    if (dice_.one_in(4)) spec.survival_us = dice_.pick<std::int32_t>({0, 10'000, 40'000});
    if (spec.protection == Protection::none) spec.survival_us.reset();
    return spec;
  }

  void put(const Spec& spec) {
    const ChainPtr chain = bench_.ledger.find(spec.id);
    const bool is_timed = dice_.one_in(6) && !(chain && chain->timed);
    const RefusalPtr refusal =
        bench_.put(spec, is_timed ? std::optional(bench_.ledger.tables().time_us + 5 * kSecond) : std::nullopt);
    admitted += refusal ? 0 : 1;
    if (refusal && refusal->reason == Reason::impossible) expect_impossible(spec, *refusal);
  }

  // Then no stricter form of it has a place on the empty plant.
  void expect_impossible(const Spec& spec, const Refusal& refusal) {
    const Bench empty(bench_.ledger.plant().layout());
    Spec sooner = spec;
    sooner.deadline_us -= spec.deadline_us / 8;
    Spec pinned = spec;
    for (Stage& stage : pinned.stages) stage.on = stage.on.empty() ? std::vector{dice_.pick(made_.edges)} : stage.on;
    // With fewer nodes, a chain has fewer losses to survive.
    for (const Spec& form : {spec, sooner, asks_for_protection(spec) ? spec : pinned})
      EXPECT_TRUE(empty.grants_for(form).empty()) << refusal.message;
  }

  void put_with_altered_grants(const Spec& spec) {
    ledger::Put put{share(spec)};
    for (const GrantPtr& grant : bench_.grants_for(spec)) {
      put.suggested.value.push_back(altered(grant, [&](Grant& one) {
        auto& runs = one.hops[dice_.between(0, static_cast<std::int32_t>(one.hops.size()) - 1)].runs;
        const std::int32_t first = runs.back().first + runs.back().count + dice_.pick<std::int32_t>({0, 7, 1 << 26});
        if (dice_.one_in(2))
          runs.push_back({first, dice_.pick<std::int32_t>({1, 160, 1 << 19}), dice_.pick<std::int32_t>({1, 1 << 29})});
        if (dice_.one_in(4)) runs.front().first += dice_.between(-2, 2);
      }));
    }
    admitted += bench_.put(std::move(put)) ? 0 : 1;
  }

  template <class Meanwhile>
  void change_plant_during(Meanwhile meanwhile) {
    Layout wanted = bench_.ledger.plant().layout();
    Link& link = wanted.links[dice_.between(0, static_cast<std::int32_t>(wanted.links.size()) - 1)];
    if (dice_.one_in(2)) {
      link.delay_us = dice_.pick<std::int32_t>({0, 1'000, 5'000});
    } else {
      Link second = link;
      second.id = "l" + std::to_string(wanted.links.size());
      wanted.links.push_back(std::move(second));
    }
    const auto change = change_plant(bench_.ledger.tables(), wanted);
    meanwhile();
    if (const auto* set = std::get_if<ledger::SetPlant>(&change))
      plant_changes += bench_.leader.apply({*set}).again ? 0 : 1;
  }

  Dice dice_;
  workshop::RandomPlant made_;
  Bench bench_;
};

TEST(RandomRequests, LeaveEveryChainWithAProof) {
  int admitted = 0;
  int plant_changes = 0;
  for (std::uint64_t seed = 1; seed <= 150 && !HasFailure(); ++seed) {
    RandomRequests requests(seed);
    for (int step = 0; step < 30 && !HasFailure(); ++step) {
      SCOPED_TRACE(::testing::Message() << "seed " << seed << ", step " << step);
      requests.step();
    }
    admitted += requests.admitted;
    plant_changes += requests.plant_changes;
  }
  EXPECT_GT(admitted, 500);
  EXPECT_GT(plant_changes, 100);
}

}  // namespace
}  // namespace hollowmere::admission
