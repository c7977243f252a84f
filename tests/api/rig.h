#pragma once

// A server over a scripted controller, and a client that can send any bytes.

#include <gmock/gmock.h>

#include <boost/json/value.hpp>
#include <functional>
#include <mutex>
#include <string>
#include <vector>

#include "api/server.h"
#include "server/history.h"

namespace hollowmere::api {

// Two devices on one switch.
PlantPtr small_plant(const std::string& second_device = "plc");
ChainPtr make_status(const std::string& id, Revision revision, State state = State::running, Micros at_us = 0);

// Waits for as long as a test may take before it counts as hung.
bool eventually(const std::function<bool()>& condition);

// Answers reads at once. Writes wait until the test takes them.
class ScriptedService : public server::Service {
 public:
  struct Write {
    controller::Write write;
    std::function<void(controller::Reply)> done;

    [[nodiscard]] std::string id() const;
    void admit() const;
    void refuse(Reason reason) const;
  };

  explicit ScriptedService(std::size_t kept_events = 100'000);

  void call(controller::Request request, std::function<void(controller::Reply)> done) override;
  [[nodiscard]] bool takes_put() override { return room_for_puts-- > 0; }
  [[nodiscard]] bool is_log_slow() const override { return has_slow_log; }
  std::atomic<bool> has_slow_log = false;
  [[nodiscard]] PlantPtr plant() const override;
  [[nodiscard]] ledger::AccessPtr access() const override;
  [[nodiscard]] std::optional<std::vector<ChainPtr>> events(Revision after, std::size_t most) const override;
  void on_events(std::function<void()> wake) override { wake_ = std::move(wake); }
  [[nodiscard]] std::string backup(const ledger::Tables& /*tables*/, Micros /*wall_us*/) const override { return {}; }
  [[nodiscard]] replica::Status status() const override { return {}; }

  // Waits for at least that many, and takes all that there are.
  std::vector<Write> take_writes(std::size_t least = 1);
  // Adds that many chains, each with its revision.
  void add_chains(std::size_t count);
  void publish(std::vector<ChainPtr> events);
  void forget_history(Revision revision);
  // Reads see this ledger from now on.
  void show(ledger::Tables tables);
  // plant() gives `applied` until a read has gone through the log, and `newest` from then on.
  void lag(PlantPtr applied, PlantPtr newest);
  // The same for access().
  void lag(ledger::Access newest);
  void lose_quorum();

  std::atomic<std::int64_t> room_for_puts = 1'000'000;

 private:
  mutable std::mutex mutex_;
  ledger::Tables tables_;
  ledger::View shown_;
  PlantPtr applied_;
  ledger::AccessPtr access_ = tables_.access;
  bool quorum_ = true;
  server::History history_;
  std::vector<Write> writes_;
  std::function<void()> wake_;
};

struct Answer {
  int status = 0;  // 0 if the connection ended first
  std::string head;
  std::string body;

  [[nodiscard]] boost::json::value json() const;
};

class Client {
 public:
  explicit Client(const Server& server);
  ~Client();
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;

  void send(std::string_view bytes) const;
  // It can still read.
  void close_its_end() const;
  // With the token. Each of `headers` ends in CRLF.
  void request(std::string_view method, std::string_view target, std::string_view body = {},
               std::string_view headers = {}) const;

  Answer read_head();
  Answer read_answer();
  // Empty at the end of the answer, or of the connection.
  std::string read_chunk();
  std::string read_to_end();

 private:
  bool fill();
  std::string take(std::size_t bytes);
  std::string take_through(std::string_view mark);

  int socket_;
  std::string input_;
};

inline constexpr std::string_view kAuthorization = "Authorization: Bearer secret\r\n";

inline Settings test_settings(Micros timeout = 120 * kSecond) {
  return {.threads = 2, .token = "secret", .timeout = timeout};
}

std::string spec_text(const std::string& id, const std::string& sink = "plc");

}  // namespace hollowmere::api
