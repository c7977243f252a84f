#pragma once

// How many more chains of a kind would be admitted.

#include <cstddef>
#include <span>

#include "job_pool/job.h"
#include "ledger/tables.h"

namespace hollowmere::admission {

struct CapacityOptions {
  std::size_t limit = 0;
  bool new_sources = false;  // each copy has its own new devices, plugged in as the originals are
};

struct Capacity {
  std::size_t copies = 0;
  // What stopped the next one, unless the limit did.
  SpecPtr refused;
  RefusalPtr why;
  PlantPtr plant;  // that `why` refers to
};

// Plans one copy of the whole set after another, each beside all that came before. No chain is moved for them.
// Throws InputError if the new devices would need more links than a plant may have.
Capacity capacity_for(const ledger::Tables& tables, std::span<const SpecPtr> set, CapacityOptions options,
                      job_pool::Progress& progress);

}  // namespace hollowmere::admission
