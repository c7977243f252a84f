#include "simulation/delivery_reader.h"

namespace hollowmere::simulation {

void DeliveryReader::read() {
  world_.cue_after(world_.spread(20 * kMillisecond, 600 * kMillisecond), [this] {
    if (stopped_) return;
    const Member member = world_.below(controllers_.group.size());
    controllers_.call(member, controller::ReadDelivery{.lasting = true},
                      [this, member, earlier = known_, lives = lives()](const std::optional<controller::Reply>& reply) {
                        if (reply && !reply->refusal) check(member, earlier, lives, *reply);
                      });
    read();
  });
}

// One that is down counts as in its last life, since it hears nothing.
std::vector<std::uint64_t> DeliveryReader::lives() const {
  std::vector<std::uint64_t> lives;
  for (Member member = 0; member < controllers_.group.size(); ++member) {
    const Process& process = controllers_.group[member].process;
    lives.push_back(process.life() - (process.up() ? 0 : 1));
  }
  return lives;
}

// Counts are not in the log. They last while their agent does, or a majority of the controllers. Losses that the
// controllers presumed for a silent sink were never the agent's.
bool DeliveryReader::may_be_lost(const Known& known, const Delivery& row, const controller::Reply& reply) const {
  std::size_t restarted = 0;
  for (Member member = 0; member < known.lives.size(); ++member)
    restarted += controllers_.group[member].process.life() != known.lives[member] ? 1 : 0;
  const bool only_losses_fell =
      row.on_time >= known.row.on_time && row.cycles() - row.lost >= known.row.cycles() - known.row.lost;
  return 2 * restarted > known.lives.size() &&
         (only_losses_fell || reply.unheard_agents > 0 || world_.counts().contains("fault: agent_killed"));
}

void DeliveryReader::check(Member member, const Rows& earlier, const std::vector<std::uint64_t>& lives,
                           const controller::Reply& reply) {
  std::map<std::string, Delivery> rows;
  for (const Delivery& row : delivery::add_up(reply.tallies)) rows[row.id] = row;
  world_.trace("controller {} has counts of {} chains, and {} agents unheard", member, rows.size(),
               reply.unheard_agents);
  for (const auto& [id, known] : earlier) {
    const Delivery& was = known.row;
    const Delivery& row = rows[id];
    if (row.on_time >= was.on_time && row.cycles() >= was.cycles()) continue;
    world_.require(
        may_be_lost(known, row, reply),
        "the count of {} went back at controller {}, from {} of {} on time to {} of {}, with {} agents unheard", id,
        member, was.on_time, was.cycles(), row.on_time, row.cycles(), reply.unheard_agents);
    world_.count("delivery counts lost with their agent and most controllers");
    known_.erase(id);
  }
  world_.count("delivery counts held against earlier ones", earlier.size());
  for (const auto& [id, row] : rows) {
    if (row.cycles() > known_[id].row.cycles()) known_[id] = {row, lives};
  }
}

}  // namespace hollowmere::simulation
