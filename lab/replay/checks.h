#pragma once

// Checks of a running cluster that use nothing but its API.

#include <absl/container/flat_hash_map.h>

#include "analysis/audit.h"
#include "model/occupancy.h"
#include "replay/replay.h"

namespace hollowmere::lab {

// The ledger at rest, as every controller gives it.
struct Agreement {
  bool identical = false;
  Revision revision = 0;
  std::vector<ChainPtr> chains;
  analysis::Audit audit;
};

Agreement compare_ledgers(const client::Settings& settings, const Plant& plant);

// The chains whose last answered request the ledger does not honour: an admitted one must be there with its spec, in
// force or revoked with a reason, and a retired one must be over.
std::vector<std::string> broken_answers(const Recording& recording, const std::vector<ChainPtr>& ledger);

// Observes the event streams and keeps its own books, to check every revision and not only the last.
class RevisionChecker {
 public:
  struct Findings {
    std::size_t revisions = 0;
    std::size_t compared = 0;    // times that another controller told of a revision again
    std::size_t disorders = 0;   // a revision skipped, or told differently
    std::size_t overbooked = 0;  // revisions that left some slot above its capacity
  };

  explicit RevisionChecker(PlantPtr plant) : plant_(std::move(plant)) {}

  void see(const boost::json::value& status, std::string_view line);
  [[nodiscard]] const Findings& findings() const { return findings_; }

 private:
  PlantPtr plant_;
  Findings findings_;
  Revision newest_ = 0;
  absl::flat_hash_map<Revision, std::size_t> line_hashes_;
  absl::flat_hash_map<std::string, Chain> chains_;
  Occupancy booked_{plant_};
};

}  // namespace hollowmere::lab
