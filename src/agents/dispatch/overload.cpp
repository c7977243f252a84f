#include "dispatch/overload.h"

namespace hollowmere::carrier {

using protocol::Frame;

bool Overload::refuses(const Flow& flow, const ParcelHead& head) {
  const Frame& frame = head.label.frame;
  if (head.offset != 0 || !shedder_.sheds(flow, frame.hop, table_.now.local)) return false;
  ++counters_.messages_shed;
  exits_.transmit(*flow.places[frame.hop].entry, {.label = {{frame.grant, frame.hop - 1}}, .is_notice = true}, {});
  return true;
}

void Overload::take_refusal(std::string_view from, const Frame& frame) {
  const Flow* flow = table_.flow_at_hop(frame);
  if (flow != nullptr && leads_to(flow->legs[frame.hop].port, from))
    refused_[{frame.grant, frame.hop}] = table_.now.local + 3 * Micros{flow->period_us} / 2 + micros(timers::kTick);
}

bool Overload::is_unwanted(const Flow& flow, const Message& message) {
  const Frame& frame = message.label.frame;
  const Flow::Leg& leg = flow.legs[frame.hop];
  if (!leg.is_link || leg.port->twin != nullptr || message.is_nothing()) return false;
  if (!shedder_.sheds(flow, frame.hop + 1, table_.now.local)) return is_refused(frame);
  ++counters_.messages_shed;
  return true;
}

std::optional<Message> Overload::shed_at_source(const Flow& flow, const Frame& frame) {
  if (!shedder_.sheds(flow, frame.hop, table_.now.local)) return std::nullopt;
  ++counters_.messages_shed;
  Message news{{frame, frame.release_us}};
  news.drop(Fate::host_lag);
  drop_notes_.note_shed_at_source(flow, news);
  return news;
}

void Overload::sweep() {
  if (!refused_.empty())
    absl::erase_if(refused_, [this](const auto& entry) { return entry.second < table_.now.local; });
}

}  // namespace hollowmere::carrier
