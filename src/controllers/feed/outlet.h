#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/node_hash_map.h>

#include <deque>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "base/clocks.h"
#include "feed/contacts.h"
#include "feed/flood_gauge.h"
#include "feed/welcome.h"
#include "ledger/ledger.h"
#include "protocol/standing_answer.h"

namespace hollowmere::feed {

// What the feed tells its outlets.
namespace order {
struct Tell {
  SessionId session = 0;
  std::string messages;
  bool overtakes = false;  // it has nothing to do with the table, so it waits for no Briefing
};
// From here on it gets the changes that concern these nodes.
struct Attach {
  SessionId session = 0;
  std::vector<NodeIndex> nodes;
};
struct Detach {
  SessionId session = 0;
};
// It is detached already.
struct Close {
  SessionId session = 0;
};
struct SetContacts {
  std::vector<protocol::Contact> contacts;
};
// Every session is detached already, or has been told of none.
struct ForgetContacts {};
}  // namespace order

// A Place is filled by a later Briefing. The shell should take each Welcome out, and have another thread turn it into
// those, in order. An outlet that gets one does that by itself.
using Order =
    std::variant<ledger::StatusChange, order::Tell, order::Attach, order::Detach, order::Close, PlantPtr,
                 order::SetContacts, order::ForgetContacts, Place, WelcomePtr, BriefingPtr, protocol::StandingAnswer>;
using Orders = std::vector<Order>;

std::vector<WelcomePtr> take_welcomes(Orders& orders);

// Turns the ledger's changes into each subscriber's messages, and decides when they leave. It reads no ledger and gives
// the feed no answer, so it can run on the thread that has the sockets.
class Outlet {
 public:
  struct Output {
    std::vector<std::pair<SessionId, std::string>> frames;  // in order, or the session must be closed
    std::vector<SessionId> close;                           // after their last frames
  };

  // Several outlets can share the sessions. Each takes all orders. `least_hold` lets a small plant's agents be fed as
  // in a flood.
  explicit Outlet(std::function<bool(SessionId)> serves = {}, Duration least_hold = {})
      : serves_(std::move(serves)), least_hold_(least_hold) {}

  void take(std::span<const Order> orders, HostTime now);
  // Answers a heartbeat of that time: at once, or else with the controller's next standing answer. So the agent has
  // first had the news that the controller had when it gave that.
  void answer(SessionId id, Micros local_us, HostTime now);
  // The controller has no use for the exact moment of a heartbeat.
  [[nodiscard]] bool lets_beats_wait(HostTime now) const { return !answer_.takes_votes && now < answer_.until; }
  // What the SlewMeter reads that the last standing answer went by.
  void set_slew(Micros slew_us) { slew_us_ = slew_us; }
  [[nodiscard]] Output take_output(HostTime now);
  // When news that is held back must leave.
  [[nodiscard]] HostTime next_due() const { return held_.empty() ? host_time(kNever) : held_.front().first; }

 private:
  struct Session {
    SessionId id = 0;
    std::vector<NodeIndex> nodes;  // while it is attached
    bool unsent = false;           // it is listed for the next output
    std::optional<HostTime> held_until;
    std::string out;
    // The numbers of the places that are not filled yet, each with the messages that follow it.
    std::vector<std::pair<std::uint64_t, std::string>> waiting;
    protocol::Bookmark bookmark;  // that holds once nothing is waiting
    bool owes_bookmark = false;

    std::string& end_of_line() { return waiting.empty() ? out : waiting.back().second; }
  };

  // Null if another outlet serves it.
  Session* find(SessionId id);
  void attach(const order::Attach& attach);
  void detach(SessionId id);
  void close(SessionId id);
  void tell(const order::Tell& tell);
  void renew(const protocol::StandingAnswer& answer);
  // False if the standing answer has run out.
  bool try_to_answer(SessionId id, const protocol::StandingAnswer::Question& question);
  void fill(const Briefing& briefing);
  void set_contacts(const order::SetContacts& order);
  // Gives the two ends of each segment each other's address.
  void introduce_ends(const Grant& grant);
  void on_change(const ledger::StatusChange& change, HostTime now);
  void tell_duties(const Chain& before, const Chain& after, Duration hold, HostTime now);
  template <class Make>
  void tell_hosts(std::span<const NodeIndex> nodes, Make make, std::optional<Duration> hold, HostTime now);
  // What is added goes with the next output.
  std::string& outgoing(Session& session);
  void release(Session& session);

  std::function<bool(SessionId)> serves_;
  Duration least_hold_;
  PlantPtr plant_;
  absl::node_hash_map<SessionId, Session> sessions_;
  std::vector<Session*> owners_;  // by node
  std::size_t subscribers_ = 0;   // of all outlets
  std::vector<SessionId> unsent_;
  std::deque<std::pair<HostTime, SessionId>> held_;  // some may have been released since
  Revision revision_ = 0;                            // of the change that is being told
  protocol::StandingAnswer answer_;
  absl::btree_map<SessionId, protocol::StandingAnswer::Question> unanswered_;
  Micros slew_us_ = 0;
  FloodGauge flood_;
  Contacts contacts_;
  Output out_;
  std::string message_;  // kept for its memory
};

}  // namespace hollowmere::feed
