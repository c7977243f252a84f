// Applies the log in a stopped controller's directory to a ledger, on one thread with nothing beside it. That is the
// least that a decision can cost a controller.
//
//   hollowmere generate works --edge-nodes 4000 --seconds 5 --changes-per-second 20000
//   hollowmere up works/plant.json --dir cluster --agents 8 --traffic 0
//   hollowmere replay works/scenario.jsonl --dir cluster && hollowmere down --dir cluster
//   apply_bench cluster/controller-0

#include <fmt/core.h>

#include <ctime>
#include <deque>

#include "base/prefetch.h"
#include "controller/log_entry.h"
#include "replica/store.h"

namespace hollowmere {
namespace {

double processor_us() { return 1e6 * static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

void run(const replica::Stored& stored) {
  ledger::Ledger ledger(ledger::decode_tables(*stored.snapshot.data));
  std::deque<ledger::StatusChange> kept;  // as a controller keeps them for its watchers
  double decoding_us = 0;
  double applying_us = 0;
  double decisions = 0;
  for (const replica::Entry& logged : stored.entries) {
    if (logged.data->empty()) continue;
    const double began = processor_us();
    const controller::LogEntry entry = controller::decode_entry(*logged.data, ledger);
    const double decoded = processor_us();
    in_waves(entry.effects, [&](std::span<const ledger::Effects> wave) {
      ledger.prefetch_effects(wave);
      for (const ledger::Effects& effects : wave) decisions += ledger.replay(effects).statuses.empty() ? 0 : 1;
    });
    std::ranges::move(ledger.take_changes(), std::back_inserter(kept));
    decoding_us += decoded - began;
    applying_us += processor_us() - decoded;
    while (kept.size() > ledger::kRemembered) kept.pop_front();
    for (const ledger::Chore& chore : ledger.take_chores()) chore();
  }
  fmt::print("{} entries, {} decisions; for each {:.2f} us to decode and {:.2f} us to apply\n", stored.entries.size(),
             decisions, decoding_us / decisions, applying_us / decisions);
}

}  // namespace
}  // namespace hollowmere

int main(int count, char** arguments) {
  if (count != 2) {
    fmt::print(stderr, "usage: apply_bench DATA_DIR\n");
    return 2;
  }
  const hollowmere::replica::Stored stored = hollowmere::replica::read_directory(arguments[1]).stored;
  for (int round = 0; round < 3; ++round) hollowmere::run(stored);
}
