#include "dispatch/witnessing.h"

#include <algorithm>
#include <utility>

#include "base/codec.h"
#include "dataplane/budget.h"

namespace hollowmere::carrier {

// A node must witness a state also while no frame comes for its stage, or the keeper would have the only copy.
void Witnessing::show_witness(const Flow& flow, Message returned) {
  const auto is_link = [&](std::uint32_t hop) { return flow.legs[hop].is_link; };
  if (std::ranges::all_of(flow.places[returned.label.frame.hop].next, is_link)) return;
  StageStates states = take_states(flow, returned);
  if (returned.is_alive()) witness_.note_return(flow, returned.label, std::move(states));
}

// The next return would tell them too, but the keeper's machine may die before that. So a notice takes the way of the
// returns at once, on each of the chain's grants. Like news, it needs no slot. One witness that hears it is enough.
void Witnessing::tell_witnesses(Witness::Key keeper, const Recollection& notice) {
  for (const Flow* flow : table_.flows.all()) {
    if (flow->grant().chain != keeper.first || flow->removed()) continue;
    for (std::uint32_t place = 0; place < flow->places.size(); ++place) {
      const bool is_keeper =
          flow->places[place].message == sent_by(keeper.second) && flow->path[place] == keeper.second;
      if (is_keeper && is_state_return(*flow, place)) pass_notice(*flow, place, notice);
    }
  }
}

void Witnessing::take_notice(std::string_view from, const protocol::Frame& frame, std::string_view bytes) {
  const Flow* flow = table_.flow_at_place(frame);
  if (flow == nullptr) return;
  const dataplane::Port* entry = flow->places[frame.hop].entry;
  if (!leads_to(entry, from) || !is_state_return(*flow, frame.hop))
    throw DecodeError("a keeper's notice is from the wrong neighbour");
  auto told = decode<Recollection>(bytes);
  const Recollection notice{.chosen = std::move(told.chosen), .endings = std::move(told.endings)};
  const auto makes_sense = [](const Recollection::Made& one) {
    return is_instant(one.deadline_us) && one.state.bytes.empty();
  };
  if (notice.chosen.size() > kMaxGraphStages || notice.endings.size() > kMostKeptStates ||
      !std::ranges::all_of(notice.chosen, makes_sense))
    throw DecodeError("a keeper's notice makes no sense");
  if (entry->is_one_way || !injector_.is_lost_on(*entry)) pass_notice(*flow, frame.hop, notice);
}

void Witnessing::pass_notice(const Flow& flow, std::uint32_t place, const Recollection& notice) {
  for (const std::uint32_t hop : flow.places[place].next) {
    const Flow::Leg& leg = flow.legs[hop];
    if (dataplane::is_stopped(leg.node) || (leg.is_link && injector_.is_lost_on(*leg.port))) continue;
    if (!leg.is_link) {
      witness_.note({flow.grant().chain, source_of(flow.places[place].message)}, notice);
    } else if (leg.port->twin != nullptr) {
      pass_notice(flow, hop + 1, notice);
    } else {
      const std::string bytes = encode(notice);
      exits_.transmit(*leg.port, {.label = {{flow.holding.id, hop + 1}}, .is_notice = true},
                      std::as_bytes(std::span(bytes)));
    }
  }
}

}  // namespace hollowmere::carrier
