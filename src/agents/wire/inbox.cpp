#include "wire/inbox.h"

#include <algorithm>
#include <utility>

#include "base/codec.h"

namespace hollowmere::carrier {

std::optional<attachment::Program> reader_at(const Flow& flow, std::size_t place) {
  if (flow.places[place].is_sink())
    return {{attachment::Role::sink, flow.places[place].node->spec.id, flow.holding.spec->id}};
  for (const std::size_t hop : flow.places[place].next) {
    if (!flow.legs[hop].is_link) return stage_on(flow, hop);
  }
  return std::nullopt;
}

Inbox::Messages Inbox::add(const Flow& flow, const Parcel& parcel) {
  const ParcelHead& head = parcel.head;
  const std::string_view bytes = parcel.payload;
  const protocol::Frame& frame = head.label.frame;
  const std::size_t from = head.offset;
  const std::size_t to = from + bytes.size();
  if (head.size > most_bytes(flow, frame.hop) || to > head.size)
    throw DecodeError("a parcel is larger than its message may be");
  if (head.same_as != 0) return copy_of_sibling(flow, parcel);

  const auto [found, is_new] = entries_.try_emplace({frame.release_us, frame.grant, frame.hop});
  Entry& entry = found->second;
  if (entry.is_given_up) return {};
  if (is_new) {
    entry.payload = buffer_for(flow, parcel);
    entry.missing = head.size;
    entry.lineage = head.lineage;
    expiries_.emplace(deadline_of(flow, head.label), found->first);
  }
  const auto overlaps = [&](const auto& part) { return from < part.second && part.first < to; };
  if (entry.payload.size() != head.size || (!is_new && bytes.empty()) || std::ranges::any_of(entry.filled, overlaps))
    throw DecodeError("a parcel does not fit the others of its message");
  if (parcel.message.data() != entry.payload.data()) entry.payload.fill(from, std::as_bytes(std::span(bytes)));
  if (!entry.filled.empty() && entry.filled.back().second == from) {
    entry.filled.back().second = to;
  } else {
    entry.filled.emplace_back(from, to);
  }
  entry.missing -= bytes.size();
  if (from == 0) entry.manifest = parcel.manifest;
  if (entry.missing > 0) return {};
  Messages whole{Message{
      .label = head.label, .payload = entry.payload, .lineage = entry.lineage, .manifest = std::move(entry.manifest)}};
  for (Message& copy : std::exchange(entry.copies, {})) whole.push_back(std::move(copy));
  if (flow.siblings->flows.size() == 1) entries_.erase(found);
  return whole;
}

bool Inbox::has_gap_before(const ParcelHead& head) const {
  const protocol::Frame& frame = head.label.frame;
  const auto found = entries_.find({frame.release_us, frame.grant, frame.hop});
  return head.offset > (found == entries_.end() ? 0 : found->second.payload.size() - found->second.missing);
}

bool Inbox::give_up(const Flow& flow, const ParcelHead& head) {
  const protocol::Frame& frame = head.label.frame;
  const auto [found, is_new] = entries_.try_emplace({frame.release_us, frame.grant, frame.hop});
  if (is_new) expiries_.emplace(deadline_of(flow, head.label), found->first);
  return !std::exchange(found->second, {.is_given_up = true}).is_given_up;
}

attachment::Buffer Inbox::buffer_for(const Flow& flow, const Parcel& parcel) {
  if (parcel.message.size() > 0) return parcel.message;
  const std::optional<attachment::Program> reader = reader_at(flow, parcel.head.label.frame.hop);
  return reader ? host_.buffer_for(*reader, parcel.head.size) : attachment::Buffer(parcel.head.size);
}

Inbox::Messages Inbox::copy_of_sibling(const Flow& flow, const Parcel& parcel) {
  const ParcelHead& head = parcel.head;
  const protocol::Frame& frame = head.label.frame;
  for (const Flow* other : flow.siblings->flows) {
    if (other->holding.id != head.same_as) continue;
    const auto found = entries_.find({frame.release_us, head.same_as, head.same_hop});
    if (found == entries_.end() || found->second.payload.size() != head.size) continue;
    const StageSet behind = stages_behind(*flow.holding.spec, flow.places[frame.hop].message);
    Entry& entry = found->second;
    Message copy{head.label, entry.payload, entry.lineage.lent(head.same_as, frame.grant, behind)};
    copy.manifest = parcel.manifest;
    if (entry.missing == 0) return {std::move(copy)};
    // The sender's host may need longer for a large frame than its slots last.
    if (entry.copies.size() < flow.siblings->flows.size()) entry.copies.push_back(std::move(copy));
  }
  return {};
}

std::vector<protocol::Frame> Inbox::sweep(Micros now_plant) {
  std::vector<protocol::Frame> incomplete;
  for (; !expiries_.empty() && expiries_.begin()->first < now_plant; expiries_.erase(expiries_.begin())) {
    const auto& [release_us, grant, hop] = expiries_.begin()->second;
    const auto entry = entries_.extract(expiries_.begin()->second);
    if (entry && entry.mapped().missing > 0)
      incomplete.push_back({.grant = grant, .hop = hop, .release_us = release_us});
  }
  return incomplete;
}

}  // namespace hollowmere::carrier
