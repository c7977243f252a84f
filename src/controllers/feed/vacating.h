#pragma once

#include <absl/functional/function_ref.h>
#include <map>
#include <span>

#include "base/clocks.h"
#include "ledger/command_log.h"
#include "ledger/tables.h"
#include "protocol/management.h"

namespace hollowmere::feed {

// Asks the senders of freed room (ledger/grants/freed_room.h) whether they have stopped, and brings their answers to
// the ledger. A failure frees the room of hundreds of senders, so their answers share a command.
class Vacating {
 public:
  using Ask = absl::FunctionRef<void(NodeIndex sender, const protocol::AskVacate&)>;

  void note(std::span<const NodeIndex> nodes, const protocol::Vacated& answer);
  // The agents must have been told of all that `tables` has.
  void work(const ledger::Tables& tables, HostTime now, PlantTime plant_now, ledger::CommandLog& log, Ask ask);

 private:
  std::map<NodeIndex, Revision> answers_;
  Revision asked_ = 0;
  HostTime next_round_ = kLongAgo;
  HostTime next_repeat_ = kLongAgo;
};

}  // namespace hollowmere::feed
