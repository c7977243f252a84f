#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <boost/json/value_from.hpp>
#include <cmath>
#include <map>
#include <numeric>
#include <variant>

#include "base/percentile.h"
#include "cli/command.h"
#include "cli/files.h"
#include "cli/terminal.h"
#include "format/document.h"
#include "format/read.h"
#include "format/text.h"
#include "format/write.h"
#include "offline/offline.h"

namespace hollowmere::cli {
namespace {

using offline::Offline;

offline::Strategy strategy_named(const std::string& name) {
  const auto* found = std::ranges::find(offline::kStrategyNames, name);
  if (found == offline::kStrategyNames.end()) {
    throw InputError(
        fmt::format("--strategy: {} is not one of {}", format::quote(name), fmt::join(offline::kStrategyNames, ", ")));
  }
  return static_cast<offline::Strategy>(found - offline::kStrategyNames.begin());
}

struct Summary {
  std::size_t held = 0;
  std::map<std::string, std::size_t> reasons;
  double mean_us = 0;
  double p99_us = 0;
  double max_us = 0;
};

Summary summarize(const Offline::Tally& tally, const std::vector<ChainPtr>& chains) {
  Summary summary;
  summary.held = std::ranges::count_if(chains, [](const ChainPtr& chain) { return !chain->over(); });
  for (const Offline::Refused& refused : tally.refused)
    ++summary.reasons[std::string(name_of(refused.refusal->reason))];
  std::vector<float> times = tally.planning_us;
  if (times.empty()) return summary;
  const auto tenths = [](double us) { return std::round(10 * us) / 10; };
  std::ranges::sort(times);
  summary.mean_us = tenths(std::accumulate(times.begin(), times.end(), 0.0) / static_cast<double>(times.size()));
  summary.p99_us = tenths(percentile(times, 99));
  summary.max_us = tenths(times.back());
  return summary;
}

void print_for_a_program(const Offline::Tally& tally, const Summary& summary) {
  boost::json::array refusals;
  for (const auto& [id, refusal] : tally.refused) {
    refusals.push_back(
        boost::json::object{{"id", id}, {"reason", name_of(refusal->reason)}, {"message", refusal->message}});
  }
  const boost::json::object report{
      {"puts", tally.puts},
      {"admitted", tally.admitted},
      {"refused", tally.refused.size()},
      {"refused_by_reason", boost::json::value_from(summary.reasons)},
      {"admitted_before_30th_refusal",
       tally.admitted_until_full ? boost::json::value(*tally.admitted_until_full) : nullptr},
      {"retired", tally.retired},
      {"moved_to_make_room", tally.moved},
      {"moved_to_merge_batches", tally.merged},
      {"moved_to_heal", tally.healed},
      {"displaced", tally.displaced},
      {"replaced", tally.displaced - tally.revoked},
      {"revoked", tally.revoked},
      {"chains", summary.held},
      {"planning_us", {{"mean", summary.mean_us}, {"p99", summary.p99_us}, {"max", summary.max_us}}},
      {"refusals", std::move(refusals)}};
  print_json(report);
}

void print_for_a_person(const Offline::Tally& tally, const Summary& summary) {
  constexpr std::size_t kShown = 5;
  say("Admitted {} of {}, refused {}, retired {}. The plant now holds {}.", tally.admitted, counted(tally.puts, "put"),
      tally.refused.size(), tally.retired, counted(summary.held, "chain"));
  for (const auto& [reason, count] : summary.reasons) say("  {}: {}", reason, count);
  if (tally.admitted_until_full) say("Admitted before the 30th refusal: {}.", *tally.admitted_until_full);
  if (tally.moved > 0) say("Moved {} to make room.", counted(tally.moved, "chain"));
  if (tally.merged > 0) say("Moved {} to merge batches.", counted(tally.merged, "chain"));
  if (tally.healed > 0) say("Made {} to heal the plant after failures.", counted(tally.healed, "move"));
  if (tally.displaced > 0) {
    say("Failures displaced {}: {} re-placed and {} revoked.", counted(tally.displaced, "chain"),
        tally.displaced - tally.revoked, tally.revoked);
  }
  say("Planning with proof took {} us on average, {} us at p99 and {} us at most.", summary.mean_us, summary.p99_us,
      summary.max_us);
  for (std::size_t i = 0; i < std::min(tally.refused.size(), kShown); ++i) {
    say("Refused {}: {}.", tally.refused[i].id, tally.refused[i].refusal->message);
  }
  note_the_rest(tally.refused.size(), kShown);
}

int schedule(const Arguments& arguments) {
  const offline::Strategy strategy = strategy_named(arguments.text("--strategy"));
  if (strategy != offline::Strategy::ladders && (arguments.has("--together") || arguments.has("--make-room")))
    throw InputError("--strategy compares single plans, so it takes neither --together nor --make-room");
  const PlantPtr plant = format::load_plant(arguments.text("PLANT"));
  if (strategy != offline::Strategy::ladders && plant->has_segments())
    throw InputError("--strategy compares ways to use slots, so it takes no plant with passive switches or hosts");
  if (!arguments.has("FILE")) throw InputError("name a scenario or chain files after the plant");
  const std::vector<Input> inputs = load_inputs(arguments.list("FILE"), *plant);
  Offline scheduler(plant, {strategy, arguments.has("--together"), arguments.has("--make-room")});
  for (const Input& input : inputs) {
    const auto* scenario = std::get_if<std::vector<Event>>(&input);
    scenario != nullptr ? scheduler.play(*scenario) : scheduler.apply(std::get<client::Changes>(input));
  }

  const std::vector<ChainPtr> chains = scheduler.tables().sorted_chains();
  if (arguments.has("--ledger")) {
    // A status takes some 500 bytes. Room that stays untouched costs nothing, and growing would copy.
    std::string text;
    text.reserve(1'024 * chains.size());
    format::write_ledger(text, scheduler.tables().revision, chains, *plant);
    format::save_text(arguments.text("--ledger"), text += '\n');
  }
  (arguments.json() ? print_for_a_program : print_for_a_person)(scheduler.tally(),
                                                                summarize(scheduler.tally(), chains));
  return kOk;
}

const Registration kSchedule({
    "Offline",
    "schedule",
    "Plan a scenario or chain files in one process, with no cluster and no clock",
    {{"PLANT", "The plant's file", Option::required},
     {"FILE", "Scenarios, chain files as for `apply`, or the output of `get -o json`; one after another", Option::list},
     {"--ledger", "Write the last ledger to this file"},
     {"--together", "Plan the puts of one at_ms as one changeover", Option::flag},
     {"--make-room", "Move other chains so that a put fits", Option::flag},
     {"--strategy", fmt::format("For comparisons: {}", fmt::join(offline::kStrategyNames, ", ")), Option::optional,
      "ladders"}},
    schedule,
});

}  // namespace
}  // namespace hollowmere::cli
