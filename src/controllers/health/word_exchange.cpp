#include "health/word_exchange.h"

#include <utility>

#include "model/timers.h"

namespace hollowmere::health {
namespace {

// Heartbeats that come closer together than this are told in one message. News does not go that way.
constexpr Duration kTellEvery = timers::kHeartbeatEvery / 5;
// A controller that reads a backlog asks for a word only once. If the answer is lost, it asks at the next heartbeat.
constexpr Duration kAskAgainAfter = timers::kHeartbeatEvery / 2;

bool is_evidence(const protocol::Heartbeat& heartbeat) {
  return !heartbeat.links.nodes.empty() && heartbeat.plant_us && is_instant(heartbeat.local_us);
}

}  // namespace

void WordExchange::keep(std::uint64_t boot, const protocol::Heartbeat& heartbeat) {
  if (!is_evidence(heartbeat) || heartbeat.links.nodes.front() >= slots_.size()) return;
  Words::Item& known = slots_[heartbeat.links.nodes.front()].word;
  if (known.boot == boot && heartbeat.local_us < known.heartbeat.local_us) return;
  if (known.heartbeat.digest != 0 && known.heartbeat.digest == heartbeat.digest) {
    protocol::Beat{heartbeat.local_us, heartbeat.plant_us}.apply_to(known.heartbeat);
  } else {
    known = {boot, heartbeat};
  }
}

void WordExchange::tell(const protocol::Heartbeat& heartbeat) {
  if (!is_evidence(heartbeat)) return;
  heard_.items.push_back({heartbeat.links.nodes.front(), heartbeat.digest, heartbeat.local_us, *heartbeat.plant_us});
}

HostTime WordExchange::next_due() const {
  return heard_.items.empty() && heard_.relayed.empty() ? host_time(kNever) : told_at_ + kTellEvery;
}

std::optional<Heard> WordExchange::take_heard(HostTime now) {
  if (now < next_due()) return std::nullopt;
  told_at_ = now;
  return std::exchange(heard_, {});
}

const Words::Item* WordExchange::repeat(const Heard::Item& item, AskWords& lacking, HostTime now) {
  if (item.node >= slots_.size() || !is_instant(item.local_us)) return nullptr;
  Slot& slot = slots_[item.node];
  protocol::Heartbeat& known = slot.word.heartbeat;
  const Duration behind(known.local_us - item.local_us);
  if (known.digest != 0 && known.digest == item.digest) {
    if (behind >= Duration::zero()) return nullptr;
    protocol::Beat{item.local_us, item.plant_us}.apply_to(known);
    return &slot.word;
  }
  // The agent's news has overtaken the item. One that seems much older may be of another process, with another clock.
  const bool is_overtaken = is_evidence(known) && behind > Duration::zero() && behind < timers::kLease;
  if (is_overtaken || now - slot.asked_at < kAskAgainAfter) return nullptr;
  slot.asked_at = now;
  lacking.nodes.push_back(item.node);
  return nullptr;
}

Words WordExchange::answer(const AskWords& question) const {
  Words words;
  for (const NodeIndex node : question.nodes) {
    if (node < slots_.size() && is_evidence(slots_[node].word.heartbeat)) words.items.push_back(slots_[node].word);
  }
  return words;
}

}  // namespace hollowmere::health
