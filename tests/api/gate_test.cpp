#include "api/gate.h"

#include <fmt/core.h>

#include "rig.h"

namespace hollowmere::api {
namespace {

class NamedTokens : public testing::Test {
 protected:
  void create(ledger::Role role) { service_.lag({.tokens = {{"alice", net::sha256_of("hm_alice"), role}}}); }

  void send(std::string_view call, std::string_view token, const std::string& body = {}) {
    client_.send(fmt::format("{} HTTP/1.1\r\nAuthorization: Bearer {}\r\nContent-Length: {}\r\n\r\n{}", call, token,
                             body.size(), body));
  }

  int status_of(std::string_view call, std::string_view token) {
    send(call, token);
    return client_.read_answer().status;
  }

  ScriptedService service_;
  Server server_{service_, test_settings()};
  Client client_{server_};
};

TEST_F(NamedTokens, WorkAtAControllerThatHasNotYetHeardOfThem) {
  create(ledger::Role::write);
  send("PUT /v1/chains/a?message=caf%C3%A9", "hm_alice", spec_text("a"));
  const ScriptedService::Write taken = service_.take_writes().at(0);
  EXPECT_EQ(**taken.write.command.author, (Author{"alice", "café"}));
  taken.admit();
  EXPECT_EQ(client_.read_answer().status, 200);
  EXPECT_EQ(status_of("GET /v1/tokens", "hm_alice"), 403);
  EXPECT_EQ(status_of("GET /v1/ledger", "hm_bob"), 401);
}

TEST_F(NamedTokens, AreNotCalledWrongByAControllerThatCannotKnow) {
  create(ledger::Role::read);
  service_.lose_quorum();
  EXPECT_EQ(status_of("GET /v1/ledger", "hm_alice"), 503);
  EXPECT_EQ(status_of("GET /v1/ledger", "mistyped"), 401);
}

TEST_F(NamedTokens, GetNothingLaterByHoldingARequestBack) {
  create(ledger::Role::read);
  ASSERT_EQ(status_of("GET /v1/certificates", "hm_alice"), 200);
  client_.send(
      "GET /v1/certificates HTTP/1.1\r\nAuthorization: Bearer hm_alice\r\nExpect: 100-continue\r\n"
      "Transfer-Encoding: chunked\r\n\r\n");
  ASSERT_EQ(client_.read_head().status, 100);
  service_.lag(ledger::Access{.revoked = {{std::string(64, 'a'), "later"}}});
  Client other(server_);
  other.request("GET", "/v1/ledger");
  ASSERT_EQ(other.read_answer().status, 200);
  client_.send("0\r\n\r\n");
  const Answer answer = client_.read_answer();
  EXPECT_EQ(answer.status, 401);
  EXPECT_THAT(answer.body, testing::Not(testing::HasSubstr("later")));
}

TEST_F(NamedTokens, GetNoResultsOfAChangeoverThatTheyAreRevokedDuring) {
  for (const char* key : {"", "Idempotency-Key: k\r\n"}) {
    create(ledger::Role::write);
    const std::string body = R"({"changes": [{"op": "retire", "id": "a"}]})";
    client_.send(
        fmt::format("POST /v1/changeovers?wait=running HTTP/1.1\r\nAuthorization: Bearer hm_alice\r\n{}Content-Length: "
                    "{}\r\n\r\n{}",
                    key, body.size(), body));
    if (*key != '\0') service_.take_writes().at(0).done({});
    const ScriptedService::Write step = service_.take_writes().at(0);
    service_.lag(ledger::Access{});
    Client other(server_);
    other.request("GET", "/v1/ledger");
    ASSERT_EQ(other.read_answer().status, 200);
    step.admit();
    const Answer answer = client_.read_answer();
    EXPECT_EQ(answer.status, 503) << key;
    EXPECT_THAT(answer.body, testing::Not(testing::HasSubstr("results")));
  }
}

TEST_F(NamedTokens, AFilesTokenThatIsReplacedFinishesNoRequest) {
  client_.send(fmt::format(
      "DELETE /v1/chains/a HTTP/1.1\r\n{}Expect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n", kAuthorization));
  ASSERT_EQ(client_.read_head().status, 100);
  Client other(server_);
  other.request("DELETE", "/v1/chains/b");
  const ScriptedService::Write waiting = service_.take_writes().at(0);
  server_.set_tokens("secret", "a new reader");
  EXPECT_FALSE(*waiting.write.token_replaced);
  server_.set_tokens("another", "");
  EXPECT_TRUE(*waiting.write.token_replaced);
  client_.send("0\r\n\r\n");
  EXPECT_EQ(client_.read_answer().status, 401);
}

TEST_F(NamedTokens, EndTheirStreamsWhenTheyAreRevoked) {
  create(ledger::Role::read);
  send("GET /v1/events", "hm_alice");
  ASSERT_EQ(client_.read_head().status, 200);
  Client other(server_);
  other.request("GET", "/v1/events");
  ASSERT_EQ(other.read_head().status, 200);
  service_.lag(ledger::Access{});
  EXPECT_TRUE(eventually([&] { return client_.read_chunk().empty(); }));
  EXPECT_EQ(status_of("GET /v1/events", "hm_alice"), 401);
  service_.publish({make_status("later", 1)});
  EXPECT_TRUE(eventually([&] { return other.read_chunk().find("later") != std::string::npos; }));
}

}  // namespace
}  // namespace hollowmere::api
