#include "simulation/miss_rules.h"

#include "delivery/reasons.h"

namespace hollowmere::simulation {
namespace {

using attachment::Cause;
using attachment::Role;
using protocol::Drop;
using protocol::Mishap;

bool was_handed_over(const Drop& drop) { return drop.mishap == Mishap::sink || drop.mishap == Mishap::held_back; }

bool runs(const Holding& holding, const Drop& drop) {
  const auto& stages = holding.spec->stages;
  return drop.stage && *drop.stage < stages.size() && stages[*drop.stage].program == drop.program;
}

// Of one chain.
class MissRules {
 public:
  MissRules(World& world, const Record& record, const Programs& programs, const std::string& id)
      : world_(world), plant_(*record.tables().plant), log_(programs.log_of(id)), id_(id) {
    for (const Record::Status& status : record.history(id)) {
      for (const Holding& holding : status.chain->grants) holdings_.emplace(holding.id, holding);
    }
  }

  void require_true(const delivery::Miss& miss) const {
    world_.count("missed cycles that were listed", miss.cycles);
    if (miss.drop == nullptr) return;
    world_.count("missed cycles that were listed with their hop", miss.cycles);
    const Drop& drop = *miss.drop;
    const auto has_hop = [&](const auto& entry) { return passes(*entry.second.grant, drop); };
    world_.require(std::ranges::any_of(holdings_, has_hop), "the miss {} of {} names a hop that it never had",
                   miss.first_release_us, id_);
    const auto has_program = [&](const auto& entry) { return has_hop(entry) && runs(entry.second, drop); };
    world_.require(!drop.stage || std::ranges::any_of(holdings_, has_program),
                   "the miss {} of {} names the program {}, which it never had at that hop", miss.first_release_us, id_,
                   drop.program);
    world_.require(!drop.came_us || *drop.came_us > drop.due_us.value_or(kNever),
                   "the frame {} of {} is called late, but came at {} and was due at {}", drop.first_release_us, id_,
                   drop.came_us.value_or(0), drop.due_us.value_or(0));
    if (drop.mishap == Mishap::source || drop.mishap == Mishap::stage) require_program_at_fault(drop);
    if (!was_handed_over(drop)) require_no_result(miss);
  }

 private:
  [[nodiscard]] bool passes(const Grant& grant, const Drop& drop) const {
    const auto leaves = [&](const Hop& hop) {
      return plant_.from(hop.resource) == drop.hop.from && (!drop.stage || !is_link_resource(hop.resource)) &&
             (!drop.link || (is_link_resource(hop.resource) && index_of_resource(hop.resource) == *drop.link));
    };
    const auto reaches = [&](const Hop& hop) { return plant_.to(hop.resource) == drop.hop.to; };
    if (was_handed_over(drop)) return std::ranges::any_of(grant.hops, reaches);
    return std::ranges::any_of(grant.hops, leaves) &&
           (drop.hop.from == drop.hop.to || std::ranges::any_of(grant.hops, reaches));
  }

  // While the turn passes to a later phase, the old grant carries its last picture a second time. By then the sink has
  // heard what became of the first.
  [[nodiscard]] bool is_repeated_too_late(const Programs::Answer& answer) const {
    return std::ranges::any_of(log_.heard, [&](const Programs::Frame& word) {
      return word.instance_us == answer.instance_us && word.cause == Cause::failed && word.at < answer.at;
    });
  }

  // An agent may also withhold a frame from a program that has died on such frames, which then has no turn.
  void require_program_at_fault(const Drop& drop) const {
    std::map<Micros, bool> has_failed;  // by instance
    for (const Programs::Answer& answer : log_.answers) {
      if (answer.program.role != Role::sink && answer.program.node == plant_.nodes()[drop.hop.to].id &&
          answer.stage == (drop.stage ? *drop.stage + 1 : 0) && answer.instance_us >= drop.first_release_us &&
          answer.instance_us <= drop.last_release_us && (!drop.stage || answer.program.name == drop.program) &&
          !is_repeated_too_late(answer))
        has_failed[answer.instance_us] |= answer.end != Cause::none && answer.end != Cause::nothing;
    }
    for (const auto& [instance_us, is_bad] : has_failed) {
      // A process that is killed during its turn loses the answer that the log has for it.
      world_.require(is_bad || drop.fate == protocol::Fate::absent,
                     "a program on {} is blamed for frame {} of {}, which it answered well",
                     plant_.nodes()[drop.hop.to].id, instance_us, id_);
      world_.count("misses held against their program's answer");
    }
  }

  // A hosted sink has a process on each host, and only one of those hosts counts. Another copy that comes too
  // late does not save the cycle.
  void require_no_result(const delivery::Miss& miss) const {
    const Drop& drop = *miss.drop;
    std::map<Micros, bool> has_heard_a_cause;  // by instance
    for (const Programs::Frame& heard : log_.heard) {
      const bool is_listed = heard.instance_us >= std::max(miss.first_release_us, drop.first_release_us) &&
                             heard.instance_us <= std::min(miss.last_release_us, drop.last_release_us);
      if (is_listed && heard.node == plant_.nodes()[miss.sink].id)
        has_heard_a_cause[heard.instance_us] |= heard.cause != Cause::none || heard.is_late;
    }
    for (const auto& [instance_us, is_missed] : has_heard_a_cause) {
      world_.require(is_missed, "frame {} of {} is listed as dropped, but {} got its result", instance_us, id_,
                     plant_.nodes()[miss.sink].id);
      world_.count("misses held against what their sink heard");
    }
  }

  World& world_;
  const Plant& plant_;
  const Programs::Log& log_;
  const std::string& id_;
  std::map<GrantId, Holding> holdings_;
};

std::uint64_t counted_misses(Agents& agents) {
  std::uint64_t missed = 0;
  for (const Delivery& row : agents.deliveries()) missed += row.cycles() - row.on_time;
  return missed;
}

controller::Reply ask(World& world, Controllers& controllers, const std::string& id) {
  const auto reply = std::make_shared<std::optional<controller::Reply>>();
  controllers.call(world.below(controllers.group.size()), controller::ReadMisses{id},
                   [reply](const std::optional<controller::Reply>& answer) { *reply = answer; });
  world.run_until(5 * kSecond, [&] { return reply->has_value(); });
  world.require(*reply && !(*reply)->refusal, "a question about the misses of {} has no answer", id);
  return **reply;
}

}  // namespace

void require_true_misses(World& world, Controllers& controllers, Agents& agents, const Breakdowns& breakdowns) {
  const Record& record = controllers.record();
  // An instance is named by its agent's clock, so after a step two frames may have one name.
  const auto has_stepped = [&](const Agents::Host& host) { return breakdowns.stepped_at(host.node) != kNever; };
  if (breakdowns.straight_until() != kNever || std::ranges::any_of(agents.hosts(), has_stepped)) return;
  const std::uint64_t counted_before = counted_misses(agents);
  std::uint64_t listed = 0;
  bool is_complete = true;
  for (const ChainPtr& chain : record.statuses_at(record.revision())) {
    const controller::Reply reply = ask(world, controllers, chain->id());
    is_complete &= delivery::unanswered_nodes(*reply.testimony, *reply.view).empty();
    const MissRules rules(world, record, agents.programs, chain->id());
    for (const delivery::Miss& miss : delivery::list_misses(*reply.testimony, *reply.view->plant).misses) {
      rules.require_true(miss);
      listed += miss.cycles;
    }
  }
  // An agent may not have dialled each controller again since the last fault.
  if (!is_complete) return;
  const std::uint64_t counted = counted_misses(agents);
  world.require(listed >= std::min(counted_before, counted) && listed <= std::max(counted_before, counted),
                "the agents list {} missed cycles, and count {}", listed, counted);
  world.count("lists of misses held against the counts");
}

}  // namespace hollowmere::simulation
