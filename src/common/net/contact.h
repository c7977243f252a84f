#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "net/address.h"

namespace hollowmere::net {

using PublicKey = std::array<unsigned char, 32>;  // X25519

// Where one run of an agent gets datagrams, and how to know its own. It tells the controllers, which check its
// certificate and tell its neighbours. They and the agent's core treat the text as a name, and never look inside.
struct Contact {
  Address address;                 // with an IP address for its host
  std::uint16_t payload_port = 0;  // for the frames of attached chains, on the same host
  PublicKey key{};

  [[nodiscard]] std::string text() const;
  bool operator==(const Contact&) const = default;
};

std::optional<Contact> parse_contact(std::string_view text);
// The part of a contact's text that people need: host and port.
inline std::string_view address_in(std::string_view contact) { return contact.substr(0, contact.find(' ')); }

}  // namespace hollowmere::net
