// Tries every order in which a few requests, faults, reports and instants can meet, on the real ledger.
//
//   change_search [--expect TEXT]
//
// With --expect it succeeds only if it finds a violation with that text, which is how the planted bugs are tested.

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <atomic>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "base/codec.h"
#include "changes/two_lines.h"
#include "ledger/grants/orders.h"

namespace hollowmere::ledger {
namespace {

struct Violation {
  std::string text;
};

void require(bool holds, const char* otherwise) {
  if (!holds) throw Violation{otherwise};
}

// What a request that the ledger has taken asks of each line: a model, "retired", or nothing.
struct Asked {
  ChangeId id = 0;
  std::array<std::string, 2> wishes;
};

// All that the ledger does not know.
struct Outside {
  std::array<ChainPtr, 2> heard;      // the status that each camera follows
  std::array<bool, 2> is_dead{};      // that camera
  std::array<bool, 2> is_retired{};   // by a request of its own, and not put since
  std::vector<std::string> answered;  // line and model, for each that has had a good frame; ascending
  std::vector<Asked> asked;
  std::uint32_t happened = 0;  // a bit for each of the scenario's happenings
  bool has_waiver = false;
  bool is_unheard = false;  // since a restore
};

struct World {
  Ledger ledger;
  Outside outside;
};

// False if it cannot happen now.
using Deed = std::function<bool(World&)>;
struct Happening {
  std::string name;
  Deed deed;
};

Happening asking(const std::array<std::string, 2>& wishes, std::optional<Instant> at = {}) {
  const auto deed = [=](World& world) {
    std::vector<Step> steps;
    for (std::size_t line = 0; line < wishes.size(); ++line) {
      if (wishes[line] == "retired") steps.emplace_back(Retire{kLines[line]});
      if (wishes[line].starts_with('v')) steps.emplace_back(put_of(kLines[line], wishes[line]));
    }
    const bool is_alone = steps.size() == 1;
    const Revision before = world.ledger.tables().revision;
    const Outcome outcome = world.ledger.apply(request(std::move(steps), at));
    if (outcome.again || outcome.refusal) return false;
    for (std::size_t line = 0; line < wishes.size(); ++line) {
      if (!wishes[line].empty() && (wishes[line] != "retired" || is_alone))
        world.outside.is_retired[line] = wishes[line] == "retired";
    }
    if (outcome.revision != before) world.outside.asked.push_back({outcome.changes.at(0), wishes});
    return true;
  };
  return {fmt::format("ask{} a={} b={}", at ? " for later" : "", wishes[0], wishes[1]), deed};
}

bool has_effect(World& world, const std::function<void()>& act) {
  const Revision before = world.ledger.tables().revision;
  act();
  return world.ledger.tables().revision != before;
}

// The grant that the camera sends on, by what it has heard.
const Holding* sending(const World& world, std::size_t line) {
  const Micros now_us = world.ledger.tables().time_us;
  const Holding* last = nullptr;
  for (const Holding& holding : world.outside.heard[line]->grants) {
    const bool is_due = !holding.is_held && holding.from_us <= now_us && now_us < end_of_term(holding);
    if (is_due && (last == nullptr || holding.from_us > last->from_us)) last = &holding;
  }
  return world.outside.is_dead[line] ? nullptr : last;
}

bool answer(World& world, std::size_t line, Finding finding) {
  const Holding* holding = sending(world, line);
  if (holding == nullptr || world.outside.is_unheard) return false;
  if (const std::string name = kLines[line] + holding->spec->stages[0].program;
      finding == Finding::passed && !std::ranges::binary_search(world.outside.answered, name))
    world.outside.answered.insert(std::ranges::lower_bound(world.outside.answered, name), name);
  return has_effect(world, [&] {
    for (const Check check : entries_of(holding->checklist.untested))
      world.ledger.apply({Checked{kLines[line], holding->id, check, finding, "it is broken"}});
  });
}

bool kill_camera(World& world) {
  Ledger& ledger = world.ledger;
  world.outside.is_dead[1] = true;
  ledger.apply({SetHealth{{{node_part(kSecondCamera), Condition::failed, ledger.tables().time_us}}}});
  return true;
}

// The leader finds no other place for a version of the line.
bool give_up(World& world, std::size_t line) {
  const ChainPtr chain = world.ledger.find(kLines[line]);
  const std::optional<Need> need = need_of(world.ledger.tables(), *chain);
  if (!need || !need->is_last_chance()) return false;
  const Repair::Item item{.id = chain->id(),
                          .spec_revision = need->version->spec_revision,
                          .revocation = make_refusal(Reason::path_failed, "there is no other place"),
                          .generation = need->version->generation};
  require(has_effect(world,
                     [&] {
                       world.ledger.apply({Repair{{item}, 1, world.ledger.tables().reliefs}});
                     }),
          "a last try changes nothing");
  return true;
}

bool restore(World& world) {
  world.ledger.apply({Register{{kSwitch}, "before"}});
  Tables tables = decode_tables(encode_tables(world.ledger.tables(), Form::backup));
  begin_epoch(tables, 2, tables.revision + 1'000);
  tables.plant_version = 1;  // which the requests here are planned for
  world.ledger = Ledger(std::move(tables));
  world.ledger.apply({SetHealth{{{node_part(kSwitch), Condition::unreachable, world.ledger.tables().time_us}}}});
  return world.outside.is_unheard = true;
}

bool come_back(World& world) {
  if (!std::exchange(world.outside.is_unheard, false)) return false;
  world.ledger.apply({Register{{kSwitch}, "after"}});
  world.ledger.apply({SetHealth{{{node_part(kSwitch), Condition::healthy, world.ledger.tables().time_us}}}});
  return true;
}

// To the next time at which the ledger or a camera does something by itself.
bool wait(World& world) {
  const Micros now_us = world.ledger.tables().time_us;
  Micros next_us = world.ledger.next_expiry();
  for (const ChainPtr& heard : world.outside.heard) {
    for (const Holding& holding : heard->grants) {
      if (holding.from_us > now_us) next_us = std::min(next_us, holding.from_us);
    }
  }
  if (next_us != kNever) world.ledger.advance(next_us);
  return next_us != kNever;
}

// Once its minute is over, a change that has had a chain revoked is left to an operator.
bool attend(World& world) {
  return std::ranges::any_of(world.outside.asked, [&](const Asked& asked) {
    const ChangePtr change = world.ledger.find_change(asked.id);
    return change->state == ChangeState::trial && change->reason &&
           !change->aborts_on_failure(world.ledger.tables().time_us) &&
           world.ledger.find((*change->reason)->chains.at(0))->state == State::revoked &&
           has_effect(world, [&] { world.ledger.apply({Cancel{.change = asked.id}}); });
  });
}

// What agents, the leader and an operator who is called do by themselves, at any pace.
std::vector<Happening> routine() {
  std::vector<Happening> all{{"time passes", wait}, {"the agent is back", come_back}, {"an operator attends", attend}};
  for (std::size_t line = 0; line < kLines.size(); ++line) {
    const auto add = [&](const char* what, const Deed& deed) {
      all.push_back({fmt::format("{} {}", kLines[line], what), deed});
    };
    const auto can_talk = [line](const World& world) {
      return !world.outside.is_dead[line] && !world.outside.is_unheard;
    };
    add("hears", [=](World& world) {
      const ChainPtr status = world.ledger.find(kLines[line]);
      return can_talk(world) && std::exchange(world.outside.heard[line], status)->revision != status->revision;
    });
    add("reports", [=](World& world) {
      const Chain& heard = *world.outside.heard[line];
      return can_talk(world) && has_effect(world, [&] {
               for (const Holding& holding : heard.grants)
                 world.ledger.apply({Started{heard.id(), holding.id, world.ledger.tables().time_us}});
               world.ledger.apply({Confirm{heard.id(), heard.order, {camera_of(heard.id())}}});
             });
    });
    add("has a good frame", [=](World& world) { return answer(world, line, Finding::passed); });
    add("has no place", [=](World& world) { return give_up(world, line); });
  }
  return all;
}

bool may_send(const Holding& holding, Micros now_us) {
  return !holding.is_held && end_of_term(holding) > std::max(now_us, holding.from_us);
}

void check_cameras(const World& world, std::size_t line) {
  const Tables& tables = world.ledger.tables();
  const Chain& heard = *world.outside.heard[line];
  const ChainPtr chain = world.ledger.find(kLines[line]);
  if (world.outside.is_dead[line]) return;
  for (const Holding& holding : heard.grants) {
    require(!may_send(holding, tables.time_us) || std::ranges::count(chain->grants, holding.id, &Holding::id) > 0,
            "a grant is freed while its camera may send on it");
  }
  for (const ChangeId id : {heard.immediate() != nullptr && heard.immediate()->from_us != 0 ? heard.change_id() : 0,
                            heard.timed && heard.next().is_armed ? heard.next().change : 0}) {
    // A change that supersedes it may have taken the same version over.
    const ChangePtr change = world.ledger.find_change(id);
    require(!change || change->state != ChangeState::aborted || (*change->reason)->reason == Reason::superseded,
            "a change is aborted while a camera may still make it");
  }
}

// The line has what the last committed change asked, unless it has lost its camera.
void check_specs(const World& world, std::size_t line) {
  const Outside& outside = world.outside;
  const ChainPtr chain = world.ledger.find(kLines[line]);
  const Version& committed = chain->committed();
  require(!outside.is_retired[line] || committed.state == State::retired, "a retire does not hold");
  require(!outside.is_unheard || chain->state != State::running, "it runs on an agent that is unheard since a restore");
  if (outside.is_dead[line] || outside.is_retired[line]) return;
  std::vector<std::string> allowed;
  for (const Asked& asked : outside.asked) {
    if (!asked.wishes[line].empty() && world.ledger.find_change(asked.id)->state == ChangeState::committed)
      allowed.push_back(asked.wishes[line]);
  }
  const std::string has = committed.state == State::retired ? "retired" : model_of(committed);
  require(allowed.empty() ? has == "v0" : std::ranges::count(allowed, has) > 0, "a change is half made");
  // A chain that was retired is simply added again.
  const bool was_retired =
      std::ranges::any_of(outside.asked, [&](const Asked& one) { return one.wishes[line] == "retired"; });
  require(has == "v0" || was_retired || outside.has_waiver ||
              std::ranges::binary_search(outside.answered, kLines[line] + has),
          "an untried model is committed");
  require(committed.over() || std::ranges::any_of(committed.grants,
                                                  [&](const Holding& holding) {
                                                    return holding.generation == committed.generation &&
                                                           holding.phase != Phase::draining;
                                                  }),
          "the old room is freed before the commit");
}

void check_at_rest(const World& world) {
  for (const Asked& asked : world.outside.asked)
    require(!world.ledger.find_change(asked.id)->is_open(), "a change is stuck");
  for (std::size_t line = 0; line < kLines.size(); ++line) {
    const ChainPtr chain = world.ledger.find(kLines[line]);
    require(chain->grants.size() == (chain->over() ? 0 : 1), "room is never freed");
    if (world.outside.is_dead[line]) continue;
    const Holding* holding = sending(world, line);
    require(chain->over() ? holding == nullptr
                          : chain->state == State::running && holding != nullptr && *holding->spec == *chain->spec,
            "a camera ends up with another spec than the status");
    require(chain->over() ? !chain->duty : chain->duty && chain->duty->generation == chain->generation,
            "the sink ends up with another duty than the status");
  }
}

// Two worlds with the same key differ only in their revisions, and in times that lie in the same order.
std::uint64_t key_of(const World& world) {
  std::string bytes;
  Encoder out(bytes);
  const Outside& outside = world.outside;
  const Micros now_us = world.ledger.tables().time_us;
  const auto put = [&](const auto&... values) { (out.put(values), ...); };
  const auto era = [&](Micros us) {
    return us <= now_us ? 0 : us == kNever ? 3 : us >= kLater.plant_us && now_us < kLater.plant_us ? 2 : 1;
  };
  const auto put_grants = [&](const Chain& chain) {
    for (const Holding& one : chain.grants) {
      put(one.spec->stages[0].program, one.phase, one.is_held, era(one.from_us), era(end_of_term(one)),
          one.checklist.untested != 0);
    }
    put(chain.grants.size());
  };
  for (std::size_t line = 0; line < kLines.size(); ++line) {
    const ChainPtr chain = world.ledger.find(kLines[line]);
    put_grants(*chain);
    put_grants(*outside.heard[line]);
    put(chain->state, chain->unconfirmed, chain->aborting.size(), outside.heard[line]->order == chain->order,
        outside.is_dead[line], outside.is_retired[line]);
    for (const Holding& one : chain->grants) put(one.stopped_us == kNever, one.checklist.failed != 0);
    for (const Version* one : chain->all_versions())
      put(model_of(*one), one->state, one->has_frames, one->has_run, one->has_no_place);
  }
  for (const Asked& asked : outside.asked) {
    const ChangePtr change = world.ledger.find_change(asked.id);
    put(asked.wishes[0], asked.wishes[1], change->state, change->is_open() && change->aborts_on_failure(now_us));
  }
  put(outside.answered, outside.happened, outside.has_waiver, outside.is_unheard,
      now_us + kLeastNotice >= kLater.plant_us);
  return key_of_name(bytes);
}

struct Found {
  std::size_t states = 0;
  std::string violation;
};

// Each of the scenario's happenings comes at most once.
Found search(const std::vector<Happening>& scenario) {
  struct Node {
    std::string tables;  // so every state is also loaded from a snapshot
    Outside outside;
    std::string story;
  };
  const Ledger first = two_lines();
  std::deque<Node> queue{{encode_tables(first.tables()), {.heard = {first.find("a"), first.find("b")}}, ""}};
  absl::flat_hash_set<std::uint64_t> seen;
  std::vector<Happening> all = scenario;
  std::ranges::copy(routine(), std::back_inserter(all));
  for (; !queue.empty(); queue.pop_front()) {
    const Node& node = queue.front();
    std::string story = node.story;
    try {
      bool is_at_rest = true;
      World world{Ledger(decode_tables(node.tables)), node.outside};
      for (std::size_t index = 0; index < all.size(); ++index) {
        const std::uint32_t bit = index < scenario.size() ? 1U << index : 0;
        story = node.story + "\n  " + all[index].name;
        world.outside = node.outside;
        if ((node.outside.happened & bit) != 0 || !all[index].deed(world)) continue;
        is_at_rest &= bit != 0;
        world.outside.happened |= bit;
        for (std::size_t line = 0; line < kLines.size(); ++line) {
          check_cameras(world, line);
          check_specs(world, line);
        }
        if (seen.insert(key_of(world)).second)
          queue.push_back({encode_tables(world.ledger.tables()), world.outside, story});
        world.ledger = Ledger(decode_tables(node.tables));
      }
      story = node.story;
      world.outside = node.outside;
      if (is_at_rest) check_at_rest(world);
    } catch (const Violation& violation) {
      return {seen.size(), violation.text + ", after" + story};
    }
  }
  return {seen.size(), ""};
}

// Any two of the requests, with each one of the upsets.
std::vector<std::vector<Happening>> scenarios() {
  const auto on_change = [](auto command) {
    return [=](World& world) {
      const ChangeId id = world.ledger.find("a")->change_id();
      return id != 0 && has_effect(world, [&] { world.ledger.apply(command(world, id)); });
    };
  };
  const std::vector<Happening> requests{asking({"v1", "v1"}), asking({"v3", "v3"}, kLater), asking({"v2", ""}),
                                        asking({"v1", "retired"}), asking({"retired", ""})};
  const std::vector<Happening> upsets{
      {"cancel", on_change([](World& /*world*/, ChangeId id) { return Command{Cancel{.change = id}}; })},
      {"commit",
       on_change([](World& world, ChangeId id) { return world.outside.has_waiver = true, Command{Commit{id}}; })},
      {"a has three bad frames", [](World& world) { return answer(world, 0, Finding::failed); }},
      {"b's camera dies", kill_camera},
      {"a backup is restored", restore}};
  std::vector<std::vector<Happening>> all;
  for (std::size_t one = requests.size(); one-- > 0;) {
    for (std::size_t other = one + 1; other < requests.size(); ++other) {
      for (const Happening& upset : upsets) all.push_back({requests[one], requests[other], upset});
    }
  }
  return all;
}

int run(std::string_view expected) {
  const std::vector<std::vector<Happening>> all = scenarios();
  std::atomic<std::size_t> next = 0;
  std::mutex mutex;
  Found sum;
  const auto work = [&] {
    for (std::size_t index = next++; index < all.size(); index = next++) {
      const Found found = search(all[index]);
      const std::scoped_lock lock(mutex);
      sum.states += found.states;
      if (found.violation.empty() || !sum.violation.empty()) continue;
      sum.violation = found.violation;
      next = all.size();
    }
  };
  std::array<std::thread, 4> threads;
  for (std::thread& thread : threads) thread = std::thread(work);
  for (std::thread& thread : threads) thread.join();
  fmt::print("{} states in {} scenarios: {}\n", sum.states, all.size(),
             sum.violation.empty() ? "no violation" : sum.violation);
  return (expected.empty() ? sum.violation.empty() : sum.violation.find(expected) != std::string::npos) ? 0 : 1;
}

}  // namespace
}  // namespace hollowmere::ledger

int main(int count, char** arguments) { return hollowmere::ledger::run(count > 2 ? arguments[2] : ""); }
