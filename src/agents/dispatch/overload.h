#pragma once

#include <absl/container/flat_hash_map.h>
#include <string_view>
#include <utility>

#include "dispatch/exits.h"
#include "dispatch/shedder.h"
#include "dispatch/table.h"
#include "frames/drop_notes.h"

namespace hollowmere::carrier {

// Keeps a shed chain's sources from having their turns, and its frames from passing between two agents. Reading and
// opening a frame is most of its cost, so a receiver asks the sender to keep the next ones. The sender's news of those
// is answered likewise, for as long as the chain is shed.
class Overload {
 public:
  Overload(Table& table, Shedder& shedder, Exits& exits, DropNotes& drop_notes, Counters& counters)
      : table_(table), shedder_(shedder), exits_(exits), drop_notes_(drop_notes), counters_(counters) {}

  // Whether this agent has no time for the message that the parcel begins. If so, its sender is told.
  bool refuses(const Flow& flow, const ParcelHead& head);
  void take_refusal(std::string_view from, const protocol::Frame& frame);
  // Whether this agent, or the one at the far end of the message's hop, has no time for it.
  bool is_unwanted(const Flow& flow, const Message& message);
  // If this agent has no time for the frame of a source that it calls, the news that goes in its place.
  std::optional<Message> shed_at_source(const Flow& flow, const protocol::Frame& frame);
  // An agent that sheds has come to that cycle after its deadline. The sink has given it up by itself.
  [[nodiscard]] bool is_not_worth_news(const Flow& flow, Micros release_us) const {
    return shedder_.sheds_any() && table_.now.plant > release_us + flow.deadline_us;
  }
  [[nodiscard]] bool is_refused(const protocol::Frame& frame) const {
    return refused_.contains({frame.grant, frame.hop});
  }
  void sweep();

 private:
  Table& table_;
  Shedder& shedder_;
  Exits& exits_;
  DropNotes& drop_notes_;
  Counters& counters_;
  // By grant and hop: the local time until which the agent at the far end wants no frames.
  absl::flat_hash_map<std::pair<GrantId, std::uint32_t>, Micros> refused_;
};

}  // namespace hollowmere::carrier
