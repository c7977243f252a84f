#pragma once

#include <absl/container/flat_hash_map.h>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "agent/shared_slots.h"
#include "agent/sinks.h"
#include "agent/site.h"

namespace hollowmere::agent {

// A grant that passes this process. What each frame needs is copied here and kept close together, since an agent's
// time goes on cache misses.
struct Route {
  // A place on the path: a hop, or the sink after the last one.
  struct Step {
    Host* host = nullptr;   // null if it is elsewhere
    Port* port = nullptr;   // by which it leaves, if that is a link from here
    Port* entry = nullptr;  // by which it came, if that is a link to here
    std::span<const Run> runs;
    std::int32_t work = 0;  // bytes on the wire, or slots of a lane
    std::int32_t startup_us = 0;
    bool is_link = false;
  };

  // A frame at a hop, until the end of the slot that completes it. Slots count from the start of its period.
  struct Held {
    Micros due_us = 0;
    protocol::Frame frame;
    std::int32_t ready = 0;
    std::int32_t done = 0;
  };

  std::vector<Held> held;
  std::vector<Step> steps;
  Micros next_release_us = kNever;
  Micros until_us = kNever;  // the budget is the grant's own until then
  Micros from_us = 0;        // and from then
  std::int32_t release_us = 0;
  std::int32_t period_us = 0;
  std::int32_t deadline_us = 0;
  std::shared_ptr<SharedSlots> shared;  // with the other grants here that carry the same instances
  Holding holding;
  std::vector<Run> runs;  // of the steps that are here
  std::vector<NodeIndex> path;
  Micros installed_local = 0;
  std::optional<std::size_t> carried;  // its place in Routes::carried, if it has frames and not only probes
  bool ends_here = false;
  bool rescue = false;
  bool in_flood = false;

  [[nodiscard]] std::size_t hops() const { return steps.size() - 1; }
  [[nodiscard]] const Grant& grant() const { return *holding.grant; }
  [[nodiscard]] bool removed() const { return until_us != kNever; }
  // Nothing is released from then on.
  [[nodiscard]] Micros stop_us() const {
    return std::min(until_us, holding.phase == Phase::draining ? holding.stop_us : kNever);
  }
  // Changes nothing if the source is already releasing.
  void start(Micros first_release_us) {
    if (next_release_us == kNever) next_release_us = first_release_us;
  }
  // The first release that is not before `time`, nor before the budget is the grant's.
  [[nodiscard]] Micros release_from(Micros time) const;
};

// The agent's table. A removed grant stays for a while, for the frames that are still on their way.
class Routes {
 public:
  Routes(const Settings& settings, Site& site, Sinks& sinks) : settings_(settings), site_(site), sinks_(sinks) {}

  // Keeps what it knows of a grant that it already has. Throws DecodeError if the message makes no sense.
  Route& install(protocol::Install message, const Moment& now);
  void remove(GrantId grant, Micros at_us, const Moment& now);
  // Call it whenever the site has been set.
  void resolve(const Moment& now);
  // Call it now and then, to let go of removed grants.
  void sweep(const Moment& now);

  [[nodiscard]] Route* find(GrantId grant) {
    const auto found = routes_.find(grant);
    return found == routes_.end() ? nullptr : found->second.get();
  }
  void prefetch(GrantId grant) const { routes_.prefetch(grant); }
  // Ascending, without those that were removed.
  [[nodiscard]] std::vector<GrantId> ids() const;
  [[nodiscard]] std::size_t size() const { return routes_.size(); }
  [[nodiscard]] const std::vector<Route*>& carried() const { return carried_; }

 private:
  void resolve(Route& route, const Moment& now);
  void erase(const Route& route);

  const Settings& settings_;
  Site& site_;
  Sinks& sinks_;
  absl::flat_hash_map<GrantId, std::unique_ptr<Route>> routes_;  // finding one does not touch it
  std::vector<Route*> carried_;
  absl::flat_hash_map<std::tuple<ChainKey, std::int32_t, std::int32_t>, std::weak_ptr<SharedSlots>> shared_;
  std::deque<std::pair<Micros, GrantId>> removed_;  // by local time
};

}  // namespace hollowmere::agent
