#include "ends/stints.h"

#include "model/hosted.h"
#include "model/timers.h"

namespace hollowmere::carrier {
namespace {

// So that a sleep is not taken for a stall.
constexpr Micros kLookEvery = micros(timers::kTimeToHear - timers::kUnsureAfter);
// For so long after its window an instance may still be served.
constexpr Micros kGrace = micros(timers::kLeastPatience);

}  // namespace

void Stints::configure(const protocol::Slice& slice) {
  std::map<NodeIndex, HostPact::Hosts> by_device;
  hosted_devices_.clear();
  for (const auto& [device, node] : slice.nodes) {
    HostPact::Hosts hosts;
    // One agent may serve several of them.
    for (const NodeIndex host : node.hosts) (fabric_.node(host) != nullptr ? hosts.own : hosts.far).push_back(host);
    if (hosts.own.empty()) continue;
    hosted_devices_.push_back(device);
    by_device[device] = std::move(hosts);
  }
  std::ranges::sort(hosted_devices_);
  pact_.set_hosts(std::move(by_device), now_);
  if (!slice.nodes.empty()) reached_.open(slice.nodes.front().node.id, now_);
}

void Stints::set_clock(const SetClock& clock) {
  lease_until_local_ = clock.serves_until;
  reached_.set_clock(clock, now_);
  if (clock.stepped) pact_.on_clock_step(now_);
}

void Stints::set(const protocol::SetStints& news) {
  pact_.set(news, now_);
  pact_.keep_sinks(news.chain, now_);
}

std::vector<std::string> Stints::hear(const protocol::HostWord& word) {
  std::vector<std::string> chains = pact_.hear(word, now_);
  for (const std::string& chain : chains) pact_.keep_sinks(chain, now_);
  return chains;
}

void Stints::keep_sink(const std::string& chain, NodeIndex sink, const Instance& instance, Micros deadline_us) {
  pact_.put_off({chain, {sink}}, instance.end_us, deadline_us - micros(timers::kSwitchMargin), now_);
}

void Stints::infer(const std::string& chain, const HostedEnd& end, Micros from_us, Micros until_us,
                   Micros deadline_us) {
  const Micros after_us = deadline_us != 0 ? from_us + deadline_us - micros(timers::kSwitchMargin) : 0;
  pact_.infer({chain, end}, from_us, until_us, after_us, now_);
}

void Stints::note_time(const dataplane::Moment& now) {
  const Micros gap_us = now.local - std::min(now.local, std::exchange(now_, now).local);
  reached_.note_time(now);
  if (pact_.empty()) return;
  if (gap_us > micros(timers::kUnsureAfter)) {
    woke_local_ = now.local;
    unsure_until_local_ = std::max(unsure_until_local_, now.local + std::min(gap_us, micros(timers::kTableWait)));
  }
  pact_.note_time(now);
}

Micros Stints::next_look() const { return pact_.empty() ? kNever : now_.local + kLookEvery; }

void Stints::note_informed(const Informed& order) {
  informed_local_ = order.at;
  pact_.note_informed(order.at);
}

void Stints::report(Report& report) {
  pact_.speak(now_, report.host_words);
  if (now_.local < next_report_local_) return;
  next_report_local_ = now_.local + kLookEvery;
  for (const NodeIndex device : hosted_devices_) {
    const bool is_silent =
        !pact_.empty() && (now_.local >= lease_until_local_ || !pact_.would_have_heard(device, now_.local));
    if (is_silent ? silent_devices_.insert(device).second : silent_devices_.erase(device) > 0) {
      report.silences.push_back({fabric_.node(device)->spec.id, is_silent});
      // It has yet to catch up, as after a stall.
      if (!is_silent) unsure_until_local_ = std::max(unsure_until_local_, now_.local + 2 * kRetryAfter);
    }
  }
}

// The control side may have woken a little sooner.
bool Stints::is_unsure_of(const std::string& chain, const HostedEnd& end) const {
  if (now_.local >= lease_until_local_) return true;
  if (!pact_.empty() && !pact_.would_have_heard({chain, end}, now_.local)) return true;
  if (now_.local >= unsure_until_local_ || informed_local_ >= woke_local_ - kLookEvery) return false;
  return has_several_hosts(end.device);
}

bool Stints::has_several_hosts(NodeIndex device) const {
  const dataplane::SimulatedNode* node = fabric_.node(device);
  return node != nullptr && node->spec.hosts.size() > 1;
}

std::optional<Stints::Window> Stints::window_of(const std::string& chain, const HostedEnd& end, Micros name_us) const {
  if (pact_.is_undisputed({chain, end})) return Window{};
  const HostPact::Key key(chain, end);
  const std::span<const Stint> stints = pact_.stints_of(key);
  const auto is_own = [this](const Stint& stint) { return pact_.is_own(stint); };
  const auto later = std::ranges::upper_bound(stints, name_us, {}, &Stint::from_us);
  if (later != stints.begin() && !is_own(*std::prev(later))) return std::nullopt;
  Window window;
  const auto first = std::find_if_not(std::make_reverse_iterator(later), stints.rend(), is_own).base();
  if (first != stints.begin() && first->after_us != 0) window.from_us = begin_after(fabric_.timing(), first->after_us);
  const bool has_predecessor = first != stints.begin();
  if (has_predecessor) window.first_us = first->from_us;
  if (pact_.is_contested(key, name_us, now_.local) || (has_predecessor && pact_.is_behind_backlog(key, now_)))
    window.from_us = std::max(window.from_us, now_.plant + kRetryAfter);
  const auto next = std::find_if_not(later, stints.end(), is_own);
  if (next != stints.end() && next->after_us != 0) window.until_us = next->after_us;
  // The ledger knows of no host before the first, which therefore waits for none.
  if (next != stints.end() && next == stints.begin()) window.until_us = next->from_us;
  return window;
}

// Each stint's lead names the phase of the host before, and so that one's last instance.
Micros Stints::next_instance_us(const std::string& chain, NodeIndex source, const Cycles& cycles,
                                Micros from_us) const {
  const HostedEnd end{source, true};
  const Micros period_us = cycles.length_us();
  Micros name_us = from_us;
  for (const Stint& stint : pact_.stints_of({chain, end})) {
    const bool names_phase = stint.former_lead_us > 0 && stint.former_lead_us <= period_us;
    // The hosts' periods may differ if it does not, so they go by a time that the stint has.
    const Micros last_us = names_phase
                               ? cycles.first_release(period_us - stint.former_lead_us, stint.from_us) - period_us
                           : stint.after_us != 0 ? std::min(stint.after_us, stint.from_us - 1)
                                                 : stint.from_us - period_us;
    if (from_us > last_us) name_us = std::max(name_us, stint.from_us);
  }
  return name_us;
}

// After its window the next host has served later instances. But a stall that is too short to be a fault costs none.
bool Stints::serve(const std::string& chain, const HostedEnd& end, const Instance& instance) {
  if (!reached_.serve(instance, end.is_source, now_)) return false;
  if (pact_.empty()) return true;
  const std::optional<Window> window = window_of(chain, end, instance.name_us);
  if (!window) return false;
  const HostPact::Key key(chain, end);
  const bool has_stalled = now_.local < unsure_until_local_ || silent_devices_.contains(end.device);
  const bool has_grace = !has_stalled && now_.local < pact_.awaited_until(key, now_);
  const Micros grace_us = has_grace ? kGrace : micros(timers::kTickSlack);
  const bool is_served = now_.plant - grace_us <= window->until_us && pact_.serve(key, instance, now_);
  if (end.is_source) {
    // A turn cannot be taken back, so the last ones have that grace only if the next host has been asked to wait.
    const Micros cycle_us = instance.end_us - instance.start_us;
    const bool has_last_turns = window->until_us <= now_.plant + 2 * cycle_us + kGrace &&
                                window_of(chain, end, instance.name_us + cycle_us).has_value();
    pact_.note_backlog(key, is_served && has_last_turns ? window->until_us + kGrace : 0);
  }
  return is_served;
}

bool Stints::is_hosted(NodeIndex device) const { return std::ranges::binary_search(hosted_devices_, device); }

Micros Stints::alone_until_local(const std::string& chain, const HostedEnd& end, Micros name_us) const {
  const std::optional<Window> window = window_of(chain, end, name_us);
  if (!window) return -kNever;
  const HostPact::KeyView key(chain, end);
  const Micros sure_local = std::min(lease_until_local_, pact_.sure_until(key));
  if (window->until_us == kNever) return sure_local;
  return std::min(sure_local, std::max(window->until_us - now_.plant + now_.local, pact_.awaited_until(key, now_)));
}

Micros Stints::last_handover_us(const std::string& chain, const HostedEnd& end) const {
  Micros last_us = -kNever;
  bool was_own = true;
  for (const Stint& stint : pact_.stints_of({chain, end})) {
    const bool is_own = pact_.is_own(stint);
    if (std::exchange(was_own, is_own) && !is_own) last_us = stint.from_us;
  }
  return last_us;
}

}  // namespace hollowmere::carrier
