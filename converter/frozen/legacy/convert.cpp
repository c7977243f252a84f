#include "converter/frozen/legacy/convert.h"

#include <algorithm>
#include <initializer_list>
#include <ranges>

#include "converter/frozen/analysis/proof.h"
#include "converter/frozen/base/codec.h"

namespace frozen::legacy {
namespace {

namespace tagged = frozen;

// `meanings` has the enumerator of format 4 for each stored value.
template <class New, class Old>
New pick(Old old, std::initializer_list<New> meanings) {
  if (static_cast<std::size_t>(old) >= meanings.size()) throw DecodeError("a stored value has no meaning");
  return std::data(meanings)[static_cast<std::size_t>(old)];
}

tagged::Layout with_tags(const Layout& old) {
  tagged::Layout layout{.name = old.name};
  layout.timing = {.cycle_us = old.timing.cycle_us,
                   .slot_us = old.timing.slot_us,
                   .hyperperiod_us = old.timing.hyperperiod_us,
                   .clock_error_us = old.timing.clock_error_us,
                   .jitter_independent = old.timing.jitter_independent};
  for (const Jitter& one : old.profiles) {
    layout.profiles.push_back({.name = one.name, .exponential_p99_us = one.exponential_p99_us});
    for (const auto [us, tail] : one.table) layout.profiles.back().table.push_back({.us = us, .tail = tail});
  }
  for (const Node& one : old.nodes) {
    using enum tagged::NodeKind;
    layout.nodes.push_back({.id = one.id,
                            .kind = pick(one.kind, {device, edge, network_switch}),
                            .zone = one.zone,
                            .lanes = one.lanes,
                            .labels = one.labels,
                            .jitter = one.jitter,
                            .removed = one.removed});
  }
  for (const Link& one : old.links) {
    layout.links.push_back({.id = one.id,
                            .a = one.a,
                            .b = one.b,
                            .mbps = one.mbps,
                            .reservable = one.reservable,
                            .slot_bytes = one.slot_bytes,
                            .delay_us = one.delay_us,
                            .jitter = one.jitter,
                            .removed = one.removed});
  }
  return layout;
}

tagged::Written with_tags(Written old) {
  using enum tagged::Written::Field;
  tagged::Written written;
  for (const auto field : {stages, period, max_miss, priority, standby, needs, startup}) {
    if (old.bits % 2 == 1) written.fields |= field;
    old.bits /= 2;
  }
  return written;
}

tagged::SpecPtr with_tags(const Spec& old) {
  tagged::Spec spec{.id = old.id,
                    .source = old.source,
                    .sink = old.sink,
                    .deadline_us = old.deadline_us,
                    .bytes = old.bytes,
                    .period_us = old.period_us,
                    .release_us = old.release_us,
                    .priority = old.priority,
                    .standby = old.standby,
                    .written = with_tags(old.written),
                    .max_miss = old.max_miss};
  for (const Stage& one : old.stages) {
    spec.stages.push_back({.wcet_us = one.wcet_us,
                           .out_bytes = one.out_bytes,
                           .startup_us = one.startup_us,
                           .written = with_tags(one.written),
                           .needs = one.needs,
                           .on = {one.on.begin(), one.on.end()}});
  }
  return std::make_shared<const tagged::Spec>(std::move(spec));
}

tagged::Holding with_tags(const Holding& old, const Plant& plant) {
  using enum tagged::Phase;
  const tagged::SpecPtr spec = with_tags(*old.spec);
  tagged::Grant grant{.release_us = old.grant->release_us, .period_us = old.grant->period_us};
  for (const auto& [resource, runs] : old.grant->hops) {
    grant.hops.push_back({.resource = resource});
    for (const auto [first, count, amount] : runs) {
      grant.hops.back().runs.push_back({.first = first, .count = count, .amount = amount});
    }
  }
  bind_to_chain(grant, *spec);
  // These formats let a grant cut frames. One that happens to carry them whole is as good as a new one.
  grant.cuts_frames = analysis::proof_fault(plant, *spec, grant).has_value();
  return {.id = old.id,
          .generation = old.generation,
          .spec = spec,
          .grant = std::make_shared<const tagged::Grant>(std::move(grant)),
          .phase = pick(old.phase, {installing, active, draining}),
          .start_us = old.start_us,
          .stop_us = old.stop_us,
          .twin = old.twin};
}

tagged::RefusalPtr with_tags(const Refusal& old) {
  using enum tagged::Reason;
  tagged::Refusal refusal{
      .reason = pick(old.reason, {impossible, no_room, path_unhealthy, search_gave_up, key_reused, breaks_grants,
                                  bad_input, unauthorized, forbidden, not_found, history_gone, stale_revision,
                                  too_large, busy, no_quorum, timed_out, path_suspect, path_failed}),
      .message = old.message,
      .best_deadline_us = old.best_deadline_us,
      .part = old.part,
      .field = old.field,
      .chains = old.chains};
  if (const auto& lack = old.shortage) {
    refusal.shortage = {.resource = lack->resource, .needed = lack->needed, .available = lack->available};
  }
  return std::make_shared<const tagged::Refusal>(std::move(refusal));
}

tagged::Duty with_tags(const Duty& old) {
  return {.generation = old.generation,
          .sink = old.sink,
          .period_us = old.period_us,
          .deadline_us = old.deadline_us,
          .from_us = old.from_us};
}

tagged::ChainPtr with_tags(const Chain& old, const Plant& plant) {
  using enum tagged::State;
  tagged::Chain chain{.spec = with_tags(*old.spec),
                      .state = pick(old.state, {admitted, running, displaced, revoked, retired}),
                      .revision = old.revision,
                      .generation = old.generation,
                      .changed_us = old.changed_us,
                      .standby_missing = old.standby_missing};
  chain.spec_revision = old.generation;
  for (const Holding& one : old.grants) chain.grants.push_back(with_tags(one, plant));
  if (old.duty) chain.duty = with_tags(*old.duty);
  if (old.trouble) chain.trouble = with_tags(**old.trouble);
  return std::make_shared<const tagged::Chain>(std::move(chain));
}

tagged::Health with_tags(const Health& old) {
  using enum tagged::Condition;
  using enum tagged::Mode;
  return {.condition = pick(old.condition, {healthy, held, unreachable, suspect, failed}),
          .mode = pick(old.mode, {open, cordoned, draining}),
          .since_us = old.since_us};
}

ledger::Outcome with_tags(const Outcome& old, const Plant& plant) {
  ledger::Outcome outcome{.revision = old.revision, .refused_step = old.refused_step};
  if (old.refusal) outcome.refusal = with_tags(**old.refusal);
  for (const ChainPtr& status : old.statuses) outcome.statuses.push_back(with_tags(*status, plant));
  return outcome;
}

delivery::SinkRecord with_tags(const SinkRecord& old) {
  std::map<std::string, delivery::Delivery> by_id;
  for (const Delivery& one : old.chains) {
    by_id[one.id] = {.id = one.id,
                     .on_time = one.on_time,
                     .jitter = one.jitter,
                     .no_grant = one.no_grant,
                     .host_lag = one.host_lag,
                     .lost = one.lost,
                     .longest_gap_cycles = one.longest_gap_cycles};
  }
  for (const SinkRecord::Unseen& one : old.unseen) {
    delivery::Delivery& row = by_id[one.chain];
    row.id = one.chain;
    row.lost += one.cycles;
    row.longest_gap_cycles = std::max(row.longest_gap_cycles, one.cycles);
  }
  const auto rows = std::views::values(by_id);
  // The cycles of its silence are among the unseen already, and are not to be counted again.
  return {.boot = old.boot,
          .nodes = {old.nodes.begin(), old.nodes.end()},
          .from_us = old.from_us,
          .counted_us = old.counted_us,
          .presumed_us = old.unseen.empty() ? 0 : kNever / 8,
          .chains = std::make_shared<const std::vector<delivery::Delivery>>(rows.begin(), rows.end())};
}

}  // namespace

ledger::Tables convert(const Tables& old) {
  ledger::Tables tables{.epoch = old.epoch,
                        .revision = old.revision,
                        .time_us = old.time_us,
                        .next_grant = old.next_grant,
                        .plant_version = old.plant_version,
                        .openings = old.openings,
                        .plant = std::make_shared<const Plant>(with_tags(old.layout))};
  tables.health.grow(old.health.size());
  for (Place part = 0; part < old.health.size(); ++part) tables.set_health(part, with_tags(old.health[part]));
  for (const std::string& address : old.addresses) tables.addresses.push_back(address);
  for (const auto& [id, chain] : old.chains) tables.chains.push_back(with_tags(*chain, *tables.plant));
  const Chain blank{std::make_shared<const Spec>()};
  for (const ChainPtr& one : old.retired) {
    const tagged::ChainPtr chain = with_tags(one ? *one : blank, *tables.plant);
    tables.retired.push_back(chain->id(), chain);
  }
  for (const auto& [claim, outcome] : old.decisions) {
    tables.add_decision({.key_high = claim.key_high, .key_low = claim.key_low, .request = claim.request},
                        with_tags(outcome, *tables.plant));
  }
  for (const auto& [chain, duty, until_us, logged_us] : old.ended) {
    tables.ended.push_back({.chain = chain, .duty = with_tags(duty), .until_us = until_us, .logged_us = logged_us});
  }
  return tables;
}

delivery::Checkpoint convert_notes(std::string_view bytes) {
  const auto old = decode<SavedNotes>(bytes);
  delivery::Checkpoint notes{.epoch = old.epoch};
  for (const SinkRecord& record : old.records) notes.records.push_back(with_tags(record));
  return notes;
}

}  // namespace frozen::legacy
