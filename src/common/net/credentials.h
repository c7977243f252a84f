#pragma once

// A credentials directory holds what one process needs to prove itself:
//   secret                     shared by the cluster; on loopback it is the only proof
//   ca.pem, cert.pem, key.pem  for TLS, which everything off loopback needs
//   token, read-token          for the HTTP API; only controllers and clients have them

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "net/address.h"

namespace boost::asio::ssl {
class context;
}

namespace hollowmere::net {

inline constexpr const char* kSecretFile = "secret";
inline constexpr const char* kAuthorityFile = "ca.pem";
inline constexpr const char* kCertificateFile = "cert.pem";
inline constexpr const char* kKeyFile = "key.pem";
inline constexpr const char* kTokenFile = "token";
inline constexpr const char* kReadTokenFile = "read-token";

// What the far end of a connection has proven. One that knows the secret, on loopback, may do everything.
struct Identity {
  bool controller = false;
  bool every_node = false;
  std::vector<std::string> nodes;  // sorted
  std::string key_sha256;          // as in Certificate; empty without one

  [[nodiscard]] bool speaks_for(std::string_view node) const;
};

// What people need to know of one.
struct Certificate {
  std::string name;  // such as controller-0, agent-sw-1 or the authority's
  std::string issuer;
  std::string key_sha256;    // of its public key, in hexadecimal
  Micros not_before_us = 0;  // since 1970
  Micros not_after_us = 0;
  std::vector<std::string> nodes;  // that an agent's speaks for
};

// Cheap to copy, and safe to share between threads. Copies share what is reloaded and revoked.
class Credentials {
 public:
  using Tls = std::shared_ptr<boost::asio::ssl::context>;

  // Throws InputError if a file is missing, malformed, expired or open to other users.
  explicit Credentials(const std::filesystem::path& directory);

  [[nodiscard]] const std::string& secret() const { return secret_; }
  // For the cluster's own connections, and for the API's clients. Both are null without certificates.
  [[nodiscard]] Tls tls() const;
  [[nodiscard]] Tls api_tls() const;
  // Who this process will be taken for, at the least.
  [[nodiscard]] const Identity& identity() const { return *identity_; }

  // Throws InputError if the address is off loopback and there are no certificates.
  void require_safe(const Address& address) const;

  // Takes the certificate, the key and the authorities from their files if any has changed, and says whether it did.
  // Throws InputError, and keeps the old ones, unless the new ones would let this process go on as it is.
  bool reload() const;

  // By Certificate::key_sha256. It lasts as long as the process.
  void revoke(const std::vector<std::string>& keys) const;
  [[nodiscard]] std::vector<std::string> revoked() const;  // sorted
  // Counts the reloads and revocations. It takes no lock.
  [[nodiscard]] std::uint64_t version() const;

  // The far end of a connection uses it until the result is destroyed.
  [[nodiscard]] std::shared_ptr<void> note_use(Certificate certificate) const;
  // This process's, its authorities' and those of the far ends, also if they are locked out as expired. By name.
  [[nodiscard]] std::vector<Certificate> in_use() const;

 private:
  struct Shared;

  std::filesystem::path directory_;
  std::string secret_;
  std::shared_ptr<Shared> shared_;
  std::shared_ptr<const Identity> identity_;
};

// Throws InputError if every user may read or write it.
void require_private(const std::filesystem::path& file);
// Throws InputError.
std::string read_whole(const std::filesystem::path& file);

// The one line of a token or secret. Throws InputError if it is short, or if every user may read the file.
std::string read_secret(const std::filesystem::path& file);

// Makes the directory, with a secret and both tokens, for a cluster on loopback. Keeps those that are there.
void make_loopback_credentials(const std::filesystem::path& directory);

// Writes a file that only its owner can read, whole or not at all.
void write_private(const std::filesystem::path& file, std::string_view content);
// In hexadecimal.
std::string sha256_of(std::string_view bytes);
// From the operating system's generator.
std::string random_bytes(std::size_t count);
std::uint64_t random_number();

}  // namespace hollowmere::net
