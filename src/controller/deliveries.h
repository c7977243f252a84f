#pragma once

#include <functional>
#include <set>
#include <vector>

#include "controller/core.h"
#include "controller/evidence.h"
#include "controller/sink_book.h"

namespace hollowmere::controller {

// Gathers the sinks' counts from all agents, through whichever controller each is connected to: when a client asks,
// and now and then unasked, so that little is lost with an agent that dies.
class Deliveries {
 public:
  Deliveries(Core& core, const Evidence& evidence, SinkBook& book, std::function<void(std::uint64_t)> ask_own_agents)
      : core_(core), evidence_(evidence), book_(book), ask_own_agents_(std::move(ask_own_agents)) {}

  void add(RequestId id) { next_.push_back(id); }
  // From an agent of this controller or of another.
  void on_tallies(const AgentTallies& answer);
  void on_ask(replica::Member from, const AskDelivery& ask);
  void work();
  [[nodiscard]] std::shared_ptr<const SavedNotes> notes() const;
  [[nodiscard]] std::size_t size() const { return asking_.size() + next_.size(); }

 private:
  void save_counts();
  void ask();
  [[nodiscard]] bool all_answered() const;
  void answer();

  Core& core_;
  const Evidence& evidence_;
  SinkBook& book_;
  std::function<void(std::uint64_t)> ask_own_agents_;
  std::vector<RequestId> asking_;
  std::vector<RequestId> next_;
  std::uint64_t query_ = 0;
  Micros started_ = 0;
  Micros asked_ = 0;
  std::set<std::uint64_t> answered_;  // the boot numbers of those that have answered query_
  std::optional<Micros> serving_since_;
  Micros next_save_ = 0;
  Micros noted_ = 0;
  std::ptrdiff_t records_over_ = 0;
};

}  // namespace hollowmere::controller
