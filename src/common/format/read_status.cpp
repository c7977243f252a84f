#include <fmt/format.h>
#include <algorithm>

#include "base/check.h"
#include "base/sorted.h"
#include "format/listed_grants.h"
#include "format/machines.h"
#include "format/read.h"
#include "format/read_network.h"
#include "format/text.h"
#include "model/graph.h"
#include "model/protection.h"
#include "model/pulses.h"
#include "model/seats.h"
#include "model/segment.h"

namespace hollowmere::format {
namespace {

// The enumerator, from the first to `last`, whose name the field holds.
template <class Enum>
std::optional<Enum> enumerator_named(const Field& field, Enum last) {
  for (int value = 0; value <= static_cast<int>(last); ++value) {
    if (name_of(static_cast<Enum>(value)) == field.text()) return static_cast<Enum>(value);
  }
  return std::nullopt;
}

template <class Enum>
Enum read_enumerator(const Field& field, Enum last) {
  const std::optional<Enum> found = enumerator_named(field, last);
  if (!found) field.must_be(fmt::format("a name such as {}", name_of(Enum{})));
  return *found;
}

ResourceIndex read_resource(const Fields& hop, const Plant& plant) {
  const auto link_id = hop.find("link");
  if (!link_id) return node_resource(read_node(hop.get("node"), plant));
  const LinkIndex index = read_link(*link_id, plant);
  const Link& link = plant.links()[index];
  const Field from = hop.get("from");
  if (from.text() == plant.nodes()[link.a].id) return link_resource(index, false);
  if (from.text() == plant.nodes()[link.b].id) return link_resource(index, true);
  from.fail(fmt::format("{} is no end of link {}", quote(from.text()), quote(link.id)));
}

Run read_run(const Field& field) {
  const Items run = field.items();
  if (run.size() != 3) field.fail("must be [first slot, number of slots, amount in each slot]");
  return {run[0].integer<std::int32_t>(0, 3 * kMaxTimeUs), run[1].integer<std::int32_t>(1, 3 * kMaxTimeUs),
          run[2].integer<std::int32_t>(1, kMaxSlotBytes)};
}

std::vector<PartIndex> read_parts(const Field& field, const Plant& plant) {
  const Fields lists(field);
  std::vector<PartIndex> parts;
  if (const auto nodes = lists.find("nodes")) {
    for (const Field node : nodes->items()) parts.push_back(node_part(read_node(node, plant)));
  }
  if (const auto links = lists.find("links")) {
    for (const Field link : links->items()) parts.push_back(link_part(read_link(link, plant)));
  }
  // A change of the plant may have renamed a zone since. Then nothing is covered by that name.
  if (const auto zones = lists.find("zones")) {
    for (const Field zone : zones->items()) {
      if (const PartIndex part = zone_part(zone.text()); plant.has_part(part)) parts.push_back(part);
    }
  }
  sort_and_drop_repeats(parts);
  return parts;
}

std::vector<NodeIndex> read_without(const Fields& fields, const Plant& plant) {
  std::vector<NodeIndex> nodes;
  if (const auto without = fields.find("without")) {
    for (const Field node : without->items(kMaxSources + kMaxSinks)) nodes.push_back(read_node(node, plant));
  }
  return nodes;
}

// Appends a hop for each link of a segment. They differ from `shared` only in their links and queues.
void read_segment(const Fields& fields, const Plant& plant, Hop shared, std::vector<Hop>& hops) {
  constexpr std::uint16_t kDefaultQueueUs = 1'000;
  const Items links = fields.get("links").items();
  if (links.empty()) fields.get("links").fail("needs at least one link");
  const auto queues = fields.find("queue_us");
  const bool is_listed = queues && queues->value().is_array();
  if (is_listed && queues->items().size() != links.size())
    queues->fail("must be one number, or have one time for each link");
  const auto queue_us_of = [&](std::size_t index) -> std::uint16_t {
    if (!queues) return kDefaultQueueUs;
    if (is_listed) return queues->items()[index].integer<std::uint16_t>(1, kMaxQueueUs);
    return index == 0 ? queues->integer<std::uint16_t>(1, kMaxQueueUs) : 0;
  };
  if (const auto name = fields.find("class")) shared.queue_class = read_class(*name);
  if (const auto pacer = fields.find("pacer")) shared.pacer = pacer->integer<std::uint16_t>(0, UINT16_MAX);
  if (shared.runs.size() != 1) fields.get("runs").fail("a segment must have one run");
  NodeIndex at = read_node(fields.get("from"), plant);
  for (std::size_t index = 0; index < links.size(); ++index) {
    const LinkIndex link = read_link(links[index], plant);
    Hop& hop = hops.emplace_back(shared);
    hop.resource = link_resource(link, plant.links()[link].b == at);
    if (plant.from(hop.resource) != at)
      links[index].fail(fmt::format("does not leave {}", quote(plant.nodes()[at].id)));
    hop.pacing = index == 0 ? Pacing::first : Pacing::onward;
    hop.queue_us = queue_us_of(index);
    at = plant.to(hop.resource);
  }
}

void read_hop(const Fields& fields, const Plant& plant, std::vector<Hop>& hops) {
  Hop hop;
  if (!fields.find("links")) hop.resource = read_resource(fields, plant);
  for (const Field run : fields.get("runs").items()) hop.runs.push_back(read_run(run));
  if (const auto field = fields.find("seats")) {
    const auto seats = field->integer<std::uint8_t>(1, kMaxSeats);
    hop.seats = seats > 1 ? seats : 0;
  }
  fields.find("links") ? read_segment(fields, plant, std::move(hop), hops) : hops.push_back(std::move(hop));
}

// Of the grant's first hop that has none yet. `ends` has the last of the grant's hops for each one listed before.
Wire read_wire(const Fields& hop, const Plant& plant, const Grant& grant, std::span<const HopIndex> ends,
               std::size_t jobs_before) {
  const auto index = static_cast<HopIndex>(grant.wiring.size());
  Wire wire;
  if (const auto after = hop.find("after")) {
    for (const Field before : after->items(kMaxSources + kMaxGraphStages)) {
      const auto listed = before.integer<HopIndex>(0, INT32_MAX);
      if (listed >= ends.size()) before.fail("is no earlier hop");
      wire.after.push_back(ends[listed]);
    }
  } else if (index > 0) {
    wire.after = {index - 1};
  }
  if (const ResourceIndex resource = grant.hops[index].resource; is_link_resource(resource)) {
    wire.message = wire.after.empty() ? sent_by(plant.from(resource)) : grant.wiring[wire.after.front()].message;
  } else {
    const auto stage = hop.find("stage");
    wire.message = made_by(stage ? stage->integer<std::size_t>(0, kMaxGraphStages - 1) : jobs_before);
  }
  return wire;
}

GrantPtr read_grant(const Fields& fields, const Plant& plant, const Spec& spec) {
  auto grant = std::make_shared<Grant>();
  grant->release_us = fields.get("release_us").integer<std::int32_t>(0, kMaxTimeUs);
  grant->period_us = spec.period_us;
  if (const auto tick = fields.find("tick_us"))
    grant->tick_us = tick->integer<std::int32_t>(kGrantTicks.front(), kGrantTicks.back());
  grant->cuts_frames = fields.flag("cuts_frames");
  const Items hops = fields.get("hops").items();
  grant->hops.reserve(hops.size());
  const auto says_its_place = [](const boost::json::value& hop) {
    return hop.is_object() && (hop.get_object().contains("after") || hop.get_object().contains("stage"));
  };
  const bool is_wired = !is_line(spec) || std::ranges::any_of(fields.get("hops").value().get_array(), says_its_place);
  std::size_t jobs = 0;
  std::vector<HopIndex> ends;
  for (const Field field : hops) {
    const Fields hop(field);
    read_hop(hop, plant, grant->hops);
    if (!is_wired) continue;
    std::vector<Wire>& wiring = grant->wiring;
    wiring.push_back(read_wire(hop, plant, *grant, ends, jobs));
    while (wiring.size() < grant->hops.size())
      wiring.push_back({wiring.back().message, {static_cast<HopIndex>(wiring.size() - 1)}});
    ends.push_back(static_cast<HopIndex>(wiring.size() - 1));
    jobs += is_link_resource(grant->hops.back().resource) ? 0 : 1;
  }
  grant->without = read_without(fields, plant);
  bind_to_chain(*grant, spec);
  bind_seats(*grant, spec, plant);
  bind_segments(*grant, spec, plant);
  return grant;
}

Holding read_holding(const Fields& fields, const Plant& plant, const Chain& chain) {
  Holding holding{.generation = chain.generation, .spec = chain.spec, .phase = Phase::active};
  if (const auto id = fields.find("id"); id && id->value().is_number()) holding.id = id->integer(0, INT64_MAX);
  if (const auto twin = fields.find("twin")) holding.twin = twin->integer(0, INT64_MAX);
  if (const auto phase = fields.find("phase")) holding.phase = read_enumerator(*phase, Phase::draining);
  if (const auto spec = fields.find("spec")) {
    holding.spec = std::make_shared<const Spec>(read_spec(*spec, plant, chain.id(), true));
    holding.generation = chain.generation - 1;
  }
  holding.grant = read_grant(fields, plant, *holding.spec);
  if (holding.spec->rate)
    holding.grant = std::make_shared<const Grant>(from_first_listed(*holding.grant, *holding.spec, plant));
  return holding;
}

// The chain's other grants have been read. Only `covers` must be stated, and the rest can be told from those.
Holding read_fallback(const Fields& fields, const Plant& plant, const Chain& chain) {
  Holding holding = read_holding(fields, plant, chain);
  Grant grant = *holding.grant;
  grant.covers = read_parts(fields.get("covers"), plant);
  if (grant.covers.empty()) fields.get("covers").fail("names no part");
  for (const Holding& other : chain.grants) {
    if (other.grant->is_fallback() || common_hops(*other.grant, grant) <= grant.kept_at) continue;
    grant.kept_at = common_hops(*other.grant, grant);
    holding.twin = other.id;
  }
  if (const auto twin = fields.find("grant")) holding.twin = twin->integer(0, INT64_MAX);
  if (const auto kept_at = fields.find("kept_at")) {
    grant.kept_at = 0;
    for (auto listed = kept_at->integer(0, UINT16_MAX); listed > 0 && grant.kept_at < grant.hops.size(); --listed)
      grant.kept_at = segment_at(grant.hops, grant.kept_at).end();
  }
  if (grant.kept_at >= grant.hops.size()) fields.get("hops").fail("has no hop of its own");
  holding.grant = std::make_shared<const Grant>(std::move(grant));
  return holding;
}

Holding read_reserved(const Fields& fields, const Plant& plant, const Chain& chain) {
  return fields.find("covers") ? read_fallback(fields, plant, chain) : read_holding(fields, plant, chain);
}

// A chain that is revoked in an open change holds the room of that change's version, whose spec its status shows.
void leave_to_its_change(Chain& chain) {
  for (Holding& holding : chain.grants) holding.generation = chain.generation - 1;
}

// A grant with a rate is listed once for each instance.
template <class Read>
void read_holdings(const Field& list, const Plant& plant, Chain& chain, Read read) {
  const Items items = list.items();
  for (std::size_t index = 0; index < items.size();) {
    Holding holding = read(Fields(items[index]), plant, chain);
    if (const Rate& rate = holding.spec->rate) {
      for (const Grant& instance : listed_instances(*holding.grant, *holding.spec, plant)) {
        if (index == items.size()) list.fail(fmt::format("must list {} instances of each grant", rate.instances));
        const Field item = items[index++];
        const Grant listed =
            without_leaps_in_joins(*read_grant(Fields(item), plant, *holding.spec), *holding.spec, plant);
        if (listed.release_us != instance.release_us || listed.hops != instance.hops)
          item.fail(fmt::format("does not fit {} evenly spread instances of one grant", rate.instances));
      }
    } else {
      ++index;
    }
    chain.grants.push_back(std::move(holding));
  }
}

std::shared_ptr<const Refusal> read_trouble(const Fields& status, const Field& reason) {
  auto trouble = std::make_shared<Refusal>();
  trouble->reason = enumerator_named(reason, Reason::path_failed).value_or(Reason::path_failed);
  if (const auto message = status.find("message")) trouble->message = message->text();
  return trouble;
}

bool is_history(const Fields& status) {
  const auto grants = status.find("grants");
  const boost::json::value& state = status.get("state").value();
  return (state == "retired" || (state == "revoked" && status.find("reason"))) && (!grants || grants->items().empty());
}

}  // namespace

std::vector<GrantPtr> read_grants(const Fields& status, const Plant& plant, const SpecPtr& spec) {
  Chain chain{{.spec = spec, .generation = 1}};
  if (const auto listed = status.find("grants")) read_holdings(*listed, plant, chain, read_holding);
  if (const auto listed = status.find("fallbacks")) read_holdings(*listed, plant, chain, read_fallback);
  std::vector<GrantPtr> grants;
  for (const Holding& holding : chain.grants) {
    if (holding.generation != chain.generation || holding.phase == Phase::draining) continue;
    if (holding.grant->is_fallback() || grants.size() < (has_twin(*spec) ? 2 : 1)) grants.push_back(holding.grant);
  }
  return grants;
}

Chain read_status(const Field& field, const Plant& plant) {
  const Fields fields(field);
  Chain chain;
  chain.spec = std::make_shared<const Spec>(read_spec(fields.get("spec"), plant, fields.get("id").name(), true));
  chain.state = read_enumerator(fields.get("state"), State::retired);
  if (const auto revision = fields.find("revision")) chain.revision = revision->integer(0, INT64_MAX);
  // A status does not say when its spec was admitted, only which grants are older.
  chain.generation = std::max<Revision>(chain.revision, 1);
  if (const auto grants = fields.find("grants")) read_holdings(*grants, plant, chain, read_holding);
  if (const auto fallbacks = fields.find("fallbacks")) read_holdings(*fallbacks, plant, chain, read_fallback);
  if (const auto reserved = fields.find("reserved")) read_holdings(*reserved, plant, chain, read_reserved);
  if (fields.find("reserved") && fields.find("change_id")) leave_to_its_change(chain);
  if (const auto exposed = fields.find("exposed")) chain.exposed = read_parts(*exposed, plant);
  if (const auto gap = fields.find("gap_us")) chain.gap_us = gap->integer(0, INT64_MAX);
  chain.protection_missing = fields.flag("protection_missing");
  if (const auto reason = fields.find("reason"); reason && !reason->value().is_null() && !reason->text().empty()) {
    chain.is_failing = reason->text() == kFailingReason;
    if (!chain.is_failing) chain.trouble = read_trouble(fields, *reason);
  }
  chain.standby_missing = fields.flag("standby_missing");
  if (const auto link = fields.find("degraded")) chain.degraded = read_link(*link, plant);
  chain.without = read_without(fields, plant);
  chain.unheard = fields.flag("unheard");
  chain.source_missing = fields.flag("source_missing");
  chain.sink_missing = fields.flag("sink_missing");
  return chain;
}

Chain read_status(const boost::json::value& value, const Plant& plant) { return read_status(Field(value), plant); }

std::vector<ChainPtr> parse_ledger(std::string_view text, const Plant& plant, std::vector<std::string>* unreadable,
                                   Machines* machines) {
  const boost::json::value unread;  // stands for the root in the paths of errors
  const Field root(unread);
  const Field list(unread, root, "chains");
  std::vector<ChainPtr> chains;
  std::size_t index = 0;
  const boost::json::value rest = parse_json_items(text, "chains", [&](const boost::json::value& item) {
    const Field status(item, list, index++);
    try {
      chains.push_back(std::make_shared<const Chain>(read_status(status, plant)));
    } catch (const InputError& error) {
      if (is_history(Fields(status))) return;
      if (unreadable == nullptr) throw;
      unreadable->push_back(fmt::format("{}: {}", Fields(status).get("id").name(), error.what()));
    }
  });
  CHECK(Fields(Field(rest)).get("chains").items().empty());
  const Fields whole{Field(rest)};
  if (const auto agents = whole.find("agents"); agents && machines != nullptr)
    *machines = read_machines(*agents, plant);
  return chains;
}

std::vector<ChainPtr> load_ledger(const std::string& path, const Plant& plant, std::vector<std::string>* unreadable,
                                  Machines* machines) {
  return naming(path, [&] { return parse_ledger(read_text(path), plant, unreadable, machines); });
}

}  // namespace hollowmere::format
