// Statuses and refusals.

#include <ranges>

#include "analysis/rate_advice.h"
#include "format/listed_grants.h"
#include "format/put.h"
#include "format/write.h"
#include "format/write_host_loss.h"
#include "model/passive.h"
#include "model/segment.h"
#include "model/waits.h"
#include "model/ways.h"
#include "model/zones.h"

namespace hollowmere::format {
namespace {

// Opens an object, and names the resource in it as a hop does.
void open_resource(std::string& out, ResourceIndex resource, const Plant& plant) {
  if (is_link_resource(resource)) {
    put(out, R"({"link":)", plant.links()[index_of_resource(resource)].id);
    put(out, R"(,"from":)", plant.nodes()[plant.from(resource)].id);
  } else {
    put(out, R"({"node":)", plant.nodes()[index_of_resource(resource)].id);
  }
}

void open_segment(std::string& out, const Segment& segment, const Plant& plant) {
  put(out, R"({"from":)", plant.nodes()[segment.sender(plant)].id);
  write_list(out += R"(,"links":)", segment.hops,
             [&](const Hop& hop) { write_string(out, plant.part_id(part_of(hop.resource))); });
  if (segment.lists_its_queues()) {
    write_list(out += R"(,"queue_us":)", segment.hops, [&](const Hop& hop) { write_number(out, +hop.queue_us); });
  } else {
    put(out, R"(,"queue_us":)", segment.allowance_us());
  }
  if (segment.queue_class() != QueueClass::large) put(out, R"(,"class":)", name_of(segment.queue_class()));
  put(out, R"(,"pacer":)", +segment.hops.front().pacer);
  if (const std::optional<Way> way = way_of(plant, segment)) put(out, R"(,"tree":)", +way->tree);
}

void write_hop(std::string& out, const Grant& grant, const Hop& hop, const Plant& plant) {
  hop.is_paced() ? open_segment(out, segment_at(grant.hops, &hop - grant.hops.data()), plant)
                 : open_resource(out, hop.resource, plant);
  if (!grant.wiring.empty()) {
    const Wire& wire = grant.wiring[&hop - grant.hops.data()];
    write_list(out += R"(,"after":)", wire.after, [&](HopIndex before) {
      write_number(out, plant.has_segments() ? listed_index(grant.hops, before) : before);
    });
    if (!is_link_resource(hop.resource)) put(out, R"(,"stage":)", stage_of(wire.message));
  }
  out += R"(,"runs":)";
  write_list(out, hop.runs, [&](const Run& run) {
    put(out, "[", run.first);
    put(out, ",", run.count);
    put(out, ",", run.amount);
    out += ']';
  });
  if (hop.seats > 0) put(out, R"(,"seats":)", +hop.seats);
  out += '}';
}

void open_grant(std::string& out, const Grant& grant, const Plant& plant) {
  put(out, R"({"release_us":)", grant.release_us);
  if (grant.tick_us > 0) put(out, R"(,"tick_us":)", grant.tick_us);
  if (grant.cuts_frames) out += R"(,"cuts_frames":true)";
  put_ids(out, R"(,"without":)", grant.without, plant.nodes());
  out += R"(,"hops":)";
  const auto is_listed = [](const Hop& hop) { return hop.pacing != Pacing::onward; };
  write_list(out, grant.hops | std::views::filter(is_listed),
             [&](const Hop& hop) { write_hop(out, grant, hop, plant); });
}

// As one field, which is named after the kind of part.
void put_part(std::string& out, PartIndex part, const Plant& plant) {
  write_string(out, kind_of_part(part));
  put(out, ":", plant.part_id(part));
}

void put_parts(std::string& out, std::string_view key, const std::vector<PartIndex>& parts, const Plant& plant) {
  write_parts(out += key, parts, plant);
}

// Grants stand in the order of their health, so the second may be a dead one that only awaits its verdict.
bool is_standby(const Chain& chain, const Holding& first, const Holding& second) {
  return chain.spec->standby && (!chain.standby_missing || second.twin == first.id || first.twin == second.id);
}

bool has_other_spec(const Chain& chain, const Holding& holding) {
  return holding.generation != chain.generation || (holding.phase == Phase::draining && *holding.spec != *chain.spec);
}

// All that follows the hops.
void close_grant(std::string& out, const Chain& chain, const Holding& holding, bool standby, const Plant& plant) {
  put(out, R"(,"id":)", holding.id);
  put(out, R"(,"phase":)", name_of(holding.phase));
  if (holding.grant->is_fallback()) {
    put_parts(out, R"(,"covers":)", covered_now(plant, *holding.grant), plant);
    put(out, R"(,"grant":)", holding.twin);
    put(out, R"(,"kept_at":)", listed_index(holding.grant->hops, holding.grant->kept_at));
  } else if (holding.twin != 0) {
    put(out, R"(,"twin":)", holding.twin);
  }
  if (chain.is_upcoming(holding)) out += R"(,"upcoming":true)";
  if (has_other_spec(chain, holding)) {
    out += R"(,"spec":)";
    write_spec(out, *holding.spec, plant);
  }
  out += standby ? R"(,"standby":true})" : "}";
}

enum class Listed : std::uint8_t { grants, fallbacks, reserved };

// A revoked chain has no grants. What it still holds, for a timed change or for a source that may yet send, is listed
// apart.
Listed list_of(const Chain& chain, const Holding& holding) {
  if (chain.state == State::revoked) return Listed::reserved;
  return holding.grant->is_fallback() ? Listed::fallbacks : Listed::grants;
}

// A grant with a rate is listed once for each instance.
void write_holdings(std::string& out, const Chain& chain, const Plant& plant, Listed list) {
  int serving = 0;
  const Holding* first = nullptr;
  const auto is_wanted = [&](const Holding& holding) { return list_of(chain, holding) == list; };
  write_list(out, chain.grants | std::views::filter(is_wanted), [&](const Holding& holding) {
    const bool serves = list == Listed::grants && holding.phase != Phase::draining && !has_other_spec(chain, holding);
    if (serves && first == nullptr) first = &holding;
    const bool standby = serves && ++serving == 2 && is_standby(chain, *first, holding);
    if (!holding.grant->rate) {
      open_grant(out, *holding.grant, plant);
      return close_grant(out, chain, holding, standby, plant);
    }
    int index = 0;
    for (const Grant& instance : listed_instances(*holding.grant, *holding.spec, plant)) {
      if (index > 0) out += ',';
      open_grant(out, instance, plant);
      put(out, R"(,"instance":)", index++);
      close_grant(out, chain, holding, standby, plant);
    }
  });
}

void put_rate(std::string& out, const Spec& spec, const Plant& plant) {
  put(out, R"(,"booked_hz":)", spec.rate.booked_hertz());
  put(out, R"(,"wait_us":)", spec.rate.wait_us(spec.deadline_us));
  if (const std::string waste = analysis::waste_of_rate(plant.timing(), spec); !waste.empty())
    put(out, R"(,"advice":)", waste);
}

// All but the reason, which the caller has written.
void put_details(std::string& out, const Refusal& refusal, const Plant& plant) {
  put(out, R"(,"message":)", refusal.message);
  if (const auto& shortage = refusal.shortage) {
    out += R"(,"resource":)";
    open_resource(out, shortage->resource, plant);
    put(out, R"(},"needed":)", shortage->needed);
    put(out, R"(,"available":)", shortage->available);
    put(out, R"(,"unit":)", is_link_resource(shortage->resource) ? "bytes" : "slots");
  }
  if (refusal.best_deadline_us) put(out, R"(,"best_deadline_us":)", *refusal.best_deadline_us);
  if (refusal.best_survival_us) put(out, R"(,"best_survival_us":)", *refusal.best_survival_us);
  if (refusal.part) put_part(out += ',', *refusal.part, plant);
  if (!refusal.field.empty()) put(out, R"(,"field":)", refusal.field);
  if (!refusal.chains.empty()) put(out, R"(,"chains":)", refusal.chains);
  if (refusal.make_room_helps) out += R"(,"make_room_helps":true)";
  if (refusal.interrupt_helps) out += R"(,"interrupt_helps":true)";
}

}  // namespace

void write_parts(std::string& out, const std::vector<PartIndex>& parts, const Plant& plant) {
  const auto write_id = [&](PartIndex part) { write_string(out, plant.part_id(part)); };
  for (const bool links : {false, true}) {
    const auto is_listed = [&](PartIndex part) { return !is_zone_part(part) && is_link_part(part) == links; };
    write_list(out += links ? R"(,"links":)" : R"({"nodes":)", parts | std::views::filter(is_listed), write_id);
  }
  std::vector<PartIndex> zones;
  std::ranges::copy_if(parts, std::back_inserter(zones), is_zone_part);
  std::ranges::sort(zones, {}, [&](PartIndex zone) -> const std::string& { return plant.part_id(zone); });
  if (!zones.empty()) write_list(out += R"(,"zones":)", zones, write_id);
  out += '}';
}

std::string_view author_of(const Stamp& stamp) { return stamp.author ? (*stamp.author)->name : kClusterAuthor; }

void write_stamp(std::string& out, const Stamp& stamp) {
  write_time(out += R"({"at":)", stamp.wall_us);
  put(out, R"(,"by":)", author_of(stamp));
  if (stamp.author && !(*stamp.author)->message.empty()) put(out, R"(,"message":)", (*stamp.author)->message);
  out += '}';
}

void write_next(std::string& out, const Chain& chain, const Plant& plant) {
  const Timed& next = chain.next();
  put(out, R"({"change":)", std::string_view(chain.is_waiting() ? "add" : next.spec ? "move" : "retire"));
  put(out, R"(,"change_id":)", next.change);
  write_time(out += R"(,"at":)", next.at.wall_us);
  put(out, R"(,"at_us":)", next.at.plant_us);
  put(out, R"(,"ready":)", is_ready_to_switch(chain));
  if (const auto& part = chain.hindrance) {
    put_part(out += R"(,"hindrance":{)", *part, plant);
    out += '}';
  }
  if (next.spec) write_spec(out += R"(,"spec":)", **next.spec, plant);
  out += '}';
}

void write_waits(std::string& out, const Chain& chain, const Plant& plant) {
  if (is_retiring(chain)) out += R"(,"retiring":true)";
  put_ids(out, R"(,"unconfirmed":)", unconfirmed_of(chain), plant.nodes());
  if (unanswered_of(chain) != 0 && !chain.over()) put(out, R"(,"untested":)", untested_names(chain, plant));
  if (unanswered_of(chain) != 0 && untested_of(chain) == 0 && !chain.over()) out += R"(,"excused":true)";
  if (const std::string words = waits_for(chain, plant); !words.empty()) put(out, R"(,"waits_for":)", words);
}

void write_status(std::string& out, const Chain& chain, const Plant& plant, ChangeId made) {
  put(out, R"({"id":)", chain.id());
  put(out, R"(,"state":)", name_of(chain.state));
  put(out, R"(,"revision":)", chain.revision);
  if (const ChangeId change = made != 0 ? made : chain.change_id(); change != 0) put(out, R"(,"change_id":)", change);
  if (chain.changed.wall_us != 0) write_stamp(out += R"(,"changed":)", chain.changed);
  if (chain.applied.wall_us != 0) write_stamp(out += R"(,"applied":)", chain.applied);
  out += R"(,"spec":)";
  write_spec(out, *chain.spec, plant);
  out += R"(,"grants":)";
  write_holdings(out, chain, plant, Listed::grants);
  if (chain.state == State::revoked && !chain.grants.empty())
    write_holdings(out += R"(,"reserved":)", chain, plant, Listed::reserved);
  const bool is_protected = chain.spec->protection != Protection::none;
  if (is_protected || std::ranges::any_of(chain.grants, &Grant::is_fallback, &Holding::grant)) {
    out += R"(,"fallbacks":)";
    write_holdings(out, chain, plant, Listed::fallbacks);
  }
  // Up to 0.5.0 nothing was worked out for a chain with only a standby, and an empty list would call it safe.
  if ((is_protected || !chain.exposed.empty()) && (chain.state == State::admitted || chain.state == State::running)) {
    put_parts(out, R"(,"exposed":)", chain.exposed, plant);
    put(out, R"(,"gap_us":)", chain.gap_us);
  }
  write_host_loss(out, chain, plant);
  if (chain.spec->rate && !chain.over()) put_rate(out, *chain.spec, plant);
  if (chain.spec->trigger && !chain.over())
    put(out, R"(,"wait_us":)", instance_wait_us(*chain.spec, chain.spec->deadline_us));
  if (chain.timed) write_next(out += R"(,"next":)", chain, plant);
  if (chain.protection_missing) out += R"(,"protection_missing":true)";
  if (chain.trouble) {
    put(out, R"(,"reason":)", name_of((*chain.trouble)->reason));
    put_details(out, **chain.trouble, plant);
  }
  if (chain.is_failing) {
    put(out, R"(,"reason":)", kFailingReason);
    put(out, R"(,"message":)", fmt::format("its frames are late or lost, or {}", kFailingMessage));
  }
  if (chain.failed_change) {
    const Refusal& why = *(*chain.failed_change)->why;
    put(out, R"(,"failed_change":{"reason":)", name_of(why.reason));
    put(out, R"(,"message":)", why.message);
    out += '}';
  }
  write_waits(out, chain, plant);
  put_ids(out, R"(,"without":)", chain.without, plant.nodes());
  if (chain.standby_missing) out += R"(,"standby_missing":true)";
  if (chain.degraded) put(out, R"(,"degraded":)", plant.links()[*chain.degraded].id);
  if (chain.unheard) out += R"(,"unheard":true)";
  if (chain.is_successor) out += R"(,"successor":true)";
  if (chain.source_missing) out += R"(,"source_missing":true)";
  if (chain.sink_missing) out += R"(,"sink_missing":true)";
  out += '}';
}

void write_ledger(std::string& out, Revision revision, std::span<const ChainPtr> chains, const Plant& plant) {
  out.reserve(out.size() + 1'024 * chains.size());  // a typical status; growing would copy megabytes again and again
  put(out, R"({"revision":)", revision);
  out += R"(,"chains":)";
  write_list(out, chains, [&](const ChainPtr& chain) { write_status(out, *chain, plant); });
  out += '}';
}

void write_refusal(std::string& out, const Refusal& refusal, const Plant& plant, std::optional<Revision> revision) {
  put(out, R"({"reason":)", name_of(refusal.reason));
  put_details(out, refusal, plant);
  if (revision) put(out, R"(,"revision":)", *revision);
  out += '}';
}

void write_deliveries(std::string& out, std::span<const Delivery> chains) {
  write_list(out, chains, [&](const Delivery& chain) {
    put(out, R"({"id":)", chain.id);
    put(out, R"(,"cycles":)", chain.cycles());
    put(out, R"(,"on_time":)", chain.on_time);
    put(out, R"(,"longest_gap_cycles":)", chain.longest_gap_cycles);
    if (chain.unobserved > 0) put(out, R"(,"unobserved":)", chain.unobserved);
    if (chain.parts_on_time + chain.parts_missed > 0) {
      put(out, R"(,"parts":)", chain.parts_on_time + chain.parts_missed);
      put(out, R"(,"parts_on_time":)", chain.parts_on_time);
    }
    const char* before = R"(,"missed":{")";
    for (const MissCause& cause : kMissCauses) {
      if (!cause.is_shown(chain)) continue;
      out.append(std::exchange(before, R"(,")")).append(cause.name);
      put(out, R"(":)", chain.*cause.count);
    }
    out += '}';
    if (!chain.sinks.value.empty()) write_deliveries(out += R"(,"sinks":)", chain.sinks.value);
    out += '}';
  });
}

}  // namespace hollowmere::format
