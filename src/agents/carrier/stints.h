#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "dataplane/fabric.h"
#include "protocol/management.h"

namespace hollowmere::carrier {

// Whether the ledger gives the grant's hosts the stints of any term that it gives the grant. Repairs may have rivals.
inline bool brings_its_stints(const protocol::HoldingView& holding) {
  return holding.phase == Phase::active || (holding.phase == Phase::installing && !holding.is_repair);
}

// Which instances are this agent's to serve at each hosted source and sink (ledger/stints.h). An end without stints has
// no other host, and neither has one before its first.
class Stints {
 public:
  // What waits for `is_unsure_of` to end tries again after so long.
  static constexpr Micros kRetryAfter = kMillisecond;

  // When an instance may be served, so that the device gets those of all its hosts in order.
  struct Window {
    Micros from_us = -kNever;
    Micros until_us = kNever;
  };

  explicit Stints(const dataplane::Fabric& fabric) : fabric_(fabric) {}

  // An end that it no longer names keeps its stints while its last frames may be told of.
  void set(const protocol::SetStints& news, Micros now_local);
  // This agent has learned from a neighbour or from a frame that one of its grants has the end for that time. The
  // ledger has then given it the stint too, in news that has yet to come. The host before is taken to need nearly as
  // long as this one may: the deadline of a sink, or 0 for a source.
  void infer(const std::string& chain, const HostedEnd& end, Micros from_us, Micros until_us, Micros deadline_us);

  // Call it whenever the clock has been read, and by `next_look`. These times are local.
  void note_time(Micros now_local);
  [[nodiscard]] Micros next_look() const;
  // All news that a controller had by then has come.
  void note_informed(Micros at_local) { informed_local_ = at_local; }
  // This agent has just stalled, and the end of its stint may be waiting unread. So it serves no device that has
  // another host until a controller has answered. With no answer it goes on after as long again, since chains run
  // without controllers.
  [[nodiscard]] bool is_unsure_of(NodeIndex device) const;

  // None if the instance is another host's.
  [[nodiscard]] std::optional<Window> window_of(const std::string& chain, const HostedEnd& end, Micros name_us) const;
  // The next host has served later instances by now. But a stall that is too short to be a fault costs none.
  [[nodiscard]] bool has_missed(const Window& window, Micros now_plant) const;
  // Where this agent last has to pass the end on, or -kNever.
  [[nodiscard]] Micros last_handover_us(const std::string& chain, const HostedEnd& end) const;

 private:
  using Key = std::pair<std::string, HostedEnd>;
  struct Span {
    bool is_own = true;
    Micros after_us = 0;  // as in Stint
  };
  struct Timeline {
    std::map<Micros, Span> spans{{-kNever, {}}};  // by their first instant
    Micros forget_local = kNever;
  };

  const dataplane::Fabric& fabric_;
  std::map<Key, Timeline> ends_;
  std::deque<std::pair<Micros, Key>> to_forget_;
  Micros now_local_ = kNever;
  Micros woke_local_ = -kNever;  // from its last stall
  Micros unsure_until_local_ = -kNever;
  Micros informed_local_ = -kNever;
};

}  // namespace hollowmere::carrier
