#include "agent/session.h"

#include <xxhash.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/check.h"
#include "base/codec.h"

namespace hollowmere::agent {
namespace {

constexpr Micros kPatience = 3 * protocol::kPulseEvery;
// It keeps the connection while it looks for another. A controller that was only slow then has no crowd to greet again.
constexpr Micros kLongestSilence = kSecond;
// All that a silent controller costs an agent that greets it. One that is well has nearly always answered by then.
constexpr Micros kGreetNextAfter = 100 * kMillisecond;
// By then the leader must take it on, or its nodes would be `unreachable` before it had its table.
constexpr Micros kInsistAfter = 300 * kMillisecond;
// A greeting may have gone to a machine that was off, and would never be answered.
constexpr Micros kGreetAgainAfter = 600 * kMillisecond;
// But the oldest one keeps its place in the queue: the cause may be a crowd, or a very large table.
constexpr Micros kLongestGreeting = 3 * kSecond;
// So much of its own stall counts against its controller. A stall of the whole machine then changes nothing, and a
// starved agent still leaves a dead controller in about the usual time.
constexpr Micros kMostOfAStall = 60 * kMillisecond;
// Quick while an election may be about to end, and then easy on controllers that are starting.
constexpr Micros kQuickRetry = 20 * kMillisecond;
constexpr Micros kSlowRetry = 90 * kMillisecond;
constexpr std::uint64_t kQuickRounds = 5;

std::uint64_t lot_of(const Settings& settings) {
  CHECK(settings.controllers > 0 && !settings.nodes.empty());
  return XXH3_64bits(settings.nodes.front().data(), settings.nodes.front().size());
}

// Agents go round the controllers in different strides, so that those of a lost one spread over all the others.
std::uint32_t stride_of(const Settings& settings) {
  std::uint32_t stride = 1 + lot_of(settings) / settings.controllers % std::max(settings.controllers - 1, 1U);
  while (std::gcd(stride, settings.controllers) != 1) --stride;
  return stride;
}

}  // namespace

Session::Session(const Settings& settings)
    : settings_(settings), lines_(settings.controllers), next_(lot_of(settings) % settings.controllers) {}

void Session::listen(const Moment& now) {
  listened_ += std::min(now.local - std::exchange(listened_local_, now.local), kMostOfAStall);
}

void Session::heard(std::uint32_t controller, const Moment& now) {
  listen(now);
  lines_[controller].heard = listened_;
  if (std::exchange(followed_, controller) == controller) return;
  for (Line& line : lines_) line.open = &line == &lines_[controller];
  next_ = controller;
  if (current()) got_table();
}

void Session::got_table() {
  lines_[*followed_].has_table = had_table_ = true;
  failures_ = 0;
  searching_since_ = kNever;
}

void Session::failed(std::uint32_t controller, const Moment& now) {
  if (!std::exchange(lines_[controller].open, false)) return;
  if (followed_) search_from(after(controller));
  const std::uint64_t rounds = ++failures_ / settings_.controllers;
  const Micros pause = rounds == 0 ? 0 : rounds <= kQuickRounds ? kQuickRetry : kSlowRetry;
  const bool was_due = greet_local_ < now.local;
  greet_local_ = was_due ? now.local + pause : std::min(greet_local_, now.local + pause);
}

void Session::search_from(std::uint32_t controller) {
  followed_.reset();
  next_ = controller;
  greet_local_ = -kNever;
}

void Session::renew() {
  for (Line& line : lines_) line.open = false;
  search_from(next_);
}

void Session::set_cut(bool cut) {
  if (std::exchange(cut_, cut) != cut) renew();
}

void Session::send(const protocol::ToController& message) {
  for (Line& line : lines_) {
    if (line.open && line.has_table) Encoder(line.outgoing).put(message);
  }
}

void Session::report(protocol::Pulse pulse) {
  const bool accuses = !pulse.silences.empty();
  const std::string bytes = encode(protocol::ToController(std::move(pulse)));
  accusation_ = accuses ? bytes : "";
  for (Line& line : lines_) {
    if (line.open && (accuses || line.has_table || (followed_ && had_table_))) line.outgoing += bytes;
  }
}

void Session::give_up_silent(const Moment& now) {
  if (followed_ && listened_ - lines_[*followed_].heard > kPatience) search_from(after(*followed_));
  const auto oldest =
      std::ranges::min_element(lines_, {}, [](const Line& line) { return line.is_greeting() ? line.heard : kNever; });
  for (std::uint32_t controller = 0; controller < lines_.size(); ++controller) {
    const Line& line = lines_[controller];
    const Micros patience = line.has_table ? kLongestSilence : &line == &*oldest ? kLongestGreeting : kGreetAgainAfter;
    if (listened_ - line.heard > patience) failed(controller, now);
  }
}

std::uint32_t Session::after(std::uint32_t controller) const {
  return (controller + stride_of(settings_)) % settings_.controllers;
}

void Session::greet_next(const Moment& now, std::optional<Micros> plant_us, Output& output) {
  while (lines_[next_].open) next_ = after(next_);
  searching_since_ = std::min(searching_since_, listened_);
  // A controller that has yet to answer may only have a crowd to greet, which the leader should be spared.
  const bool all_refuse = failures_ >= lines_.size() && std::ranges::none_of(lines_, &Line::is_greeting);
  const protocol::Hello hello{.nodes = settings_.nodes,
                              .address = settings_.address,
                              .boot = settings_.boot,
                              .insist = all_refuse || listened_ - searching_since_ >= kInsistAfter,
                              .plant_us = plant_us};
  lines_[next_] = {.open = true,
                   .connected = true,
                   .heard = listened_,
                   .outgoing = encode(protocol::ToController(hello)) + accusation_};
  output.connect = std::exchange(next_, after(next_));
  greet_local_ = now.local + kGreetNextAfter;
}

Micros Session::next_poll() const {
  return cut_ || followed_ || std::ranges::all_of(lines_, &Line::open) ? kNever : greet_local_;
}

void Session::poll(const Moment& now, std::optional<Micros> plant_us, Output& output) {
  listen(now);
  if (cut_) return;
  give_up_silent(now);
  for (std::uint32_t controller = 0; controller < lines_.size(); ++controller) {
    Line& line = lines_[controller];
    if (!line.open && std::exchange(line, {}).connected) output.hang_up.push_back(controller);
  }
  if (now.local >= next_poll()) greet_next(now, plant_us, output);
  for (std::uint32_t controller = 0; controller < lines_.size(); ++controller) {
    std::string& outgoing = lines_[controller].outgoing;
    if (!outgoing.empty()) output.to_controllers.emplace_back(controller, std::exchange(outgoing, {}));
  }
}

}  // namespace hollowmere::agent
