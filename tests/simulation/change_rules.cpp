#include "simulation/change_rules.h"

namespace hollowmere::simulation {
namespace {

// From a source's turn until its result, with the time that news takes to reach an agent that is in touch.
constexpr Micros kLongestFlight = kSecond;

}  // namespace

ChangeRules::ChangeRules(World& world, Record& record, const Programs& programs, const Breakdowns& breakdowns)
    : world_(world), record_(record), programs_(programs), breakdowns_(breakdowns) {
  record.on_change.emplace_back(std::bind_front(&ChangeRules::on_change, this));
  record.on_accepted = std::bind_front(&ChangeRules::on_request, this);
}

void ChangeRules::on_request(const ledger::Decide& request) {
  ++requests_;
  for (const ledger::Step& step : request.steps) {
    const auto* put = std::get_if<ledger::Put>(&step);
    const std::string& id = ledger::id_of(step);
    asked_[id] = {put != nullptr ? put->spec : nullptr, world_.now(), requests_, running_.contains(id)};
    if (put == nullptr && !request.at) running_.erase(id);
  }
}

void ChangeRules::on_change(const ledger::Change& change) {
  const Chain& status = *change.after;
  if (change.before && change.before->over() && !status.over()) running_.erase(status.id());
  if (status.state != State::running) return;
  const SpecPtr before = std::exchange(running_[status.id()], status.spec);
  const Asked& asked = asked_[status.id()];
  if (before && status.spec->attached && *before != *status.spec && asked.spec && *asked.spec == *status.spec)
    require_tried(*before, asked);
}

void ChangeRules::require_tried(const Spec& before, const Asked& asked) const {
  const auto log = programs_.logs().find(before.id);
  for (const Stage& stage : asked.spec->stages) {
    if (before.attached && std::ranges::count(before.stages, stage.program, &Stage::program) > 0) continue;
    const auto passes = [&](const Programs::Answer& answer) {
      return answer.is_good && answer.at >= asked.at && answer.program.name == stage.program;
    };
    world_.require(log != programs_.logs().end() && std::ranges::any_of(log->second.answers, passes),
                   "a change of {} is committed, though {} has answered no frame", before.id, stage.program);
    world_.count("changed programs that had answered before their commit");
  }
}

// Only the chains count that nobody has asked anything else of since.
void ChangeRules::require_whole() const {
  for (const auto& [id, asked] : asked_) {
    const ChainPtr status = record_.status_at(id, record_.revision());
    if (!asked.spec || !status || !status->failed_change || *status->spec == *asked.spec) continue;
    const ChainPtr failed = record_.status_at(id, (*status->failed_change)->spec_revision);
    if (!failed || *failed->spec != *asked.spec) continue;
    for (const auto& [other_id, other] : asked_) {
      const ChainPtr rest = record_.status_at(other_id, record_.revision());
      if (other.request != asked.request || other_id == id || !rest) continue;
      const bool is_made =
          other.spec ? !rest->over() && *rest->spec == *other.spec : other.had_spec && rest->state == State::retired;
      world_.require(!is_made, "a changeover is half made: {} has gone back, and {} is {}", id, other_id,
                     other.spec ? "changed" : "retired");
      world_.count("chains that went back with their changeover");
    }
  }
}

void ChangeRules::require_results_of_listed_specs(const std::string& id, const Programs::Log& log) const {
  const std::vector<Record::Status>& history = record_.history(id);
  for (const Programs::Frame& result : log.heard) {
    if (result.trail == 0 || result.at >= breakdowns_.straight_until()) continue;
    const auto made_it = [&](const SpecPtr& spec) {
      return leaves_trail(*record_.tables().plant, *spec, result.node, result.trail);
    };
    auto status = std::ranges::upper_bound(history, result.at - kLongestFlight, {}, &Record::Status::at);
    if (status != history.begin()) --status;
    while (status != history.end() && std::ranges::none_of(status->chain->grants, made_it, &Holding::spec)) ++status;
    world_.require(status != history.end() && status->at <= result.at,
                   "{} had a result of {} at {}, from a spec that was said to be gone", result.node, id, result.at);
  }
}

void ChangeRules::require_kept_at_rest() const {
  require_whole();
  for (const auto& [id, log] : programs_.logs()) require_results_of_listed_specs(id, log);
}

}  // namespace hollowmere::simulation
