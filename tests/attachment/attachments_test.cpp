#include "attachment/attachments.h"

#include <gmock/gmock.h>
#include <grp.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <algorithm>
#include <chrono>
#include <map>

#include "attachment/rig.h"
#include "base/descriptor.h"

namespace hollowmere::attachment {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Ends = std::vector<std::pair<std::uint64_t, Cause>>;

const Program kStage{Role::stage, "edge", "surface"};
const Program kOther{Role::stage, "edge", "weld"};
const Program kSource{Role::source, "hall/cam", "c1"};
const Program kSink{Role::sink, "plc", "c1"};

std::string_view text(const void* bytes, std::size_t size) { return {static_cast<const char*>(bytes), size}; }

Buffer filled(Buffer buffer, std::string_view content) {
  std::ranges::copy(std::as_bytes(std::span(content)), buffer.data());
  return buffer;
}

Ends ends(const Events& events) {
  Ends all;
  for (const Done& done : events.done) all.emplace_back(done.tag, done.cause);
  return all;
}

class Attached : public testing::Test, public Rig {
 protected:
  void call(const Program& program, std::uint64_t tag, Duration time = 1ms, std::string_view input = "frame") {
    const Buffer buffer = filled(agent->buffer_for(program, input.size()), input);
    agent->call(program, {tag, {"c1", plant_time(70), now, 10ms}, 1, now + time, {}, buffer, 8}, now);
  }

  void call_batch(std::uint64_t frames, Duration time = 1ms) {
    for (std::uint64_t tag = 0; tag < frames; ++tag) {
      const std::string name = "c" + std::to_string(tag);
      agent->call(kStage,
                  {.tag = tag,
                   .instance = {name, plant_time(70 + static_cast<Micros>(tag))},
                   .finish_by = now + time,
                   .input = filled(Buffer(name.size()), name),
                   .output_bytes = 8,
                   .frames_after = static_cast<std::uint32_t>(frames - 1 - tag)},
                  now);
    }
  }

  // The sink's own clock is the real one, so its results are either far ahead of that or far behind.
  void deliver(std::uint64_t tag, Duration time = 1ms) {
    agent->deliver(kSink,
                   {.instance = {"c1", plant_time(static_cast<Micros>(tag)), now, 1s},
                    .deadline = now + time,
                    .payload = filled(Buffer(2), "ok"),
                    .origins = {{"surface", "edge-1", 1}, {"track", "edge-2", 2}},
                    .tag = tag},
                   now);
  }
  void go_ahead_of_the_sink() { now = host_time(monotonic_now()) + 1h; }

  static hm_turn take(hm_program& process) {
    hm_turn turn{};
    EXPECT_TRUE(hm_next(&process, &turn, 0)) << process.problem;
    return turn;
  }

  static std::string refusal(hm_program& process) {
    hm_turn turn;
    while (process.socket >= 0 && hm_next(&process, &turn, 0) != 0) continue;
    return process.problem;
  }
};

TEST_F(Attached, AStageGetsItsInputAndGivesItsOutput) {
  hm_program& stage = attach(kStage);
  call(kStage, 7);
  const hm_turn turn = take(stage);
  EXPECT_EQ(text(turn.input, turn.input_length), "frame");
  EXPECT_STREQ(turn.chain, "c1");
  EXPECT_EQ(turn.instance, 70);
  EXPECT_EQ(turn.finish_by_us, micros(now + 1ms));
  std::ranges::copy(std::string_view("good"), static_cast<char*>(turn.output));
  hm_done(&stage, 4);
  const Done done = poll(300us).done.at(0);
  EXPECT_EQ(done.run_time, 300us);
  EXPECT_EQ(agent->next_poll(), host_time(kNever));
  hm_close(&stage);
  EXPECT_THAT(poll().presence, ElementsAre(FieldsAre(kStage, 0, false)));
  EXPECT_EQ(text(done.output.data(), done.output.size()), "good");
}

TEST_F(Attached, ThousandsOfProgramsAttachAndEachTurnEndsAtItsOwnTime) {
  constexpr std::uint64_t kPrograms = 1'500;
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit high{std::max<rlim_t>(usual.rlim_cur, 8 * kPrograms), usual.rlim_max};
  if (setrlimit(RLIMIT_NOFILE, &high) != 0) GTEST_SKIP() << "this process may not open enough files";
  const auto camera = [](std::uint64_t tag) { return Program{Role::source, "hall/cam", "c" + std::to_string(tag)}; };
  for (std::uint64_t tag = 0; tag < kPrograms; ++tag) attach(camera(tag));
  for (std::uint64_t tag = 0; tag < kPrograms; ++tag) call(camera(tag), tag, 10us * (kPrograms - tag));
  for (std::uint64_t left = kPrograms; left > 0; --left) {
    ASSERT_EQ(agent->next_poll(), now + 10us);
    ASSERT_EQ(ends(poll(10us)), (Ends{{left - 1, Cause::overran}}));
  }
}

// N2283
TEST_F(Attached, ProgramsAreTurnedAwayBeforeTheyHaveTakenTheAgentsLastOpenFiles) {
  // The memory of earlier tests' programs is closed in the background.
  const auto open_files = [] { return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {}); };
  for (int tries = 0; tries < 60'000 && open_files() > 30; ++tries) usleep(1'000);
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit low{128, usual.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &low), 0);
  std::string problem;
  int attached = -1;
  while (problem.empty() && ++attached < 128) {
    const Program program{Role::source, "hall/cam", "c" + std::to_string(attached)};
    if (hm_program& process = attach(program); agent->ready(program) == 0) problem = refusal(process);
  }
  std::vector<Descriptor> own;
  while (own.size() < 16 && own.emplace_back(dup(agent->descriptor()))) continue;
  setrlimit(RLIMIT_NOFILE, &usual);
  EXPECT_GT(attached, 5);
  EXPECT_THAT(problem, HasSubstr("near its limit on open files"));
  EXPECT_TRUE(own.back());
}

TEST_F(Attached, EachWayOfFailingHasItsCause) {
  call(kStage, 1);
  EXPECT_EQ(agent->next_poll(), kLongAgo);
  EXPECT_EQ(ends(poll()), (Ends{{1, Cause::absent}}));
  hm_program& stage = attach(kStage);
  for (std::uint64_t tag = 2; tag <= 5; ++tag) call(kStage, tag);
  take(stage);
  hm_fail(&stage);
  EXPECT_EQ(ends(poll()), (Ends{{2, Cause::failed}}));
  take(stage);
  hm_done(&stage, 9);
  EXPECT_EQ(ends(poll()), (Ends{{3, Cause::too_large}}));
  hm_close(&stage);
  EXPECT_EQ(ends(poll()), (Ends{{4, Cause::absent}, {5, Cause::absent}}));
}

TEST_F(Attached, AnOverrunEndsOnTimeAndKeepsItsBuffers) {
  hm_program& slow = attach(kStage);
  hm_program& spare = attach(kStage);
  call(kStage, 1);
  const hm_turn first = take(slow);
  EXPECT_EQ(agent->next_poll(), now + 1ms);
  EXPECT_EQ(ends(poll(1ms)), (Ends{{1, Cause::overran}}));
  call(kStage, 2, 1ms, "other");
  take(spare);
  hm_done(&spare, 0);
  EXPECT_EQ(ends(poll()), (Ends{{2, Cause::none}}));
  EXPECT_EQ(text(first.input, first.input_length), "frame");

  EXPECT_THAT(poll(1s).presence, ElementsAre(FieldsAre(kStage, 1, false)));
  hm_done(&slow, 0);
  const Events events = poll();
  EXPECT_THAT(events.done, IsEmpty());
  EXPECT_THAT(events.overruns, ElementsAre(FieldsAre(1, 1001ms)));
  EXPECT_THAT(events.presence, ElementsAre(FieldsAre(kStage, 2, false)));
}

TEST_F(Attached, WaitingTurnsGoByTheirEndAndNeverStartLate) {
  hm_program& stage = attach(kStage);
  call(kStage, 1, 5ms);
  call(kStage, 2, 9ms, "last");
  call(kStage, 3, 4ms, "next");
  call(kStage, 4, 1ms);
  take(stage);
  hm_done(&stage, 0);
  EXPECT_EQ(ends(poll(2ms)), (Ends{{1, Cause::none}, {4, Cause::overran}}));
  EXPECT_EQ(text(take(stage).input, 4), "next");
}

TEST_F(Attached, AStageThatIsALittleTooSlowForItsFullLaneLosesOnlyAsMuch) {
  hm_program& stage = attach(kStage);
  int good = 0;
  std::optional<int> busy_until;
  for (int ms = 0; ms < 1'000; ++ms) {
    if (busy_until == ms) {
      hm_done(&stage, 0);
      busy_until.reset();
    }
    good += static_cast<int>(std::ranges::count(poll(1ms).done, Cause::none, &Done::cause));
    if (ms % 10 == 0) call(kStage, ms, 30ms);
    if (hm_turn turn; !busy_until && hm_next(&stage, &turn, 0) != 0) busy_until = ms + 11;
  }
  EXPECT_GE(good, 85);
}

TEST_F(Attached, ATurnIsNotDroppedForTheTimeThatAnotherChainsFramesTake) {
  hm_program& stage = attach(kStage);
  call(kStage, 1, 25ms);
  call(kStage, 2, 45ms);
  agent->call(kStage, {.tag = 3, .instance = {"small"}, .stage = 1, .finish_by = now + 49ms}, now);
  for (int large = 0; large < 2; ++large) {
    take(stage);
    hm_done(&stage, 0);
    EXPECT_EQ(ends(poll(20ms)), (Ends{{large + 1, Cause::none}}));
  }
  EXPECT_STREQ(take(stage).chain, "small");
}

TEST_F(Attached, ASourceThatWaitsForItsReleaseGetsEachTurn) {
  go_ahead_of_the_sink();
  hm_program& camera = attach(kSource);
  const auto call_at = [&](std::uint64_t tag, Duration time) {
    agent->call(kSource, {.tag = tag, .instance = {"c1"}, .finish_by = now + time}, now);
  };
  call_at(1, 21ms);
  call_at(2, 41ms);
  call_at(3, 52ms);
  for (std::uint64_t tag = 1; tag <= 3; ++tag) {
    take(camera);
    hm_done(&camera, 0);
    EXPECT_EQ(ends(poll(tag < 3 ? 20ms : 11ms)), (Ends{{tag, Cause::none}}));
  }
}

// By whether the program maps as little as those of release 0.3.0 do.
class LargeRooms : public Attached, public testing::WithParamInterface<bool> {
 protected:
  LargeRooms() {
    if (GetParam()) stage.attach.details = 1;
    greet(stage);
  }
  void call_large(std::uint32_t frames_after = 0) {
    agent->call(kStage, {.finish_by = now + 1ms, .output_bytes = kLargestFrame, .frames_after = frames_after}, now);
  }

  hm_program& stage = open(kStage);
};
INSTANTIATE_TEST_SUITE_P(MapsLittle, LargeRooms, testing::Bool());

TEST_P(LargeRooms, OutputsThatAreKeptLeaveRoomForTheNextTurn) {
  std::vector<Done> kept;
  for (int frame = 0; frame < 300; ++frame) {
    call_large();
    const hm_turn turn = take(stage);
    ASSERT_NE(turn.output, nullptr) << frame;
    *static_cast<char*>(turn.output) = static_cast<char>(frame);
    hm_done(&stage, 1);
    kept.push_back(poll().done.at(0));
  }
  for (int frame = 0; frame < 300; ++frame) ASSERT_EQ(*kept[frame].output.data(), static_cast<std::byte>(frame));
}

TEST_P(LargeRooms, FramesThatWaitForTheirSlotsLeaveRoomForOneThatIsDue) {
  std::vector<Buffer> waiting(20);
  for (Buffer& frame : waiting) frame = agent->buffer_for(kStage, kLargestFrame);
  agent->call(kStage, {.finish_by = now + 1ms, .input = filled(Buffer(3), "due")}, now);
  const hm_turn turn = take(stage);
  EXPECT_EQ(text(turn.input, turn.input_length), "due");
}

TEST_P(LargeRooms, TheLargestBatchLosesNoFrame) {
  for (std::uint32_t left = HM_MOST_FRAMES; left-- > 0;) call_large(left);
  std::array<hm_turn, HM_MOST_FRAMES> turns{};
  std::vector<std::size_t> batches;
  Ends all;
  while (const std::size_t frames = hm_next_batch(&stage, turns.data(), turns.size(), 0)) {
    batches.push_back(frames);
    for (std::size_t frame = 0; frame < frames; ++frame) hm_done(&stage, 0);
    std::ranges::copy(ends(poll()), std::back_inserter(all));
  }
  EXPECT_EQ(all, Ends(HM_MOST_FRAMES, {0, Cause::none}));
  EXPECT_EQ(batches.size() > 1, GetParam());
}

TEST_F(Attached, AProgramSeesOnlyItsOwnDataAndCannotChangeItsInput) {
  hm_program& stage = attach(kStage);
  hm_program& other = attach(kOther);
  call(kStage, 1, 1ms, "secret");
  const hm_turn turn = take(stage);
  EXPECT_NE(mprotect(stage.memory[0], 4096, PROT_READ | PROT_WRITE), 0);
  EXPECT_NE(madvise(turn.output, 4096, MADV_REMOVE), 0);
  agent->call(kOther, {.finish_by = now + 1ms, .input = filled(agent->buffer_for(kStage, 4), "mine")}, now);
  EXPECT_EQ(text(take(other).input, 4), "mine");
  EXPECT_EQ(text(other.memory[0], 1 << 16).find("secret"), std::string_view::npos);
}

TEST_F(Attached, N1871ASinkThatMindsNoLeasesServesNoDeviceWithSeveralHosts) {
  const bool can_tell = access("/proc/self/timens_offsets", R_OK) == 0;
  if (!can_tell) GTEST_SKIP() << "this kernel has no time namespaces";
  const auto attach_by = [this](const hm_answer_record& ready) -> hm_program& {
    hm_program& sink = open(kSink);
    hm_turn turn;
    EXPECT_EQ(hm_next(&sink, &turn, 0), 0);
    for (int step = 0; step < 2; ++step) poll(1ms);
    std::array<char, CMSG_SPACE(2 * sizeof(int))> rights{};
    msghdr welcome{.msg_control = rights.data(), .msg_controllen = rights.size()};
    EXPECT_GE(recvmsg(sink.socket, &welcome, 0), 0);
    std::array<int, 2> files{};
    memcpy(files.data(), CMSG_DATA(CMSG_FIRSTHDR(&welcome)), sizeof files);
    EXPECT_EQ(fcntl(files[1], F_ADD_SEALS, F_SEAL_FUTURE_WRITE), 0);
    std::ranges::for_each(files, close);
    EXPECT_GT(send(sink.socket, &ready, sizeof ready, 0), 0);
    poll(1ms);
    return sink;
  };
  const auto set_hosts = [this](bool are_several) {
    agent->set_nodes({kSink.node}, are_several ? SharedDevices{{kSink.node, true}} : SharedDevices{});
  };
  const hm_answer_record of_0_5{HM_READY};
  attach_by(of_0_5);
  EXPECT_EQ(agent->ready(kSink), 1);
  set_hosts(true);
  EXPECT_EQ(agent->ready(kSink), 0);
  attach_by(of_0_5);
  EXPECT_EQ(agent->ready(kSink), 0);
  for (const hm_answer_record ready :
       {hm_answer_record{HM_READY, 0, 0, HM_STATES_OFFSET}, {HM_READY, HM_MINDS_LEASES}}) {
    hm_program& sink = attach_by(ready);
    EXPECT_EQ(agent->ready(kSink), 1);
    hm_close(&sink);
    poll(1ms);
  }
}

TEST_F(Attached, N2303TheLinkOfADeviceLeadsToItsFirstHostWhicheverStartsLast) {
  Attachments second(Settings{folder / "programs/second"});
  second.set_nodes({"early"}, {{"early", false}});
  EXPECT_EQ(std::filesystem::read_symlink(folder / "programs/early.sock"), "second");
  agent->set_nodes({"early", "late"}, {{"early", true}, {"late", true}});
  second.set_nodes({"early", "late"}, {{"early", false}, {"late", false}});
  for (const char* name : {"programs/early.sock", "programs/late.sock"})
    EXPECT_EQ(std::filesystem::read_symlink(folder / name), "agent");
}

TEST_F(Attached, RubbishEndsOnlyItsOwnConnection) {
  hm_program& other = attach(kOther);
  const hm_answer_record unasked{HM_DONE, 0, 99, 0};
  const hm_answer_record ready{HM_READY};
  const std::string large(5000, 'x');
  for (const std::string_view rubbish : {text(&unasked, sizeof unasked), text(&ready, sizeof ready), text("x", 1),
                                         text(&other.attach, sizeof other.attach), std::string_view(large)}) {
    hm_program& stage = attach(kStage);
    call(kStage, 1);
    ASSERT_GT(send(stage.socket, rubbish.data(), rubbish.size(), 0), 0);
    EXPECT_EQ(ends(poll()), (Ends{{1, Cause::absent}}));
    EXPECT_NE(refusal(stage), "");
    EXPECT_EQ(agent->ready(kStage), 0);
    EXPECT_EQ(agent->ready(kOther), 1);
  }
}

TEST_F(Attached, ABatchIsOneTurnOfOneProcessAndEachFrameEndsByItself) {
  hm_program& first = attach(kStage);
  hm_program& second = attach(kStage);
  call_batch(4);
  std::array<hm_turn, HM_MOST_FRAMES> turns{};
  EXPECT_EQ(hm_next_batch(&second, turns.data(), turns.size(), 0), 0);
  ASSERT_EQ(hm_next_batch(&first, turns.data(), turns.size(), 0), 4);
  for (int i = 0; i < 4; ++i) {
    EXPECT_EQ(turns[i].chain, "c" + std::to_string(i));
    EXPECT_EQ(turns[i].instance, 70 + i);
    EXPECT_EQ(text(turns[i].input, turns[i].input_length), turns[i].chain);
    *static_cast<char*>(turns[i].output) = static_cast<char>('a' + i);
  }
  hm_fail(&first);
  hm_done(&first, 1);
  hm_skip(&first);
  // An agent that wakes late blames only the frame that has no answer.
  const Events events = poll(2ms);
  EXPECT_EQ(ends(events), (Ends{{0, Cause::failed}, {1, Cause::none}, {2, Cause::nothing}, {3, Cause::overran}}));
  EXPECT_EQ(text(events.done.at(1).output.data(), 1), "b");
}

TEST_F(Attached, AProgramThatAsksForNoDetailsGetsABatchFrameByFrameInShortRecords) {
  hm_program& stage = open(kStage);
  stage.attach.details = 0;
  greet(stage);
  call_batch(HM_MOST_FRAMES);
  std::array<char, 1024> bytes{};
  EXPECT_EQ(recv(stage.socket, bytes.data(), bytes.size(), MSG_PEEK), 344);
  for (std::uint64_t tag = 0; tag < HM_MOST_FRAMES; ++tag) {
    EXPECT_EQ(take(stage).chain, "c" + std::to_string(tag));
    hm_done(&stage, 0);
    EXPECT_EQ(ends(poll()), (Ends{{tag, Cause::none}}));
  }
}

TEST_F(Attached, AStageFindsEachInputByNameAndLearnsWhichAreMissing) {
  hm_program& stage = attach(kStage);
  const Buffer low = filled(Buffer(3), "low");
  const Buffer side = filled(agent->buffer_for(kStage, 4), "side");
  agent->call(
      kStage,
      {.finish_by = now + 1ms,
       .input = low,
       .origins = {{.name = "top", .cause = Cause::lost}, {.name = "l", .input = low}, {.name = "s", .input = side}}},
      now);
  const hm_turn turn = take(stage);
  EXPECT_EQ(turn.origin_count, 3);
  EXPECT_EQ(hm_input_named(&turn, "top").cause, HM_LOST);
  EXPECT_EQ(hm_input_named(&turn, "l").input, turn.input);
  EXPECT_EQ(text(turn.input, turn.input_length), "low");
  EXPECT_EQ(text(hm_input_named(&turn, "s").input, hm_input_named(&turn, "s").input_length), "side");
  EXPECT_EQ(hm_input_named(&turn, "other").cause, HM_ABSENT);
}

TEST_F(Attached, AProcessThatFailsLeavesTheFramesToAHealthyOne) {
  hm_program& sick = attach(kStage);
  hm_program& well = attach(kStage);
  call(kStage, 1);
  take(sick);
  hm_fail(&sick);
  poll();
  for (std::uint64_t tag = 2; tag < 5; ++tag) {
    call(kStage, tag);
    take(well);
    hm_done(&well, 0);
    EXPECT_EQ(ends(poll()), (Ends{{tag, Cause::none}}));
  }
}

TEST_F(Attached, AResultSaysWhoMadeItAndCountsOnceItIsTaken) {
  go_ahead_of_the_sink();
  hm_program& sink = attach(kSink);
  deliver(1);
  const hm_turn result = take(sink);
  EXPECT_EQ(text(result.input, result.input_length), "ok");
  EXPECT_STREQ(result.program, "track");
  EXPECT_STREQ(result.node, "edge-2");
  EXPECT_STREQ(hm_origin_at(&result, 0).name, "surface");
  // It may work on it for longer than the deadline.
  EXPECT_THAT(poll(2ms).taken, ElementsAre(FieldsAre(1, Cause::none, false)));
  EXPECT_THAT(poll(5s).presence, IsEmpty());
}

TEST_F(Attached, ASinkThatDoesNotWaitFindsAllResultsThatHaveCome) {
  go_ahead_of_the_sink();
  hm_program& sink = attach(kSink);
  for (std::uint64_t tag = 1; tag <= 5; ++tag) deliver(tag);
  for (Micros instance = 1; instance <= 3; ++instance) EXPECT_EQ(take(sink).instance, instance);
  std::map<std::uint64_t, Cause> causes;
  for (const Taken& taken : poll(2ms).taken) causes.emplace(taken.tag, taken.cause);
  using testing::Pair;
  EXPECT_THAT(causes, ElementsAre(Pair(1, Cause::none), Pair(2, Cause::none), Pair(3, Cause::none),
                                  Pair(4, Cause::overran), Pair(5, Cause::overran)));
}

TEST_F(Attached, SoItDoesIfTheyAreLarge) {
  go_ahead_of_the_sink();
  hm_program& sink = attach(kSink);
  for (std::uint64_t tag = 1; tag <= 7; ++tag) {
    agent->deliver(kSink,
                   {.instance = {"c1", plant_time(static_cast<Micros>(tag))},
                    .deadline = now + 1ms,
                    .payload = agent->buffer_for(kSink, 9'000'000),
                    .tag = tag},
                   now);
  }
  for (Micros instance = 1; instance <= 7; ++instance) {
    hm_turn result{};
    ASSERT_EQ(hm_next_batch(&sink, &result, 1, 0), 1) << instance;
    EXPECT_EQ(result.instance, instance);
  }
}

TEST_F(Attached, AResultThatIsTakenAfterItsDeadlineIsLateAndAMiss) {
  now = host_time(monotonic_now()) - 1h;
  hm_program& sink = attach(kSink);
  deliver(1);
  const hm_turn result = take(sink);
  EXPECT_EQ(result.cause, HM_LATE);
  EXPECT_EQ(result.input_length, 0);
  hm_done(&sink, 0);
  EXPECT_THAT(poll().taken, ElementsAre(FieldsAre(1, Cause::overran, false)));
}

TEST_F(Attached, N1871ASinkGetsNoResultWhoseLeaseHasEnded) {
  go_ahead_of_the_sink();
  hm_program& sink = attach(kSink);
  // More than its socket holds.
  for (std::uint64_t tag = 1; tag <= 70; ++tag) deliver(tag);
  const hm_turn in_hand = take(sink);
  EXPECT_TRUE(hm_may_act(&in_hand));
  EXPECT_TRUE(agent->renew_lease(kSink, plant_time(1), now - 2h));
  EXPECT_TRUE(agent->renew_lease(kSink, plant_time(70), now));
  EXPECT_FALSE(hm_may_act(&in_hand));
  hm_turn next;
  EXPECT_FALSE(hm_next(&sink, &next, 0));
  const std::vector<Taken> taken = poll().taken;
  EXPECT_EQ(std::ranges::count(taken, Cause::overran, &Taken::cause), 63);
  EXPECT_EQ(take(sink).instance, 70);
  hm_done(&sink, 0);
  poll();
  EXPECT_FALSE(agent->renew_lease(kSink, plant_time(1), now));
}

TEST_F(Attached, N1925ASourceHearsWhenItsTurnsAreToBegin) {
  hm_program& source = attach(kSource);
  EXPECT_EQ(hm_first_turn_us(&source), 0);
  agent->announce_turns(kSource, now + 1s);
  EXPECT_EQ(hm_first_turn_us(&source), micros(now + 1s));
  hm_close(&source);
  EXPECT_EQ(hm_first_turn_us(&source), 0);
}

TEST_F(Attached, ASinkThatGoesWithAResultInHandHasDiedOfIt) {
  hm_program& sink = attach(kSink);
  deliver(1);
  take(sink);
  hm_close(&sink);
  EXPECT_THAT(poll().taken, ElementsAre(FieldsAre(1, Cause::absent, true)));
  deliver(2);
  EXPECT_THAT(poll().taken, ElementsAre(FieldsAre(2, Cause::absent, false)));
}

TEST_F(Attached, ASinkThatStopsReadingMissesItsResultsHangsAndIsToldSo) {
  now = host_time(monotonic_now()) - 1h;
  hm_program& sink = attach(kSink);
  for (std::uint64_t tag = 0; tag < 500; ++tag) deliver(tag);
  EXPECT_THAT(poll(2ms).taken,
              testing::AllOf(testing::SizeIs(500), testing::Each(FieldsAre(testing::_, Cause::overran, false))));
  EXPECT_THAT(poll(1s).presence, ElementsAre(FieldsAre(kSink, 0, true)));
  EXPECT_EQ(agent->next_poll(), host_time(kNever));
  take(sink);
  for (Micros instance = 1; instance <= 128; ++instance) {
    hm_done(&sink, 0);
    EXPECT_THAT(poll().taken, IsEmpty());
    const hm_turn result = take(sink);
    EXPECT_EQ(result.instance, instance);
    EXPECT_EQ(result.cause, HM_LATE);
  }
  EXPECT_EQ(agent->ready(kSink), 1);
  hm_done(&sink, 0);
  deliver(500, 2h);
  poll();
  const hm_turn result = take(sink);
  EXPECT_EQ(result.skipped, 500 - 129);
  EXPECT_EQ(result.cause, HM_OK);
}

TEST_F(Attached, ASinkThatAnswersButIsASecondBehindCountsAsHungUntilItHasCaughtUp) {
  go_ahead_of_the_sink();
  hm_program& sink = attach(kSink);
  std::vector<bool> hangs;
  const auto read_one = [&](Duration time) {
    take(sink);
    hm_done(&sink, 0);
    for (const Presence& presence : poll(time).presence) hangs.push_back(presence.hangs);
  };
  for (std::uint64_t tag = 0; tag < 80; tag += 2) {
    deliver(tag, 50ms);
    deliver(tag + 1, 50ms);
    read_one(100ms);
  }
  EXPECT_THAT(hangs, ElementsAre(true));
  for (int left = 40; left > 0; --left) read_one(1ms);
  EXPECT_THAT(hangs, ElementsAre(true, false));
}

TEST_F(Attached, ASinkThatHangsGivesWayToAnother) {
  go_ahead_of_the_sink();
  hm_program& hung = attach(kSink);
  deliver(1);
  poll(2ms);
  poll(1s);
  hm_program& fresh = attach(kSink);
  deliver(2);
  EXPECT_EQ(take(fresh).instance, 2);
  EXPECT_THAT(refusal(hung), HasSubstr("stopped answering"));
}

TEST_F(Attached, AProcessIsGoneThoughAnotherStillHasItsSocket) {
  hm_program& sink = open(kSink);
  sink.attached_by = getpid();
  sink.socket = socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK, 0);
  const ShortPath path(folder / "programs/agent");
  sockaddr_un address{.sun_family = AF_UNIX};
  path.text().copy(address.sun_path, sizeof address.sun_path);
  const pid_t owner = fork();
  if (owner == 0) {
    if (connect(sink.socket, reinterpret_cast<sockaddr*>(&address), sizeof address) == 0) raise(SIGSTOP);
    _exit(1);
  }
  waitpid(owner, nullptr, WUNTRACED);
  send(sink.socket, &sink.attach, sizeof sink.attach, 0);
  greet(greet(sink));
  EXPECT_EQ(agent->ready(kSink), 1);
  kill(owner, SIGKILL);
  waitpid(owner, nullptr, 0);
  poll();
  EXPECT_THAT(poll().presence, ElementsAre(FieldsAre(kSink, 0, false)));
}

TEST_F(Attached, ASecondSourceWaitsForTheFirstToGo) {
  hm_program& first = attach(kSource);
  hm_program& second = attach(kSource);
  EXPECT_THAT(refusal(second), HasSubstr("another process"));
  hm_close(&first);
  greet(second);
  EXPECT_EQ(agent->ready(kSource), 1);
}

TEST_F(Attached, AProgramComesBackAfterItsAgentsRestart) {
  hm_program& stage = attach(kStage);
  restart();
  EXPECT_THAT(refusal(stage), HasSubstr("gone"));
  greet(stage);
  EXPECT_EQ(agent->ready(kStage), 1);
  agent->set_nodes({"plc"});
  EXPECT_THAT(refusal(stage), HasSubstr("does not serve"));
  EXPECT_THAT(poll().presence, ElementsAre(FieldsAre(kStage, 0, false)));
}

TEST_F(Attached, TheSocketIsItsOwnersAlone) {
  using std::filesystem::perms;
  EXPECT_EQ(status(folder / "programs/hall%2Fcam.sock").permissions(), perms::owner_read | perms::owner_write);
  EXPECT_THROW(Attachments({folder / "programs/agent"}), std::system_error);
}

// N1572
TEST_F(Attached, ASinkThatWakesAfterItsSpareHasBegunGetsNothingThatWasQueued) {
  go_ahead_of_the_sink();
  hm_program& first = attach(kSink);
  for (std::uint64_t tag = 1; tag <= 3; ++tag) deliver(tag);
  poll(2ms);
  poll(1s);
  hm_program& spare = attach(kSink);
  deliver(4);
  const hm_turn result = take(spare);
  EXPECT_EQ(result.instance, 4);
  EXPECT_EQ(result.skipped, 3);
  hm_turn old{};
  EXPECT_EQ(hm_next(&first, &old, 0), 0);
  EXPECT_THAT(first.problem, HasSubstr("another process has taken its name"));
}

// N1587
TEST_F(Attached, AnAgentThatLooksLateLetsTheSinkSayWhetherItTookAResultInTime) {
  now = host_time(monotonic_now()) - 1h;
  hm_program& sink = attach(kSink);
  deliver(1);
  const hm_turn result = take(sink);
  ASSERT_EQ(result.cause, HM_LATE);
  *static_cast<char*>(result.output) = 0;  // programs that were built with release 0.5.0 leave no mark
  EXPECT_THAT(poll(40ms).taken, IsEmpty());
  hm_done(&sink, 0);
  EXPECT_THAT(poll().taken, ElementsAre(FieldsAre(1, Cause::overran, false)));
}

// N1587
TEST_F(Attached, AResultThatIsTakenLateIsAMissThoughTheSinkThenStalls) {
  now = host_time(monotonic_now()) - 1h;
  hm_program& sink = attach(kSink);
  deliver(1);
  ASSERT_EQ(take(sink).cause, HM_LATE);
  EXPECT_THAT(poll(400ms).taken, ElementsAre(FieldsAre(1, Cause::overran, false)));
}

// N1573
TEST_F(Attached, ASinkInATimeNamespaceGetsItsDeadlinesByItsOwnClock) {
  go_ahead_of_the_sink();
  hm_program& sink = open(kSink);
  hm_turn result{};
  ASSERT_EQ(hm_next(&sink, &result, 0), 0);
  sink.clock_offset_us -= micros(1h + 1s);
  greet(sink);
  deliver(1);
  result = take(sink);
  EXPECT_EQ(result.finish_by_us, micros(now + 1ms - 1h - 1s));
  EXPECT_EQ(result.cause, HM_LATE);
}

// N1599
TEST_F(Attached, TheProgramsGroupMayEnterTheFoldersThatTheAgentMakesWhateverItsUmask) {
  const mode_t before = umask(027);
  const std::string own_group = getgrgid(getegid())->gr_name;
  agent.emplace(Settings{folder / "new/programs/agent", own_group});
  umask(before);
  for (const char* made : {"new", "new/programs"})
    EXPECT_EQ(std::filesystem::status(folder / made).permissions(), static_cast<std::filesystem::perms>(0751));
}

}  // namespace
}  // namespace hollowmere::attachment
