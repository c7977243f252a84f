#pragma once

// What the agents offer attached chains: the users' programs that are ready to be called, and their own machines.

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <utility>
#include <vector>

#include "base/tags.h"
#include "model/grant.h"
#include "model/health.h"
#include "model/machine.h"

namespace hollowmere {

enum class ProgramRole : std::uint8_t { source = 1, stage, sink };

std::string_view name_of(ProgramRole role);

// What is wrong with a program that is attached.
enum class Ailment : std::uint8_t {
  none,
  hangs,   // it does not answer
  fails,   // it gives up on frame after frame, or overruns
  spoils,  // it is a source, and its frames do that to a stage that is not to blame
};

std::string_view name_of(Ailment ailment);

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
  bool is_deadly = false;  // the program has died on these frames more than once, which no single kill explains
  bool operator==(const Streak&) const = default;

  [[nodiscard]] Micros length_us() const { return until_us - from_us; }

  TAGS(chain = 1, from_us = 2, until_us = 3, is_good = 4, goes_on = 5, stage = 6, good_from_us = 7, good_until_us = 8,
       is_deadly = 9);
};

// A chain's source, as stage 0, or one of its stages, from 1.
struct ChainStage {
  ChainKey chain = kNoChain;
  std::uint8_t stage = 0;
  auto operator<=>(const ChainStage&) const = default;

  TAGS(chain = 1, stage = 2);
};

// A stage's process has died or hung with a frame of this chain in hand.
struct Death {
  ChainKey chain = kNoChain;
  NodeIndex node = 0;
  Micros at_us = 0;
  bool is_alone = false;        // no other frame of its batch can have been the cause
  bool is_repeated = false;     // it is not this chain's first on that node
  bool had_answered = false;    // the program on that node had done well on earlier frames of the chain
  bool is_only_feared = false;  // the process is far overdue, but may still answer
  bool operator==(const Death&) const = default;

  TAGS(chain = 1, node = 2, at_us = 3, is_alone = 4, is_repeated = 5, had_answered = 6, is_only_feared = 7);
};

// A chain whose frames may kill a program (health/judge_deaths.h). It gets no new seat in that program's batches.
struct Suspect {
  ProgramKey program = 0;
  ChainKey chain = kNoChain;
  std::vector<Death> deaths;      // the latest on each node, by node
  std::vector<NodeIndex> barred;  // the nodes on which it gets no new grant for that program, ascending
  bool is_cleared = false;        // only in a verdict, which then ends the suspicion
  bool operator==(const Suspect&) const = default;

  [[nodiscard]] std::pair<ProgramKey, ChainKey> key() const { return {program, chain}; }

  TAGS(program = 1, chain = 2, deaths = 3, barred = 4, is_cleared = 5);
};

// Of one program on one node.
inline constexpr std::size_t kMostStreaks = 64;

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
  std::vector<ChainStage> failing;  // those for which it has failed frame after frame, and made no result since
  // These two are only in its agent's reports.
  std::vector<Death> deaths;
  bool keeps_dying = false;       // it goes as soon as it has attached, whatever the frames
  std::optional<NodeIndex> host;  // of a hosted device, whose program may be attached on each of its hosts
  bool operator==(const AttachedProgram&) const = default;

  void set_ailment(Ailment what, Micros from_us) {
    ailment = what;
    ailing_since_us = from_us;
  }
  [[nodiscard]] bool is_dead() const { return condition == Condition::failed && ailment == Ailment::none; }
  // The node whose agent tells of it.
  [[nodiscard]] NodeIndex witness() const { return host.value_or(node); }
  [[nodiscard]] auto key() const { return std::tuple(node, role, key_of_name(name), witness()); }

  TAGS(node = 1, role = 2, name = 3, processes = 4, since_us = 5, condition = 6, ailment = 7, ailing_since_us = 8,
       streaks = 9, failing = 10, deaths = 11, keeps_dying = 12, host = 20);
};

struct AttachedPrograms {
  std::vector<AttachedProgram> all;  // by key; one that has gone stays for a while
  bool assumed = false;              // there are no agents, so every program counts as ready on every node
  std::vector<Suspect> suspects;     // by key
  Machines machines;

  // Null if it is not known there. Of a hosted device it gives the one on that host, or else the best on any.
  [[nodiscard]] const AttachedProgram* find(NodeIndex node, ProgramRole role, ProgramKey program,
                                            std::optional<NodeIndex> host = std::nullopt) const;
  [[nodiscard]] std::span<const AttachedProgram> on(NodeIndex node) const;
  [[nodiscard]] std::int32_t processes(NodeIndex node, ProgramRole role, ProgramKey program,
                                       std::optional<NodeIndex> host = std::nullopt) const;
  [[nodiscard]] bool is_ready(NodeIndex node, ProgramKey program) const {
    return processes(node, ProgramRole::stage, program) > 0;
  }
  // It is ready, but fails on this chain's frames, which may do better elsewhere.
  [[nodiscard]] bool is_in_doubt(NodeIndex node, ProgramKey program, ChainKey chain) const;
  // Null unless the chain's frames are suspected of killing the program.
  [[nodiscard]] const Suspect* suspect(ProgramKey program, ChainKey chain) const;
  [[nodiscard]] bool is_barred(NodeIndex node, ProgramKey program, ChainKey chain) const;
  // Whether the chain may get a new grant there.
  [[nodiscard]] bool serves(NodeIndex node, ProgramKey program, ChainKey chain) const {
    return is_ready(node, program) && !is_in_doubt(node, program, chain) && !is_barred(node, program, chain);
  }
  // Whether each stage of an attached grant has its program. Other grants need none.
  [[nodiscard]] bool can_run(const Grant& grant) const;
  // Whether an attached chain has too few programs as its sources, or as its sinks, for any result to be taken.
  [[nodiscard]] bool lacks(const Spec& spec, ProgramRole end) const;
  // The nodes of its sources, or of its sinks, that have none.
  [[nodiscard]] std::vector<NodeIndex> ends_without(const Spec& spec, ProgramRole end) const;

  void set(const AttachedProgram& program);
  void set_suspect(const Suspect& suspect);

  TAGS(all = 1, assumed = 2, suspects = 3, machines = 50);
};

using AttachedProgramsPtr = std::shared_ptr<const AttachedPrograms>;

// How many calls of a program on a node the grant may make in each slot of the hyperperiod, apart from its seats.
std::vector<std::int32_t> calls_of(const Grant& grant, const Timing& timing, NodeIndex node, ProgramKey program);

}  // namespace hollowmere
