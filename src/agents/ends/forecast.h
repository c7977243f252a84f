#pragma once

#include <map>
#include <optional>

#include "base/prefetch.h"
#include "frames/instance.h"
#include "protocol/management.h"

namespace hollowmere::carrier {

// Which frames a chain's source sends to one sink, as far as the ledger has said. Each spec has a term, from the
// instant at which it was to take the source over until the one at which it was to stop. Where terms overlap, the
// one that began last has the source. A source that hears late keeps to its spec for longer, which only its frames
// show.
class Forecast {
 public:
  // How a grant brings its results.
  struct Way {
    Micros phase_us = 0;
    Micros deadline_us = 0;
    Micros patience_us = 0;    // from the release, and no longer than the deadline
    bool reaches_sink = true;  // a graph's grant may be without it
    bool is_hosted = false;    // another host may have served the sink until now
    Micros hold_us = 0;        // from the release: the sink has asked for no word before
  };

  struct Frame : Instance {
    Revision generation = 0;
    GrantId grant = 0;  // that it has come on
    std::int32_t period_us = 0;
    Micros deadline_us = 0;  // in plant time
  };

  // Of the grants that may bring a frame.
  struct Chances {
    bool has_other_grant = false;  // than the one that it has come on, if any
    Micros until_us = -kNever;     // then the last of them is overdue
  };

  void install(const protocol::HoldingView& holding, const Way& way, Micros now);
  void remove(const protocol::HoldingView& holding, Micros now);
  void begin(const protocol::BeginDuty& begin);
  void end(const protocol::EndDuty& end, Micros now);
  // Its spec has the source by now, whether or not an instant was named for it.
  void hear(const Frame& frame);
  // No word of that frame has come.
  void miss(const Frame& frame);
  // The sink is this host's until then, though the frames may be on grants that lead to the next.
  void expect_until(Micros until_us, Micros now);
  // The chain is over, so a later handover is for another spec than these.
  void close();
  // After a step of the clock.
  void restart(Micros now);

  // The first frame that is due after `last`, of a cycle that starts at `from_us` or later.
  [[nodiscard]] std::optional<Frame> next(const Frame& last, Micros from_us) const;
  // The one that follows `last` if the source keeps to that spec, as it can while the spec has a grant.
  [[nodiscard]] std::optional<Frame> unchanged(const Frame& last, Micros from_us) const;
  // Its source has heard late, and is then taken to go on until a frame of another spec comes.
  [[nodiscard]] bool is_past_its_term(const Frame& frame) const;
  [[nodiscard]] Chances chances_of(const Frame& frame) const;
  // The same for a spec that is held. Its source may have heard of an instant that this agent has not.
  [[nodiscard]] Micros unannounced_until(const Frame& frame) const;
  // Whether the other spec has the source at that frame's time, in place of its own.
  [[nodiscard]] bool is_superseded(const Frame& frame, Revision other) const;
  // The earlier one is another camera's, in a pause of the later one's spec. That may be too short to cost a release.
  [[nodiscard]] bool may_both_be_sent(const Frame& earlier, const Frame& later) const;
  [[nodiscard]] bool has_begun(Revision generation) const;
  // All of the chain's grants drain, or have done so at some time since that spec last had another.
  [[nodiscard]] bool has_ended(Revision generation) const;
  [[nodiscard]] Micros longest_deadline_us() const;
  // How soon after its start a cycle may have its release, and how late.
  [[nodiscard]] Micros least_phase_us() const;
  [[nodiscard]] Micros longest_cycle_us() const;

  // Forgets the specs that were over before then. Returns when the next one is.
  Micros forget(Micros before_us);
  [[nodiscard]] bool empty() const { return terms_.empty(); }
  void prefetch_terms() const {
    for (const auto& [generation, term] : terms_) prefetch(&term);
  }

 private:
  struct Held {
    Way way;
    Micros until_us = kNever;      // a fallback has no source of its own, and so no say
    Micros turns_end_us = kNever;  // see protocol::end_of_turns
    Micros stopped_us = kNever;    // its sources have confirmed that it drains, and release nothing from then on
  };

  struct Term {
    Cycles cycles;
    std::int32_t period_us = 0;
    Micros from_us = kNever;
    Micros until_us = kNever;
    Micros pause_from_us = 0;  // a version that was aborted has had the source between these two
    Micros pause_until_us = 0;
    std::map<GrantId, Held> grants;
    Way way;                    // of the grant that is taken to send, or of the last that it had
    NodeIndex source = 0;       // the first, if it has several
    Micros heard_us = -kNever;  // its latest frame that has come
    std::optional<Micros> heard_phase_us;
    std::map<Micros, Micros> left_us;  // by phase: its source has had turns up to then on grants that have gone
    Micros least_phase_us = kNever;
    Micros gone_us = -kNever;  // its source has had turns up to then on grants that have gone
    bool has_duty = false;
    bool is_closed = false;
    bool was_ending = false;           // when a later spec came
    std::optional<Micros> ended_us;    // its duty has, so `until_us` is final
    Micros unseen_until_us = -kNever;  // but for this, if the path fails before its last due frame

    // No frame is released from then on, however late its source hears.
    [[nodiscard]] Micros over_us() const { return has_duty || !grants.empty() ? kNever : gone_us; }
    [[nodiscard]] Micros end_us() const { return std::min(until_us, over_us()); }
    [[nodiscard]] bool contains(Micros time) const { return from_us <= time && time < end_us(); }
    [[nodiscard]] bool supersedes(const Term& other, Micros time) const {
      return from_us > other.from_us && contains(time) &&
             release_from(cycles.start_of(cycles.containing(time))) < end_us();
    }
    [[nodiscard]] Micros release_from(Micros time) const { return cycles.first_release(way.phase_us, time); }
    // A source that hears of an end at that time has had turns until this one.
    [[nodiscard]] Micros turns_until_us(Micros heard_us) const;
    void follow_grants();
    void follow_confirmation();
  };

  [[nodiscard]] bool is_ending() const;
  void skip_pause(Term& term);
  [[nodiscard]] Micros first_release(const Term& term, Micros from_us) const;
  static Frame frame_after(const Frame& last, Revision generation, const Term& term, Micros release_us);

  std::map<Revision, Term> terms_;  // by generation
};

}  // namespace hollowmere::carrier
