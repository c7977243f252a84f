// GET /v1/chains and GET /v1/ledger.

#include <fmt/format.h>

#include <algorithm>

#include "api/attention.h"
#include "api/cluster.h"
#include "api/json.h"
#include "api/pages.h"
#include "api/parts.h"
#include "api/routes.h"
#include "api/survey.h"
#include "base/error.h"
#include "format/machines.h"
#include "format/selector.h"
#include "format/write.h"
#include "model/graph.h"

namespace hollowmere::api {
namespace {

std::vector<State> read_states(const Target& target) {
  std::vector<State> states;
  for (const std::string_view list : target.all("state")) {
    for (const std::string_view name : split(list, ',')) {
      const std::optional<State> state = state_named(name);
      if (!state) {
        throw InputError("state: must be admitted, running, displaced, revoked or retired, not " + format::quote(name),
                         "state");
      }
      states.push_back(*state);
    }
  }
  return states;
}

// A chain must pass every filter that is given.
class Filter {
 public:
  Filter(const Target& target, const Plant& plant)
      : plant_(plant),
        states_(read_states(target)),
        prefix_(target.text("prefix").value_or("")),
        contained_(target.text("contains").value_or("")) {
    if (const auto labels = target.text("labels")) selector_ = format::Selector(*labels, "labels");
    if (const auto id = target.text("source")) source_ = index_of_part(named_node(plant, *id, "source"));
    if (const auto id = target.text("sink")) sink_ = index_of_part(named_node(plant, *id, "sink"));
    if (const auto id = target.text("node")) places_.emplace_back(plant, std::vector{named_node(plant, *id, "node")});
    if (const auto id = target.text("link")) places_.emplace_back(plant, std::vector{named_link(plant, *id, "link")});
    if (const auto zone = target.text("zone")) places_.emplace_back(plant, named_zone(plant, *zone, "zone"));
  }

  [[nodiscard]] bool passes(const Chain& chain) const {
    const Spec& spec = *chain.spec;
    return (states_.empty() || std::ranges::find(states_, chain.state) != states_.end()) &&
           spec.id.starts_with(prefix_) && has_in_name(spec.id, contained_) && selector_.picks(spec.labels) &&
           (!source_ || std::ranges::count(sources_of(spec), *source_, &Source::node) > 0) &&
           (!sink_ || std::ranges::count(sinks_of(spec), *sink_, &Sink::node) > 0) &&
           std::ranges::all_of(places_, [&](const PartSet& place) {
             return std::ranges::any_of(ends_of(spec), [&](NodeIndex end) { return place.has(node_part(end)); }) ||
                    place.carries(plant_, chain);
           });
  }

 private:
  const Plant& plant_;
  std::vector<State> states_;
  std::string_view prefix_;
  std::string_view contained_;
  format::Selector selector_;
  std::optional<NodeIndex> source_;
  std::optional<NodeIndex> sink_;
  std::vector<PartSet> places_;
};

// Where a page begins, written as "REVISION-POSITION".
struct Page {
  Revision revision = 0;
  std::size_t position = 0;
};

std::optional<Page> read_page(const Target& target) {
  const auto token = target.text("page");
  if (!token) return std::nullopt;
  const std::vector<std::string_view> parts = split(*token, '-');
  if (parts.size() != 2) throw InputError("page: must be the \"next\" of an earlier page", "page");
  return Page{parse_number(parts[0], "page"), parse_number(parts[1], "page")};
}

RollPtr roll_of(const ledger::Tables& tables, bool with_retired = false) {
  Roll roll{tables.revision, with_retired, tables.plant, tables.sorted_chains()};
  if (with_retired) {
    std::ranges::move(tables.retired_chains(), std::back_inserter(roll.chains));
    std::ranges::sort(roll.chains, {}, &Chain::id);
  }
  return std::make_shared<const Roll>(std::move(roll));
}

// Whether a chain has the problem also depends on the parts' health and the sinks' counts, which no roll keeps.
RollPtr roll_with_problem(const Call& call, const controller::Reply& reply, std::string_view kind) {
  const ledger::Tables& tables = *reply.view;
  Census census = census_of(reply, call.context);
  const std::vector<Shortfall> all = shortfalls(tables, census);
  const auto wanted = std::ranges::find(all, kind, &Shortfall::kind);
  if (wanted == all.end()) throw InputError("problem: no chain can have the problem " + format::quote(kind), "problem");
  Roll roll{tables.revision, false, tables.plant, std::move(census.of_note)};
  std::erase_if(roll.chains, [&](const ChainPtr& chain) { return !wanted->applies(*chain); });
  std::ranges::sort(roll.chains, {}, &Chain::id);
  return std::make_shared<const Roll>(std::move(roll));
}

void answer_page(Call& call, const RollPtr& roll, std::size_t start) {
  const std::uint64_t limit = call.target.number("limit").value_or(UINT64_MAX);
  if (limit == 0) throw InputError("limit: must be at least 1", "limit");
  const Filter filter(call.target, *roll->plant);
  std::vector<const Chain*> page;
  std::size_t total = 0;
  std::optional<std::string> next;
  for (std::size_t position = 0; position < roll->chains.size(); ++position) {
    if (!filter.passes(*roll->chains[position])) continue;
    ++total;
    if (position < start || next) continue;
    if (page.size() < limit) {
      page.push_back(roll->chains[position].get());
    } else {
      next = fmt::format("{}-{}", roll->revision, position);
    }
  }
  if (call.target.text("problem")) next.reset();
  if (next) call.context.pages.keep(roll);
  const std::size_t count = page.size();
  call.answer_list(
      {200, json([&](Object& out) { out.add("revision", roll->revision).add("total", total).add("next", next); })},
      "chains", count, [roll, page = std::move(page)](std::string& out, std::size_t index) {
        format::write_status(out, *page[index], *roll->plant);
      });
}

}  // namespace

void list_chains(Call& call) {
  const std::optional<Page> page = read_page(call.target);
  if (call.target.text("problem")) {
    if (page) throw InputError("page: a list by problem has one page; raise its limit", "page");
    return call.with_ledger([](Call& call, const ledger::View& view) {
      call.ask(controller::ReadCluster{}, [view](Call& call, controller::Reply& reply) {
        reply.view = view;
        answer_page(call, roll_with_problem(call, reply, call.target.text("problem").value_or("")), 0);
      });
    });
  }
  const bool with_retired = std::ranges::count(read_states(call.target), State::retired) > 0;
  if (const RollPtr kept = page ? call.context.pages.find(page->revision, with_retired) : nullptr) {
    if (!call.caller.known_to) return answer_page(call, kept, page->position);
    // This controller may not have heard that the token is revoked.
    return call.ask(controller::ReadRevision{}, [kept, page](Call& call, controller::Reply& /*reply*/) {
      answer_page(call, kept, page->position);
    });
  }
  call.with_ledger([page, with_retired](Call& call, const ledger::View& view) {
    if (page && page->revision != view->revision) {
      return call.refuse(Reason::history_gone, "this controller does not have that page; list again from the start",
                         view->revision);
    }
    answer_page(call, roll_of(*view, with_retired), page ? page->position : 0);
  });
}

void get_ledger(Call& call) {
  call.with_ledger([](Call& call, const ledger::View& view) {
    const RollPtr roll = roll_of(*view);
    const auto add_head = [&](Object& out) {
      format::write_machines(out.add("revision", roll->revision).key("agents"), view->programs->machines, *view->plant);
    };
    call.answer_list(
        {200, json(add_head)}, "chains", roll->chains.size(),
        [roll](std::string& out, std::size_t index) { format::write_status(out, *roll->chains[index], *roll->plant); },
        roll->revision);
  });
}

}  // namespace hollowmere::api
