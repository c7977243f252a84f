#include <fmt/format.h>

#include <list>
#include <thread>

#include "api/executor.h"
#include "base/error.h"
#include "rig.h"

namespace hollowmere::api {
namespace {

using testing::HasSubstr;

std::string put_head(std::string_view headers) {
  return fmt::format("PUT /v1/chains/a HTTP/1.1\r\n{}{}\r\n", kAuthorization, headers);
}

class Http : public testing::Test {
 protected:
  ScriptedService service;
  Server server{service, test_settings()};
  Client client{server};
};

TEST_F(Http, AnswersPipelinedRequestsInOrder) {
  client.send(put_head(fmt::format("Content-Length: {}\r\n", spec_text("a").size())) + spec_text("a") +
              "GET /nowhere HTTP/1.1\r\n\r\nHEAD /healthz HTTP/1.1\r\n\r\nGET /healthz HTTP/1.1\r\n\r\n");
  service.take_writes().at(0).admit();
  EXPECT_EQ(client.read_answer().json().at("id"), "a");
  EXPECT_EQ(client.read_answer().status, 401);
  EXPECT_EQ(client.read_head().status, 200);
  EXPECT_EQ(client.read_answer().json().at("alive"), true);
}

TEST_F(Http, APutThatWouldWaitTooLongIsTurnedAwayUnparsedAndKeepsItsConnection) {
  service.room_for_puts = 0;
  client.request("PUT", "/v1/chains/a", "not JSON");
  const Answer answer = client.read_answer();
  EXPECT_EQ(answer.status, 429);
  EXPECT_THAT(answer.head, HasSubstr("Retry-After"));
  client.request("DELETE", "/v1/chains/a");
  service.take_writes().at(0).admit();
  EXPECT_EQ(client.read_answer().status, 200);
}

TEST_F(Http, WhileTheLogIsSlowAClientIsHeldToItsRetryAfter) {
  service.room_for_puts = 0;
  service.has_slow_log = true;
  const Micros began = monotonic_now();
  for (int attempt = 0; attempt < 2; ++attempt) {
    client.request("PUT", "/v1/chains/a", spec_text("a"));
    EXPECT_EQ(client.read_answer().status, 429);
  }
  EXPECT_GE(monotonic_now() - began, kSecond);
}

TEST_F(Http, AWaitingPutIsToldThatItsClientHasLeft) {
  Client patient(server);
  patient.request("PUT", "/v1/chains/a", spec_text("a"));
  const ScriptedService::Write awaited = service.take_writes().at(0);
  client.request("PUT", "/v1/chains/b", spec_text("b"));
  const ScriptedService::Write left = service.take_writes().at(0);
  client.close_its_end();
  EXPECT_TRUE(eventually([&] { return left.write.client_left->load(); }));
  EXPECT_FALSE(*awaited.write.client_left);
  left.admit();
  EXPECT_EQ(client.read_answer().status, 200);
}

TEST_F(Http, AFaultInOneCallIsAnsweredAndStopsNothing) {
  client.request("DELETE", "/v1/chains/a");
  service.take_writes().at(0).done({});  // which lacks its result
  const Answer answer = client.read_answer();
  EXPECT_EQ(answer.status, 503);
  EXPECT_EQ(answer.json().at("reason"), "internal_error");
  client.request("GET", "/healthz");
  EXPECT_EQ(client.read_answer().status, 200);
}

TEST(Executor, GoesOnAfterATaskHasThrown) {
  std::atomic<bool> ran = false;
  Executor executor("test", 1);
  executor.post([] { throw std::out_of_range("scripted"); });
  executor.post([&] { ran = true; });
  EXPECT_TRUE(eventually([&] { return ran.load(); }));
}

TEST_F(Http, AsksForTheBodyOnlyIfItWantsIt) {
  client.send(put_head(fmt::format("Expect: 100-continue\r\nContent-Length: {}\r\n", spec_text("a").size())));
  EXPECT_EQ(client.read_head().status, 100);
  client.send(spec_text("a"));
  service.take_writes().at(0).admit();
  EXPECT_EQ(client.read_answer().status, 200);
  client.send(put_head("Expect: 100-continue\r\nContent-Length: 99999999999\r\n"));
  EXPECT_EQ(client.read_answer().json().at("reason"), "too_large");
}

TEST_F(Http, TakesABodyInChunksUpToTheLimit) {
  const std::string spec = spec_text("a");
  client.send(put_head("Transfer-Encoding: chunked\r\n"));
  for (const char letter : spec) client.send(fmt::format("1\r\n{}\r\n", letter));
  client.send("0\r\n\r\n");
  service.take_writes().at(0).admit();
  EXPECT_EQ(client.read_answer().status, 200);
  client.send(put_head("Transfer-Encoding: chunked\r\n") + "ffffffffff\r\n" + std::string(2 << 20, ' '));
  EXPECT_EQ(client.read_answer().status, 413);
}

TEST_F(Http, AClientThatSendsARefusedBodyWholeStillGetsItsAnswer) {
  client.request("PUT", "/v1/chains/a", std::string(20 << 20, ' '));
  EXPECT_EQ(client.read_answer().status, 413);
  EXPECT_EQ(client.read_to_end(), "");
}

TEST_F(Http, WhatIsNotHttpGetsAnErrorOfTheUsualShape) {
  const std::vector<std::pair<std::string, int>> cases{
      {"hello\r\n\r\n", 400},
      {"GET /a%2 HTTP/1.1\r\n\r\n", 400},
      {put_head("Content-Length: 1\r\nContent-Length: 2\r\n"), 400},
      {fmt::format("DELETE /v1/chains/a HTTP/1.1\r\n{}If-Match: 1\r\nIf-Match: 2\r\n\r\n", kAuthorization), 400},
      {put_head("Transfer-Encoding: gzip\r\n") + "GET /healthz HTTP/1.1\r\n\r\n", 400},
      {put_head("Transfer-Encoding: gzip, chunked\r\n"), 400},
      {put_head("Padding: " + std::string(20'000, 'x') + "\r\n"), 413},
      {fmt::format("POST /v1/ledger HTTP/1.1\r\n{}\r\n", kAuthorization), 405},
      {fmt::format("GET /v2/ledger HTTP/1.1\r\n{}\r\n", kAuthorization), 404}};
  for (const auto& [bytes, status] : cases) {
    Client fresh(server);
    fresh.send(bytes);
    const Answer answer = fresh.read_answer();
    EXPECT_EQ(answer.status, status) << bytes.substr(0, 100);
    EXPECT_TRUE(answer.json().at("message").is_string());
  }
}

TEST_F(Http, TakesWhatProxiesAndLooseClientsSend) {
  client.send("\r\nGET http://plant:7401/v1/ledger HTTP/1.1\r\nAuthorization: bearer  secret\r\n\r\n");
  const Answer answer = client.read_answer();
  EXPECT_EQ(answer.status, 200);
  EXPECT_THAT(answer.head, testing::ContainsRegex("Date: ..., [0-9]{2} ... [0-9]{4} [0-9:]{8} GMT"));
  client.request("POST", "/v1/ledger");
  EXPECT_THAT(client.read_answer().head, HasSubstr("Allow: GET, HEAD"));
}

TEST_F(Http, OnlyAChangeIsLeftInDoubtWithoutAQuorum) {
  const auto message_after = [&](std::string_view target) {
    client.request("PUT", target, spec_text("a"));
    service.take_writes().at(0).refuse(Reason::no_quorum);
    return std::string(client.read_answer().json().at("message").as_string());
  };
  EXPECT_THAT(message_after("/v1/chains/a?dry_run=true"), HasSubstr("nothing was changed"));
  EXPECT_THAT(message_after("/v1/chains/a"), testing::Not(HasSubstr("nothing was changed")));
  service.lose_quorum();
  client.request("POST", "/v1/what-if", R"({"nodes": ["cam"]})");
  EXPECT_THAT(client.read_answer().body, HasSubstr("nothing was changed"));
}

TEST_F(Http, ALongListReachesAnOldClientWithoutChunks) {
  service.add_chains(3'000);
  client.send(fmt::format("GET /v1/ledger HTTP/1.0\r\n{}\r\n", kAuthorization));
  EXPECT_THAT(client.read_head().head, HasSubstr("Connection: close"));
  EXPECT_EQ(Answer{.body = client.read_to_end()}.json().at("chains").as_array().size(), 3'000U);
}

TEST_F(Http, ReadersThatStallHoldUpNoOneElse) {
  service.add_chains(40'000);
  std::list<Client> stalled;
  for (int count = 0; count < 6; ++count) {
    stalled.emplace_back(server).request("GET", "/v1/ledger");
    EXPECT_EQ(stalled.back().read_head().status, 200);
  }
  client.request("GET", "/v1/ledger");
  EXPECT_EQ(client.read_answer().json().at("chains").as_array().size(), 40'000U);
}

TEST_F(Http, LargeBodiesShareABound) {
  std::list<Client> senders;
  const auto announce = [&] {
    senders.emplace_back(server).send(fmt::format(
        "POST /v1/changeovers HTTP/1.1\r\n{}Expect: 100-continue\r\nContent-Length: 60000000\r\n\r\n", kAuthorization));
    return senders.back().read_head();
  };
  for (int count = 0; count < 4; ++count) EXPECT_EQ(announce().status, 100);
  EXPECT_THAT(announce().head, testing::AllOf(HasSubstr(" 429 "), HasSubstr("Retry-After: 1")));
  EXPECT_TRUE(eventually([&] {
    senders.clear();
    return announce().status == 100;
  }));
}

TEST_F(Http, LargeQuestionsLeaveRoomForLargeChanges) {
  std::list<Client> senders;
  const auto announce = [&](std::string_view path) {
    senders.emplace_back(server).send(fmt::format(
        "POST {} HTTP/1.1\r\n{}Expect: 100-continue\r\nContent-Length: 60000000\r\n\r\n", path, kAuthorization));
    return senders.back().read_head().status;
  };
  for (int count = 0; count < 4; ++count) EXPECT_EQ(announce("/v1/what-if/plant"), 100);
  EXPECT_EQ(announce("/v1/what-if/plant"), 429);
  EXPECT_EQ(announce("/v1/changeovers"), 100);
}

TEST_F(Http, ANodeThatThisControllerHasYetToHearOfIsNotRefused) {
  for (const PlantPtr& applied : {PlantPtr(), small_plant()}) {
    service.lag(applied, small_plant("new"));
    client.request("PUT", "/v1/chains/a", spec_text("a", "new"));
    service.take_writes().at(0).admit();
    EXPECT_EQ(client.read_answer().status, 200);
  }
  client.request("PUT", "/v1/chains/a", spec_text("a", "never"));
  EXPECT_EQ(client.read_answer().json().at("field"), "sink");
}

TEST_F(Http, APortInUseIsNamed) {
  ScriptedService other;
  Settings settings = test_settings();
  settings.port = server.port();
  EXPECT_THAT([&] { Server second(other, settings); },
              testing::ThrowsMessage<InputError>(HasSubstr(std::to_string(server.port()))));
}

TEST(HttpTimeouts, AClientThatStopsHalfwayIsDropped) {
  ScriptedService service;
  const Server server(service, test_settings(50 * kMillisecond));
  for (const std::string& start : {std::string(), std::string("GET /heal"), put_head("Content-Length: 9\r\n") + "{"}) {
    Client client(server);
    client.send(start);
    EXPECT_EQ(client.read_to_end(), "");
  }
}

TEST(HttpTimeouts, AnAnswerMayTakeLongerThanAConnectionMayBeIdle) {
  ScriptedService service;
  const Server server(service, test_settings(500 * kMillisecond));
  Client client(server);
  client.request("PUT", "/v1/chains/a?wait=running", spec_text("a"));
  const ScriptedService::Write write = service.take_writes().at(0);
  std::this_thread::sleep_for(std::chrono::milliseconds(21 * 500));
  write.admit();
  EXPECT_EQ(client.read_answer().status, 200);
}

TEST(HttpLifetime, RepliesThatComeAfterTheServerHasGoneAreDropped) {
  ScriptedService service;
  std::optional<Server> server(std::in_place, service, test_settings());
  Client single(*server);
  Client batch(*server);
  Client watcher(*server);
  single.request("PUT", "/v1/chains/a", spec_text("a"));
  batch.request("POST", "/v1/changeovers", R"({"changes": [{"op": "retire", "id": "b"}]})");
  watcher.request("GET", "/v1/events");
  EXPECT_EQ(watcher.read_head().status, 200);
  const auto writes = service.take_writes(2);
  server.reset();
  for (const auto& write : writes) write.admit();
  service.add_chains(1);
  EXPECT_EQ(single.read_answer().status, 0);
  EXPECT_EQ(batch.read_answer().status, 0);
}

}  // namespace
}  // namespace hollowmere::api
