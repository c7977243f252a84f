#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/clocks.h"
#include "delivery/store.h"
#include "feed/flood_gauge.h"
#include "ledger/command_log.h"
#include "ledger/ledger.h"
#include "protocol/management.h"

namespace hollowmere::feed {

// The shell numbers the agents' connections, and never uses a number twice.
using SessionId = std::uint64_t;

// The agents' connections to this controller. It passes on what they say, and feeds each subscriber its own part of
// the ledger, in revision order.
class Feed {
 public:
  struct Listeners {
    std::function<protocol::Ack(std::uint64_t boot, const protocol::Heartbeat&)> heartbeat;
    std::function<void(std::uint64_t boot, const std::vector<NodeIndex>& named, protocol::Tallies)> tallies;
  };
  struct Output {
    std::vector<std::pair<SessionId, std::string>> frames;
    std::vector<SessionId> close;  // after their last frames
  };

  // `least_hold` lets a small plant's agents be fed as in a flood.
  Feed(ledger::CommandLog& log, const delivery::Store& counts, Listeners listeners, Duration least_hold)
      : log_(log), counts_(counts), listeners_(std::move(listeners)), least_hold_(least_hold) {}

  // A session begins with its first frame. One that makes no sense is closed.
  void on_frame(SessionId id, std::string_view bytes);
  void on_closed(SessionId id);

  void on_change(const ledger::Change& change, HostTime now);
  void on_registered(const std::vector<NodeIndex>& nodes);
  // The plant has changed, or a snapshot has skipped revisions: every subscriber gets a new table.
  void start_over(const ledger::Tables& tables);
  // Query 0 goes only to agents that have devices.
  void ask_tallies(const protocol::AskTallies& ask);

  // Proposes agents' addresses and starts, and makes tables. Call it only while the controller serves.
  void work(const ledger::Ledger& ledger, HostTime now, PlantTime plant_now);
  [[nodiscard]] Output take_output(HostTime now);
  // When there is something to do that no event will announce.
  [[nodiscard]] HostTime next_work() const;

  [[nodiscard]] std::size_t subscribers() const { return subscribers_; }

 private:
  struct Session {
    SessionId id = 0;
    protocol::Hello hello;
    std::vector<NodeIndex> named;   // those of the Hello that the plant has, ascending
    std::vector<NodeIndex> hosted;  // and their devices
    std::optional<protocol::Subscribe> subscription;
    bool confirmed = false;  // this ledger has all that was committed before the subscription, and its address
    bool fed = false;        // it has its table, and gets every change
    bool slice_is_old = false;
    bool unsent = false;  // it is listed for the next output
    std::optional<HostTime> held_until;
    std::string out;

    [[nodiscard]] bool is_registered(const ledger::Tables& tables) const;
  };
  struct Start {
    SessionId session = 0;
    protocol::Started started;
  };

  void greet(SessionId id, protocol::Hello hello);
  void look_up_nodes(Session& session) const;
  void hear(Session& session, protocol::Heartbeat heartbeat);
  void subscribe(Session& session, const protocol::Subscribe& subscription);
  // Null if it has closed or subscribed afresh.
  Session* find_subscriber(SessionId id, std::uint64_t number);
  void admit(Session& session, const ledger::Tables& tables);
  void propose_start(const ledger::Ledger& ledger, Start start, PlantTime now);
  void join(const ledger::Ledger& ledger, HostTime now, PlantTime plant_now);
  [[nodiscard]] bool has_devices(const Session& session) const;
  void stop_feeding(Session& session);
  void reject(SessionId id, std::string why);
  void close(SessionId id);

  // What is added goes with the next output.
  std::string& outgoing(Session& session);
  void tell(Session& session, const protocol::ToAgent& message);
  template <class Make>
  void tell_hosts(std::span<const NodeIndex> nodes, Make make, std::optional<Duration> hold, HostTime now);
  void release(Session& session);

  ledger::CommandLog& log_;
  const delivery::Store& counts_;
  Listeners listeners_;
  Duration least_hold_;
  PlantPtr plant_;
  std::map<SessionId, Session> sessions_;
  std::vector<Session*> owners_;  // by node
  std::size_t subscribers_ = 0;
  std::vector<Start> starts_;
  std::vector<std::pair<SessionId, std::uint64_t>> admitting_;  // with the number of the subscription
  std::vector<SessionId> joining_;
  std::vector<SessionId> unsent_;
  std::deque<std::pair<HostTime, SessionId>> held_;  // some may have been released since
  std::vector<SessionId> old_slices_;
  HostTime next_join_ = kLongAgo;
  FloodGauge flood_;
  Output out_;
  std::string message_;  // kept for its memory
};

}  // namespace hollowmere::feed
