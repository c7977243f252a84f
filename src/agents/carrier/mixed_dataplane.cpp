#include "carrier/mixed_dataplane.h"

#include <algorithm>
#include <utility>

namespace hollowmere::carrier {

void MixedDataplane::configure(const protocol::Slice& slice, const Moment& now) {
  SimulatedDataplane::configure(slice, now);
  orders_.emplace_back(slice_ = slice);
  has_new_ports_ = false;
}

void MixedDataplane::open_ports(std::span<const protocol::Slice::Port> ports, const Moment& now) {
  SimulatedDataplane::open_ports(ports, now);
  slice_.ports.insert(slice_.ports.end(), ports.begin(), ports.end());
  has_new_ports_ = true;
}

void MixedDataplane::close_ports(std::span<const LinkIndex> links, const Moment& now) {
  SimulatedDataplane::close_ports(links, now);
  std::erase_if(slice_.ports, [&](const auto& port) { return std::ranges::binary_search(links, port.index); });
}

void MixedDataplane::send(ResourceIndex link, protocol::DefectNotice notice, const Moment& now) {
  const dataplane::Port* port = grants_.contains(notice.grant) ? fabric().port(link) : nullptr;
  if (port != nullptr && port->channel != nullptr) port->channel->hurry();
  SimulatedDataplane::send(link, notice, now);
}

void MixedDataplane::send(ResourceIndex link, protocol::LinkNotice notice, const Moment& now) {
  const dataplane::Port* port = protects_real_frames() ? fabric().port(link) : nullptr;
  if (port != nullptr && port->channel != nullptr) port->channel->hurry();
  SimulatedDataplane::send(link, notice, now);
}

// The simulated side has the grant too, so that its sinks expect it and its fallbacks keep off its slots.
void MixedDataplane::install(const protocol::Install& install, Micros loaded_local, const Moment& now) {
  SimulatedDataplane::install(install, loaded_local, now);
  const protocol::HoldingView& holding = install.holding;
  if (!holding.spec->attached) return;
  has_real_segments_ |= std::ranges::any_of(holding.grant->hops, &Hop::is_paced);
  Attached& grant = grants_[holding.id];
  if (holding.spec->protection != Protection::none && !std::exchange(grant.is_protected, true)) ++protected_;
  if (std::exchange(has_new_ports_, false)) orders_.emplace_back(slice_);
  orders_.emplace_back(install);
}

void MixedDataplane::start(GrantId grant, Micros first_release_us) {
  if (!grants_.contains(grant)) return SimulatedDataplane::start(grant, first_release_us);
  orders_.emplace_back(Start{grant, first_release_us});
}

void MixedDataplane::stop(GrantId grant, Micros stop_us) {
  if (!grants_.contains(grant)) return SimulatedDataplane::stop(grant, stop_us);
  orders_.emplace_back(Stop{grant, stop_us});
}

void MixedDataplane::pause(GrantId grant, Micros pause_us) {
  if (!grants_.contains(grant)) return SimulatedDataplane::pause(grant, pause_us);
  orders_.emplace_back(Pause{grant, pause_us});
}

void MixedDataplane::switch_over(GrantId fallback, const protocol::Defect& defect, const protocol::Bypass& bypass,
                                 const Moment& now) {
  SimulatedDataplane::switch_over(fallback, defect, bypass, now);
  if (grants_.contains(fallback)) orders_.emplace_back(SwitchOver{fallback, defect});
}

// Simulated frames yield to the claims of real ones. They occupy no wire, so the carrier need not know of theirs.
void MixedDataplane::on_claim(const protocol::ReserveClaim& claim, std::uint32_t hop) {
  if (grants_.contains(claim.grant)) orders_.emplace_back(ClaimReserve{claim, hop});
}

void MixedDataplane::remove(GrantId grant, Micros at_us, const Moment& now) {
  SimulatedDataplane::remove(grant, at_us, now);
  const auto removed = grants_.extract(grant);
  if (!removed) return;
  if (removed.mapped().is_protected) --protected_;
  orders_.emplace_back(protocol::Remove{grant, at_us});
}

void MixedDataplane::begin_duty(const protocol::BeginDuty& begin, const Moment& now) {
  SimulatedDataplane::begin_duty(begin, now);
  if (!begin.attached) return;
  duties_[begin.duty.generation] = {begin.chain, begin.duty.from_us};
  // The carrier goes on between two orders. Told of an end that an abort has long taken back, it would give up the
  // frames that are on their way.
  for (auto order = orders_.rbegin(); order != orders_.rend(); ++order) {
    const auto* end = std::get_if<protocol::EndDuty>(&*order);
    if (end == nullptr && !std::holds_alternative<protocol::BeginDuty>(*order)) break;
    if (end == nullptr || end->generation != begin.duty.generation) continue;
    orders_.erase(std::next(order).base());
    break;
  }
  orders_.emplace_back(begin);
}

void MixedDataplane::end_duty(const protocol::EndDuty& end) {
  SimulatedDataplane::end_duty(end);
  const auto duty = duties_.find(end.generation);
  if (duty == duties_.end() && end.from_us == 0 && has_real_grants()) orders_.emplace_back(end);
  if (duty == duties_.end() || duty->second.from_us > end.from_us) return;
  duties_.erase(duty);
  orders_.emplace_back(end);
}

void MixedDataplane::set_duties(const protocol::Table& table, const Moment& now) {
  auto over = duties_;
  for (const protocol::BeginDuty& begin : table.duties) over.erase(begin.duty.generation);
  SimulatedDataplane::set_duties(table, now);
  for (const auto& [generation, duty] : over) {
    if (duties_.erase(generation) > 0) orders_.emplace_back(protocol::EndDuty{duty.chain, generation, table.at_us});
  }
}

void MixedDataplane::set_stints(const protocol::SetStints& news) {
  news.stints.empty() ? void(with_stints_.erase(news.chain)) : void(with_stints_.insert(news.chain));
  orders_.emplace_back(news);
}

void MixedDataplane::set_stints(const protocol::Table& table) {
  const auto before = std::exchange(with_stints_, {});
  for (const protocol::SetStints& news : table.stints) set_stints(news);
  for (const std::string& chain : before) {
    if (!with_stints_.contains(chain)) orders_.emplace_back(protocol::SetStints{chain});
  }
}

void MixedDataplane::inject(const dataplane::Fault& fault) {
  SimulatedDataplane::inject(fault);
  orders_.emplace_back(fault);
}

void MixedDataplane::set_clock(const SetClock& clock) {
  if (std::exchange(clock_, clock) != clock) orders_.emplace_back(clock);
}

void MixedDataplane::note(const PortUse& use, const Moment& now) {
  dataplane::Port* port = fabric().port(use.port);
  if (port == nullptr) return;
  if (!use.has_sent) return port->parcels.note_received(now.local);
  fabric().send(*port, protocol::ParcelsSent{}, now.local);
}

void MixedDataplane::count(const std::vector<Outcome>& outcomes, const Moment& now) {
  for (const Outcome& outcome : outcomes) {
    const dataplane::Sinks::Key key(outcome.generation, outcome.sink);
    outcome.parts > 0 ? sinks().count_parts(key, outcome.parts, outcome.fate, now.plant)
                      : sinks().arrive(key, outcome.release_us, outcome.fate, now.plant);
  }
}

}  // namespace hollowmere::carrier
