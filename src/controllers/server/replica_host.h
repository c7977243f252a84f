#pragma once

#include <filesystem>
#include <mutex>

#include "ledger/access.h"
#include "replica/replica.h"
#include "replica/store.h"
#include "server/applier_watch.h"
#include "server/conversion.h"
#include "server/loop_thread.h"
#include "server/peers.h"

namespace hollowmere::server {

// The replica, its sockets and its disk. Its thread does nothing else, so however long an entry takes to apply,
// heartbeats leave on time. Every call is safe from any thread.
class ReplicaHost {
 public:
  using OnNotices = std::function<void(std::vector<replica::Notice>)>;

  // Locks and loads the directory. Throws replica::StoreError.
  ReplicaHost(const std::filesystem::path& directory, const Membership& membership, const Cuts& cuts);
  ~ReplicaHost() { stop(); }

  // `on_notices` is called on the replica's thread.
  void start(OnNotices on_notices, const OnFatal& on_fatal);
  void stop();

  void submit(replica::Term term, replica::Bytes entry);
  void hurry();
  // For Replica::applier_ran. It wakes no thread.
  [[nodiscard]] ApplierWatch& applier() { return applier_; }
  void compact(replica::Index index, replica::Source state);
  // If the disk is slow, later notes take their place, and only their `saved` is called.
  void save_notes(std::function<std::string()> encode, std::function<void()> saved);
  // Only before `start` and after `stop`.
  [[nodiscard]] replica::Store& idle_store() { return store_; }
  // The last entry of its log. Only before `start`.
  [[nodiscard]] replica::Index stored() const { return replica_.status().last_index; }
  // The tokens and revoked keys of a snapshot that has yet to be converted, and otherwise null.
  [[nodiscard]] const ledger::AccessPtr& old_access() const { return old_access_; }
  [[nodiscard]] replica::Status status() const;
  [[nodiscard]] net::Route route(net::Channel channel);

 private:
  replica::Replica load_replica(const Membership& membership);
  Micros round();
  void store(replica::Output& output);
  void hand_over(std::vector<replica::Notice> notices);
  void publish_status(Micros now);

  LoopThread thread_;
  LoopThread log_writer_;
  LoopThread snapshot_writer_;
  replica::Store store_;
  ledger::AccessPtr old_access_;
  replica::Replica replica_;
  Peers peers_;
  Peers bulk_peers_;
  OnNotices on_notices_;
  ApplierWatch applier_;
  Conversion conversion_;  // the snapshot writer's
  bool converting_ = false;
  std::size_t in_conversion_ = 0;  // lots of notices
  std::string told_waiting_for_;
  Micros tell_waiting_at_ = 0;
  mutable std::mutex mutex_;
  replica::Status status_;
  std::function<void()> unsaved_notes_;
};

}  // namespace hollowmere::server
