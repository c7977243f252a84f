#pragma once

#include <set>
#include <string>
#include <vector>

#include "replica/group.h"

namespace hollowmere::simulation {

inline replica::Bytes bytes_of(std::string text) { return std::make_shared<const std::string>(std::move(text)); }

// Pieces, windows and trails so small that ordinary entries reach their limits.
inline replica::Options cramped_options(World& world, std::uint32_t members) {
  return {.members = members,
          .chunk_bytes = static_cast<std::size_t>(world.spread(100, 8000)),
          .window_bytes = static_cast<std::size_t>(world.spread(1000, 50'000)),
          .trail_entries = world.below(40),
          .trail_bytes = world.below(20'000)};
}

// A group whose state machine is a running hash of the entries, which is enough to tell any two histories apart.
class Tally final : public Tenant {
 public:
  static constexpr replica::Lineage kLineage{7, 1, 1};

  // Seeds member 0.
  Tally(World& world, const replica::Options& options, replica::Index snapshot_every = 25)
      : group(world, options, *this), world_(world), snapshot_every_(snapshot_every), states_(options.members) {
    group.carries_spare_heartbeats = true;
    group.seed(0, kLineage, bytes_of("genesis"));
  }

  void submit(Member member, std::string data) {
    Group::Host& host = group[member];
    host.process.give(
        [&host, term = host.role.term, data = bytes_of(std::move(data))] { host.replica->submit(term, data); });
  }

  // Through the leader. Returns whether it has applied the entry within the limit.
  bool commit(const std::string& data, Micros limit = kSecond) {
    if (const auto leader = group.leader()) submit(*leader, data);
    return world_.run_until(limit, [&] { return committed_.contains(data); });
  }

  // Waits until all follow one leader and have applied the same.
  bool settle(Micros limit = 2 * kSecond) {
    return world_.run_until(limit,
                            [&] { return group.whole() && std::ranges::count(states_, states_[0]) == group.size(); });
  }

  [[nodiscard]] const std::string& state(Member member) const { return states_[member]; }

  void boot(Member /*member*/) override {}
  void crash(Member member) override { states_[member].clear(); }

  void notice(Member member, const replica::Notice& notice) override {
    std::string& state = states_[member];
    if (const auto* snapshot = std::get_if<replica::Snapshot>(&notice)) state = *snapshot->data;
    const auto* entry = std::get_if<replica::Entry>(&notice);
    if (entry == nullptr) return;
    committed_.insert(*entry->data);
    // Long, so that a snapshot takes several pieces.
    state = std::string(600, '-') + std::to_string(std::hash<std::string>{}(state + *entry->data));
    if (world_.below(snapshot_every_) == 0)
      group[member].replica->compact(entry->index, replica::source_of(bytes_of(state)));
  }

  Group group;

 private:
  World& world_;
  replica::Index snapshot_every_;
  std::vector<std::string> states_;
  std::set<std::string> committed_;
};

}  // namespace hollowmere::simulation
