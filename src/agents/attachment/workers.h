#pragma once

#include <absl/container/flat_hash_map.h>
#include <array>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "attachment/crew.h"

namespace hollowmere::attachment {

// The processes of a source or a stage, and the turns that wait for them. Each takes one batch at a time.
class Workers final : public Crew {
 public:
  using Crew::Crew;

  void call(Turn turn, HostTime now);
  void on_answer(int socket, const Answer& answer, HostTime now) override;
  void leave(int socket) override;
  void expire(HostTime now) override;
  [[nodiscard]] HostTime next_expiry() const override;
  void excuse(Duration stall) override;

 private:
  using Batch = std::vector<Turn>;

  // Ends the turns for which `is_over` holds, and the rest wait.
  template <class Test>
  void enqueue(Batch batch, Test is_over);
  // Ends the waiting turns that are due by then.
  void drop_overdue(HostTime time);
  [[nodiscard]] Duration least_time_for(const Turn& turn) const;
  void hand_out(HostTime now) override;
  Process* best_idle();
  void lend(Process& process, std::span<Turn> batch, HostTime now);
  void end(std::uint64_t tag, Cause cause) { events_.done.push_back({.tag = tag, .cause = cause}); }

  // The last two of each chain's stage.
  absl::flat_hash_map<std::pair<std::string, std::int32_t>, std::array<Duration, 2>> run_times_;
  Batch gathering_;
  std::multimap<HostTime, Batch> waiting_;  // by the earliest finish_by
  Duration longest_booked_{};               // none of those is booked for longer
};

}  // namespace hollowmere::attachment
