#pragma once

#include <optional>
#include <vector>

#include "base/clocks.h"
#include "health/peer_messages.h"

namespace hollowmere::health {

// Nothing if the heartbeat is no evidence.
std::optional<Repeat> as_repeat(const protocol::Heartbeat& heartbeat);

// Lets every controller hear each agent, though an agent sends most heartbeats to only one. It keeps each agent's
// latest word, so controllers need only tell each other who has repeated which. A word itself is sent on request.
class WordExchange {
 public:
  // Words that name further nodes are left out.
  void set_nodes(std::size_t nodes) {
    slots_.resize(nodes);
    latest_.resize(nodes);
  }
  // From the agent, or from another controller.
  void keep(std::uint64_t boot, const protocol::Heartbeat& heartbeat);

  // These two add to what the others are told next.
  void tell(const Repeat& repeat) { heard_.items.push_back(repeat); }
  void tell(const protocol::RelayedReport& report) { heard_.relayed.push_back(report); }
  [[nodiscard]] HostTime next_due() const;
  // Nothing before it is due.
  [[nodiscard]] std::optional<Heard> take_heard(HostTime now);

  // Whether it is newer than the last, and repeats the word that is kept. That word then has its times.
  bool advance(const Repeat& repeat);
  // Call it if not. Whether the word must be asked for: it is not outdated, and has not just been asked for.
  [[nodiscard]] bool asks_for(const Repeat& repeat, HostTime now);
  [[nodiscard]] const Words::Item& word_of(NodeIndex first_node);
  [[nodiscard]] Words answer(const AskWords& question);

 private:
  struct Slot {
    Words::Item word;
    HostTime asked_at = kLongAgo;

    [[nodiscard]] bool has_word() const { return !word.heartbeat.links.nodes.empty(); }
  };

  std::vector<Slot> slots_;     // by an agent's first node
  std::vector<Repeat> latest_;  // likewise: the times of that word, where they are quick to reach
  Heard heard_;
  HostTime told_at_ = kLongAgo;
};

}  // namespace hollowmere::health
