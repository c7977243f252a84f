#include "cli/local_time.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>
#include <algorithm>
#include <ctime>
#include <optional>
#include <set>

#include "base/error.h"
#include "base/wall_clock.h"
#include "format/text.h"

namespace hollowmere::cli {
namespace {

// The C library is asked, since Abseil takes a rule such as TZ=CET-1CEST,M3.5.0,M10.5.0/3 for UTC.
std::tm local_fields(absl::Time time) {
  const std::time_t seconds = absl::ToTimeT(time);
  std::tm fields{.tm_zone = "UTC"};
  localtime_r(&seconds, &fields);
  return fields;
}

absl::TimeZone local_offset_at(absl::Time time) {
  return absl::FixedTimeZone(static_cast<int>(local_fields(time).tm_gmtoff));
}

// A name, and then an offset.
bool is_posix_rule(std::string_view zone) {
  const std::size_t letters = std::ranges::find_if_not(zone, absl::ascii_isalpha) - zone.begin();
  const std::size_t end = zone.starts_with('<') ? zone.find('>') + 1 : letters;
  return end >= 3 && zone.find_first_of("+-0123456789", end) == end;
}

// The C library takes what it does not know for UTC.
void require_known_zone() {
  const char* given = std::getenv("TZ");  // NOLINT(concurrency-mt-unsafe): nothing sets the environment
  const std::string zone(absl::StripPrefix(given != nullptr ? given : "", ":"));
  if (absl::TimeZone loaded; zone.empty() || is_posix_rule(zone) || absl::LoadTimeZone(zone, &loaded)) return;
  throw InputError(fmt::format(
      "TZ={} is no time zone that this machine knows; mend it, or give the time with its offset", format::quote(zone)));
}

absl::Time from_local(absl::CivilSecond civil) {
  std::set<absl::Time> times;
  for (const absl::Duration shift : {absl::Hours(-24), absl::Hours(24)}) {
    const absl::Time time =
        absl::FromCivil(civil, local_offset_at(absl::FromCivil(civil, absl::UTCTimeZone()) + shift));
    if (absl::ToCivilSecond(time, local_offset_at(time)) == civil) times.insert(time);
  }
  if (times.size() == 1) return *times.begin();
  throw InputError(fmt::format("the clocks change that night, so {} comes twice or never; give its offset too",
                               absl::FormatCivilTime(civil)));
}

std::optional<absl::Time> parse_as(const std::string& pattern, const std::string& text) {
  absl::Time time;
  const bool is_time = absl::ParseTime(pattern, text, &time, nullptr);
  return is_time && time != absl::InfiniteFuture() && time != absl::InfinitePast() ? std::optional(time) : std::nullopt;
}

std::optional<absl::Duration> parse_span(const std::string& text) {
  if (std::uint32_t days = 0; text.ends_with('d') && absl::SimpleAtoi(text.substr(0, text.size() - 1), &days))
    return absl::Hours(24) * days;
  absl::Duration span;
  return absl::ParseDuration(text, &span) && span >= absl::ZeroDuration() ? std::optional(span) : std::nullopt;
}

struct Typed {
  absl::Time as_if_utc;
  bool has_date = false;
  std::optional<absl::TimeZone> offset;
};

std::optional<Typed> parse_typed(const std::string& text, Tense tense) {
  if (const auto day = parse_as("%Y-%m-%d", text); day && tense == Tense::past) return Typed{*day, true};
  const std::size_t end = std::min(text.find_first_of("+-ZzU", text.find(':')), text.size());
  Typed typed;
  if (end < text.size()) {
    const auto midnight = parse_as("%Ez", text.substr(end) == "UTC" ? "Z" : text.substr(end));
    if (!midnight) return std::nullopt;
    typed.offset = absl::FixedTimeZone(static_cast<int>(-absl::ToUnixSeconds(*midnight)));
  }
  for (const std::string date : {"%Y-%m-%d ", "%Y-%m-%d%ET", ""}) {
    for (const char* time : {"%H:%M:%E*S", "%H:%M"}) {
      if (const auto read = parse_as(date + time, text.substr(0, end)))
        return Typed{*read, !date.empty(), typed.offset};
    }
  }
  return std::nullopt;
}

absl::Time parse(const std::string& text, Tense tense) {
  const absl::Time now = wall_now();
  const bool is_past = tense == Tense::past;
  if (const auto span = parse_span(text); span && (is_past || text.starts_with('+')))
    return is_past ? std::max(now - *span, absl::UnixEpoch()) : now + *span;
  const std::optional<Typed> typed = parse_typed(text, tense);
  if (!typed) {
    throw InputError(fmt::format("{} is no time such as 06:00, '2031-05-04 06:00', 2031-05-04T06:00:00+02:00 or {}",
                                 format::quote(text), is_past ? "12h" : "+10m"));
  }
  if (!typed->offset) require_known_zone();
  auto [civil, fraction] = std::pair(absl::ToCivilSecond(typed->as_if_utc, absl::UTCTimeZone()),
                                     absl::UTCTimeZone().At(typed->as_if_utc).subsecond);
  if (!typed->has_date) {
    const absl::CivilSecond present = absl::ToCivilSecond(now, typed->offset.value_or(local_offset_at(now)));
    civil = absl::CivilSecond(absl::CivilDay(present)) + absl::ToUnixSeconds(typed->as_if_utc);
    if ((civil <= present) != is_past) civil += absl::ToInt64Seconds(absl::Hours(is_past ? -24 : 24));
  }
  return (typed->offset ? absl::FromCivil(civil, *typed->offset) : from_local(civil)) + fraction;
}

}  // namespace

std::string wall_time_of(const std::string& text, Tense tense) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", parse(text, tense), absl::UTCTimeZone());
}

absl::Time instant_of(const std::string& time) {
  return parse_as(absl::RFC3339_full, time).value_or(absl::InfinitePast());
}

std::string local_time_text(const std::string& time, const char* form) {
  const std::optional<absl::Time> read = parse_as(absl::RFC3339_full, time);
  if (!read) return time;
  return absl::FormatTime(absl::StrReplaceAll(form, {{"%Z", local_fields(*read).tm_zone}}), *read,
                          local_offset_at(*read));
}

}  // namespace hollowmere::cli
