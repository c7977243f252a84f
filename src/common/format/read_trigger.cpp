#include "format/read_trigger.h"

#include <fmt/format.h>
#include <algorithm>

#include "analysis/pool.h"
#include "format/read_period.h"
#include "format/read_state.h"
#include "format/text.h"
#include "model/graph.h"
#include "model/state.h"

namespace hollowmere::format {
namespace {

constexpr std::int16_t kMostSeatsOfAPool = 1'024;

void refuse_pairs(const Field& trigger, const Fields& fields, const Spec& spec) {
  if (fields.find("rate_hz")) trigger.fail("cannot go with rate_hz: a source either waits for parts or runs freely");
  if (fields.find("release_us")) trigger.fail("cannot go with release_us: a part may come at any time");
  if (!spec.other_sources.empty()) {
    trigger.fail(
        "cannot go with several sources, since nothing says which of their frames belong to one part. "
        "Give each camera a chain, and join the results by their tags");
  }
  if (has_state(spec)) {
    trigger.fail(
        "cannot go with state_bytes, since a state is back only at the deadline of the frame before, "
        "and the next part may come sooner. Keep the state in the sink's program");
  }
}

Trigger read_rate(const Field& field, const Timing& timing) {
  const Fields own(field, {"min_gap_us", "burst"});
  const std::optional<Field> burst = own.find("burst");
  return {own.get("min_gap_us").integer(timing.slot_us, kLongestGap),
          burst ? burst->integer<std::int32_t>(1, kLargestBurst) : 1};
}

Pool read_pool(const Field& field, const Timing& timing) {
  const Fields own(field, {"cameras", "min_gap_us", "seats", "seat"});
  Pool pool{.min_gap_us = own.get("min_gap_us").integer(timing.slot_us, kLongestGap), .seats = 1};
  if (const auto seats = own.find("seats")) pool.seats = seats->integer<std::int16_t>(1, kMostSeatsOfAPool);
  pool.cameras = own.get("cameras").integer<std::int32_t>(1, pool.seats * analysis::kMostCamerasForASeat);
  pool.seat = pool.seats == 1 ? 1 : 0;
  if (const auto seat = own.find("seat")) pool.seat = seat->integer<std::int16_t>(1, pool.seats);
  return pool;
}

// A status has the trigger too, so that its readers need not know of pools.
void derive_from_pool(const Fields& fields, const Timing& timing, Spec& spec) {
  const std::optional<Field> stated = fields.find("period_us");
  spec.max_miss /= 2;
  while (!analysis::derive_trigger(spec)) {
    if (stated || spec.period_us == timing.slot_us) {
      fields.get("pool").fail(
          fmt::format("has too many cameras for its seats: with a period of {} us, over {:g} of the frames could wait "
                      "past the deadline. Give it more seats, {}or a later deadline",
                      spec.period_us, spec.max_miss, stated ? "a shorter period_us " : ""));
    }
    spec.period_us = period_up_to(timing, spec.period_us - 1);
  }
  if (const auto trigger = fields.find("trigger"); trigger && (!stated || read_rate(*trigger, timing) != spec.trigger))
    trigger->fail("follows from the pool and its period_us, so leave it out");
}

}  // namespace

void read_trigger(const Fields& fields, const Timing& timing, Spec& spec) {
  const std::optional<Field> pool = fields.find("pool");
  const std::optional<Field> field = pool ? pool : fields.find("trigger");
  if (!field) return;
  if (pool) spec.pool = read_pool(*pool, timing);
  spec.trigger = pool ? Trigger{spec.pool.min_gap_us, 1} : read_rate(*field, timing);
  refuse_pairs(*field, fields, spec);
  const Micros longest_us = std::min(spec.trigger.min_gap_us, kLongestStandingPeriod);
  if (const std::optional<Field> stated = fields.find("period_us")) {
    if (spec.period_us > longest_us)
      stated->fail(fmt::format("is {}; with this trigger it may be at most {}", spec.period_us, longest_us));
  } else {
    const Micros deadline_us = std::ranges::min(sinks_of(spec), {}, &Sink::deadline_us).deadline_us;
    spec.period_us = period_up_to(timing, std::min(longest_us, (deadline_us - 1) / spec.trigger.burst));
  }
  if (pool) derive_from_pool(fields, timing, spec);
  if (const std::int64_t bytes = std::int64_t{spec.bytes} * spec.trigger.burst;
      spec.attached && bytes > kMostBurstBytes) {
    field->fail(fmt::format("has bursts of {} bytes, which the source's agent would have to hold; the limit is {}",
                            bytes, kMostBurstBytes));
  }
}

std::vector<Recipe> read_recipes(const Field& field, const Fields& spec) {
  if (!spec.find("trigger") && !spec.find("pool"))
    field.fail(R"(need a "trigger", since a source picks one for each frame that it pushes)");
  if (field.object().size() > kMaxRecipes)
    field.fail(fmt::format("has {} entries; the limit is {}", field.object().size(), kMaxRecipes));
  std::vector<Recipe> recipes;
  std::size_t bytes = 0;
  for (const auto& [name, value] : field.object()) {
    if (name.empty() || name.size() > kMaxRecipeNameBytes || name.find('\0') != std::string_view::npos)
      field.fail(
          fmt::format("the name {} must have 1 to {} bytes, and none may be 0", quote(name), kMaxRecipeNameBytes));
    bytes += recipes.emplace_back(Recipe{name, read_params(Field(value, field, name))}).params.size();
    if (bytes > kMaxRecipesBytes)
      field.fail(fmt::format("take more than the limit of {} bytes, as JSON without spaces", kMaxRecipesBytes));
  }
  std::ranges::sort(recipes, {}, &Recipe::name);
  return recipes;
}

}  // namespace hollowmere::format
