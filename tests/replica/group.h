#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "replica/disk.h"
#include "replica/process.h"
#include "replica/replica.h"

namespace hollowmere::simulation {

using replica::Member;

// What runs on top of the log in each member's process.
class Tenant {
 public:
  virtual ~Tenant() = default;
  virtual void boot(Member member) = 0;
  virtual void crash(Member member) = 0;
  virtual void notice(Member member, const replica::Notice& notice) = 0;
  // Comes before the replica's part of each turn.
  virtual void turn(Member /*member*/) {}
};

struct Weather {
  Micros delay = 100;  // one way; in fair weather messages keep their order
  unsigned loss = 0;   // percentages
  unsigned repeats = 0;
  unsigned stragglers = 0;  // up to seconds late, so they can outlive their sender and their receiver
  bool operator==(const Weather&) const = default;
};

// Real replicas on fake disks and a fake network. It checks the log's own promises as they run: one leader in a term,
// one entry at an index, no gap, and nothing handed out before a majority of disks holds it.
class Group {
 public:
  struct Host {
    Host(World& world, World::Action turn) : process(world, std::move(turn)) {}

    [[nodiscard]] bool disk_is_slow(Micros now) const {
      return std::max(sync_time, written_at - now) > 10 * kMillisecond;
    }

    Process process;
    std::unique_ptr<replica::Replica> replica;
    replica::Role role;
    replica::Index applied = 0;

    Disk disk;
    Micros sync_time = 300;
    Micros written_at = 0;   // when the last write of the log ends
    bool lost_data = false;  // and has not caught up since
    std::optional<replica::LogWrite> writing;
    std::optional<replica::SnapshotWrite> saving;
    bool snapshot_decayed = false;

    std::vector<bool> cut_to;
    std::vector<Micros> last_arrival;
  };

  // No member is running yet, and every disk is empty.
  Group(World& world, const replica::Options& options, Tenant& tenant);

  [[nodiscard]] std::uint32_t size() const { return options_.members; }
  [[nodiscard]] Host& operator[](Member member) { return hosts_[member]; }
  [[nodiscard]] const Host& operator[](Member member) const { return hosts_[member]; }
  [[nodiscard]] Weather& weather() { return weather_; }
  [[nodiscard]] const Weather& weather() const { return weather_; }
  // The running member that leads in the highest term.
  [[nodiscard]] std::optional<Member> leader() const;
  // Every member is out of quarantine and follows one leader.
  [[nodiscard]] bool whole() const;

  void seed(Member member, const replica::Lineage& lineage, replica::Bytes state, bool founder = false);
  void start(Member member);
  void start_all();
  // A write under way may or may not reach the disk.
  void crash(Member member);
  void isolate(Member member);
  void mend_network();

  // Carries something from one member's process to another's, in the present weather.
  template <class Input>
  void carry(Member from, Member to, const Input& input) {
    Chance chance = world_.noise_for("message", from * size() + to);
    if (hosts_[from].cut_to[to] || chance.percent(weather_.loss)) return;
    for (int copies = chance.percent(weather_.repeats) ? 2 : 1; copies > 0; --copies) {
      world_.at(arrival(from, to, chance), [this, to, input] { hosts_[to].process.give(input); });
    }
  }

  bool carries_spare_heartbeats = false;  // in no order with the other messages

 private:
  struct History {
    std::vector<replica::Entry> entries;  // by index
    std::map<replica::Term, std::pair<Member, std::uint64_t>> leaders;
  };

  Micros arrival(Member from, Member to, Chance& chance);
  void turn(Member member);
  void start_writes(Host& host, replica::Output& output);
  void check(Member member, const replica::Entry& entry);
  void check(Member member, const replica::Snapshot& snapshot);
  void check(Member member, const replica::Role& role);
  History& history(Member member) { return histories_[hosts_[member].replica->status().lineage.epoch]; }

  World& world_;
  replica::Options options_;
  Tenant& tenant_;
  std::deque<Host> hosts_;
  Weather weather_;
  std::map<std::uint64_t, History> histories_;  // by epoch
};

}  // namespace hollowmere::simulation
