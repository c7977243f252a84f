#pragma once

// The users' programs that are attached to the agents, and ready to be called.

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "base/tags.h"
#include "model/grant.h"
#include "model/health.h"

namespace hollowmere {

enum class ProgramRole : std::uint8_t { source = 1, stage, sink };

std::string_view name_of(ProgramRole role);

struct AttachedProgram {
  NodeIndex node = 0;
  ProgramRole role = ProgramRole::stage;
  std::string name;            // a stage's `program`, and otherwise the chain's id
  std::int32_t processes = 0;  // that are ready; each takes one frame at a time
  Micros since_us = 0;         // when the first came, or the last went
  // With no process it is suspect, then down, and then failed, at the same ages as a silent node.
  Condition condition = Condition::healthy;
  bool operator==(const AttachedProgram&) const = default;

  [[nodiscard]] std::tuple<NodeIndex, ProgramRole, ProgramKey> key() const { return {node, role, key_of_name(name)}; }

  TAGS(node = 1, role = 2, name = 3, processes = 4, since_us = 5, condition = 6);
};

struct AttachedPrograms {
  std::vector<AttachedProgram> all;  // by key; one that has gone stays for a while
  bool assumed = false;              // there are no agents, so every program counts as ready on every node

  // Null if it is not known there.
  [[nodiscard]] const AttachedProgram* find(NodeIndex node, ProgramRole role, ProgramKey program) const;
  [[nodiscard]] std::span<const AttachedProgram> on(NodeIndex node) const;
  [[nodiscard]] std::int32_t processes(NodeIndex node, ProgramRole role, ProgramKey program) const;
  [[nodiscard]] bool is_ready(NodeIndex node, ProgramKey program) const {
    return processes(node, ProgramRole::stage, program) > 0;
  }
  // Whether each stage of an attached grant has its program. Other grants need none.
  [[nodiscard]] bool can_run(const Grant& grant) const;
  // Whether the chain needs a program as its source or its sink, and has none.
  [[nodiscard]] bool lacks(const Spec& spec, ProgramRole end) const;

  void set(const AttachedProgram& program);

  TAGS(all = 1, assumed = 2);
};

using AttachedProgramsPtr = std::shared_ptr<const AttachedPrograms>;

// How many calls of a program on a node the grant may make in each slot of the hyperperiod, apart from its seats.
std::vector<std::int32_t> calls_of(const Grant& grant, const Timing& timing, NodeIndex node, ProgramKey program);

}  // namespace hollowmere
