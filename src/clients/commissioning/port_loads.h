#pragma once

// A quick estimate of how full the ports of passive switches will be, by which `assign` compares ways. It proves
// nothing: model/queues.h has the rule that the ledger keeps.

#include <absl/container/inlined_vector.h>
#include <span>
#include <vector>

#include "model/plant.h"

namespace hollowmere::commissioning {

class PortLoads {
 public:
  struct Stream {
    double mbps = 0;
    double burst_bytes = 0;

    [[nodiscard]] Stream times(double share) const { return {share * mbps, share * burst_bytes}; }
  };

  // The plant must outlive this.
  explicit PortLoads(const Plant& plant)
      : plant_(plant), ports_(plant.resource_bound()), switch_bytes_(plant.nodes().size()) {}

  // Along these links. A negative stream takes one away.
  void add(std::span<const ResourceIndex> links, Stream stream);

  // Its reservable rate, and the share of that which is booked.
  [[nodiscard]] double room_mbps(ResourceIndex port) const;
  [[nodiscard]] double share_booked(ResourceIndex port) const { return ports_[port].mbps / room_mbps(port); }
  // How much worse than an empty port this one is for a stream that comes over `input`, counted in further links.
  [[nodiscard]] double crowding(ResourceIndex port, ResourceIndex input, Stream stream) const;

 private:
  struct Input {
    ResourceIndex link = 0;
    Stream sum;
  };
  struct Port {
    absl::InlinedVector<Input, 2> inputs;
    double mbps = 0;
    double backlog_bytes = 0;
  };

  void add_to(Port& own, ResourceIndex port, ResourceIndex input, Stream stream) const;

  const Plant& plant_;
  std::vector<Port> ports_;           // by resource
  std::vector<double> switch_bytes_;  // by node: the backlogs of all its ports
};

}  // namespace hollowmere::commissioning
