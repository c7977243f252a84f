#include "simulation/accounting.h"

#include "model/graph.h"

namespace hollowmere::simulation {
namespace {

using Frame = Programs::Frame;

// From a source's turn until the sink must have heard of it.
constexpr Micros kLongestWait = 500 * kMillisecond;

using Heard = std::map<Micros, const Frame*>;  // by instance

// With no news of a frame, the sink knows only its period.
bool has_word_of(const Heard& heard, const Frame& sent) {
  return heard.contains(sent.instance_us) ||
         std::any_of(heard.upper_bound(sent.instance_us - kLongestWait),
                     heard.lower_bound(sent.instance_us + kLongestWait), [&](const auto& entry) {
                       const Frame& word = *entry.second;
                       return word.trail == 0 &&
                              std::abs(word.instance_us - sent.instance_us) < std::max(sent.period_us, word.period_us);
                     });
}

class Accounting {
 public:
  Accounting(World& world, const Record& record, const Breakdowns& breakdowns, const std::string& id)
      : world_(world), plant_(*record.tables().plant), breakdowns_(breakdowns), id_(id), history_(record.history(id)) {
    for (const Record::Status& status : history_) {
      if (specs_.empty() || specs_.back() != status.chain->spec) specs_.push_back(status.chain->spec);
    }
  }

  void require_one_for_each_period(const std::vector<Frame>& frames, std::string_view whose) const {
    std::map<std::string, Frame> last;
    for (const Frame& frame : frames) {
      const auto [entry, is_first] = last.try_emplace(frame.node, frame);
      const Frame before = std::exchange(entry->second, frame);
      if (is_first || was_over(before.at, frame.at)) continue;
      world_.require(before.instance_us < frame.instance_us && !are_of_one_period(before, frame),
                     "the {} of {} had instance {} at {}, after {}", whose, id_, frame.instance_us, frame.at,
                     before.instance_us);
    }
  }

  void require_specs_in_order(const std::vector<Frame>& heard) const {
    std::map<std::string, std::size_t> reached;  // by sink
    for (const Frame& frame : heard) {
      if (frame.trail == 0) continue;
      std::size_t& spec = reached[frame.node];
      while (spec < specs_.size() && !leaves_trail(plant_, *specs_[spec], frame.node, frame.trail)) ++spec;
      world_.require(spec < specs_.size(), "the result {} of {} at {} is not of its present spec", frame.instance_us,
                     id_, frame.at);
    }
  }

  void require_heard(const Programs::Log& log) const {
    std::map<NodeIndex, Heard> heard;
    for (const Frame& frame : log.heard) heard[*plant_.find_node(frame.node)][frame.instance_us] = &frame;
    for (const Frame& sent : log.sent) {
      // The source's agent may have missed the latest news.
      const Micros from = breakdowns_.last_in_touch(*plant_.find_node(sent.node), sent.at) - kLongestWait;
      const Micros until = sent.at + kLongestWait;
      const auto is_served = [&](const Sink& sink) {
        return has_word_of(heard[sink.node], sent) || breakdowns_.was_broken(sink.node, sent.at - kLongestWait, until);
      };
      // For a source that cannot know it, a chain that has let go of its programs is as good as over.
      const auto has_let_go = [&](const Chain& chain) {
        return from + kLongestWait < sent.at && !chain.spec->attached && chain.duty &&
               chain.duty->generation == chain.generation && chain.duty->from_us <= sent.instance_us;
      };
      const auto is_settled = [&](const Chain& chain) {
        return chain.over() || has_let_go(chain) || std::ranges::all_of(sinks_of(*chain.spec), is_served) ||
               (chain.timed && (!chain.next().spec || std::ranges::all_of(sinks_of(**chain.next().spec), is_served))) ||
               std::ranges::any_of(chain.grants, [&](const Holding& holding) {
                 return std::ranges::all_of(sinks_of(*holding.spec), is_served);
               });
      };
      world_.require(had_status(from, until, is_settled), "a sink of {} never heard of frame {}, sent at {}", id_,
                     sent.instance_us, sent.at);
    }
    world_.count("frames of attached sources accounted for", log.sent.size());
  }

 private:
  template <class Test>
  [[nodiscard]] bool had_status(Micros from, Micros until, const Test& test) const {
    for (auto status = history_.begin(); status != history_.end() && status->at <= until; ++status) {
      const bool lasted = status + 1 == history_.end() || (status + 1)->at >= from;
      if (lasted && test(*status->chain)) return true;
    }
    return false;
  }

  [[nodiscard]] bool was_over(Micros from, Micros until) const {
    return had_status(from, until, [](const Chain& chain) { return chain.over(); });
  }

  [[nodiscard]] bool are_of_one_period(const Frame& a, const Frame& b) const {
    return a.period_us == b.period_us && std::ranges::all_of(specs_, [&](const SpecPtr& spec) {
             const Cycles cycles(*spec);
             return spec->period_us != a.period_us ||
                    cycles.containing(a.instance_us) == cycles.containing(b.instance_us);
           });
  }

  World& world_;
  const Plant& plant_;
  const Breakdowns& breakdowns_;
  const std::string& id_;
  const std::vector<Record::Status>& history_;
  std::vector<SpecPtr> specs_;  // in the order in which they took effect
};

}  // namespace

void require_frames_accounted_for(World& world, const Record& record, const Programs& programs,
                                  const Breakdowns& breakdowns) {
  // An instance is named by its agent's clock.
  if (breakdowns.time_was_bent() || breakdowns.has_stepped_a_clock()) return;
  for (const auto& [id, log] : programs.logs()) {
    const Accounting accounting(world, record, breakdowns, id);
    accounting.require_one_for_each_period(log.sent, "source");
    accounting.require_one_for_each_period(log.heard, "sink");
    accounting.require_specs_in_order(log.heard);
    accounting.require_heard(log);
  }
}

}  // namespace hollowmere::simulation
