#include "ledger/grants/duty.h"

#include <algorithm>

#include "ledger/grants/orders.h"
#include "model/graph.h"
#include "model/hosted.h"
#include "model/timers.h"

namespace hollowmere::ledger {

namespace {

// A sink that the grant is without stays where it has been counted.
std::vector<SinkHost> hosts_of_sinks(const Plant& plant, const Spec& spec, const Grant& grant,
                                     std::span<const SinkHost> former) {
  std::vector<SinkHost> hosts;
  if (!plant.has_segments()) return hosts;
  for (const Sink& sink : sinks_of(spec)) {
    if (!plant.is_hosted(sink.node)) continue;
    NodeIndex host = sink_host(plant, grant, sink.node);
    if (host == sink.node) {
      const auto known = std::ranges::find(former, sink.node, &SinkHost::sink);
      const bool stays = known != former.end() && may_run_on(plant, sink.node, known->host);
      host = stays ? known->host : plant.nodes()[sink.node].hosts.front();
    }
    hosts.push_back({sink.node, host});
  }
  return hosts;
}

// The best grant that runs. Until a new one does, an old one may still be bringing frames to the old host.
const Holding* carrier_of(const Version& version) {
  for (const Phase phase : {Phase::active, Phase::installing}) {
    for (const Holding& holding : version.grants) {
      if (holding.phase == phase && !holding.is_held && !holding.grant->is_fallback()) return &holding;
    }
  }
  return nullptr;
}

std::vector<SinkHost> hosts_at(const ChainRecord& chain, Micros at_us) {
  std::vector<SinkHost> hosts = chain.duty->hosts;
  for (const Stint& stint : chain.stints) {
    const auto own = std::ranges::find(hosts, stint.end.device, &SinkHost::sink);
    if (own != hosts.end() && !stint.end.is_source && stint.from_us <= at_us) own->host = stint.host;
  }
  return hosts;
}

// Of the best grant whose term has that instant.
Micros phase_at(const Version& version, const Duty& duty, Micros at_us) {
  const auto best = std::ranges::find_if(version.grants, [&](const Holding& one) {
    return one.generation == duty.generation && !one.is_held && one.from_us <= at_us && at_us < end_of_term(one);
  });
  return best != version.grants.end() ? best->grant->release_us : Cycles(duty).phase_of(duty.from_us);
}

}  // namespace

void begin_duty(const Plant& plant, ChainRecord& chain, const Version& version, Micros at_us) {
  const Spec& spec = *version.spec;
  const auto best = std::ranges::find(version.grants, version.generation, &Holding::generation);
  const Cycles cycles(spec);
  Micros from_us = at_us;
  if (best != version.grants.end())
    from_us =
        cycles.first_release(best->is_reported ? cycles.phase_of(best->start_us) : best->grant->release_us, at_us);
  chain.duty = duty_of(spec, version.generation, from_us);
  static const Grant kNoGrant;
  const Holding* carrier = carrier_of(version);
  if (carrier == nullptr && best != version.grants.end()) carrier = &*best;
  chain.duty->hosts = hosts_of_sinks(plant, spec, carrier != nullptr ? *carrier->grant : kNoGrant, {});
}

void follow_hosts(const Plant& plant, ChainRecord& chain, const Version& version, Micros now_us) {
  const Holding* carrier = plant.has_segments() && !version.spec->attached ? carrier_of(version) : nullptr;
  Duty& duty = *chain.duty;
  if (carrier == nullptr || carrier->generation != duty.generation) return;
  std::vector<SinkHost> hosts = hosts_of_sinks(plant, *version.spec, *carrier->grant, duty.hosts);
  if (hosts == duty.hosts) return;
  duty.hosts = std::move(hosts);
  // In a drain both hosts get the next cycle.
  std::int64_t cycle = cycles_ended_by(duty, std::max(carrier->start_us, now_us)) + 1;
  if (carrier->repairs && carrier->phase == Phase::active) {
    // A repair's frames count from its first, as far as the old host cannot have counted those cycles as missed yet.
    cycle = cycles_ended_by(duty, std::max(carrier->start_us, now_us - micros(timers::kMaxLag)));
  }
  duty.from_us = chain.duty_ended_us = Cycles(duty).after(duty.from_us, std::max<std::int64_t>(cycle, 1));
}

void follow_stints(const Chain* before, ChainRecord& chain, const Version* version) {
  if (!chain.duty || chain.stints.empty() || version == nullptr || !version->spec->attached) return;
  Duty& duty = *chain.duty;
  if (before == nullptr || !before->duty || before->duty->generation != duty.generation ||
      before->duty->from_us != duty.from_us)
    duty.hosts = hosts_at(chain, duty.from_us);
  Micros at_us = -kNever;
  for (const Stint& stint : chain.stints) {
    if (!stint.end.is_source && (version->until_us == 0 || stint.from_us < version->until_us))
      at_us = std::max(at_us, stint.from_us);
  }
  if (at_us <= duty.from_us || hosts_at(chain, at_us) == duty.hosts) return;
  duty.hosts = hosts_at(chain, at_us);
  // Each host counts the frames of its own side of the instant, at their own phase.
  const Cycles cycles(duty);
  chain.duty_ended_us = cycles.first_release(cycles.phase_of(duty.from_us), at_us);
  duty.from_us = cycles.first_release(phase_at(*version, duty, at_us), at_us);
}

void end_duty(ChainRecord& chain, Micros until_us) {
  if (!chain.duty) return;
  chain.duty_ended_us = until_us;
  chain.duty.reset();
}

bool has_former_duty(const ChainRecord& chain, const Version& committed) {
  return chain.duty && chain.duty->generation < committed.generation && committed.has_frames && !committed.over();
}

void pass_former_duty(const Plant& plant, ChainRecord& chain, const Version& committed, Micros switched_us) {
  const Micros at_us = std::max(committed.from_us, switched_us);
  const Cycles cycles(*chain.duty);
  end_duty(chain, cycles.first_release(cycles.phase_of(chain.duty->from_us), at_us));
  begin_duty(plant, chain, committed, at_us);
}

// During a migration its grants may have several phases.
Micros first_withheld(const Version& version, Micros at_us) {
  Micros first_us = kNever;
  for (const Holding& holding : version.grants) {
    if (holding.generation != version.generation) continue;
    const Micros release_us = Cycles(*version.spec).first_release(holding.grant->release_us, at_us);
    if (holding.phase == Phase::active || release_us < holding.stop_us) first_us = std::min(first_us, release_us);
  }
  return first_us != kNever ? first_us : at_us;
}

Micros end_of_overlap(const Version& version, Micros at_us) {
  const Cycles cycles(*version.spec);
  for (const Holding& old : version.grants) {
    if (old.generation != version.generation || old.phase != Phase::active || old.start_us >= at_us) continue;
    // A move to an earlier phase cuts the last period short, though its frame has left and no new one stands for it.
    const Micros last_us = cycles.after(old.start_us, cycles.between(old.start_us, at_us - 1));
    if (cycles.containing(last_us) < cycles.containing(at_us)) return cycles.after(last_us, 1);
  }
  return at_us;
}

}  // namespace hollowmere::ledger
