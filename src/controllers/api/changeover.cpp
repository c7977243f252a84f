// POST /v1/changeovers.

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include "api/batch.h"
#include "api/json.h"
#include "api/routes.h"
#include "api/timed.h"
#include "base/codec.h"
#include "base/error.h"
#include "format/read.h"
#include "format/write.h"

namespace hollowmere::api {
namespace {

using format::Field;
using format::Fields;

// Well within the idempotency keys that the ledger keeps, so that a whole changeover can be sent again.
constexpr std::size_t kMaxChanges = 200'000;

struct Changeover {
  bool atomic = false;
  bool make_room = false;
  std::vector<ledger::Step> steps;
  std::optional<Instant> at;
  std::vector<ledger::ChainCondition> if_chains;
};

std::optional<Revision> read_if_match(const Fields& change) {
  const auto field = change.find("if_match");
  return field ? std::optional(field->integer<Revision>(0, INT64_MAX)) : std::nullopt;
}

std::optional<SpecPtr> read_if_spec(const Fields& change, const Plant& plant, std::string_view id) {
  const auto field = change.find("if_spec");
  return field ? std::optional(std::make_shared<const Spec>(format::read_spec(*field, plant, id))) : std::nullopt;
}

ledger::Step read_step(const Field& field, const Plant& plant) {
  if (Fields(field).get("op").one_of({"put", "retire"}) == 1) {
    const Fields retire(field, {"op", "id", "if_match", "if_spec", "pruned"});
    static_cast<void>(retire.flag("pruned"));  // a saved plan's mark for `apply`
    const std::string_view id = retire.get("id").name();
    return ledger::Retire{std::string(id), read_if_match(retire), read_if_spec(retire, plant, id)};
  }
  const Fields put(field,
                   {"op", "chain", "if_match", "if_spec", "interrupt", "successor", "may_wait", "grants", "fallbacks"});
  auto spec = std::make_shared<const Spec>(format::read_spec(put.get("chain"), plant));
  require_reachable(spec->id, "chain.id");
  ledger::Put step{std::move(spec), read_if_match(put), put.flag("interrupt")};
  step.is_successor = put.flag("successor");
  step.may_wait = put.flag("may_wait");
  if (step.may_wait && !step.spec->readmit) put.get("may_wait").fail("needs a chain with readmit");
  step.if_spec = read_if_spec(put, plant, step.spec->id);
  step.suggested.value = format::read_grants(put, plant, step.spec);
  return step;
}

ledger::ChainCondition read_condition(const Field& field) {
  const Fields fields(field, {"id", "is", "unchanged_since"});
  ledger::ChainCondition condition{std::string(fields.get("id").name())};
  if (const auto need = fields.find("is"))
    condition.need =
        need->one_of({"in_force", "tried"}) == 0 ? ledger::ChainCondition::in_force : ledger::ChainCondition::tried;
  if (const auto since = fields.find("unchanged_since")) condition.since = since->integer<Revision>(0, INT64_MAX);
  return condition;
}

// Steps that are decided as one may name an id once, or retire it and then put it.
void check_ids(const std::vector<ledger::Step>& steps, const format::Items& changes, bool is_timed) {
  absl::flat_hash_map<std::string_view, std::size_t> last_of;
  for (std::size_t index = 0; index < steps.size(); ++index) {
    const auto [last, first] = last_of.try_emplace(id_of(steps[index]), index);
    const auto* put = std::get_if<ledger::Put>(&steps[index]);
    if (first && is_timed && put != nullptr && put->interrupt)
      Fields(changes[index]).get("interrupt").fail("cannot go with `at`, since the old specs run until then");
    if (first) continue;
    if (std::holds_alternative<ledger::Put>(steps[last->second]) ||
        std::holds_alternative<ledger::Retire>(steps[index])) {
      changes[index].fail(fmt::format(
          "{} is also in changes[{}]; an atomic changeover or a dry run names an id once, or retires and then puts it",
          format::quote(last->first), last->second));
    }
    last->second = index;
  }
}

// Null unless the changeover is timed, and retires and then puts one id.
RefusalPtr timed_interruption_in(const Changeover& changeover) {
  absl::flat_hash_set<std::string_view> ids;
  for (std::size_t index = 0; changeover.at && index < changeover.steps.size(); ++index) {
    const std::string& id = id_of(changeover.steps[index]);
    if (ids.insert(id).second) continue;
    const std::string field = fmt::format("changes[{}]", index);
    return std::make_shared<const Refusal>(Refusal{
        .reason = Reason::bad_input,
        .message =
            fmt::format("{}: a retire and then a put interrupt {}, and so cannot go with `at`; send the put alone",
                        field, format::quote(id)),
        .field = field});
  }
  return nullptr;
}

Changeover read_changeover(const boost::json::value& value, const Plant& plant, bool dry_run) {
  const Fields body(Field(value), {"changes", "atomic", "make_room", "at", "cycle_us", "if_chains", "undo"});
  static_cast<void>(body.flag("undo"));  // an undo file's mark for `apply`
  if (const auto cycle = body.find("cycle_us");
      cycle && cycle->integer<std::int32_t>(1, INT32_MAX) != plant.timing().cycle_us)
    cycle->fail("is no longer the plant's, so a spec without period_us would get another period");
  Changeover changeover{body.flag("atomic"), body.flag("make_room")};
  if (const auto at = body.find("at")) {
    if (body.find("atomic") && !changeover.atomic) at->fail("makes a changeover atomic");
    changeover.atomic = true;
    changeover.at = {.wall_us = parse_time_to_set(at->text())};
  }
  const format::Items changes =
      body.get("changes").items(changeover.atomic ? controller::kMaxAtomicSteps : kMaxChanges);
  changeover.steps.reserve(changes.size());
  for (const Field change : changes) {
    const auto* put = std::get_if<ledger::Put>(&changeover.steps.emplace_back(read_step(change, plant)));
    if (put != nullptr && put->may_wait && changeover.atomic)
      Fields(change).get("may_wait").fail("cannot go in an atomic changeover");
  }
  if (const auto conditions = body.find("if_chains")) {
    if (!changeover.atomic || changes.empty()) conditions->fail("needs an atomic changeover that has changes");
    for (const Field condition : conditions->items(kMaxChanges))
      changeover.if_chains.push_back(read_condition(condition));
  }
  if (changeover.atomic || dry_run) check_ids(changeover.steps, changes, changeover.at.has_value());
  return changeover;
}

std::string describe(const Changeover& changeover, const WriteOptions& options, const Plant& plant) {
  std::string text = (changeover.atomic ? "atomic\n" : "each\n") + api::describe(options.if_match) + "changes\n";
  if (changeover.at) text += fmt::format("at {}\n", changeover.at->wall_us);
  for (const ledger::Step& step : changeover.steps) text += api::describe(step, &plant);
  for (const ledger::ChainCondition& condition : changeover.if_chains) text += "if chain " + encode(condition);
  return text;
}

// Of a suggested grant, only what the client has said: the rest is worked out on a plant that may change before a
// retry.
void add_details(WriteOptions& options, const Changeover& changeover, const Plant& plant) {
  for (const ledger::Step& step : changeover.steps) {
    const auto* put = std::get_if<ledger::Put>(&step);
    if (put == nullptr) continue;
    std::string text = encode(put->is_successor);
    for (const GrantPtr& grant : put->suggested.value) {
      text += encode(grant->release_us);
      for (const Hop& hop : grant->hops) {
        text += encode(plant.part_id(part_of(hop.resource)));
        for (const Run& run : hop.runs) text += encode(run);
      }
    }
    options.add_detail(text);
  }
}

void answer_with_results(Call& call, controller::Reply& reply, http::Response start) {
  if (!reply.changes.empty()) Object::reopen(start.body).add("change_id", reply.changes.front());
  if (!reply.moved.empty()) Object::reopen(start.body).list("moved", reply.moved);
  const std::size_t count = reply.results.size();
  call.answer_list(std::move(start), "results", count,
                   [results = std::move(reply.results), plant = reply.plant](std::string& out, std::size_t index) {
                     write_result(out, results[index], plant.get());
                   });
}

// With a refusal in the reply, this is an error that also says how far the changeover got.
void answer_results(Call& call, controller::Reply& reply) {
  answer_with_results(call, reply,
                      reply.refusal
                          ? error_response(*reply.refusal)
                          : http::Response{200, json([&](Object& out) { out.add("revision", reply.revision); })});
}

// If the change was aborted while its request waited: the step that failed, or else the first that was undone.
std::optional<std::size_t> aborted_step(const controller::Reply& reply) {
  std::optional<std::size_t> undone;
  for (std::size_t index = 0; index < reply.results.size(); ++index) {
    const RefusalPtr& why = reply.results[index].refusal;
    if (why && why->reason != Reason::undone) return index;
    if (why && !undone) undone = index;
  }
  return undone;
}

void answer_whole(Call& call, controller::Reply& reply, const std::vector<ledger::Step>& steps,
                  const WriteOptions& options) {
  const bool ledger_moved = options.if_match.value_or(reply.revision) != reply.revision;
  if (!reply.refusal && options.dry_run && ledger_moved) {
    return call.refuse(Reason::stale_revision,
                       fmt::format("the ledger is at revision {}, not {}", reply.revision, *options.if_match),
                       reply.revision);
  }
  if (const auto index = reply.refusal || options.dry_run ? std::nullopt : aborted_step(reply)) {
    http::Response start = error_response(*reply.results[*index].refusal, reply.plant.get(), reply.revision);
    Object::reopen(start.body).add("change", *index).add("id", id_of(steps.at(*index)));
    return answer_with_results(call, reply, std::move(start));
  }
  if (!reply.refusal) return answer_results(call, reply);
  http::Response response = error_response(*reply.refusal, reply.plant.get(), reply.revision);
  if (!reply.changes.empty()) Object::reopen(response.body).add("change_id", reply.changes.front());
  const auto fault = std::ranges::find_if(reply.results, [](const auto& result) { return result.refusal != nullptr; });
  const Reason reason = reply.refusal->reason;
  const bool of_the_whole =
      ledger_moved || reason == Reason::key_reused || response.status == 400 || response.status >= 429;
  if (fault != reply.results.end() && !of_the_whole) {
    const std::size_t index = fault - reply.results.begin();
    Object::reopen(response.body).add("change", index).add("id", id_of(steps.at(index)));
    // The path of the call exists, so an unknown id is a conflict like any other.
    if (response.status == 404) response.status = 409;
  }
  call.answer(std::move(response));
}

void decide_whole(Call& call, const WriteOptions& options, Changeover changeover, const Plant& plant) {
  auto write = options.write(ledger::Decide{.steps = changeover.steps,
                                            .changeover = changeover.atomic,
                                            .if_ledger = options.if_match,
                                            .at = changeover.at,
                                            .if_chains = changeover.if_chains},
                             [&] { return describe(changeover, options, plant); });
  if (RefusalPtr why = timed_interruption_in(changeover)) write.objection = std::move(why);
  decide(call, std::move(write), [options, steps = std::move(changeover.steps)](Call& call, auto& reply) {
    answer_whole(call, reply, steps, options);
  });
}

// A decision without steps comes first. It claims the key for the whole body, and spares a stale one its planning.
void decide_apart(Call& call, const WriteOptions& options, Changeover changeover, const PlantPtr& plant) {
  if (!options.key && !options.if_match && !changeover.steps.empty()) {
    return decide_each(call, options, std::move(changeover.steps), plant, answer_results);
  }
  auto opening = options.write(ledger::Decide{.if_ledger = options.if_match},
                               [&] { return describe(changeover, options, *plant); });
  call.ask(std::move(opening), [options, plant, steps = std::move(changeover.steps)](Call& call, auto& reply) mutable {
    if (steps.empty()) return answer_results(call, reply);
    decide_each(call, options, std::move(steps), plant, answer_results);
  });
}

}  // namespace

void post_changeover(Call& call) {
  const WriteOptions given(call);
  call.json();
  call.with_plant([given](Call& call, const PlantPtr& plant) {
    Changeover changeover = read_changeover(call.json(), *plant, given.dry_run);
    WriteOptions options = given;
    options.make_room |= changeover.make_room;
    if (options.key) add_details(options, changeover, *plant);
    if (changeover.at && options.wait_running)
      throw InputError("wait: a timed changeover is answered once it is saved; its statuses say when it is ready",
                       "wait");
    // Release 0.5.0 accepted that, so with a key the ledger must first be asked whether this is a retry.
    const RefusalPtr objection = timed_interruption_in(changeover);
    if (objection && !options.key) throw InputError(objection->message, objection->field);
    call.forget_body();
    if (changeover.at && !objection) {
      return with_instant(call, changeover.at->wall_us, [=](Call& call, const Instant& at) mutable {
        changeover.at = at;
        decide_whole(call, options, std::move(changeover), *plant);
      });
    }
    if (changeover.atomic || options.dry_run) return decide_whole(call, options, std::move(changeover), *plant);
    decide_apart(call, options, std::move(changeover), plant);
  });
}

}  // namespace hollowmere::api
