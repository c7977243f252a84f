#include "commands/figures.h"

#include "cli/terminal.h"
#include "client/calls.h"

namespace hollowmere::cli {
namespace {

namespace json = boost::json;
using client::field_of;
using client::integer_of;
using client::number_of;
using client::text_of;

std::string milliseconds(const json::value& object, std::string_view field) {
  const double ms = number_of(object, field);
  return field_of(object, field).is_null() ? "-"
                                           : fmt::format("{:.{}f}", ms,
                                                         ms >= 100 || ms == int(ms) ? 0
                                                         : ms >= 10                 ? 1
                                                                                    : 2);
}

void print_delivery(const json::value& delivery) {
  if (delivery.is_null()) return say("The sinks' counts could not be read.");
  Table table({"DELIVERY", "CHAINS", "CYCLES", "ON TIME", "JITTER", "NO GRANT", "HOST LAG", "LOST"});
  for (const auto& [label, name] :
       {std::pair{"healthy paths", "healthy_paths"}, {"  of them moved", "moved"}, {"failed paths", "failed_paths"}}) {
    const json::value& group = field_of(delivery, name);
    const json::value& missed = field_of(group, "missed");
    if (integer_of(group, "cycles") == 0) continue;
    table.add({label, text_of(group, "chains"), text_of(group, "cycles"),
               fmt::format("{:.4f}%", 100 * number_of(group, "on_time") / number_of(group, "cycles")),
               text_of(missed, "jitter"), text_of(missed, "no_grant"), text_of(missed, "host_lag"),
               text_of(missed, "lost")});
  }
  table.print();
}

}  // namespace

std::vector<std::string> summary_row(std::string label, const json::value& summary) {
  return {std::move(label), text_of(summary, "count"), milliseconds(summary, "p50"), milliseconds(summary, "p99"),
          milliseconds(summary, "max")};
}

std::string requests_text(const json::value& counts) {
  std::string text = fmt::format("{} admitted, {} refused", text_of(counts, "admitted"), text_of(counts, "refused"));
  std::vector<std::string> reasons;
  for (const auto& [reason, count] : field_of(counts, "refused_by_reason").as_object()) {
    reasons.push_back(fmt::format("{} {}", std::string_view(reason), json_text(count)));
  }
  if (!reasons.empty()) text += fmt::format(" ({})", fmt::join(reasons, ", "));
  if (integer_of(counts, "retired") > 0) text += fmt::format(", {} retired", text_of(counts, "retired"));
  if (integer_of(counts, "unknown") > 0) text += fmt::format(", {} with NO ANSWER", text_of(counts, "unknown"));
  return text;
}

void print_faults(const json::value& report) {
  Table table({"FAULT", "ON PATH", "DISPLACED", "RE-PLACED", "REVOKED", "OUTAGE ms p50/p99/max", "SLOWEST ms"});
  std::int64_t unresolved = 0;
  for (const json::value& fault : client::list_of(report, "faults")) {
    const json::value& outage = field_of(fault, "outage_ms");
    unresolved += integer_of(fault, "unresolved");
    table.add({text_of(fault, "what"), text_of(fault, "on_path"), text_of(fault, "displaced"),
               text_of(fault, "replaced"), text_of(fault, "revoked"),
               fmt::format("{} / {} / {}", milliseconds(outage, "p50"), milliseconds(outage, "p99"),
                           milliseconds(outage, "max")),
               milliseconds(fault, "slowest_ms")});
  }
  if (!client::list_of(report, "faults").empty()) table.print();
  if (unresolved > 0) say("{} neither re-placed nor revoked.", counted(unresolved, "displaced chain"));
  const json::value& alarms = field_of(report, "false_alarms");
  say("False alarms: {} suspected, {} displaced, {} revoked.", counted(integer_of(alarms, "links"), "link"),
      counted(integer_of(alarms, "chains_displaced"), "chain"), text_of(alarms, "chains_revoked"));
}

void print_report(const json::value& report) {
  const json::value& load = field_of(report, "load");
  const json::value& changes = field_of(report, "changes");
  const json::value& chains = field_of(report, "chains");
  say("Initial load: {}; decided in {:.2f} s, running in {:.2f} s.", requests_text(load),
      number_of(load, "decided_ms") / 1000, number_of(load, "running_ms") / 1000);
  say("Changes: {}, in {:.1f} s, with {} sent again.", requests_text(changes), number_of(changes, "duration_ms") / 1000,
      text_of(changes, "retries"));
  say("At the end: {} running, {} admitted, {} displaced, {} revoked.", text_of(chains, "running"),
      text_of(chains, "admitted"), text_of(chains, "displaced"), text_of(chains, "revoked"));
  if (integer_of(report, "event_gaps") > 0) say("The event stream fell behind, so some waits are overstated.");
  print_line("");
  Table waits({"WAIT ms", "COUNT", "p50", "p99", "MAX"});
  for (const char* until : {"decided", "admitted", "running"}) {
    waits.add(summary_row(fmt::format("until {}", until), field_of(field_of(report, "waits_ms"), until)));
  }
  waits.print();
  print_line("");
  print_faults(report);
  print_line("");
  print_delivery(field_of(report, "delivery"));
}

}  // namespace hollowmere::cli
