#include "simulation/clients.h"

#include <array>

#include "model/waits.h"
#include "simulation/small_plant.h"

namespace hollowmere::simulation {
namespace {

using controller::Reply;
using controller::Write;

bool is_undecided(const Reply& reply) {
  if (!reply.refusal) return false;
  const Reason reason = reply.refusal->reason;
  return reason == Reason::no_quorum || reason == Reason::timed_out || reason == Reason::busy;
}

// The request was accepted, and the client has waited for the end of its change.
bool was_aborted(const Reply& reply) {
  constexpr std::array kReasons{Reason::no_result, Reason::undone, Reason::cancelled, Reason::superseded};
  return reply.refusal && std::ranges::count(kReasons, reply.refusal->reason) > 0;
}

const ledger::Decide* decide_of(const controller::Request& request) {
  const auto* write = std::get_if<Write>(&request);
  return write != nullptr ? std::get_if<ledger::Decide>(&write->command.action) : nullptr;
}

}  // namespace

void Clients::admit_steady_chains(int count, const std::function<void(Spec&)>& adapt) {
  for (int number = 0; number < count; ++number) {
    Spec spec = random_spec(fmt::format("steady{}", number));
    if (adapt) adapt(spec);
    attempt(begin(Write{{ledger::Decide{{ledger::Put{std::make_shared<const Spec>(std::move(spec))}}}}}));
  }
}

// Most requests come in a burst, so that they race.
void Clients::rage(Micros mean_gap) {
  world_.cue_after(world_.between(0, 2 * mean_gap), [this, mean_gap] {
    if (stopped_) return;
    for (Micros left = world_.spread(1, 12); left > 0; --left) {
      const World::Aside aside(world_);
      attempt(begin(random_request()));
    }
    rage(mean_gap);
  });
}

void Clients::send(ledger::Command command) {
  const World::Aside aside(world_);
  attempt(begin(Write{std::move(command)}));
}

void Clients::change_plant() {
  if (const auto command = plant_change()) send(*command);
}

Clients::Call& Clients::begin(controller::Request request) {
  Call& call = calls_.emplace_back(Call{std::move(request), record_.revision()});
  auto* write = std::get_if<Write>(&call.request);
  call.has_key = decide_of(call.request) != nullptr && decide_of(call.request)->moves.empty() && !write->dry_run &&
                 (stopped_ || world_.percent(75));
  if (call.has_key) write->command.claim = ledger::make_claim(std::to_string(calls_.size()), "request");
  if (const ledger::Decide* decide = decide_of(call.request)) {
    for (const ledger::Step& step : decide->steps) {
      const auto* put = std::get_if<ledger::Put>(&step);
      if (put != nullptr && put->spec->attached) programs_.start_ends(*record_.tables().plant, *put->spec);
    }
  }
  world_.count("requests");
  return call;
}

// A client with a key does not wait long before it asks elsewhere, so its attempts overlap.
void Clients::attempt(Call& call) {
  const Member member = world_.below(controllers_.group.size());
  const replica::Term term = controllers_.group[member].role.term;
  if (call.term != 0 && term > call.term) world_.count("retries across a change of leader");
  call.term = std::max(call.term, term);
  controllers_.call(member, call.request, [this, &call](const std::optional<Reply>& reply) {
    if (reply) hear(call, *reply);
    if (!call.has_key) call.given_up = true;
  });
  if (!call.has_key) return;
  world_.cue_after(world_.percent(5) ? world_.spread(10, 1000) : world_.between(200 * kMillisecond, kSecond),
                   [this, &call] {
                     if (!call.answer && !call.given_up) attempt(call);
                   });
}

void Clients::hear(Call& call, const Reply& reply) {
  // An earlier attempt may have been decided while the token was good.
  if (reply.refusal && reply.refusal->reason == Reason::unauthorized) return void(call.given_up = true);
  if (was_aborted(reply)) return void(call.given_up = true);
  if (is_undecided(reply)) {
    if (reply.refusal->reason == Reason::busy && !call.has_key)
      call.answer = reply;  // it promises that nothing changed
    if (reply.refusal->reason != Reason::busy) world_.count("replies with an unknown outcome");
    return;
  }
  world_.require(reply.revision >= call.floor, "a stale reply: revision {}, after {} was committed", reply.revision,
                 call.floor);
  world_.require(record_.is_boundary(reply.revision), "a reply shows half of a change, at revision {}", reply.revision);
  std::holds_alternative<Write>(call.request) ? check_write(call, reply) : check_read(call, reply);
  if (reply.refusal) world_.count(fmt::format("refusals: {}", name_of(reply.refusal->reason)));
  if (call.answer) world_.count("decisions repeated for a key");
  call.answer = reply;
}

void Clients::check_read(const Call& call, const Reply& reply) const {
  const auto revision_of = [](const ChainPtr& status) { return status ? status->revision : 0; };
  if (const auto* read = std::get_if<controller::ReadChain>(&call.request)) {
    const ChainPtr& status = reply.results.at(0).status;
    world_.require(revision_of(status) == revision_of(record_.status_at(read->id, reply.revision)),
                   "a read of {} is not its status at revision {}", read->id, reply.revision);
    if (status) record_.require_true(*status, "a read");
  } else if (reply.view) {
    std::vector<ChainPtr> expected = record_.statuses_at(reply.view->revision);
    std::erase_if(expected, [](const ChainPtr& status) {
      return status->state == State::retired && status->grants.empty() && status->unconfirmed.empty() &&
             status->change_id() == 0;
    });
    world_.require(reply.view->revision >= call.floor &&
                       std::ranges::equal(reply.view->sorted_chains(), expected, {}, revision_of, revision_of),
                   "a stale or wrong ledger at revision {}", reply.view->revision);
  }
}

void Clients::check_write(const Call& call, const Reply& reply) const {
  const auto& write = std::get<Write>(call.request);
  const ledger::Decide* decide = decide_of(call.request);
  if (decide == nullptr || write.dry_run) return;
  world_.require(reply.moved.empty() || write.make_room || decide->steps.empty(), "chains were moved unasked");
  if (!reply.moved.empty()) world_.count(decide->steps.empty() ? "rebalancings" : "requests that room was made for");
  if (call.answer) {
    const auto gist = [&](const Reply& each) {
      return std::pair(each.refusal ? name_of(each.refusal->reason) : "",
                       write.wait_running || each.refusal ? 0 : each.revision);
    };
    world_.require(gist(reply) == gist(*call.answer), "one key got two decisions: {} at {}, then {} at {}",
                   gist(*call.answer).first, call.answer->revision, gist(reply).first, reply.revision);
  }
  if (reply.refusal) return;
  for (std::size_t step = 0; step < decide->steps.size(); ++step)
    check_step(write, step, *reply.results.at(step).status);
  if (decide->changeover) world_.count("atomic changeovers");
}

void Clients::check_step(const Write& write, std::size_t step, const Chain& status) const {
  record_.require_true(status, "a reply");
  const auto& decide = std::get<ledger::Decide>(write.command.action);
  const auto* put = std::get_if<ledger::Put>(&decide.steps[step]);
  // A retire and a put of one id are one change of that chain.
  if (put == nullptr && std::ranges::count(decide.steps, status.id(), ledger::id_of) > 1) return;
  if (decide.at) {
    const bool is_set =
        status.timed && status.next().at.wall_us == decide.at->wall_us &&
        (put != nullptr ? status.next().spec && **status.next().spec == *put->spec : !status.next().spec);
    return world_.require(is_set || (put == nullptr && status.state == State::retired),
                          "a change of {} was not set for its time", status.id());
  }
  if (put == nullptr)
    return world_.require(status.state == State::retired || (decide.changeover && is_retiring(status)),
                          "a retire of {} did not end it", status.id());
  world_.require(record_.was_admitted(serial_of(*put->spec)), "{} was acknowledged, and is not in the history",
                 status.id());
  if (write.wait_running) return;  // its status may be a later one
  // If the put has brought the chain into a timed change, it gets the status of the same command that first says so.
  const auto has_just_joined = [&] {
    return status.timed && status.spec_revision > record_.boundary_before(status.revision) &&
           !record_.status_at(status.id(), status.revision - 1)->timed;
  };
  const bool is_its_own = status.revision == status.spec_revision || has_just_joined();
  world_.require(*status.spec == *put->spec && is_its_own, "{} got another's answer", status.id());
  if (!put->if_match || decide.changeover) return;
  const ChainPtr before = record_.status_at(status.id(), record_.boundary_before(status.revision));
  const bool absent = !before || before->state == State::retired;
  world_.require(*put->if_match == 0 ? absent : before && before->revision == *put->if_match,
                 "{} was changed although its condition did not hold", status.id());
}

std::string Clients::unanswered() const {
  const auto open = std::ranges::find_if(calls_, [](const Call& call) { return !call.answer && !call.given_up; });
  if (open == calls_.end()) return {};
  const ledger::Decide* decide = decide_of(open->request);
  if (decide == nullptr) return "a read or a command";
  return decide->steps.empty() ? "a rebalancing" : "a change of " + ledger::id_of(decide->steps.front());
}

void Clients::require_refusals_stood() const {
  for (const Call& call : calls_) {
    const ledger::Decide* decide = decide_of(call.request);
    if (decide == nullptr || decide->steps.empty()) continue;
    const bool must_not = std::get<Write>(call.request).dry_run || (call.answer && call.answer->refusal);
    std::set<bool> fates;
    for (const ledger::Step& step : decide->steps) {
      if (const auto* put = std::get_if<ledger::Put>(&step)) fates.insert(record_.was_admitted(serial_of(*put->spec)));
    }
    world_.require(fates.size() <= 1, "only a part of an atomic changeover took effect");
    world_.require(!must_not || !fates.contains(true), "a refused request for {} took effect",
                   ledger::id_of(decide->steps[0]));
  }
}

Reply Clients::ask(const ledger::Command& command, bool wait_running) {
  const World::Aside aside(world_);
  Call& call = begin(Write{command, false, wait_running});
  attempt(call);
  world_.require(world_.run_until(2 * kSecond, [&] { return call.answer.has_value(); }), "no answer after healing");
  return *call.answer;
}

}  // namespace hollowmere::simulation
