#include <fmt/ranges.h>
#include <array>

#include "analysis/proof.h"
#include "api/explain.h"
#include "cli/misses.h"
#include "cli/remote.h"
#include "cli/terminal.h"
#include "cli/wording.h"
#include "format/read.h"
#include "format/text.h"
#include "model/protection.h"

namespace hollowmere::cli {
namespace {

namespace json = boost::json;
using client::field_of;
using client::integer_of;
using client::number_of;
using client::text_of;

std::string rate_text(double rate) { return rate > 0 ? fmt::format("{:.3g} (1 in {:.0f})", rate, 1 / rate) : "0"; }

std::string parts_text(const json::value& parts) {
  std::vector<std::string> names;
  for (const auto& [list, kind] : {std::pair("zones", "zone"), {"nodes", "node"}, {"links", "link"}}) {
    for (const json::value& id : client::list_of(parts, list))
      names.push_back(fmt::format("{} {}", kind, std::string_view(id.as_string())));
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

std::string hop_name(const json::value& hop) {
  if (field_of(hop, "queues").is_array()) return fmt::format("{} => {}", text_of(hop, "from"), text_of(hop, "to"));
  return field_of(hop, "link").is_string()
             ? fmt::format("{} -> {} ({})", text_of(hop, "from"), text_of(hop, "to"), text_of(hop, "link"))
             : fmt::format("{}{}on {}", text_of(hop, "name"), text_of(hop, "name").empty() ? "" : " ",
                           text_of(hop, "node"));
}

// A job without a name of its own goes by its program, so that two jobs on one node can be told apart.
std::string row_name(const json::value& hop) {
  const bool is_named = field_of(hop, "name").is_string() || field_of(hop, "program").is_null();
  return is_named ? hop_name(hop) : fmt::format("{} {}", text_of(hop, "program"), hop_name(hop));
}

// A graph's own "hops" are only those of one path.
const json::array& all_hops_of(const json::value& grant) {
  return client::list_of(grant, field_of(grant, "graph").is_array() ? "graph" : "hops");
}

std::string declared_text(const json::value& timing) {
  if (integer_of(timing, "frames") > 1)
    return fmt::format("wcet_us {} for {} frames", text_of(timing, "wcet_us"), text_of(timing, "frames"));
  if (field_of(timing, "wcet_us").is_number()) return "wcet_us " + text_of(timing, "wcet_us");
  if (field_of(timing, "profile").is_null()) return "no jitter";
  const auto time = [&](const char* key) { return field_of(timing, key).is_null() ? "any" : text_of(timing, key); };
  return fmt::format("{}: p99 {}, p99.9 {}", text_of(timing, "profile"), time("declared_p99_us"),
                     time("declared_p999_us"));
}

void print_timings(const json::value& grant) {
  Table table({"MEASURED us", "SAMPLES", "MEDIAN", "P99", "P99.9", "LONGEST", "DECLARED"});
  std::vector<std::string> breaches;
  bool is_empty = true;
  const auto add = [&](const std::string& name, const json::value& timing) {
    if (timing.is_null()) return;
    is_empty = false;
    table.add({name, text_of(timing, "samples"), text_of(timing, "median_us"), text_of(timing, "p99_us"),
               text_of(timing, "p999_us"), text_of(timing, "longest_us"), declared_text(timing)});
    const json::value& broken = field_of(timing, "broken");
    if (broken.is_null()) return;
    breaches.push_back(fmt::format("{}: {} of {} samples were above {} us, and {:.3g} are allowed", name,
                                   text_of(broken, "samples"), text_of(timing, "samples"), text_of(broken, "above_us"),
                                   number_of(broken, "allowed") * number_of(timing, "samples")));
  };
  for (const json::value& hop : all_hops_of(grant)) {
    const json::value& run_time = field_of(hop, "run_time");
    add(fmt::format("run time of {} {}", text_of(run_time, "program"), hop_name(hop)), run_time);
    add(fmt::format("jitter {}{}", row_name(hop) == hop_name(hop) ? "" : "after ", row_name(hop)),
        field_of(hop, "jitter"));
  }
  if (is_empty) return;
  print_line("");
  table.print("  ");
  for (const std::string& breach : breaches) say("  Worse than declared, so the proof does not hold: {}.", breach);
}

void print_segment(const json::value& hop) {
  std::vector<std::string> queues;
  for (const json::value& queue : client::list_of(hop, "queues")) {
    const std::string own =
        field_of(queue, "queue_us").is_number() ? fmt::format(", {} us", text_of(queue, "queue_us")) : "";
    queues.push_back(fmt::format("{} ({}{})", text_of(queue, "from"), text_of(queue, "link"), own));
  }
  if (queues.empty()) return;
  say("  {} takes tree {}{}, paced at {:g} Mbit/s. Its delay allows for {} us in the queues of {}.", hop_name(hop),
      text_of(hop, "tree"), text_of(hop, "class") == "small" ? " in the small class" : "", number_of(hop, "mbps"),
      text_of(hop, "queue_us"), fmt::join(queues, ", "));
  if (field_of(hop, "packet_delay_ns").is_number()) {
    say("  Set {} to packets of {} bytes, with a packet delay of {} ns.", text_of(hop, "from"),
        text_of(hop, "packet_bytes"), text_of(hop, "packet_delay_ns"));
  }
}

// Every column is in microseconds, and the last runs up to the deadline.
void print_path(const json::value& path, const std::string& source) {
  Table table({"HOP", "WAIT", "SEND", "COMPUTE", "DELAY", "JITTER", "CHANCES", "ELAPSED us"});
  std::array<std::int64_t, 5> totals{integer_of(path, "wait_us"), 0, 0, 0, integer_of(path, "source_jitter_us")};
  std::int64_t elapsed = totals[0] + totals[4];
  const auto cell = [](std::int64_t us) { return us > 0 ? std::to_string(us) : ""; };
  if (elapsed > 0) table.add({"at " + source, cell(totals[0]), "", "", "", cell(totals[4]), "", cell(elapsed)});
  for (const json::value& hop : client::list_of(path, "hops")) {
    const bool link = field_of(hop, "from").is_string();
    const std::int64_t service = integer_of(hop, "service_us");
    const std::array times{integer_of(hop, "wait_us"), link ? service : 0, link ? 0 : service,
                           integer_of(hop, "delay_us"), integer_of(hop, "jitter_us")};
    std::vector<std::string> row{row_name(hop)};
    for (std::size_t i = 0; i < times.size(); ++i) {
      row.push_back(times[i] == 0 ? "-" : std::to_string(times[i]));
      totals[i] += times[i];
      elapsed += times[i];
    }
    row.insert(row.end(), {text_of(hop, "chances"), std::to_string(elapsed)});
    table.add(row);
  }
  std::vector<std::string> sums{"total"};
  for (const std::int64_t total : totals) sums.push_back(std::to_string(total));
  sums.insert(sums.end(), {"", std::to_string(elapsed)});
  table.add(sums);
  table.add({"slack", "", "", "", "", "", "", text_of(path, "slack_us")});
  table.add({"deadline", "", "", "", "", "", "", text_of(path, "deadline_us")});
  table.print("  ");
  std::ranges::for_each(client::list_of(path, "hops"), print_segment);
}

void print_batches(const json::value& grant) {
  for (const json::value& hop : all_hops_of(grant)) {
    const json::value& batch = field_of(hop, "batch");
    if (batch.is_null()) continue;
    const json::array& others = client::list_of(batch, "others");
    say("  {} on {} runs in batches of up to {}. Seated at this time: {}{}.",
        text_of(hop, field_of(hop, "name").is_null() ? "program" : "name"), text_of(hop, "node"),
        text_of(batch, "seats"), counted(integer_of(batch, "frames"), "frame"),
        others.empty() ? "" : ", shared with " + some_of(others));
  }
}

void print_grant(const json::value& grant, const std::string& title, const std::string& source) {
  const auto proof = [&](const json::value& path) -> std::string {
    if (client::flag_of(grant, "unmeasured"))
      return "Unmeasured: no jitter is declared on its path. It has the default waits below, and the proof holds only "
             "if no host pauses for longer.";
    return fmt::format("Proven chance of a miss: at most {}.", rate_text(number_of(path, "miss_bound")));
  };
  const json::array& sinks = client::list_of(grant, "sinks");
  const char* use = client::flag_of(grant, "cut_off")  ? ", cut off"
                    : client::flag_of(grant, "in_use") ? ", in use"
                                                       : "";
  print_line("");
  say("{} ({}{}), released {} us into each period.{}", title, text_of(grant, "phase"), use,
      text_of(grant, "release_us"), sinks.empty() ? " " + proof(grant) : "");
  if (const json::array& without = client::list_of(grant, "without"); !without.empty())
    say("It runs without {}.", some_of(without));
  for (const json::value& hop : client::list_of(grant, "graph")) {
    if (field_of(hop, "state_after_us").is_null() || !client::list_of(hop, "after").empty()) continue;
    say("The agent of {} keeps the state, and sends it back {} us after each release. Its stage waits for that.",
        text_of(hop, "source"), text_of(hop, "state_after_us"));
  }
  if (sinks.empty()) print_path(grant, source);
  for (const json::value& sink : sinks) {
    print_line("");
    say("  To {}, on its slowest path, from {}. {}", text_of(sink, "sink"), text_of(sink, "source"), proof(sink));
    print_path(sink, text_of(sink, "source"));
  }
  print_batches(grant);
  print_timings(grant);
}

void print_protection(const json::value& chain) {
  for (const json::value& fallback : client::list_of(chain, "fallbacks")) {
    print_grant(fallback, "Fallback for " + parts_text(field_of(fallback, "covers")), text_of(chain, "source"));
    const json::value& gap = field_of(fallback, "gap");
    if (gap.is_null()) continue;
    const auto time = [&](const char* key) { return duration_text(number_of(gap, key)); };
    say("  A frame can be on its way for {}, and a failure takes {} to notice. {} keeps each frame {} longer than "
        "usual.",
        time("on_the_way_us"), time("detection_us"), text_of(fallback, "kept_on"), time("kept_us"));
    say("  In whole periods, that leaves a gap of at most {}.", time("gap_us"));
  }
  print_line("");
  if (field_of(chain, "protection_missing") == true) say("It lacks the protection that it asked for.");
  if (text_of(chain, "state") != "running") return;
  say("It would stop with the loss of: {}.", parts_text(field_of(chain, "exposed")));
  say("Any other single loss leaves a gap of at most {}.", duration_text(number_of(chain, "gap_us")));
  if (const json::value& loss = field_of(chain, "host_loss"); loss.is_object()) print_line(text_of(loss, "message"));
}

void print_counts(const json::value& measured, const std::string& where) {
  const json::value& missed = field_of(measured, "missed");
  say("Measured{}: {} of {} cycles missed, a rate of {}.", where,
      integer_of(measured, "cycles") - integer_of(measured, "on_time"), text_of(measured, "cycles"),
      rate_text(number_of(measured, "miss_rate")));
  if (!text_of(measured, "parts").empty())
    say("  Parts with a result in time: {} of {}.", text_of(measured, "parts_on_time"), text_of(measured, "parts"));
  if (!text_of(measured, "unobserved").empty()) {
    say("  Not counted: {} that nobody observed, around restarts of the sink's agent.",
        counted(integer_of(measured, "unobserved"), "cycle"));
  }
  if (number_of(measured, "miss_rate") == 0) return;
  std::string causes;
  for (const MissCause& cause : kMissCauses) {
    const std::string count = text_of(missed, cause.name);
    if (!count.empty()) causes += fmt::format("{}{} {}", causes.empty() ? "" : ", ", cause.name, count);
  }
  std::ranges::replace(causes, '_', ' ');
  say("  By cause: {}. The longest gap was {}.", causes, counted(integer_of(measured, "longest_gap_cycles"), "cycle"));
}

void print_measured(const json::value& measured) {
  print_line("");
  if (measured.is_null()) return say("Measured: no cycle has been counted at the sink.");
  const json::array& sinks = client::list_of(measured, "sinks");
  if (sinks.empty()) print_counts(measured, "");
  for (const json::value& sink : sinks) print_counts(sink, " at " + text_of(sink, "sink"));
  const auto has_missed = [](const json::value& counts) { return number_of(counts, "miss_rate") > 0; };
  if (has_missed(measured) || std::ranges::any_of(sinks, has_missed)) say("With --misses, this tells when and why.");
}

void print_saved_late(const json::value& chain) {
  for (const json::value& saved : client::list_of(chain, "saved_late")) {
    const std::string node = text_of(saved, "node");
    say("Saved late: {} fell behind the booking {}, and still met the deadline.",
        counted(integer_of(saved, "results"), "frame"),
        node.empty() ? fmt::format("from {} to {}", text_of(saved, "from"), text_of(saved, "to")) : "on " + node);
  }
}

void print_ages(const json::value& chain) {
  for (const json::value& ages : client::list_of(chain, "ages")) {
    const auto time = [&](const char* key) { return duration_text(number_of(ages, key)); };
    say("From the exposure to {}: {} at the median, {} at p99 and {} at most, in {}.", text_of(ages, "sink"),
        time("median_us"), time("p99_us"), time("longest_us"), counted(integer_of(ages, "samples"), "recent result"));
    if (integer_of(ages, "too_old") > 0)
      say("  Older than the deadline of {}: {}.", time("deadline_us"), text_of(ages, "too_old"));
    if (integer_of(ages, "beyond_rate") > 0) say("  Beyond its trigger's rate: {}.", text_of(ages, "beyond_rate"));
  }
}

void print_waits(client::Client& client, const json::value& chain) {
  std::string note;
  if (const ChangeId id = integer_of(chain, "change_id"); id != 0) {
    const json::value change = client::get(client, client::change_path(id));
    note = note_on_change(change);
    say("It is in change {} ({}){}{}.", id, text_of(change, "state"), note.empty() ? "" : ": ", note);
  }
  if (client::flag_of(chain, "retiring")) say("That change retires it, and it runs until the switch.");
  if (const std::string words = text_of(chain, "waits_for"); note.find(words) == std::string::npos)
    say("It waits for {}.", words);
  if (const json::array& untested = client::list_of(chain, "untested"); !untested.empty())
    say("Untested so far: {}.", some_of(untested));
}

json::value explanation_from_files(const Arguments& arguments) {
  if (!arguments.has("--plant") || !arguments.has("--ledger")) throw InputError("give both --plant and --ledger");
  const PlantPtr plant = format::load_plant(arguments.text("--plant"));
  ledger::Tables tables = ledger::genesis(plant, 1, true);
  std::optional<Chain> chain;
  AttachedPrograms agents{.assumed = true};
  for (const ChainPtr& one : format::load_ledger(arguments.text("--ledger"), *plant, nullptr, &agents.machines)) {
    tables.chains.push_back(one);
    if (one->id() == arguments.text("CHAIN")) chain = *one;
  }
  tables.programs = std::make_shared<const AttachedPrograms>(std::move(agents));
  if (!chain) throw InputError("the ledger has no chain " + format::quote(arguments.text("CHAIN")));
  for (const Holding& holding : chain->grants) {
    if (const auto fault = analysis::path_fault(*plant, *holding.spec, *holding.grant))
      throw InputError(fmt::format("a grant of {} is not legal in this plant: {}", chain->id(), *fault));
  }
  // A file does not say whose twin a standby is.
  if (has_twin(*chain->spec) && chain->grants.size() > 1 && !chain->grants[1].grant->is_fallback())
    chain->grants[1].twin = chain->grants.front().id;
  return format::parse_reply(api::explanation_of(tables, *chain));
}

int explain(const Arguments& arguments) {
  const auto is_given = [&](const char* name) { return arguments.has(name); };
  if (std::ranges::any_of(std::array{"--misses", "--instance", "--since", "--until", "--limit"}, is_given)) {
    if (is_given("--plant") || is_given("--ledger")) throw InputError("only a running cluster knows of misses");
    return explain_misses(arguments);
  }
  std::optional<client::Client> client;
  if (!arguments.has("--plant") && !arguments.has("--ledger")) client.emplace(settings_of(arguments));
  const std::string path = client::chain_path(arguments.text("CHAIN"));
  const json::value chain = client ? client::get(*client, path + "/explain") : explanation_from_files(arguments);
  if (arguments.json()) {
    print_json(chain);
    return kOk;
  }
  const auto ends = [&](const std::string& end) {
    const json::array& all = client::list_of(chain, end + "s");
    return all.size() > 1 ? some_of(all) : text_of(chain, end);
  };
  const json::value& trigger = field_of(chain, "trigger");
  const std::string period = duration_text(number_of(chain, "period_us"));
  say("{} is {} (revision {}): from {} to {} {}, within {}, missing at most {:g}.", text_of(chain, "id"),
      text_of(chain, "state"), text_of(chain, "revision"), ends("source"), ends("sink"),
      trigger.is_null() ? "every " + period : "at each trigger", duration_text(number_of(chain, "deadline_us")),
      number_of(chain, "max_miss"));
  if (!trigger.is_null()) {
    say("Its triggers are {} apart, in bursts of up to {}. It books an instance every {}, for which a frame waits.",
        duration_text(number_of(trigger, "min_gap_us")), text_of(trigger, "burst"), period);
  }
  if (const json::value& pool = field_of(chain, "pool"); pool.is_object()) {
    say("That follows from its pool: seat {} of {}, for {} independent cameras that fire at least {} apart. A frame is "
        "beyond that rate with a chance of at most {:.2g}, and the others have the proof below.",
        text_of(pool, "seat"), text_of(pool, "seats"), text_of(pool, "cameras"),
        duration_text(number_of(pool, "min_gap_us")), number_of(pool, "beyond_rate_bound"));
  }
  for (const char* end : {"source", "sink"}) {
    if (client::flag_of(chain, fmt::format("{}_missing", end)))
      say("No program is attached as its {} on {}{}.", end, ends(end) == text_of(chain, end) ? "" : "one or more of ",
          ends(end));
  }
  if (client) print_waits(*client, chain);
  if (field_of(chain, "failed_change").is_object())
    print_refusal("Its last change was taken back", field_of(chain, "failed_change"));
  if (field_of(chain, "advice").is_string()) say("{}.", text_of(chain, "advice"));
  if (field_of(chain, "reason").is_string()) {
    const json::value status = client ? client::get(*client, path) : chain;
    print_refusal("Why", field_of(status, "reason").is_string() ? status : chain);
  }
  for (const json::value& grant : client::list_of(chain, "grants")) {
    const std::string role = text_of(grant, "role");
    print_grant(grant,
                role == "standby"                      ? "Standby"
                : role == "second_copy"                ? "Second copy"
                : client::flag_of(grant, "upcoming")   ? "Grant for its timed change"
                : client::flag_of(grant, "other_spec") ? "Grant of the spec before"
                                                       : "Grant",
                text_of(chain, "source"));
  }
  for (const json::value& agent : client::list_of(chain, "agents")) {
    say("It takes {:.1f}% of the processor time that the agent of {} has for real frames.",
        100 * number_of(agent, "booked"), text_of(agent, "node"));
  }
  if (field_of(chain, "exposed").is_object()) print_protection(chain);
  if (client) print_measured(field_of(chain, "measured"));
  print_saved_late(chain);
  print_ages(chain);
  return kOk;
}

const Registration kExplain({
    "Chains",
    "explain",
    "Show where a chain's deadline goes, hop by hop, with its proven and its measured miss rate",
    with_connection({{"CHAIN", "Its id", Option::required},
                     {"--misses", "List its latest misses instead, each with its time, hop and reason", Option::flag},
                     {"--instance", "Only the miss of this frame, by the number that its programs were told"},
                     {"--since", "Only misses from then on: an age or a local time, such as 12h or 22:00"},
                     {"--until", "The same, for the end"},
                     {"--limit", "Only the latest so many misses [default: 20]"},
                     {"--plant", "Ask no cluster, but read this plant's file and --ledger"},
                     {"--ledger", "A ledger from `schedule` or GET /v1/ledger"}}),
    explain,
});

}  // namespace
}  // namespace hollowmere::cli
