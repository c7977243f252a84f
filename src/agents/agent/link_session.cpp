#include "agent/link_session.h"

#include <cstdlib>
#include <utility>

#include "agent/ways.h"
#include "model/keep_alives.h"
#include "model/timers.h"

namespace hollowmere::agent {
namespace {

using protocol::LinkState;

// The next stall may be so many times longer than those seen.
constexpr Micros kStallMargin = 4;
// A frame that is switched so much later can still reach its sink before it lags too far.
constexpr Micros kLongestWait = micros(timers::kMaxLag) / 4;
// Lost datagrams are asked for again. Up to this share, that keeps the promise on a path of any length.
constexpr double kBearableLoss = 0.02;
// Errors beyond that share which make a link degraded. At a loss of 5% that takes under 3 s, and at 1% many hours.
constexpr double kExcessErrors = 8;
// A path may cross a link twice, and a frame also waits for ticks.
constexpr Micros kBearableDelay = micros(timers::kMaxLag) / 3;
// Delays add up along a path, so any link with this much may be one too many. It must last, unlike a host's stall.
constexpr Micros kNoticeableDelay = micros(timers::kTick) / 2;
constexpr Micros kLastingDelay = micros(timers::kMaxLag);
// Frames that miss for such a delay of less than timers::kTickSlack, beyond one in timers::kHoldFor.
constexpr double kExcessSlowMisses = 5;
// A dropout takes several keep-alives in a row. One in this time costs a chain the 0.1% that it may miss.
constexpr Micros kBearableDropoutEvery = 25 * kSecond;
constexpr double kExcessDropouts = 3;
// Random loss, at the most that is bearable, has fifty single losses for each that looks like a dropout.
constexpr double kDropoutsForEachSingleLoss = 0.1;
// So the third outage within timers::kFlapWindow overflows.
constexpr double kExcessOutages = 2;
constexpr double kLossAverageOver = 256;  // keep-alives

// A link that has fallen silent may still carry reports in one direction. Any other way comes first.
constexpr int kDistanceOverASilence = protocol::kNoWayToControllers / 2;

// The last keep-alive that may be missed gets a little time to be late. The steps let one look serve many links.
Micros detection_time_after(Micros awake, const MonitorSettings& settings) {
  const Micros step = settings.tick_us / 5;
  return (awake + settings.detect_multiplier * settings.tick_us + 5 * step / 2) / step * step;
}

// A shorter deafness is a reason to use fallbacks, but not to doubt the link.
Micros least_deafness_ms(const MonitorSettings& settings) {
  return std::max<Micros>(settings.detect_multiplier * settings.tick_us / kMillisecond, 1);
}

Micros missed_at(Micros heard, const MonitorSettings& settings) {
  return heard + settings.tick_us + micros(timers::kSwitchMargin);
}

}  // namespace

LinkSession::LinkSession(LinkIndex link, NodeIndex node, bool inner, Micros link_delay_us, Duration grace,
                         const MonitorTime& now)
    : link_(link),
      node_(node),
      inner_(inner),
      confirmed_awake_(now.awake + (inner ? 0 : micros(grace))),
      confirmed_local_(now.local),
      heard_local_(now.local),
      worked_local_(now.local),
      arrived_local_(now.local),
      received_awake_(now.awake),
      received_local_(now.local),
      link_delay_us_(link_delay_us),
      since_local_(now.local) {}

void LinkSession::succeed(const LinkSession& old) {
  heard_local_ = old.heard_local_;
  defect_from_ = std::min(old.defect_from_, old.far_missed_local_);
  pulses_ = old.pulses_;
  confirmed_process_ = old.confirmed_process_;
  outages_ = old.outages_;
  received_local_ = old.received_local_;
}

protocol::KeepAlive LinkSession::keep_alive(const MonitorSettings& settings, const MonitorTime& now) const {
  Micros deaf_ms = 0;
  if (refusing_ || now.awake - settings.unread_us >= detection_time_after(received_awake_, settings)) {
    deaf_ms = std::clamp<Micros>((now.local - heard_local_) / kMillisecond, 1, UINT16_MAX);
  } else if (!inner_ && echo_ && now.local - settings.unread_us > missed_at(arrived_local_, settings)) {
    deaf_ms = std::min(ceil_div(now.local - arrived_local_, kMillisecond), least_deafness_ms(settings) - 1);
  } else if (now.local - late_local_ <= 2 * settings.tick_us && now.local - lost_local_ > micros(timers::kMaxLag)) {
    deaf_ms = protocol::KeepAlive::kOnlyLate;
  }
  return {.discriminator = settings.discriminator,
          .sequence = static_cast<std::uint16_t>(now.awake / settings.tick_us),
          .deaf_ms = static_cast<std::uint16_t>(deaf_ms),
          .stalls_ms = static_cast<std::uint8_t>(settings.stalls_us / kMillisecond),
          .correction_us = now.correction_us,
          .echo = echo_,
          .distance = settings.distance};
}

bool LinkSession::receive(const protocol::KeepAlive& keep_alive, const dataplane::Arrival& arrival,
                          const MonitorSettings& settings, const MonitorTime& now) {
  const auto& echo = keep_alive.echo;
  if (!is_instant(keep_alive.sent_us) || !is_instant(keep_alive.correction_us) ||
      (echo && !is_instant(echo->transit_us)))
    return false;
  const auto is_clock_off = [&] { return clock_.is_off() || std::abs(card_lead_us_) > settings.clock_error_us; };
  const bool was_clock_off = is_clock_off();
  if (!echo_ || echo_->discriminator != keep_alive.discriminator) {
    clock_ = {};
    sequence_ = keep_alive.sequence - 1;
    confirmed_sequence_ = sequence_ - 1;  // its predecessor has taken frames with it
  }
  const Micros elapsed_us = now.local - std::exchange(received_local_, now.local);
  outages_.leak(static_cast<double>(elapsed_us) / micros(timers::kFlapWindow));
  dropouts_.leak(static_cast<double>(elapsed_us) / kBearableDropoutEvery);
  slow_misses_.leak(static_cast<double>(elapsed_us) / micros(timers::kHoldFor));
  if (!count_losses(keep_alive.sequence, settings, now)) return false;

  ClockOffset::Sample sample{.elapsed_us = elapsed_us,
                             .transit_us = arrival.stamp_us - keep_alive.sent_us,
                             .corrections_us = keep_alive.correction_us - now.correction_us};
  if (echo && echo->discriminator == settings.discriminator)
    sample.transit_back_us = echo->transit_us + sample.corrections_us;
  echo_ = {keep_alive.discriminator, sample.transit_us + sample.corrections_us};
  clock_.add(sample, settings.clock_error_us);
  transit_us_ = sample.transit_us;
  // A transit includes the offset of the two clocks, so it counts only as far as the round trip bears it out.
  lasting_excess_.add(std::min(transit_us_ - link_delay_us_, 2 * (clock_.delay_us() - link_delay_us_)),
                      settings.tick_us);
  const bool is_far_deaf = keep_alive.deaf_ms >= least_deafness_ms(settings);
  // The echo of an end that is deaf is old, and may be from before a step of this clock.
  if (!is_far_deaf && is_too_slow(arrival.frames_lag, settings)) count_error(settings, now);

  received_awake_ = now.awake;
  far_stalls_ms_ = keep_alive.stalls_ms;
  far_distance_ = keep_alive.distance;
  // A frame in its place would have been dropped.
  card_lead_us_ = -arrival.card_transit_us;
  refusing_ = is_clock_off() || sample.transit_us > link_delay_us_ + micros(timers::kMaxLag);
  // The way carries again, and a wrong clock keeps it silent. The part that had cut it does not explain that.
  if (Ways::is_way(link_) && state_ == LinkState::silent && !was_clock_off && is_clock_off()) since_local_ = now.local;
  arrived_local_ = arrival.local;
  note_lapses(pulses_.note_keep_alive(arrival.local));
  note_far_deafness(keep_alive.deaf_ms * kMillisecond, arrival.local, settings);
  if (is_far_deaf) worked_local_ = std::min(worked_local_, arrival.local - keep_alive.deaf_ms * kMillisecond);
  if (refusing_ || is_far_deaf) return false;
  const bool has_restarted =
      std::exchange(confirmed_process_, keep_alive.discriminator).value_or(keep_alive.discriminator) !=
      keep_alive.discriminator;
  if (state_ == LinkState::silent || has_restarted) come_up(has_restarted, settings, now);
  const Micros missed = keep_alive_missed_at(settings);
  const bool has_lost = static_cast<std::uint16_t>(sequence_ - confirmed_sequence_) != 1;
  lateness_us_ -= lateness_us_ * settings.tick_us / micros(timers::kFlapWindow);
  if (has_lost) lost_local_ = arrival.local;
  if (arrival.local > missed && has_lost) {
    defect_from_ = std::min(defect_from_, missed);
    defect_until_ = arrival.local;
  } else if (arrival.local > missed) {
    late_local_ = arrival.local;
    note_lateness(arrival.local - missed);
  }
  confirmed_sequence_ = sequence_;
  confirmed_awake_ = now.awake;
  confirmed_local_ = now.local;
  heard_local_ = worked_local_ = arrival.local;
  held_up_us_ = held_up_us(sample.transit_us);
  // A link that turns slow begins with a silence. Only a keep-alive that comes in good time says that all is well
  // again.
  const bool stays_bad = state_ >= LinkState::degraded && sample.transit_us > link_delay_us_ + kBearableDelay;
  late_since_local_ = stays_bad ? std::min(late_since_local_, arrival.local) : kNever;
  // What a stall has held up comes all at once, with the latest close behind. On a slow link the next is late too.
  if (stays_bad && state_ == LinkState::silent && arrival.local - late_since_local_ < settings.tick_us / 2)
    return false;
  return enter(stays_bad ? LinkState::degraded : working_state(now), now.local);
}

void LinkSession::receive(const protocol::Pulse& pulse, const dataplane::Arrival& arrival, Micros now_local) {
  if (!is_instant(pulse.sent_us)) return;
  const Micros heard_local = arrival.local - held_up_us(arrival.stamp_us - pulse.sent_us);
  note_lapses(pulses_.receive(pulse, arrival.local, heard_local, now_local));
}

void LinkSession::note_lapses(const Pulses::Lapses& lapses) {
  for (const auto& [from, until, has_lost] : lapses) {
    if (!has_lost) {
      note_lateness(until - from);
      continue;
    }
    defect_from_ = std::min(defect_from_, from);
    defect_until_ = until;
  }
}

// No proof bounds how long a keep-alive waits behind reserved frames. One that has waited longer than a gap allows for
// shows only that the way worked that much earlier. So the next is due sooner, and a failure is still noticed in time.
Micros LinkSession::held_up_us(Micros transit_us) const {
  if (!Ways::is_way(link_)) return 0;
  return std::clamp<Micros>(transit_us - link_delay_us_ - kKeepAliveQueueing, 0, micros(timers::kMaxLag));
}

Micros LinkSession::keep_alive_missed_at(const MonitorSettings& settings) const {
  return missed_at(heard_local_ - held_up_us_, settings);
}

// Once chains have suffered, the link stays bad for as long as it is slow. Otherwise they would keep coming back.
bool LinkSession::is_too_slow(bool frames_lag, const MonitorSettings& settings) {
  const Micros excess_us = clock_.delay_us() - link_delay_us_;
  slow_for_us_ = excess_us > kNoticeableDelay ? slow_for_us_ + settings.tick_us : 0;
  slows_chains_ = slow_for_us_ >= kLastingDelay &&
                  (slows_chains_ || (frames_lag && excess_us > kNoticeableDelay + stalls_us(settings)));
  return slows_chains_ || excess_us > kBearableDelay;
}

void LinkSession::note_lateness(Micros late_us) {
  if (late_us < kLongestWait) lateness_us_ = std::max(lateness_us_, late_us + micros(timers::kSwitchMargin));
}

// The frames that a link loses one way are this end's to send on. What it did not send in time says nothing of the
// link.
void LinkSession::note_far_deafness(Micros deaf_us, Micros arrived_local, const MonitorSettings& settings) {
  const Micros missed = missed_at(std::max(arrived_local - deaf_us, settings.resumed_local), settings);
  if (missed < arrived_local) {
    far_missed_local_ = std::min(far_missed_local_, missed);
  } else if (far_missed_local_ != kNever && deaf_us == protocol::KeepAlive::kOnlyLate * kMillisecond) {
    note_lateness(arrived_local - std::exchange(far_missed_local_, kNever));
  } else if (far_missed_local_ != kNever) {
    defect_from_ = std::min(defect_from_, std::exchange(far_missed_local_, kNever));
    defect_until_ = arrived_local;
  }
}

void LinkSession::skip_to(const MonitorSettings& settings, const MonitorTime& tick) {
  sequence_ = confirmed_sequence_ = static_cast<std::uint16_t>(tick.awake / settings.tick_us);
  confirmed_awake_ = received_awake_ = tick.awake;
  confirmed_local_ = heard_local_ = worked_local_ = arrived_local_ = received_local_ = tick.local;
}

bool LinkSession::count_losses(std::uint16_t sequence, const MonitorSettings& settings, const MonitorTime& now) {
  const auto step = static_cast<std::int16_t>(sequence - sequence_);
  // One that was overtaken was not lost after all. After a long silence the numbers may have come round.
  if (step <= 0 && state_ != LinkState::silent) {
    errors_.leak(1);
    dropouts_.leak(1);
    loss_ = std::max(0.0, loss_ - 1 / kLossAverageOver);
    return false;
  }
  sequence_ = sequence;
  // An outage says no more about the rate of loss than a short gap does.
  const std::int32_t sent = std::clamp<std::int32_t>(step, 1, settings.detect_multiplier);
  loss_ += (sent - 1 - sent * loss_) / kLossAverageOver;
  errors_.leak(sent * kBearableLoss);
  if (sent > 1) count_error(settings, now);
  if (sent > 1) count_dropouts(step - 1, settings, now);
  return true;
}

// One that was reported as a silence counts too, unless the link was down: a suspicion may end before a chain has left.
// What overflows the socket of a host that has stalled is no loss of the link's.
void LinkSession::count_dropouts(std::int32_t lost, const MonitorSettings& settings, const MonitorTime& now) {
  if (lost == 1) return dropouts_.leak(kDropoutsForEachSingleLoss);
  const bool was_down = state_ == LinkState::silent && lost * settings.tick_us >= micros(timers::kDownAfter);
  if (was_down || settings.unread_us > 0 || now.local - settings.resumed_local < 2 * settings.tick_us) return;
  const Micros apart_us = std::min(now.local - std::exchange(dropout_local_, now.local), kBearableDropoutEvery);
  // It is not well before it has gone without one for longer than it used to.
  if (dropouts_.overflows(kExcessDropouts))
    degraded_until_ = std::max(degraded_until_, now.local + std::max(2 * apart_us, micros(timers::kHoldFor)));
}

// Those that come in one burst have one cause.
void LinkSession::count_error(const MonitorSettings& settings, const MonitorTime& now) {
  if (now.awake - error_awake_ < settings.tick_us / 2) return;
  error_awake_ = now.awake;
  if (errors_.overflows(kExcessErrors)) degrade(now.local);
}

// A late timer makes a frame late too, and another link would be no better. A keep-alive is stamped when it leaves, so
// it shows whether the time went on the way.
void LinkSession::note_late_frame(const LateFrame& frame, const MonitorSettings& settings, const MonitorTime& now) {
  if (transit_us_ > link_delay_us_ + std::max(frame.allowed_us, micros(timers::kSwitchMargin)))
    count_error(settings, now);
  // A shorter delay is no proof, unless it lasts and costs frames. One so short that it may be the hosts' own stacks'
  // must cost several, and be most of their delay.
  const Micros excess_us = lasting_excess_.us();
  if (!frame.is_missed || excess_us <= frame.allowed_us) return;
  if (excess_us > micros(timers::kTickSlack) ||
      (frame.jitter_us <= 2 * excess_us && slow_misses_.overflows(kExcessSlowMisses)))
    degrade(now.local);
}

void LinkSession::degrade(Micros now_local) {
  degraded_until_ = std::max(degraded_until_, now_local + micros(timers::kHoldFor));
}

// A host that has only stalled sends its frames late, and none is lost. That is no outage.
void LinkSession::come_up(bool has_restarted, const MonitorSettings& settings, const MonitorTime& now) {
  const bool lost_frames = has_restarted ||
                           static_cast<std::uint16_t>(sequence_ - confirmed_sequence_) >= settings.detect_multiplier ||
                           now.awake - confirmed_awake_ > micros(timers::kMaxLag);
  if (lost_frames && outages_.overflows(kExcessOutages)) held_until_ = now.local + micros(timers::kHoldFor);
}

Micros LinkSession::due(const MonitorSettings& settings) const {
  return detection_time_after(confirmed_awake_, settings);
}

Micros LinkSession::due_local(const MonitorSettings& settings) const {
  return heard_local_ + detection_time_after(0, settings) - settings.tick_us / 10;
}

std::uint8_t LinkSession::distance(const MonitorSettings& settings, Micros now_local) const {
  if (inner_ || now_local - arrived_local_ >= micros(timers::kPromise)) return protocol::kNoWayToControllers;
  const bool works = now_local - heard_local_ < settings.detect_multiplier * settings.tick_us;
  return std::min<int>(far_distance_ + (works ? 1 : kDistanceOverASilence), protocol::kNoWayToControllers);
}

Micros LinkSession::stalls_us(const MonitorSettings& settings) const {
  return inner_ ? 0 : std::max(settings.stalls_us, far_stalls_ms_ * kMillisecond);
}

bool LinkSession::judge(const MonitorSettings& settings, const MonitorTime& now) {
  // Only a keep-alive ends a silence, not more patience.
  if (state_ == LinkState::silent || now.awake < due(settings)) return false;
  const Micros most_us = micros(timers::kMostPatience);
  if (now.local - confirmed_local_ <= std::min(most_us, settings.tick_us + kStallMargin * stalls_us(settings)))
    return false;
  // An end that has slept through most of a silence must still wait for the rest, since the other may be waking too.
  return enter(LinkState::silent, std::max(worked_local_, now.local - most_us));
}

std::optional<protocol::Defect> LinkSession::take_defect(const MonitorSettings& settings, const MonitorTime& now) {
  const Micros missed = std::min({keep_alive_missed_at(settings), far_missed_local_, pulses_.missed_at()});
  const bool goes_on = now.local > missed;
  if (goes_on) {
    defect_from_ = std::min(defect_from_, missed);
    defect_until_ = now.local;
  }
  const bool went_on = std::exchange(defect_goes_on_, goes_on);
  if (defect_from_ == kNever) {
    if (!went_on) return std::nullopt;
    const Micros end_us = defect_until_ + now.correction_us;
    return protocol::Defect{.from_us = end_us, .until_us = end_us, .ended = true, .was_only_late = true};
  }
  // A simulated link's own delay does not hold up a keep-alive, but a real one's would.
  return protocol::Defect{std::exchange(defect_from_, kNever) + now.correction_us + link_delay_us_,
                          defect_until_ + now.correction_us, state_ == LinkState::silent, !goes_on};
}

bool LinkSession::may_be_stall(const protocol::Defect& defect, const MonitorSettings& settings) const {
  const Micros wait_us = std::min(
      kStallMargin / 2 * std::max(stalls_us(settings), lateness_us_) - micros(timers::kSwitchMargin), kLongestWait);
  return !defect.ended && !defect.confirmed && defect.until_us - defect.from_us + link_delay_us_ < wait_us;
}

Micros LinkSession::heard_before(const protocol::Defect& defect, const MonitorSettings& settings) const {
  const Micros every_us = pulses_.far_every_us() > 0 ? pulses_.far_every_us() : settings.tick_us;
  return defect.from_us - link_delay_us_ - every_us - micros(timers::kSwitchMargin);
}

Micros LinkSession::overdue_at(const MonitorSettings& settings) const {
  return std::min(keep_alive_missed_at(settings), pulses_.missed_at()) + 1;
}

LinkState LinkSession::working_state(const MonitorTime& now) const {
  return now.local < degraded_until_ ? LinkState::degraded : now.local < held_until_ ? LinkState::held : LinkState::up;
}

bool LinkSession::enter(LinkState state, Micros since_local) {
  if (std::exchange(state_, state) == state) return false;
  since_local_ = since_local;
  return true;
}

protocol::LinkReport LinkSession::report(const MonitorTime& now) const {
  // A clock that was wrong when the last keep-alive came may still be so.
  const bool is_cut = Ways::is_way(link_) && state_ == LinkState::silent && !refusing_ &&
                      now.local - arrived_local_ >= micros(timers::kLeastPatience);
  return {.link = link_,
          .witness = node_,
          .state = state_,
          .since_us = since_local_ + now.correction_us,
          .loss_ppm = is_cut ? protocol::kAllLostPpm : static_cast<std::uint32_t>(loss_ * 1e6),
          .delay_us = clock_.delay_us(),
          .offset_us = clock_.lead_us() + card_lead_us_};
}

}  // namespace hollowmere::agent
