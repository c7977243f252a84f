#pragma once

#include <absl/container/node_hash_map.h>
#include <optional>
#include <vector>

#include "base/shared_vector.h"
#include "health/evidence.h"
#include "health/ways_in_use.h"

namespace hollowmere::health {

// What the two agents of a way say of it together. A stretch has only its host's word, so it is never `broken`.
struct WayWord {
  enum Kind : std::uint8_t {
    none,  // neither is heard, or one has only just begun to watch it
    works,
    held,
    degraded,
    missed,  // one of them misses the other, who may be dead or stalled
    broken,  // both are alive and miss each other, so the fault lies between them
  };

  Kind kind = none;
  PlantTime since;      // of a silence: when a keep-alive last got through
  PlantTime said;       // when either last said so
  PlantTime both_said;  // of a broken way: both were still alive then

  [[nodiscard]] bool passes() const { return kind >= works && kind <= degraded; }
  [[nodiscard]] bool is_silent() const { return kind >= missed; }
};

// Reads the evidence about ways at one moment. It looks only at those that are reported or asked about.
class WayWords {
 public:
  // The ways of one failure were last crossed within a tick of each other, and a report takes a moment to get here.
  static constexpr Duration kRipeAfter = timers::kLeastPatience + timers::kTick + timers::kSwitchMargin;

  // `alarm_delay` is the age at which the leader acts on a cable's silence. All that is referred to must outlive this.
  WayWords(const WaysInUse& ways, const Evidence& evidence, PlantTime now, Duration alarm_delay);

  [[nodiscard]] const WaysInUse& ways() const { return ways_; }
  [[nodiscard]] NodeIndex host_of(const KnownWay& stretch) const {
    return stretch.ends[ways_.plant().is_hosted(stretch.ends[0]) ? 1 : 0];
  }
  [[nodiscard]] const WayWord& of(const KnownWay& way) const;
  // How often `of` has been called, which measures the work of a judgement.
  [[nodiscard]] std::size_t readings() const { return readings_; }
  // Those that are held, degraded or silent, ascending by name.
  [[nodiscard]] const std::vector<const KnownWay*>& unwell() const { return unwell_; }

  // One failure silences many ways, and the first report alone would point at the wrong part. A silence is ripe when
  // it is so old that all the others have been reported too.
  [[nodiscard]] bool is_ripe(PlantTime since) const { return now_ >= since + ripe_after_; }
  // When the next of the reported silences will be.
  [[nodiscard]] std::optional<PlantTime> next_ripe() const;

 private:
  [[nodiscard]] WayWord word_of_end(const KnownWay& way, std::size_t end) const;
  [[nodiscard]] WayWord word_of_both(const KnownWay& way) const;

  const WaysInUse& ways_;
  const Evidence& evidence_;
  PlantTime now_;
  Duration ripe_after_;
  std::vector<const KnownWay*> unwell_;
  mutable absl::node_hash_map<const KnownWay*, WayWord> words_;
  mutable std::size_t readings_ = 0;
};

// What the agent at that end has last reported of the way, however long ago. Null if nothing.
const protocol::LinkReport* report_on(const Evidence& evidence, const KnownWay& way, NodeIndex end);

}  // namespace hollowmere::health
