#include "api/writes.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <xxhash.h>
#include <algorithm>

#include "admission/starts.h"
#include "api/json.h"
#include "base/error.h"
#include "format/fields.h"
#include "format/write.h"

namespace hollowmere::api {
namespace {

constexpr std::size_t kMaxKeyBytes = 255;
constexpr std::size_t kEventsAtOnce = 1'024;

// An entity tag, or the bare number.
Revision parse_if_match(std::string_view text) {
  if (text.find_first_of("*,/") != std::string_view::npos) {
    throw InputError("If-Match: a change takes one revision, and no list, weak tag or *", "If-Match");
  }
  if (text.size() >= 2 && text.front() == '"' && text.back() == '"') text = text.substr(1, text.size() - 2);
  return parse_number(text, "If-Match");
}

// A condition that the ledger cannot test is refused, since to ignore it would make a change that was not wanted.
std::optional<Revision> wanted_revision(const Call& call) {
  const http::Request& request = call.request;
  if (request.has_date_condition)
    throw InputError("If-Unmodified-Since: a change takes only a revision, in If-Match", "If-Unmodified-Since");
  if (!request.if_none_match) return request.if_match ? std::optional(parse_if_match(*request.if_match)) : std::nullopt;
  const bool names_a_thing = request.method != "POST";
  if (request.if_none_match == "*" && !request.if_match && names_a_thing) return 0;
  throw InputError(names_a_thing ? "If-None-Match: a change takes only *, and then no If-Match"
                                 : "If-None-Match: this call does not take it",
                   "If-None-Match");
}

// The results that are left waiting for a start, by chain.
using Unstarted = absl::flat_hash_map<std::string, std::vector<controller::Result*>>;

Unstarted unstarted_in(controller::Reply& reply) {
  Unstarted found;
  for (controller::Result& result : reply.results) {
    if (admission::is_undecided(result)) found[result.status->id()].push_back(&result);
  }
  return found;
}

// False if this controller no longer has the revisions that would tell.
bool follow_events(const server::Service& service, Unstarted unstarted) {
  Revision after = UINT64_MAX;
  for (const auto& [id, results] : unstarted) {
    for (const controller::Result* result : results) after = std::min(after, result->status->revision);
  }
  while (!unstarted.empty()) {
    const auto events = service.events(after, kEventsAtOnce);
    if (!events || events->empty()) return events.has_value();
    for (const ChainPtr& event : *events) {
      const auto found = unstarted.find(event->id());
      if (found == unstarted.end()) continue;
      std::erase_if(found->second, [&](controller::Result* result) {
        return event->revision > result->status->revision && (!admission::follow(event, *result) || result->refusal);
      });
      if (found->second.empty()) unstarted.erase(found);
    }
    after = events->back()->revision;
  }
  return true;
}

// The same from the few statuses that the ledger keeps for this. False if it lacks one of them too.
bool follow_last_statuses(const ledger::Tables& tables, const Unstarted& unstarted) {
  absl::flat_hash_map<std::uint64_t, std::vector<std::size_t>> positions;
  for (const auto& [id, results] : unstarted) positions[key_of_name(id)];
  const auto& kept = tables.last_statuses;
  for (std::size_t position = kept.begin_position(); position < kept.end_position(); ++position) {
    if (const auto found = positions.find(kept.label(position)); found != positions.end())
      found->second.push_back(position);
  }
  const auto revision_at = [&](std::size_t position) { return kept.item(position)->revision; };
  bool has_all = true;
  for (const auto& [id, results] : unstarted) {
    const std::vector<std::size_t>& own = positions.at(key_of_name(id));
    for (controller::Result* result : results) {
      const auto first = std::ranges::lower_bound(own, result->status->revision, {}, revision_at);
      auto next = first;
      while (next != own.end() && !result->refusal && admission::follow(kept.item(*next), *result)) ++next;
      has_all &= next != first || result->refusal;
    }
  }
  return has_all;
}

}  // namespace

WriteOptions::WriteOptions(const Call& call) : key(call.request.idempotency_key), dry_run(call.target.flag("dry_run")) {
  if (key && (key->empty() || key->size() > kMaxKeyBytes)) {
    throw InputError(fmt::format("Idempotency-Key: must have 1 to {} bytes", kMaxKeyBytes), "Idempotency-Key");
  }
  if_match = wanted_revision(call);
  const auto wait = call.target.text("wait");
  if (wait && wait != "running" && wait != "admitted") {
    throw InputError("wait: must be admitted or running, not " + format::quote(*wait), "wait");
  }
  wait_running = wait == "running";
  make_room = call.target.flag("make_room");
  add_detail(call.target.text("message").value_or(""));
}

void WriteOptions::add_detail(std::string_view text) {
  details = XXH3_64bits_withSeed(text.data(), text.size(), details);
}

ledger::Claim WriteOptions::with_details(ledger::Claim claim) const {
  claim.request ^= details;
  return claim;
}

WriteOptions unconditional_options(const Call& call) {
  WriteOptions options(call);
  if (options.if_match) throw InputError("If-Match: this call does not take it", "If-Match");
  return options;
}

std::string describe(std::optional<Revision> if_match) { return if_match ? fmt::format("if {}\n", *if_match) : ""; }

std::string describe(const ledger::Step& step, const Plant* plant) {
  std::string text;
  if (const auto& spec = std::visit([](const auto& change) -> auto& { return change.if_spec; }, step))
    format::write_spec(text += "if ", **spec, *plant);
  if (const auto* retire = std::get_if<ledger::Retire>(&step)) {
    return text + fmt::format("{}retire {}\n", describe(retire->if_match), retire->id);
  }
  const auto& put = std::get<ledger::Put>(step);
  text += describe(put.if_match) + (put.may_wait ? "may wait " : "") + (put.interrupt ? "interrupt " : "put ");
  format::write_spec(text, *put.spec, *plant);
  return text += '\n';
}

const std::string& chain_id(const Call& call) {
  if (const char* fault = format::name_fault(call.id))
    throw InputError(fmt::format("the id in the path {}", fault), "id");
  return call.id;
}

void require_reachable(std::string_view id, const std::string& field) {
  if (id != "." && id != "..") return;
  throw InputError(fmt::format("{}: cannot be \"{}\", which browsers take out of a URL", field, id), field);
}

void write_result(std::string& out, const controller::Result& result, const Plant* plant) {
  if (result.refusal) {
    write_error(out, *result.refusal, plant);
    if (result.change != 0) Object::reopen(out).add("change_id", result.change);
    return;
  }
  format::write_status(out, *result.status, *plant, result.change);
  if (result.interrupted) Object::reopen(out).add("interrupted", true);
}

bool must_read_again(const controller::Reply& reply) {
  return reply.refusal && reply.refusal->field == admission::kReadAgain;
}

void count_decision(const Context& context, const controller::Reply& reply) {
  // A request that has waited for a failed trial is refused in its results. One that lost more by it counts as undone.
  const Refusal* refusal = reply.refusal.get();
  for (const controller::Result& result : reply.results) {
    if (!reply.refusal && result.refusal && (refusal == nullptr || result.refusal->reason == Reason::undone))
      refusal = result.refusal.get();
  }
  ++(refusal != nullptr ? context.tally.refused[static_cast<std::size_t>(refusal->reason)] : context.tally.accepted);
}

void with_last_statuses(Call& call, controller::Reply& reply, const Call::OnReply& then) {
  if (unstarted_in(reply).empty()) return then(call, reply);
  call.executor = call.context.pool;
  call.post([then, kept = std::make_shared<controller::Reply>(std::move(reply))](Call& call) {
    if (follow_events(call.context.service, unstarted_in(*kept))) return then(call, *kept);
    call.with_ledger([then, kept](Call& call, const ledger::View& view) {
      call.is_outdated = !follow_last_statuses(*view, unstarted_in(*kept));
      then(call, *kept);
    });
  });
}

void decide(Call& call, controller::Write write, Call::OnReply then) {
  write.progress = call.progress;
  const bool counted = !write.dry_run;
  const bool waits = write.wait_running;
  const bool timed = counted && !waits;
  call.ask_anyway(std::move(write), [=, then = std::move(then), start = monotonic_now()](Call& call, auto& reply) {
    Tally& tally = call.context.tally;
    if (counted && !must_read_again(reply)) count_decision(call.context, reply);
    if (timed) {
      const Micros took = monotonic_now() - start;
      ++tally.decision_buckets[std::ranges::lower_bound(Tally::kDecisionBounds, took) - Tally::kDecisionBounds.begin()];
      tally.decision_sum_us += took;
    }
    waits&& reply.repeated ? with_last_statuses(call, reply, then) : then(call, reply);
  });
}

}  // namespace hollowmere::api
