#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "agent/agent.h"
#include "agent/clocks.h"

namespace hollowmere::agent {

// Follows one controller. Without one it greets them in turn, does not wait for one before it greets the next, and
// follows the first that answers. If that is the one that had fallen silent, it goes on without a new table.
class Session {
 public:
  explicit Session(const Settings& settings);

  // Whether frames from its connection count. Those of one that was given up do not.
  [[nodiscard]] bool open(std::uint32_t controller) const { return lines_[controller].open; }
  // Whether it has had a Table from the controller that it follows, and so follows the ledger.
  [[nodiscard]] bool current() const { return followed_ && lines_[*followed_].has_table; }

  // The controller has said something other than a refusal. The others are let go.
  void heard(std::uint32_t controller, const Moment& now);
  void got_table();
  void failed(std::uint32_t controller, const Moment& now);
  // Gives up every connection, and greets the last controller again at once.
  void renew();
  // While it is cut, nothing passes either way.
  void set_cut(bool cut);

  // Only to the controller that gave it its table.
  void send(const protocol::ToController& message);
  // It does not wait for a table, once there has been one. If it accuses, it also goes with each Hello.
  void report(protocol::Pulse pulse);
  void poll(const Moment& now, std::optional<Micros> plant_us, Output& output);
  [[nodiscard]] Micros next_poll() const;

 private:
  struct Line {
    [[nodiscard]] bool is_greeting() const { return open && !has_table; }

    bool open = false;
    bool connected = false;  // as far as the shell has been told
    bool has_table = false;  // at most one open line has
    Micros heard = 0;        // or greeted, on the clock of `listened_`
    std::string outgoing;
  };

  void listen(const Moment& now);
  void search_from(std::uint32_t controller);
  void give_up_silent(const Moment& now);
  [[nodiscard]] std::uint32_t after(std::uint32_t controller) const;
  void greet_next(const Moment& now, std::optional<Micros> plant_us, Output& output);

  const Settings& settings_;
  std::vector<Line> lines_;  // by controller
  std::optional<std::uint32_t> followed_;
  bool had_table_ = false;
  bool cut_ = false;
  std::uint32_t next_;  // whose turn it is to be greeted
  Micros greet_local_ = -kNever;
  std::uint64_t failures_ = 0;  // these two since the last Table
  Micros searching_since_ = kNever;
  Micros listened_ = 0;  // a clock that leaves out most of this process's stalls
  Micros listened_local_ = 0;
  std::string accusation_;  // the latest Pulse, encoded, if it accuses
};

}  // namespace hollowmere::agent
