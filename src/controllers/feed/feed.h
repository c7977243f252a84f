#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/clocks.h"
#include "delivery/store.h"
#include "feed/intake.h"
#include "feed/outlet.h"
#include "feed/returning_agents.h"
#include "feed/testimony_relay.h"
#include "feed/vacating.h"
#include "health/evidence.h"
#include "ledger/command_log.h"
#include "ledger/ledger.h"
#include "protocol/management.h"

namespace hollowmere::feed {

// The agents' connections to this controller. It passes on what they say, and feeds each subscriber its own part of
// the ledger, in revision order, through outlets.
class Feed {
 public:
  struct Listeners {
    std::function<void(std::uint64_t boot, const protocol::Heartbeat&)> heartbeat;
    std::function<void(std::uint64_t boot, const std::vector<NodeIndex>& named, protocol::Tallies)> tallies;
    // Whether its path may have failed, though the ledger does not say so yet.
    std::function<bool(const Grant&)> doubts;
    // The last word of another agent that is registered for the node, unless its lease has run out.
    std::function<std::optional<PlantTime>(NodeIndex, const protocol::Hello&)> rival = [](NodeIndex, const auto&) {
      return std::optional<PlantTime>();
    };
    std::function<void(std::string node_and_address)> second_agent;
    std::function<void(const std::string& address, protocol::Misses)> misses = [](const auto&, const auto&) {};
    std::function<void(const protocol::Hello&)> before_heartbeat = [](const auto&) {};
    std::function<void(const protocol::Relayed&)> relayed = [](const auto&) {};
    // When a neighbour last heard the node's agent (health/last_heard.h).
    std::function<PlantTime(NodeIndex)> last_heard = [](NodeIndex) { return plant_time(-kNever); };
    // A Beat that repeats what `heartbeat` has last been given. If this returns false, that gets it all again.
    std::function<bool(const health::Repeat&)> repeat = [](const auto&) { return false; };
  };
  Feed(ledger::CommandLog& log, const delivery::Store& counts, Listeners listeners)
      : log_(log), counts_(counts), listeners_(std::move(listeners)) {}

  // A session begins with its first frame. One that makes no sense is closed. `key` is what its connection has proven.
  void on_frame(SessionId id, std::string_view bytes, ledger::ShortKey key = 0);
  // The same for what an Intake has collected. Only there are heartbeats answered.
  void on_arrival(const Arrival& arrival);

  void set_cluster(std::uint64_t cluster) {
    cluster_ = cluster;
    repeats_.clear();
  }
  void on_change(ledger::StatusChange change);
  void on_registered(const std::vector<NodeIndex>& nodes);
  void on_revoked(const ledger::Tables& tables, ledger::ShortKey key);
  // A snapshot has skipped revisions: every subscriber gets a new table.
  void start_over(const ledger::Tables& tables) {
    testimonies_.start_over();
    follow_plant(tables, true);
  }
  // Those whose slice has changed get the new one, and those who have other nodes now get a new table too.
  // A change that only adds leaves alone all that it does not concern.
  void on_new_plant(const ledger::Tables& tables, const PlantChange* change = nullptr);
  // Query 0 goes only to agents that have devices. Neither it nor a repeat goes to one that still owes an answer.
  void ask_tallies(const protocol::AskTallies& ask, const delivery::Awaited& awaited = {});
  // Asks each registered agent that is connected here, whichever controller feeds it. Returns their addresses.
  std::vector<std::string> ask_misses(const protocol::AskMisses& ask, const ledger::Tables& tables);

  // Proposes agents' addresses and reports, and orders tables. Call it only while the controller serves.
  void work(ledger::Ledger& ledger, HostTime now, PlantTime plant_now);
  [[nodiscard]] Orders take_orders() { return std::exchange(orders_, {}); }
  // When there is something to do that no event will announce.
  [[nodiscard]] HostTime next_work() const { return joining_.empty() ? host_time(kNever) : next_join_; }

  // The latest from each agent that has measured anything, and has not been replaced by another.
  [[nodiscard]] std::vector<protocol::TimingsPtr> timings(const ledger::Tables& tables) const;
  // Those whose agents may not support that feature version: they say so, or they are unheard. A failed node is left
  // out once its agent `is_gone`, since nodes also fail with their links.
  [[nodiscard]] std::vector<NodeIndex> nodes_below(std::uint32_t version, const ledger::Tables& tables,
                                                   const std::function<bool(NodeIndex)>& is_gone) const;
  [[nodiscard]] std::size_t subscribers() const { return subscribers_; }
  [[nodiscard]] std::optional<std::size_t> awaited_agents() const { return returning_.awaited(); }

 private:
  struct Session {
    SessionId id = 0;
    protocol::Hello hello;
    ledger::ShortKey key = 0;
    std::vector<NodeIndex> named;   // those of the Hello that the plant has, ascending
    std::vector<NodeIndex> hosted;  // and their devices
    std::optional<protocol::Subscribe> subscription;
    bool confirmed = false;  // this ledger has all that was committed before the subscription, and its address
    bool fed = false;        // it has its table, and gets every change
    bool owes_tallies = false;
    bool follows_restore = false;  // it has taken a node's address from a backup's, and has had no Welcome since
    std::optional<Place> place_for_slice;  // that has yet to be ordered
    std::optional<PlantTime> waits_since;  // for a rival to fall silent
    protocol::TimingsPtr timings;
    protocol::Heartbeat word;                     // the last that it has sent in full
    std::optional<protocol::Heartbeat> own_word;  // the part of that which it may say, once that has been worked out
    bool was_asked_for_misses = false;  // so its address is registered, and is not merely another's that it claims

    [[nodiscard]] bool is_registered(const ledger::Tables& tables) const;
  };
  struct Start {
    SessionId session = 0;
    protocol::Started started;
  };

  // The reports so far of a grant whose sources are in several agents.
  struct PartialStart {
    PlantTime began;
    std::map<NodeIndex, protocol::Started> by_source;
  };

  void greet(SessionId id, protocol::Hello hello, ledger::ShortKey key);
  void reject_if_old(const Session& session);
  void on_hang_up(SessionId id);
  void take_word(Session& session, protocol::Heartbeat heartbeat);
  void hear(Session& session, const protocol::Beat& beat);
  void keep(Session& session, protocol::Timings timings) const;
  void answer(const Session& session, protocol::HostCheck check);
  void subscribe(Session& session, const protocol::Subscribe& subscription);
  // Null if it has closed or subscribed afresh.
  Session* find_subscriber(SessionId id, std::uint64_t number);
  void admit(Session& session, const ledger::Tables& tables, PlantTime now);
  // A renewed certificate takes the place of the old one, which can then be revoked without harm.
  void register_key(const Session& session, const ledger::Tables& tables);
  // Whether the session must wait for another agent of one of its nodes, or has been rejected for it.
  bool yields(Session& session, const ledger::Tables& tables, PlantTime now);
  // Its clock, its grants and its counts are another cluster's.
  [[nodiscard]] bool is_foreign(const Session& session) const;
  // Another process has counted its sinks' cycles, which it has itself taken for lost.
  [[nodiscard]] bool was_replaced(const Session& session, const ledger::Tables& tables) const;
  // Agents repeat their reports until the ledger has them, so a slow log would get each many times. `subject` is the
  // same for all repeats.
  void propose_once(std::uint64_t subject, ledger::Command command);
  void propose_start(const ledger::Ledger& ledger, Start start, PlantTime now);
  void propose(const ledger::Ledger& ledger, const Session& session, protocol::Confirmed report);
  void propose(const ledger::Ledger& ledger, const Session& session, protocol::Checked report);
  // Asks the unconfirmed sources of the chains that have not changed since then.
  void ask_for_confirmations(const ledger::Ledger& ledger, PlantTime unchanged_since);
  // Whether all of the grant's sources have reported, and it is for this controller to tell. It then has the latest.
  bool is_common(const Grant& grant, Start& start, PlantTime now);
  // Between registered agents that are connected here, whichever controller feeds them.
  void pass_on_testimonies(const ledger::Ledger& ledger, HostTime now);
  void count_returning_agents(const ledger::Tables& tables, HostTime now);
  void follow_plant(const ledger::Tables& tables, bool renews_tables,
                    const std::vector<NodeIndex>* concerned = nullptr);
  // The subscribers that are waiting for a table, and get every change from now on.
  std::vector<SessionId> attach_joiners(const ledger::Tables& tables);
  void order_tables(ledger::Ledger& ledger, HostTime now, PlantTime plant_now);
  void renew_slice(Session& session);
  void order_slices(ledger::Ledger& ledger);
  Place keep_place(const Session& session);
  [[nodiscard]] bool has_devices(const Session& session) const;
  void stop_feeding(Session& session);
  void reject(SessionId id, std::string why, bool starts_afresh = false);
  void close(SessionId id);

  void tell(const Session& session, const protocol::ToAgent& message, bool overtakes = false);

  ledger::CommandLog& log_;
  const delivery::Store& counts_;
  Listeners listeners_;
  PlantPtr plant_;
  std::uint64_t cluster_ = 0;
  std::uint32_t feature_version_ = 0;  // the cluster's
  std::uint64_t epoch_ = 0;            // with these two, `plant_` is at least that ledger's
  Revision revision_ = 0;
  std::map<SessionId, Session> sessions_;
  // The first node and the digest of each session's `own_word`, once that has been passed on. They are quick to reach.
  absl::flat_hash_map<SessionId, std::pair<NodeIndex, std::uint64_t>> repeats_;
  std::vector<Session*> owners_;  // by node
  std::vector<bool> may_count_;   // by node: it is a device, or a host of one, so a sink may count its cycles there
  std::map<NodeIndex, PlantTime> last_words_;  // when a node's agent had last spoken, as it hung up here
  std::size_t subscribers_ = 0;
  std::vector<Start> starts_;
  absl::flat_hash_set<std::uint64_t> proposed_;  // the subjects of the reports that are on their way through the log
  std::map<GrantId, PartialStart> partial_starts_;
  std::vector<std::pair<SessionId, std::variant<protocol::Confirmed, protocol::Checked>>> reports_;
  std::vector<std::pair<SessionId, std::uint64_t>> admitting_;  // with the number of the subscription
  TestimonyRelay testimonies_;
  std::vector<SessionId> joining_;
  std::vector<SessionId> old_slices_;
  std::vector<NodeIndex> old_contacts_;  // the outlets may have an outdated address for these
  std::uint64_t places_ = 0;
  std::weak_ptr<const Welcome> making_tables_;  // lasts until they are made
  HostTime next_join_ = kLongAgo;
  HostTime next_ask_ = kLongAgo;  // for confirmations
  ReturningAgents returning_;
  HostTime next_count_ = kLongAgo;  // of those
  Vacating vacating_;
  Orders orders_;
};

}  // namespace hollowmere::feed
