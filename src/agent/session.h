#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "agent/agent.h"
#include "agent/clocks.h"

namespace hollowmere::agent {

// Keeps one connection to some controller, and turns to the next when it fails.
class Session {
 public:
  explicit Session(const Settings& settings);

  // Whether frames from the connection count. Those of one that was given up do not.
  [[nodiscard]] bool open() const { return state_ != State::idle && !cut_; }
  // Whether it has had a Table on this connection, and so follows the ledger.
  [[nodiscard]] bool current() const { return state_ == State::current && !cut_; }
  [[nodiscard]] std::uint32_t controller() const { return controller_; }

  void heard(const Moment& now) {
    silent_us_ = 0;
    counted_local_ = now.local;
  }
  void got_table();
  void failed(const Moment& now);
  // Greets the same controller again at once.
  void renew();
  // While it is cut, nothing passes either way.
  void set_cut(bool cut);

  // Dropped unless the session is current.
  void send(const protocol::ToController& message);
  // One that accuses does not wait for a table. It also goes with each Hello, even if that is then turned away.
  void report(protocol::Pulse pulse);
  void poll(const Moment& now, std::optional<Micros> plant_us, Output& output);
  [[nodiscard]] Micros next_poll() const { return state_ == State::idle && !cut_ ? retry_local_ : kNever; }

 private:
  enum class State : std::uint8_t { idle, greeting, current };

  [[nodiscard]] Micros patience() const;

  const Settings& settings_;
  State state_ = State::idle;
  bool cut_ = false;
  std::uint32_t controller_;
  std::uint64_t failures_ = 0;  // these two since the last Table
  std::uint64_t timeouts_ = 0;
  bool deserted_ = false;              // by the controller that gave it its last table
  std::vector<Micros> shunned_until_;  // for each controller, after it was silent
  Micros retry_local_ = -kNever;
  Micros silent_us_ = 0;  // for how long its controller has been, up to `counted_local_`
  Micros counted_local_ = 0;
  std::string outgoing_;
  std::string accusation_;  // the latest Pulse, encoded, if it accuses
};

}  // namespace hollowmere::agent
