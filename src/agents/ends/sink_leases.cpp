#include "ends/sink_leases.h"

#include <algorithm>

#include "model/timers.h"

namespace hollowmere::carrier {

// A stint's last word may be told just as that ends, and a program that keeps up must still get it.
Micros SinkLeases::end_local(const Key& key, const Run& run) const {
  return std::max(stints_.alone_until_local(key.first, {key.second}, run.last_us),
                  run.told_local + micros(timers::kLeastPatience));
}

HostTime SinkLeases::grant(const Key& key, const attachment::Program& sink, Micros name_us,
                           const dataplane::Moment& now) {
  if (!stints_.is_hosted(key.second)) return host_time(kNever);
  const auto end_of_stint = [&](Micros at_us) {
    const auto window = stints_.window_of(key.first, {key.second}, at_us);
    return window ? window->until_us : -kNever;
  };
  const auto [found, is_new] = runs_.try_emplace(key);
  Run& run = found->second;
  if (is_new) run = {sink, name_us};
  if (!is_new && (!renew(key, run, now) || end_of_stint(run.last_us) != end_of_stint(name_us))) run.first_us = name_us;
  run.last_us = name_us;
  run.told_local = now.local;
  return host_time(end_local(key, run));
}

bool SinkLeases::renew(const Key& key, const Run& run, const dataplane::Moment& now) {
  const Micros until_local = end_local(key, run);
  return host_.renew_lease(run.sink, plant_time(run.first_us), host_time(until_local)) && now.local <= until_local;
}

void SinkLeases::renew(const Key& key, const dataplane::Moment& now) {
  if (const auto found = runs_.find(key); found != runs_.end() && !renew(key, found->second, now)) runs_.erase(found);
}

Micros SinkLeases::outlasts_stint_until(const Key& key, const dataplane::Moment& now) {
  const auto found = runs_.find(key);
  if (found == runs_.end()) return 0;
  const Run& run = found->second;
  const Micros until_us = run.told_local + micros(timers::kLeastPatience) - now.local + now.plant;
  const auto window = stints_.window_of(key.first, {key.second}, run.last_us);
  return window && std::max(window->until_us, now.plant) < until_us && renew(key, run, now) ? until_us : 0;
}

void SinkLeases::poll(const dataplane::Moment& now) {
  if (now.local < next_poll_local_) return;
  next_poll_local_ = now.local + micros(timers::kTick);
  for (auto run = runs_.begin(); run != runs_.end();)
    run = renew(run->first, run->second, now) ? std::next(run) : runs_.erase(run);
}

}  // namespace hollowmere::carrier
