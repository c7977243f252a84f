#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "controller/flood_gauge.h"
#include "controller/proposer.h"
#include "delivery/store.h"

namespace hollowmere::controller {

// The agents that are connected to this controller: it feeds each its own part of the ledger, in revision order.
class AgentHub {
 public:
  struct Listeners {
    std::function<void(const Report&)> pulse;
    std::function<void(const Report&, protocol::Tallies)> tallies;
    std::function<std::size_t()> fair_share;  // the most agents that this controller should serve
    std::function<bool()> is_cut_off;
  };

  AgentHub(Core& core, Proposer& proposer, const delivery::Store& counts, Listeners listeners)
      : core_(core), proposer_(proposer), counts_(counts), listeners_(std::move(listeners)) {}

  void on_frame(SessionId id, std::string_view bytes);
  void on_closed(SessionId id);
  // Those that sources have reported since the last call.
  void propose_starts();

  // Changes are passed on in waves. `feed` must follow before any other event.
  void on_change(ledger::Change change);
  void feed();
  void on_registered(const std::vector<NodeIndex>& nodes);
  // The plant has changed, or a snapshot has skipped revisions: everyone gets a new table.
  void start_over();
  // Query 0 goes only to agents that have devices.
  void ask_tallies(const protocol::AskTallies& ask);

  // Drops silent agents, and sends away those that another controller would serve better.
  void tend();
  void flush();
  [[nodiscard]] Micros next_flush() const { return held_.empty() ? kNever : held_.front().first; }
  void dismiss_all();
  [[nodiscard]] bool is_joining() const { return !joining_.empty(); }

  [[nodiscard]] std::vector<Report> reports() const;
  [[nodiscard]] std::size_t size() const { return sessions_.size(); }

 private:
  struct Session {
    SessionId id = 0;
    Report report;
    std::vector<NodeIndex> hosted;  // empty until it has its table
    bool insists = false;
    bool unwelcome = false;    // it is sent away once its first frame has been heard
    bool is_newborn = false;   // it has never had a table
    bool lacks_nodes = false;  // it named some that the plant did not have
    bool has_pulsed = false;
    bool slice_is_old = false;
    Micros heard = 0;
    bool unsent = false;         // it is listed for the next flush
    Micros held_until = kNever;  // or for this one
    std::string out;
  };

  void greet(SessionId id, const protocol::Hello& hello);
  [[nodiscard]] std::vector<NodeIndex> homes_named(const protocol::Hello& hello) const;
  [[nodiscard]] bool has_devices(const Session& session) const;
  void hear(Session& session, protocol::Pulse pulse);
  void propose_start(SessionId id, protocol::Started started);
  void pass_on(const ledger::Change& change);
  void join();
  void dismiss(SessionId id, const protocol::ToAgent& farewell);
  void disown(Session& session);
  // What is added goes with the next flush.
  std::string& outgoing(Session& session);
  void tell(Session& session, const protocol::ToAgent& message);
  template <class Make>
  void tell_hosts(std::span<const NodeIndex> nodes, Make make, Micros hold);
  void release(Session& session);

  Core& core_;
  Proposer& proposer_;
  const delivery::Store& counts_;
  Listeners listeners_;
  std::map<SessionId, Session> sessions_;
  std::vector<Session*> owners_;  // by node
  std::size_t owned_ = 0;
  std::vector<std::pair<SessionId, protocol::Started>> starts_;
  std::vector<ledger::Change> changes_;
  std::vector<SessionId> joining_;
  std::vector<SessionId> unsent_;
  std::deque<std::pair<Micros, SessionId>> held_;  // some may have been flushed since
  std::vector<SessionId> old_slices_;
  std::set<std::uint64_t> sent_away_;  // boot numbers, since the leader last changed
  Micros next_join_ = 0;
  FloodGauge flood_;
  std::string message_;  // kept for its memory
};

}  // namespace hollowmere::controller
