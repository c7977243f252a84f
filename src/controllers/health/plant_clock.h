#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "base/clocks.h"
#include "protocol/clock.h"

namespace hollowmere::health {

// Where a controller has its plant time from. The better source is the greater.
enum class TimeSource : std::uint8_t {
  none,
  log,         // the last entry, or the wall clocks. The agents may know better, so none is told of it
  agents,      // their vote
  controller,  // one that has kept it, or has led since the vote
};

// What the wall clocks say (health/wall_clocks.h).
struct Reckoning {
  std::optional<PlantTime> time;
  bool is_awaited = false;  // more of them are about to be heard
  bool is_alone = false;    // the plant has one controller, so no other clock bears it out
  // What the clocks say that are well behind `time`, ascending. They are listed only while a change is timed.
  std::vector<PlantTime> earlier;

  // The time to go on from, unless the disks have been past it. Clocks can be ahead alike, as when they keep local
  // time, and no change must be made early. So the earliest reading holds that the disks do not disprove.
  [[nodiscard]] std::optional<PlantTime> time_past(PlantTime reached) const;
};

// A controller's plant time, as an offset from the host's monotonic clock. Followers go by the leader's.
//
// After all controllers restart, only the agents know the time, and their chains run by it. They then vote once, and
// the median wins. If they have restarted too, the wall clocks tell how long that has taken. If those are lost or
// behind, it goes on from the latest time that the disks show: the log's, a controller's own, or that of two agents.
//
// A time that was read over the network is behind by its journey. Whoever passes it on says by how much at most, so
// that no agent is set back for it. Within that margin, a new leader follows the agents' median once more.
//
// A faulty hypervisor can make the host's clock jump, which to this process looks just like a pause. So after either,
// the clock is in doubt until another controller's has been compared with it.
class PlantClock {
 public:
  // A controller runs more often than this. On a busy host shorter pauses are too common to ask the others about each.
  static constexpr Duration kLeastJump = std::chrono::milliseconds(100);

  [[nodiscard]] std::optional<PlantTime> read(HostTime now) const;
  // The answer to a question that was asked at that time of the asker's.
  [[nodiscard]] protocol::Clock answer(std::optional<Micros> asked_us, HostTime now) const;
  [[nodiscard]] TimeSource source() const { return source_; }
  // Whether agents may go by it.
  [[nodiscard]] bool is_sure() const { return source_ >= TimeSource::agents; }

  // When it went on from the log because no other clock knew the time, if it has. Plant time has then stood still.
  [[nodiscard]] std::optional<HostTime> resumed_at() const { return resumed_at_; }
  // Another controller did.
  void note_resumed(HostTime then) { resumed_at_ = resumed_at_.value_or(then); }

  // A time that the cluster is known to have reached, for the disk. An idle plant's log can be hours behind that.
  [[nodiscard]] std::optional<PlantTime> reached(HostTime now) const;
  // As this controller or another has saved it.
  void note_reached(PlantTime saved);

  // What the host's SlewMeter reads (base/slew.h). Plant time does not follow that.
  void set_slew(Micros slew_us);
  [[nodiscard]] Micros slew_us() const { return slew_us_; }

  // Call it whenever the controller runs, if there are others. True if a doubt has just begun.
  bool watch(HostTime now);
  // Meanwhile no other clock is set by this one, and no entry of the log is dated by it.
  [[nodiscard]] bool is_in_doubt() const { return doubt_.has_value(); }
  // Ends the doubt by another controller's answer, and takes back a jump that this shows.
  void compare(const protocol::Clock& other, HostTime now);

  // From another controller, in that term.
  void hear(const protocol::Clock& clock, TimeSource source, bool from_leader, HostTime now, std::uint64_t term = 0);
  // Never behind the log. A log that has no time yet is a new cluster's.
  void lead(PlantTime logged, HostTime now, const Reckoning& wall = {});

  [[nodiscard]] bool takes_votes() const { return !is_sure() || settles_at_; }
  // From an agent, which may have no clock yet.
  void take_vote(std::uint64_t boot, std::optional<PlantTime> vote, HostTime now, std::uint64_t era = 0);
  // What an earlier process of that agent has saved (protocol::TimeMark).
  void take_mark(std::uint64_t boot, PlantTime mark);
  [[nodiscard]] bool has_time_from(std::uint64_t boot) const;
  // That process has turned out to have no vote (health/electorate.h).
  void strike_vote(std::uint64_t boot, HostTime now);
  // Sets the clock if the vote is over. The ledger knows of so many agents.
  void count_votes(std::size_t agents, PlantTime logged, HostTime now, const Reckoning& wall = {});

 private:
  // A heartbeat may have waited for long, behind a handshake or in a paused controller's socket. Two that come apart
  // and tell the same time have not.
  struct Vote {
    std::optional<Micros> offset_us;  // the greatest, since every heartbeat is late by its journey
    HostTime taken_at;
    bool is_confirmed = false;
    std::uint64_t era = 0;
  };

  struct Doubt {
    HostTime since;
    Duration skipped{};  // the most by which the clock can have jumped
    Duration waited{};   // for an answer
  };

  void raise(Micros offset_us);
  void settle(HostTime now);
  void begin_era(HostTime now);
  [[nodiscard]] std::uint64_t era_of_voters() const;
  [[nodiscard]] std::vector<Micros> sorted_offsets(bool only_confirmed) const;
  [[nodiscard]] PlantTime reached_by_agents(std::size_t needed, HostTime now) const;

  TimeSource source_ = TimeSource::none;
  std::optional<Micros> offset_us_;
  std::uint64_t era_ = 0;  // as in protocol::Clock
  Micros slew_us_ = 0;
  protocol::ClockFollower follower_;
  std::optional<std::uint64_t> followed_term_;  // if the last answer was its leader's
  Micros most_offset_us_ = -kNever;             // the true one is no greater, once it is sure
  std::optional<HostTime> settles_at_;          // as a leader that may be behind
  Duration best_round_trip_{};                  // of the answers from that source
  std::map<std::uint64_t, Vote> votes_;         // by the agent's boot number
  std::map<std::uint64_t, PlantTime> marks_;    // likewise
  std::optional<PlantTime> saved_;              // the latest of the controllers', until the clock is sure
  std::size_t confirmed_ = 0;
  std::optional<HostTime> closes_at_;  // once an agent has called
  HostTime last_voter_at_;
  std::optional<HostTime> counted_at_;
  std::optional<HostTime> resumed_at_;
  std::optional<HostTime> waiting_since_;  // as the leader
  std::optional<HostTime> watched_at_;
  std::optional<Doubt> doubt_;
};

}  // namespace hollowmere::health
