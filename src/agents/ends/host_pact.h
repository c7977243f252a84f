#pragma once

// Keeps two hosts from serving one device, whatever is cut. The ledger's stints say whose each instance is, but a host
// may not hear of them. So a device's hosts tell each other what they know, and each keeps two rules:
//
// 1. It serves only while it is sure that it would have heard of a successor. For each other host of the device, that
//    host or a controller must have answered it of late.
// 2. When it learns that instances have been taken from another host, it serves none of them until that host has said
//    that it knows, and where it has stopped. Failing that, it waits until the first rule has silenced that host.
//
// While a chain awaits its repair, a controller's answers no longer count for the first rule. So the wait of the second
// runs beside the search for a place, and not after it.
//
// Both rules count by the hosts' own clocks, from when a question was sent, so no delay can make an answer seem fresh.

#include <deque>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/indexed_map.h"
#include "dataplane/dataplane.h"
#include "frames/instance.h"
#include "model/timers.h"
#include "protocol/hosts.h"

namespace hollowmere {

template <class Hash>
Hash AbslHashValue(Hash hash, const HostedEnd& end) {  // NOLINT(readability-identifier-naming)
  return Hash::combine(std::move(hash), end.device, end.is_source);
}

}  // namespace hollowmere

namespace hollowmere::carrier {

class HostPact {
 public:
  using Key = std::pair<std::string, HostedEnd>;  // a chain, and one of its ends
  using KeyView = std::pair<std::string_view, HostedEnd>;
  using Moment = dataplane::Moment;

  static constexpr Micros kWordEvery = 50 * kMillisecond;
  // Another host's answer holds for so long. One machine may be both that host and this agent's controller.
  static constexpr Micros kPromise = micros(timers::kFailover) + 2 * kWordEvery;
  // A controller's answer holds for so long. A repair waits for this, and for the most that a controller lags.
  static constexpr Micros kLease = 350 * kMillisecond;
  // When two hosts have been apart for so long, the repairs are over, and a lease outlasts a change of controller.
  static constexpr Micros kLongApart = micros(timers::kPromise + timers::kOverdueAfter);
  static constexpr Micros kLongLease = micros(timers::kLease);

  struct Hosts {
    std::vector<NodeIndex> own;  // of this agent
    std::vector<NodeIndex> far;
    bool operator==(const Hosts&) const = default;
  };

  // How far a sink has been told, as far as that is sure.
  struct Told {
    std::optional<protocol::PartsTold> parts;
    std::optional<protocol::CyclesTold> cycles;
    bool operator==(const Told&) const = default;
  };

  explicit HostPact(std::uint64_t boot) : boot_(boot | 1) {}

  // By device.
  void set_hosts(std::map<NodeIndex, Hosts> hosts, const Moment& now);
  // All news that a controller had by then has come.
  void note_informed(Micros at_local) { informed_local_ = std::max(informed_local_, at_local); }

  // A backup has been restored, and its stints come next. Any node may have been a host in the history that is lost.
  void note_restore(const Moment& now) { restored_local_ = now.local; }
  // An end that the news no longer names keeps its stints while its last frames may be told of.
  void set(const protocol::SetStints& news, const Moment& now);
  // Gives this agent the instances from `from_us` until `until_us`, as a later ledger must have done.
  void infer(const Key& key, Micros from_us, Micros until_us, Micros after_us, const Moment& now);
  // Keeps the instances before `until_us` for this agent, if it is the last to pass the end on and its successor has
  // not begun. That one then waits until `after_us`, at least.
  void put_off(const Key& key, Micros until_us, Micros after_us, const Moment& now);
  // Call it when the chain's stints have changed. If this agent has heard so late that it has given a camera turns of
  // the next host, their results come by its own grant, so it keeps its sinks for them. And a later ledger's list knows
  // nothing of what has been put off.
  void keep_sinks(const std::string& chain, const Moment& now);
  // The caller has checked who sent it. Returns the chains whose stints have changed.
  std::vector<std::string> hear(const protocol::HostWord& word, const Moment& now);
  // A stint ends, and its program may yet act on some of its instances until then. With 0 it has none left.
  void note_backlog(const Key& key, Micros until_us);
  // A sink's stint is over, and its program has been told so much. The next host goes on from there.
  void hand_on(const Key& key, const Told& told);
  // Call it whenever the clock has been read.
  void note_time(const Moment& now);
  void on_clock_step(const Moment& now);
  // Adds the words that are due. Call it after each of the calls above, and several times in kWordEvery.
  void speak(const Moment& now, std::vector<protocol::HostWord>& words);

  [[nodiscard]] bool empty() const { return ends_.empty(); }
  [[nodiscard]] std::span<const Stint> stints_of(const Key& key) const;
  // The latest that another host has handed on.
  [[nodiscard]] Told handed_on(const Key& key) const;
  [[nodiscard]] bool is_own(const Stint& stint) const;
  // No other host has a stint of it, or has been ousted.
  [[nodiscard]] bool is_undisputed(const KeyView& key) const;
  // Another host has told of a later ledger than this agent's controller has.
  [[nodiscard]] bool is_ahead_of_controller(const Key& key) const;
  // Whether put_off could still give this agent that instance.
  [[nodiscard]] bool has_passed_on(const Key& key, Micros name_us) const;
  // The first rule, for any chain of the device that awaits no repair, and for one end.
  [[nodiscard]] bool would_have_heard(NodeIndex device, Micros now_local) const {
    return now_local < answered_until(device, informed_local_);
  }
  [[nodiscard]] bool would_have_heard(const KeyView& key, Micros now_local) const {
    return now_local < sure_until(key);
  }
  // When the first rule silences this agent, unless it gets another answer. This and the next are local times.
  [[nodiscard]] Micros sure_until(const KeyView& key) const;
  // Until when the other hosts are sure to wait for this agent's backlog.
  [[nodiscard]] Micros awaited_until(const KeyView& key, const Moment& now) const;
  // The second rule: the instance has to wait.
  [[nodiscard]] bool is_contested(const KeyView& key, Micros name_us, Micros now_local) const;
  // Another host's program may still act on earlier results, so later ones have to wait.
  [[nodiscard]] bool is_behind_backlog(const Key& key, const Moment& now) const;
  // Another host has served that instance or a later one, or may have done so without saying it.
  [[nodiscard]] bool may_be_served_elsewhere(const KeyView& key, const Instance& instance, const Moment& now) const;
  // Whether both rules let this agent serve an instance of its own stint now, and no other host can have served it or
  // a later one. It then counts as served.
  bool serve(const KeyView& key, const Instance& instance, const Moment& now);

 private:
  // A host from which instances have been taken, and which may have gone on with them.
  struct Ousted {
    NodeIndex host = 0;
    Micros from_us = 0;
    Micros stops_local = 0;  // from then on it serves none that it has not told of
    Micros lead_us = 0;      // as in Stint::former_lead_us
  };
  struct Backlog {
    Micros told_local = 0;  // by the far host's clock
    Micros until_us = 0;
    Micros waits_until_us = 0;  // that host, for this agent's backlog, whichever of the later words it has read
  };
  struct End {
    protocol::StintsVersion version;
    Micros kept_until_us = -kNever;  // these two are of the last call of put_off
    Micros kept_after_us = 0;
    Revision own_revision = 0;  // of the last list from a controller
    std::vector<Stint> stints;
    std::vector<Ousted> ousted;
    Instance served;
    Instance served_by_others;
    Micros backlog_until_us = 0;
    std::map<NodeIndex, Backlog> far_backlogs;
    Told told;
    Told told_by_others;
    Micros forget_local = kNever;
    // These two while its chain awaits a repair: since when, as far as this agent is sure, and the last answer that
    // counts.
    Micros awaits_since_local = kNever;
    Micros last_informed_local = kNever;
  };
  struct Untold {
    Key key;
    Micros first_sent_local = kNever;  // every later word has it too
  };
  // Between one node of this agent and another host.
  struct Line {
    std::deque<Untold> untold;
    std::deque<Untold> read;  // by the far host, whose own news of them may still be to come
    std::uint64_t far_boot = 0;
    Micros far_sent_local = 0;                // of its latest word, by its own clock
    Micros heard_local = 0;                   // when any last came, or this line began
    std::optional<Micros> far_promise_local;  // as in this agent's words
    Micros promised_local = 0;                // when that was last renewed, or this line began
    Micros sent_local = -kNever;
    Micros echoed_local = -kNever;    // the latest word of this agent's that it has read
    Micros answered_local = -kNever;  // and the latest that it has answered in full
    bool is_due = false;

    void forget(const Key& key);
  };
  using Pair = std::pair<NodeIndex, NodeIndex>;  // the own node and the far one

  [[nodiscard]] bool is_shared(const KeyView& key, const Pair& pair) const;
  [[nodiscard]] Micros answered_until(NodeIndex device, Micros informed_local) const;
  // From `warned_local` on, the ledger without these stints has only been one that awaits the repair.
  bool adopt(const Key& key, protocol::StintsVersion version, std::vector<Stint> stints, const Moment& now,
             Micros warned_local = kNever);
  void adopt_own(const Key& key, std::vector<Stint> stints, const Moment& now);
  // The stint that follows this agent's last one, if that is the last of all. Otherwise null.
  [[nodiscard]] const Stint* successor_in(const End& end) const;
  [[nodiscard]] Micros restore_settles_local() const;
  [[nodiscard]] static Micros silent_by(const Line& line, Micros decided_local);
  static void tell(Line& line, const Key& key);
  void tell_at_once(const Key& key);
  void tell_all(const Pair& pair, Line& line);
  void take_answer(const protocol::HostWord& word, Line& line, const Moment& now);
  bool take(const protocol::EndNews& news, Line& line, const Moment& now);
  void forget_later(const Key& key, Micros now_local);
  [[nodiscard]] protocol::HostWord word_for(const Pair& pair, Line& line, const Moment& now);

  std::uint64_t boot_;
  std::optional<Micros> began_local_;
  Micros informed_local_ = -kNever;
  Micros restored_local_ = -kNever;
  std::map<NodeIndex, Hosts> hosts_;
  std::map<Pair, Line> lines_;
  IndexedMap<Key, End> ends_;
  std::deque<std::pair<Micros, Key>> to_forget_;
};

}  // namespace hollowmere::carrier
