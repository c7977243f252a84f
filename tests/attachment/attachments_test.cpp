#include "attachment/attachments.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <algorithm>
#include <chrono>

#include "attachment/rig.h"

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
    agent->call(program, {tag, {"c1", plant_time(70), now, 10ms}, 1, now + time, buffer, 8}, now);
  }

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
  EXPECT_THAT(poll().presence, ElementsAre(FieldsAre(kStage, 0)));
  EXPECT_EQ(text(done.output.data(), done.output.size()), "good");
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

  EXPECT_THAT(poll(1s).presence, ElementsAre(FieldsAre(kStage, 1)));
  hm_done(&slow, 0);
  const Events events = poll();
  EXPECT_THAT(events.done, IsEmpty());
  EXPECT_THAT(events.overruns, ElementsAre(FieldsAre(1, 1001ms)));
  EXPECT_THAT(events.presence, ElementsAre(FieldsAre(kStage, 2)));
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

TEST_F(Attached, ASinkThatStopsReadingIsToldWhatItMissed) {
  hm_program& sink = attach(kSink);
  const auto deliver = [&](Micros instance) {
    return agent->deliver(kSink, {{"c1", plant_time(instance)}, now, Cause::overran, 1});
  };
  Micros taken = 0;
  for (Micros instance = 0; instance < 500; ++instance) taken += deliver(instance) ? 1 : 0;
  for (Micros instance = 0; instance < taken; ++instance) {
    EXPECT_EQ(take(sink).instance, instance);
    poll();
  }
  ASSERT_TRUE(deliver(500));
  const hm_turn result = take(sink);
  EXPECT_EQ(result.skipped, 500 - taken);
  EXPECT_EQ(result.cause, HM_OVERRAN);
  EXPECT_EQ(result.stage, 1);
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
  EXPECT_THAT(poll().presence, ElementsAre(FieldsAre(kStage, 0)));
}

TEST_F(Attached, TheSocketIsItsOwnersAlone) {
  using std::filesystem::perms;
  EXPECT_EQ(status(folder / "programs/hall%2Fcam.sock").permissions(), perms::owner_read | perms::owner_write);
  EXPECT_THROW(Attachments({folder / "programs/agent"}), std::system_error);
}

}  // namespace
}  // namespace hollowmere::attachment
