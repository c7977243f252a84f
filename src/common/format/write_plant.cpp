#include <fmt/core.h>
#include <array>

#include "format/put.h"
#include "format/write.h"
#include "model/passive.h"

namespace hollowmere::format {
namespace {

template <class Part>
std::vector<const Part*> present(const std::vector<Part>& parts) {
  std::vector<const Part*> kept;
  for (const Part& part : parts) {
    if (!part.removed) kept.push_back(&part);
  }
  return kept;
}

void put_jitter(std::string& out, JitterIndex jitter, const Layout& layout) {
  if (jitter != kNoJitter) put(out, R"(,"jitter":)", layout.profiles[jitter].name);
}

void write_node(std::string& out, const Node& node, const Layout& layout) {
  static constexpr std::array<std::string_view, 3> kKinds{"device", "edge", "switch"};
  put(out, R"({"id":)", node.id);
  put(out, R"(,"kind":)", kKinds.at(static_cast<std::size_t>(node.kind)));
  if (!node.zone.empty()) put(out, R"(,"zone":)", node.zone);
  if (node.kind == NodeKind::edge) put(out, R"(,"lanes":)", node.lanes);
  if (node.memory_mb) put(out, R"(,"memory_mb":)", *node.memory_mb);
  if (!node.labels.empty()) put(out, R"(,"labels":)", node.labels);
  put_jitter(out, node.jitter, layout);
  if (node.passive) put(out, R"(,"passive":true,"buffer_bytes":)", node.buffer_bytes);
  if (node.port_buffer_bytes) put(out, R"(,"port_buffer_bytes":)", *node.port_buffer_bytes);
  if (node.stall) put(out, R"(,"stall":)", layout.profiles[*node.stall].name);
  if (node.send_window_us) put(out, R"(,"send_window_us":)", *node.send_window_us);
  put_ids(out, R"(,"host":)", node.hosts, layout.nodes);
  if (node.queue_class) put(out, R"(,"class":)", name_of(*node.queue_class));
  if (node.carry_mbps) put(out, R"(,"carry_mbps":)", *node.carry_mbps);
  if (!node.description.empty()) put(out, R"(,"description":)", node.description);
  out += '}';
}

void write_link(std::string& out, const Link& link, const Layout& layout) {
  put(out, R"({"id":)", link.id);
  put(out, R"(,"a":)", layout.nodes[link.a].id);
  put(out, R"(,"b":)", layout.nodes[link.b].id);
  put(out, R"(,"mbps":)", link.mbps);
  if (link.delay_us != 0) put(out, R"(,"delay_us":)", link.delay_us);
  put_jitter(out, link.jitter, layout);
  if (link.reservable != 1) put(out, R"(,"reservable":)", link.reservable);
  if (link.other_bytes) put(out, R"(,"other_bytes":)", *link.other_bytes);
  if (!link.a_port.empty()) put(out, R"(,"a_port":)", link.a_port);
  if (!link.b_port.empty()) put(out, R"(,"b_port":)", link.b_port);
  if (link.address) {
    const auto [ip, bits] = *link.address;
    put(out, R"(,"address":)", fmt::format("{}.{}.{}.{}/{}", ip >> 24, ip >> 16 & 255, ip >> 8 & 255, ip & 255, bits));
  }
  if (!link.mac.empty()) put(out, R"(,"mac":)", link.mac);
  if (!link.description.empty()) put(out, R"(,"description":)", link.description);
  out += '}';
}

void put_network(std::string& out, const Layout& layout) {
  if (layout.packets.mtu != PacketFormat().mtu) put(out, R"(,"mtu":)", layout.packets.mtu);
  if (layout.packets.dscp != PacketFormat().dscp) put(out, R"(,"dscp":)", layout.packets.dscp);
  if (layout.packets.pcp != PacketFormat().pcp) put(out, R"(,"pcp":)", layout.packets.pcp);
  if (layout.packets.has_small_class()) {
    put(out, R"(,"small_dscp":)", layout.packets.small_dscp);
    put(out, R"(,"small_pcp":)", layout.packets.small_pcp);
  }
  if (layout.max_trees) put(out, R"(,"max_trees":)", *layout.max_trees);
  bool is_open = false;
  for (const Link& link : layout.links) {
    if (link.removed || !link.trees) continue;
    write_string(out += std::exchange(is_open, true) ? "," : R"(,"trees":{)", link.id);
    write_list(out += ':', link.trees->numbers, [&](TreeIndex tree) { write_number(out, +tree); });
  }
  if (is_open) out += '}';
}

}  // namespace

void write_profile(std::string& out, const Jitter& profile) {
  write_string(out, profile.name);
  if (profile.table.empty()) {
    put(out, R"(:{"exponential_p99_us":)", profile.exponential_p99_us);
  } else {
    out += R"(:{"table":)";
    write_list(out, profile.table, [&](const Jitter::Point& point) {
      put(out, "[", point.us);
      put(out, ",", point.tail);
      out += ']';
    });
  }
  out += '}';
}

void write_layout(std::string& out, const Layout& layout) {
  const Timing& timing = layout.timing;
  out += '{';
  if (!layout.name.empty()) {
    put(out, R"("name":)", layout.name);
    out += ',';
  }
  put(out, R"("cycle_us":)", timing.cycle_us);
  put(out, R"(,"slot_us":)", timing.slot_us);
  put(out, R"(,"hyperperiod_us":)", timing.hyperperiod_us);
  put(out, R"(,"clock_error_us":)", timing.clock_error_us);
  put(out, R"(,"jitter_independent":)", timing.jitter_independent);
  if (!layout.description.empty()) put(out, R"(,"description":)", layout.description);
  out += R"(,"jitter":{)";
  for (const Jitter& profile : layout.profiles) {
    if (&profile != layout.profiles.data()) out += ',';
    write_profile(out, profile);
  }
  out += R"(},"nodes":)";
  write_list(out, present(layout.nodes), [&](const Node* node) { write_node(out, *node, layout); });
  out += R"(,"links":)";
  write_list(out, present(layout.links), [&](const Link* link) { write_link(out, *link, layout); });
  put_network(out, layout);
  out += '}';
}

}  // namespace hollowmere::format
