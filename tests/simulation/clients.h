#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "simulation/outages.h"
#include "simulation/small_plant.h"

namespace hollowmere::simulation {

// Clients that race each other on every controller, retry with their keys, and hold each reply against the record.
class Clients {
 public:
  Clients(World& world, Mix& mix, Record& record, Controllers& controllers, Programs& programs, Outages& outages)
      : world_(world), mix_(mix), record_(record), controllers_(controllers), programs_(programs), outages_(outages) {}

  // Chains that no client touches again, so that whatever happens to them is the cluster's doing.
  void admit_steady_chains(int count = 8, const std::function<void(Spec&)>& adapt = nullptr);
  void rage(Micros mean_gap);
  void change_plant();
  // Those that are set for long after the end of the run.
  void cancel_distant_changes();
  Spec random_spec(std::string id);
  [[nodiscard]] Spec with_extras(Spec spec) const;
  SpecPtr edited_spec(const Spec& spec);
  // A time of day of its own, at the start of a hyperperiod that is at least so far ahead.
  Instant instant_in(Micros delay);
  // Asks any controller, and does not wait for the answer.
  void send(ledger::Command command);
  // No new request is made. Those with a key go on until they have an answer.
  void stop() { stopped_ = true; }
  // What some request that has no answer asks for, or nothing.
  [[nodiscard]] std::string unanswered() const;
  // What was refused must never have taken effect, however late.
  void require_refusals_stood() const;

  // For the quiet time after healing: waits for the answer.
  controller::Reply ask(const ledger::Command& command, bool wait_running = false);
  std::uint32_t next_serial() { return ++serials_; }

 private:
  struct Call {
    controller::Request request;
    Revision floor = 0;  // the history's revision when it was first sent
    replica::Term term = 0;
    std::optional<controller::Reply> answer;
    bool given_up = false;
    bool has_key = false;
  };

  [[nodiscard]] NodeIndex cells() const { return cells_of(*record_.tables().plant); }
  std::string new_id();
  std::string some_id();
  std::optional<Revision> some_condition(const std::string& id);
  ledger::Put put(const std::string& id);
  ledger::Command changeover();
  ledger::Command timed_change();
  std::optional<ledger::Command> word_on_open_change();
  ledger::Command token_change();
  ledger::Command maintenance();
  ledger::Command rebalance();
  std::optional<ledger::Command> plant_change();
  controller::Request random_request();
  std::optional<ledger::Command> rare_command();

  Call& begin(controller::Request request);
  void attempt(Call& call);
  void hear(Call& call, const controller::Reply& reply);
  void check_read(const Call& call, const controller::Reply& reply) const;
  void check_write(const Call& call, const controller::Reply& reply) const;
  void check_step(const controller::Write& write, std::size_t step, const Chain& status) const;

  World& world_;
  Mix& mix_;
  Record& record_;
  Controllers& controllers_;
  Programs& programs_;
  Outages& outages_;
  std::deque<Call> calls_;
  std::vector<std::string> ids_;
  std::uint32_t requests_ = 0;  // that `rage` has drawn
  std::uint32_t serials_ = 0;
  std::vector<Instant> instants_;
  std::vector<ledger::Token> tokens_;  // all of one name, oldest first
  bool stopped_ = false;
};

}  // namespace hollowmere::simulation
