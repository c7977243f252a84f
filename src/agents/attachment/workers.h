#pragma once

#include <array>
#include <map>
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

  void enqueue(Batch batch, HostTime now);
  // Ends the waiting turns that are due by then.
  void drop_overdue(HostTime time);
  void hand_out(HostTime now) override;
  Process* best_idle();
  void lend(Process& process, const Batch& batch, HostTime now);
  void end(std::uint64_t tag, Cause cause) { events_.done.push_back({.tag = tag, .cause = cause}); }

  // Of the last two batches. The shorter is what the next is taken to need, since one slow run says little.
  std::array<Duration, 2> run_times_{};
  Batch gathering_;
  std::multimap<HostTime, Batch> waiting_;  // by the earliest finish_by
};

}  // namespace hollowmere::attachment
