#include "format/read_network.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>
#include <fmt/format.h>
#include <netinet/ether.h>

#include "base/error.h"
#include "base/sorted.h"
#include "format/text.h"
#include "model/frames.h"
#include "model/trees.h"

namespace hollowmere::format {
namespace {

constexpr std::int32_t kMaxMtu = 9'000;

CardAddress read_address(const Field& field) {
  const std::string text(field.text());
  const std::pair<std::string, std::string> parts = absl::StrSplit(text, absl::MaxSplits('/', 1));
  in_addr address{};
  int bits = 0;
  if (inet_pton(AF_INET, parts.first.c_str(), &address) != 1 || !absl::SimpleAtoi(parts.second, &bits) || bits < 8 ||
      bits > 30)
    field.must_be(R"(an IPv4 address with a prefix of 8 to 30 bits, such as "10.64.0.21/24")");
  return {ntohl(address.s_addr), static_cast<std::uint8_t>(bits)};
}

std::string read_mac(const Field& field) {
  std::string text(field.text());
  std::ranges::replace(text, '-', ':');
  ether_addr mac{};
  if (text.size() != 3 * ETH_ALEN - 1 || ether_aton_r(text.c_str(), &mac) == nullptr)
    field.must_be(R"(a MAC address, such as "00:30:53:12:ab:cd")");
  return absl::AsciiStrToLower(text);
}

// Switches choose a queue by the upper three bits of a DSCP, so the small class needs higher ones than the large.
void read_small_class(const Fields& plant, PacketFormat& packets) {
  const auto dscp = plant.find("small_dscp");
  const auto pcp = plant.find("small_pcp");
  if (!dscp && !pcp) return;
  if (!dscp || !pcp) (dscp ? dscp : pcp)->fail("the small class needs both small_dscp and small_pcp");
  packets.small_dscp = dscp->integer<std::int32_t>(1, 63);
  packets.small_pcp = pcp->integer<std::int32_t>(1, 7);
  if (packets.small_dscp / 8 <= packets.dscp / 8)
    dscp->fail(fmt::format("must be in a higher class of eight than the dscp of {}", packets.dscp));
  if (packets.small_pcp <= packets.pcp) pcp->fail(fmt::format("must be higher than the pcp of {}", packets.pcp));
}

}  // namespace

void read_network(const Fields& plant, Layout& layout, Mistakes& mistakes) {
  const auto read = [&](std::string_view key, auto& value, std::int64_t least, std::int64_t most) {
    mistakes.attempt([&] {
      if (const auto field = plant.find(key)) value = field->integer<std::int32_t>(least, most);
    });
  };
  read("mtu", layout.packets.mtu, kFramePayload, kMaxMtu);
  // Keep-alives need a class between this one and ordinary traffic.
  read("dscp", layout.packets.dscp, 24, 63);
  read("pcp", layout.packets.pcp, 3, 7);
  read("max_trees", layout.max_trees, 1, kMaxTrees);
  mistakes.attempt([&] { read_small_class(plant, layout.packets); });
}

QueueClass read_class(const Field& field) { return static_cast<QueueClass>(field.one_of({"large", "small"})); }

void read_ports(const Fields& fields, Link& link, Mistakes& mistakes) {
  const auto read = [&](std::string_view key, auto& value, auto convert) {
    mistakes.attempt([&] {
      if (const auto field = fields.find(key)) value = std::invoke(convert, *field);
    });
  };
  read("a_port", link.a_port, &Field::name);
  read("b_port", link.b_port, &Field::name);
  read("address", link.address, read_address);
  read("mac", link.mac, read_mac);
}

TreeList read_trees(const Field& list, const Layout& layout, const Link& link) {
  if (!layout.nodes[link.a].passive && !layout.nodes[link.b].passive)
    list.fail("only a link of a passive switch is in trees, and this is not one");
  TreeList trees;
  for (const Field tree : list.items(kMaxTrees))
    trees.numbers.push_back(tree.integer<TreeIndex>(0, layout.max_trees.value_or(kMaxTrees) - 1));
  sort_and_drop_repeats(trees.numbers);
  return trees;
}

void check_trees(const Plant& plant) {
  if (const auto& loop = plant.trees().loop()) {
    throw InputError(
        fmt::format("trees: tree {} has a loop through link {}", loop->tree, quote(plant.links()[loop->link].id)),
        "trees");
  }
  if (const auto& part = plant.trees().unfinished()) {
    throw InputError(fmt::format("max_trees: the loops of passive switches are too long or too many to find ways over "
                                 "and around every part, such as {}; state a low max_trees to do without some",
                                 quote(plant.part_id(*part))),
                     "max_trees");
  }
}

}  // namespace hollowmere::format
