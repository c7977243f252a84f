#pragma once

#include <optional>
#include <vector>

#include "base/clocks.h"
#include "health/peer_messages.h"

namespace hollowmere::health {

// Lets every controller hear each agent, though an agent sends most heartbeats to only one. It keeps each agent's
// latest word, so controllers need only tell each other who has repeated which. A word itself is sent on request.
class WordExchange {
 public:
  // Words that name further nodes are left out.
  void set_nodes(std::size_t nodes) { slots_.resize(nodes); }
  // From the agent, or from another controller.
  void keep(std::uint64_t boot, const protocol::Heartbeat& heartbeat);

  // These two add to what the others are told next.
  void tell(const protocol::Heartbeat& heartbeat);
  void tell(const protocol::RelayedReport& report) { heard_.relayed.push_back(report); }
  [[nodiscard]] HostTime next_due() const;
  // Nothing before it is due.
  [[nodiscard]] std::optional<Heard> take_heard(HostTime now);

  // The word that the item repeats, with the item's times. Null if the item is outdated, or if the word is unknown. It
  // is then added to `lacking`, unless it has just been asked for.
  [[nodiscard]] const Words::Item* repeat(const Heard::Item& item, AskWords& lacking, HostTime now);
  [[nodiscard]] Words answer(const AskWords& question) const;

 private:
  struct Slot {
    Words::Item word;  // lists no nodes until there is one
    HostTime asked_at = kLongAgo;
  };

  std::vector<Slot> slots_;  // by an agent's first node
  Heard heard_;
  HostTime told_at_ = kLongAgo;
};

}  // namespace hollowmere::health
