#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "agent/agent.h"
#include "agent/promptness.h"
#include "base/clocks.h"

namespace hollowmere::agent {

// Keeps a connection to every controller, and subscribes to the one with the best offer. That one tells
// the others of its heartbeats, so they get only news from it, and heartbeats while it looks for another. A heartbeat
// that says nothing new is sent as a Beat.
//
// A controller's silence is counted in heartbeats sent, so a stall of this process is not held against it.
class Session {
 public:
  explicit Session(const Settings& settings);

  // Whether it has had a Table from the controller that it subscribes to, and so follows the ledger.
  [[nodiscard]] bool current() const { return stage_ == Stage::current; }
  // Some controller has answered on its present connection.
  [[nodiscard]] bool is_heard() const;
  // Its controller answers, and has a current ledger.
  [[nodiscard]] bool is_served() const { return served_ && !cut_; }
  // That controller has also answered its last heartbeat.
  [[nodiscard]] bool is_answered() const { return is_served() && own_ && !lines_[*own_].promptness.owes_answer(); }
  // When it turned to that controller, whose Welcome cannot be older.
  [[nodiscard]] HostTime chosen_at() const { return chosen_at_; }
  // Of the plant time that it goes by (protocol::Clock).
  [[nodiscard]] std::uint64_t era() const { return era_; }
  // It is changing controller.
  [[nodiscard]] bool expects_table() const { return leaving_ || (had_table_ && served_ && !current()); }
  // It has lost all controllers, and stands in line at one. So do all agents on its host, which will then be busy.
  [[nodiscard]] bool expects_crowd(HostTime now) const;
  [[nodiscard]] std::uint8_t rank_of(std::uint32_t controller) const;

  // Every message from a controller comes here first. Returns whether the agent should act on it, which leaves out
  // all but a rejection, a testimony and a question about misses from the other controllers. Throws DecodeError if it
  // is out of order.
  bool accept(std::uint32_t controller, const protocol::ToAgent& message, HostTime now);
  // The connection has closed, or must.
  void failed(std::uint32_t controller, HostTime now);
  // The controller's host has taken in all that was sent. So the connection works, even if the process is paused.
  void confirm(std::uint32_t controller) { lines_[controller].unconfirmed = 0; }
  // A long message is coming in, and the controller's answers wait behind it.
  void note_progress(std::uint32_t controller) { lines_[controller].missed = lines_[controller].unconfirmed = 0; }
  // Asks for the whole table again, without a bookmark, and acts on nothing that is already on its way.
  void renew();
  [[nodiscard]] const std::optional<protocol::Bookmark>& bookmark() const { return bookmark_; }
  // While it is cut, nothing passes either way.
  void set_cut(bool cut);

  // Only to the controller that gave it its table.
  void send(const protocol::ToController& message);
  // The same at the first try. Later ones go to the other controllers in turn.
  void send_in_turn(const protocol::ToController& message, std::uint32_t earlier_tries);
  void send_to(std::uint32_t controller, const protocol::ToController& message) { tell(controller, message); }
  // To its own controller, even if that has yet to give it a table.
  void relay(std::vector<protocol::RelayedReport> reports);
  void send_to_all(const protocol::ToController& message);
  // Whether a controller has answered for the first time since the last call. It has missed what was sent to all.
  bool take_newcomer() { return std::exchange(has_newcomer_, false); }
  [[nodiscard]] bool heartbeat_due(HostTime now) const { return now >= std::min(next_beat_, next_poll()); }
  // Something has changed, so the next heartbeat is due at once and goes to all.
  void note_news() { next_news_ = kLongAgo; }
  // Sends a heartbeat. Call it when one is due.
  void report(protocol::LinkReports links, HostTime now, std::optional<PlantTime> plant_now);
  // Call it at least at each tick, and at `next_poll`.
  void poll(HostTime now, Output& output);
  [[nodiscard]] HostTime next_poll() const { return asks_now_ ? kLongAgo : next_news_; }

 private:
  enum class Stage : std::uint8_t { subscribed, welcomed, current };

  struct Line {
    bool open = false;
    bool connected = false;               // as far as the shell has been told
    std::optional<protocol::Offer> said;  // in its last Ack
    std::uint64_t era = 0;                // in its last Ack with a clock
    int missed = 0;                       // heartbeats since then
    int unconfirmed = 0;                  // those of them that its host may not have got
    int waits_in_vain = 0;                // tries in a row that stood in line for a handshake, and were not let in
    HostTime closed_at = kLongAgo;
    bool has_word = false;  // it has been sent the present `word_` in full
    HostTime opened_at = kLongAgo;
    Promptness promptness;
    std::string outgoing;

    // None, if it has missed more than so many heartbeats.
    [[nodiscard]] protocol::Offer offer(int most_missed) const;
  };

  [[nodiscard]] protocol::Offer own_offer(int most_missed) const;
  // `preferred` says that it comes before its own in this agent's order.
  [[nodiscard]] bool is_worth_asking(const Line& line, bool preferred, HostTime now) const;
  [[nodiscard]] bool shuns(const Line& line, HostTime now) const;
  // When it leaves a controller that serves it, for a better one.
  [[nodiscard]] HostTime rebalances_at() const;
  [[nodiscard]] Duration stretched(Duration duration) const;
  [[nodiscard]] bool gives_head_start(HostTime now) const;
  [[nodiscard]] Duration pause_before_dial(const Line& line) const;
  void dial(HostTime now, Output& output);
  void choose(HostTime now);
  void subscribe(std::uint32_t controller);
  void tell(std::uint32_t controller, const protocol::ToController& message);

  const Settings& settings_;
  std::vector<Line> lines_;                // by controller
  std::vector<std::uint32_t> preference_;  // this agent's own order of the controllers, which spreads the agents
  double stretch_;                         // from 1 to 2
  std::optional<std::uint32_t> own_;       // the controller that it subscribes to
  Stage stage_ = Stage::subscribed;
  std::uint64_t subscriptions_ = 0;
  std::uint64_t cluster_ = 0;
  std::uint64_t era_ = 0;
  std::optional<protocol::Bookmark> bookmark_;
  protocol::Heartbeat word_;  // what its heartbeats say, apart from the fields of a Beat
  bool has_newcomer_ = false;
  bool had_table_ = false;
  bool cut_ = false;
  bool asks_now_ = false;                 // it has lost its controller, and does not wait for the beat
  bool leaving_ = false;                  // it subscribes elsewhere within two ticks
  bool served_ = false;                   // its own controller's offer stood at the last poll
  std::optional<HostTime> outbid_since_;  // another has had a better one since then
  HostTime served_at_ = kLongAgo;
  HostTime chosen_at_ = kLongAgo;
  HostTime next_beat_ = kLongAgo;
  HostTime next_news_ = kLongAgo;  // when a heartbeat is due out of turn
};

}  // namespace hollowmere::agent
