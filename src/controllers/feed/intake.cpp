#include "feed/intake.h"

#include <absl/container/inlined_vector.h>
#include <algorithm>
#include <utility>

#include "model/timers.h"

namespace hollowmere::feed {
namespace {

// Of all sessions of one intake.
constexpr std::size_t kMostUnreadBytes = 128 << 20;

// One heartbeat, or the other messages up to the next.
struct Piece {
  std::string_view bytes;
  protocol::InputLoad load;
  std::optional<protocol::ToController> heartbeat;
};

}  // namespace

Intake::Account Intake::Accounts::of(SessionId session) const {
  const auto found = by_session.find(session);
  return found != by_session.end() ? found->second : Account();
}

// Only those that have more than their share waiting pay for a flood.
bool Intake::floods(SessionId session, std::size_t more_bytes) const {
  const Account waiting = waiting_.of(session);
  const Account being_read = being_read_.of(session);
  const bool is_over_its_share = (waiting.bytes + being_read.bytes + more_bytes) * keys_.size() >= kMostUnreadBytes;
  const protocol::InputLoad load{waiting.load.bytes + being_read.load.bytes,
                                 waiting.load.paced + being_read.load.paced};
  return (waiting_.bytes + being_read_.bytes > kMostUnreadBytes && is_over_its_share) || load.is_excessive();
}

bool Intake::take(SessionId session, std::string_view bytes, Admits admits, Outlet& outlet, HostTime now) {
  absl::InlinedVector<Piece, 2> pieces;
  protocol::InputLoad before;
  for (protocol::AgentFrame frame(bytes); frame.next(); before = frame.load()) {
    if (frame.is_hello() && !admits(std::get<protocol::Hello>(frame.message()))) return false;
    if (pieces.empty() || pieces.back().heartbeat || frame.is_heartbeat()) pieces.push_back({frame.bytes()});
    Piece& piece = pieces.back();
    piece.bytes = {piece.bytes.begin(), frame.bytes().end()};
    piece.load.bytes += frame.load().bytes - before.bytes;
    piece.load.paced += frame.load().paced - before.paced;
    if (frame.is_heartbeat()) piece.heartbeat = frame.message();
  }
  if (floods(session, bytes.size())) return false;
  for (Piece& piece : pieces) {
    if (piece.heartbeat) {
      overwrite(session, std::move(*piece.heartbeat), piece.load.bytes, outlet, now);
    } else {
      pass_on(session, piece.bytes, piece.load);
    }
  }
  return true;
}

void Intake::pass_on(SessionId session, std::string_view messages, const protocol::InputLoad& load) {
  Account& account = waiting_.by_session[session];
  account.bytes += messages.size();
  account.load.bytes += load.bytes;
  account.load.paced += load.paced;
  waiting_.bytes += messages.size();
  arrivals_.push_back({session, std::string(messages), keys_.at(session)});
  due_ = kLongAgo;
}

// The slot keeps its place, so a heartbeat may be read before a message that was sent ahead of it, but never after one
// that followed it.
void Intake::overwrite(SessionId session, protocol::ToController heartbeat, std::size_t bytes, Outlet& outlet,
                       HostTime now) {
  Account& account = waiting_.by_session[session];
  if (!account.slot) {
    account.slot = arrivals_.size();
    arrivals_.push_back({session, std::string()});
  }
  Arrival& slot = arrivals_[*account.slot];
  const bool wanted_ack = slot.beat && slot.beat->wants_ack;
  if (auto* word = std::get_if<protocol::Heartbeat>(&heartbeat)) {
    slot.beat = {word->local_us, word->plant_us, word->wants_ack};
    slot.heartbeat = std::make_shared<protocol::Heartbeat>(std::move(*word));
    account.bytes = account.bytes - account.slot_bytes + bytes;
    waiting_.bytes = waiting_.bytes - std::exchange(account.slot_bytes, bytes) + bytes;
  } else {
    slot.beat = std::get<protocol::Beat>(heartbeat);
  }
  if (slot.beat->wants_ack) outlet.answer(session, slot.beat->local_us, now);
  slot.beat->wants_ack |= wanted_ack;
  due_ = std::min(due_, !slot.heartbeat && outlet.lets_beats_wait(now) ? now + timers::kTick : kLongAgo);
}

void Intake::close(SessionId session) {
  if (keys_.erase(session) == 0) return;
  arrivals_.push_back({session, std::nullopt});
  due_ = kLongAgo;
}

std::vector<Arrival> Intake::collect() {
  being_read_ = std::exchange(waiting_, {});
  due_ = host_time(kNever);
  return std::exchange(arrivals_, {});
}

}  // namespace hollowmere::feed
