#include "simulator/simulate.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <random>

#include "base/machine.h"
#include "cli/command.h"
#include "cli/terminal.h"
#include "format/read.h"
#include "format/write.h"
#include "model/timers.h"

namespace hollowmere::cli {
namespace {

std::pair<NodeIndex, Micros> read_skew(const std::string& text, const Plant& plant) {
  const std::size_t cut = text.rfind('=');
  Micros us = 0;
  if (cut == std::string::npos || !absl::SimpleAtoi(text.substr(cut + 1), &us) || us < -format::kMaxTimeUs ||
      us > format::kMaxTimeUs) {
    throw InputError("--skew must be NODE=MICROSECONDS, such as edge-1=250, not " + format::quote(text));
  }
  const std::optional<NodeIndex> node = plant.find_node(text.substr(0, cut));
  if (!node) throw InputError("--skew: the plant has no node " + format::quote(text.substr(0, cut)));
  return {*node, us};
}

// The seed picks its place in the first hyperperiod after one second.
simulator::Failure read_failure(const std::string& id, const Plant& plant, std::uint64_t seed) {
  const std::optional<NodeIndex> node = plant.find_node(id);
  const std::optional<LinkIndex> link = plant.find_link(id);
  const PartIndex part = node ? node_part(*node) : link ? link_part(*link) : zone_part(id);
  if (!plant.has_part(part)) throw InputError("--fail: the plant has no node, link or zone " + format::quote(id));
  const Micros hyperperiod_us = plant.timing().hyperperiod_us;
  return {part,
          ceil_div(kSecond, hyperperiod_us) * hyperperiod_us +
              static_cast<Micros>(std::mt19937_64(seed)() % hyperperiod_us),
          micros(timers::kTick + timers::kSwitchMargin)};
}

simulator::Settings settings_of(const Arguments& arguments, const Plant& plant) {
  simulator::Settings settings{.correlated = arguments.has("--correlated"), .unpaced = arguments.has("--unpaced")};
  settings.cycles = arguments.integer("--cycles", 1, 1'000'000'000);
  if (plant.has_segments() && settings.cycles * plant.timing().hyperperiod_us > simulator::kLongestWithSegmentsUs)
    throw InputError("--cycles: across passive switches, so many hyperperiods may come to at most 20 days");
  settings.aimed_rounds = arguments.integer("--aim", 0, 1'000'000);
  settings.seed = arguments.integer("--seed", 0, INT64_MAX);
  settings.threads = arguments.has("--threads") ? arguments.integer("--threads", 1, 1'024) : usable_cores();
  for (const std::string& skew : arguments.list("--skew")) settings.clock_ahead_us.insert(read_skew(skew, plant));
  if (arguments.has("--fail")) settings.failure = read_failure(arguments.text("--fail"), plant, settings.seed);
  return settings;
}

double percent_on_time(const Delivery& chain) {
  return 100 * static_cast<double>(chain.on_time) / static_cast<double>(chain.cycles());
}

void print_for_a_person(std::vector<Delivery> chains) {
  if (chains.empty()) return say("The ledger has no live chain.");
  // A graph is as good as its worst sink.
  for (Delivery& chain : chains) {
    if (chain.sinks.value.empty()) continue;
    Delivery worst = std::ranges::min(chain.sinks.value, {}, &Delivery::on_time);
    worst.id = chain.id;
    chain = std::move(worst);
  }
  Delivery all;
  for (const Delivery& chain : chains) all.add(chain);
  std::ranges::stable_sort(chains, {}, &Delivery::on_time);
  say("Chains: {}. Cycles of each: {}. On time: {:.5f}%.", chains.size(), chains.front().cycles(),
      percent_on_time(all));
  say("Missed: {} from jitter, {} in overbooked slots or on a failed part, {} without a grant.", all.jitter, all.lost,
      all.no_grant);
  say("Chains on time in less than 99.9% of cycles: {}.", std::ranges::count(chains, false, &Delivery::keeps_promise));
  if (all.on_time == all.cycles()) return;
  if (chains.front().cycles() < kCyclesToJudgeAlone) {
    say("Below {} cycles, chance alone puts a few chains there.", kCyclesToJudgeAlone);
  }
  print_line("");
  say("{:>10} {:>10} {:>12}  WORST CHAINS", "ON TIME", "MISSED", "LONGEST GAP");
  for (const Delivery& chain : std::span(chains).first(std::min<std::size_t>(chains.size(), 5))) {
    if (chain.on_time == chain.cycles()) break;
    say("{:9.4f}% {:10} {:12}  {}", percent_on_time(chain), chain.cycles() - chain.on_time, chain.longest_gap_cycles,
        chain.id);
  }
}

void print_failure(const Plant& plant, const simulator::Failure& failure, std::span<const ChainPtr> chains,
                   const std::vector<Delivery>& deliveries) {
  std::size_t untouched = 0, stopped = 0, went_on = 0;
  std::uint64_t most_lost = 0;
  auto delivery = deliveries.begin();
  for (const ChainPtr& chain : chains) {
    if (chain->over()) continue;
    std::uint64_t lost = delivery->lost;
    for (const Delivery& sink : (delivery++)->sinks.value) lost = std::max(lost, sink.lost);
    const auto is_hit = [&](const Holding& one) {
      return !one.grant->is_fallback() && uses(plant, *one.grant, failure.part);
    };
    const bool promised =
        chain->spec->protection != Protection::none && std::ranges::count(chain->exposed, failure.part) == 0;
    if (lost == 0) {
      ++(std::ranges::any_of(chain->grants, is_hit) ? went_on : untouched);
    } else if (!promised) {
      ++stopped;
    } else {
      ++went_on;
      most_lost = std::max(most_lost, lost);
    }
  }
  say("{} fails at {}. Chains that it does not touch: {}. Stopped until a repair: {}.", plant.part_id(failure.part),
      duration_text(static_cast<double>(failure.at_us)), untouched, stopped);
  say("Carried on by a second copy or a fallback: {}, of which none lost more than {}.", went_on,
      counted(most_lost, "cycle"));
}

int simulate(const Arguments& arguments) {
  const PlantPtr plant = format::load_plant(arguments.text("PLANT"));
  const simulator::Settings settings = settings_of(arguments, *plant);
  const std::vector<ChainPtr> ledger = format::load_ledger(arguments.text("LEDGER"), *plant);
  simulator::PacketCounts packets;
  std::vector<Delivery> chains = simulator::simulate(*plant, ledger, settings, &packets);
  if (arguments.json()) {
    std::string list;
    format::write_deliveries(list, chains);
    if (plant->has_segments()) {
      list += fmt::format(R"(,"packets":{{"sent":{},"dropped":{},"longest_stay":{:.4f}}})", packets.sent,
                          packets.dropped, packets.longest_stay);
    }
    say("{{\"chains\":{}}}", list);
  } else {
    if (settings.failure) print_failure(*plant, *settings.failure, ledger, chains);
    if (plant->has_segments()) {
      say("Packets in segments: {}. Dropped by a full queue: {}. The longest stay in a queue was {:.0f}% of its bound.",
          packets.sent, packets.dropped, 100 * packets.longest_stay);
    }
    print_for_a_person(std::move(chains));
  }
  return kOk;
}

const Registration kSimulate({
    "Offline",
    "simulate",
    "Run a ledger in virtual time with injected jitter, and count what is on time",
    {{"PLANT", "The plant's file", Option::required},
     {"LEDGER", "A ledger from `schedule` or GET /v1/ledger, or - for standard input", Option::required},
     {"--cycles", "Instances of each chain", Option::optional, "10000"},
     {"--seed", "The same seed gives the same result", Option::optional, "1"},
     {"--correlated", "Tie the hops' jitters together; a plant without jitter_independent must pass", Option::flag},
     {"--skew", "NODE=US: that node's clock runs so many microseconds ahead", Option::list},
     {"--fail", "This node, link or zone falls silent after a second, and nothing is repaired"},
     {"--unpaced", "Send each message across passive switches all at once, to see what pacing prevents", Option::flag},
     {"--aim", "Add so many rounds in which all segments leave their slots and aim their bursts at the same ports",
      Option::optional, "0"},
     {"--threads", "[default: one for each core]"}},
    simulate,
});

}  // namespace
}  // namespace hollowmere::cli
