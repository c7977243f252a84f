#pragma once

#include <memory>
#include <mutex>

#include "api/call.h"
#include "api/misses.h"

namespace hollowmere::api {

// What a ReadDelivery found.
struct Counts {
  RefusalPtr refusal;
  std::vector<Delivery> deliveries;  // sorted by id
  std::size_t unheard_agents = 0;
};

// One for each chain, sorted by id.
std::vector<Delivery> deliveries_in(const controller::Reply& reply);

// Asking for the sinks' counts has every agent send all of its own, so calls that only show them share an answer.
class CountsCache {
 public:
  // Null if it is time to ask again.
  std::shared_ptr<const Counts> find();
  void keep(std::shared_ptr<const Counts> counts);

  // Takes a reading for misses(). Only one thread at a time may use these two.
  void note(std::vector<Delivery> deliveries);
  [[nodiscard]] bool has_counted(const std::string& id) const;  // in the last reading
  [[nodiscard]] std::shared_ptr<const RecentMisses> misses();

 private:
  std::vector<Delivery> watched_;  // the last reading

  std::mutex mutex_;
  std::shared_ptr<const Counts> counts_;
  Micros good_until_us_ = 0;
  std::shared_ptr<const RecentMisses> misses_ = std::make_shared<const RecentMisses>();
};

// Reads the counts every few seconds from now on, so that a question about health never waits for an agent, and a
// failover is measured though nobody is looking.
void watch_counts(const Context& context, Micros pause = 0);

// The counts may be a few seconds old on a large plant, or may be a refusal.
void with_recent_counts(Call& call, std::function<void(Call&, const Counts&)> then);

}  // namespace hollowmere::api
