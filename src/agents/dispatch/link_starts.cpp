#include "dispatch/link_starts.h"

#include <algorithm>
#include <utility>

#include "dispatch/exits.h"

namespace hollowmere::carrier {

using protocol::Frame;

bool LinkStarts::take_link(const Flow& flow, Flow::Held& held, Pieces& pieces, std::size_t bytes, Micros until_us) {
  const Micros slot_us = table_.slot_us();
  const auto passage =
      room_.take_link(flow, held.frame, std::min(until_us, now_.plant + Leeway::kLongestStay) / slot_us);
  if (!passage) return false;
  held.due_us = passage->done * slot_us;
  pieces = pieces_in(flow, held.frame.hop, passage->runs, 0, bytes,
                     [&](std::int64_t slot) { return (passage->first + slot) * slot_us; });
  leeway_.note_stay(flow, held.frame, held.due_us);
  return true;
}

void LinkStarts::advance(const Flow& flow, Depart& task) {
  if (flow.legs[task.held.frame.hop].is_paced) return advance_on_segment(flow, task);
  if (take_link(flow, task.held, task.pieces, task.message.payload.size(), task.held.due_us - 1))
    task.start = Depart::early;
}

bool LinkStarts::place_late(const Flow& flow, Depart& task) {
  task.start = Depart::late;
  if (flow.legs[task.held.frame.hop].is_paced) return place_late_on_segment(flow, task);
  return take_link(flow, task.held, task.pieces, task.message.payload.size(), task.of_use_us);
}

// It takes room for the whole message, and leaves at the pace of that room's first pieces.
bool LinkStarts::place_rest(const Flow& flow, SendMore& task) {
  Send& send = task.send;
  const std::size_t sent = send.head.offset;
  if (!take_link(flow, task.held, send.pieces, send.payload.size() - sent, send.until_us)) return false;
  for (Piece& piece : send.pieces) piece.end += sent;
  return true;
}

// A message must not share the pacer with the one before, which would make that later. The Sender keeps to the pace
// whenever it is given a message. Within this process, and before a hosted sink, only the time of the start does.
void LinkStarts::advance_on_segment(const Flow& flow, Depart& task) {
  const Frame frame = task.held.frame;
  const Flow::Leg& leg = flow.legs[frame.hop];
  const Micros booked_us = task.start_us();
  Micros start_us = now_.plant;
  Micros rested_us = now_.plant;  // at the latest
  if (!is_hosted_cameras(leg)) {
    Segment& segment = segments_[{frame.grant, frame.hop}];
    if (segment.through_us >= frame.release_us) return;
    if (segment.through_us < Cycles(flow).after(frame.release_us, -1))
      return segment.waiting.push_back(task.leave_ticket());
    const Micros window_us = leg.port->twin == nullptr ? pace_of(leg, table_).window_us : 0;
    start_us = std::max(start_us, segment.rested_us - window_us);
    rested_us = std::max(rested_us, segment.rested_us + window_us);
    const Micros until_us = std::min(booked_us, rested_us + leg.runs.front().count * table_.slot_us());
    if (start_us >= booked_us || until_us > now_.plant + Leeway::kLongestStay) return;
    leeway_.note_stay(flow, frame, until_us);
  }
  task.start = Depart::early;
  task.early_us = std::max<Micros>(0, booked_us - rested_us);
  task.held.due_us -= task.early_us;
  task.pieces.front().at_us = start_us;
}

// The message before it had to leave the pacer rested by this one's run, which has begun. This one does the same,
// and Exits sends what is then left of it as ordinary traffic.
bool LinkStarts::place_late_on_segment(const Flow& flow, Depart& task) {
  const Frame& frame = task.held.frame;
  task.early_us = task.start_us() - now_.plant;
  task.held.due_us -= task.early_us;
  task.pieces.front().at_us = now_.plant;
  if (task.held.due_us > task.of_use_us || segments_[{frame.grant, frame.hop}].through_us >= frame.release_us)
    return false;
  leeway_.note_stay(flow, frame, std::min(task.held.due_us, now_.plant + Leeway::kLongestStay));
  return true;
}

std::optional<Depart> LinkStarts::redeem(const Frame& frame) {
  const auto segment = segments_.find({frame.grant, frame.hop});
  if (segment == segments_.end()) return std::nullopt;
  std::vector<Depart>& waiting = segment->second.waiting;
  const auto found = std::ranges::find_if(waiting, [&](const Depart& one) { return one.is_of(frame); });
  if (found == waiting.end()) return std::nullopt;
  Depart task = std::move(*found);
  waiting.erase(found);
  return task;
}

std::optional<Depart> LinkStarts::pass(const Flow& flow, const Frame& frame, Segment& segment) {
  segment.through_us = std::max(segment.through_us, frame.release_us);
  Frame next = frame;
  next.release_us = Cycles(flow).after(frame.release_us, 1);
  return redeem(next);
}

std::optional<Depart> LinkStarts::note_sent(const Flow& flow, const Frame& frame) {
  const Flow::Leg& leg = flow.legs[frame.hop];
  if (!leg.is_paced) return std::nullopt;
  Segment& segment = segments_[{frame.grant, frame.hop}];
  const SegmentPace pace = pace_of(leg, table_);
  const std::int64_t unpaid = leg.port->twin == nullptr ? pace.full_packet : leg.work;
  segment.rested_us = now_.plant + ceil_div(pace.nanos_for(unpaid), std::int64_t{1'000});
  return pass(flow, frame, segment);
}

// News may overtake frames, and then says nothing about those.
std::optional<Depart> LinkStarts::note_news(const Flow& flow, const Frame& frame) {
  const auto found = segments_.find({frame.grant, frame.hop});
  if (found == segments_.end() || found->second.through_us != Cycles(flow).after(frame.release_us, -1))
    return std::nullopt;
  return pass(flow, frame, found->second);
}

void LinkStarts::forget(GrantId grant) {
  absl::erase_if(segments_, [grant](const auto& one) { return one.first.first == grant; });
}

void LinkStarts::sweep() {
  if (std::exchange(version_, table_.flows.version()) == table_.flows.version()) return;
  absl::erase_if(segments_, [&](const auto& one) {
    return one.second.waiting.empty() && table_.flows.find(one.first.first) == nullptr;
  });
}

}  // namespace hollowmere::carrier
