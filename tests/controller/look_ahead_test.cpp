// The leader decides on a ledger that runs ahead, and the log holds only the effects.

#include "controller/look_ahead.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/codec.h"
#include "support/small_plant.h"

namespace hollowmere::controller {
namespace {

using namespace hollowmere::testing;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

struct Member {
  Member() { look_ahead.on_new_ledger(ledger); }

  replica::Bytes decide(std::vector<ledger::Command> commands) {
    return look_ahead.take_work(1, ProposedEntry{kSecond, {{.commands = std::move(commands)}}}, 0)().entry;
  }

  // Gives the outcome of the entry's last command.
  ledger::Outcome commit(const replica::Bytes& bytes) {
    ledger::Outcome outcome;
    const auto entry = look_ahead.read(bytes, ledger);
    for (const ledger::Effects& effects : entry->effects) outcome = ledger.replay(effects);
    return outcome;
  }

  ledger::Ledger ledger{ledger::genesis(small_plant(), 1, true)};
  LookAhead look_ahead{ledger::kRemembered};
};

// Any two of these want the same slots.
ledger::Command put(const std::string& id) {
  const Spec spec = chain_spec(id);
  Grant grant = *grant_on(kEdgeA);
  bind_to_chain(grant, spec);
  const ledger::Put step{.spec = share(spec), .grants = {std::make_shared<const Grant>(grant)}};
  return {ledger::Decide{.steps = {step}, .plant_version = 1}, ledger::make_claim(id, "put")};
}

class LoggedEffects : public ::testing::Test {
 protected:
  // The leader's entry, as one with other rules might have made it.
  std::string altered(const replica::Bytes& bytes, const std::function<void(Chain&)>& alter) const {
    LogEntry entry = decode_entry(*bytes, follower.ledger);
    ChainPtr& status = entry.effects.back().statuses.back().after;
    Chain other = *status;
    alter(other);
    status = std::make_shared<const Chain>(std::move(other));
    return encode_entry(entry);
  }

  Member leader;
  Member follower;
};

TEST_F(LoggedEffects, GiveEveryMemberTheLedgerAndTheAnswersThatTheCommandsDo) {
  auto layout = std::make_shared<Layout>(small_plant()->layout());
  layout->name = "renamed";
  ledger::Ledger plain(ledger::genesis(small_plant(), 1, true));
  plain.advance(kSecond);
  for (const ledger::Command& command :
       std::vector<ledger::Command>{put("a"),
                                    put("b"),
                                    put("a"),
                                    {ledger::Started{"a", 1}},
                                    {ledger::Register{{kEdgeA}, "here", 7}},
                                    {ledger::CreateToken{{.name = "mes", .sha256 = "00"}}},
                                    {ledger::SetHealth{{{node_part(kEdgeA), Condition::failed}}}},
                                    {ledger::NoteGaps{.below_promise = {{"a", 9 * kSecond}}}},
                                    {ledger::Decide{.steps = {ledger::Retire{"a"}}}},
                                    {ledger::SetPlant{edit_between(*small_plant(), Plant(*layout)), 1, 100}},
                                    {ledger::Forget{.history = {1, 1, 1, 1, 1}}}}) {
    SCOPED_TRACE(command.action.index());
    const ledger::Outcome expected = plain.apply(command);
    const replica::Bytes entry = leader.decide({command});
    for (Member* member : {&leader, &follower}) {
      const ledger::Outcome outcome = member->commit(entry);
      EXPECT_TRUE(encode(outcome) == encode(expected) && outcome.repeated.value == expected.repeated.value);
      EXPECT_TRUE(ledger::encode_tables(member->ledger.tables()) == ledger::encode_tables(plain.tables()));
    }
  }
  EXPECT_EQ(follower.ledger.plant().layout().name, "renamed");
}

TEST_F(LoggedEffects, AreTakenAsTheyAreThoughThisReleasesRulesWouldGiveOthers) {
  apply_entry(follower.ledger, altered(leader.decide({put("a")}), [](Chain& chain) { chain.gap_us = 1'234; }));
  EXPECT_EQ(follower.ledger.find("a")->gap_us, 1'234);
}

TEST_F(LoggedEffects, ThatOverbookAreRefused) {
  const replica::Bytes first = leader.decide({put("a")});
  follower.commit(first);
  ledger::Command elsewhere = put("b");
  GrantPtr& grant = std::get<ledger::Put>(std::get<ledger::Decide>(elsewhere.action).steps[0]).grants[0];
  const GrantPtr taken = std::exchange(grant, grant_on(kEdgeB));
  const std::string entry = altered(leader.decide({elsewhere}), [&](Chain& chain) { chain.grants[0].grant = taken; });
  EXPECT_THAT([&] { apply_entry(follower.ledger, entry); }, ThrowsMessage<DecodeError>(HasSubstr("overbooks")));
}

TEST_F(LoggedEffects, ThatDoNotFollowTheLedgersRevisionAreRefused) {
  const replica::Bytes first = leader.decide({put("a")});
  EXPECT_THROW(apply_entry(follower.ledger, *leader.decide({{ledger::Started{"a", 1}}})), DecodeError);
  apply_entry(follower.ledger, *first);
  EXPECT_THAT([&] { apply_entry(follower.ledger, *first); }, ThrowsMessage<DecodeError>(HasSubstr("revision 1")));
}

TEST_F(LoggedEffects, RepeatNeitherTheSpecNorTheGrants) {
  follower.commit(leader.decide({put("a")}));
  const ChainPtr before = follower.ledger.find("a");
  follower.commit(leader.decide({{ledger::Started{"a", 1}}}));
  const ChainPtr after = follower.ledger.find("a");
  EXPECT_EQ(after->state, State::running);
  EXPECT_EQ(after->spec.get(), before->spec.get());
  EXPECT_EQ(after->grants[0].grant.get(), before->grants[0].grant.get());
}

TEST_F(LoggedEffects, AreDecidedOnTopOfThoseThatAreOnTheirWay) {
  const replica::Bytes first = leader.decide({put("a")});
  const replica::Bytes second = leader.decide({put("b")});
  EXPECT_EQ(leader.ledger.find("a"), nullptr);
  EXPECT_FALSE(leader.commit(first).again);
  EXPECT_TRUE(leader.commit(second).again);
}

TEST_F(LoggedEffects, ThatWereNeverCommittedAreForgottenInTheNextTerm) {
  leader.decide({put("a")});
  leader.look_ahead.on_term(leader.ledger);
  EXPECT_FALSE(follower.commit(leader.decide({put("b")})).again);
  EXPECT_EQ(follower.ledger.find("b")->revision, 1);
}

// Among five members, a second leader can overwrite the first one's entry, and a third can send it back.
TEST_F(LoggedEffects, AreKnownAgainIfTheyComeBackFromAnotherLeader) {
  const replica::Bytes sent_back = std::make_shared<const std::string>(*leader.decide({put("a")}));
  EXPECT_FALSE(leader.commit(sent_back).again);
  EXPECT_EQ(leader.ledger.find("a")->revision, 1);
}

TEST_F(LoggedEffects, OfTheLastLeaderBindTheNextOne) {
  follower.commit(leader.decide({put("a")}));
  EXPECT_TRUE(follower.commit(follower.decide({put("b")})).again);
  EXPECT_TRUE(follower.commit(follower.decide({put("a")})).repeated.value);
}

}  // namespace
}  // namespace hollowmere::controller
