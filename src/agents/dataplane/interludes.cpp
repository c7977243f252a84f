// Counts the frames of an interlude (model/chain.h). Each account keeps its latest frames anyway, so they are counted
// once the last of them has had its time. The duties before and after the interlude are known by then.

#include <algorithm>

#include "dataplane/sinks.h"
#include "model/timers.h"

namespace hollowmere::dataplane {

void Sinks::note_interlude(const protocol::HoldingView& holding, const Interlude& interlude) {
  for (const Duty& terms : duties_of(duty_of(*holding.spec, holding.generation, interlude.from_us))) {
    const auto found = accounts_.find({holding.generation, terms.index.value_or(0)});
    if (found == accounts_.end()) continue;
    // A later grant may bring the sink to this host, which had none of those cycles.
    const auto& logs = found->second.logs;
    const bool had_sink =
        found->second.counted_until_us != -kNever || (!logs.empty() && logs.front().from_us() <= interlude.from_us);
    if (holding.has_skipped_pause && had_sink) {
      // The chain may have been retired since, and its source then goes on only until that.
      const Micros stop_us = holding.phase == Phase::draining ? holding.stop_us : kNever;
      found->second.unbroken_until_us =
          std::max(found->second.unbroken_until_us, std::min(interlude.until_us, stop_us));
      found->second.unbroken_phase_us = holding.grant->release_us;
    }
    if (found->second.interlude_until_us >= interlude.until_us) continue;
    found->second.interlude_until_us = interlude.until_us;
    interludes_.emplace(interlude.until_us + Cycles(terms).length_us() + terms.deadline_us + micros(timers::kMaxLag),
                        OpenInterlude{holding.spec->id, terms, interlude.until_us});
  }
}

absl::btree_map<Micros, protocol::Fate> Sinks::frames_in(const OpenInterlude& interlude, Key key) const {
  const Account& account = accounts_.at(key);
  const Micros from_us = std::max(interlude.terms.from_us, account.counted_until_us);
  const auto is_due = [&](Micros release_us) {
    const auto has_log = [&](const Account& one) {
      return std::ranges::any_of(
          one.logs, [&](const CycleLog& log) { return log.from_us() <= release_us && release_us < log.until_us(); });
    };
    return has_log(account) ||
           std::ranges::any_of(account.peers, [&](Key peer) { return has_log(accounts_.at(peer)); });
  };
  absl::btree_map<std::int64_t, std::pair<protocol::Fate, Micros>> by_cycle;
  account.for_each_arrival(from_us, [&](Micros release_us, protocol::Fate fate) {
    if (release_us < from_us || release_us >= interlude.until_us || is_due(release_us)) return;
    if (fate == protocol::Fate::no_grant) return;  // a later order has withheld it
    auto& best = by_cycle[account.cycles.containing(release_us)];
    best = std::max(best, std::pair(fate, release_us));
  });
  // A later time than its end is of the next interlude.
  if (account.unbroken_until_us <= interlude.until_us) {
    for (Micros release_us = account.cycles.first_release(account.unbroken_phase_us, from_us);
         release_us < account.unbroken_until_us; release_us = account.cycles.after(release_us, 1)) {
      if (!is_due(release_us))
        by_cycle.try_emplace(account.cycles.containing(release_us), protocol::Fate::lost, release_us);
    }
  }
  // Of two cameras only one may have switched. The version with the better frame then counts the cycle.
  for (const Key& peer : account.peers) {
    const Account& other = accounts_.at(peer);
    if (other.interlude_until_us < interlude.until_us) continue;
    const bool has_same_cycles = other.cycles.length_us() == account.cycles.length_us();
    const auto place_of = [&](Micros at_us) { return has_same_cycles ? account.cycles.containing(at_us) : at_us; };
    absl::erase_if(by_cycle, [&](const auto& own) {
      return std::ranges::any_of(other.arrivals, [&, place = place_of(own.second.second)](const Arrivals& run) {
        return place_of(run.first_release_us) <= place && place <= place_of(run.last_release_us) &&
               std::pair(own.second.first, key) < std::pair(run.fate, peer);
      });
    });
  }
  absl::btree_map<Micros, protocol::Fate> frames;
  for (const auto& [cycle, best] : by_cycle) frames.emplace(best.second, best.first);
  return frames;
}

void Sinks::count_interludes(Micros now) {
  while (!interludes_.empty() && interludes_.begin()->first <= now) {
    const OpenInterlude interlude = std::move(interludes_.extract(interludes_.begin()).mapped());
    const Key key{interlude.terms.generation, interlude.terms.index.value_or(0)};
    const auto found = accounts_.find(key);
    if (found == accounts_.end()) continue;
    Account& account = found->second;
    const auto frames = frames_in(interlude, key);
    // Frames in a row are counted like a duty of their own.
    for (auto frame = frames.begin(); frame != frames.end();) {
      Duty duty = interlude.terms;
      Micros next_us = duty.from_us = frame->first;
      CycleLog log(duty, next_us);
      for (; frame != frames.end() && frame->first == next_us; ++frame, next_us = Cycles(duty).after(next_us, 1))
        log.record(next_us, frame->second, next_us);
      log.end(next_us);
      name(account, interlude.chain, duty);
      add_to_past(account, log, now);
    }
    account.counted_until_us = std::max(account.counted_until_us, interlude.until_us);
  }
}

}  // namespace hollowmere::dataplane
