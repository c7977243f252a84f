// A switch's carrier, fed by a neighbour that may say anything, and the datagrams that anybody may send it.

#include "carrier/carrier.h"

#include "base/overloaded.h"
#include "fuzz/target.h"
#include "simulator/bench_plant.h"
#include "wire/packets.h"

namespace hollowmere::fuzz {
namespace {

using attachment::Buffer;

struct Programs final : carrier::Host, carrier::Network {
  void send(const std::string& /*to*/, const net::DatagramRoute& /*route*/, std::string_view /*head*/,
            std::span<const std::byte> payload) override {
    CHECK(payload.size() <= carrier::kMostParcelPayload);
  }
  Micros flush() override { return 0; }
  Buffer buffer_for(const attachment::Program& /*program*/, std::size_t size) override { return Buffer(size); }
  void call(const attachment::Program& /*program*/, attachment::Turn turn) override {
    answers.done.push_back({.tag = turn.tag, .output = Buffer(turn.output_bytes)});
  }
  void deliver(const attachment::Program& /*sink*/, attachment::Result result) override {
    answers.taken.push_back({result.tag});
  }

  attachment::Events answers;
};

struct Parcel {
  carrier::ParcelHead head;
  std::string payload;
  PACKED_FIELDS;
};

// A parcel, bytes that may be none, or tens of microseconds that pass.
using Input = std::variant<Parcel, std::string, std::uint8_t>;

// Two grants share their slots. The agent has the switch and the devices, or else the edge node.
void run_carrier(std::string_view script, bool has_edge) {
  static const Plant plant = simulator::bench_plant();
  const auto is_here = [&](NodeIndex node) { return (node == simulator::kEdge) == has_edge; };
  protocol::Slice slice{plant.timing(), plant.layout().profiles};
  for (const NodeIndex node : {0, 1, 2, 3}) {
    if (!is_here(node)) continue;
    slice.nodes.push_back({node, plant.nodes()[node]});
    for (const Plant::Port& port : plant.ports(node))
      slice.ports.push_back({node, port.link, plant.links()[port.link], is_here(port.to) ? "here" : "far"});
  }
  Programs programs;
  carrier::Carrier core({}, programs, programs);
  Micros now = 10'000;
  core.obey(carrier::SetClock{.serving = true}, now);
  core.obey(slice, now);
  auto [spec, grant] = simulator::draw_up({.guard_slots = 1, .chances = 2});
  bind_to_chain(grant, spec);
  for (const GrantId id : {7, 8}) {
    core.obey(
        protocol::Install{{id, 1, std::make_shared<Spec>(spec), std::make_shared<Grant>(grant)}, {0, 1, 2, 2, 1, 3}},
        now);
    if (!has_edge) core.obey(carrier::Start{id, 12'000}, now);
  }
  const Overloaded take{[&](const Parcel& parcel) { core.on_parcel("far", encode(parcel), now); },
                        [&](const std::string& bytes) { core.on_parcel("far", bytes, now); },
                        [&](std::uint8_t tens) { now += 10 * tens; }};
  Decoder decoder(script);
  for (int steps = 0; steps < 60 && !decoder.done(); ++steps) {
    std::visit(take, decoder.get<Input>());
    while (core.step(now)) core.on_programs(std::exchange(programs.answers, {}), now);
  }
}

std::vector<std::string> carrier_seeds() {
  std::string script;
  for (const std::uint32_t hop : {2, 4}) {
    const carrier::Label label{{.grant = 7, .hop = hop, .release_us = 10'000, .age_us = 300}, 10'000};
    carrier::Label copy = label;
    copy.frame.grant = 8;
    carrier::Label news = label;
    news.frame.release_us = 12'000;
    news.frame.fate = protocol::Fate::overran;
    for (const Input& step : std::initializer_list<Input>{Parcel{{label, 5, 3}, "lo"}, Parcel{{label, 5, 0}, "hel"},
                                                          Parcel{{copy, 5, 0, 7, hop, {}, 20}}, Parcel{{news}},
                                                          std::uint8_t{40}, std::uint8_t{30}}) {
      Encoder(script).put(step);
    }
  }
  for (int i = 0; i < 4; ++i) Encoder(script).put(Input(std::uint8_t{100}));
  return {script};
}

// Each datagram is lengthened by so many bytes, since few mutations would otherwise keep a full one full.
struct Datagram {
  std::string start;
  std::uint16_t padding = 0;
  PACKED_FIELDS;
};

void reassemble(std::string_view script) {
  carrier::Reassembly reassembly;
  for (auto& [bytes, padding] : decode<std::vector<Datagram>>(script)) {
    bytes.append(padding, 'x');
    const std::span<char> parcel = reassembly.add(bytes).parcel;
    CHECK(parcel.size() <= carrier::kMostSealedBytes);
    std::ranges::fill(parcel, 0);
  }
}

std::vector<std::string> packet_seeds() {
  constexpr std::uint16_t kFull = carrier::body_bytes(kFramePayload);
  using namespace std::string_literals;
  return {encode(std::vector<Datagram>{{"number-1\0\3"s, kFull},
                                       {"number-2\0\1"s, 9},
                                       {"number-1\2\3"s, 7},
                                       {"number-3\x2b\x2c"s, kFull},
                                       {"number-1\1\3"s, kFull}})};
}

const Registration kParcels("parcels", {[](std::string_view script) {
                                          for (const bool has_edge : {false, true}) run_carrier(script, has_edge);
                                        },
                                        carrier_seeds});
const Registration kPackets("packets", {reassemble, packet_seeds});

}  // namespace
}  // namespace hollowmere::fuzz
