#include "net/sealer.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <array>
#include <map>
#include <set>
#include <string>
#include <vector>

namespace hollowmere::net {
namespace {

struct Party {
  explicit Party(std::uint16_t port, Purpose purpose = Purpose::records, std::uint64_t blocks = kBlocksForEachKey)
      : contact(Contact{{"127.0.0.1", port}, 0, keys.public_key()}.text()), sealer(keys, contact, purpose, blocks) {}

  std::string seal(const std::string& to, std::string_view head, std::string_view rest = {}) {
    std::string packet(head.size() + rest.size() + kSealBytes, '\0');
    EXPECT_EQ(sealer.seal(*sealer.meet(to), std::array{head, rest}, packet), packet.size());
    return packet;
  }
  // The sender and the bytes, or "refused".
  std::string open(std::string packet) {
    const auto opened = sealer.open(packet);
    if (!opened) return "refused";
    return std::string(address_in(*opened->from)) + " " + std::string(opened->bytes.begin(), opened->bytes.end());
  }

  KeyPair keys;
  std::string contact;
  Sealer sealer;
};

class Sealing : public testing::Test {
 protected:
  Sealing() {
    b.sealer.meet(a.contact);
    b.sealer.meet(c.contact);
    c.sealer.meet(a.contact);
  }

  Party a{1};
  Party b{2};
  Party c{3};
};

TEST_F(Sealing, OnlyTheNeighbourThatItIsForCanReadADatagram) {
  const std::string packet = a.seal(b.contact, "steel ", "strip");
  EXPECT_EQ(packet.find("strip"), std::string::npos);
  EXPECT_EQ(c.open(packet), "refused");
  EXPECT_EQ(a.open(packet), "refused");
  EXPECT_EQ(b.open(packet), "127.0.0.1:1 steel strip");
  EXPECT_EQ(a.open(b.seal(a.contact, "")), "127.0.0.1:2 ");
}

TEST_F(Sealing, AKeyIsChangedAtItsLimitAndNothingIsLostOrTakenTwiceForThat) {
  Party busy(4, Purpose::records, 100);
  b.sealer.meet(busy.contact);
  const std::string text(128, 'x');  // ten blocks with its seal
  const auto key_of = [](const std::string& packet) { return packet[kSealHeadBytes - 2]; };
  std::vector<std::string> packets;
  std::map<char, int> uses;
  for (int count = 0; count < 50; ++count) {
    if (count == 25) busy.sealer.forget(b.contact);
    ++uses[key_of(packets.emplace_back(busy.seal(b.contact, text)))];
  }
  for (const auto& [key, count] : uses) EXPECT_LE(count, 10);
  EXPECT_EQ(key_of(packets.front()), 0);

  std::string forged = packets.back();
  ++forged[kSealHeadBytes - 2];
  EXPECT_EQ(b.open(forged), "refused");
  std::swap(packets[5], packets[45]);
  for (const std::string& packet : packets) EXPECT_EQ(b.open(packet), "127.0.0.1:4 " + text);
  for (const std::string& packet : packets) EXPECT_EQ(b.open(packet), "refused");
}

TEST_F(Sealing, ADatagramMayBeSealedWhereItLies) {
  std::string packet = fmt::format("{:{}}strip{:{}}", "", kSealHeadBytes, "", kSealBytes - kSealHeadBytes);
  a.sealer.seal(*a.sealer.meet(b.contact), std::array{std::string_view(packet).substr(kSealHeadBytes, 5)}, packet);
  EXPECT_EQ(b.open(packet), "127.0.0.1:1 strip");
}

TEST_F(Sealing, PartsOfAnyLengthArriveAsOne) {
  const std::string text = "The cipher works on blocks of sixteen bytes, and a part may end inside one.";
  for (std::size_t length = 0; length <= text.size(); ++length) {
    for (std::size_t head = 0; head <= length; ++head) {
      ASSERT_EQ(b.open(a.seal(b.contact, text.substr(0, head), text.substr(head, length - head))),
                "127.0.0.1:1 " + text.substr(0, length));
    }
  }
}

TEST_F(Sealing, ADamagedDatagramIsRefusedAndSpoilsNothing) {
  const std::string packet = a.seal(b.contact, "more than one block of strip");
  for (std::size_t at = 0; at < packet.size(); ++at) {
    std::string damaged = packet;
    damaged[at] ^= 0x40;
    EXPECT_EQ(b.open(damaged), "refused") << at;
    EXPECT_EQ(b.open(packet.substr(0, at)), "refused") << at;
  }
  EXPECT_EQ(b.open(packet), "127.0.0.1:1 more than one block of strip");
}

TEST_F(Sealing, AContactIsOfNoUseWithoutItsPrivateKey) {
  Sealer borrower(c.keys, a.contact, Purpose::payloads);
  Sealer receiver(b.keys, b.contact, Purpose::payloads);
  receiver.meet(a.contact);
  receiver.meet(c.contact);
  std::string packet(kSealBytes, '\0');
  borrower.seal(*borrower.meet(b.contact), {}, packet);
  EXPECT_FALSE(receiver.open(packet));
}

TEST_F(Sealing, EachDatagramIsTakenOnceInAnyOrder) {
  std::vector<std::string> packets;
  packets.reserve(10'000);
  for (int i = 0; i < 10'000; ++i) packets.push_back(a.seal(b.contact, std::to_string(i)));
  for (const int i : {5, 3, 4'000, 0, 9'000, 8'096, 4'905}) {
    EXPECT_EQ(b.open(packets[i]), "127.0.0.1:1 " + std::to_string(i));
    EXPECT_EQ(b.open(packets[i]), "refused");
  }
  for (const int i : {5, 4'000, 4'904}) EXPECT_EQ(b.open(packets[i]), "refused");
}

TEST_F(Sealing, ARestartOfEitherEndMakesOldDatagramsUseless) {
  const std::string packet = a.seal(b.contact, "strip");
  Party new_b(2);
  new_b.sealer.meet(a.contact);
  EXPECT_EQ(new_b.open(packet), "refused");
  Party new_a(1);
  EXPECT_NE(new_a.seal(b.contact, "strip").substr(kSealHeadBytes), packet.substr(kSealHeadBytes));
}

TEST_F(Sealing, MeetingAgainNeitherRepeatsANonceNorLetsOldDatagramsIn) {
  const std::string first = a.seal(b.contact, "strip");
  EXPECT_EQ(b.open(first), "127.0.0.1:1 strip");
  a.sealer.forget(b.contact);
  b.sealer.forget(a.contact);
  const std::string second = a.seal(b.contact, "strip");
  EXPECT_NE(second, first);
  EXPECT_EQ(b.open(second), "refused");
  b.sealer.meet(a.contact);
  EXPECT_EQ(b.open(first), "refused");
  EXPECT_EQ(b.open(second), "127.0.0.1:1 strip");
}

TEST_F(Sealing, NoTwoContactsOrPurposesShareAKey) {
  const std::string copy = Contact{{"127.0.0.1", 9}, 0, b.keys.public_key()}.text();
  Sealer payloads(a.keys, a.contact, Purpose::payloads);
  std::string packet(kSealBytes, '\0');
  payloads.seal(*payloads.meet(b.contact), {}, packet);
  const std::set<std::string> names{a.seal(b.contact, "").substr(0, 8), a.seal(copy, "").substr(0, 8),
                                    b.seal(a.contact, "").substr(0, 8), packet.substr(0, 8)};
  EXPECT_EQ(names.size(), 4U);
}

TEST_F(Sealing, ABadContactIsNoNeighbour) {
  for (const std::string& contact :
       {std::string(), std::string("127.0.0.1:9"), std::string("127.0.0.1:9 0 short"), a.contact, b.contact + " more",
        std::string(2'000, 'h') + b.contact, Contact{{"127.0.0.1", 9}}.text()}) {
    EXPECT_EQ(a.sealer.meet(contact), nullptr) << contact;
  }
}

TEST(Contact, ReadsBackTheSame) {
  const Contact contact{{"::1", 7'403}, 7'404, KeyPair().public_key()};
  EXPECT_EQ(parse_contact(contact.text()), contact);
  EXPECT_EQ(address_in(contact.text()), "[::1]:7403");
}

}  // namespace
}  // namespace hollowmere::net
