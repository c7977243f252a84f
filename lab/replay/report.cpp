#include <absl/container/flat_hash_set.h>
#include <algorithm>
#include <boost/json/value_from.hpp>

#include "replay/fault_report.h"
#include "replay/measures.h"
#include "replay/replay.h"

namespace hollowmere::lab {
namespace {

namespace json = boost::json;

json::object count_requests(const Recording& recording, std::size_t first, std::size_t end) {
  std::size_t admitted = 0, refused = 0, retired = 0, unknown = 0;
  std::map<std::string, std::size_t> reasons;
  for (std::size_t i = first; i < end; ++i) {
    const Recording::Outcome& outcome = recording.outcomes[i];
    const bool put = recording.events[i].op == Event::Op::put;
    if (!is_request(recording.events[i]) || (!put && outcome.reason == "not_found")) continue;
    ++(outcome.unknown ? unknown : !outcome.reason.empty() ? refused : put ? admitted : retired);
    if (!outcome.unknown && !outcome.reason.empty()) ++reasons[outcome.reason];
  }
  return {{"admitted", admitted},
          {"refused", refused},
          {"refused_by_reason", json::value_from(reasons)},
          {"retired", retired},
          {"unknown", unknown}};
}

// When the chain ran on the spec that was admitted at `outcome`, unless another of its requests came first.
std::optional<Micros> ran_at(const Timeline& timeline, const Recording::Outcome& outcome, Revision next_request) {
  if (outcome.running) return outcome.done;
  for (auto change = std::ranges::lower_bound(timeline, outcome.revision, {}, &Change::revision);
       change != timeline.end() && change->revision < next_request; ++change) {
    if (change->state == State::running) return change->at;
  }
  return std::nullopt;
}

json::object waits(const Recording& recording) {
  std::vector<Micros> decided, admitted, running;
  absl::flat_hash_map<std::string_view, Revision> next_request;
  for (std::size_t i = recording.events.size(); i-- > recording.initial;) {
    const Event& event = recording.events[i];
    const Recording::Outcome& outcome = recording.outcomes[i];
    if (!is_request(event)) continue;
    decided.push_back(outcome.done - outcome.due);
    if (!outcome.reason.empty()) continue;
    Revision& next = next_request.try_emplace(event.id, std::numeric_limits<Revision>::max()).first->second;
    const Revision until = std::exchange(next, outcome.revision);
    if (event.op != Event::Op::put) continue;
    admitted.push_back(outcome.done - outcome.due);
    const auto timeline = recording.timelines.find(event.id);
    if (timeline == recording.timelines.end()) continue;
    if (const auto at = ran_at(timeline->second, outcome, until)) running.push_back(*at - outcome.due);
  }
  return {{"decided", summarize(decided)}, {"admitted", summarize(admitted)}, {"running", summarize(running)}};
}

class DeliveryGroup {
 public:
  void add(const Delivery& chain) {
    ++chains_;
    all_.add(chain);
    if (chain.no_grant + chain.host_lag + chain.lost > 0) ++losing_;
    if (chain.cycles() < kCyclesToJudgeAlone) return short_lived_.add(chain);
    late_ += chain.keeps_promise() ? 0 : 1;
  }

  [[nodiscard]] json::object to_json() const {
    return {{"chains", chains_},
            {"cycles", all_.cycles()},
            {"on_time", all_.on_time},
            {"missed",
             {{"jitter", all_.jitter}, {"no_grant", all_.no_grant}, {"host_lag", all_.host_lag}, {"lost", all_.lost}}},
            {"longest_gap_cycles", all_.longest_gap_cycles},
            {"chains_that_lost_cycles", losing_},
            {"keeps_99_9", late_ == 0 && short_lived_.keeps_promise()}};
  }

 private:
  std::size_t chains_ = 0;
  std::size_t losing_ = 0;
  std::size_t late_ = 0;
  Delivery all_;
  Delivery short_lived_;
};

absl::flat_hash_set<std::string_view> moved_chains(const Recording& recording) {
  absl::flat_hash_set<std::string_view> moved;
  for (std::size_t i = 0; i < recording.events.size(); ++i) {
    const auto timeline = recording.timelines.find(recording.events[i].id);
    if (recording.events[i].op != Event::Op::put || timeline == recording.timelines.end()) continue;
    const auto change = std::ranges::find(timeline->second, recording.outcomes[i].revision, &Change::revision);
    if (change == timeline->second.end() || change == timeline->second.begin()) continue;
    if (std::prev(change)->state == State::running) moved.insert(recording.events[i].id);
  }
  return moved;
}

json::value delivery(const Recording& recording, const FaultReport& faults) {
  if (recording.samples.size() < 2 || recording.samples.back().at < recording.ended) return nullptr;
  const absl::flat_hash_set<std::string_view> moved_ids = moved_chains(recording);
  DeliveryGroup healthy, moved, failed;
  for (const auto& [id, total] : recording.samples.back().chains) {
    const Delivery added = counted_between(recording.samples.front(), total);
    if (added.cycles() == 0) continue;
    (faults.on_failed_path.contains(id) ? failed : healthy).add(added);
    if (!faults.on_failed_path.contains(id) && moved_ids.contains(id)) moved.add(added);
  }
  return {{"healthy_paths", healthy.to_json()}, {"moved", moved.to_json()}, {"failed_paths", failed.to_json()}};
}

json::object final_states(const Recording& recording) {
  std::map<std::string, std::size_t> counts{{"admitted", 0}, {"running", 0}, {"displaced", 0}, {"revoked", 0}};
  for (const auto& [id, timeline] : recording.timelines) {
    if (timeline.back().state != State::retired) ++counts[std::string(name_of(timeline.back().state))];
  }
  return json::value_from(counts).as_object();
}

}  // namespace

json::object report(const Recording& recording) {
  const FaultReport faults = report_faults(recording);
  json::object load = count_requests(recording, 0, recording.initial);
  load["decided_ms"] = milliseconds(recording.loaded - recording.began);
  load["running_ms"] = milliseconds(recording.started - recording.began);
  json::object changes = count_requests(recording, recording.initial, recording.events.size());
  changes["duration_ms"] = milliseconds(recording.ended - recording.started);
  changes["retries"] = recording.retries;
  return {{"load", load},
          {"changes", changes},
          {"waits_ms", waits(recording)},
          {"faults", faults.faults},
          {"false_alarms", faults.false_alarms},
          {"delivery", delivery(recording, faults)},
          {"chains", final_states(recording)},
          {"revision", recording.last.revision},
          {"event_gaps", recording.last.gaps}};
}

}  // namespace hollowmere::lab
