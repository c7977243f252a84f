#pragma once

#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "ledger/ledger.h"
#include "planner/planner.h"

namespace hollowmere::controller {

// The planning of one Decide.
struct Job {
  std::uint64_t ticket = 0;
  std::uint64_t era = 0;           // of the picture that it is planned on
  ledger::Decide decide;           // gets its grants or refusals
  std::vector<GrantPtr> reusable;  // as Ledger::reusable
  std::vector<bool> unchanged;     // as Ledger::unchanged
  bool dry_run = false;
  std::uint32_t shares = 1;  // as in planner::PlanOptions
  std::uint32_t share = 0;
  std::vector<GrantPtr> booked;  // by the worker that planned it, until it is told to release them
};

Job job_for(const ledger::Ledger& ledger, ledger::Decide decide);

// Plans each put, unless it comes with grants that fit. If all are placed and it is no dry run, their grants stay
// booked and are returned; otherwise nothing does.
std::vector<GrantPtr> plan_job(planner::Planner& planner, Job& job);

struct Reset {
  ledger::View view;
};
struct Book {
  GrantPtr grant;
};
struct Release {
  GrantPtr grant;
};
struct SetOpen {
  PartIndex part = 0;
  bool open = false;
};

// Changes to the picture. Every worker reads the same list, so handing it out costs the controller's thread little.
using Update = std::variant<Book, Release, SetOpen>;
using Updates = std::vector<Update>;

void follow(planner::Planner& planner, std::span<const Update> updates);

using Task = std::variant<Reset, std::shared_ptr<const Updates>, Release, Job>;

// A planner that follows the controller's picture of the plant, for a thread of its own.
class Worker {
 public:
  // Takes its tasks in the order in which the controller gave them, and returns the jobs among them, done.
  std::vector<Job> run(std::vector<Task> tasks);

 private:
  std::optional<planner::Planner> planner_;
};

// A planner that has booked every grant of the tables, and knows which parts take no new ones.
planner::Planner planner_for(const ledger::Tables& tables, planner::Strategy strategy = planner::Strategy::ladders);

}  // namespace hollowmere::controller
