#pragma once

// A quick estimate of how full the ports of passive switches will be, by which `assign` compares ways. It proves
// nothing: model/queues.h has the rule that the ledger keeps.

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <optional>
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
    // Its burst grows with each queue and cable that it has passed.
    [[nodiscard]] Stream after(std::size_t links) const;
  };

  // The zone whose servers are lost. Without one, all is well.
  using Loss = std::optional<std::uint32_t>;

  // The plant must outlive this.
  explicit PortLoads(const Plant& plant)
      : plant_(plant), ports_(plant.resource_bound()), switch_bytes_(plant.nodes().size()) {}

  // Along these links. A negative stream takes one away. What is added for a loss comes on top of the usual load.
  void add(std::span<const ResourceIndex> links, Stream stream, Loss loss);

  // Its reservable rate, and the share of that which is booked.
  [[nodiscard]] double room_mbps(ResourceIndex port) const;
  [[nodiscard]] double share_booked(ResourceIndex port) const { return ports_[port].mbps / room_mbps(port); }
  // How much worse than an empty port this one is for a stream that comes over `input`, counted in further links.
  [[nodiscard]] double crowding(ResourceIndex port, ResourceIndex input, Stream stream, Loss loss) const;

 private:
  struct Input {
    ResourceIndex link = 0;
    Stream sum;
  };
  struct Port {
    void add(ResourceIndex input, Stream stream);

    absl::InlinedVector<Input, 2> inputs;
    double mbps = 0;
    double backlog_bytes = 0;
  };

  [[nodiscard]] double backlog_of(ResourceIndex port, const Port& own) const;

  const Plant& plant_;
  std::vector<Port> ports_;           // by resource
  std::vector<double> switch_bytes_;  // by node: the backlogs of all its ports
  absl::flat_hash_map<std::pair<std::uint32_t, ResourceIndex>, Port> changes_;  // by lost zone, without backlogs
};

}  // namespace hollowmere::commissioning
