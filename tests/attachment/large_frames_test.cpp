// The thread that carries every chain's frames must neither copy a large one nor fetch its pages.

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <chrono>
#include <thread>

#include "attachment/rig.h"

namespace hollowmere::attachment {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kTensor = (8 << 20) + 13;
const Program kModel{Role::stage, "edge", "model"};
const Program kScreen{Role::sink, "plc", "c1"};

Buffer tensor(std::size_t seed, std::size_t size = kTensor) {
  Buffer buffer(size);
  for (std::size_t at = 0; at < size; ++at) buffer.data()[at] = static_cast<std::byte>((at + seed) % 251);
  return buffer;
}

bool holds(const hm_turn& turn, const Buffer& bytes) {
  return std::string_view(static_cast<const char*>(turn.input), turn.input_length) == bytes.text();
}

long own_page_faults() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt;
}

bool is_in_memory(const void* start, std::size_t size) {
  std::vector<unsigned char> pages((size + 4'095) / 4'096);
  return mincore(const_cast<void*>(start), size, pages.data()) == 0 &&
         std::ranges::all_of(pages, [](unsigned char page) { return (page & 1) != 0; });
}

class LargeFrames : public testing::Test, public Rig {
 protected:
  LargeFrames() : Rig(2) {}

  void call(std::uint64_t tag, const Buffer& input, std::uint32_t frames_after = 0) {
    agent->call(kModel,
                {.tag = tag,
                 .instance = {"c1", plant_time(static_cast<Micros>(tag))},
                 .finish_by = now + 1s,
                 .input = input,
                 .output_bytes = kTensor,
                 .frames_after = frames_after},
                now);
  }
  bool comes_true(const auto& condition) {
    for (const Micros end = monotonic_now() + 60 * kSecond; monotonic_now() < end; std::this_thread::sleep_for(100us)) {
      poll();
      if (condition()) return true;
    }
    return false;
  }
  hm_turn next_of(hm_program& process) {
    hm_turn turn{};
    EXPECT_TRUE(comes_true([&] { return hm_next(&process, &turn, 0) != 0; })) << process.problem;
    return turn;
  }
};

// N2280
TEST_F(LargeFrames, AreCopiedByAnotherThreadAndReachTheStageWholeAndInARow) {
  hm_program& stage = attach(kModel);
  const std::vector<Buffer> inputs{tensor(0, 10), tensor(1), tensor(2), tensor(3, 10)};
  call(9, inputs[1]);  // starts the threads
  next_of(stage);
  hm_done(&stage, 0);
  ASSERT_EQ(poll().done.size(), 1);

  const long before = own_page_faults();
  for (std::uint32_t tag = 0; tag < 4; ++tag) call(tag, inputs[tag], 3 - tag);
  EXPECT_LT(own_page_faults() - before, 500) << "a copy touches 2,048 new pages";
  hm_turn turn = next_of(stage);
  for (std::uint32_t tag = 0; tag < 4; ++tag) {
    EXPECT_EQ(turn.instance, tag);
    EXPECT_TRUE(holds(turn, inputs[tag]));
    hm_done(&stage, 0);
    EXPECT_EQ(hm_next(&stage, &turn, 0) != 0, tag < 3) << "the rest of a batch is there with its first turn";
  }
}

// N2720
TEST_F(LargeFrames, ThatWereCopiedAheadAreHandedOverOnlyWhenWhole) {
  hm_program& stage = attach(kModel);
  for (std::uint32_t tag = 0; tag < 6; ++tag) {
    const Buffer input = tensor(tag);
    agent->copy_ahead(kModel, input, now + 1h);
    call(tag, input);
    EXPECT_TRUE(holds(next_of(stage), input));
    hm_done(&stage, 0);
    ASSERT_EQ(poll().done.size(), 1);
  }
}

TEST_F(LargeFrames, AreNotCopiedAgainAtTheCallUnlessTheirCopyHasBeenLetGo) {
  hm_program& stage = attach(kModel);
  for (const bool is_let_go : {false, true}) {
    const Buffer input = tensor(1, 20'000);
    agent->copy_ahead(kModel, input, is_let_go ? now : now + 1h);
    poll();
    input.data()[0] = ~input.data()[0];
    call(1, input);
    EXPECT_EQ(holds(next_of(stage), input), is_let_go);
    hm_done(&stage, 0);
    ASSERT_EQ(poll().done.size(), 1);
  }
}

TEST_F(LargeFrames, AreNotOvertakenByASinksNextResult) {
  hm_program& sink = attach(kScreen);
  now = host_time(monotonic_now()) + 1h;
  const std::vector<Buffer> results{tensor(0), tensor(1, 10), tensor(2)};
  for (std::uint64_t tag = 0; tag < results.size(); ++tag) {
    agent->deliver(kScreen,
                   {.instance = {"c1", plant_time(static_cast<Micros>(tag)), now, 1s},
                    .deadline = now + 1s,
                    .payload = results[tag]},
                   now);
  }
  for (const Buffer& result : results) {
    EXPECT_TRUE(holds(next_of(sink), result));
    hm_done(&sink, 0);
  }
}

TEST_F(LargeFrames, AreNotBlamedForTheDeathOfAProcessThatNeverGotThem) {
  hm_program& stage = attach(kModel);
  call(1, tensor(1, kLargestFrame));
  hm_close(&stage);
  const Events events = poll();
  ASSERT_EQ(events.done.size(), 1);
  EXPECT_EQ(events.done[0].cause, Cause::absent);
  EXPECT_FALSE(events.done[0].has_died);
}

// N2281
TEST_F(LargeFrames, FindTheirPagesThereAlsoInAProcessThatAttachesLater) {
  agent->expect(kModel, {kTensor, kTensor});
  hm_program& stage = attach(kModel);
  const Buffer input = agent->buffer_for(kModel, kTensor);
  EXPECT_TRUE(comes_true([&] { return is_in_memory(input.data(), kTensor); }));
  call(1, input);
  const hm_turn turn = next_of(stage);
  EXPECT_TRUE(comes_true([&] { return is_in_memory(turn.output, kTensor); }));

  const Buffer second = agent->buffer_for(kModel, kTensor);
  EXPECT_FALSE(is_in_memory(second.data(), kTensor));
  agent->expect(kModel, {3 * kTensor, kTensor});
  EXPECT_TRUE(comes_true([&] { return is_in_memory(second.data(), kTensor); }));
}

}  // namespace
}  // namespace hollowmere::attachment
