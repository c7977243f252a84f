#include "simulation/states.h"

#include <cstring>
#include <set>

#include "analysis/proof.h"
#include "base/sorted.h"
#include "model/hosted.h"
#include "model/state.h"
#include "simulation/breakdowns.h"
#include "simulation/record.h"
#include "simulation/small_plant.h"

namespace hollowmere::simulation {
namespace {

// From a source's turn until its result, and for an agent to hear of a new spec.
constexpr Micros kLongestWait = 500 * kMillisecond;

class MemoryShelf final : public carrier::Shelf {
 public:
  explicit MemoryShelf(std::string& bytes) : bytes_(bytes) {}
  [[nodiscard]] std::string read() const override { return bytes_; }
  void write(std::string_view bytes) override { bytes_ = bytes; }

 private:
  std::string& bytes_;
};

// As a spec's reader requires.
bool may_have_state(const Plant& plant, const Spec& spec, std::size_t stage) {
  const auto is_fed = [&](const Sink& sink) { return leads_to(spec, made_by(stage), sink.from); };
  for (std::size_t later = stage; later < spec.stages.size(); ++later) {
    if (spec.stages[later].min_inputs > 0 && leads_to(spec, made_by(stage), made_by(later))) return false;
  }
  return std::ranges::count_if(sinks_of(spec), is_fed) == 1 &&
         plant.nodes()[keeper_of(spec, stage).node].hosts.size() <= 1;
}

void keep_off_keepers_host(const Plant& plant, Spec& spec, std::size_t index) {
  Stage& stage = spec.stages[index];
  const NodeIndex host = possible_hosts(plant, keeper_of(spec, index).node).front();
  if (!analysis::may_run(plant, stage, host)) return;
  std::vector<NodeIndex> others;
  for (NodeIndex node = 0; node < plant.nodes().size(); ++node) {
    if (node != host && analysis::may_run(plant, stage, node)) others.push_back(node);
  }
  if (others.empty()) {
    stage.state_bytes = 0;
  } else {
    stage.on = std::move(others);
  }
}

// Whether the spec has room for a state of that program and size, which that sink keeps.
bool goes_on_with(const Plant& plant, const Spec& spec, const States::Turn& turn, const std::string& sink) {
  for (std::size_t stage = 0; spec.attached && stage < spec.stages.size(); ++stage) {
    const Stage& own = spec.stages[stage];
    if (own.program == turn.program && std::cmp_greater_equal(own.state_bytes, turn.kept_bytes) &&
        plant.nodes()[keeper_of(spec, stage).node].id == sink)
      return true;
  }
  return false;
}

// Those whose frames reach the stages with state that have this program.
std::set<NodeIndex> cameras_of(const Spec& spec, const std::string& program) {
  std::set<NodeIndex> cameras;
  for (std::size_t stage = 0; stage < spec.stages.size(); ++stage) {
    if (spec.stages[stage].program != program || spec.stages[stage].state_bytes == 0) continue;
    for (const Source& source : sources_of(spec)) {
      if (leads_to(spec, sent_by(source.node), made_by(stage))) cameras.insert(source.node);
    }
  }
  return cameras;
}

// Whether the chain was retired in that time, had a spec that would not go on with the turn's state, or gave its
// program other cameras.
bool had_reason_to_begin_anew(const Record& record, const States::Turn& turn, const std::string& sink, Micros from,
                              Micros until) {
  const std::vector<Record::Status>& history = record.history(turn.chain);
  std::set<std::set<NodeIndex>> cameras;
  const auto ends_it = [&](const Holding& holding) {
    if (holding.is_held) return false;
    cameras.insert(cameras_of(*holding.spec, turn.program));
    return cameras.size() > 1 || !goes_on_with(*record.tables().plant, *holding.spec, turn, sink);
  };
  for (auto status = history.begin(); status != history.end() && status->at <= until; ++status) {
    const bool lasted = status + 1 == history.end() || (status + 1)->at >= from - kLongestWait;
    if (lasted && (status->chain->state == State::retired || std::ranges::any_of(status->chain->grants, ends_it)))
      return true;
  }
  return false;
}

// Whether the agent of a node that had the stage in that time was broken in it.
bool has_lost_a_witness(const Record& record, const Breakdowns& breakdowns, const std::string& chain, Micros from,
                        Micros until) {
  const std::vector<Record::Status>& history = record.history(chain);
  for (auto status = history.begin(); status != history.end() && status->at <= until; ++status) {
    if (status + 1 != history.end() && (status + 1)->at < from) continue;
    for (const Holding& holding : status->chain->grants) {
      for (const WalkedHop& job : jobs_of(*holding.grant)) {
        if (holding.spec->stages[job.stage()].state_bytes > 0 &&
            breakdowns.was_broken(index_of_resource(job.resource), from, until))
          return true;
      }
    }
  }
  return false;
}

}  // namespace

Spec with_states(const Plant& plant, Spec spec, std::uint64_t seed) {
  World dice(seed * 1'000'003 + serial_of(spec));
  const bool had_state = has_state(spec);
  std::set<std::string> programs;  // the checks tell states apart by their programs
  for (std::size_t index = 0; index < spec.stages.size(); ++index) {
    Stage& stage = spec.stages[index];
    if (dice.percent(had_state ? 10 : 60)) stage.state_bytes = dice.any_of(std::array{0, 8, 8, 100, 100, 2'000});
    if (!may_have_state(plant, spec, index) || (stage.state_bytes > 0 && !programs.insert(stage.program).second))
      stage.state_bytes = 0;
    if (stage.state_bytes > 0) keep_off_keepers_host(plant, spec, index);
  }
  if (dice.percent(40)) spec.params = fmt::format(R"({{"recipe":{}}})", dice.below(1'000));
  return spec;
}

States::Past States::work(const std::string& program, const attachment::Turn& turn, const std::string& camera,
                          const std::vector<Past>& inputs, attachment::Done& done) {
  std::vector<std::size_t> past;
  for (const Past input : inputs) std::ranges::copy(pasts_.at(input), std::back_inserter(past));
  if (turn.state_bytes > 0) {
    Turn own{turn.instance.chain, program, micros(turn.instance.name), 0, 1, turn.missed};
    own.camera = camera;
    if (goes_by_input) own.input = turn.origins.front().name;
    if (turn.state.size() > 0) std::memcpy(&own.parent, turn.state.data(), sizeof own.parent);
    const Turn& parent = turns_.at(own.parent);
    world_.require((own.parent == 0) == (turn.state_since == turn.instance.name),
                   "a turn of {} is not told truly whether its state begins anew", own.chain);
    if (own.parent != 0) {
      world_.require(parent.chain == own.chain && parent.program == program && parent.input == own.input &&
                         turn.state.size() == parent.kept_bytes,
                     "{} of {} got another state than one that it has left", program, own.chain);
      world_.require(camera.empty() || parent.camera.empty() || camera == parent.camera,
                     "{} of {} judges the frames of {} by the state of {}", program, own.chain, camera, parent.camera);
      own.count = parent.count + 1;
    }
    const std::size_t number = past.emplace_back(turns_.size());
    const std::size_t room = outgrows_trials ? turn.state_bytes : std::min(turn.state_bytes, turn.trial_state_bytes);
    own.kept_bytes = number % 2 == 0 ? room : sizeof number;
    std::ranges::fill(done.kept.emplace(own.kept_bytes).bytes(), std::byte());
    std::memcpy(done.kept->data(), &number, sizeof number);
    turns_.push_back(std::move(own));
  }
  if (past.empty()) return 0;
  sort_and_drop_repeats(past);
  pasts_.push_back(std::move(past));
  return pasts_.size() - 1;
}

void States::hear(const attachment::Program& sink, const attachment::Result& result, Past past) {
  for (const std::size_t turn : pasts_.at(past))
    heard_.push_back({sink.node, turn, world_.now(), micros(result.state_since.value_or(PlantTime()))});
}

std::unique_ptr<carrier::Shelf> States::shelf_for(NodeIndex agent, const attachment::Program& sink) {
  return std::make_unique<MemoryShelf>(shelves_[{agent, sink}]);
}

void States::lose_power(NodeIndex agent) {
  for (auto& [owner, bytes] : shelves_) {
    if (owner.first != agent) continue;
    bytes.clear();
    power_losses_.emplace_back(owner.second.node, world_.now());
  }
}

void States::swap_machine(NodeIndex agent) {
  for (auto& [owner, bytes] : shelves_) {
    if (owner.first != agent) continue;
    bytes.swap(spare_shelves_[owner]);
    power_losses_.emplace_back(owner.second.node, world_.now());
  }
}

bool States::has_lost_power(const Heard& before, const Heard& after) const {
  return std::ranges::any_of(power_losses_, [&](const auto& loss) {
    return loss.first == after.sink && before.at <= loss.second && loss.second <= after.at;
  });
}

bool States::waits_for_a_witness(const Record& record, const Breakdowns& breakdowns, const std::string& chain,
                                 NodeIndex sink, Micros from, Micros until) const {
  return std::ranges::count(power_losses_, std::pair(record.tables().plant->nodes()[sink].id, from)) > 0 &&
         has_lost_a_witness(record, breakdowns, chain, from - kLongestWait, until);
}

bool States::descends_from(std::size_t turn, std::size_t ancestor) const {
  while (turn > ancestor) turn = turns_[turn].parent;
  return turn == ancestor;
}

std::vector<std::pair<States::Heard, States::Heard>> States::breaks() const {
  std::vector<std::pair<Heard, Heard>> found;
  std::map<std::array<std::string, 4>, Heard> last;  // by chain, program, input and sink
  for (const Heard& heard : heard_) {
    const Turn& turn = turns_[heard.turn];
    const auto [entry, is_first] = last.try_emplace({turn.chain, turn.program, turn.input, heard.sink}, heard);
    const Heard before = std::exchange(entry->second, heard);
    if (is_first) continue;
    const Turn& earlier = turns_[before.turn];
    if (heard.turn != before.turn && descends_from(heard.turn, before.turn)) {
      world_.count("results that went on with the state of the last");
      if (has_lost_power(before, heard)) world_.count("states that outlasted their keeper's machine");
      if (turn.missed > 0) world_.count("turns that were told of missed frames");
      continue;
    }
    std::size_t first = heard.turn;
    while (turns_[first].parent != 0) first = turns_[first].parent;
    world_.require(first > before.turn && heard.since_us >= turns_[first].instance_us,
                   "the sink of {} heard the count {} of {} at {}, after {}, and was not told of a new state",
                   turn.chain, turn.count, turn.program, heard.at, earlier.count);
    found.emplace_back(before, heard);
  }
  return found;
}

void States::require_one_line(const Record& record, const Breakdowns& breakdowns) const {
  for (const auto& [before, heard] : breaks()) {
    const Turn& earlier = turns_[before.turn];
    if (has_lost_power(before, heard) &&
        has_lost_a_witness(record, breakdowns, earlier.chain, before.at - kLongestWait, heard.at)) {
      world_.count("states lost in a double failure");
      continue;
    }
    world_.require(had_reason_to_begin_anew(record, earlier, heard.sink, before.at, heard.at),
                   "{} of {} has lost its state without a reason, before {}", earlier.program, earlier.chain, heard.at);
    world_.count("states that began anew for a reason");
  }
}

std::vector<States::Turn> States::heard_of(const std::string& chain) const {
  std::vector<Turn> turns;
  for (const Heard& heard : heard_) {
    if (turns_[heard.turn].chain == chain) turns.push_back(turns_[heard.turn]);
  }
  return turns;
}

}  // namespace hollowmere::simulation
