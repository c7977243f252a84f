#pragma once

// The users' programs that are attached to the agents, and ready to be called.

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "converter/frozen/base/tags.h"
#include "converter/frozen/model/grant.h"
#include "converter/frozen/model/health.h"

namespace frozen {

enum class ProgramRole : std::uint8_t { source = 1, stage, sink };

// What is wrong with a program that is attached.
enum class Ailment : std::uint8_t {
  none,
  hangs,   // it does not answer
  fails,   // it gives up on frame after frame, or overruns
  spoils,  // it is a source, and its frames do that to a stage that is not to blame
};

// Frames of one chain, one after another, on all of which a stage did well or failed.
struct Streak {
  ChainKey chain = kNoChain;
  Micros from_us = 0;  // the releases of the first and the last
  Micros until_us = 0;
  bool is_good = false;
  bool goes_on = false;
  std::uint8_t stage = 0;   // from 1
  Micros good_from_us = 0;  // the last good streak before this one, if there was any
  Micros good_until_us = 0;
  bool operator==(const Streak&) const = default;

  [[nodiscard]] Micros length_us() const { return until_us - from_us; }

  FROZEN_TAGS(chain = 1, from_us = 2, until_us = 3, is_good = 4, goes_on = 5, stage = 6, good_from_us = 7,
              good_until_us = 8);
};

struct AttachedProgram {
  NodeIndex node = 0;
  ProgramRole role = ProgramRole::stage;
  std::string name;            // a stage's `program`, and otherwise the chain's id
  std::int32_t processes = 0;  // that are ready; each takes one frame or batch at a time
  Micros since_us = 0;         // when the first came, or the last went
  // With no process it is suspect, then down, and then failed, at the same ages as a silent node. One that fails
  // has none that counts while it is degraded or failed (health/judge_programs.h).
  Condition condition = Condition::healthy;
  Ailment ailment = Ailment::none;
  Micros ailing_since_us = 0;
  // In its agent's reports, those that may matter. In the ledger, those of chains that are to try another node.
  std::vector<Streak> streaks;
  bool operator==(const AttachedProgram&) const = default;

  [[nodiscard]] bool is_dead() const { return condition == Condition::failed && ailment == Ailment::none; }
  [[nodiscard]] std::tuple<NodeIndex, ProgramRole, ProgramKey> key() const { return {node, role, key_of_name(name)}; }

  FROZEN_TAGS(node = 1, role = 2, name = 3, processes = 4, since_us = 5, condition = 6, ailment = 7,
              ailing_since_us = 8, streaks = 9);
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
  // It is ready, but fails on this chain's frames, which may do better elsewhere.
  [[nodiscard]] bool is_in_doubt(NodeIndex node, ProgramKey program, ChainKey chain) const;
  [[nodiscard]] bool serves(NodeIndex node, ProgramKey program, ChainKey chain) const {
    return is_ready(node, program) && !is_in_doubt(node, program, chain);
  }
  // Whether each stage of an attached grant has its program. Other grants need none.
  [[nodiscard]] bool can_run(const Grant& grant) const;
  // Whether an attached chain has too few programs as its sources, or as its sinks, for any result to be taken.
  [[nodiscard]] bool lacks(const Spec& spec, ProgramRole end) const;
  // The nodes of its sources, or of its sinks, that have none.
  [[nodiscard]] std::vector<NodeIndex> ends_without(const Spec& spec, ProgramRole end) const;

  void set(const AttachedProgram& program);

  FROZEN_TAGS(all = 1, assumed = 2);
};

using AttachedProgramsPtr = std::shared_ptr<const AttachedPrograms>;

// How many calls of a program on a node the grant may make in each slot of the hyperperiod, apart from its seats.
std::vector<std::int32_t> calls_of(const Grant& grant, const Timing& timing, NodeIndex node, ProgramKey program);

}  // namespace frozen
