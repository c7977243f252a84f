#include "protocol/relay_proof.h"

#include <openssl/hmac.h>
#include <array>
#include <stdexcept>
#include <string>

#include "base/codec.h"

namespace hollowmere::protocol {

std::uint64_t proof_of(RelayedReport report, const RelayKey& key) {
  report.proof = 0;
  const std::string secret = encode(key);
  const std::string text = encode(report);
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  if (HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
           reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data(), nullptr) == nullptr)
    throw std::runtime_error("OpenSSL cannot compute an HMAC");
  std::uint64_t proof = 0;
  for (std::size_t index = 0; index < sizeof proof; ++index) proof = proof << 8 | digest[index];
  return proof;
}

}  // namespace hollowmere::protocol
