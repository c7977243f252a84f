#include "net/greeting.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include "base/check.h"

namespace hollowmere::net {
namespace {

constexpr std::string_view kMagic = "HMR";
constexpr char kVersion = 5;
enum Offset : std::uint8_t { kVersionAt = 3, kChannelAt, kTlsAt, kPlaceAt, kNonceAt };

}  // namespace

std::string make_greeting(Channel channel, bool tls, std::uint8_t place) {
  return std::string(kMagic) + kVersion + static_cast<char>(channel) + static_cast<char>(tls) +
         static_cast<char>(place) + random_bytes(kGreetingBytes - kNonceAt);
}

std::uint8_t place_in(std::string_view greeting) { return static_cast<std::uint8_t>(greeting[kPlaceAt]); }

std::optional<Channel> channel_in(std::string_view greeting) {
  const auto channel = static_cast<Channel>(greeting[kChannelAt]);
  if (!greeting.starts_with(kMagic) || channel > Channel::gossip) return std::nullopt;
  return channel;
}

std::optional<std::string> mismatch(std::string_view ours, std::string_view theirs) {
  if (!channel_in(theirs)) return "it is not a controller's cluster port";
  if (theirs[kVersionAt] != kVersion) {
    return fmt::format("it runs {} release of Hollowmere: it speaks wire format {}, and this program {}",
                       theirs[kVersionAt] < kVersion ? "an earlier" : "a later", int{theirs[kVersionAt]},
                       int{kVersion});
  }
  if (theirs[kTlsAt] == ours[kTlsAt]) return std::nullopt;
  return ours[kTlsAt] != 0 ? "it has no certificate" : "it uses certificates, and this process has none";
}

std::string make_proof(const std::string& secret, bool dialer, std::string_view transcript) {
  const std::string message = fmt::format("{} {}", dialer ? "dialer" : "listener", transcript);
  std::string proof(kProofBytes, '\0');
  CHECK(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
             reinterpret_cast<const unsigned char*>(message.data()), message.size(),
             reinterpret_cast<unsigned char*>(proof.data()), nullptr) != nullptr);
  return proof;
}

bool same_proof(std::string_view a, std::string_view b) {
  return a.size() == b.size() && CRYPTO_memcmp(a.data(), b.data(), a.size()) == 0;
}

}  // namespace hollowmere::net
