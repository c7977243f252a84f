// Questions about what would happen: failures, more chains and other hardware. None of them changes anything.

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <functional>
#include <future>

#include "admission/capacity.h"
#include "admission/other_plant.h"
#include "api/maintenance.h"
#include "api/routes.h"
#include "api/what_if_budget.h"
#include "base/machine.h"
#include "format/plant_limits.h"
#include "format/read.h"
#include "model/zones.h"
#include "repair/sweep.h"

namespace hollowmere::api {
namespace {

using format::Field;
using format::Fields;

constexpr std::size_t kUsualLimit = 1'000;
constexpr std::size_t kMostChains = 100'000;  // in one question, with all their copies

PlantPtr read_plant(const Field& field, const Plant& stored) {
  return std::make_shared<const Plant>(format::read_layout(field, format::PlantLimits(&stored)));
}

std::vector<SpecPtr> read_specs(const Field& list, const Plant& plant) {
  std::vector<SpecPtr> specs;
  absl::flat_hash_set<std::string_view> ids;
  for (const Field field : list.items(kMostChains)) {
    const Spec& spec = *specs.emplace_back(std::make_shared<const Spec>(format::read_spec(field, plant)));
    if (!ids.insert(spec.id).second) Fields(field).get("id").fail(format::quote(spec.id) + " is there twice");
  }
  return specs;
}

// The ledger that a question is about: the cluster's, or its chains on the body's "plant".
class Subject {
 public:
  Subject(const Fields& body, ledger::View view) : view_(std::move(view)) {
    if (const auto plant = body.find("plant")) other_ = read_plant(*plant, *view_->plant);
  }

  [[nodiscard]] const Plant& plant() const { return other_ ? *other_ : *view_->plant; }

  // It may take long, so the rest of the body is read first.
  const ledger::Tables& tables(job_pool::Progress& progress) {
    if (!other_) return *view_;
    return transplant_.emplace(admission::transplant(*view_, {other_}, progress)).tables;
  }

  void describe(Object& out) const {
    out.add("revision", view_->revision);
    if (transplant_) out.list("left_out", transplant_->refused, std::mem_fn(&admission::Transplant::Refused::id));
  }

 private:
  ledger::View view_;
  PlantPtr other_;
  std::optional<admission::Transplant> transplant_;
};

// Even the body is parsed only now, so a question that waits for a thread holds no more than its text.
void within_budget(Call& call, void (*answer)(Call&, const ledger::View&)) {
  call.with_ledger([answer](Call& call, const ledger::View& view) {
    try {
      WhatIfBudget budget(*view, *call.progress);
      safe_point();
      answer(call, view);
    } catch (const WhatIfGivenUp& end) {
      call.refuse(end.reason, end.what());
    }
  });
}

// The further threads have the caller's name and low priority. Sweeps that overlap share one allowance of them.
void work_in_parallel(repair::Sweep& sweep, const ledger::Tables& tables, job_pool::Progress& progress) {
  static std::atomic<std::size_t> in_use = 0;
  const std::size_t allowed = repair::most_sweep_threads(tables, usable_cores()) - 1;
  const std::size_t wanted = std::min(sweep.width() - 1, allowed);
  const std::size_t taken = std::min(wanted, allowed - std::min(allowed, in_use.fetch_add(wanted)));
  in_use -= wanted - taken;
  const absl::Cleanup give_back = [taken] { in_use -= taken; };
  const auto help = [&] {
    WhatIfBudget budget(tables, progress);
    if (const auto failure = contain("a what-if", [&] { sweep.work(); })) throw std::runtime_error(failure->cause);
  };
  std::vector<std::future<void>> others(taken);
  for (std::future<void>& other : others) other = std::async(std::launch::async, help);
  sweep.work();
  for (std::future<void>& other : others) other.get();
}

void add_failure(Object& out, const Plant& plant, const repair::SingleFailure& failure) {
  out.add(kind_of_part(failure.part), plant.part_id(failure.part));
  out.add("at_an_end", failure.at_an_end).add("gap_us", failure.gap_us);
  add_ids(out, "covered", failure.covered);
  add_ids(out, "replaced", failure.replaced);
  add_ids(out, "reduced", failure.reduced);
  add_ids(out, "cramped", failure.cramped);
  add_ids(out, "lost", failure.lost);
  add_ids(out, "unavoidable", failure.unavoidable);
  if (!is_zone_part(failure.part)) return;
  std::vector<ChainPtr> unprotected = failure.lost;
  unprotected.insert(unprotected.end(), failure.cramped.begin(), failure.cramped.end());
  std::erase_if(unprotected, [](const ChainPtr& chain) { return chain->spec->protection != Protection::zone; });
  add_ids(out, "lacking_protection", unprotected);
}

std::size_t count_parts(const Plant& plant) {
  return std::ranges::count(plant.nodes(), false, &Node::removed) +
         std::ranges::count(plant.links(), false, &Link::removed);
}

}  // namespace

void post_what_if(Call& call) {
  within_budget(call, [](Call& call, const ledger::View& view) {
    const Fields body(Field(call.json()), {"nodes", "links", "zones", "drain", "give_up_protection", "plant"});
    Subject subject(body, view);
    const std::vector<PartIndex> parts = read_parts(body, subject.plant());
    const bool drain = body.flag("drain");
    const Mode mode = read_kind_of_drain(body, drain ? Mode::draining : Mode::open);
    repair::Forecast forecast =
        repair::what_if(subject.tables(*call.progress), parts, drain, call.progress.get(), mode);
    std::ranges::sort(forecast.gaps, {}, [](const auto& gap) -> const std::string& { return gap.chain->id(); });
    call.answer(json([&](Object& out) {
      subject.describe(out);
      add_ids(out, "covered", forecast.covered);
      add_ids(out, "replaced", forecast.replaced);
      out.objects("reduced", forecast.reduced, [&](Object& entry, const repair::Forecast::Reduced& graph) {
        entry.add("id", graph.chain->id()).add("unavoidable", graph.unavoidable);
        entry.list("without", graph.without, [&](NodeIndex node) { return subject.plant().nodes()[node].id; });
      });
      add_losses(out, "lost", forecast.lost, subject.plant());
      out.objects("gaps", forecast.gaps, [](Object& entry, const repair::Forecast::Gap& gap) {
        entry.add("id", gap.chain->id()).add("gap_us", gap.us);
      });
    }));
  });
}

void post_sweep(Call& call) {
  within_budget(call, [](Call& call, const ledger::View& view) {
    Subject subject(Fields(Field(call.json()), {"plant"}), view);
    const ledger::Tables& tables = subject.tables(*call.progress);
    repair::Sweep sweep(tables, *call.progress);
    work_in_parallel(sweep, tables, *call.progress);
    std::vector<repair::SingleFailure> failures = std::move(sweep).finish();
    const auto zones = std::ranges::stable_partition(failures, std::not_fn(is_zone_part), &repair::SingleFailure::part);
    call.answer(json([&](Object& out) {
      subject.describe(out);
      out.add("parts", count_parts(subject.plant()));
      const auto add = [&](Object& entry, const repair::SingleFailure& failure) {
        add_failure(entry, subject.plant(), failure);
      };
      out.objects("failures", std::span(failures.begin(), zones.begin()), add);
      out.objects("zones", zones, add);
    }));
  });
}

void post_capacity(Call& call) {
  within_budget(call, [](Call& call, const ledger::View& view) {
    const Fields body(Field(call.json()), {"chains", "limit", "new_sources", "plant"});
    Subject subject(body, view);
    const std::vector<SpecPtr> set = read_specs(body.get("chains"), subject.plant());
    if (set.empty()) body.get("chains").fail("needs at least one chain");
    const std::size_t most = kMostChains / set.size();
    admission::CapacityOptions options{.limit = std::min(kUsualLimit, most), .new_sources = body.flag("new_sources")};
    if (const auto limit = body.find("limit")) options.limit = limit->integer(1, static_cast<std::int64_t>(most));
    const admission::Capacity capacity =
        admission::capacity_for(subject.tables(*call.progress), set, options, *call.progress);
    call.answer(json([&](Object& out) {
      subject.describe(out);
      out.add("copies", capacity.copies);
      if (capacity.why)
        write_chain_error(out.key("refused"), capacity.refused->id, *capacity.why, capacity.plant.get());
    }));
  });
}

void post_other_plant(Call& call) {
  within_budget(call, [](Call& call, const ledger::View& view) {
    const Fields body(Field(call.json()), {"plant", "chains", "retire"});
    admission::OtherPlant other{read_plant(body.get("plant"), *view->plant)};
    if (const auto chains = body.find("chains")) other.chains = read_specs(*chains, *other.plant);
    if (const auto retire = body.find("retire")) {
      for (const Field id : retire->items()) other.retire.emplace_back(id.name());
    }
    const admission::Transplant result = admission::transplant(*view, other, *call.progress);
    call.answer(json([&](Object& out) {
      out.add("revision", view->revision).add("kept", result.kept).list("moved", result.moved);
      std::string& text = out.list("added", result.added).key("refused");
      format::write_list(text, result.refused, [&](const admission::Transplant::Refused& refused) {
        write_chain_error(text, refused.id, *refused.why, other.plant.get());
      });
    }));
  });
}

}  // namespace hollowmere::api
