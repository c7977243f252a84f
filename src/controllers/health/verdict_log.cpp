#include "health/verdict_log.h"

#include <boost/json/array.hpp>
#include <boost/json/value.hpp>

namespace hollowmere::health {

VerdictRecord record_of(const ledger::SetHealth::Verdict& verdict, const Plant& plant, const Evidence& evidence,
                        PlantTime now) {
  VerdictRecord record{plant.part_id(verdict.part), is_link_part(verdict.part), verdict.condition};
  const std::uint32_t index = index_of_part(verdict.part);
  const auto cite = [&](NodeIndex node) {
    const Testimony& last = evidence.of(node);
    if (!last.exists()) return;
    VerdictRecord::Witness witness{plant.nodes()[node].id, last.controller, now - last.sent()};
    if (const protocol::LinkReport* report = record.is_link ? last.report_on(index) : nullptr) {
      witness.report = *report;
      witness.report_age = last.sent() - plant_time(report->since_us);
    }
    record.witnesses.push_back(std::move(witness));
  };
  cite(record.is_link ? plant.links()[index].a : NodeIndex(index));
  if (record.is_link) cite(plant.links()[index].b);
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
  return {{record.is_link ? "link" : "node", record.part},
          {"condition", name_of(record.condition)},
          {"witnesses", std::move(witnesses)},
          {"commit_us", micros(record.commit)}};
}

}  // namespace hollowmere::health
