#include "simulation/accounting.h"

#include <set>

#include "model/graph.h"
#include "model/hosted.h"
#include "simulation/host_waits.h"

namespace hollowmere::simulation {
namespace {

using Frame = Programs::Frame;

// From a source's turn until the sink must have heard of it.
constexpr Micros kLongestWait = 500 * kMillisecond;

using Heard = std::map<Micros, const Frame*>;  // by instance

bool are_of_one_cycle(const Spec& spec, const Frame& a, const Frame& b) {
  return Cycles(spec).containing(a.instance_us) == Cycles(spec).containing(b.instance_us);
}

// An instance is named by its agent's clock, so a step of that, or of plant time, ends what can be said of the chain.
Programs::Log before_step(Programs::Log log, const Breakdowns& breakdowns) {
  Micros stepped_at = breakdowns.straight_until();
  for (const std::vector<Frame>* frames : {&log.sent, &log.heard}) {
    for (const Frame& frame : *frames) stepped_at = std::min(stepped_at, breakdowns.stepped_at(frame.agent));
  }
  std::erase_if(log.sent, [&](const Frame& frame) { return frame.at + kLongestWait >= stepped_at; });
  std::erase_if(log.heard, [&](const Frame& frame) { return frame.at >= stepped_at; });
  return log;
}

class Accounting {
 public:
  Accounting(World& world, const Record& record, const Breakdowns& breakdowns, const std::string& id)
      : world_(world), plant_(*record.tables().plant), breakdowns_(breakdowns), id_(id), history_(record.history(id)) {
    host_waits_ = waits_of_hosts(record, breakdowns, id);
    SpecPtr timed;
    for (const Record::Status& status : history_) {
      // A source that hears late of the end of a timed change still makes it. SpecTerms checks for how long.
      const SpecPtr next = status.chain->timed ? status.chain->next().spec.value_or(nullptr) : nullptr;
      if (const SpecPtr ended = std::exchange(timed, next); ended && ended != next) specs_.push_back(ended);
      if (specs_.empty() || specs_.back() != status.chain->spec) {
        // A spec that is superseded gives the frames back first.
        specs_.push_back(status.chain->leading().spec);
        specs_.push_back(status.chain->spec);
      }
      if (status.chain->timed && status.chain->next().spec) named_.insert(*status.chain->next().spec);
      named_.insert(status.chain->spec);
      for (const Holding& holding : status.chain->grants) grants_.insert(holding.grant);
    }
  }

  void require_one_for_each_period(const std::vector<Frame>& frames, std::string_view whose) const {
    std::map<std::pair<std::string, NodeIndex>, Frame> last;
    for (const Frame& frame : frames) {
      const auto [entry, is_first] = last.try_emplace({frame.node, frame.agent}, frame);
      const Frame before = std::exchange(entry->second, frame);
      if (is_first || was_over(before.at, frame.at)) continue;
      world_.require(before.instance_us < frame.instance_us && !are_of_one_period(before, frame),
                     "the {} of {} had instance {} at {}, after {}", whose, id_, frame.instance_us, frame.at,
                     before.instance_us);
    }
  }

  // A hosted device has a program on each host, and promise 8 is about the device.
  void require_one_host_for_each_period(std::vector<Frame> frames, std::string_view whose) const {
    std::ranges::stable_sort(frames, {}, [](const Frame& frame) { return std::tie(frame.node, frame.instance_us); });
    for (std::size_t index = 1; index < frames.size(); ++index) {
      const Frame& earlier = frames[index - 1];
      const Frame& later = frames[index];
      const auto [from, until] = std::minmax(earlier.at, later.at);
      if (earlier.node != later.node || earlier.agent == later.agent || was_over(from, until)) continue;
      world_.count("frames that followed one of another host");
      const bool is_twice = earlier.instance_us == later.instance_us || are_of_one_period(earlier, later);
      world_.require(!is_twice, "the {} of {} had instances {} and {} on two hosts", whose, id_, earlier.instance_us,
                     later.instance_us);
      world_.require(earlier.at <= later.at || is_twice, "the {} of {} had instance {} after {}, on another host",
                     whose, id_, earlier.instance_us, later.instance_us);
    }
  }

  // Whatever has failed, a cycle between two words is missing only if the later one says so.
  void require_gaps_told(std::vector<Frame> heard) const {
    std::ranges::stable_sort(heard, {}, [](const Frame& frame) { return std::tie(frame.node, frame.instance_us); });
    for (std::size_t index = 1; index < heard.size(); ++index) {
      const Frame& earlier = heard[index - 1];
      const Frame& later = heard[index];
      const auto is_of_both = [&](const SpecPtr& spec) { return Cycles(*spec).length_us() == later.period_us; };
      if (earlier.node != later.node || was_over(earlier.at, later.at) || !std::ranges::all_of(named_, is_of_both) ||
          std::ranges::any_of(named_, [](const SpecPtr& spec) { return static_cast<bool>(spec->rate); }))
        continue;
      const std::int64_t missing = later.instance_us / later.period_us - earlier.instance_us / later.period_us - 1;
      if (later.skipped > 0) world_.count("cycles that a sink's word counted as skipped", later.skipped);
      if (missing > 0 && later.may_have_skipped) world_.count("gaps of cycles whose length nobody knew");
      world_.require(later.may_have_skipped ? later.skipped <= missing : later.skipped == missing,
                     "the sink of {} missed {} cycles before {}, and was told of {}", id_, missing, later.instance_us,
                     later.skipped);
    }
  }

  void require_specs_in_order(const std::vector<Frame>& heard) const {
    std::map<std::pair<std::string, NodeIndex>, std::size_t> reached;  // by sink
    for (const Frame& frame : heard) {
      if (frame.trail == 0) continue;
      std::size_t& spec = reached[{frame.node, frame.agent}];
      while (spec < specs_.size() && !leaves_trail(plant_, *specs_[spec], frame.node, frame.trail)) ++spec;
      world_.require(spec < specs_.size(), "the result {} of {} at {} is not of its present spec", frame.instance_us,
                     id_, frame.at);
    }
  }

  void require_heard(const Programs::Log& log) const {
    std::map<NodeIndex, Heard> heard;
    for (const Frame& frame : log.heard) heard[*plant_.find_node(frame.node)][frame.instance_us] = &frame;
    for (const Frame& sent : log.sent) {
      const auto is_in_wait = [&](const Breakdowns::Span& wait) {
        return wait.from <= sent.at + kLongestWait && sent.at <= wait.until;
      };
      // The source's agent may have missed the latest news.
      const Micros from = breakdowns_.last_in_touch(sent.agent, sent.at) - kLongestWait;
      const Micros until = sent.at + kLongestWait;
      const auto is_served = [&](const Sink& sink) {
        return has_word_of(heard[sink.node], sent) ||
               excuses(has_stand_in(log, heard[sink.node], sent), "a frame of a former camera that heard late (K11)") ||
               excuses(may_be_out_of_phase(sent) && has_heard_of_its_period(log, heard[sink.node], sent),
                       "a frame of a camera that was out of phase") ||
               was_sink_broken(sink.node, sent.at - kLongestWait, until) ||
               excuses(std::ranges::any_of(host_waits_, is_in_wait),
                       "a frame for a device that no host could be sure of");
      };
      const auto is_due_to_retire = [&](const Chain& chain) {
        return chain.timed && !chain.next().spec && chain.next().at.plant_us <= sent.instance_us;
      };
      // For a source that cannot know it, a chain that has let go of its programs is as good as over.
      const auto has_let_go = [&](const Chain& chain) {
        if (from + kLongestWait >= sent.at) return false;
        if (is_due_to_retire(chain) && had_status(sent.at, sent.at, is_due_to_retire)) return true;
        return !chain.spec->attached && chain.duty && chain.duty->generation == chain.generation &&
               chain.duty->from_us <= sent.instance_us;
      };
      const auto serves_all = [&](const SpecPtr& spec) {
        return std::ranges::all_of(sinks_of(*spec), [&](const Sink& sink) {
          return is_served(sink) || passes_by(*spec, *plant_.find_node(sent.node), sink);
        });
      };
      const auto is_settled = [&](const Chain& chain) {
        return has_let_go(chain) || serves_all(chain.spec) ||
               std::ranges::any_of(chain.grants, serves_all, &Holding::spec);
      };
      world_.require(had_status(from, until, is_settled) ||
                         excuses(was_over(sent.at, sent.at), "a frame of a chain that was over") ||
                         excuses(was_over(from, sent.at), "a frame of a chain that had just been over (K11)"),
                     "a sink of {} never heard of frame {}, sent at {}", id_, sent.instance_us, sent.at);
    }
    world_.count("frames of attached sources accounted for", log.sent.size());
  }

  // Only a breakdown, or a change of its chain, may cost a part within the rate its result.
  void require_parts_in_time(const Parts::Log& log) const {
    using attachment::Cause;
    for (const auto& [sink, words] : log.heard) {
      for (const Parts::Heard& word : words) {
        const Parts::Pushed& part = log.pushed[word.number];
        if (part.is_beyond_rate || word.cause < Cause::late || word.cause == Cause::nothing) continue;
        const Micros from = part.at - kLongestWait;
        const auto is_near = [&](const Breakdowns::Breakdown& one) {
          return one.struck_at <= word.at && (!one.mended || one.mended_at + kSecond >= from);
        };
        const auto is_waiting = [&](const Breakdowns::Span& wait) {
          return wait.from <= word.at && from <= wait.until;
        };
        const auto is_out = [](const Chain& chain) { return chain.state != State::running || !chain.without.empty(); };
        std::set<std::pair<std::int32_t, std::int32_t>> timings;
        const auto has_new_timing = [&](const Chain& chain) {
          for (const Holding& one : chain.grants) timings.emplace(one.spec->period_us, one.grant->release_us);
          return timings.size() > 1;
        };
        world_.require(std::ranges::any_of(breakdowns_.all(), is_near) || word.at > breakdowns_.straight_until() ||
                           std::ranges::any_of(host_waits_, is_waiting) || had_status(from, word.at, is_out) ||
                           excuses(had_status(from, word.at, has_new_timing), "a part at a change of phase (N2591)"),
                       "part {} of {} has no result, though nothing was wrong", word.number, id_);
      }
    }
  }

 private:
  [[nodiscard]] bool excuses(bool applies, std::string_view what) const {
    if (applies) world_.count(fmt::format("excused: {}", what));
    return applies;
  }

  // The device itself, or a host that the chain had for it meanwhile.
  [[nodiscard]] bool was_sink_broken(NodeIndex sink, Micros from, Micros until) const {
    const auto is_broken = [&](NodeIndex node) { return breakdowns_.was_broken(node, from, until); };
    const auto has_broken_host = [&](const Chain& chain) {
      const auto is_broken_for = [&](const Duty& duty) { return duty.sink == sink && is_broken(sink_host(duty)); };
      return (chain.duty && std::ranges::any_of(duties_of(*chain.duty), is_broken_for)) ||
             std::ranges::any_of(chain.grants,
                                 [&](const Holding& one) { return is_broken(sink_host(plant_, *one.grant, sink)); });
    };
    return is_broken(sink) || (plant_.is_hosted(sink) && had_status(from, until, has_broken_host));
  }

  template <class Test>
  [[nodiscard]] bool had_status(Micros from, Micros until, const Test& test) const {
    for (auto status = history_.begin(); status != history_.end() && status->at <= until; ++status) {
      const bool lasted = status + 1 == history_.end() || (status + 1)->at >= from;
      if (lasted && test(*status->chain)) return true;
    }
    return false;
  }

  // With no news of a frame, the sink knows only its cycle. Around a change of period it may not even know that.
  [[nodiscard]] bool has_word_of(const Heard& heard, const Frame& sent) const {
    const auto stands_for_it = [&](const auto& entry) {
      const Frame& word = *entry.second;
      return word.trail == 0 &&
             std::abs(word.instance_us - sent.instance_us) < std::max(sent.period_us, word.period_us) &&
             (word.period_us != sent.period_us || std::ranges::any_of(named_, [&](const SpecPtr& spec) {
                return Cycles(*spec).length_us() == sent.period_us && are_of_one_cycle(*spec, word, sent);
              }));
    };
    return heard.contains(sent.instance_us) ||
           std::any_of(heard.upper_bound(sent.instance_us - kLongestWait),
                       heard.lower_bound(sent.instance_us + kLongestWait), stands_for_it);
  }

  // A former camera that hears late goes on past the instant. The sink then hears of one frame for both cameras.
  [[nodiscard]] bool has_stand_in(const Programs::Log& log, const Heard& heard, const Frame& sent) const {
    const auto is_source_of = [&](const Spec& spec, const Frame& frame) {
      return std::ranges::count(sources_of(spec), *plant_.find_node(frame.node), &Source::node) > 0;
    };
    return std::ranges::any_of(log.sent, [&](const Frame& other) {
      const auto [first_us, last_us] = std::minmax(sent.instance_us, other.instance_us);
      if (other.node == sent.node || last_us - first_us >= std::max(sent.period_us, other.period_us)) return false;
      const Holding* latest = nullptr;  // to take the source over by then
      for (const Record::Status& status : history_) {
        for (const Holding& holding : status.chain->grants) {
          if (holding.from_us <= last_us && (latest == nullptr || holding.from_us > latest->from_us)) latest = &holding;
        }
      }
      if (!heard.contains(other.instance_us) || latest == nullptr || latest->from_us > first_us ||
          is_source_of(*latest->spec, sent) == is_source_of(*latest->spec, other))
        return false;
      const Frame& former = is_source_of(*latest->spec, sent) ? other : sent;
      return breakdowns_.last_in_touch(former.agent, former.at) < former.at;
    });
  }

  // A graph's cameras hear one by one of the repair that ends its outage, and one that is out of touch hears nothing.
  // One that the graph is without keeps its old phase until the verdict.
  [[nodiscard]] bool may_be_out_of_phase(const Frame& sent) const {
    const NodeIndex camera = *plant_.find_node(sent.node);
    const auto is_out = [&](const Chain& chain) {
      const auto lacks_it = [&](const Holding& holding) {
        return std::ranges::count(holding.grant->without, camera) > 0;
      };
      return chain.state != State::running || std::ranges::count(chain.without, camera) > 0 ||
             std::ranges::any_of(chain.grants, lacks_it);
    };
    const Micros from = breakdowns_.last_in_touch(sent.agent, sent.at);
    return from < sent.at || had_status(sent.at - kLongestWait, sent.at, is_out);
  }

  // A sink hears once for each period, and by one name.
  [[nodiscard]] bool has_heard_of_its_period(const Programs::Log& log, const Heard& heard, const Frame& sent) const {
    return std::ranges::any_of(log.sent, [&](const Frame& other) {
      return other.node != sent.node && heard.contains(other.instance_us) && are_of_one_period(sent, other);
    });
  }

  [[nodiscard]] bool was_over(Micros from, Micros until) const {
    return had_status(from, until, [](const Chain& chain) { return chain.over(); });
  }

  // A frame rate and a plain period may have the same `period_us`, so the phase has to tell whose a frame is.
  [[nodiscard]] bool are_of_one_period(const Frame& a, const Frame& b) const {
    if (a.period_us != b.period_us || b.instance_us - a.instance_us > 2 * a.period_us) return false;
    const auto rates_of = [&](const Frame& frame) {
      std::set<Rate> rates;
      for (const GrantPtr& grant : grants_) {
        const Cycles cycles(*grant);
        if (cycles.length_us() == frame.period_us && cycles.phase_of(frame.instance_us) == grant->release_us)
          rates.insert(grant->rate);
      }
      return rates;
    };
    const std::set<Rate> rates = rates_of(a);
    const auto own = std::ranges::find_if(named_, [&](const SpecPtr& spec) {
      return Cycles(*spec).length_us() == a.period_us && rates.contains(spec->rate);
    });
    return rates.size() == 1 && rates == rates_of(b) && are_of_one_cycle(**own, a, b);
  }

  World& world_;
  const Plant& plant_;
  const Breakdowns& breakdowns_;
  std::vector<Breakdowns::Span> host_waits_;
  const std::string& id_;
  const std::vector<Record::Status>& history_;
  std::vector<SpecPtr> specs_;  // in the order in which they took effect
  std::set<SpecPtr> named_;     // with the timed ones, whether or not they did
  std::set<GrantPtr> grants_;
};

}  // namespace

bool passes_by(const Spec& spec, NodeIndex source, const Sink& sink) {
  Messages behind{sink.from};
  for (std::size_t stage = spec.stages.size(); stage-- > 0;) {
    if (std::ranges::count(behind, made_by(stage)) > 0)
      std::ranges::copy(inputs_of(spec, stage), std::back_inserter(behind));
  }
  return std::ranges::count(sources_of(spec), source, &Source::node) > 0 &&
         std::ranges::count(behind, sent_by(source)) == 0;
}

void require_frames_accounted_for(World& world, const Record& record, const Programs& programs,
                                  const Breakdowns& breakdowns) {
  if (breakdowns.time_was_bent()) world.count("excused: runs whose frames were judged only until plant time was bent");
  for (const auto& [id, whole] : programs.logs()) {
    const Programs::Log log = before_step(whole, breakdowns);
    const auto has_trigger = [](const Record::Status& status) {
      const auto is_triggered = [](const SpecPtr& spec) { return static_cast<bool>(spec->trigger); };
      return is_triggered(status.chain->spec) &&
             std::ranges::all_of(status.chain->grants, is_triggered, &Holding::spec);
    };
    world.require(whole.heard.empty() || !std::ranges::all_of(record.history(id), has_trigger),
                  "a sink of {} has heard of a period, and not of a part", id);
    const Accounting accounting(world, record, breakdowns, id);
    accounting.require_one_for_each_period(log.sent, "source");
    accounting.require_one_for_each_period(log.heard, "sink");
    accounting.require_one_host_for_each_period(log.sent, "source");
    accounting.require_one_host_for_each_period(log.heard, "sink");
    accounting.require_gaps_told(log.heard);
    accounting.require_specs_in_order(log.heard);
    accounting.require_heard(log);
    accounting.require_parts_in_time(programs.parts.log_of(id));
  }
}

}  // namespace hollowmere::simulation
