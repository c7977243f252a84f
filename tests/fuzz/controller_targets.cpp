// A running controller, fed by agents that may say anything, and the snapshots that it loads.

#include "base/check.h"
#include "base/overloaded.h"
#include "controller/controller.h"
#include "fuzz/target.h"
#include "protocol/management.h"
#include "simulator/bench_plant.h"
#include "support/inline_workers.h"

namespace hollowmere::fuzz {
namespace {

using namespace protocol;

// The only member of its cluster, so whatever it submits is committed at once.
class LoneController {
 public:
  LoneController() {
    const ledger::Tables genesis = ledger::genesis(std::make_shared<Plant>(simulator::bench_plant().layout()), 1);
    controller_.on_notice(replica::Snapshot{1, 1, std::make_shared<std::string>(ledger::encode_tables(genesis))}, now_);
    controller_.on_notice(replica::Entry{++index_, kTerm, std::make_shared<std::string>()}, now_);
    controller_.on_notice(replica::Role{kTerm, 0, false}, now_);
    settle();
  }

  void hear(bool second_agent, std::string_view frame) { controller_.on_agent(sessions_[second_agent], frame, now_); }
  void wait(std::uint8_t ms) { now_ += 10 * kMillisecond * ms; }

  void put_chain() {
    const auto spec = std::make_shared<Spec>(simulator::draw_up({.guard_slots = 2, .amount = 100}).first);
    controller_.on_request(++requests_, controller::Write{{ledger::Decide{{ledger::Put{spec}}}}}, now_);
    controller_.on_request(++requests_, controller::ReadDelivery{}, now_);
  }

  void settle() {
    for (int round = 0; round < 3; ++round) {
      controller::Outbox out = controller_.poll(now_);
      for (auto& finished : workers_.run(std::move(out.tasks))) controller_.on_planned(std::move(finished), now_);
      if (const replica::Bytes entry = out.decide ? out.decide().entry : nullptr)
        controller_.on_notice(replica::Entry{++index_, kTerm, entry}, now_);
      outlet_.take(out.to_agents, host_time(now_));
      for (const controller::SessionId closed : outlet_.take_output(host_time(now_)).close) {
        if (sessions_[closed % 2] == closed) sessions_[closed % 2] += 2;
      }
    }
  }

  [[nodiscard]] const ledger::Ledger& ledger() const { return *controller_.ledger(); }

 private:
  static constexpr replica::Term kTerm = 2;

  feed::Outlet outlet_;
  controller::Controller controller_{{.members = 1, .boot = 1}};
  testing::InlineWorkers workers_;
  Micros now_ = kSecond;
  replica::Index index_ = 1;
  controller::RequestId requests_ = 0;
  std::array<controller::SessionId, 2> sessions_{2, 3};
};

struct Said {
  bool second_agent = false;
  ToController message;
  PACKED_FIELDS;
};
struct PutChain {};
// Also bytes that may be no message at all, and hundredths of a second that pass.
using Input = std::variant<Said, PutChain, std::string, std::uint8_t>;

void play(LoneController& lone, std::string_view script) {
  const Overloaded take{[&](const Said& said) { lone.hear(said.second_agent, encode(said.message)); },
                        [&](PutChain /*step*/) { lone.put_chain(); },
                        [&](const std::string& bytes) { lone.hear(false, bytes); },
                        [&](std::uint8_t hundredths) { lone.wait(hundredths); }};
  Decoder decoder(script);
  for (int steps = 0; steps < 60 && !decoder.done(); ++steps) {
    std::visit(take, decoder.get<Input>());
    lone.settle();
  }
}

// Two agents join, a chain starts, and then a link falls silent.
std::string script() {
  const Said calm{false, Heartbeat{1, kSecond, {{0, 1, 3}}, 0, true}};
  const Said also_calm{true, Heartbeat{1, kSecond, {{2}}}};
  const std::uint8_t tick = 6;
  std::string bytes;
  for (const Input& step : std::initializer_list<Input>{
           Said{false, Hello{.nodes = {"sw"}, .address = "a", .boot = 1, .feature_version = kSupportedFeatureVersion}},
           Said{true, Hello{.nodes = {"edge"}, .address = "b", .boot = 2, .feature_version = kSupportedFeatureVersion}},
           Said{false, Subscribe{1}}, Said{true, Subscribe{1, true}}, tick, calm, also_calm, tick, calm, also_calm,
           tick, PutChain{}, Said{false, Started{"chain", 1, 200'000}}, Said{false, Tallies{1, {{"chain", 9}}}}, tick,
           Said{false, Heartbeat{2, kSecond, {{0, 1}, {{1, 1, LinkState::silent, 900'000}}}}}, tick,
           std::string("\x01\x08\x00\x00", 4)}) {
    Encoder(bytes).put(step);
  }
  return bytes;
}

std::vector<std::string> snapshot_seeds() {
  LoneController lone;
  play(lone, script());
  CHECK(lone.ledger().find("chain") != nullptr);  // or the script has stopped reaching the code that it is for
  return {ledger::encode_tables(lone.ledger().tables())};
}

const Registration kController("controller", {[](std::string_view bytes) {
                                                LoneController lone;
                                                play(lone, bytes);
                                              },
                                              [] { return std::vector{script()}; }});
const Registration kSnapshot("snapshot", {ledger::decode_tables, snapshot_seeds});

}  // namespace
}  // namespace hollowmere::fuzz
