// What a token that may only read can take from a controller, and from its other clients.

#include <fmt/format.h>
#include <list>

#include "api/what_if_budget.h"
#include "rig.h"

namespace hollowmere::api {
namespace {

class Readers : public testing::Test {
 protected:
  Readers() { set_tokens({{"viewer", net::sha256_of("hm_viewer"), ledger::Role::read}}); }

  void set_tokens(std::vector<ledger::Token> tokens) {
    service.lag({.tokens = std::move(tokens)});
    EXPECT_EQ(status_for_admin("GET", "/v1/tokens"), 200);
  }

  int status_for_admin(std::string_view method, std::string_view target, std::string_view body = {}) {
    Client admin(server);
    admin.request(method, target, body);
    return admin.read_answer().status;
  }

  // Sends the head of a call, and waits until the server has taken it.
  Client& announce(std::string_view call, std::size_t body_bytes) {
    Client& client = clients.emplace_back(server);
    client.send(fmt::format(
        "{} HTTP/1.1\r\nAuthorization: Bearer hm_viewer\r\nExpect: 100-continue\r\nContent-Length: {}\r\n\r\n", call,
        body_bytes));
    EXPECT_EQ(client.read_head().status, 100);
    return client;
  }

  Answer answer_to(std::string_view call, std::string_view body = "{}") {
    Client& client = announce(call, body.size());
    client.send(body);
    return client.read_answer();
  }

  ScriptedService service;
  Server server{service, test_settings()};
  std::list<Client> clients;
};

TEST_F(Readers, N1649ThatStallTakeNoPlaceFromAnybodyElse) {
  for (int count = 0; count < 16; ++count) announce("GET /v1/history", 2);
  EXPECT_EQ(status_for_admin("GET", "/v1/backup"), 200);
  EXPECT_EQ(answer_to("GET /v1/history").status, 200);
  for (int count = 0; count < 4; ++count) announce("POST /v1/what-if", (64 << 20) - (512 << 10));
  EXPECT_EQ(status_for_admin("POST", "/v1/what-if", R"({"unknown": 1})"), 400);
}

TEST_F(Readers, N1649LoseTheirStalledCallsWithTheirToken) {
  Client& stalled = announce("POST /v1/what-if", 1 << 20);
  set_tokens({});
  EXPECT_EQ(stalled.read_answer().status, 401);
  EXPECT_EQ(stalled.read_to_end(), "");
}

TEST_F(Readers, N1654GetNoFurtherPageFromAControllerThatIsCutOff) {
  service.add_chains(3);
  const std::string next(answer_to("GET /v1/chains?limit=1").json().at("next").as_string());
  EXPECT_EQ(answer_to("GET /v1/chains?limit=1&page=" + next).status, 200);
  service.lose_quorum();
  EXPECT_EQ(answer_to("GET /v1/chains?limit=1&page=" + next).status, 503);
}

TEST_F(Readers, N1516GetNoListOfRevokedKeysFromAControllerThatIsCutOff) {
  service.lose_quorum();
  EXPECT_EQ(status_for_admin("GET", "/v1/certificates"), 503);
}

// Each cell has a chain with 20,000 slots in its period, whose rows take about a megabyte.
std::string question_about_cells(int count) {
  std::vector<std::string> nodes;
  std::vector<std::string> links;
  std::vector<std::string> chains;
  for (int cell = 0; cell < count; ++cell) {
    nodes.push_back(fmt::format(
        R"({{"id":"s{0}","kind":"switch"}},{{"id":"d{0}","kind":"device"}},{{"id":"e{0}","kind":"edge","lanes":1}})",
        cell));
    for (const char end : {'d', 'e'})
      links.push_back(fmt::format(R"({{"id":"l{1}{0}","a":"s{0}","b":"{1}{0}","mbps":1000}})", cell, end));
    chains.push_back(fmt::format(R"({{"id":"c{0}","source":"d{0}","sink":"d{0}","deadline_us":20000,"bytes":100,
                                      "period_us":20000000,"stages":[{{"wcet_us":100,"out_bytes":10}}]}})",
                                 cell));
  }
  return fmt::format(R"({{"plant":{{"cycle_us":20000,"slot_us":1000,"hyperperiod_us":20000000,
                                    "nodes":[{}],"links":[{}]}},"chains":[{}]}})",
                     fmt::join(nodes, ","), fmt::join(links, ","), fmt::join(chains, ","));
}

TEST_F(Readers, N1643AWhatIfThatNeedsTooMuchMemoryIsRefused) {
  const Answer answer = answer_to("POST /v1/what-if/plant", question_about_cells(2'500));
  ASSERT_EQ(answer.status, 413);
  EXPECT_THAT(answer.body, testing::HasSubstr("MiB"));
  EXPECT_EQ(answer_to("POST /v1/what-if/plant", question_about_cells(20)).status, 200);
}

TEST(WhatIfBudget, N1644EndsEvenTheReadingOfAPlantOnceItIsAbandonedOrOutOfTime) {
  const ledger::Tables stored = ledger::genesis(small_plant(), 1);
  const auto end_of = [&](bool is_abandoned, Micros longest) -> std::optional<Reason> {
    job_pool::Progress progress{.abandoned = is_abandoned};
    try {
      WhatIfBudget budget(stored, progress, longest);
      small_plant();
      return std::nullopt;
    } catch (const WhatIfGivenUp& end) {
      return end.reason;
    }
  };
  EXPECT_EQ(end_of(false, WhatIfBudget::kLongest), std::nullopt);
  EXPECT_EQ(end_of(true, WhatIfBudget::kLongest), Reason::busy);
  EXPECT_EQ(end_of(false, 0), Reason::too_large);
}

TEST_F(Readers, N1644AQuestionIsAbandonedWhenItsTokenIsRevoked) {
  set_tokens({{"viewer", net::sha256_of("hm_viewer"), ledger::Role::write}});
  const std::string body = R"({"atomic": true, "changes": [{"op": "retire", "id": "a"}]})";
  announce("POST /v1/changeovers?dry_run=true", body.size()).send(body);
  const ScriptedService::Write question = service.take_writes().at(0);
  EXPECT_FALSE(question.write.progress->abandoned);
  set_tokens({});
  EXPECT_TRUE(eventually([&] { return question.write.progress->abandoned.load(); }));
}

}  // namespace
}  // namespace hollowmere::api
