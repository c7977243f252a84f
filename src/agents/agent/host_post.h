#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "agent/shut_out.h"
#include "agent/ways.h"
#include "dataplane/dataplane.h"

namespace hollowmere::agent {

// Takes the carrier's words to the other hosts of its devices (ends/host_pact.h). Those need not be neighbours. Each
// word goes by every route, so it arrives while any way or the management network works.
class HostPost {
 public:
  static bool is_word(std::string_view datagram);

  explicit HostPost(const Ways& ways) : ways_(ways) {}

  void set_routes(std::vector<protocol::HostRoute> routes);
  // Call it when `ways` has been given a contact.
  void follow_contacts();
  // As ShutOut's call of the same name.
  void poll(Micros now, bool is_served);

  void send(const protocol::HostWord& word, std::uint8_t keep_alive_dscp, std::vector<dataplane::Datagram>& out) const;
  // Nothing unless it makes sense, and `from` is the agent of the host that it names.
  [[nodiscard]] std::optional<protocol::HostWord> open(std::string_view from, std::string_view datagram) const;

 private:
  void take_addresses(const protocol::Slice& slice);

  const Ways& ways_;
  std::vector<protocol::HostRoute> routes_;
  ShutOut shut_out_;
  absl::flat_hash_map<NodeIndex, std::string> addresses_;  // of the far hosts that are known, and not shut out
};

}  // namespace hollowmere::agent
