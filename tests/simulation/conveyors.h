#pragma once

#include <set>

#include "simulation/agents.h"
#include "simulation/record.h"

namespace hollowmere::simulation {

// Most attached chains that can have a trigger get one. Their period becomes the standing one.
Spec with_trigger(Spec spec, std::uint64_t seed);

// Bring parts to the cameras of triggered chains, mostly within the rate. Each of a camera's hosts pushes each part.
class Conveyors {
 public:
  Conveyors(World& world, const Record& record, Agents& agents) : world_(world), record_(record), agents_(agents) {}

  void start();

 private:
  void feed(const attachment::Program& source);
  [[nodiscard]] SpecPtr spec_for(const attachment::Program& source) const;

  World& world_;
  const Record& record_;
  Agents& agents_;
  std::set<attachment::Program> fed_;
};

}  // namespace hollowmere::simulation
