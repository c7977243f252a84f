#pragma once

// Today's chains on other hardware.

#include <string>
#include <vector>

#include "job_pool/job.h"
#include "ledger/tables.h"

namespace hollowmere::admission {

struct OtherPlant {
  PlantPtr plant;
  std::vector<SpecPtr> chains;  // read against that plant. Each comes on top of today's, or instead of its namesake.
  std::vector<std::string> retire;  // today's chains to leave out
};

struct Transplant {
  struct Refused {
    std::string id;
    RefusalPtr why;
  };

  ledger::Tables tables;           // of the other plant, with every chain that has a place
  std::size_t kept = 0;            // of today's chains, on their present grants
  std::vector<std::string> moved;  // of today's chains, on other grants
  std::vector<std::string> added;
  std::vector<Refused> refused;
};

// What a new cluster on that plant, with all its parts in order, would make of today's chains and their grants as one
// file, and then of the further chains as another. Parts are matched by id, so even the timing may differ.
Transplant transplant(const ledger::Tables& today, const OtherPlant& other, job_pool::Progress& progress);

}  // namespace hollowmere::admission
