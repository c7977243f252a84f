#include "net/credentials.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/rand.h>
#include <openssl/sha.h>
#include <unistd.h>
#include <algorithm>
#include <boost/asio/ssl/context.hpp>
#include <cstring>
#include <fstream>

#include "base/check.h"
#include "base/error.h"
#include "net/certificates.h"

namespace hollowmere::net {
namespace {

namespace fs = std::filesystem;
namespace ssl = boost::asio::ssl;

constexpr std::size_t kShortestSecret = 16;
constexpr std::size_t kLongestSecret = 1024;
constexpr long kLargestCertificate = 4 << 20;  // one agent may host a whole site

void require_private(const fs::path& file) {
  std::error_code error;
  const fs::perms mode = fs::status(file, error).permissions();
  if (error) throw InputError(fmt::format("cannot read {}: {}", file.string(), error.message()));
  if ((mode & (fs::perms::others_read | fs::perms::others_write)) != fs::perms::none) {
    throw InputError(fmt::format("{0} is open to every user of this machine; run: chmod 600 {0}", file.string()));
  }
}

std::shared_ptr<ssl::context> load_tls(const fs::path& directory) {
  auto context = std::make_shared<ssl::context>(ssl::context::tlsv13);
  const auto load = [&](const char* name, auto use) {
    try {
      use((directory / name).string());
    } catch (const boost::system::system_error& error) {
      throw InputError(fmt::format("cannot use {}: {}", (directory / name).string(), error.code().message()));
    }
  };
  require_private(directory / kKeyFile);
  load(kAuthorityFile, [&](const std::string& file) { context->load_verify_file(file); });
  load(kCertificateFile, [&](const std::string& file) { context->use_certificate_chain_file(file); });
  load(kKeyFile, [&](const std::string& file) { context->use_private_key_file(file, ssl::context::pem); });
  context->set_verify_mode(ssl::verify_peer | ssl::verify_fail_if_no_peer_cert);
  SSL_CTX* native = context->native_handle();
  SSL_CTX_set_max_cert_list(native, kLargestCertificate);
  SSL_CTX_set_num_tickets(native, 0);
  // OpenSSL parses a certificate's extensions on first use, and shares them by atomics that ThreadSanitizer cannot see.
  const auto* authorities = X509_STORE_get0_objects(SSL_CTX_get_cert_store(native));
  for (int i = 0; i < sk_X509_OBJECT_num(authorities); ++i) {
    if (X509* authority = X509_OBJECT_get0_X509(sk_X509_OBJECT_value(authorities, i)))
      X509_check_purpose(authority, -1, 0);
  }
  if (X509_cmp_current_time(X509_get0_notAfter(SSL_CTX_get0_certificate(native))) < 0) {
    throw InputError((directory / kCertificateFile).string() + " has expired; renew it with 'hollowmere certs'");
  }
  return context;
}

}  // namespace

bool Identity::speaks_for(std::string_view node) const { return every_node || std::ranges::binary_search(nodes, node); }

Credentials::Credentials(const fs::path& directory)
    : directory_(directory), secret_(read_secret(directory / kSecretFile)) {
  // Half a set is a mistake in copying, and must not quietly turn TLS off.
  if (fs::exists(directory / kCertificateFile) || fs::exists(directory / kKeyFile)) tls_ = load_tls(directory);
  identity_ = std::make_shared<const Identity>(tls_ ? identity_in(*SSL_CTX_get0_certificate(tls_->native_handle()))
                                                    : Identity{.controller = true, .every_node = true});
}

void Credentials::require_safe(const Address& address) const {
  if (tls_ || address.loopback()) return;
  throw InputError(fmt::format("{} is not on loopback, and {} holds no certificate; make one with 'hollowmere certs'",
                               address.text(), directory_.string()));
}

std::string read_secret(const fs::path& file) {
  require_private(file);
  std::ifstream in(file);
  if (!in) throw InputError(fmt::format("cannot read {}: {}", file.string(), std::strerror(errno)));
  std::string text(kLongestSecret + 1, '\0');
  text.resize(in.read(text.data(), text.size()).gcount());
  const bool too_long = text.size() > kLongestSecret;
  absl::StripAsciiWhitespace(&text);
  if (too_long || text.size() < kShortestSecret || !std::ranges::all_of(text, absl::ascii_isgraph)) {
    throw InputError(fmt::format("{} must hold one word of {} to {} ASCII characters", file.string(), kShortestSecret,
                                 kLongestSecret));
  }
  return text;
}

void make_loopback_credentials(const fs::path& directory) {
  if (fs::create_directories(directory)) fs::permissions(directory, fs::perms::owner_all);
  for (const char* name : {kSecretFile, kTokenFile, kReadTokenFile}) {
    if (!fs::exists(directory / name)) write_private(directory / name, absl::BytesToHexString(random_bytes(24)) + '\n');
  }
}

void write_private(const fs::path& file, std::string_view content) {
  std::string draft = file.string() + ".XXXXXX";
  const int descriptor = mkostemp(draft.data(), O_CLOEXEC);
  const auto cannot_write = [&] {
    const int cause = errno;
    return std::system_error(cause, std::generic_category(), "cannot write " + file.string());
  };
  if (descriptor < 0) throw cannot_write();
  const std::unique_ptr<FILE, int (*)(FILE*)> out(fdopen(descriptor, "wb"), std::fclose);
  if (std::fwrite(content.data(), 1, content.size(), out.get()) != content.size() || std::fflush(out.get()) != 0 ||
      fsync(descriptor) != 0 || std::rename(draft.c_str(), file.c_str()) != 0) {
    const std::system_error error = cannot_write();
    unlink(draft.c_str());
    throw std::system_error(error);
  }
}

std::string sha256_of(std::string_view bytes) {
  std::string hash(SHA256_DIGEST_LENGTH, '\0');
  CHECK(EVP_Digest(bytes.data(), bytes.size(), reinterpret_cast<unsigned char*>(hash.data()), nullptr, EVP_sha256(),
                   nullptr) == 1);
  return absl::BytesToHexString(hash);
}

std::string random_bytes(std::size_t count) {
  std::string bytes(count, '\0');
  CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), static_cast<int>(count)) == 1);
  return bytes;
}

std::uint64_t random_number() {
  std::uint64_t number = 0;
  std::memcpy(&number, random_bytes(sizeof number).data(), sizeof number);
  return number;
}

}  // namespace hollowmere::net
