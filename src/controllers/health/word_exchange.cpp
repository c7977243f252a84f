#include "health/word_exchange.h"

#include <utility>

#include "model/timers.h"

namespace hollowmere::health {
namespace {

// Heartbeats that come closer together than this are told in one message. News does not go that way.
constexpr Duration kTellEvery = timers::kHeartbeatEvery / 5;
// A controller that reads a backlog asks for a word only once. If the answer is lost, it asks at the next heartbeat.
constexpr Duration kAskAgainAfter = timers::kHeartbeatEvery / 2;

}  // namespace

std::optional<Repeat> as_repeat(const protocol::Heartbeat& heartbeat) {
  if (heartbeat.links.nodes.empty() || !heartbeat.plant_us || !is_instant(heartbeat.local_us)) return std::nullopt;
  return Repeat{heartbeat.links.nodes.front(), heartbeat.digest, heartbeat.local_us, *heartbeat.plant_us};
}

void WordExchange::keep(std::uint64_t boot, const protocol::Heartbeat& heartbeat) {
  const std::optional<Repeat> repeat = as_repeat(heartbeat);
  if (!repeat || repeat->node >= slots_.size()) return;
  Words::Item& known = slots_[repeat->node].word;
  Repeat& latest = latest_[repeat->node];
  if (known.boot == boot && heartbeat.local_us < latest.local_us) return;
  if (latest.digest == 0 || latest.digest != heartbeat.digest) known = {boot, heartbeat};
  latest = *repeat;
}

HostTime WordExchange::next_due() const {
  return heard_.items.empty() && heard_.relayed.empty() ? host_time(kNever) : told_at_ + kTellEvery;
}

std::optional<Heard> WordExchange::take_heard(HostTime now) {
  if (now < next_due()) return std::nullopt;
  told_at_ = now;
  return std::exchange(heard_, {});
}

bool WordExchange::advance(const Repeat& repeat) {
  if (repeat.node >= latest_.size() || !is_instant(repeat.local_us)) return false;
  Repeat& latest = latest_[repeat.node];
  if (latest.digest == 0 || latest.digest != repeat.digest || repeat.local_us <= latest.local_us) return false;
  latest = repeat;
  return true;
}

bool WordExchange::asks_for(const Repeat& repeat, HostTime now) {
  if (repeat.node >= slots_.size() || !is_instant(repeat.local_us)) return false;
  const Repeat& latest = latest_[repeat.node];
  Slot& slot = slots_[repeat.node];
  // The agent's news has overtaken it. One that seems much older may be of another process, with another clock.
  const Duration behind(latest.local_us - repeat.local_us);
  const bool is_overtaken = slot.has_word() && behind > Duration::zero() && behind < timers::kLease;
  if ((latest.digest != 0 && latest.digest == repeat.digest) || is_overtaken || now - slot.asked_at < kAskAgainAfter)
    return false;
  slot.asked_at = now;
  return true;
}

const Words::Item& WordExchange::word_of(NodeIndex first_node) {
  Words::Item& word = slots_[first_node].word;
  protocol::Beat{latest_[first_node].local_us, latest_[first_node].plant_us}.apply_to(word.heartbeat);
  return word;
}

Words WordExchange::answer(const AskWords& question) {
  Words words;
  for (const NodeIndex node : question.nodes) {
    if (node < slots_.size() && slots_[node].has_word()) words.items.push_back(word_of(node));
  }
  return words;
}

}  // namespace hollowmere::health
