#include <absl/strings/str_replace.h>
#include <algorithm>
#include <cmath>
#include <map>
#include <span>

#include "base/error.h"
#include "cli/changeover.h"
#include "cli/remote.h"
#include "cli/stamps.h"
#include "cli/terminal.h"
#include "cli/timed.h"
#include "cli/wording.h"

namespace hollowmere::cli {
namespace {

namespace json = boost::json;
using client::field_of;
using client::list_of;
using client::text_of;

// Of the entries of one changeover or one failure, unless --all is given.
constexpr std::size_t kShownOfRun = 12;
constexpr std::size_t kMostEntries = 1'000'000;

std::string gap_text(double us) { return duration_text(us < 10 * kMillisecond ? us : std::round(us / 1e3) * 1e3); }

// Nodes explain the links around them, so beside nodes those are only counted.
std::string parts_text(const json::value& entry) {
  const json::array& nodes = list_of(field_of(entry, "parts"), "nodes");
  const json::array& links = list_of(field_of(entry, "parts"), "links");
  const auto named = [](const char* noun, const json::array& ids) {
    return fmt::format("{}{} {}", noun, ids.size() == 1 ? "" : "s", some_of(ids, 4));
  };
  if (nodes.empty()) return links.empty() ? "" : named("link", links);
  return named("node", nodes) + (links.empty() ? "" : ", with " + counted(links.size(), "link"));
}

std::string error_text(const json::value& entry) {
  const json::value& error = field_of(entry, "error");
  return fmt::format("{}: {}", text_of(error, "reason"), text_of(error, "message"));
}

std::string outcome_text(const json::value& entry) {
  const std::string state = text_of(entry, "state");
  if (state == "revoked") return "revoked (" + error_text(entry) + ")";
  if (state == "displaced") return "has no place yet";
  if (state != "running") return state == "retired" ? "retired meanwhile" : "changed meanwhile";
  if (const json::array& without = list_of(entry, "without"); !without.empty())
    return "runs on without " + some_of(without);
  const json::array& was_on = list_of(entry, "was_on");
  const json::array& went_to = list_of(entry, "went_to");
  std::string text = went_to.empty() ? "runs on" : (was_on == went_to ? "stayed on " : "to ") + some_of(went_to);
  if (!was_on.empty() && was_on != went_to) text = fmt::format("from {} {}", some_of(was_on), text);
  if (const std::string carrier = text_of(entry, "carried_by"); !carrier.empty()) {
    text += field_of(entry, "via").is_null()
                ? " on its " + carrier
                : fmt::format(" by way of its {} on {}", carrier, some_of(list_of(entry, "via")));
  }
  if (field_of(entry, "gap_us").is_null()) return text;
  const double gap_us = client::number_of(entry, "gap_us");
  const bool is_graph = !field_of(entry, "sinks").is_null();
  const bool measured = client::flag_of(entry, "measured");
  if (is_graph && !measured) return fmt::format("{}; gap of about {} or more", text, gap_text(gap_us));
  if (gap_us == 0) return fmt::format("{}; no gap at {}", text, is_graph ? "any sink" : text_of(entry, "sink"));
  return fmt::format("{}; gap of {}{} at {}", text, measured ? "" : "about ", gap_text(gap_us), text_of(entry, "sink"));
}

std::string course_of(const json::value& entry) {
  const json::array& lacked = list_of(entry, "was_without");
  if (lacked.empty()) return outcome_text(entry);
  return fmt::format("{}; ran without {} for {}", outcome_text(entry), some_of(lacked),
                     gap_text(client::number_of(entry, "was_without_us")));
}

std::string purpose_text(const json::value& entry) {
  const std::string purpose = text_of(entry, "purpose");
  if (purpose == "make_room") return "to make room for a request; ";
  if (purpose == "rebalance") return "to rebalance the plant; ";
  if (purpose == "merge") return "to merge batches; ";
  if (purpose == "heal") return "to get back what a failure cost it; ";
  return purpose == "yield" ? "so that another chain gets back what a failure cost it; " : "";
}

std::string outage_text(const json::value& entry) {
  const std::string part = (field_of(entry, "way").is_null() ? "" : "its way over ") + parts_text(entry);
  if (part.empty()) return purpose_text(entry) + course_of(entry);
  if (const std::string program = text_of(entry, "program"); !program.empty())
    return fmt::format("lost the program {} of {}; {}", program, part, course_of(entry));
  if (text_of(entry, "kind") != "moved") return fmt::format("lost {}; {}", part, course_of(entry));
  const std::string condition = text_of(entry, "condition");
  return fmt::format("{} is {}; {}", part, condition == "healthy" ? text_of(entry, "mode") : condition,
                     course_of(entry));
}

std::string interruption_text(const json::value& entry) {
  const std::string role = text_of(entry, "role");
  const std::string ailment = text_of(entry, "ailment");
  const std::string node = some_of(list_of(field_of(entry, "parts"), "nodes"));
  const std::string who = ailment == "spoils" ? "the frames from " + node
                          : role == "stage"   ? fmt::format("the program {} on {}", text_of(entry, "program"), node)
                                              : fmt::format("the {} on {}", role, node);
  const std::string since = local_time(field_of(entry, "since"), true);
  if (text_of(entry, "kind") == "resumed")
    return fmt::format("{}, after {} from {}", who, gap_text(client::number_of(entry, "lasted_us")), since);
  const char* what = ailment == "gone"    ? "has been gone"
                     : ailment == "hangs" ? "has not answered"
                     : ailment == "fails" ? "has failed or overrun on every frame"
                                          : "have failed in a stage that is not to blame";
  return fmt::format("{} {} since {}", who, what, since);
}

std::string change_text(const json::value& entry) {
  std::string text = "change " + text_of(entry, "change_id");
  if (field_of(entry, "due").is_string()) text += ", set for " + local_time_text(text_of(entry, "due"));
  return field_of(entry, "error").is_object() ? fmt::format("{}; {}", text, error_text(entry)) : text;
}

std::string detail_of(const json::value& entry) {
  const json::value& spec = field_of(entry, "spec");
  if (text_of(entry, "kind") == "change") return change_text(entry);
  if (field_of(entry, "ailment").is_string()) return interruption_text(entry);
  if (field_of(entry, "state").is_string()) return outage_text(entry);
  if (field_of(entry, "error").is_object() && field_of(entry, "previous").is_object())
    return fmt::format("{}; {}", differences(field_of(entry, "previous"), spec), error_text(entry));
  if (field_of(entry, "error").is_object()) return error_text(entry);
  if (field_of(entry, "due").is_string())
    return fmt::format("{} at {}", spec.is_object() ? "a put" : "its retirement",
                       local_time_text(text_of(entry, "due")));
  if (field_of(entry, "previous").is_object()) return differences(field_of(entry, "previous"), spec);
  if (!spec.is_object()) return parts_text(entry) + text_of(entry, "name");
  return fmt::format("{} to {} within {}", some_of(ends_of(spec, "source"), 4), some_of(ends_of(spec, "sink"), 4),
                     duration_text(client::number_of(spec, "deadline_us")));
}

std::string event_of(const json::value& entry) {
  const std::string kind = text_of(entry, "kind");
  if (kind == "change") return text_of(entry, "change_state");
  if (kind == "verdict") return text_of(entry, "condition");
  if (kind == "maintenance") return text_of(entry, "mode") == "open" ? "uncordoned" : text_of(entry, "mode");
  return absl::StrReplaceAll(kind, {{"_", " "}});
}

// The entries of one changeover, or of one failure.
bool is_same_run(const json::value& first, const json::value& other) {
  const auto same = [&](const char* field) { return field_of(first, field) == field_of(other, field); };
  const auto sort_of = [](const json::value& entry) {
    const std::string kind = text_of(entry, "kind");
    return std::tuple(field_of(entry, "chain").is_string(), field_of(entry, "state").is_string(), kind == "refused",
                      kind == "timed", kind == "cancelled");
  };
  return same("by") && same("message") && sort_of(first) == sort_of(other) && field_of(first, "chain").is_string() &&
         (!field_of(first, "state").is_string() ||
          text_of(first, "at").substr(0, 16) == text_of(other, "at").substr(0, 16));
}

// Such as "250 displaced, 3 of them revoked; the longest gap was 80 ms".
std::string summary_of(std::span<const json::value> entries) {
  std::map<std::string, std::size_t> counts;
  double longest_us = 0;
  for (const json::value& entry : entries) {
    ++counts[text_of(entry, "state") == "revoked" ? "revoked" : event_of(entry)];
    longest_us = std::max(longest_us, client::number_of(entry, "gap_us"));
  }
  std::vector<std::string> words;
  words.reserve(counts.size());
  for (const auto& [kind, count] : counts) words.push_back(fmt::format("{} {}", count, kind));
  return fmt::format("{}{}", fmt::join(words, ", "), longest_us > 0 ? "; longest gap " + gap_text(longest_us) : "");
}

void print_story(json::array entries, bool folds) {
  Table table({"TIME", "BY", "EVENT", "CHAIN", "DETAIL"});
  bool folded = false;
  for (std::span<json::value> rest(entries.data(), entries.size()); !rest.empty();) {
    const auto is_other = [&](const json::value& entry) { return !is_same_run(rest.front(), entry); };
    const std::span run(rest.begin(), std::find_if(rest.begin() + 1, rest.end(), is_other));
    const std::size_t shown = folds && run.size() > kShownOfRun + 1 ? kShownOfRun : run.size();
    const std::string ended = local_time(field_of(run.back(), "at"), true);
    if (shown < run.size())
      std::ranges::stable_partition(run, [](const json::value& entry) { return text_of(entry, "state") == "revoked"; });
    for (const json::value& entry : run.first(shown)) {
      std::string detail = detail_of(entry);
      if (field_of(entry, "message").is_string())
        detail += fmt::format("{}\"{}\"", detail.empty() ? "" : "  ", text_of(entry, "message"));
      table.add({local_time(field_of(entry, "at"), true), text_of(entry, "by"), event_of(entry),
                 text_of(entry, "chain"), std::move(detail)});
    }
    if (shown < run.size()) {
      table.add({ended, text_of(run.back(), "by"), "...", fmt::format("{} more", run.size() - shown),
                 summary_of(run.subspan(shown))});
      folded = true;
    }
    rest = rest.subspan(run.size());
  }
  table.print();
  if (folded) remark("--all lists every entry, and `history CHAIN` all of one chain.");
}

int history(const Arguments& arguments) {
  std::string target = fmt::format("/v1/history?limit={}", kMostEntries);
  if (arguments.has("CHAIN")) target += "&chain=" + client::escape(arguments.text("CHAIN"));
  const auto time_of = [&](const char* name) {
    return arguments.has(name) ? wall_time_of(arguments.text(name), Tense::past) : "";
  };
  const std::string since = time_of("--since");
  std::string until = time_of("--until");
  const auto ends_first = [&] { return !until.empty() && instant_of(until) < instant_of(since); };
  // The present shift ends at a time of day that is still to come.
  if (ends_first() && arguments.text("--until").find(':') != std::string::npos)
    until = wall_time_of(arguments.text("--until"), Tense::future);
  if (ends_first()) {
    throw InputError(
        fmt::format("--until is {}, which is before --since, {}", local_time_text(until), local_time_text(since)));
  }
  if (!since.empty()) target += "&since=" + client::escape(since);
  if (!until.empty()) target += "&until=" + client::escape(until);
  client::Client client(settings_of(arguments));
  json::value story = client::get(client, target);
  if (arguments.json()) {
    print_json(story);
    return kOk;
  }
  json::array& entries = story.at("entries").as_array();
  entries.empty() ? remark("Nothing happened.")
                  : print_story(std::move(entries), !arguments.has("--all") && !arguments.has("CHAIN"));
  if (const json::value& after = field_of(story, "complete_after"); after.is_string())
    remark(fmt::format("Some entries from before {} are no longer kept.", local_time(after, true)));
  return kOk;
}

const Registration kHistory({
    "Chains",
    "history",
    "Tell who changed what and why, what failed, where each chain went, and what was refused",
    with_connection({{"CHAIN", "Only this chain's story"},
                     {"--since",
                      "An age or a local time, such as 12h, 7d, 22:00 or 2027-01-06T22:00 [default: all that is kept]"},
                     {"--until", "The same, for the end"},
                     {"--all", "List every chain of a large changeover or failure", Option::flag}}),
    history,
});

}  // namespace
}  // namespace hollowmere::cli
