#include <fmt/format.h>

#include <map>
#include <random>
#include <set>

#include "base/wall_clock.h"
#include "format/write.h"
#include "rig.h"

namespace hollowmere::api {
namespace {

class Changeover : public testing::Test {
 protected:
  // Each retire carries its position as if_match, by which the test knows it.
  void post(std::size_t changes, std::size_t ids, std::string_view headers = {}) {
    std::vector<std::string> texts;
    texts.reserve(changes);
    for (std::size_t index = 0; index < changes; ++index) {
      texts.push_back(fmt::format(R"({{"op": "retire", "id": "c{}", "if_match": {}}})", index % ids, index));
    }
    client.request("POST", "/v1/changeovers", fmt::format(R"({{"changes": [{}]}})", fmt::join(texts, ",")), headers);
  }

  static std::size_t position_of(const ScriptedService::Write& write) {
    return *std::get<ledger::Retire>(std::get<ledger::Decide>(write.write.command.action).steps.at(0)).if_match;
  }

  ScriptedService service;
  Server server{service, test_settings()};
  Client client{server};
};

TEST_F(Changeover, TellsItsProgressToAClientThatAsksForIt) {
  post(2, 2, "Prefer: processing\r\n");
  const std::vector<ScriptedService::Write> writes = service.take_writes(2);
  writes[0].admit();
  ASSERT_TRUE(eventually([&] {
    const Answer report = client.read_head();
    return report.status == 102 && report.head.find("Progress: 1/2") != std::string::npos;
  }));
  writes[1].admit();
  ASSERT_TRUE(eventually([&] { return client.read_head().status == 200; }));
}

TEST_F(Changeover, N1545ATimedOneCannotRetireAndPutOneChain) {
  std::string body = R"({"changes": [{"op": "retire", "id": "c"}, {"op": "put", "chain":
      {"id": "c", "source": "cam", "sink": "plc", "deadline_us": 40000, "bytes": 100}}], "at": )";
  format::write_time(body, wall_now_us() + 60 * kSecond);
  client.request("POST", "/v1/changeovers", body + "}");
  const Answer answer = client.read_answer();
  EXPECT_EQ(answer.status, 400);
  EXPECT_NE(answer.body.find("cannot go with `at`"), std::string::npos) << answer.body;
  // N1814: release 0.5.0 may have accepted it, so with a key the ledger is asked.
  client.request("POST", "/v1/changeovers", body + "}", "Idempotency-Key: k\r\n");
  const std::vector<ScriptedService::Write> writes = service.take_writes();
  ASSERT_NE(writes.at(0).write.objection, nullptr);
  EXPECT_EQ(writes[0].write.objection->reason, Reason::bad_input);
  writes[0].done({.revision = 1, .repeated = true});
  EXPECT_EQ(client.read_answer().status, 200);
}

TEST_F(Changeover, N1726TheRetryOfACancelIsAnsweredWhenItsChangeIsForgotten) {
  client.request("DELETE", "/v1/changes/7", {}, "Idempotency-Key: k\r\n");
  service.take_writes().at(0).done({.revision = 9, .repeated = true});
  const Answer answer = client.read_answer();
  ASSERT_EQ(answer.status, 200);
  EXPECT_EQ(answer.json().at("state"), "aborted");
}

TEST_F(Changeover, N1688AChainsHistoryHasTheStatesOfAChangeOfSeveralChains) {
  ledger::Tables tables = ledger::genesis(small_plant(), 1, true);
  const Stamp stamp{.wall_us = 1};
  tables.history.add({.kind = ledger::HistoryEntry::retired, .stamp = stamp, .name = "a", .change_id = 7}, 10);
  for (const ChangeId id : {7, 8})
    tables.history.add({.kind = ledger::HistoryEntry::change, .stamp = stamp, .change_id = id}, 10);
  service.show(std::move(tables));
  client.request("GET", "/v1/history?chain=a");
  const std::string body = client.read_answer().body;
  EXPECT_NE(body.find(R"("change_id":7)"), std::string::npos) << body;
  EXPECT_EQ(body.find(R"("change_id":8)"), std::string::npos) << body;
}

// Its first change has been made at the revision that it names.
class GuardedChangeover : public Changeover {
 protected:
  void post_after_first(const ChainPtr& present, const std::string& changes) {
    ledger::Tables tables = ledger::genesis(small_plant(), 1, true);
    present->state == State::retired ? tables.retired.push_back(present->id(), present)
                                     : tables.chains.push_back(present);
    service.show(std::move(tables));
    client.request("POST", "/v1/changeovers", R"({"changes": [{"op": "retire", "id": "first"},)" + changes + "]}",
                   "If-Match: 5\r\n");
    service.take_writes().at(0).done({.revision = 5});
    service.take_writes().at(0).done({.revision = 6});
    for (const ScriptedService::Write& write : service.take_writes(2))
      write.id() == "c" ? held.push_back(write) : write.admit();
  }

  ScriptedService::Write next_of_the_chain() {
    return (held.empty() ? service.take_writes() : std::exchange(held, {})).at(0);
  }

  static const ledger::Put& put_in(const ScriptedService::Write& write) {
    return std::get<ledger::Put>(std::get<ledger::Decide>(write.write.command.action).steps.at(0));
  }

  const std::string put = R"({"op": "put", "chain": )" + spec_text("c") + "}";
  std::vector<ScriptedService::Write> held;
};

TEST_F(GuardedChangeover, DoesNotPutBackAChainThatWasRetiredSince) {
  post_after_first(make_status("c", 9, State::retired), put);
  const ScriptedService::Write write = next_of_the_chain();
  EXPECT_EQ(put_in(write).if_match, 5);
  write.refuse(Reason::stale_revision);
  EXPECT_EQ(client.read_answer().status, 200);
}

TEST_F(GuardedChangeover, HoldsEachLaterChangeOfAChainToWhatItHasLeft) {
  const ChainPtr present = make_status("c", 3);
  const std::string retire = R"({"op": "retire", "id": "c"},)";
  post_after_first(present, retire + put + "," + retire + put);
  next_of_the_chain().refuse(Reason::stale_revision);
  const ScriptedService::Write after_refusal = next_of_the_chain();
  EXPECT_EQ(put_in(after_refusal).if_spec, present->spec);
  after_refusal.admit();
  next_of_the_chain().admit();
  const ScriptedService::Write after_retire = next_of_the_chain();
  EXPECT_EQ(put_in(after_retire).if_match, 0);
  after_retire.admit();
  EXPECT_EQ(client.read_answer().status, 200);
}

TEST_F(Changeover, ADryRunIsAbandonedWhenItsClientHasGone) {
  std::optional<Client> leaver(server);
  leaver->request("POST", "/v1/changeovers?dry_run=true", R"({"changes": [{"op": "retire", "id": "c"}]})",
                  "Prefer: processing\r\n");
  const job_pool::ProgressPtr progress = service.take_writes().at(0).write.progress;
  EXPECT_FALSE(progress->abandoned);
  leaver.reset();
  EXPECT_TRUE(eventually([&] { return progress->abandoned.load(); }));
}

TEST_F(Changeover, KeepsEachIdsOrderWhateverIsBusyOrLate) {
  constexpr std::size_t kChanges = 6'000;
  constexpr std::size_t kIds = 1'500;
  post(kChanges, kIds);
  std::mt19937 random(7);
  std::map<std::string, std::size_t> decided;
  std::vector<ScriptedService::Write> held;
  for (std::size_t left = kChanges; left > 0;) {
    for (auto& write : service.take_writes(held.empty() ? 1 : 0)) {
      ASSERT_EQ(position_of(write) / kIds, decided[write.id()]) << "sent before its id's last change was decided";
      held.push_back(std::move(write));
    }
    ASSERT_LE(held.size(), 1'000U);
    std::swap(held[random() % held.size()], held.back());
    if (random() % 50 == 0) {
      held.back().refuse(Reason::busy);
    } else {
      ++decided[held.back().id()];
      --left;
      held.back().admit();
    }
    held.pop_back();
  }
  const boost::json::array results = client.read_answer().json().at("results").as_array();
  ASSERT_EQ(results.size(), kChanges);
  for (std::size_t index = 0; index < kChanges; ++index) {
    ASSERT_EQ(results[index].at("id").as_string(), fmt::format("c{}", index % kIds));
  }
}

TEST_F(Changeover, StopsAtAnUnknownOutcomeAndSaysHowFarItGot) {
  post(6, 3);
  const auto writes = service.take_writes(3);
  writes[0].refuse(Reason::no_quorum);
  writes[1].admit();
  writes[2].refuse(Reason::no_room);
  const Answer answer = client.read_answer();
  EXPECT_EQ(answer.status, 503);
  const boost::json::array results = answer.json().at("results").as_array();
  EXPECT_EQ(results.at(0).at("reason"), "no_quorum");
  EXPECT_EQ(results.at(1).at("state"), "admitted");
  EXPECT_EQ(results.at(2).at("reason"), "no_room");
  EXPECT_EQ(results.at(3).at("reason"), "busy");
  EXPECT_TRUE(service.take_writes(0).empty());
}

TEST_F(Changeover, ThatOnlyAsksIsAbandonedWhenItsClientHangsUp) {
  const auto hang_up_after = [&](std::string_view target) {
    const Client leaving(server);
    leaving.request("POST", target, R"({"atomic": true, "changes": [{"op": "retire", "id": "c"}]})");
    return service.take_writes().at(0);
  };
  const ScriptedService::Write change = hang_up_after("/v1/changeovers");
  const ScriptedService::Write question = hang_up_after("/v1/changeovers?dry_run=true");
  EXPECT_TRUE(eventually([&] { return question.write.progress->abandoned.load(); }));
  EXPECT_FALSE(change.write.progress->abandoned);
}

TEST_F(Changeover, GivesEachChangeAKeyOfItsOwnThatIsTheSameOnARetry) {
  std::array<std::set<std::uint64_t>, 2> keys;
  for (auto& seen : keys) {
    post(3, 3, "Idempotency-Key: shift\r\n");
    const auto opening = service.take_writes().at(0);
    seen.insert(opening.write.command.claim->key_low);
    opening.done({});
    for (const auto& write : service.take_writes(3)) {
      seen.insert(write.write.command.claim->key_low);
      write.admit();
    }
    EXPECT_EQ(client.read_answer().status, 200);
  }
  EXPECT_EQ(keys[0].size(), 4U);
  EXPECT_EQ(keys[0], keys[1]);
}

}  // namespace
}  // namespace hollowmere::api
