#include "cli/remote.h"
#include "cli/terminal.h"
#include "cli/wording.h"

namespace hollowmere::cli {
namespace {

int rebalance(const Arguments& arguments) {
  const bool dry_run = arguments.has("--dry-run");
  client::Client client(settings_of(arguments));
  const boost::json::value result =
      client::body_of(client.call({"POST", dry_run ? "/v1/rebalance?dry_run=true" : "/v1/rebalance"}));
  const boost::json::array& moved = client::list_of(result, "moved");
  if (arguments.json()) {
    print_json(result);
  } else if (moved.empty()) {
    say("No move would close a hole or use an idler node.");
  } else {
    print_moved(moved, dry_run);
  }
  return dry_run && !moved.empty() ? kFaultOrChanges : kOk;
}

const Registration kRebalance({
    "Chains",
    "rebalance",
    "Move running chains, with no lost cycle, to close holes and to use idle edge nodes",
    with_connection({{"--dry-run", "Only say which would move; exit 1 if some would", Option::flag}, kMessage}),
    rebalance,
});

}  // namespace
}  // namespace hollowmere::cli
