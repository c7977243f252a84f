// Cordons and drains.

#include "api/maintenance.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>

#include "api/changes.h"
#include "api/parts.h"
#include "api/routes.h"
#include "api/survey.h"
#include "api/writes.h"
#include "base/error.h"
#include "base/sorted.h"
#include "format/read.h"
#include "model/hosts.h"
#include "repair/what_if.h"

namespace hollowmere::api {
namespace {

using format::Field;
using format::Fields;
using repair::Forecast;

constexpr std::size_t kMaxZones = 1'000;
// Telling which chains are stuck takes as long as planning the drain. With more than these, that waits until it has
// come to rest.
constexpr std::size_t kFewRiders = 500;

bool is_changing_grants(const ChainPtr& chain) {
  return std::ranges::any_of(chain->grants, [](const Holding& holding) { return holding.phase != Phase::active; });
}

// A chain also depends on the switch in whose agent its source or sink lives.
void add_hosted(const ledger::Tables& tables, const std::vector<PartIndex>& parts,
                absl::flat_hash_map<PartIndex, std::vector<ChainPtr>>& riders) {
  if (std::ranges::all_of(parts, is_link_part)) return;
  const PartSet wanted(*tables.plant, parts);
  tables.chains.for_each([&](const ChainPtr& chain) {
    if (!chain) return;
    for (const NodeIndex device : devices_off_their_hosts(*tables.plant, *chain)) {
      const PartIndex host = node_part(tables.plant->home(device));
      if (wanted.has(host) && (riders[host].empty() || riders[host].back() != chain)) riders[host].push_back(chain);
    }
  });
  for (auto& [part, chains] : riders) std::ranges::sort(chains, {}, &Chain::id);
}

// The first few of the moving chains that wait for more than a moment's work.
void add_waits(Object& out, std::vector<ChainPtr> moving, const ledger::Tables& tables) {
  constexpr std::size_t kMostWaits = 20;
  std::erase_if(moving, [&](const ChainPtr& chain) { return cause_of_wait(tables, *chain).empty(); });
  std::ranges::sort(moving, {}, &Chain::id);
  moving.resize(std::min(moving.size(), kMostWaits));
  out.objects("waiting", moving, [&](Object& entry, const ChainPtr& chain) {
    entry.add("id", chain->id()).add("waits_for", cause_of_wait(tables, *chain));
  });
}

// The chains that run outside any change, in a place where no real frame has tried them.
void add_untested(Object& out, std::vector<ChainPtr> chains, const Plant& plant) {
  std::erase_if(chains, [](const ChainPtr& chain) {
    return chain->state != State::running || chain->immediate() != nullptr || unanswered_of(*chain) == 0;
  });
  std::ranges::sort(chains, {}, &Chain::id);
  out.objects("untested", chains, [&](Object& entry, const ChainPtr& chain) {
    entry.add("id", chain->id()).list("programs", untested_names(*chain, plant));
  });
}

// Says which chains are still on the parts, and which of those on draining ones have nowhere else to go.
void answer_progress(Call& call, const ledger::Tables& tables, const std::vector<PartIndex>& parts, bool just_begun) {
  const Plant& plant = *tables.plant;
  auto riders = chains_by_part(tables, parts);
  add_hosted(tables, parts, riders);
  std::vector<PartIndex> draining;
  std::ranges::copy_if(parts, std::back_inserter(draining),
                       [&](PartIndex part) { return is_draining(tables.health[part].mode) && riders.contains(part); });
  std::vector<ChainPtr> moving;
  absl::flat_hash_set<ChainPtr> listed;
  for (const PartIndex part : draining) {
    std::ranges::copy_if(riders[part], std::back_inserter(moving),
                         [&](const ChainPtr& chain) { return listed.insert(chain).second; });
  }
  const bool at_rest = !just_begun && std::ranges::none_of(moving, is_changing_grants);
  std::vector<Forecast::Loss> stuck;
  if (!moving.empty() && (moving.size() <= kFewRiders || at_rest))
    stuck = repair::what_if(tables, draining, true, call.progress.get()).lost;
  absl::flat_hash_set<std::string_view> stuck_ids;
  for (const Forecast::Loss& loss : stuck) stuck_ids.insert(loss.chain->id());
  std::erase_if(moving, [&](const ChainPtr& chain) { return stuck_ids.contains(chain->id()); });

  call.answer(json([&](Object& out) {
    out.add("revision", tables.revision).objects("parts", parts, [&](Object& entry, PartIndex part) {
      add_part(entry, tables, part);
      entry.list("chains", riders[part], std::mem_fn(&Chain::id));
    });
    add_ids(out, "moving", moving);
    add_waits(out, moving, tables);
    add_untested(out, call.context.surveys.census(tables).of_note, plant);
    add_losses(out, "stuck", stuck, plant);
  }));
}

// Each zone by its name, since its parts may be others by the time of a retry.
std::string as_named(const Fields& body) {
  std::string text;
  for (const char* list : {"nodes", "links", "zones"}) {
    std::vector<std::string_view> names;
    if (const auto items = body.find(list)) {
      for (const Field item : items->items()) names.push_back(item.text());
    }
    sort_and_drop_repeats(names);
    format::write_list(text, names, [&](std::string_view name) { format::write_string(text, name); });
  }
  return text;
}

void set_mode(Call& call, const WriteOptions& options) {
  call.json();
  call.with_plant([=](Call& call, const PlantPtr& plant) {
    const Fields body(Field(call.json()), {"action", "nodes", "links", "zones", "give_up_protection"});
    constexpr std::array kModes{Mode::cordoned, Mode::draining, Mode::open};
    const ledger::SetMode set{
        .parts = read_parts(body, *plant),
        .mode = read_kind_of_drain(body, kModes[body.get("action").one_of({"cordon", "drain", "uncordon"})])};
    // A name may stand for other parts by the time of a retry, so a request is known by its names. Release 0.5.0 did
    // that only for one with zones.
    const auto describe = [&](const std::string& parts) {
      return fmt::format("mode {} {}{}", name_of(set.mode), parts,
                         set.mode == Mode::draining_unprotected ? " unprotected" : "");
    };
    controller::Write write = options.write(
        set, [&] { return describe(body.find("zones") ? as_named(body) : fmt::to_string(fmt::join(set.parts, ","))); });
    if (write.command.claim) write.command.claim = options.with_details(options.claim(describe(as_named(body))));
    call.ask(std::move(write), [parts = set.parts](Call& call, controller::Reply& /*reply*/) {
      call.with_ledger([parts](Call& call, const ledger::View& view) { answer_progress(call, *view, parts, true); });
    });
  });
}

}  // namespace

std::vector<PartIndex> read_parts(const Fields& body, const Plant& plant) {
  std::vector<PartIndex> parts;
  if (const auto nodes = body.find("nodes")) {
    for (const Field node : nodes->items()) parts.push_back(node_part(format::read_node(node, plant)));
  }
  if (const auto links = body.find("links")) {
    for (const Field link : links->items()) parts.push_back(link_part(format::read_link(link, plant)));
  }
  if (const auto zones = body.find("zones")) {
    for (const Field zone : zones->items(kMaxZones)) {
      std::ranges::copy(named_zone(plant, zone.name(), zone.path()), std::back_inserter(parts));
      sort_and_drop_repeats(parts);
    }
  }
  if (parts.empty()) throw InputError("name at least one of nodes, links or zones", "nodes");
  sort_and_drop_repeats(parts);
  return parts;
}

Mode read_kind_of_drain(const Fields& body, Mode mode) {
  if (!body.flag("give_up_protection")) return mode;
  if (mode != Mode::draining) body.get("give_up_protection").fail("is only for a drain");
  return Mode::draining_unprotected;
}

void add_ids(Object& out, std::string_view name, std::vector<ChainPtr> chains) {
  std::ranges::sort(chains, {}, &Chain::id);
  out.list(name, chains, std::mem_fn(&Chain::id));
}

void add_losses(Object& out, std::string_view name, std::vector<Forecast::Loss> losses, const Plant& plant) {
  std::ranges::sort(losses, {}, [](const Forecast::Loss& loss) -> const std::string& { return loss.chain->id(); });
  std::string& text = out.key(name);
  format::write_list(text, losses, [&](const Forecast::Loss& loss) {
    write_chain_error(text, loss.chain->id(), *loss.why, &plant);
    if (loss.unavoidable) Object::reopen(text).add("unavoidable", true);
  });
}

void get_maintenance(Call& call) {
  call.with_ledger([](Call& call, const ledger::View& view) {
    std::vector<PartIndex> parts;
    for (const auto id : call.target.all("node")) parts.push_back(named_node(*view->plant, id, "node"));
    for (const auto id : call.target.all("link")) parts.push_back(named_link(*view->plant, id, "link"));
    if (parts.empty()) {
      parts = parts_of_note(*view);
      std::erase_if(parts, [&](PartIndex part) { return view->health[part].mode == Mode::open; });
    }
    sort_and_drop_repeats(parts);
    answer_progress(call, *view, parts, false);
  });
}

void post_maintenance(Call& call) { set_mode(call, unconditional_options(call)); }

}  // namespace hollowmere::api
