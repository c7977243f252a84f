#include "ledger/store/archive.h"

#include <thread>

#include "ledger/fixture.h"

namespace hollowmere::ledger {
namespace {

TEST(Archive, AFrozenCopyReadsTheSameWhileItsPagesArePackedAndDropped) {
  Archive<Revision, Outcome> archive;
  const auto add = [&] { archive.push_back(archive.end_position(), {.revision = archive.end_position()}); };
  while (archive.size() < 5'000) add();
  const auto frozen = archive.freeze();
  std::vector<Chore> chores;
  archive.take_chores(chores);
  ASSERT_FALSE(chores.empty());
  const std::jthread packer([&] { std::ranges::for_each(chores, &Chore::operator()); });
  const std::jthread reader([&] {
    for (std::size_t position = 0; position < 5'000; ++position) {
      std::string bytes;
      frozen.write_item(position, bytes);
      EXPECT_EQ(bytes, encode(Outcome{.revision = position}));
      EXPECT_EQ(frozen.item(position).revision, frozen.label(position));
    }
  });
  for (; archive.begin_position() < 7'000; archive.pop_front()) {
    add();
    EXPECT_EQ(archive.item(archive.begin_position()).revision, archive.begin_position());
    archive.relabel(archive.begin_position(), 0);
  }
}

TEST_F(LedgerTest, PackingChangesNoAnswerAndNoSnapshot) {
  Ledger packed(genesis(small_plant(), 1, true), 1'500);
  Ledger loose(genesis(small_plant(), 1, true), 1'500);
  const auto keyed = [](Step step, int key) {
    return Command{request(std::move(step)).action, make_claim(std::to_string(key), "")};
  };
  // Ids come round again, so some retired statuses are replaced. The last commands repeat old keys.
  for (int round = 0; round < 2'600; ++round) {
    const int number = round < 2'000 ? round : round - 600;
    const std::string id = "c" + std::to_string(number % 1'100);
    for (const Command& command : {keyed(put_on(id, kEdgeC), number), keyed(Retire{id}, -number - 1)}) {
      ASSERT_EQ(encode(packed.apply(command)), encode(loose.apply(command)));
    }
    for (Ledger* one : {&packed, &loose}) one->advance(round * 10 * kSecond + 10 * kSecond);
    for (const Chore& chore : packed.take_chores()) chore();
  }
  EXPECT_EQ(packed.tables().retired_chains().size(), 1'100);
  EXPECT_EQ(encode(packed.find("c950")), encode(loose.find("c950")));
  const std::string snapshot = encode_tables(loose.tables());
  EXPECT_EQ(encode_tables(packed.tables()), snapshot);
  EXPECT_EQ(encode_tables(decode_tables(snapshot)), snapshot);
}

}  // namespace
}  // namespace hollowmere::ledger
