#pragma once

// A hosted device has one host for all of a chain's grants, so no protection leads around that host. A stage that runs
// there gets no fallback either, since it could only die together with the host. Such a chain has all the protection
// that it can get, which may be none. So its status says what a dead host costs, and counts keep it apart.

#include <optional>
#include <string>
#include <vector>

#include "model/chain.h"

namespace hollowmere {

struct HostLoss {
  struct Host {
    NodeIndex node = 0;
    std::vector<NodeIndex> devices;
    bool runs_stage = false;
  };

  std::vector<Host> hosts;  // in the order of the chain's hops

  [[nodiscard]] bool runs_stage() const;
  // For a person.
  [[nodiscard]] std::string describe(const Plant& plant) const;
};

// Only for a chain that asks for protection or a standby, is admitted or running, and has a hosted device.
std::optional<HostLoss> host_loss_of(const Plant& plant, const Chain& chain);
// Whether it is such a chain, and has a stage on one of those hosts.
bool is_protected_but_on_host(const Plant& plant, const Chain& chain);

}  // namespace hollowmere
