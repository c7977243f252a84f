// GET /v1/changeovers and DELETE /v1/changeovers/{at}.

#include "api/timed.h"

#include <fmt/format.h>
#include <algorithm>
#include <array>
#include <map>

#include "api/changes.h"
#include "api/routes.h"
#include "api/survey.h"
#include "api/writes.h"
#include "base/error.h"
#include "base/wall_clock.h"
#include "format/write.h"

namespace hollowmere::api {
namespace {

// Plant time drifts from the wall clock, and a mistyped year should not hold room for ever.
constexpr Micros kLongestNotice = Micros{31} * 24 * 3'600 * kSecond;

// Well above what a busy controller takes between reading the two clocks.
constexpr Micros kMostDrift = 3 * kSecond;

constexpr std::array<std::string_view, 5> kLists{"add", "move", "retire", "not_ready", "without_program"};

struct Changeover {
  // Clients that chose the same time have each made a change of their own.
  std::map<ChangeId, std::vector<std::string_view>> parts;
  Instant at;
  std::array<std::vector<std::string_view>, kLists.size()> ids;
};

void add_author(Object& out, const ledger::Tables& tables, ChangeId id) {
  const ledger::ChangePtr change = tables.find_change(id);
  const std::optional<AuthorPtr> author = change ? change->made.author : std::nullopt;
  out.add("by", format::author_of({.author = author}));
  if (author && !(*author)->message.empty()) out.add("message", (*author)->message);
}

void add_ids(Object& out, std::string_view name, std::vector<std::string_view> ids, std::size_t most) {
  out.add(fmt::format("{}_count", name), ids.size());
  std::ranges::sort(ids);
  ids.resize(std::min(ids.size(), most));
  out.list(name, ids);
}

}  // namespace

Micros parse_wall_time(std::string_view text) {
  absl::Time time;
  if (!absl::ParseTime(absl::RFC3339_full, std::string(text), &time, nullptr) || time <= absl::UnixEpoch() ||
      time >= absl::FromUnixMicros(kNever)) {
    throw InputError("at: must be a time with its zone, such as 2031-05-04T06:00:00+02:00, not " + format::quote(text),
                     "at");
  }
  return absl::ToUnixMillis(time) * kMillisecond;
}

Micros parse_time_to_set(std::string_view text) {
  const Micros wall_us = parse_wall_time(text);
  if (wall_us - wall_now_us() > kLongestNotice)
    throw InputError(fmt::format("at: {} is more than 31 days away", format::quote(text)), "at");
  return wall_us;
}

// The read comes first, since a controller knows plant time only once it has caught up.
void with_instant(Call& call, Micros wall_us, std::function<void(Call&, const Instant&)> then) {
  call.ask(controller::ReadRevision{}, [wall_us, then = std::move(then)](Call& call, controller::Reply& /*reply*/) {
    // The wall clock is read first, so the delay between the two readings never makes a switch early.
    const Micros ahead_us = wall_us - wall_now_us();
    call.ask(controller::ReadCluster{.with_view = false}, [=](Call& call, controller::Reply& reply) {
      if (!reply.cluster->plant_us || !reply.plant)
        return call.refuse(Reason::no_quorum, "this controller does not know plant time yet");
      const Micros plant_us = *reply.cluster->plant_us + ahead_us;
      const Micros hyperperiod_us = reply.plant->timing().hyperperiod_us;
      // A time that has passed must not be rounded up into the future.
      then(call, {ahead_us > 0 ? ceil_div(plant_us, hyperperiod_us) * hyperperiod_us : plant_us, wall_us});
    });
  });
}

Instant present_of(const ledger::Tables& tables, std::optional<Micros> plant_us) {
  const Micros now_us = plant_us.value_or(tables.time_us);
  const bool is_known = plant_us && tables.wall_us != 0;
  return {now_us, is_known ? tables.wall_us + (now_us - tables.time_us) : wall_now_us()};
}

bool is_off_time(const Instant& at, const Plant& plant, const Instant& now) {
  const Micros late_us = (at.plant_us - now.plant_us) - (at.wall_us - now.wall_us);
  return late_us < -kMostDrift || late_us > kMostDrift + plant.timing().hyperperiod_us;
}

bool next_lacks_an_end(const ledger::Tables& tables, const Chain& chain) {
  return chain.timed && chain.next().spec &&
         (tables.programs->lacks(**chain.next().spec, ProgramRole::source) ||
          tables.programs->lacks(**chain.next().spec, ProgramRole::sink));
}

void add_timed_changeovers(Object& out, const ledger::Tables& tables, const Census& census,
                           std::optional<Micros> plant_us, std::size_t most_ids) {
  std::map<Micros, Changeover> by_time;
  for (const ChainPtr& noted : census.of_note) {
    const Chain& chain = *noted;
    if (!chain.timed) continue;
    Changeover& changeover = by_time[chain.next().at.wall_us];
    changeover.at = chain.next().at;
    changeover.parts[chain.next().change].push_back(chain.id());
    changeover.ids[chain.is_waiting() ? 0 : chain.next().spec ? 1 : 2].push_back(chain.id());
    const bool lacks_an_end = next_lacks_an_end(tables, chain);
    if (!is_ready_to_switch(chain) || lacks_an_end) changeover.ids[3].push_back(chain.id());
    if (lacks_an_end) changeover.ids[4].push_back(chain.id());
  }
  // One that has no member, since it only asks for chains as they are, shows in no status.
  tables.open_changes.for_each([&](const ledger::ChangePtr& change) {
    if (!change || change->as_they_are.empty()) return;
    by_time[change->at->wall_us].at = *change->at;
    by_time[change->at->wall_us].parts.try_emplace(change->id);
  });
  out.objects("changeovers", by_time, [&](Object& one, const auto& entry) {
    format::write_time(one.key("at"), entry.first);
    const Instant& at = entry.second.at;
    add_author(one.add("at_us", at.plant_us), tables, entry.second.parts.rbegin()->first);
    one.add("off_time", plant_us && is_off_time(at, *tables.plant, present_of(tables, plant_us)));
    for (std::size_t kind = 0; kind < kLists.size(); ++kind)
      add_ids(one, kLists[kind], entry.second.ids[kind], most_ids);
    one.objects("parts", entry.second.parts, [&](Object& each, const auto& part) {
      add_author(each.add("id", part.first), tables, part.first);
      add_ids(each, "chains", part.second, most_ids);
    });
  });
}

void list_changeovers(Call& call) {
  call.with_ledger([](Call& call, const ledger::View& view) {
    call.answer(json([&](Object& out) {
      add_timed_changeovers(out.add("revision", view->revision), *view, call.context.surveys.census(*view),
                            view->time_us);
    }));
  });
}

void cancel_changeover(Call& call) {
  const WriteOptions options = unconditional_options(call);
  const Micros wall_us = parse_wall_time(call.id);
  const ledger::Cancel cancel{wall_us, call.target.number("id")};
  const auto describe = [&] {
    return fmt::format("cancel {}{}\n", wall_us, cancel.change ? fmt::format(" {}", *cancel.change) : "");
  };
  call.ask(options.write(cancel, describe), [](Call& call, controller::Reply& reply) {
    const auto answer = [revision = reply.revision, ids = reply.changes](Call& call, const ledger::Tables& tables,
                                                                         unsigned status) {
      call.answer(http::Response{
          status, json([&](Object& out) { add_changes(out.add("revision", revision), call.context, tables, ids); })});
    };
    await_aborts(call, reply.changes, answer);
  });
}

}  // namespace hollowmere::api
