#include "format/write_host_loss.h"

#include "format/put.h"
#include "model/host_loss.h"

namespace hollowmere::format {

void write_host_loss(std::string& out, const Chain& chain, const Plant& plant) {
  const std::optional<HostLoss> loss = host_loss_of(plant, chain);
  if (!loss) return;
  write_list(out += R"(,"host_loss":{"hosts":)", loss->hosts,
             [&](const HostLoss::Host& host) { write_string(out, plant.nodes()[host.node].id); });
  put(out, R"(,"runs_stage":)", loss->runs_stage());
  put(out, R"(,"message":)", loss->describe(plant));
  out += '}';
}

}  // namespace hollowmere::format
