#pragma once

#include <absl/container/flat_hash_map.h>
#include <atomic>
#include <deque>
#include <filesystem>
#include <mutex>

#include "base/slew.h"
#include "controller/controller.h"
#include "server/bulk_gossip.h"
#include "server/history.h"
#include "server/planner_threads.h"
#include "server/replica_host.h"
#include "server/service.h"
#include "server/sessions.h"

namespace hollowmere::server {

struct Threads {
  std::uint32_t planners = 0;    // as for job_pool::Pool
  std::uint32_t agents = 1;      // for their connections
  std::uint32_t handshakes = 1;  // the most that compute their TLS handshakes
};

// The controller's core on its thread, with every thread that works for it.
class ControllerHost final : public Service {
 public:
  // Throws replica::StoreError.
  ControllerHost(const std::filesystem::path& directory, const Membership& membership, const Threads& threads);
  ~ControllerHost() override;

  // Calls made before this wait for it.
  void start(const OnFatal& on_fatal);

  [[nodiscard]] net::Route route(net::Channel channel);
  // The listener's address, before `start`.
  void take_postcards_at(const net::Address& address) { sessions_.take_postcards_at(address); }
  // A line for Cuts::obey.
  void simulate(std::string_view fault);

  void call(controller::Request request, std::function<void(controller::Reply)> done) override;
  [[nodiscard]] bool takes_put() override { return room_for_puts_-- > 0; }
  [[nodiscard]] bool is_log_slow() const override { return is_log_slow_; }
  [[nodiscard]] PlantPtr plant() const override;
  [[nodiscard]] ledger::AccessPtr access() const override;
  [[nodiscard]] std::optional<std::vector<ChainPtr>> events(Revision after, std::size_t most) const override;
  void on_events(std::function<void()> wake) override { wake_watchers_ = std::move(wake); }
  [[nodiscard]] std::string backup(const ledger::Tables& tables, Micros wall_us) const override;
  [[nodiscard]] replica::Status status() const override { return replica_.status(); }

 private:
  using Done = std::function<void(controller::Reply)>;
  struct Call {
    controller::Request request;
    Done done;
  };

  Micros round();
  // The host's clock, for a call that goes by plant time.
  Micros time_for_core();
  void apply_some();
  void take_calls(Micros now);
  void enforce(const ledger::AccessPtr& access);
  void publish(controller::Outbox& outbox);
  void deliver(controller::Outbox& outbox);
  void decide(controller::Outbox::Decide work);
  void judge(std::function<health::Ruling()> work);
  void hear(std::span<const Sessions::Arrival> arrivals);
  void give_chores(controller::Outbox& outbox);
  void take_snapshot(controller::Outbox::Compact compact);
  void recall_former_access(std::uint64_t cluster);

  const std::filesystem::path directory_;
  net::Credentials credentials_;
  LoopThread thread_;
  LoopThread decider_;
  LoopThread judge_;
  LoopThread archiver_;
  PlannerThreads planners_;
  Cuts cuts_;
  ReplicaHost replica_;
  Peers peers_;
  BulkGossip bulk_gossip_;
  Sessions sessions_;
  History history_{ledger::kRemembered};
  std::function<void()> wake_watchers_ = [] {};

  ApplierWatch decider_watch_;              // the controller's thread asks it about the decider's
  std::atomic<std::size_t> undecided_ = 0;  // how many pieces of work the decider's thread has yet to finish
  ApplierWatch judge_watch_;                // and about the judge's

  // For the controller's thread alone.
  SlewMeter slew_;
  controller::Controller core_;
  std::deque<std::pair<std::uint64_t, replica::Notice>> unapplied_;  // each with its cluster
  bool awaits_judge_ = false;
  Micros paused_at_ = kNever;      // when applying last left some for later
  std::uint64_t recalled_in_ = 0;  // the epoch
  replica::Source::weak_type saving_;
  ledger::AccessPtr saved_access_;  // of the last snapshot that was begun
  std::optional<controller::Outbox::Compact> next_snapshot_;
  controller::RequestId next_request_ = 1;
  absl::flat_hash_map<controller::RequestId, Done> waiting_;

  // As of the last round, less the puts since. Below zero it counts those that were turned away.
  std::atomic<std::int64_t> room_for_puts_ = core_.room_for_puts();
  std::atomic<bool> is_log_slow_ = false;
  std::mutex calls_mutex_;
  std::vector<Call> calls_;
  mutable std::mutex plant_mutex_;
  PlantPtr plant_;
  ledger::AccessPtr access_;  // under the same lock
};

}  // namespace hollowmere::server
