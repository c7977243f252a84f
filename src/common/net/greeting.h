#pragma once

// How a connection opens. Each end sends a greeting in the clear, the dialer first. TLS follows if they have
// certificates. Then each proves that it knows the secret, again the dialer first, and frames follow.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "net/connection.h"

namespace hollowmere::net {

inline constexpr std::size_t kGreetingBytes = 22;
inline constexpr std::size_t kProofBytes = 32;

// With a fresh nonce. `place` is a dialer's rank, or the number of a listener's letterbox.
std::string make_greeting(Channel channel, bool tls, std::uint8_t place = 0);
std::uint8_t place_in(std::string_view greeting);
// Nothing if the bytes are not a greeting.
std::optional<Channel> channel_in(std::string_view greeting);
// Why two ends that greeted like this cannot talk, or nothing.
std::optional<std::string> mismatch(std::string_view ours, std::string_view theirs);

// `transcript` is whatever makes this connection unlike any other.
std::string make_proof(const std::string& secret, bool dialer, std::string_view transcript);
bool same_proof(std::string_view a, std::string_view b);

}  // namespace hollowmere::net
