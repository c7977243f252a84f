#include "analysis/steps.h"

namespace hollowmere::analysis {

StepReader::StepReader(const Plant& plant, const Spec& spec, const Grant& grant)
    : plant_(plant), spec_(spec), release_(grant.release_us / plant.timing().slot_us), payload_(spec.bytes) {}

const Step& StepReader::read(const Hop& hop) {
  step_.chances.resize(0);
  if (is_link_resource(hop.resource)) {
    read_link(hop);
  } else {
    read_node(hop);
  }
  return step_;
}

// Slides a window over the budget's slots: it starts at the ready slot, and ends where it holds the whole message.
void StepReader::read_link(const Hop& hop) {
  const Link& link = plant_.links()[index_of_resource(hop.resource)];
  step_.delay_us = Micros{link.delay_us} + plant_.timing().clock_error_us;
  step_.jitter = &plant_.jitter(link.jitter);

  const std::int64_t needed = wire_bytes(payload_);
  auto last = hop.runs.begin();
  std::int64_t taken = 0;  // slots of `last` that the window has reached
  std::int64_t held = 0;
  for (const Run& run : hop.runs) {
    for (std::int64_t slot = run.first; slot < std::int64_t{run.first} + run.count; ++slot) {
      while (held < needed) {
        if (taken == last->count) {
          if (++last == hop.runs.end()) return;
          taken = 0;
        }
        ++taken;
        held += last->amount;
      }
      step_.chances.push_back({slot - release_, last->first + taken - release_});
      held -= run.amount;
    }
  }
}

void StepReader::read_node(const Hop& hop) {
  const Stage& stage = spec_.stages[stage_++];
  payload_ = stage.out_bytes;
  step_.delay_us = 0;
  const Node& node = plant_.nodes()[index_of_resource(hop.resource)];
  step_.jitter = &plant_.jitter(node.jitter);

  const std::int64_t length = ceil_div(wcet_on(stage, node), plant_.timing().slot_us);
  for (const Run& run : hop.runs) {
    const std::int64_t first = run.first - release_;
    for (std::int64_t slot = first; slot + length <= first + run.count; ++slot) {
      step_.chances.push_back({slot, slot + length});
    }
  }
}

}  // namespace hollowmere::analysis
