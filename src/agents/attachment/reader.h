#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <utility>

#include "attachment/crew.h"

namespace hollowmere::attachment {

// A sink's process, and the results that wait for it. The first few wait in its socket, so that a program that polls
// finds all that have come. The others wait here, where each can still be marked as late.
class Reader final : public Crew {
 public:
  // `skipped` is what the process that it replaces has left untaken.
  Reader(uid_t user, Events& events, std::string node, std::uint32_t skipped)
      : Crew(user, events), node_(std::move(node)), skipped_(skipped) {}

  // How many results its process has yet to take, or to be told of.
  [[nodiscard]] std::uint32_t untaken() const;
  void deliver(Result result, HostTime now);
  bool renew_lease(PlantTime from, HostTime lease);
  void on_answer(int socket, const Answer& answer, HostTime now) override;
  void leave(int socket) override;
  void expire(HostTime now) override;
  [[nodiscard]] HostTime next_expiry() const override;
  void excuse(Duration stall) override;

 private:
  struct Waiting {
    Result result;
    std::uint32_t skipped = 0;       // just before it
    std::optional<HostTime> missed;  // when the caller was told so
  };

  void hand_out(HostTime now) override;
  [[nodiscard]] bool may_lend(const Result& result) const;
  void mark_overdue(HostTime now);
  void judge(HostTime now);
  void miss(std::uint64_t tag, HostTime now);

  std::string node_;  // of the sink
  std::deque<Waiting> waiting_;
  std::uint32_t skipped_ = 0;
  std::optional<HostTime> behind_since_;  // the first miss that it has yet to catch up with
};

}  // namespace hollowmere::attachment
