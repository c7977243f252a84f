// Fills a plant from a scenario, and then fails each node and link by itself, as `what-if` does. No protected chain may
// be revoked unless its status said that it was exposed to that part.
//
//   single_failures PLANT SCENARIO [THREADS]

#include <fmt/core.h>

#include <algorithm>
#include <atomic>
#include <string>
#include <thread>
#include <vector>

#include "format/read.h"
#include "repair/rehearsal.h"
#include "repair/what_if.h"
#include "workload/plan_put.h"

namespace hollowmere {
namespace {

int fail_each_part(const ledger::Ledger& ledger, int thread_count) {
  const ledger::Tables& tables = ledger.tables();
  const Plant& plant = *tables.plant;
  std::atomic<std::uint32_t> next = 0;
  std::atomic<std::size_t> parts = 0, covered = 0, replaced = 0, revoked = 0, broken_promises = 0;
  const auto work = [&] {
    for (PartIndex part = next++; part < plant.part_bound(); part = next++) {
      if (!plant.has_part(part)) continue;
      const repair::Forecast forecast = repair::what_if(tables, {part}, false);
      ++parts;
      covered += forecast.covered.size();
      replaced += forecast.replaced.size();
      revoked += forecast.lost.size();
      for (const auto& loss : forecast.lost) {
        const ChainPtr& chain = loss.chain;
        if (chain->spec->protection == Protection::none ||
            std::ranges::binary_search(ledger.find(chain->id())->exposed, part))
          continue;
        ++broken_promises;
        fmt::print("{} revokes {}: {}\n", plant.part_id(part), chain->id(), loss.why->message);
      }
    }
  };
  std::vector<std::jthread> threads(thread_count);
  for (std::jthread& thread : threads) thread = std::jthread(work);
  threads.clear();
  fmt::print(
      "{} parts failed in turn. Of their chains {} ran on, {} were re-placed and {} revoked; {} of those were not "
      "exposed.\n",
      parts.load(), covered.load(), replaced.load(), revoked.load(), broken_promises.load());
  return broken_promises == 0 ? 0 : 1;
}

}  // namespace
}  // namespace hollowmere

int main(int count, char** arguments) {
  using namespace hollowmere;
  if (count < 3) {
    fmt::print(stderr, "usage: single_failures PLANT SCENARIO [THREADS]\n");
    return 2;
  }
  const PlantPtr plant = format::load_plant(arguments[1]);
  job_pool::Progress progress;
  repair::Rehearsal rehearsal(ledger::genesis(plant, 1, true), progress);
  for (const Event& event : format::load_scenario(arguments[2], *plant)) {
    if (event.op == Event::Op::put)
      rehearsal.apply({lab::plan_put(rehearsal.ledger(), rehearsal.planner(), event.chain)});
  }
  return fail_each_part(rehearsal.ledger(), count > 3 ? std::stoi(arguments[3]) : 1);
}
