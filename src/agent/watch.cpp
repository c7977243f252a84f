#include "agent/watch.h"

#include <algorithm>
#include <cstdlib>
#include <optional>
#include <utility>

#include "base/codec.h"
#include "model/timers.h"

namespace hollowmere::agent {
namespace {

// The time in which the memory of a stall fades to about a third.
constexpr Micros kStallsFade = 5 * kSecond;
// The next stall may be so many times longer than those seen.
constexpr Micros kStallMargin = 4;
// Leaves the verdict and the repair their share of the two seconds.
constexpr Micros kMostPatience = 400 * kMillisecond;
constexpr Micros kFlapWindow = 30 * kSecond;

bool is_watched(const Port& port) { return !port.host->silent && (port.twin != nullptr || port.neighbour != nullptr); }

bool flaps(const Port& port, const Moment& now) {
  return now.local - port.outages_local.front() < kFlapWindow &&
         now.local - port.outages_local.back() < micros(timers::kHoldFor);
}

}  // namespace

void Watch::step(Micros by_us) {
  for (Port* port : site_.ports()) port->heard.plant += by_us;
}

void Watch::note_lateness(Micros late_us, const Moment& now) {
  tick_local_ = now.local;
  // What has just been read may have waited in the socket all that time, and its sender have stopped since.
  if (late_us > settings_.tick_us) {
    for (Port* port : site_.ports()) port->heard.plant = std::min(port->heard.plant, now.plant - late_us);
  }
  for (Micros& stall : stalls_us_) stall -= stall * settings_.tick_us / kStallsFade;
  // A stall that loses frames is a fault like any other, and no reason to be slow in finding the next.
  if (late_us > kMaxLag) return;
  stalls_us_[1] = std::max(stalls_us_[1], std::min(stalls_us_[0], late_us));
  stalls_us_[0] = std::max(stalls_us_[0], late_us);
}

Moment Watch::arrival(Moment now, Micros waited_us) const {
  now.awake += std::clamp<Micros>(now.local - waited_us - tick_local_, 0, settings_.tick_us);
  return now;
}

// The last keep-alive that may be missed gets a little time to be late. The steps let one look serve many links.
Micros Watch::due_awake(const Moment& heard) const {
  const Micros step = settings_.tick_us / 5;
  return (heard.awake + settings_.silent_ticks * settings_.tick_us + 5 * step / 2) / step * step;
}

bool Watch::is_recent(const Moment& heard, const Moment& now) const { return now.awake < due_awake(heard); }

bool Watch::is_overdue(const Port& port, const Moment& now) const {
  if (is_recent(port.heard, now)) return false;
  // The other end has been patient already.
  if (is_recent({.awake = port.told_deaf_awake}, now)) return true;
  const Micros stalls = port.twin != nullptr ? 0 : std::max(stalls_us(), port.far.stalls_ms * kMillisecond);
  return now.local - port.heard.local > std::min(kMostPatience, settings_.tick_us + kStallMargin * stalls);
}

bool Watch::hears_all(const Moment& now) const {
  return calm() && std::ranges::all_of(site_.neighbours(),
                                       [&](const auto& entry) { return is_recent(entry.second.bundle.heard, now); });
}

std::uint16_t Watch::deaf_ms(const Port& port, const Moment& now) const {
  // To be told of the other end's deafness is to hear, or two ends that had both gone deaf would never recover.
  if (is_recent({.awake = port.told_deaf_awake}, now) || !(port.accused || is_overdue(port, now))) return 0;
  return std::clamp<Micros>((now.plant - port.heard.plant) / kMillisecond, 1, UINT16_MAX);
}

void Watch::send_keep_alives(const Moment& now, Micros foreseen_us, bool has_controller) {
  const protocol::Pace pace{static_cast<std::uint8_t>(now.awake / settings_.tick_us),
                            static_cast<std::uint8_t>(std::max(stalls_us(), foreseen_us) / kMillisecond),
                            !has_controller && calm()};
  const auto is_listed = [](const auto& entry) { return !entry.second.bundle.links.empty(); };
  const auto is_deaf = [&](const Port* port) { return port->neighbour != nullptr && deaf_ms(*port, now) > 0; };
  // A neighbour that sends link by link leaves its bundle behind, and must not make this one do the same.
  const bool all_well = hears_all(now) || (calm() && std::ranges::none_of(site_.ports(), is_deaf));
  if (all_well && std::ranges::all_of(site_.neighbours(), is_listed)) {
    site_.inner() = {.heard = now, .ports_behind = true};
    for (auto& [address, neighbour] : site_.neighbours()) {
      neighbour.send(protocol::AllAlive{neighbour.bundle.links, pace}, now.local);
    }
    return;
  }
  for (Port* port : site_.ports()) {
    if (!port->works()) continue;
    if (port->twin != nullptr) hear(*port->twin, port->host->skew_us, now);
    if (port->neighbour == nullptr) continue;
    port->neighbour->send(protocol::Alive{port->index, port->host->skew_us, pace, deaf_ms(*port, now)}, now.local);
  }
}

void Watch::hear(const Neighbour& from, const protocol::Alive& alive, const Moment& now) {
  Port* port = site_.port(link_resource(alive.link, false));
  if (port == nullptr) port = site_.port(link_resource(alive.link, true));
  if (port == nullptr || port->silent || port->neighbour != &from || !is_instant(alive.skew_us)) return;
  if (alive.pace.content) content_[alive.link] = now;
  const auto ticks = static_cast<std::uint8_t>(alive.pace.ticks - std::exchange(port->far, alive.pace).ticks);
  port->lossy |= port->accused && ticks >= settings_.silent_ticks;
  if (alive.deaf_ms == 0) return hear(*port, alive.skew_us, now);
  port->told_deaf_awake = now.awake;
  if (!port->accused) port->heard.plant = std::min(port->heard.plant, now.plant - alive.deaf_ms * kMillisecond);
}

void Watch::hear(Neighbour& from, const protocol::AllAlive& alive, const Moment& now) {
  if (calm() && !alive.links.empty() && alive.links == from.bundle.links) {
    from.bundle.heard = now;
    from.bundle.far = alive.pace;
    from.bundle.ports_behind = true;
    if (alive.pace.content) content_[Decoder(alive.links).get<LinkIndex>()] = now;
    return;
  }
  for (Decoder links(alive.links); !links.done();) {
    hear(from, protocol::Alive{links.get<LinkIndex>(), 0, alive.pace}, now);
  }
}

void Watch::hear(Port& port, Micros far_skew_us, const Moment& now) {
  if (port.silent || std::abs(far_skew_us - port.host->skew_us) > site_.timing().clock_error_us) {
    port.lossy |= port.accused;
    return;
  }
  if (port.accused) acquit(port, now);
  port.heard = now;
}

// A host that has only stalled sends its frames late, and none is lost. Its chains have no reason to leave it.
void Watch::acquit(Port& port, const Moment& now) {
  port.accused = false;
  changed_ = true;
  if (!std::exchange(port.lossy, false) && port.twin == nullptr && now.awake - port.heard.awake <= kMaxLag) return;
  std::ranges::rotate(port.outages_local, port.outages_local.begin() + 1);
  port.outages_local.back() = now.local;
  if (flaps(port, now)) flapping_until_ = now.local + micros(timers::kHoldFor);
}

// A node that hears nobody is probably the one at fault. If it named its links one by one, the chains on the first
// would be repaired before those on the others, whatever their priorities. So it waits until all are overdue.
Watch::Hosts Watch::going_deaf(const Moment& now) const {
  Hosts doubting;
  Hosts hearing;
  for (const Port* port : site_.ports()) {
    if (!is_watched(*port) || port->accused || is_overdue(*port, now)) continue;
    (now.awake - port->heard.awake <= 2 * settings_.tick_us ? hearing : doubting).insert(port->host);
  }
  absl::erase_if(doubting, [&](const Host* host) { return hearing.contains(host); });
  return doubting;
}

bool Watch::judge(Moment now) {
  const Moment next_tick{.awake = now.awake + settings_.tick_us};
  const Micros ticked = std::exchange(now, arrival(now, 0)).awake;
  next_look_ = kNever;
  std::erase_if(content_, [&](const auto& entry) { return !is_recent(entry.second, now); });
  if (hears_all(next_tick)) return false;
  accusing_ = false;
  std::optional<Hosts> waiting;
  const auto is_due = [&](const Port& port) {
    if (!is_overdue(port, now)) return false;
    if (!waiting) waiting = going_deaf(now);
    return !waiting->contains(port.host) || now.awake - port.heard.awake > kMostPatience;
  };
  for (Port* port : site_.ports()) {
    const bool watched = is_watched(*port);
    // Only a keep-alive takes an accusation back, not more patience.
    const bool accused = watched && (port->accused || is_due(*port));
    accusing_ |= accused;
    if (watched && !accused && is_recent(port->heard, now) && !is_recent(port->heard, next_tick))
      next_look_ = std::min(next_look_, tick_local_ + due_awake(port->heard) - ticked);
    if (std::exchange(port->accused, accused) == accused) continue;
    changed_ = true;
    if (!accused) continue;
    ++counters_.accusations;
    // A witness that has slept through most of a silence has to keep up its accusation for the rest of the time.
    port->heard.plant = std::max(port->heard.plant, now.plant - kMostPatience);
  }
  return std::exchange(changed_, false);
}

protocol::LinkReports Watch::reports(const Moment& now) const {
  using protocol::LinkState;
  protocol::LinkReports all;
  for (const Host* host : site_.hosts()) {
    if (!host->silent) all.nodes.push_back(host->index);
  }
  if (hears_all(now) && now.local >= flapping_until_) return all;
  for (const Port* port : site_.ports()) {
    const bool starting = port->heard.local == port->introduced_local;
    const LinkState state = port->accused       ? LinkState::silent
                            : flaps(*port, now) ? LinkState::held
                                                : LinkState::starting;
    if (!port->host->silent && (state != LinkState::starting || starting))
      all.reports.push_back({port->index, port->host->index, state, port->heard.plant});
  }
  return all;
}

}  // namespace hollowmere::agent
