#pragma once

// A small file can describe a plant from which a controller derives a great deal: trees, stretches, probes and rows of
// slots. So a plant that is offered to a cluster has limits on those too. docs/files.md lists the same figures.

#include "format/fields.h"
#include "model/plant.h"

namespace hollowmere::format {

class PlantLimits {
 public:
  // A cluster may have stored a larger plant before there were limits. Each limit is then what that plant has.
  // It must outlive this.
  explicit PlantLimits(const Plant* stored = nullptr) : stored_(stored) {}

  // Each throws an InputError that names the limit. The first bounds the work of making a Plant of the layout, and
  // the second stops at the limit, so both are quick.
  void check_parts(const Layout& layout) const;
  void check_ways(const Plant& plant) const;
  void check(const Plant& plant) const {
    check_parts(plant.layout());
    check_ways(plant);
  }

 private:
  const Plant* stored_;
};

// As in format/read.h, within those limits.
Layout read_layout(const Field& field, const PlantLimits& limits);

}  // namespace hollowmere::format
