#include "agent/link_monitor.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "model/timers.h"
#include "protocol/grants.h"

namespace hollowmere::agent {

using dataplane::Moment;
using dataplane::PortIndex;
using protocol::LinkState;

// From a node's last look while it was deaf: one until it hears, one until the last neighbour sends, and one until it
// looks again.
constexpr Micros kTicksToHearAllAgain = 3;

LinkMonitor::LinkMonitor(const Settings& settings, dataplane::Dataplane& dataplane, const Ways& ways)
    : dataplane_(dataplane),
      ways_(ways),
      shared_{.tick_us = settings.tick_us,
              .detect_multiplier = settings.silent_ticks,
              .discriminator = static_cast<std::uint16_t>(settings.boot)} {}

MonitorTime LinkMonitor::time_at(const Moment& now, Micros local) const {
  return {now.local, awake_ + std::clamp<Micros>(local - tick_local_, 0, shared_.tick_us), now.plant - now.local};
}

std::optional<LinkSession> LinkMonitor::new_session(const protocol::Slice::Port& port, const MonitorTime& now,
                                                    Duration grace) const {
  if (port.way && port.way->device) return std::nullopt;
  const bool inner = std::ranges::binary_search(nodes_, port.node == port.link.a ? port.link.b : port.link.a);
  if (!dataplane_.is_running(port.node) || (!inner && port.far_address.empty())) return std::nullopt;
  return LinkSession(port.index, port.node, inner, port.link.delay_us, grace, now);
}

bool LinkMonitor::is_judged(PortIndex port) const {
  const protocol::Slice::Port& end = ports_[port];
  return !end.way || (!end.way->device && ways_.is_used(end.index));
}

void LinkMonitor::configure(const protocol::Slice& slice, const Moment& now) {
  end_rest(now);
  shared_.clock_error_us = slice.timing.clock_error_us;
  nodes_.clear();
  for (const auto& hosted : slice.nodes) {
    if (hosted.node.hosts.empty()) nodes_.push_back(hosted.index);
  }
  std::ranges::sort(nodes_);

  const auto old_ports = std::exchange(ports_, slice.ports);
  const auto old_sessions = std::exchange(sessions_, {});
  std::map<std::pair<LinkIndex, NodeIndex>, PortIndex> old_places;
  for (PortIndex old = 0; old < old_ports.size(); ++old) old_places[{old_ports[old].index, old_ports[old].node}] = old;
  for (const protocol::Slice::Port& port : ports_) {
    const auto old = old_places.find({port.index, port.node});
    std::optional<LinkSession> session = old == old_places.end() ? std::nullopt : old_sessions[old->second];
    // A new address is no sign of life.
    if (!session || (old_ports[old->second].far_address != port.far_address && session->state() != LinkState::silent)) {
      const std::optional<LinkSession> before = std::exchange(session, new_session(port, time_at(now, now.local)));
      if (session && before) session->succeed(*before);
    }
    if (session) session->set_link_delay(port.link.delay_us);
    sessions_.push_back(session);
  }
  start_rounds();
}

void LinkMonitor::open_ports(std::span<const protocol::Slice::Port> ports, Duration grace, const Moment& now) {
  for (const protocol::Slice::Port& port : ports) {
    active_.push_back(ports_.size());
    ports_.push_back(port);
    sessions_.push_back(new_session(port, time_at(now, now.local), grace));
  }
  rounds_ = 0;
}

void LinkMonitor::close_ports(std::span<const LinkIndex> links, const Moment& now) {
  end_rest(now);
  auto old_ports = std::exchange(ports_, {});
  const auto old_sessions = std::exchange(sessions_, {});
  for (PortIndex old = 0; old < old_ports.size(); ++old) {
    if (std::ranges::binary_search(links, old_ports[old].index)) continue;
    ports_.push_back(std::move(old_ports[old]));
    sessions_.push_back(old_sessions[old]);
  }
  start_rounds();
}

void LinkMonitor::start_rounds() {
  active_.resize(sessions_.size());
  std::iota(active_.begin(), active_.end(), 0);
  rounds_ = 0;
}

void LinkMonitor::watch_inner_links(const Moment& now) {
  may_rest_ = false;
  end_rest(now);
}

void LinkMonitor::end_rest(const Moment& now) {
  if (active_.size() == sessions_.size()) return;
  active_.clear();
  for (std::optional<LinkSession>& session : sessions_) {
    if (session && session->is_inner()) session->skip_to(shared_, {tick_local_, awake_, now.plant - now.local});
    active_.push_back(active_.size());
  }
}

void LinkMonitor::note_stall(Micros late_us) {
  for (Micros* stall : {&longest_stall_us_, &shared_.stalls_us})
    *stall -= *stall * shared_.tick_us / micros(timers::kStallsFade);
  // A stall that loses frames is a fault like any other, and no reason to be slow in finding the next.
  if (late_us > micros(timers::kMaxLag)) return;
  shared_.stalls_us = std::max(shared_.stalls_us, std::min(longest_stall_us_, late_us));
  longest_stall_us_ = std::max(longest_stall_us_, late_us);
}

void LinkMonitor::note_lateness(const Moment& now) {
  if (now.local - tick_local_ > shared_.tick_us + micros(timers::kSwitchMargin)) shared_.resumed_local = now.local;
}

void LinkMonitor::set_backlog(bool has_backlog, Micros now_local) {
  backlog_since_ = has_backlog ? std::min(backlog_since_, now_local) : kNever;
  if (!has_backlog) all_read_local_ = now_local;
  const bool excuses = has_backlog && now_local - backlog_since_ < micros(timers::kMostPatience);
  shared_.unread_us = excuses ? std::max<Micros>(1, now_local - all_read_local_) : 0;
}

void LinkMonitor::tick(Micros late_us, const Moment& now) {
  note_lateness(now);
  note_stall(late_us);
  has_news_ |= lost_time_.add(std::max(late_us, std::exchange(held_up_us_, 0)), shared_.tick_us);
  awake_ += shared_.tick_us;
  tick_local_ = now.local;
}

Uplink LinkMonitor::nearest_uplink(const Uplink& present, const Moment& now) const {
  Uplink best;
  for (const PortIndex port : active_) {
    if (!sessions_[port]) continue;
    const Uplink one{protocol::way_out(ports_[port]), sessions_[port]->distance(shared_, now.local)};
    if (one.exists() && (one.distance < best.distance || (one.distance == best.distance && one.link == present.link)))
      best = one;
  }
  return best;
}

void LinkMonitor::send_keep_alives(const Moment& now, bool expects_table) {
  MonitorSettings told = shared_;
  if (expects_table) told.stalls_us = std::max(told.stalls_us, micros(timers::kTableStall));
  const MonitorTime time = time_at(now, now.local);
  for (const PortIndex port : active_) {
    std::optional<LinkSession>& session = sessions_[port];
    if (!session) session = new_session(ports_[port], time);
    if (session && !dataplane_.send(port, session->keep_alive(told, time), now)) session.reset();
  }
  // By then each end has had an echo, and so knows the other's clock.
  constexpr std::int64_t kRoundsBeforeRest = 3;
  if (++rounds_ != kRoundsBeforeRest || !may_rest_) return;
  std::erase_if(active_, [this](PortIndex port) { return sessions_[port] && sessions_[port]->is_inner(); });
}

void LinkMonitor::receive(PortIndex port, const protocol::KeepAlive& keep_alive, const dataplane::Arrival& arrival,
                          const Moment& now) {
  note_lateness(now);
  if (!sessions_[port]) return;
  has_news_ |= sessions_[port]->receive(keep_alive, arrival, shared_, time_at(now, arrival.local));
  if (!sessions_[port]->is_inner()) note_arrival(*sessions_[port], arrival.local);
}

// A hypervisor or a tunnel can hold up a host's packets while its agent runs on. All links then pause together, and
// what comes first has been on its way for as long. That is a stall of the host, and no fault of any one link.
void LinkMonitor::note_arrival(const LinkSession& session, Micros arrived_local) {
  const Micros before_local = std::exchange(last_arrival_local_, std::max(last_arrival_local_, arrived_local));
  const Micros pause_us = arrived_local - before_local - shared_.tick_us;
  // A stall of the process itself has been counted by its tick.
  if (pause_us <= micros(timers::kSwitchMargin) || pause_us > micros(timers::kMaxLag) ||
      shared_.resumed_local > before_local)
    return;
  const auto has_paused = [&](PortIndex port) {
    const std::optional<LinkSession>& other = sessions_[port];
    return other && &*other != &session && !other->is_inner() &&
           before_local - other->last_arrival() < 2 * shared_.tick_us;
  };
  if (std::ranges::any_of(active_, has_paused)) held_up_us_ = std::min(pause_us, session.excess_transit_us());
}

void LinkMonitor::send_pulses(const PulseNeeds& needs, Micros next_tick_local, const Moment& now) {
  if (needs.empty() && next_pulse_ == kNever) return;
  next_pulse_ = kNever;
  for (const PortIndex port : active_) {
    if (!sessions_[port]) continue;
    Pulses& pulses = sessions_[port]->pulses();
    const Micros every_us = needs.every_us(ports_[port].index);
    // An inner link is about to rest, or rests already.
    if (sessions_[port]->is_inner() && may_rest_) continue;
    if (pulses.must_send(every_us, now.local))
      dataplane_.send(port, pulses.send(every_us, next_tick_local, now.local - shared_.unread_us, now.local), now);
    next_pulse_ = std::min(next_pulse_, pulses.next_send());
  }
}

void LinkMonitor::receive(PortIndex port, const protocol::Pulse& pulse, const dataplane::Arrival& arrival,
                          const Moment& now) {
  if (sessions_[port]) sessions_[port]->receive(pulse, arrival, now.local);
}

Micros LinkMonitor::neighbours_lead_us(const Moment& now) const {
  // A lead is known only some ticks later, so two clocks that lean towards each other overshoot by up to this much.
  // Answering that too would keep all clocks swinging, and carry them away together.
  constexpr Micros kOvershoot = 50;
  Micros sum_us = 0;
  for (const PortIndex port : active_) {
    if (!sessions_[port]) continue;
    const Micros lead_us = std::clamp(sessions_[port]->certain_lead_us(shared_, now.local), -kSecond, kSecond);
    sum_us += lead_us - std::clamp(lead_us, -kOvershoot, kOvershoot);
  }
  return sum_us;
}

LinkSession* LinkMonitor::session_on(ResourceIndex link) {
  for (PortIndex port = 0; port < sessions_.size(); ++port) {
    if (sessions_[port] && protocol::way_out(ports_[port]) == link) return &*sessions_[port];
  }
  return nullptr;
}

void LinkMonitor::degrade(ResourceIndex link, const Moment& now) {
  if (LinkSession* session = session_on(link)) session->degrade(now.local);
}

void LinkMonitor::note_late_frame(ResourceIndex link, const LateFrame& frame, const Moment& now) {
  if (LinkSession* session = session_on(link)) session->note_late_frame(frame, shared_, time_at(now, now.local));
}

void LinkMonitor::judge(const Moment& now) {
  const MonitorTime time = time_at(now, now.local);
  next_look_ = has_backlog() ? now.local : kNever;
  if (has_backlog()) return;
  for (const PortIndex port : active_) {
    std::optional<LinkSession>& session = sessions_[port];
    if (!session) continue;
    const Micros due = session->due(shared_);
    if (!is_judged(port)) {
      // The far end may have closed a way that nothing uses. A new grant must not inherit that silence.
      if (due <= time.awake || session->state() == LinkState::starting || session->state() == LinkState::silent)
        session = new_session(ports_[port], time, timers::kMostPatience);
      continue;
    }
    if (due > time.awake) {
      if (due < awake_ + shared_.tick_us) next_look_ = std::min(next_look_, tick_local_ + due - awake_);
    } else if (session->due_local(shared_) > now.local) {
      next_look_ = std::min(next_look_, session->due_local(shared_));
    } else if (session->judge(shared_, time)) {
      has_news_ = true;
      ++silences_;
      awaited_until_ = now.local + micros(timers::kMostAlarmDelay);
    }
  }
}

std::optional<Micros> LinkMonitor::last_heard_local() const {
  std::optional<Micros> last;
  for (const PortIndex port : active_) {
    const std::optional<LinkSession>& session = sessions_[port];
    if (session && !session->is_inner()) last = std::max(last.value_or(-kNever), session->last_worked());
  }
  return last;
}

absl::flat_hash_map<NodeIndex, LinkMonitor::Hearing> LinkMonitor::hearing_by_node(const Moment& now) const {
  absl::flat_hash_map<NodeIndex, Hearing> all;
  for (PortIndex port = 0; port < ports_.size(); ++port) {
    if (ports_[port].way && ports_[port].way->device) all[ports_[port].node].is_host = true;
    if (!is_judged(port)) continue;
    Hearing& node = all[ports_[port].node];
    ++node.ports;
    const std::optional<LinkSession>& session = sessions_[port];
    if (!session) continue;
    node.last_arrival = std::max(node.last_arrival, session->is_inner() ? kNever : session->last_arrival());
    node.awaited += session->overdue_at(shared_) > now.local ? 1 : 0;
  }
  return all;
}

bool LinkMonitor::may_be_deaf(const LinkSession& session, const Hearing& node, const Moment& now) const {
  const Micros overdue_local = session.overdue_at(shared_);
  const Micros due_local = overdue_local - micros(timers::kSwitchMargin);
  const bool awaits_another = node.awaited > (overdue_local > now.local ? 1 : 0);
  return node.last_arrival < due_local && awaits_another && now.local > due_local;
}

std::vector<protocol::LinkNotice> LinkMonitor::take_defects(const Moment& now, bool may_wait) {
  const MonitorTime time = time_at(now, now.local);
  std::vector<std::pair<PortIndex, protocol::Defect>> defects;
  absl::flat_hash_map<NodeIndex, std::ptrdiff_t> missed;
  for (const PortIndex port : active_) {
    const auto defect = sessions_[port] ? sessions_[port]->take_defect(shared_, time) : std::nullopt;
    if (!defect || !is_judged(port)) continue;
    if (!defect->ended) ++missed[ports_[port].node];
    if (!may_wait || !sessions_[port]->may_be_stall(*defect, shared_)) defects.emplace_back(port, *defect);
  }
  doubt_until_ = kNever;
  if (defects.empty()) return {};
  const absl::flat_hash_map<NodeIndex, Hearing> hearing = hearing_by_node(now);
  std::vector<protocol::LinkNotice> notices;
  for (auto& [port, defect] : defects) {
    const NodeIndex node = ports_[port].node;
    // A node that misses all of several neighbours is itself the failed part. Fallbacks around those would only take
    // the reserve from the ones around it. But a host needs no neighbour to serve its devices, and may be the last
    // server that is left. So it starts its fallbacks, as doubted ones, which yield the reserve to all others.
    if (missed[node] >= 2 && missed[node] >= hearing.at(node).ports) {
      deaf_local_[node] = now.local;
      if (!hearing.at(node).is_host) continue;
    }
    // It misses the first of them up to a tick before the last, and hears them again as far apart.
    defect.is_doubted = !defect.ended && may_be_deaf(*sessions_[port], hearing.at(node), now);
    const Micros tell_by = may_wait ? kNever : sessions_[port]->must_tell_by(shared_);
    if (defect.is_doubted && now.local < tell_by) {
      doubt_until_ = std::min(doubt_until_, tell_by);
      continue;
    }
    if (const auto deaf = deaf_local_.find(node); deaf != deaf_local_.end())
      defect.is_doubted |= now.local - deaf->second <= kTicksToHearAllAgain * shared_.tick_us;
    const ResourceIndex link = protocol::way_out(ports_[port]);
    notices.push_back({.failed = link,
                       .towards = link,
                       .defect = defect,
                       .heard_us = sessions_[port]->heard_before(defect, shared_),
                       .failed_way = ports_[port].way ? ports_[port].name() : 0});
  }
  return notices;
}

Micros LinkMonitor::next_defect(const Moment& now) const {
  Micros next = doubt_until_;
  for (const PortIndex port : active_) {
    const Micros overdue = sessions_[port] ? sessions_[port]->overdue_at(shared_) : kNever;
    if (overdue > now.local) next = std::min(next, overdue);
  }
  return next;
}

// A way whose far end has never had an agent has no session, and must not be taken to work.
protocol::LinkReport LinkMonitor::report_on(PortIndex port, const Moment& now) const {
  const protocol::Slice::Port& end = ports_[port];
  protocol::LinkReport report = sessions_[port]
                                    ? sessions_[port]->report(time_at(now, now.local))
                                    : protocol::LinkReport{.witness = end.node, .state = LinkState::starting};
  if (!end.way) return report;
  report.way = end.node == end.way->a ? end.way->way : reversed(end.way->way);
  report.link = index_of_resource(report.way->first);
  return report;
}

protocol::LinkReports LinkMonitor::reports(const Moment& now) const {
  protocol::LinkReports all{.is_behind = lost_time_.is_behind(), .surprise_us = lost_time_.surprise_us()};
  std::ranges::copy_if(nodes_, std::back_inserter(all.nodes),
                       [this](NodeIndex node) { return dataplane_.is_running(node); });
  for (const PortIndex port : active_) {
    const std::optional<LinkSession>& session = sessions_[port];
    const bool is_unwell = session ? session->state() != LinkState::up : ports_[port].way.has_value();
    if (is_unwell && is_judged(port) && dataplane_.is_running(ports_[port].node))
      all.reports.push_back(report_on(port, now));
  }
  return all;
}

std::vector<std::pair<ResourceIndex, Micros>> LinkMonitor::silent_ways(const Moment& now) const {
  const MonitorTime time = time_at(now, now.local);
  std::vector<std::pair<ResourceIndex, Micros>> all;
  for (const PortIndex port : active_) {
    const std::optional<LinkSession>& session = sessions_[port];
    if (ports_[port].way && session && session->state() == LinkState::silent)
      all.emplace_back(protocol::way_out(ports_[port]), session->report(time).since_us - time.correction_us);
  }
  return all;
}

std::vector<std::pair<std::string, protocol::LinkReport>> LinkMonitor::measurements(const Moment& now) const {
  std::vector<std::pair<std::string, protocol::LinkReport>> all;
  for (PortIndex port = 0; port < sessions_.size(); ++port) {
    if (sessions_[port] && is_judged(port)) all.emplace_back(ports_[port].link.id, report_on(port, now));
  }
  return all;
}

}  // namespace hollowmere::agent
