#include "health/verdict_log.h"

#include <boost/json/array.hpp>
#include <boost/json/value.hpp>

#include "health/way_words.h"

namespace hollowmere::health {
namespace {

void cite(VerdictRecord& record, const Plant& plant, const Testimony& last, const protocol::LinkReport* report,
          PlantTime now) {
  if (!last.exists()) return;
  VerdictRecord::Witness witness{plant.nodes()[last.node].id, last.controller, now - last.sent()};
  if (report != nullptr) {
    witness.report = *report;
    witness.report_age = last.sent() - plant_time(report->since_us);
  }
  record.witnesses.push_back(std::move(witness));
}

void cite_ends(VerdictRecord& record, const Plant& plant, const Evidence& evidence, const Way& way, PlantTime now) {
  for (const Way& out : {way, reversed(way)}) {
    const Testimony& last = evidence.of(plant.from(out.first));
    cite(record, plant, last, last.report_on(out), now);
  }
}

// The first of those on the part that either end has reported.
std::optional<Way> reported_way(const WaysInUse& ways, const Evidence& evidence, PartIndex part) {
  std::optional<Way> first;
  for (const KnownWay* way : ways.on(part)) {
    if (std::ranges::any_of(way->ends, [&](NodeIndex end) { return report_on(evidence, *way, end) != nullptr; }))
      first = std::min(way->name, first.value_or(way->name));
  }
  return first;
}

}  // namespace

VerdictRecord record_of(const ledger::SetHealth::Verdict& verdict, const Plant& plant, const Evidence& evidence,
                        PlantTime now, const WaysInUse* ways) {
  VerdictRecord record{plant.part_id(verdict.part), is_link_part(verdict.part), verdict.condition};
  const std::uint32_t index = index_of_part(verdict.part);
  if (record.is_link ? plant.is_paced(link_resource(index, false)) : plant.is_passive(index)) {
    if (const auto way = ways != nullptr ? reported_way(*ways, evidence, verdict.part) : std::nullopt)
      cite_ends(record, plant, evidence, *way, now);
  } else if (record.is_link) {
    for (const NodeIndex end : {plant.links()[index].a, plant.links()[index].b})
      cite(record, plant, evidence.of(end), evidence.of(end).report_on(LinkIndex(index)), now);
  } else {
    cite(record, plant, evidence.of(index), nullptr, now);
  }
  return record;
}

VerdictRecord record_of_way(const ledger::BadWay& verdict, const Plant& plant, const Evidence& evidence,
                            PlantTime now) {
  VerdictRecord record{plant.links()[verdict.link].id, true, verdict.condition, verdict.way.tree};
  cite_ends(record, plant, evidence, verdict.way, now);
  return record;
}

boost::json::object describe(const VerdictRecord& record) {
  boost::json::array witnesses;
  for (const auto& [node, controller, age, report, report_age] : record.witnesses) {
    boost::json::object witness{{"node", node}, {"controller", nullptr}, {"age_us", micros(age)}};
    if (controller) witness["controller"] = *controller;
    if (report) {
      if (report->state == protocol::LinkState::silent) witness["silent_us"] = micros(report_age);
      witness["loss_ppm"] = report->loss_ppm;
      witness["delay_us"] = report->delay_us;
      witness["offset_us"] = report->offset_us;
    }
    witnesses.push_back(std::move(witness));
  }
  boost::json::object fields{{record.is_link ? "link" : "node", record.part},
                             {"condition", name_of(record.condition)},
                             {"witnesses", std::move(witnesses)},
                             {"commit_us", micros(record.commit)}};
  if (record.tree) fields["way_in_tree"] = *record.tree;
  return fields;
}

}  // namespace hollowmere::health
