#pragma once

#include <functional>
#include <list>
#include <optional>
#include <string>
#include <vector>

#include "simulation/agents.h"
#include "simulation/dues.h"
#include "simulation/small_plant.h"

namespace hollowmere::simulation {

// Breaks parts of the plant, and knows the truth that controllers have to work out. So it can check that a chain on a
// failed path is dealt with in two seconds.
class Breakdowns {
 public:
  enum class Kind : std::uint8_t {
    kill,
    pause,
    silence_node,
    silence_link,
    skew,
    deaf,
    one_way,
    program_dies,
    program_hangs,
    program_fails,
    program_overruns,
    // The rest need not stop a chain, so the two seconds say nothing of them.
    process_dies,
    program_crashes,
    end_off,
    camera_cold,
    camera_late,
    cut_management,
    bad_link,
    clock_step,
    stall,
  };
  struct Breakdown {
    Kind kind = Kind::kill;
    Agents::Host* host = nullptr;
    agent::Fault fault;
    std::vector<PartIndex> parts;   // that may lose frames
    Agents::Host* other = nullptr;  // beyond a network that is really bad
    std::optional<attachment::Program> program;
    Programs::State program_was;
    bool is_brief = false;  // a lone stall that loses no simulated frame
    Micros struck_at = 0;
    Micros stalled_again_at = 0;
    bool mended = false;
    Micros mended_at = 0;
    Micros over_at = kNever;  // a little after its agent serves again
  };

  struct Span {
    Micros from = 0;
    Micros until = 0;
  };

  static Kind kind_of(Feature feature);

  Breakdowns(World& world, Mix& mix, Record& record, Controllers& controllers, Agents& agents);

  // One breakdown, which outlasts the two seconds. Given an edge node, it is that one's as a whole.
  void strike_for_good(std::optional<NodeIndex> edge = {});
  // A part on that grant's path if there is one of the right kind, and otherwise any.
  void strike(Kind kind, const Holding* aim, Micros lasts);
  // Nothing happens if the program is sick already.
  void strike(Kind kind, const attachment::Program& program, Micros lasts);
  // The agents of the cell's switch and edge node lose the controllers.
  void cut_off_hall(NodeIndex cell, Micros lasts);
  // These three last until healing, and give null if the agent is broken already. A link is silenced at `node`.
  Breakdown* inflict(Kind kind, NodeIndex node, LinkIndex link = 0);
  // By the fault socket, or else to all that passes between the link's two agents.
  Breakdown* impair(LinkIndex link, const Agents::Impairment& impairment, bool injected);
  // Only one agent's clock in a run: several could outvote the others.
  Breakdown* step_clock(NodeIndex node);
  void stall(Agents::Host& host, Micros duration);
  void heal();
  // A restore starts all of the storm's grants at once. An overload from that has as long to end as one from the storm.
  void note_restore() { healed_at_ = world_.now(); }

  [[nodiscard]] const std::list<Breakdown>& all() const { return breakdowns_; }
  // Those that are not yet over.
  [[nodiscard]] const std::vector<Breakdown*>& present() const { return present_; }
  [[nodiscard]] bool crosses(const Holding& holding, const std::vector<PartIndex>& parts) const;
  // Whether the grant may lose frames by it.
  [[nodiscard]] bool harms(const Breakdown& breakdown, const Holding& holding) const;
  // Or may not get to all its agents.
  [[nodiscard]] bool touches(const Breakdown& breakdown, const Holding& holding) const;
  // Whether it is one of the new models that answer no frame well, or was until a moment before `at` or now.
  [[nodiscard]] bool is_broken_model(const Stage& stage, Micros at = kNever) const;
  [[nodiscard]] bool has_broken_model(const Spec& spec, Micros at = kNever) const;
  // Whether protection is meant for it. A device fails with its switch.
  [[nodiscard]] static bool is_one_part(const Breakdown& breakdown);
  // Whether something is wrong with the part's agents or their neighbours. The plant is the present one.
  [[nodiscard]] bool explains(const Plant& plant, PartIndex part) const;
  // Whether all its links to other agents are broken, or lead to a node that is. Or the same of its region, if no
  // controller hears that.
  [[nodiscard]] bool is_cut_off(NodeIndex node) const;
  [[nodiscard]] bool has_lost_controllers(NodeIndex node) const;
  [[nodiscard]] bool was_broken(NodeIndex node, Micros from, Micros until) const;
  // Whether its agent may have been unable to answer another one.
  [[nodiscard]] bool was_mute(NodeIndex node, Micros from, Micros until) const;
  // By device: when one of its hosts said that it was silent, and had both of the reasons that this takes.
  [[nodiscard]] const std::vector<std::pair<NodeIndex, Span>>& silences_of_hosts() const { return silences_of_hosts_; }
  // The last time, up to `at`, at which the node's agent surely followed the ledger.
  [[nodiscard]] Micros last_in_touch(NodeIndex node, Micros at) const;
  [[nodiscard]] Micros first_struck_at() const { return breakdowns_.empty() ? 0 : breakdowns_.front().struck_at; }
  // Since then no breakdown has begun or been mended, and a majority has worked.
  [[nodiscard]] Micros unchanged_since() const { return std::max(changed_at_, no_majority_at_); }
  // The last time at which some controller did not work.
  [[nodiscard]] Micros controller_harmed_at() const { return controller_harmed_at_; }
  // When the clock of the node's agent first stepped, or never.
  [[nodiscard]] Micros stepped_at(NodeIndex node) const;
  [[nodiscard]] bool has_stepped_a_clock(Micros since) const;
  [[nodiscard]] bool time_was_bent() const { return record_.time_was_bent(); }
  // The last time at which plant time surely had not been bent, or never if it has not been.
  [[nodiscard]] Micros straight_until() const { return time_was_bent() ? straight_until_ : kNever; }
  // Until the last breakdown that was checked had been dealt with.
  [[nodiscard]] Micros took() const { return took_; }

  void require_each_cycle_counted_once();

  std::function<void(const Breakdown&)> on_begin = [](const Breakdown&) {};

 private:
  Breakdown* strike_part(Kind kind, const Holding* aim);
  Breakdown* sicken(Kind kind, const Holding* aim);
  Breakdown* sicken(Kind kind, const attachment::Program& program);
  void mend_after(Breakdown* breakdown, Micros lasts);
  Breakdown* cut_one_way(LinkIndex link);
  // Whether passive switches join them too. To lose their datagrams would then break more than their cables.
  [[nodiscard]] bool has_way(const Agents::Host& one, const Agents::Host& other) const;
  NodeIndex victim_near(NodeIndex node, Kind kind);
  // For a part that runs no agent, or a link of one.
  Breakdown* break_network(Kind kind, PartIndex part, const Agents::Impairment& impairment = {});
  [[nodiscard]] bool hides(PartIndex part) const;
  // As `harms`, but a wrong clock does nothing to a grant that has no other clock on its path.
  [[nodiscard]] bool stops(const Breakdown& breakdown, const Holding& holding) const;
  // Whether the node lives in that agent. A hosted device lives in none, so ask about the host that serves it.
  [[nodiscard]] bool is_in(NodeIndex node, const Agents::Host& host) const;
  Breakdown& begin(Breakdown breakdown);
  [[nodiscard]] bool is_broken(const Agents::Host& host) const;
  [[nodiscard]] std::vector<PartIndex> parts_in(const Agents::Host& host) const;
  [[nodiscard]] std::vector<PartIndex> links_between(const Agents::Host& one, const Agents::Host& other) const;
  void require_no_grant_on_the_dead(const ledger::StatusChange& change) const;
  void mend(Breakdown& breakdown);
  void note_overload(Agents::Host& host);
  void note_silences(const Agents::Host& host);
  void watch();
  [[nodiscard]] bool is_cleared(const Breakdown& breakdown) const;
  [[nodiscard]] bool is_promised(const Breakdown& breakdown) const;
  [[nodiscard]] bool is_dealt_with(const Chain& before, const Breakdown& breakdown) const;
  [[nodiscard]] bool is_fed(const Spec& spec, Message message, Micros since) const;
  [[nodiscard]] bool may_stay(const Spec& spec, const Breakdown& breakdown) const;
  void require_frames_off_the_path(const Breakdown& breakdown) const;
  void check_two_seconds(const Breakdown& breakdown, std::vector<ChainPtr> hit);

  World& world_;
  Mix& mix_;
  Record& record_;
  Controllers& controllers_;
  Agents& agents_;
  PlantPtr plant_;
  std::list<Breakdown> breakdowns_;
  std::vector<Breakdown*> present_;
  std::map<NodeIndex, std::vector<Span>> out_of_touch_;  // by agent
  std::vector<std::pair<NodeIndex, Span>> silences_of_hosts_;
  Dues dues_{record_.tables().plant};
  Micros no_majority_at_ = 0;  // the last time
  Micros controller_harmed_at_ = 0;
  Micros changed_at_ = 0;
  Micros healed_at_ = kNever;
  Micros freed_at_ = 0;  // when the ledger last freed a grant
  Micros straight_until_ = 0;
  Micros took_ = 0;
  const Agents::Host* stepped_ = nullptr;
};

}  // namespace hollowmere::simulation
