#pragma once

#include <atomic>
#include <cstddef>
#include <vector>

#include "job_pool/job.h"
#include "ledger/tables.h"

namespace hollowmere::repair {

// What the failure of one part would do, as `what_if` says it but without the reasons.
struct SingleFailure {
  PartIndex part = 0;      // or a zone
  bool at_an_end = false;  // it is a device, or a device's only link
  std::vector<ChainPtr> covered;
  std::vector<ChainPtr> replaced;
  std::vector<ChainPtr> reduced;
  std::vector<ChainPtr> cramped;      // those of the reduced that lack room or time, and not a way
  std::vector<ChainPtr> lost;         // for lack of room or time
  std::vector<ChainPtr> unavoidable;  // lost, since the topology has no way around the part
  Micros gap_us = 0;                  // the longest of the covered and the replaced
};

// How many threads all of a controller's sweeps may have together. Each has its own ledger and planner, and agents or
// other controllers may share the host. So they leave half of its cores free, and take about half a GiB at most.
std::size_t most_sweep_threads(const ledger::Tables& tables, std::size_t cores);

// Fails every node, link and zone by itself.
class Sweep {
 public:
  // Both must outlive this.
  Sweep(const ledger::Tables& tables, job_pool::Progress& progress);

  // How many threads it can keep busy.
  [[nodiscard]] std::size_t width() const;
  // Rehearses failures until none is left. Several threads may call it at once, and the result is the same.
  void work();
  // The parts whose failure would stop a chain, for a while or for good; the worst first.
  [[nodiscard]] std::vector<SingleFailure> finish() &&;

 private:
  // Parts that silence the same ones, such as an edge node and its only link.
  struct Case {
    std::vector<PartIndex> parts;
    SingleFailure result;
  };

  const ledger::Tables& tables_;
  job_pool::Progress& progress_;
  std::vector<SingleFailure> ends_;
  std::vector<Case> cases_;
  std::atomic<std::size_t> next_ = 0;
};

// About the most memory that a ledger and a planner for these tables take.
std::size_t bytes_of_rehearsal(const ledger::Tables& tables);

}  // namespace hollowmere::repair
