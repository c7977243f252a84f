#include "replay/fault_report.h"

#include <algorithm>
#include <boost/json/value_from.hpp>

#include "replay/measures.h"

namespace hollowmere::lab {
namespace {

namespace json = boost::json;

constexpr Micros kLateNews = 2 * kSecond;  // a fault may still displace a chain this long after it was restored
constexpr Micros kAftermath = 2 * kSecond;

struct Fault {
  std::size_t index = 0;
  Micros start = 0;
  Micros end = kNever;
  absl::flat_hash_set<PartIndex> parts;
  const Recording::DeliverySample* before = nullptr;
  const Recording::DeliverySample* after = nullptr;
  std::size_t hit = 0, displaced = 0, replaced = 0, revoked = 0, retired = 0;
  std::vector<Micros> outages;
  std::vector<Micros> replacements;
  Micros slowest = 0;  // to be running again or revoked
};

// The parts that an event names, and the devices that live in the agents of its nodes.
absl::flat_hash_set<PartIndex> parts_of(const Event& event, const Plant& plant) {
  absl::flat_hash_set<PartIndex> parts;
  for (const LinkIndex link : event.links) parts.insert(link_part(link));
  for (const NodeIndex node : event.nodes) {
    parts.insert(node_part(node));
    for (const Plant::Port& port : plant.ports(node)) {
      if (plant.home(port.to) == node) parts.insert(node_part(port.to));
    }
  }
  return parts;
}

Fault locate(const Recording& recording, std::size_t index) {
  Fault fault{index, recording.outcomes[index].done};
  // A cut leaves every scheduled path as it was.
  if (recording.events[index].op != Event::Op::cut) fault.parts = parts_of(recording.events[index], *recording.plant);
  absl::flat_hash_set<PartIndex> down = fault.parts;
  for (std::size_t i = index; i < recording.events.size() && !down.empty(); ++i) {
    if (recording.events[i].op != Event::Op::restore) continue;
    for (const PartIndex part : parts_of(recording.events[i], *recording.plant)) down.erase(part);
    if (down.empty()) fault.end = recording.outcomes[i].done;
  }
  for (const Recording::DeliverySample& sample : recording.samples) {
    if (sample.at <= fault.start) fault.before = &sample;
    if (sample.at >= fault.start + kAftermath && fault.after == nullptr) fault.after = &sample;
  }
  return fault;
}

bool touches(const Fault& fault, const Change& change) {
  return std::ranges::any_of(change.parts, [&](PartIndex part) { return fault.parts.contains(part); });
}

// A repaired chain may lose its new place to another chain of the same failure.
bool is_ousted(const Fault& fault, const Change& change) {
  return std::ranges::any_of(change.named, [&](PartIndex part) { return fault.parts.contains(part); });
}

// The first status that was on a failed part while it was down.
const Change* first_hit(const Fault& fault, const Timeline& timeline) {
  for (std::size_t i = 0; i < timeline.size() && timeline[i].at <= fault.end; ++i) {
    if (i + 1 < timeline.size() && timeline[i + 1].at < fault.start) continue;
    if (touches(fault, timeline[i])) return &timeline[i];
  }
  return nullptr;
}

// Whether it has run clear of the fault after `since`, and is still clear of it at `change`.
bool has_run_clear(const Fault& fault, const Change* since, const Change& change) {
  const auto runs_clear = [&](const Change& one) { return one.state == State::running && !touches(fault, one); };
  return since < &change && std::any_of(since, &change, runs_clear) && !touches(fault, change);
}

class FaultBook {
 public:
  explicit FaultBook(const Recording& recording) : recording_(recording) {
    for (std::size_t i = 0; i < recording.events.size(); ++i) {
      const Event& event = recording.events[i];
      if (!is_request(event) && event.op != Event::Op::restore) faults_.push_back(locate(recording, i));
    }
    for (const auto& [id, timeline] : recording.timelines) enter(id, timeline);
  }

  [[nodiscard]] FaultReport report() const { return {to_json(), false_alarms(), hit_}; }

 private:
  [[nodiscard]] json::object false_alarms() const {
    return {{"links", recording_.false_alarms},
            {"chains_displaced", falsely_displaced_},
            {"chains_revoked", falsely_revoked_}};
  }

  [[nodiscard]] json::array to_json() const {
    json::array all;
    for (const Fault& fault : faults_) {
      all.emplace_back(json::object{{"at_ms", recording_.events[fault.index].at_ms},
                                    {"what", describe_fault(recording_.events[fault.index], *recording_.plant)},
                                    {"controllers", json::value_from(recording_.outcomes[fault.index].controllers)},
                                    {"on_path", fault.hit},
                                    {"displaced", fault.displaced},
                                    {"replaced", fault.replaced},
                                    {"revoked", fault.revoked},
                                    {"retired", fault.retired},
                                    {"unresolved", fault.displaced - fault.replaced - fault.revoked - fault.retired},
                                    {"outage_ms", summarize(fault.outages)},
                                    {"replacement_ms", summarize(fault.replacements)},
                                    {"slowest_ms", milliseconds(fault.slowest)}});
    }
    return all;
  }

  // Each time that a chain is displaced or revoked is blamed on the latest fault on its path, if there is one.
  void enter(const std::string& id, const Timeline& timeline) {
    std::vector<const Change*> hits(faults_.size());
    std::ranges::transform(faults_, hits.begin(), [&](const Fault& fault) { return first_hit(fault, timeline); });
    std::vector<std::optional<std::size_t>> last_trouble(faults_.size());
    for (std::size_t i = 1; i < timeline.size(); ++i) {
      const Change& change = timeline[i];
      const bool trouble = change.state == State::displaced || change.state == State::revoked;
      if (!trouble || change.state == timeline[i - 1].state) continue;
      std::size_t blamed = faults_.size();
      for (std::size_t f = 0; f < faults_.size(); ++f) {
        const bool meanwhile = faults_[f].start <= change.at && change.at <= faults_[f].end + kLateNews;
        // A chain that has got away from a fault can still meet a false alarm, which is no part of that outage.
        const bool got_away = last_trouble[f] && timeline[i - 1].state == State::running &&
                              (change.at > faults_[f].end || !touches(faults_[f], change));
        if (hits[f] == nullptr || hits[f] > &change || !meanwhile) continue;
        if (is_ousted(faults_[f], change)) blamed = f;
        if (got_away) continue;
        if (!has_run_clear(faults_[f], last_trouble[f] ? &timeline[*last_trouble[f]] : hits[f], change)) blamed = f;
      }
      if (blamed < faults_.size()) {
        last_trouble[blamed] = i;
      } else {
        ++(change.state == State::revoked ? falsely_revoked_ : falsely_displaced_);
      }
    }
    for (std::size_t f = 0; f < faults_.size(); ++f) {
      if (hits[f] == nullptr) continue;
      hit_.insert(id);
      ++faults_[f].hit;
      const bool revoked = last_trouble[f] && follow(faults_[f], timeline, *last_trouble[f]) == State::revoked;
      if (!revoked) measure(faults_[f], id, hits[f]->period_us);
    }
  }

  static State follow(Fault& fault, const Timeline& timeline, std::size_t from) {
    ++fault.displaced;
    for (const Change& change : std::span(timeline).subspan(from)) {
      if (change.state == State::displaced || change.state == State::admitted) continue;
      ++(change.state == State::running   ? fault.replaced
         : change.state == State::revoked ? fault.revoked
                                          : fault.retired);
      if (change.state == State::running) fault.replacements.push_back(change.at - fault.start);
      fault.slowest = std::max(fault.slowest, change.at - fault.start);
      return change.state;
    }
    return State::displaced;
  }

  static void measure(Fault& fault, const std::string& id, Micros period_us) {
    if (fault.before == nullptr || fault.after == nullptr) return;
    const auto counted = fault.after->chains.find(id);
    if (counted == fault.after->chains.end()) return;
    const Delivery added = counted_between(*fault.before, counted->second);
    if (added.cycles() > 0) fault.outages.push_back(static_cast<Micros>(added.longest_gap_cycles) * period_us);
  }

  const Recording& recording_;
  std::vector<Fault> faults_;
  absl::flat_hash_set<std::string> hit_;
  std::size_t falsely_displaced_ = 0;
  std::size_t falsely_revoked_ = 0;
};

}  // namespace

FaultReport report_faults(const Recording& recording) { return FaultBook(recording).report(); }

}  // namespace hollowmere::lab
