#include "agent/session.h"

#include <xxhash.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/check.h"
#include "base/codec.h"
#include "model/timers.h"

namespace hollowmere::agent {
namespace {

using protocol::Offer;

// In heartbeats sent since a controller's last answer. With one, that answer is only on its way.
constexpr int kPrompt = 1;
constexpr int kTolerated = timers::kMissedHeartbeats - 1;
constexpr int kDirect = timers::kDirectEvery / timers::kHeartbeatEvery;
constexpr int kGivenUp = timers::kConnectionTimeout / timers::kHeartbeatEvery;
constexpr Duration kHeadStart = timers::kHeartbeatEvery * 6 / 5;
constexpr int kMostDoublings = 2;  // of the pause between two tries

std::uint64_t lot_of(const Settings& settings, std::uint64_t draw) {
  CHECK(!settings.nodes.empty());
  return XXH3_64bits_withSeed(settings.nodes.front().data(), settings.nodes.front().size(), draw);
}

// Instants are kept by the local clock, so each correction of plant time moves them a little.
bool is_same_instant(Micros one_us, Micros other_us) { return std::abs(one_us - other_us) < kMillisecond; }

// A link's measurements change all the time, and are only for people.
bool is_about_the_same(std::int64_t one, std::int64_t other) {
  constexpr std::int64_t kLeastChange = 1'000;  // microseconds, or millionths
  return std::abs(one - other) < std::max(kLeastChange, std::abs(other) / 10);
}

// Whether the same verdicts follow from both.
bool say_the_same(const protocol::Heartbeat& one, const protocol::Heartbeat& other) {
  const auto of_agent = [](const protocol::Heartbeat& word) {
    return std::tie(word.controller, word.cluster, word.era, word.links.nodes, word.links.is_behind,
                    word.links.surprise_us, word.links.relay_key);
  };
  const auto of_link = [](const protocol::LinkReport& report) {
    return std::tuple(report.link, report.witness, report.way, report.state, report.loss_ppm == protocol::kAllLostPpm);
  };
  const auto is_same_link = [&](const protocol::LinkReport& a, const protocol::LinkReport& b) {
    return of_link(a) == of_link(b) && is_same_instant(a.since_us, b.since_us) &&
           is_about_the_same(a.loss_ppm, b.loss_ppm) && is_about_the_same(a.delay_us, b.delay_us) &&
           is_about_the_same(a.offset_us, b.offset_us);
  };
  const auto is_same_program = [](AttachedProgram a, const AttachedProgram& b) {
    return is_same_instant(std::exchange(a.since_us, b.since_us), b.since_us) && a == b;
  };
  return of_agent(one) == of_agent(other) && std::ranges::equal(one.links.reports, other.links.reports, is_same_link) &&
         std::ranges::equal(one.links.programs, other.links.programs, is_same_program);
}

bool may_precede_table(const protocol::ToAgent& message) {
  return std::holds_alternative<protocol::Slice>(message) || std::holds_alternative<protocol::Contact>(message) ||
         std::holds_alternative<protocol::TablePart>(message);
}

}  // namespace

Offer Session::Line::offer(int most_missed) const {
  return missed <= most_missed ? said.value_or(Offer::none) : Offer::none;
}

Session::Session(const Settings& settings)
    : settings_(settings),
      lines_(settings.controllers),
      preference_(settings.controllers),
      stretch_(1 + std::ldexp(static_cast<double>(lot_of(settings, settings.controllers)), -64)) {
  CHECK(settings.controllers > 0);
  std::iota(preference_.begin(), preference_.end(), 0);
  std::ranges::sort(preference_, {}, [&](std::uint32_t controller) { return lot_of(settings, controller); });
}

Offer Session::own_offer(int most_missed) const { return own_ ? lines_[*own_].offer(most_missed) : Offer::none; }

Duration Session::stretched(Duration duration) const {
  return std::chrono::duration_cast<Duration>(duration * stretch_);
}

bool Session::accept(std::uint32_t controller, const protocol::ToAgent& message, HostTime now) {
  Line& line = lines_[controller];
  if (!line.open) return false;
  if (std::holds_alternative<protocol::Rejected>(message) || std::holds_alternative<protocol::AskMisses>(message) ||
      std::holds_alternative<protocol::Testimony>(message))
    return true;
  line.missed = line.unconfirmed = 0;
  if (const auto* ack = std::get_if<protocol::Ack>(&message)) {
    if (ack->offer > Offer::follower) throw DecodeError("an offer is unknown");
    has_newcomer_ |= !line.said;
    line.said = ack->offer;
    line.promptness.note_answer(now);
    if (ack->clock) line.era = ack->clock->era;
    if (ack->clock && controller == own_) era_ = line.era;
    return controller == own_;
  }
  if (controller != own_) return false;
  // If it leaves a frame half read, its table may be for other nodes than the bookmark's digest says.
  if (stage_ != Stage::subscribed && std::holds_alternative<protocol::Slice>(message)) bookmark_.reset();
  if (stage_ == Stage::subscribed) {
    const auto* welcome = std::get_if<protocol::Welcome>(&message);
    if (welcome == nullptr || welcome->number != subscriptions_) return false;
    stage_ = Stage::welcomed;
    era_ = line.era;
    if (welcome->cluster != 0) cluster_ = welcome->cluster;
  } else if (std::holds_alternative<protocol::Table>(message)) {
    stage_ = Stage::current;
    had_table_ = true;
    bookmark_.reset();  // its own may follow in a later frame
  } else if (!current() && !may_precede_table(message)) {
    throw DecodeError("a change came before the table");
  } else if (const auto* bookmark = std::get_if<protocol::Bookmark>(&message)) {
    bookmark_ = *bookmark;
  }
  return true;
}

bool Session::is_heard() const {
  return std::ranges::any_of(lines_, [](const Line& line) { return line.said.has_value(); });
}

bool Session::expects_crowd(HostTime now) const {
  const auto waits = [&](const Line& line) { return line.open && now - line.opened_at > timers::kTick; };
  return had_table_ && !is_heard() && std::ranges::any_of(lines_, waits);
}

void Session::failed(std::uint32_t controller, HostTime now) {
  Line& line = lines_[controller];
  if (!line.open) return;
  // A host that is off, or has no controller running, ends a try sooner.
  const bool has_waited = !line.said && now >= line.opened_at + timers::kConnectionTimeout;
  line = {.connected = line.connected, .waits_in_vain = has_waited ? line.waits_in_vain + 1 : 0, .closed_at = now};
  if (controller != own_) return;
  own_.reset();
  stage_ = Stage::subscribed;
}

void Session::renew() {
  bookmark_.reset();
  if (own_) subscribe(*own_);
}

void Session::set_cut(bool cut) {
  if (std::exchange(cut_, cut) == cut) return;
  for (std::uint32_t controller = 0; controller < lines_.size(); ++controller) failed(controller, kLongAgo);
}

void Session::tell(std::uint32_t controller, const protocol::ToController& message) {
  Encoder(lines_[controller].outgoing).put(message);
}

void Session::send(const protocol::ToController& message) {
  if (current()) tell(*own_, message);
}

void Session::send_in_turn(const protocol::ToController& message, std::uint32_t earlier_tries) {
  if (!current()) return;
  std::vector<std::uint32_t> turns{*own_};
  std::ranges::copy_if(preference_, std::back_inserter(turns),
                       [&](std::uint32_t one) { return one != own_ && lines_[one].open; });
  tell(turns[earlier_tries % turns.size()], message);
}

void Session::relay(std::vector<protocol::RelayedReport> reports) {
  if (own_) tell(*own_, protocol::Relayed{std::move(reports)});
}

void Session::send_to_all(const protocol::ToController& message) {
  for (const std::uint32_t controller : preference_) {
    if (lines_[controller].open && lines_[controller].said) tell(controller, message);
  }
}

void Session::report(protocol::LinkReports links, HostTime now, std::optional<PlantTime> plant_now) {
  if (now >= next_beat_) {
    next_beat_ = now + timers::kHeartbeatEvery - (now - next_beat_) % timers::kHeartbeatEvery;
    for (Line& line : lines_) {
      line.missed += line.said ? 1 : 0;
      line.unconfirmed += line.said ? 1 : 0;
    }
  }
  const bool is_news = now >= next_news_;
  asks_now_ = false;
  next_news_ = plant_now ? now + until_next_verdict(links, *plant_now) : host_time(kNever);
  // News is always sent in full, so that a silence has just the age of its verdict when it is due.
  if (protocol::Heartbeat word{.links = std::move(links), .controller = own_, .cluster = cluster_, .era = era_};
      is_news || !say_the_same(word, word_)) {
    word_ = std::move(word);
    for (Line& line : lines_) line.has_word = false;
  }
  protocol::Beat beat{micros(now), plant_now ? std::optional(micros(*plant_now)) : std::nullopt};
  bool preferred = true;
  for (const std::uint32_t controller : preference_) {
    Line& line = lines_[controller];
    const bool asks = controller == own_ || is_worth_asking(line, preferred, now);
    preferred &= controller != own_;
    // A controller that is paused for long would only wake to a backlog of old words.
    if (!line.open || !(asks || is_news) || line.missed >= kGivenUp) continue;
    if (asks) line.promptness.note_question(now);
    beat.wants_ack = asks;
    beat.apply_to(word_);
    tell(controller, std::exchange(line.has_word, true) ? protocol::ToController(beat) : word_);
  }
}

// When controllers are overloaded, all agents look for another at once. Their questions must not add much to the load.
bool Session::is_worth_asking(const Line& line, bool preferred, HostTime now) const {
  if (line.promptness.owes_answer()) return false;
  if (!line.said || line.missed >= kDirect) return true;
  if (shuns(line, now)) return false;
  const Offer own = own_offer(kPrompt);
  if (own != Offer::none) {
    const bool is_better = line.said == Offer::follower && (preferred || own == Offer::leader);
    return is_better && now + 2 * timers::kHeartbeatEvery >= rebalances_at();
  }
  const bool own_answers = own_ && lines_[*own_].missed <= kPrompt;
  return line.said != Offer::none || !own_answers || line.missed >= timers::kMissedHeartbeats;
}

// An agent that turned to a crowded controller would make it later still, and then its agents would move too.
bool Session::shuns(const Line& line, HostTime now) const {
  return line.promptness.is_crowded() && own_ && now < served_at_ + stretched(timers::kOverdueAfter);
}

HostTime Session::rebalances_at() const {
  return outbid_since_ ? *outbid_since_ + stretched(timers::kRebalanceAfter) : host_time(kNever);
}

void Session::subscribe(std::uint32_t controller) {
  if (own_ && own_ != controller) tell(*own_, protocol::Unsubscribe{});
  own_ = controller;
  stage_ = Stage::subscribed;
  tell(controller, protocol::Subscribe{++subscriptions_, had_table_, bookmark_});
}

void Session::choose(HostTime now) {
  const bool served = own_offer(kTolerated) != Offer::none;
  if (served) served_at_ = now;
  if (std::exchange(served_, served) != served) {
    outbid_since_.reset();
    asks_now_ |= !served;
  }
  const auto offer_of = [&](std::uint32_t controller) {
    const Line& line = lines_[controller];
    if (controller == own_) return line.offer(kTolerated);
    return shuns(line, now) ? Offer::none : line.offer(served && now < rebalances_at() ? kDirect : kPrompt);
  };
  const std::uint32_t best = *std::ranges::max_element(preference_, {}, offer_of);
  leaving_ = false;
  if (best == own_ || offer_of(best) == Offer::none) return outbid_since_.reset();
  if (!outbid_since_) outbid_since_ = now;
  // When the leader has stalled, it is the first to offer service again. The followers' offers come a heartbeat later.
  const Duration for_followers = offer_of(best) == Offer::leader ? timers::kHeartbeatEvery * 3 / 2 : Duration::zero();
  const HostTime due = served ? rebalances_at() : *outbid_since_ + for_followers;
  leaving_ = own_ && now >= due;
  // A keep-alive with the warning leaves first.
  if (now < due + (own_ ? 2 * Duration(settings_.tick_us) : Duration::zero())) return;
  chosen_at_ = now;
  subscribe(best);
}

std::uint8_t Session::rank_of(std::uint32_t controller) const {
  return static_cast<std::uint8_t>(std::ranges::find(preference_, controller) - preference_.begin());
}

// A try at a host that is off or cut off lasts a second. Tries that are spread out find the first to return sooner.
bool Session::gives_head_start(HostTime now) const {
  const auto is_new = [&](const Line& line) { return line.open && now - line.opened_at < kHeadStart; };
  return !is_heard() && std::ranges::any_of(lines_, is_new);
}

// Without a controller it never backs off. A roll call ends once nobody answers, and it would be taken for absent.
Duration Session::pause_before_dial(const Line& line) const {
  if (!served_) return stretched(timers::kHeartbeatEvery / 2);
  return stretched(timers::kRedialAfter * (1 << std::min(line.waits_in_vain, kMostDoublings)));
}

void Session::dial(HostTime now, Output& output) {
  for (const std::uint32_t controller : preference_) {
    Line& line = lines_[controller];
    if (line.unconfirmed >= kGivenUp) failed(controller, kLongAgo);
    if (line.open) continue;
    if (std::exchange(line.connected, false)) output.hang_up.push_back(controller);
    if (now - line.closed_at < pause_before_dial(line) || gives_head_start(now)) continue;
    line = {.open = true, .connected = true, .waits_in_vain = line.waits_in_vain, .opened_at = now};
    output.connect.push_back(controller);
    tell(controller, protocol::Hello{.nodes = settings_.nodes,
                                     .address = settings_.address,
                                     .boot = settings_.boot,
                                     .feature_version = kSupportedFeatureVersion,
                                     .time_mark = settings_.time_mark,
                                     .machine = settings_.machine});
  }
}

void Session::poll(HostTime now, Output& output) {
  if (cut_) return;
  choose(now);
  dial(now, output);
  asks_now_ |= !served_ && !output.connect.empty();
  for (const std::uint32_t controller : preference_) {
    std::string& outgoing = lines_[controller].outgoing;
    if (!outgoing.empty()) output.to_controllers.emplace_back(controller, std::exchange(outgoing, {}));
  }
}

}  // namespace hollowmere::agent
