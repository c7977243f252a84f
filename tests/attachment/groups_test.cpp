// Rings, and one thread that serves many programs through them.

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>
#include <algorithm>
#include <chrono>
#include <random>
#include <thread>

#include "attachment/rig.h"

namespace hollowmere::attachment {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::Field;

class Groups : public ::testing::Test, public Rig {
 protected:
  Groups() { now = host_time(monotonic_now()) + 1h; }  // a source leaves out a turn that is long past by the real clock
  ~Groups() override { hm_group_close(&group); }

  static Program source(std::size_t number) { return {Role::source, "plc", "c" + std::to_string(number)}; }

  void join(std::size_t sources) {
    for (std::size_t number = 0; number < sources; ++number) ASSERT_TRUE(hm_group_add(&group, &open(source(number))));
    attach_all(*agent, sources);
  }
  void attach_all(Attachments& at, std::size_t count) {
    for (std::size_t step = 0; count > 0; ++step) {
      ASSERT_LT(step, 100'000U);
      group.attach_at_us = 0;
      ASSERT_EQ(hm_group_next(&group, &turn, 0), nullptr);
      count -= at.poll(now += 1ms).presence.size();
    }
  }
  void call(const Program& program, std::uint64_t tag) {
    agent->call(program, {.tag = tag, .instance = {program.name}, .finish_by = now + 1s, .output_bytes = 8}, now);
  }
  // Answers all that is due, and returns the chains.
  std::vector<std::string> serve() {
    std::vector<std::string> chains;
    for (; hm_program* program = hm_group_next(&group, &turn, 0); hm_done(program, 0)) {
      chains.emplace_back(turn.chain);
      EXPECT_STREQ(turn.chain, program->attach.name);
    }
    return chains;
  }
  [[nodiscard]] std::size_t bells() const {
    return std::ranges::count_if(std::span(group.members, group.count), [](auto* one) { return is_readable(*one); });
  }
  static bool is_readable(const hm_program& program) {
    pollfd watched{program.socket, POLLIN};
    return ::poll(&watched, 1, 0) == 1;
  }
  [[nodiscard]] bool has_rung() const {
    pollfd watched{agent->descriptor(), POLLIN};
    return ::poll(&watched, 1, 0) == 1;
  }

  hm_group group{};
  hm_turn turn{};
};

TEST_F(Groups, OneBellWakesAThreadForAllThatIsDueAlsoBeyondTheBoardsQueue) {
  constexpr std::size_t kSources = HM_QUEUE_LENGTH + 40;
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit high{std::max<rlim_t>(usual.rlim_cur, 8 * kSources), usual.rlim_max};
  if (setrlimit(RLIMIT_NOFILE, &high) != 0) GTEST_SKIP() << "this process may not open enough files";
  join(kSources);
  for (const std::size_t due : {std::size_t{3}, kSources, std::size_t{HM_QUEUE_LENGTH}, std::size_t{100}}) {
    for (std::size_t number = 0; number < due; ++number) call(source(number), number);
    EXPECT_EQ(bells(), 0);
    agent->flush();
    EXPECT_EQ(bells(), 1);
    EXPECT_EQ(serve().size(), due);
    const Events events = poll();
    EXPECT_EQ(std::ranges::count(events.done, Cause::none, &Done::cause), due);
  }
}

TEST_F(Groups, AThreadKeepsOffTheAgentsBusyCoreOfThoseThatItsProgramHasChosen) {
  cpu_set_t own;
  ASSERT_EQ(sched_getaffinity(0, sizeof own, &own), 0);
  std::vector<int> all;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &own)) all.push_back(core);
  }
  if (all.size() < 3) GTEST_SKIP() << "it takes three cores";
  const auto choose = [&](std::size_t count) {
    cpu_set_t chosen{};
    for (const int core : std::span(all).first(count)) CPU_SET(core, &chosen);
    ASSERT_EQ(sched_setaffinity(0, sizeof chosen, &chosen), 0);
  };
  const auto cores_after_a_turn = [&](std::optional<int> busy) {
    agent->set_busy_core(busy);
    call(source(0), 0);
    agent->flush();
    EXPECT_EQ(serve().size(), 1);
    poll();
    cpu_set_t left;
    sched_getaffinity(0, sizeof left, &left);
    std::vector<int> cores;
    std::ranges::copy_if(all, std::back_inserter(cores), [&](int core) { return CPU_ISSET(core, &left); });
    return cores;
  };
  join(1);
  choose(3);
  EXPECT_THAT(cores_after_a_turn(all[0]), ElementsAre(all[1], all[2]));
  EXPECT_THAT(cores_after_a_turn(all[1]), ElementsAre(all[0], all[2]));
  EXPECT_THAT(cores_after_a_turn(std::nullopt), ElementsAre(all[0], all[1], all[2]));
  EXPECT_THAT(cores_after_a_turn(all[0]), ElementsAre(all[1], all[2]));
  choose(1);
  EXPECT_THAT(cores_after_a_turn(all[1]), ElementsAre(all[0]));
  EXPECT_THAT(cores_after_a_turn(all[0]), ElementsAre(all[0]));
  choose(all.size());
}

TEST_F(Groups, AWatchedBoardRingsNoMoreAndAnAnswerBeforeTheWatchEndsIsNotLost) {
  join(2);
  const auto answer = [&](std::uint64_t tag) {
    call(source(0), tag);
    EXPECT_EQ(serve().size(), 1);
  };
  agent->begin_watch();
  answer(0);
  EXPECT_THAT(poll().done, ElementsAre(Field(&Done::tag, 0)));
  // More than its credit for bells.
  for (std::uint64_t tag = 1; tag < 2'000; ++tag) {
    answer(tag);
    ASSERT_FALSE(has_rung());
    ASSERT_THAT(agent->look(now).done, ElementsAre(Field(&Done::tag, tag)));
  }
  answer(0);
  agent->flush();
  EXPECT_EQ(agent->next_poll(), kLongAgo);
  EXPECT_THAT(poll().done, ElementsAre(Field(&Done::cause, Cause::none)));
  answer(1);
  EXPECT_TRUE(has_rung());
}

TEST_F(Groups, AWatchedStageIsHeardAtOnceOrRingsAfterItHasBeenAsked) {
  const Program stage{Role::stage, "edge", "surface"};
  ASSERT_TRUE(hm_group_add(&group, &open(stage)));
  attach_all(*agent, 1);
  agent->begin_watch();
  call(stage, 0);
  EXPECT_FALSE(agent->stage_has_answered());
  serve();
  EXPECT_FALSE(agent->ask_stages_for_bells());
  EXPECT_THAT(poll().done, ElementsAre(Field(&Done::tag, 0)));
  call(stage, 1);
  EXPECT_TRUE(agent->ask_stages_for_bells());
  EXPECT_FALSE(has_rung());
  serve();
  EXPECT_TRUE(has_rung());
  EXPECT_THAT(agent->look(now, true).done, ElementsAre(Field(&Done::tag, 1)));
}

TEST_F(Groups, ATurnMayStayOpenWhileOthersAreServed) {
  join(2);
  call(source(0), 0);
  hm_program* first = hm_group_next(&group, &turn, 0);
  call(source(1), 1);
  EXPECT_THAT(serve(), ElementsAre("c1"));
  EXPECT_THAT(poll().done, ElementsAre(Field(&Done::tag, 1)));
  hm_done(first, 0);
  EXPECT_THAT(poll().done, ElementsAre(Field(&Done::cause, Cause::none)));
}

TEST_F(Groups, TheOthersGoOnWhenTheMemberThatHadTheBellAndLentTheBoardIsDropped) {
  ASSERT_TRUE(hm_group_add(&group, &open({Role::stage, "edge", "surface"})));
  attach_all(*agent, 1);
  join(1);
  call({Role::stage, "edge", "surface"}, 0);
  call(source(0), 1);
  EXPECT_THAT(serve(), ElementsAre("surface", "c0"));
  agent->set_nodes({"plc"});
  EXPECT_THAT(poll().done, ElementsAre(Field(&Done::cause, Cause::absent), Field(&Done::cause, Cause::none)));
  call(source(0), 2);
  EXPECT_THAT(serve(), ElementsAre("c0"));
  EXPECT_THAT(poll().done, ElementsAre(Field(&Done::cause, Cause::none)));
}

TEST_F(Groups, NothingIsHandedOutThatAFormerAgentHasLeftInTheRings) {
  join(3);
  for (std::size_t number = 0; number < 3; ++number) call(source(number), number);
  ASSERT_NE(hm_group_next(&group, &turn, 0), nullptr);
  restart();
  std::this_thread::sleep_for(Duration(HM_LOOK_EVERY_US));
  EXPECT_THAT(serve(), ::testing::IsEmpty());
  for (hm_program* member : std::span(group.members, group.count)) member->retry_at_us = 0;
  attach_all(*agent, 3);
  call(source(1), 1);
  EXPECT_THAT(serve(), ElementsAre("c1"));
}

TEST_F(Groups, MembersMayBeAtSeveralAgents) {
  join(1);
  Attachments second(Settings{folder / "programs/second"});
  second.set_nodes({"far"});
  const Program far{Role::source, "far", "c9"};
  ASSERT_TRUE(hm_group_add(&group, &open(far)));
  attach_all(second, 1);
  for (int round = 0; round < 3; ++round) {
    call(source(0), 0);
    second.call(far, {.instance = {"c9"}, .finish_by = now + 1s}, now);
    EXPECT_THAT(serve(), ::testing::UnorderedElementsAre("c0", "c9"));
    EXPECT_THAT(second.poll(now).done, ElementsAre(Field(&Done::cause, Cause::none)));
    EXPECT_THAT(poll().done, ElementsAre(Field(&Done::cause, Cause::none)));
  }
}

TEST_F(Groups, AnAnswerInTheRingCountsThoughItsProcessHasGoneWithoutABell) {
  hm_program& lone = attach(source(0));
  call(source(0), 0);
  ASSERT_TRUE(hm_next(&lone, &turn, 0));
  lone.desk->rung_for = lone.desk->board->to_agent.awaited;
  hm_done(&lone, 0);
  hm_close(&lone);
  EXPECT_THAT(poll().done, ElementsAre(Field(&Done::cause, Cause::none)));
}

TEST_F(Groups, TheSocketOfAProgramWithoutOneIsReadableJustWhileResultsWait) {
  const Program sink{Role::sink, "plc", "c1"};
  hm_program& lone = attach(sink);
  for (const int results : {1, 5, 2}) {
    for (int left = results; left > 0; --left) agent->deliver(sink, {.instance = {.period = 1h}, .deadline = now}, now);
    for (int left = results; left > 0; --left) {
      EXPECT_TRUE(is_readable(lone));
      EXPECT_TRUE(hm_next(&lone, &turn, 0));
    }
    EXPECT_FALSE(is_readable(lone));
  }
}

TEST_F(Groups, AProgramThatOnlyRingsIsDropped) {
  const hm_program& lone = attach(source(0));
  const std::uint32_t bell = HM_BELL;
  for (int rings = 0; rings < 10; ++rings) {
    send(lone.socket, &bell, sizeof bell, MSG_NOSIGNAL);
    poll();
  }
  EXPECT_EQ(agent->ready(source(0)), 0);
}

TEST_F(Groups, WhateverAProcessWritesOverItsPostEachTurnEndsOnceAndOthersAreUnharmed) {
  join(1);
  std::mt19937_64 random(7);  // NOLINT(cert-msc51-cpp)
  hm_program& wild = open(source(1));
  std::vector<int> ends(300);
  for (std::uint64_t tag = 1; tag < ends.size(); ++tag) {
    if (agent->ready(source(1)) == 0) hm_close(&wild), greet(wild);
    call(source(1), tag);
    call(source(0), 0);
    auto* post = static_cast<hm_post*>(wild.memory[1]);
    const std::uint64_t number = post->ring.slots[0].sent.record.number;
    const std::uint32_t written = post->board.to_agent.written;
    const std::uint64_t mask = tag % 2 == 0 ? UINT64_MAX : 0x300000003;
    std::ranges::generate(std::span(reinterpret_cast<std::uint64_t*>(post), sizeof *post / 8),
                          [&] { return random() & mask; });
    if (tag % 3 != 0) post->ring.slots[0].answer.answer.number = number;
    if (tag % 5 != 0) post->board.to_agent.written = written + 1;
    if (tag % 7 != 0) std::ranges::fill(post->board.to_agent.members, 0);
    const std::uint32_t bell = HM_BELL;
    send(wild.socket, &bell, sizeof bell, MSG_NOSIGNAL);
    EXPECT_THAT(serve(), ElementsAre("c0"));
    for (const Done& done : poll(1s).done) {
      EXPECT_TRUE(done.output.size() <= 8 && (done.tag != 0 || done.cause == Cause::none));
      ++ends.at(done.tag);
    }
  }
  EXPECT_EQ(ends[0], std::ssize(ends) - 1);
  EXPECT_EQ(std::ranges::count(ends, 1), std::ssize(ends) - 1);
}

}  // namespace
}  // namespace hollowmere::attachment
