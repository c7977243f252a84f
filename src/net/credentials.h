#pragma once

// A credentials directory holds what one process needs to prove itself:
//   secret                     shared by the cluster; on loopback it is the only proof
//   ca.pem, cert.pem, key.pem  for TLS, which everything off loopback needs
//   token, read-token          for the HTTP API; only controllers and clients have them

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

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

  [[nodiscard]] bool speaks_for(std::string_view node) const;
};

// Cheap to copy, and safe to share between threads.
class Credentials {
 public:
  // Throws InputError if a file is missing, malformed, expired or open to other users.
  explicit Credentials(const std::filesystem::path& directory);

  [[nodiscard]] const std::string& secret() const { return secret_; }
  // Null without certificates.
  [[nodiscard]] boost::asio::ssl::context* tls() const { return tls_.get(); }
  // Who this process will be taken for.
  [[nodiscard]] const Identity& identity() const { return *identity_; }

  // Throws InputError if the address is off loopback and there are no certificates.
  void require_safe(const Address& address) const;

 private:
  std::filesystem::path directory_;
  std::string secret_;
  std::shared_ptr<boost::asio::ssl::context> tls_;
  std::shared_ptr<const Identity> identity_;
};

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
