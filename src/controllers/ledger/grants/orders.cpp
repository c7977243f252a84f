#include "ledger/grants/orders.h"

#include <algorithm>

#include "ledger/grants/host_handover.h"
#include "ledger/grants/lifecycle.h"
#include "model/graph.h"
#include "model/hosted.h"
#include "model/state.h"
#include "model/timers.h"

namespace hollowmere::ledger {
namespace {

// Either may be 0, for none.
Micros earlier_of(Micros one_us, Micros other_us) {
  return one_us == 0 || other_us == 0 ? one_us + other_us : std::min(one_us, other_us);
}

// Each version stops where the next one begins.
void give_terms(const Tables& tables, Draft& chain) {
  const Micros timed_us = chain.timed ? chain.timed->from_us : 0;
  const bool hands_over = chain.immediate && !chain.immediate->overlaps && !chain.immediate->awaits_new_sources;
  chain.committed.until_us = earlier_of(hands_over ? chain.immediate->from_us : 0, timed_us);
  if (chain.immediate && chain.immediate->version) chain.immediate->version->until_us = timed_us;
  for (Version* version : chain.all_versions()) {
    for (Holding& holding : version->grants) {
      if (holding.phase != Phase::draining) {
        holding.from_us = std::max(version->from_us, handover_to(tables, *version, holding));
        holding.is_held = version->is_held || awaits_its_hosts(tables, *version, holding);
        std::tie(holding.until_us, holding.is_candidate) = std::tie(version->until_us, version->is_candidate);
      } else if (version->until_us != 0 && version->until_us < end_of_term(holding)) {
        holding.until_us = version->until_us;
      } else if (const Micros end_us = handover_from(*tables.plant, *version, holding); end_us < end_of_term(holding)) {
        holding.until_us = end_us;
      }
    }
  }
}

void ask_source(const Tables& tables, NodeIndex source, ChainRecord& chain) {
  chain.order = tables.revision + 1;
  const auto place = std::ranges::lower_bound(chain.unconfirmed, source);
  if (place == chain.unconfirmed.end() || *place != source) chain.unconfirmed.insert(place, source);
}

void ask_sources(const Tables& tables, const Holding& holding, ChainRecord& chain) {
  for (const Source& source : senders_of(*holding.spec)) {
    const NodeIndex host = source_host(*tables.plant, *holding.grant, source.node);
    // A graph that lacks a sink has no hops for the sources that only lead there, and so no host to ask.
    if (std::ranges::count(holding.grant->without, source.node) == 0 && !tables.plant->is_hosted(host))
      ask_source(tables, host, chain);
  }
}

// A source that is not heard has not heard either that its chain has lost its grants, and may be running on with its
// hall. So it is named when a client or an abort ends that version. So is a real camera that its graph is without, and
// the former host of one.
void ask_unheard_sources(const Tables& tables, const Chain& before, const Version& was, Draft& chain) {
  // Only this one revision asks. If each did, each confirmation would bring the next order.
  const bool is_retired_now = chain.committed.state == State::retired && was.state != State::retired;
  const bool has_ended = &was == &before.committed()
                             ? is_retired_now || chain.committed.spec_revision != was.spec_revision
                             : !was.is_held && chain.version_of(was.generation) == nullptr;
  const bool is_edit = !chain.committed.over() && chain.committed.generation == was.generation;
  const bool was_out = was.state == State::revoked || was.state == State::displaced;
  if (!has_ended || (!was_out && (is_edit || !was.spec->attached))) return;
  const auto is_unheard = [&](NodeIndex node) {
    const Condition condition = tables.health[node_part(node)].condition;
    return is_silent(condition) || is_out_of_touch(condition);
  };
  for (std::size_t next = 1; next < before.stints.size(); ++next) {
    const Stint& former = before.stints[next - 1];
    const PartIndex host = node_part(former.host);
    if (former.end.is_source && former.end == before.stints[next].end && tables.plant->has_part(host) &&
        is_unheard(former.host) && tables.health[host].since_us < before.stints[next].from_us + micros(timers::kLease))
      ask_source(tables, former.host, chain);
  }
  // It takes a while to find that an agent is out of touch.
  const bool is_recent =
      was.state == State::displaced || (was_out && tables.time_us < before.changed_us + micros(timers::kPromise));
  for (const Source& source : sources_of(*was.spec)) {
    if (!was_out && std::ranges::count(was.without, source.node) == 0) continue;
    for (const NodeIndex node : possible_hosts(*tables.plant, source.node)) {
      if (is_unheard(node) || (is_recent && was.spec->attached)) ask_source(tables, node, chain);
    }
  }
}

bool is_awaited(const Tables& tables, NodeIndex source) {
  return tables.health[node_part(source)].condition != Condition::failed;
}

// Its version has ended, and it was taken away with no drain. The agents on its way stop its frames.
bool is_cut_off(const Holding& gone, Draft& chain) {
  const Version* version = chain.version_of(gone.generation);
  return !gone.is_held && gone.phase != Phase::draining && (version == nullptr || version->state == State::retired);
}

void ask_for_confirmation(const Tables& tables, const Chain& before, Draft& chain) {
  for (const Holding& was : before.grants) {
    if (was.grant->is_fallback()) continue;
    Holding* is = chain.find_grant(was.id).holding;
    if (is == nullptr) {
      if (is_cut_off(was, chain)) ask_sources(tables, was, chain);
    } else if (was.is_held != is->is_held || (is->yields_turn && !was.yields_turn) ||
               (!is->is_held && (was.from_us != is->from_us || end_of_term(was) != end_of_term(*is)))) {
      ask_sources(tables, *is, chain);
      is->stopped_us = kNever;
    }
  }
}

void note_stops(const Tables& tables, const ChainRecord& chain, Version& version) {
  for (Holding& holding : version.grants) {
    if (holding.stopped_us != kNever || !has_confirmed(tables, chain, *holding.spec)) continue;
    // A real source may have had its turn already for the next release.
    holding.stopped_us = tables.time_us + (holding.spec->attached ? Cycles(*holding.spec).length_us() : 0);
    // One that hears late of a handover keeps to whole cycles (agent/source_order.h).
    if (holding.spec->attached && holding.phase == Phase::draining && holding.until_us == holding.stop_us)
      holding.stopped_us = Cycles(*holding.spec).first_release(0, holding.stopped_us + micros(timers::kTick));
  }
  for (Holding& fallback : version.grants) {
    if (!fallback.grant->is_fallback() || fallback.phase != Phase::draining) continue;
    const auto twin = std::ranges::find(version.grants, fallback.twin, &Holding::id);
    if (twin != version.grants.end() && twin->phase == Phase::draining) fallback.stopped_us = twin->stopped_us;
  }
}

}  // namespace

Micros end_of_term(const Holding& holding) {
  return std::min(holding.until_us != 0 ? holding.until_us : kNever,
                  holding.phase == Phase::draining ? holding.stop_us : kNever);
}

void give_orders(const Tables& tables, const Chain* before, Draft& chain) {
  give_terms(tables, chain);
  if (before == nullptr || tables.programs->assumed) return;
  ask_for_confirmation(tables, *before, chain);
  for (const Version* was : before->all_versions()) ask_unheard_sources(tables, *before, *was, chain);
  // After a change of the plant, there may be no agent left that could confirm for a node.
  const Plant& plant = *tables.plant;
  std::erase_if(chain.unconfirmed, [&](NodeIndex source) {
    return !plant.has_part(node_part(source)) || plant.is_hosted(source) || plant.is_passive(source);
  });
  for (Version* version : chain.all_versions()) note_stops(tables, chain, *version);
}

bool has_confirmed(const Tables& tables, const ChainRecord& chain) {
  return std::ranges::none_of(chain.unconfirmed, [&](NodeIndex source) { return is_awaited(tables, source); });
}

bool has_confirmed(const Tables& tables, const ChainRecord& chain, const Spec& spec) {
  return std::ranges::none_of(chain.unconfirmed, [&](NodeIndex source) {
    const auto may_run_there = [&](const Source& own) { return may_run_on(*tables.plant, own.node, source); };
    return is_awaited(tables, source) && std::ranges::any_of(senders_of(spec), may_run_there);
  });
}

}  // namespace hollowmere::ledger
