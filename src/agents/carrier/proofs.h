#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <utility>

#include "carrier/orders.h"
#include "carrier/stage_use.h"

namespace hollowmere::carrier {

// Whether an attached chain's grant has shown, to each of its sinks in this process, that it may carry the chain. That
// takes a good result, unless the sink loses nothing by the grant: it has no older one, or gets nothing from that
// either. A skipped period shows nothing of the stages, so it lets a grant take only the place of one that has failed,
// or that has its stages on the same nodes.
// But a last stage that skips has had a frame, and that is enough for a sink whose stage was quiet until then.
// A result for which a join has done without an input is enough only if the older grants' results are no better,
// and if the stages that it changes or moves have had their part (stage_use.h).
class Proofs {
 public:
  void install(const protocol::Install& install);
  void remove(GrantId grant);
  // `is_due` if its spec is the one that the sink's cycles are counted for. Its lack becomes a failure if the old spec
  // did better.
  void note(Outcome& outcome, bool is_due);
  // True of a grant that it does not have.
  [[nodiscard]] bool is_flowing(GrantId grant, NodeIndex sink) const;

 private:
  // The instants are releases.
  struct End {
    NodeIndex node = 0;
    StageUse use;
    bool is_flowing = false;
    std::uint32_t failed_stages = 0;  // a bit for each that has not answered since
    std::int64_t quiet_frames = 0;    // since the last good one
    Micros quiet_us = -kNever;        // the last that came after a trial's length of no others
    Micros last_skip_us = -kNever;
    bool has_died = false;           // the sink's program, on a result
    Micros last_whole_us = -kNever;  // the last good one with no lack
    Micros last_sound_us = -kNever;  // and with none by a failure
    Micros last_good_us = -kNever;
    Micros last_failed_us = -kNever;    // by a program's doing, as the next
    Micros failing_since_us = kNever;   // since the last good one
    Micros starved_since_us = kNever;   // the first that a camera has failed
    Micros lacking_since_us = kNever;   // by skips alone
    Micros skipping_since_us = kNever;  // with no such failure in between
  };
  struct Held {
    Holding holding;
    bool is_rescue = false;
    absl::InlinedVector<End, 1> ends;  // in the spec's order
  };
  // How a sink fares on the grants that one is to replace.
  struct Before {
    bool has_grant = false;
    bool has_same_stages = false;  // one of the same spec has each stage on the same node
    bool gets_results = false;
    Micros quiet_us = -kNever;
    Micros brought_us = -kNever;  // the last skipped period that a grant has brought
    Micros carried_us = -kNever;  // and a fallback
    Micros last_whole_us = -kNever;
    Micros last_sound_us = -kNever;
    Micros last_good_us = -kNever;
    Micros last_failed_us = -kNever;
  };

  [[nodiscard]] Before before(const Held& held, NodeIndex sink) const;
  [[nodiscard]] const StageUse* replaced_use(const Holding& holding, NodeIndex sink, Micros release_us) const;
  static bool has_lacked_less(const Before& old, const Holding& holding, const Outcome& outcome);
  [[nodiscard]] bool is_in_vain(const Held& held, const End& end, const Outcome& outcome, bool is_worse) const;
  [[nodiscard]] bool is_enough(const Held& held, const End& end, const Outcome& outcome, bool is_due) const;

  absl::flat_hash_map<GrantId, ChainKey> chains_;
  absl::btree_map<std::pair<ChainKey, GrantId>, Held> grants_;
};

}  // namespace hollowmere::carrier
