
#include <boost/json/value_from.hpp>

#include "analysis/audit.h"
#include "cli/command.h"
#include "cli/terminal.h"
#include "format/read.h"
#include "model/host_loss.h"

namespace hollowmere::cli {
namespace {

void print_for_a_person(const analysis::Audit& audit, std::size_t on_hosts) {
  constexpr std::size_t kShown = 20;
  const std::size_t faults = audit.faults.size();
  for (std::size_t i = 0; i < std::min(faults, kShown); ++i) print_line(audit.faults[i]);
  note_the_rest(faults, kShown);
  if (faults == 0) {
    say("OK: every path is legal, every deadline is proven and no slot is overbooked.");
  } else {
    say("FAILED: {}.", counted(faults, "fault"));
  }
  say("Chains held: {}. Grants: {}. Worst chance of a miss: {:.3g}. Compute booked: {:.1f}%.", audit.chains,
      audit.grants, audit.worst_miss_bound, 100 * audit.compute_booked);
  if (audit.protected_chains + audit.lacking_protection > 0) {
    say("Chains that survive every single failure that they asked to: {}. Lacking protection: {}. Fallbacks: {}.",
        audit.protected_chains, audit.lacking_protection, audit.fallbacks);
  }
  if (on_hosts > 0) say("Protected chains with a stage on a device's host, whose loss nothing covers: {}.", on_hosts);
  if (audit.cutting_frames > 0) {
    say("Grants that are proven only if frames may be cut, which Ethernet cannot do: {}.", audit.cutting_frames);
  }
}

int verify(const Arguments& arguments) {
  const PlantPtr plant = format::load_plant(arguments.text("PLANT"));
  std::vector<std::string> unreadable;
  Machines machines;
  const std::vector<ChainPtr> chains = format::load_ledger(arguments.text("LEDGER"), *plant, &unreadable, &machines);
  analysis::Audit audit = analysis::audit(*plant, chains, machines);
  audit.faults.insert(audit.faults.begin(), unreadable.begin(), unreadable.end());
  const std::size_t on_hosts =
      std::ranges::count_if(chains, [&](const ChainPtr& chain) { return is_protected_but_on_host(*plant, *chain); });
  if (arguments.json()) {
    print_json({{"ok", audit.faults.empty()},
                {"chains", audit.chains},
                {"grants", audit.grants},
                {"fallbacks", audit.fallbacks},
                {"protected", audit.protected_chains},
                {"protected_but_on_host", on_hosts},
                {"lacking_protection", audit.lacking_protection},
                {"grants_cutting_frames", audit.cutting_frames},
                {"worst_miss_bound", audit.worst_miss_bound},
                {"compute_booked", audit.compute_booked},
                {"faults", boost::json::value_from(audit.faults)}});
  } else {
    print_for_a_person(audit, on_hosts);
  }
  return audit.faults.empty() ? kOk : kFaultOrChanges;
}

const Registration kVerify({
    "Offline",
    "verify",
    "Check a ledger's paths, proofs, capacity and protection; exit 1 on a fault",
    {{"PLANT", "The plant's file", Option::required},
     {"LEDGER", "A ledger from `schedule` or GET /v1/ledger, or - for standard input", Option::required}},
    verify,
});

}  // namespace
}  // namespace hollowmere::cli
