#include <fmt/ranges.h>
#include <array>

#include "cli/remote.h"
#include "cli/terminal.h"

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
  for (const json::value& node : client::list_of(parts, "nodes"))
    names.push_back(fmt::format("node {}", std::string_view(node.as_string())));
  for (const json::value& link : client::list_of(parts, "links"))
    names.push_back(fmt::format("link {}", std::string_view(link.as_string())));
  return fmt::format("{}", fmt::join(names, ", "));
}

// Every column is in microseconds, and the last runs up to the deadline.
void print_grant(const json::value& grant, const std::string& title, const std::string& source) {
  print_line("");
  say("{} ({}), released {} us into each period. Proven chance of a miss: at most {}.", title, text_of(grant, "phase"),
      text_of(grant, "release_us"), rate_text(number_of(grant, "miss_bound")));
  Table table({"HOP", "WAIT", "SEND", "COMPUTE", "DELAY", "JITTER", "CHANCES", "ELAPSED us"});
  std::array<std::int64_t, 5> totals{integer_of(grant, "wait_us"), 0, 0, 0, integer_of(grant, "source_jitter_us")};
  std::int64_t elapsed = totals[0] + totals[4];
  const auto cell = [](std::int64_t us) { return us > 0 ? std::to_string(us) : ""; };
  if (elapsed > 0) table.add({"at " + source, cell(totals[0]), "", "", "", cell(totals[4]), "", cell(elapsed)});
  for (const json::value& hop : client::list_of(grant, "hops")) {
    const bool link = field_of(hop, "link").is_string();
    const std::int64_t service = integer_of(hop, "service_us");
    const std::array times{integer_of(hop, "wait_us"), link ? service : 0, link ? 0 : service,
                           integer_of(hop, "delay_us"), integer_of(hop, "jitter_us")};
    std::vector<std::string> row{
        link ? fmt::format("{} -> {} ({})", text_of(hop, "from"), text_of(hop, "to"), text_of(hop, "link"))
             : "on " + text_of(hop, "node")};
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
  table.add({"slack", "", "", "", "", "", "", text_of(grant, "slack_us")});
  table.add({"deadline", "", "", "", "", "", "", text_of(grant, "deadline_us")});
  table.print("  ");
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
  say("It would stop with the loss of: {}.", parts_text(field_of(chain, "exposed")));
  say("Any other single loss leaves a gap of at most {}.", duration_text(number_of(chain, "gap_us")));
}

void print_measured(const json::value& measured) {
  print_line("");
  if (measured.is_null()) return say("Measured: no cycle has been counted at the sink.");
  const json::value& missed = field_of(measured, "missed");
  say("Measured: {} of {} cycles missed, a rate of {}.",
      integer_of(measured, "cycles") - integer_of(measured, "on_time"), text_of(measured, "cycles"),
      rate_text(number_of(measured, "miss_rate")));
  if (number_of(measured, "miss_rate") == 0) return;
  std::string causes;
  for (const MissCause& cause : kMissCauses) {
    const std::string count = text_of(missed, cause.name);
    if (!count.empty()) causes += fmt::format("{}{} {}", causes.empty() ? "" : ", ", cause.name, count);
  }
  std::ranges::replace(causes, '_', ' ');
  say("  By cause: {}. The longest gap was {}.", causes, counted(integer_of(measured, "longest_gap_cycles"), "cycle"));
}

int explain(const Arguments& arguments) {
  client::Client client(settings_of(arguments));
  const std::string path = client::chain_path(arguments.text("CHAIN"));
  const json::value chain = client::get(client, path + "/explain");
  if (arguments.json()) {
    print_json(chain);
    return kOk;
  }
  say("{} is {} (revision {}): from {} to {} every {}, within {}, missing at most {:g}.", text_of(chain, "id"),
      text_of(chain, "state"), text_of(chain, "revision"), text_of(chain, "source"), text_of(chain, "sink"),
      duration_text(number_of(chain, "period_us")), duration_text(number_of(chain, "deadline_us")),
      number_of(chain, "max_miss"));
  if (field_of(chain, "advice").is_string()) say("{}.", text_of(chain, "advice"));
  if (field_of(chain, "reason").is_string()) {
    const json::value status = client::get(client, path);
    print_refusal("Why", field_of(status, "reason").is_string() ? status : chain);
  }
  for (const json::value& grant : client::list_of(chain, "grants")) {
    const std::string role = text_of(grant, "role");
    print_grant(grant,
                role == "standby"       ? "Standby"
                : role == "second_copy" ? "Second copy"
                                        : "Grant",
                text_of(chain, "source"));
  }
  if (field_of(chain, "exposed").is_object()) print_protection(chain);
  print_measured(field_of(chain, "measured"));
  return kOk;
}

const Registration kExplain({
    "Chains",
    "explain",
    "Show where a chain's deadline goes, hop by hop, with its proven and its measured miss rate",
    with_connection({{"CHAIN", "Its id", Option::required}}),
    explain,
});

}  // namespace
}  // namespace hollowmere::cli
