#include "api/timings.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <algorithm>
#include <array>

#include "api/parts.h"
#include "api/routes.h"
#include "api/survey.h"
#include "model/walk.h"

namespace hollowmere::api {
namespace {

const Jitter& profile_of(const Plant& plant, ResourceIndex resource) {
  static const Jitter kNone;
  const std::uint32_t index = index_of_resource(resource);
  const JitterIndex jitter = is_link_resource(resource) ? plant.links()[index].jitter : plant.nodes()[index].jitter;
  return jitter == kNoJitter ? kNone : plant.layout().profiles[jitter];
}

// Nothing unless the chain has a grant that calls the program there.
std::optional<Micros> declared_time(const Plant& plant, const Chain& chain, const protocol::Timed& subject) {
  if (subject.stage >= chain.spec->stages.size()) return std::nullopt;
  const Stage& stage = chain.spec->stages[subject.stage];
  const NodeIndex node = index_of_resource(subject.resource);
  const auto runs_there = [&](const Holding& holding) {
    return *holding.spec == *chain.spec && std::ranges::any_of(jobs_of(*holding.grant), [&](const WalkedHop& job) {
      return job.stage() == subject.stage && job.resource == subject.resource;
    });
  };
  if (stage.program != subject.program || std::ranges::none_of(chain.grants, runs_there)) return std::nullopt;
  const std::vector<std::int32_t> times = batch_times_on(stage, plant.nodes()[node]);
  const std::size_t frames = std::max<std::size_t>(1, subject.frames);
  return frames <= times.size() ? std::optional(times[frames - 1]) : std::nullopt;
}

// A node's jitter includes its programs' overruns. If one of them is at fault, it says nothing of the node.
void blame_stages_first(std::vector<Comparison>& all) {
  absl::flat_hash_set<ResourceIndex> overrun;
  for (const Comparison& one : all) {
    if (one.is_stage() && one.breach) overrun.insert(one.subject().resource);
  }
  for (Comparison& one : all) {
    if (!one.is_stage() && overrun.contains(one.subject().resource)) one.breach.reset();
  }
}

// Those that no longer run there, or under another spec.
std::vector<const protocol::Measurement*> former_stages(const controller::Reply& reply,
                                                        const std::vector<Comparison>& all) {
  absl::flat_hash_set<const protocol::Measurement*> present;
  for (const Comparison& one : all) present.insert(one.measured);
  std::vector<const protocol::Measurement*> former;
  for (const protocol::TimingsPtr& timings : reply.cluster->timings) {
    for (const protocol::Measurement& one : timings->all) {
      if (!present.contains(&one) && reply.view->plant->has_part(part_of(one.subject.resource))) former.push_back(&one);
    }
  }
  return former;
}

void add_bins(std::string& text, const analysis::Histogram& histogram) {
  format::write_list(text, histogram.series().bins, [&](const analysis::Series::Bin& bin) {
    format::write_list(text, std::array{bin.us, bin.count},
                       [&](std::int64_t number) { format::write_number(text, number); });
  });
}

}  // namespace

std::vector<Comparison> compare_timings(const controller::Reply& reply, const Census& census) {
  std::vector<Comparison> all;
  if (!reply.view || reply.cluster->timings.empty()) return all;
  const Plant& plant = *reply.view->plant;
  absl::flat_hash_map<std::string, const Chain*> attached;
  for (const ChainPtr& chain : census.of_note) {
    if (chain->spec->attached) attached.emplace(chain->id(), chain.get());
  }
  for (const protocol::TimingsPtr& timings : reply.cluster->timings) {
    for (const protocol::Measurement& measured : timings->all) {
      const ResourceIndex resource = measured.subject.resource;
      if (!plant.has_part(part_of(resource))) continue;
      Comparison one{&measured, &profile_of(plant, resource)};
      if (one.is_stage()) {
        const auto chain = attached.find(measured.subject.chain);
        const auto wcet_us =
            chain != attached.end() ? declared_time(plant, *chain->second, measured.subject) : std::nullopt;
        if (!wcet_us) continue;
        one.wcet_us = *wcet_us;
      }
      // A link is timed by two clocks, and the proof allows for their difference apart from the profile.
      const Micros allowance_us = is_link_resource(resource) ? plant.timing().clock_error_us : one.wcet_us;
      one.breach = (one.is_stage() ? analysis::find_overrun : analysis::find_breach)(measured.recent, *one.profile,
                                                                                     allowance_us);
      all.push_back(one);
    }
  }
  std::ranges::sort(all, {}, &Comparison::subject);
  blame_stages_first(all);
  return all;
}

const Comparison* find_comparison(const std::vector<Comparison>& all, const protocol::Timed& subject) {
  const Comparison* found = nullptr;
  for (auto one = std::ranges::lower_bound(all, subject, {}, &Comparison::subject); one != all.end(); ++one) {
    protocol::Timed of_any_size = one->subject();
    of_any_size.frames = 0;
    if (of_any_size != subject || (found != nullptr && found->breach)) break;
    found = &*one;
  }
  return found;
}

void add_comparison(Object& out, const Comparison& comparison) {
  const analysis::Histogram& recent = comparison.measured->recent;
  out.add("samples", recent.samples())
      .add("median_us", recent.passed_by(0.5))
      .add("p99_us", recent.passed_by(1e-2))
      .add("p999_us", recent.passed_by(1e-3))
      .add("longest_us", recent.longest_us);
  if (comparison.is_stage()) {
    out.add("program", comparison.subject().program)
        .add("wcet_us", comparison.wcet_us)
        .add("frames", std::max(1, +comparison.subject().frames));
  } else {
    const Jitter& profile = *comparison.profile;
    out.add("profile", profile.name.empty() ? std::nullopt : std::optional(profile.name))
        .add("declared_p99_us", analysis::passed_by(profile, 1e-2))
        .add("declared_p999_us", analysis::passed_by(profile, 1e-3));
  }
  if (const auto& breach = comparison.breach)
    Object(out.key("broken")).add("above_us", breach->us).add("samples", breach->count).add("allowed", breach->allowed);
}

void get_timings(Call& call) {
  call.ask(controller::ReadCluster{}, [](Call& call, controller::Reply& reply) {
    if (!reply.view) return call.refuse(Reason::no_quorum, "this controller has not yet caught up with the others");
    std::vector<Comparison> all = compare_timings(reply, call.context.surveys.census(*reply.view));
    const auto stages = std::ranges::stable_partition(all, [](const Comparison& one) { return !one.is_stage(); });
    const auto add = [&](Object& entry, const Comparison& one) {
      add_resource(entry, *reply.view->plant, one.subject().resource);
      if (one.is_stage()) entry.add("chain", one.subject().chain).add("stage", +one.subject().stage);
      add_comparison(entry, one);
      add_bins(entry.key("bins"), one.measured->recent);
      if (!one.is_stage()) add_bins(entry.key("all_bins"), one.measured->total);
    };
    const auto add_former = [&](Object& entry, const protocol::Measurement* one) {
      add_resource(entry, *reply.view->plant, one->subject.resource);
      entry.add("program", one->subject.program)
          .add("frames", std::max(1, +one->subject.frames))
          .add("samples", one->recent.samples())
          .add("longest_us", one->recent.longest_us);
    };
    call.answer(json([&](Object& out) {
      out.objects("jitter", std::span(all.begin(), stages.begin()), add)
          .objects("run_times", stages, add)
          .objects("former_run_times", former_stages(reply, all), add_former);
    }));
  });
}

}  // namespace hollowmere::api
