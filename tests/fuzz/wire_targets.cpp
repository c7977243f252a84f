// What comes over a socket or from a disk, as far as it can be read without any state.

#include "api/target.h"
#include "base/check.h"
#include "controller/log_entry.h"
#include "fuzz/target.h"
#include "net/address.h"
#include "net/greeting.h"
#include "protocol/neighbour.h"
#include "replica/layout.h"
#include "replica/wire.h"
#include "simulator/bench_plant.h"

namespace hollowmere::fuzz {
namespace {

// Stands for every shape that the codec knows: each kind of message that is stored, or sent between members.
using Message = std::variant<replica::Body, replica::Record, controller::Batch, Chain, Layout, protocol::Record>;

void read_message(std::string_view bytes) {
  const std::string plain = encode(decode<Message>(bytes));
  CHECK(encode(decode<Message>(plain)) == plain);
}

std::vector<std::string> message_seeds() {
  const std::vector<replica::Entry> entries{{2, 1, std::make_shared<std::string>("data")}};
  return {encode(Message(replica::Body(replica::Append{.entries = entries}))),
          encode(Message(replica::Record{.entries = entries})),
          encode(Message(controller::Batch{1, 2, {ledger::Command{}}})),
          encode(Message(*simulator::chain_of({}))),
          encode(Message(simulator::bench_plant().layout())),
          encode(Message(protocol::Record(protocol::Frame{7, 1})))};
}

void read_frame(std::string_view bytes) {
  for (std::uint64_t offset = 0; offset <= bytes.size(); offset += replica::kFrameAlignment) {
    const auto payload = replica::read_frame(bytes, {1, offset});
    CHECK(!payload || bytes.substr(offset).starts_with(replica::frame_header({1, offset}, *payload)));
  }
}

void read_greeting(std::string_view bytes) {
  if (bytes.size() != net::kGreetingBytes) return;
  CHECK(net::mismatch(net::make_greeting({}, true), bytes) || net::channel_in(bytes));
}

void read_addresses(std::string_view text) {
  for (const net::Address& address : net::parse_addresses(text, 1))
    CHECK(net::parse_address(address.text(), 2) == address);
}

void read_url(std::string_view text) {
  const api::Target target(text);
  constexpr std::string_view kPattern = "/v1/chains/{id}";
  CHECK(!target.matches(kPattern) || target.placeholder(kPattern).size() < text.size());
  CHECK(target.number("after").has_value() == !target.all("after").empty());
  CHECK(!target.flag("dry_run") || target.text("dry_run"));
}

const Registration kCodec("codec", {read_message, message_seeds});
const Registration kFrame("frame", {read_frame, [] {
                                      return std::vector{replica::frame_header({1, 0}, "12345678") + "12345678"};
                                    }});
const Registration kGreeting("greeting", {read_greeting, [] { return std::vector{net::make_greeting({}, false)}; }});
const Registration kAddresses("addresses", read_addresses, {"localhost,127.0.0.1:7402,[::1]:9"});
const Registration kUrl("url", read_url, {"/v1/chains/caf%C3%A9?after=12&dry_run=true"});

}  // namespace
}  // namespace hollowmere::fuzz
