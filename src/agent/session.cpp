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
constexpr Micros kMostPatience = 3 * kSecond;
// So much of its own stall counts against its controller. A stall of the whole machine then changes nothing, and a
// starved agent still leaves a dead controller in about the usual time.
constexpr Micros kMostOfAStall = 60 * kMillisecond;
// The others refuse agents until they have replaced a silent leader. Going back to it would cost another wait.
constexpr Micros kShunFor = 500 * kMillisecond;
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
    : settings_(settings),
      controller_(lot_of(settings) % settings.controllers),
      shunned_until_(settings.controllers, -kNever) {}

void Session::got_table() {
  state_ = State::current;
  failures_ = 0;
  timeouts_ = 0;
  deserted_ = false;
}

void Session::failed(const Moment& now) {
  if (!open()) return;
  renew();
  const bool has_choice = std::ranges::min(shunned_until_) <= now.local;
  do {
    controller_ = (controller_ + stride_of(settings_)) % settings_.controllers;
    ++failures_;
  } while (has_choice && shunned_until_[controller_] > now.local);
  const std::uint64_t rounds = failures_ / settings_.controllers;
  if (rounds > 0) retry_local_ = now.local + (rounds <= kQuickRounds ? kQuickRetry : kSlowRetry);
}

void Session::renew() {
  state_ = State::idle;
  retry_local_ = -kNever;
  outgoing_.clear();
}

void Session::set_cut(bool cut) {
  if (std::exchange(cut_, cut) != cut) renew();
}

void Session::send(const protocol::ToController& message) {
  if (current()) Encoder(outgoing_).put(message);
}

void Session::report(protocol::Pulse pulse) {
  accusation_.clear();
  if (pulse.silences.empty()) return send(std::move(pulse));
  accusation_ = encode(protocol::ToController(std::move(pulse)));
  if (open()) outgoing_ += accusation_;
}

// When every controller is slow, the cause is load or a very large table, and giving up early would only add to it.
// The same goes once its own controller has fallen silent: the others then have a crowd to greet.
Micros Session::patience() const {
  const auto rounds = static_cast<Micros>(timeouts_ / settings_.controllers);
  return std::min(kMostPatience, kPatience * (1 + rounds + (deserted_ ? 1 : 0)));
}

void Session::poll(const Moment& now, std::optional<Micros> plant_us, Output& output) {
  silent_us_ += std::min(now.local - std::exchange(counted_local_, now.local), kMostOfAStall);
  if (open() && silent_us_ > patience()) {
    ++timeouts_;
    deserted_ |= current();
    shunned_until_[controller_] = now.local + kShunFor;
    failed(now);
  }
  if (now.local >= next_poll()) {
    state_ = State::greeting;
    heard(now);
    output.connect = controller_;
    outgoing_ = encode(protocol::ToController(protocol::Hello{.nodes = settings_.nodes,
                                                              .address = settings_.address,
                                                              .boot = settings_.boot,
                                                              .insist = failures_ >= settings_.controllers,
                                                              .plant_us = plant_us}));
    outgoing_ += accusation_;
  }
  output.to_controller = std::exchange(outgoing_, {});
}

}  // namespace hollowmere::agent
