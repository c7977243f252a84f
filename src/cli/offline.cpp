#include "cli/offline.h"

#include <chrono>

#include "admission/plan_request.h"
#include "base/check.h"

namespace hollowmere::cli {
namespace {

std::vector<PartIndex> parts_of(const Event& event) {
  std::vector<PartIndex> parts;
  parts.reserve(event.nodes.size() + event.links.size());
  for (const NodeIndex node : event.nodes) parts.push_back(node_part(node));
  for (const LinkIndex link : event.links) parts.push_back(link_part(link));
  return parts;
}

}  // namespace

Offline::Offline(const PlantPtr& plant, lab::Strategy strategy)
    : strategy_(strategy), rehearsal_(ledger::genesis(plant, 1, true), progress_) {}

void Offline::play(const Event& event) {
  switch (event.op) {
    case Event::Op::put:
      return put(event.chain);
    case Event::Op::retire:
      tally_.retired += rehearsal_.apply({ledger::Decide{.steps = {ledger::Retire{event.id}}}}).refusal ? 0 : 1;
      return;
    case Event::Op::fail:
      return fail(event);
    case Event::Op::skew:
      if (std::abs(event.offset_us) > tables().plant->timing().clock_error_us) fail(event);
      return;
    case Event::Op::cut:
      return cut(event);
    case Event::Op::restore:
      return rehearsal_.restore(parts_of(event));
  }
}

void Offline::put(const SpecPtr& spec) {
  ++tally_.puts;
  admission::Request request{.decide = {.steps = {ledger::Put{.spec = spec}}}};
  admission::read_ledger(rehearsal_.ledger(), request);
  if (!request.unchanged.front()) {
    const auto begun = std::chrono::steady_clock::now();
    std::vector<GrantPtr> booked;
    if (strategy_ == lab::Strategy::ladders) {
      booked = admission::plan_request(rehearsal_.planner(), request, progress_);
    } else {
      plan_for_comparison(std::get<ledger::Put>(request.decide.steps.front()));
    }
    tally_.planning_us.push_back(
        std::chrono::duration<float, std::micro>(std::chrono::steady_clock::now() - begun).count());
    // The planner follows the ledger, which is about to hold them.
    for (const GrantPtr& grant : booked) rehearsal_.planner().release(*grant);
  }
  const ledger::Outcome outcome = rehearsal_.apply({std::move(request.decide)});
  CHECK(!outcome.again);
  if (outcome.refusal) {
    tally_.refused.push_back({spec->id, *outcome.refusal});
    if (tally_.refused.size() == kRefusalsOfAFullPlant) tally_.admitted_until_full = tally_.admitted;
    return;
  }
  ++tally_.admitted;
}

void Offline::plan_for_comparison(ledger::Put& put) {
  planner::Plan plan = lab::plan_by(strategy_, rehearsal_.planner(), *put.spec);
  if (Refusal* refusal = std::get_if<Refusal>(&plan)) {
    put.refusal = std::make_shared<const Refusal>(std::move(*refusal));
  } else {
    put.grants = std::get<std::vector<GrantPtr>>(std::move(plan));
  }
}

void Offline::fail(const Event& event) {
  for (const ChainPtr& hit : rehearsal_.fail(parts_of(event))) {
    if (hit->state != State::displaced) continue;
    ++tally_.displaced;
    tally_.revoked += rehearsal_.ledger().find(hit->id())->state == State::revoked ? 1 : 0;
  }
}

void Offline::cut(const Event& event) {
  ledger::SetHealth set;
  for (const PartIndex part : parts_of(event)) {
    if (!is_silent(tables().health[part].condition))
      set.verdicts.push_back({part, Condition::unreachable, tables().time_us});
  }
  rehearsal_.apply({std::move(set)});
}

}  // namespace hollowmere::cli
