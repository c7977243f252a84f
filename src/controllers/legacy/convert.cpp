#include "legacy/convert.h"

#include <algorithm>
#include <initializer_list>

#include "analysis/proof.h"
#include "base/codec.h"

namespace hollowmere::legacy {
namespace {

namespace live = hollowmere;

// `meanings` has today's enumerator for each stored value.
template <class New, class Old>
New pick(Old old, std::initializer_list<New> meanings) {
  if (static_cast<std::size_t>(old) >= meanings.size()) throw DecodeError("a stored value has no meaning");
  return std::data(meanings)[static_cast<std::size_t>(old)];
}

live::Layout today(const Layout& old) {
  live::Layout layout{.name = old.name};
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
    using enum live::NodeKind;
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

live::Written today(Written old) {
  using enum live::Written::Field;
  live::Written written;
  for (const auto field : {stages, period, max_miss, priority, standby, needs, startup}) {
    if (old.bits % 2 == 1) written.fields |= field;
    old.bits /= 2;
  }
  return written;
}

live::SpecPtr today(const Spec& old) {
  live::Spec spec{.id = old.id,
                  .source = old.source,
                  .sink = old.sink,
                  .deadline_us = old.deadline_us,
                  .bytes = old.bytes,
                  .period_us = old.period_us,
                  .release_us = old.release_us,
                  .priority = old.priority,
                  .standby = old.standby,
                  .written = today(old.written),
                  .max_miss = old.max_miss};
  for (const Stage& one : old.stages) {
    spec.stages.push_back({.wcet_us = one.wcet_us,
                           .out_bytes = one.out_bytes,
                           .startup_us = one.startup_us,
                           .written = today(one.written),
                           .needs = one.needs,
                           .on = {one.on.begin(), one.on.end()}});
  }
  return std::make_shared<const live::Spec>(std::move(spec));
}

live::Holding today(const Holding& old, const Plant& plant) {
  using enum live::Phase;
  const live::SpecPtr spec = today(*old.spec);
  live::Grant grant{.release_us = old.grant->release_us, .period_us = old.grant->period_us};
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
          .grant = std::make_shared<const live::Grant>(std::move(grant)),
          .phase = pick(old.phase, {installing, active, draining}),
          .start_us = old.start_us,
          .stop_us = old.stop_us,
          .twin = old.twin};
}

live::RefusalPtr today(const Refusal& old) {
  using enum live::Reason;
  live::Refusal refusal{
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
  return std::make_shared<const live::Refusal>(std::move(refusal));
}

live::Duty today(const Duty& old) {
  return {.generation = old.generation,
          .sink = old.sink,
          .period_us = old.period_us,
          .deadline_us = old.deadline_us,
          .from_us = old.from_us};
}

live::ChainPtr today(const Chain& old, const Plant& plant) {
  using enum live::State;
  live::Chain chain{{.spec = today(*old.spec),
                     .state = pick(old.state, {admitted, running, displaced, revoked, retired}),
                     .generation = old.generation,
                     .standby_missing = old.standby_missing},
                    {.revision = old.revision, .changed_us = old.changed_us}};
  chain.spec_revision = old.generation;
  for (const Holding& one : old.grants) chain.grants.push_back(today(one, plant));
  if (old.duty) chain.duty = today(*old.duty);
  if (old.trouble) chain.trouble = today(**old.trouble);
  return std::make_shared<const live::Chain>(std::move(chain));
}

live::Health today(const Health& old) {
  using enum live::Condition;
  using enum live::Mode;
  return {.condition = pick(old.condition, {healthy, held, unreachable, suspect, failed}),
          .mode = pick(old.mode, {open, cordoned, draining}),
          .since_us = old.since_us};
}

ledger::Outcome today(const Outcome& old, const Plant& plant) {
  ledger::Outcome outcome{.revision = old.revision, .refused_step = old.refused_step};
  if (old.refusal) outcome.refusal = today(**old.refusal);
  for (const ChainPtr& status : old.statuses) outcome.statuses.push_back(today(*status, plant));
  return outcome;
}

delivery::SinkRecord today(const SinkRecord& old) {
  std::vector<live::Delivery> rows;
  rows.reserve(old.chains.size());
  for (const Delivery& one : old.chains) {
    rows.push_back({.id = one.id,
                    .on_time = one.on_time,
                    .jitter = one.jitter,
                    .no_grant = one.no_grant,
                    .host_lag = one.host_lag,
                    .lost = one.lost,
                    .longest_gap_cycles = one.longest_gap_cycles});
  }
  std::vector<live::Delivery> unseen;
  unseen.reserve(old.unseen.size());
  for (const SinkRecord::Unseen& one : old.unseen) {
    unseen.push_back({.id = one.chain, .lost = one.cycles, .longest_gap_cycles = one.cycles});
  }
  const auto share = [](std::vector<live::Delivery> all) {
    return std::make_shared<const std::vector<live::Delivery>>(std::move(all));
  };
  // The cycles of its silence are among the unseen already, and are not to be counted again.
  return {.boot = old.boot,
          .nodes = {old.nodes.begin(), old.nodes.end()},
          .from_us = old.from_us,
          .counted_us = old.counted_us,
          .presumed_us = old.unseen.empty() ? 0 : kNever / 8,
          .chains = share(delivery::add_up({share(std::move(rows)), share(std::move(unseen))}))};
}

}  // namespace

ledger::Tables convert(const Tables& old) {
  ledger::Tables tables{.epoch = old.epoch,
                        .revision = old.revision,
                        .time_us = old.time_us,
                        .next_grant = old.next_grant,
                        .plant_version = old.plant_version,
                        .openings = old.openings,
                        .plant = std::make_shared<const Plant>(today(old.layout))};
  tables.health.grow(old.health.size());
  for (Place part = 0; part < old.health.size(); ++part) tables.set_health(part, today(old.health[part]));
  for (const std::string& address : old.addresses) tables.addresses.push_back(address);
  for (const auto& [id, chain] : old.chains) tables.chains.push_back(today(*chain, *tables.plant));
  const Chain blank{{std::make_shared<const Spec>()}};
  for (const ChainPtr& one : old.retired) {
    const live::ChainPtr chain = today(one ? *one : blank, *tables.plant);
    tables.retired.push_back(chain->id(), chain);
  }
  for (const auto& [claim, outcome] : old.decisions) {
    tables.add_decision({.key_high = claim.key_high, .key_low = claim.key_low, .request = claim.request},
                        today(outcome, *tables.plant));
  }
  for (const auto& [chain, duty, until_us, logged_us] : old.ended) {
    tables.ended.push_back({.chain = chain, .duty = today(duty), .until_us = until_us, .logged_us = logged_us});
  }
  return tables;
}

delivery::Checkpoint convert_notes(std::string_view bytes) {
  const auto old = decode<SavedNotes>(bytes);
  delivery::Checkpoint notes{.epoch = old.epoch};
  for (const SinkRecord& record : old.records) notes.records.push_back(today(record));
  return notes;
}

}  // namespace hollowmere::legacy
