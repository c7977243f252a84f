#include "cli/timed.h"

#include <absl/strings/numbers.h>
#include <absl/time/clock.h>
#include <algorithm>
#include <optional>

#include "base/error.h"
#include "cli/remote.h"
#include "cli/terminal.h"
#include "format/text.h"

namespace hollowmere::cli {
namespace {

namespace json = boost::json;
using client::field_of;
using client::integer_of;
using client::list_of;
using client::text_of;

std::optional<absl::Time> parse_as(std::initializer_list<const char*> patterns, const std::string& text) {
  absl::Time time;
  for (const char* pattern : patterns) {
    const bool is_time = absl::ParseTime(pattern, text, &time, nullptr);
    if (is_time && time != absl::InfiniteFuture() && time != absl::InfinitePast()) return time;
  }
  return std::nullopt;
}

std::optional<absl::Duration> parse_age(const std::string& text) {
  if (std::uint32_t days = 0; text.ends_with('d') && absl::SimpleAtoi(text.substr(0, text.size() - 1), &days))
    return absl::Hours(24) * days;
  absl::Duration age;
  return absl::ParseDuration(text, &age) && age >= absl::ZeroDuration() ? std::optional(age) : std::nullopt;
}

absl::Time parse(const std::string& text, Tense tense) {
  const absl::Time now = absl::Now();
  const bool is_past = tense == Tense::past;
  if (const auto age = parse_age(text); age && is_past) return std::max(now - *age, absl::UnixEpoch());
  if (absl::Duration delay; text.starts_with('+') && absl::ParseDuration(text, &delay)) return now + delay;
  if (const auto time = parse_as({absl::RFC3339_full, "%Y-%m-%d%ET%H:%M%Ez", "%Y-%m-%d %H:%M:%E*S%Ez"}, text))
    return *time;
  auto dated = parse_as({"%Y-%m-%d %H:%M:%S", "%Y-%m-%d %H:%M", "%Y-%m-%d%ET%H:%M:%S", "%Y-%m-%d%ET%H:%M"}, text);
  if (!dated && is_past) dated = parse_as({"%Y-%m-%d"}, text);
  const auto read = dated ? dated : parse_as({"%H:%M:%S", "%H:%M"}, text);
  if (!read) {
    throw InputError(fmt::format("{} is no time such as 06:00, '2031-05-04 06:00', 2031-05-04T06:00:00+02:00 or {}",
                                 format::quote(text), is_past ? "12h" : "+10m"));
  }
  const absl::TimeZone zone = absl::LocalTimeZone();
  absl::CivilSecond civil = absl::ToCivilSecond(*read, absl::UTCTimeZone());
  if (!dated) {
    const absl::CivilSecond present = absl::ToCivilSecond(now, zone);
    civil = absl::CivilSecond(absl::CivilDay(present)) + absl::ToUnixSeconds(*read);
    if ((civil <= present) != is_past) civil += absl::ToInt64Seconds(absl::Hours(is_past ? -24 : 24));
  }
  if (zone.At(civil).kind != absl::TimeZone::TimeInfo::UNIQUE) {
    throw InputError(fmt::format("the clocks change that night, so {} comes twice or never; give its offset too",
                                 absl::FormatCivilTime(civil)));
  }
  return zone.At(civil).pre;
}

int cancel(const Arguments& arguments) {
  if (arguments.has("TIME") && arguments.has("--all")) throw InputError("give a time or --all, not both");
  client::Client client(settings_of(arguments));
  json::array changeovers = list_of(client::get(client, "/v1/changeovers"), "changeovers");
  std::string known;
  for (const json::value& changeover : changeovers) known += "\n  " + timed_summary(changeover);
  if (changeovers.empty() && !arguments.has("--all")) throw InputError("no changeover is set for a time");
  if (arguments.has("TIME")) {
    // Times are shown to the second.
    const std::string wanted = local_time_text(wall_time_of(arguments.text("TIME")));
    const auto is_other = [&](const json::value& one) { return local_time_text(text_of(one, "at")) != wanted; };
    changeovers.erase(std::remove_if(changeovers.begin(), changeovers.end(), is_other), changeovers.end());
    if (changeovers.empty()) throw InputError(fmt::format("no changeover is set for {}, only for:{}", wanted, known));
  } else if (changeovers.size() > 1 && !arguments.has("--all")) {
    throw InputError("several changeovers are set, so give the time of one, or --all:" + known);
  }
  for (const json::value& changeover : changeovers) {
    client::body_of(client.call({"DELETE", "/v1/changeovers/" + client::escape(text_of(changeover, "at"))}));
    if (!arguments.json()) say("Cancelled the changeover at {}.", local_time_text(text_of(changeover, "at")));
  }
  if (arguments.json()) print_json({{"cancelled", changeovers}});
  return kOk;
}

const Registration kCancel({
    "Chains",
    "cancel",
    "Take back a changeover that `apply --at` has set, and free what it has reserved",
    with_connection({{"TIME", "Its time, if several are set"}, {"--all", "Every one", Option::flag}, kMessage}),
    cancel,
});

}  // namespace

std::string wall_time_of(const std::string& text, Tense tense) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", parse(text, tense), absl::UTCTimeZone());
}

std::string local_time_text(const std::string& time, const char* form) {
  const std::optional<absl::Time> read = parse_as({absl::RFC3339_full}, time);
  return read ? absl::FormatTime(form, *read, absl::LocalTimeZone()) : time;
}

std::string timed_summary(const json::value& changeover) {
  std::vector<std::string> counts;
  for (const std::string kind : {"add", "move", "retire"}) {
    if (const std::int64_t count = integer_of(changeover, kind + "_count"); count > 0)
      counts.push_back(fmt::format("{} to {}", count, kind));
  }
  const std::int64_t late = integer_of(changeover, "not_ready_count");
  return fmt::format("{}: {}; {}", local_time_text(text_of(changeover, "at")), fmt::join(counts, ", "),
                     late == 0 ? "ready" : fmt::format("{} not ready", late));
}

std::string note_with_time(const json::value& status) {
  const json::value& next = field_of(status, "next");
  std::string note = note_on(status);
  if (next.is_null()) return note;
  const std::string change = text_of(next, "change");
  const json::value& hindrance = field_of(next, "hindrance");
  const std::string doubt = client::flag_of(next, "ready") ? ""
                            : hindrance.is_null()          ? ", not ready yet"
                                                           : ", but needs a way around " + part_name(hindrance);
  return fmt::format("{}{}{}s at {}{}", note, note.empty() ? "" : "; ", change == "add" ? "start" : change,
                     local_time_text(text_of(next, "at")), doubt);
}

}  // namespace hollowmere::cli
