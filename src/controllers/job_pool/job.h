#pragma once

// Work for the planner threads.

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "job_pool/progress.h"
#include "ledger/tables.h"
#include "planner/planner.h"

namespace hollowmere::job_pool {

// Each lane has its own threads, so no lane waits for another. Where cores are short, the earlier lane gets more.
enum class Lane : std::uint8_t {
  repair,      // chains that are out of service
  admission,   // requests of a few plans
  background,  // all else; each job has a thread to itself, however long it takes
};

using Grants = std::vector<GrantPtr>;

// One change of a planner's bookings.
struct Booking {
  GrantPtr grant;
  bool books = false;  // or else releases
};

// What a job works with.
struct Workspace {
  // It has booked the ledger as it was when the job was handed to its thread. Outside the repair lane it has also
  // booked the grants that were held then, and those of the earlier jobs on this thread.
  planner::Planner& planner;
  const ledger::View& view;  // of that same ledger; null unless the job asked for it
  Progress& progress;
  // If this is set, the job may leave here the changes that the ledger is about to make too, and need not undo them.
  // Those that the ledger has not made are undone before the next job.
  std::vector<Booking>* foreseen = nullptr;
};

// Runs on a planner thread, and returns the grants that it leaves booked. All else must be as it found it.
using Work = std::function<Grants(Workspace&)>;

}  // namespace hollowmere::job_pool
