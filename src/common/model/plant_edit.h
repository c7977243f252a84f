#pragma once

// A change of the plant is sent and logged as an edit, which is as large as what it changes.

#include <memory>
#include <vector>

#include "model/ways.h"

namespace hollowmere {

struct PlantEdit {
  // A node or a link that is new, or not as it was.
  template <class Part>
  struct Row {
    std::uint32_t index = 0;
    Part part;
    bool operator==(const Row&) const = default;

    TAGS(index = 1, part = 2);
  };

  std::uint64_t base = 0;        // a digest of the layout that it starts from
  Layout rest;                   // of the next plant, without nodes and links
  std::vector<Row<Node>> nodes;  // all four ascend
  std::vector<Row<Link>> links;
  std::vector<Way> new_probes;
  std::vector<Way> lost_probes;
  bool operator==(const PlantEdit&) const = default;

  TAGS(base = 1, rest = 2, nodes = 3, links = 4, new_probes = 5, lost_probes = 6);
};

using PlantEditPtr = std::shared_ptr<const PlantEdit>;

// `next` keeps the indices of `present`. This may have to choose probes, which takes seconds in a large plant.
PlantEditPtr edit_between(const Plant& present, const Plant& next);

// The plant after an edit, and how it differs from the one before.
struct PlantChange {
  PlantEditPtr edit;
  PlantPtr next;
  std::vector<PartIndex> altered;  // as altered_parts (model/plant_change.h)
  std::vector<PartIndex> rehomed;  // as devices_changing_homes
  // Every part that was there is as it was, and only switches and new nodes have new links. So each grant keeps its
  // ways, and books what it did.
  bool only_adds = false;
  // The probes and stretches that come and go, ascending.
  std::vector<Way> new_ways;
  std::vector<Way> lost_ways;
  // If it only adds: the nodes whose agents have something to learn, ascending.
  std::vector<NodeIndex> concerned;
};

using PlantChangePtr = std::shared_ptr<const PlantChange>;

// Building a plant takes longer than decisions should wait. But while anybody in this process holds the result, the
// same edit gets it again at once. So another thread can do the work before the edit is decided.
// Throws DecodeError if the edit does not fit that plant.
PlantChangePtr change_by(const PlantEditPtr& edit, const Plant& present);

}  // namespace hollowmere
