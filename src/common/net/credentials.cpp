#include "net/credentials.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/rand.h>
#include <openssl/sha.h>
#include <unistd.h>
#include <algorithm>
#include <atomic>
#include <boost/asio/ssl/context.hpp>
#include <cstring>
#include <fstream>
#include <list>
#include <map>
#include <mutex>
#include <set>
#include <span>
#include <sstream>

#include "base/check.h"
#include "base/error.h"
#include "base/files.h"
#include "base/time.h"
#include "net/certificates.h"

namespace hollowmere::net {
namespace {

namespace fs = std::filesystem;
namespace ssl = boost::asio::ssl;

constexpr std::size_t kShortestSecret = 16;
constexpr std::size_t kLongestSecret = 1024;
constexpr long kLargestCertificate = 4 << 20;  // one agent may host a whole site

struct Files {
  std::string authorities;
  std::string certificate;
  std::string key;
  bool operator==(const Files&) const = default;
};

Files read_files(const fs::path& directory) {
  require_private(directory / kKeyFile);
  return {read_whole(directory / kAuthorityFile), read_whole(directory / kCertificateFile),
          read_whole(directory / kKeyFile)};
}

// Certificates of the cluster's own authorities that were turned away lately, for their dates alone.
class LockedOut {
 public:
  // OpenSSL checks the signatures before the dates, and stops at the first fault.
  void note_if_expired(X509_STORE_CTX* check) {
    if (X509_STORE_CTX_get_error(check) != X509_V_ERR_CERT_HAS_EXPIRED || X509_STORE_CTX_get_error_depth(check) != 0)
      return;
    const Certificate shown = describe(*X509_STORE_CTX_get_current_cert(check));
    const std::lock_guard lock(mutex_);
    by_name_[shown.name] = {shown, monotonic_now()};
  }

  void forget(const std::string& name) {
    const std::lock_guard lock(mutex_);
    by_name_.erase(name);
  }

  // Their holders dial again every few seconds for as long as they run.
  std::vector<Certificate> recent() {
    const std::lock_guard lock(mutex_);
    std::vector<Certificate> all;
    for (const auto& [name, last] : by_name_) {
      if (monotonic_now() - last.second < 60 * kSecond) all.push_back(last.first);
    }
    return all;
  }

 private:
  std::mutex mutex_;
  std::map<std::string, std::pair<Certificate, Micros>> by_name_;
};

// One set of files, ready for use.
struct Loaded {
  Loaded(const fs::path& directory, Files read, const std::shared_ptr<LockedOut>& locked_out) : files(std::move(read)) {
    const auto load = [&](const char* name, auto use) {
      try {
        use();
      } catch (const boost::system::system_error& error) {
        throw InputError(fmt::format("cannot use {}: {}", (directory / name).string(), error.code().message()));
      }
    };
    load(kAuthorityFile, [&] { cluster.add_certificate_authority(boost::asio::buffer(files.authorities)); });
    for (ssl::context* context : {&cluster, &api}) {
      load(kCertificateFile, [&] { context->use_certificate_chain(boost::asio::buffer(files.certificate)); });
      load(kKeyFile, [&] { context->use_private_key(boost::asio::buffer(files.key), ssl::context::pem); });
      // OpenSSL keeps a certificate and a key for each type of key, so loading compares them only within one type.
      if (SSL_CTX_check_private_key(context->native_handle()) != 1) {
        ERR_clear_error();
        throw InputError(fmt::format("cannot use {}: it is of another type than the key in {}",
                                     (directory / kKeyFile).string(), kCertificateFile));
      }
    }
    SSL_CTX_set_min_proto_version(api.native_handle(), TLS1_2_VERSION);
    cluster.set_verify_mode(ssl::verify_peer | ssl::verify_fail_if_no_peer_cert);
    cluster.set_verify_callback([locked_out](bool is_sound, ssl::verify_context& check) {
      if (!is_sound) locked_out->note_if_expired(check.native_handle());
      return is_sound;
    });
    SSL_CTX* native = cluster.native_handle();
    SSL_CTX_set_max_cert_list(native, kLargestCertificate);
    SSL_CTX_set_num_tickets(native, 0);
    // The far end has the authority's certificate, and reading it again costs more than a signature.
    SSL_CTX_set_mode(native, SSL_MODE_NO_AUTO_CHAIN);
    const auto* authorities = X509_STORE_get0_objects(SSL_CTX_get_cert_store(native));
    for (int i = 0; i < sk_X509_OBJECT_num(authorities); ++i) {
      X509* authority = X509_OBJECT_get0_X509(sk_X509_OBJECT_value(authorities, i));
      if (authority == nullptr) continue;
      // OpenSSL parses a certificate's extensions on first use, and shares them by atomics that ThreadSanitizer cannot
      // see.
      X509_check_purpose(authority, -1, 0);
      certificates.push_back(describe(*authority));
    }
    const X509* own = SSL_CTX_get0_certificate(native);
    certificates.push_back(describe(*own));
    identity = identity_in(*own);
    if (X509_cmp_current_time(X509_get0_notAfter(own)) < 0) {
      throw InputError((directory / kCertificateFile).string() +
                       " has expired; renew it with 'hollowmere certs --renew'");
    }
  }

  Files files;
  ssl::context cluster{ssl::context::tlsv13};
  ssl::context api{ssl::context::tls_server};
  std::vector<Certificate> certificates;  // the authorities', and last its own
  Identity identity;
};

// Why the others would turn this process away with that context, or null.
const char* distrust_of(ssl::context& context) {
  SSL_CTX* native = context.native_handle();
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(native, &chain);
  const std::unique_ptr<X509_STORE_CTX, void (*)(X509_STORE_CTX*)> check(X509_STORE_CTX_new(), X509_STORE_CTX_free);
  CHECK(X509_STORE_CTX_init(check.get(), SSL_CTX_get_cert_store(native), SSL_CTX_get0_certificate(native), chain) == 1);
  return X509_verify_cert(check.get()) == 1 ? nullptr
                                            : X509_verify_cert_error_string(X509_STORE_CTX_get_error(check.get()));
}

}  // namespace

struct Credentials::Shared {
  std::shared_ptr<Loaded> get() {
    const std::lock_guard lock(mutex);
    return loaded;
  }

  std::atomic<std::uint64_t> version = 1;
  std::mutex mutex;
  std::shared_ptr<Loaded> loaded;
  std::set<std::string> revoked;
  std::list<Certificate> far_ends;
  const std::shared_ptr<LockedOut> locked_out = std::make_shared<LockedOut>();
};

bool Identity::speaks_for(std::string_view node) const { return every_node || std::ranges::binary_search(nodes, node); }

Credentials::Credentials(const fs::path& directory)
    : directory_(directory), secret_(read_secret(directory / kSecretFile)), shared_(std::make_shared<Shared>()) {
  // Half a set is a mistake in copying, and must not quietly turn TLS off.
  if (fs::exists(directory / kCertificateFile) || fs::exists(directory / kKeyFile))
    shared_->loaded = std::make_shared<Loaded>(directory, read_files(directory), shared_->locked_out);
  identity_ = std::make_shared<const Identity>(shared_->loaded ? shared_->loaded->identity
                                                               : Identity{.controller = true, .every_node = true});
}

Credentials::Tls Credentials::tls() const {
  const auto loaded = shared_->get();
  return loaded ? Tls(loaded, &loaded->cluster) : nullptr;
}

Credentials::Tls Credentials::api_tls() const {
  const auto loaded = shared_->get();
  return loaded ? Tls(loaded, &loaded->api) : nullptr;
}

void Credentials::require_safe(const Address& address) const {
  if (tls() || address.loopback()) return;
  throw InputError(fmt::format("{} is not on loopback, and {} holds no certificate; make one with 'hollowmere certs'",
                               address.text(), directory_.string()));
}

bool Credentials::reload() const {
  const auto present = shared_->get();
  if (!present) return false;
  Files files = read_files(directory_);
  if (files == present->files) return false;
  const auto loaded = std::make_shared<Loaded>(directory_, std::move(files), shared_->locked_out);
  const std::string name = (directory_ / kCertificateFile).string();
  if (const char* why = distrust_of(loaded->cluster))
    throw InputError(fmt::format("{} does not vouch for {}: {}", kAuthorityFile, name, why));
  const auto authorities = [](const Loaded& one) {
    return std::span(one.certificates).first(one.certificates.size() - 1);
  };
  const auto key = &Certificate::key_sha256;
  const auto known = authorities(*present);
  if (std::ranges::find_first_of(known, authorities(*loaded), {}, key, key) == known.end())
    throw InputError(
        fmt::format("{} has none of the authorities that it had; is it another cluster's?", kAuthorityFile));
  if (read_secret(directory_ / kSecretFile) != secret_)
    throw InputError(
        fmt::format("{} is another one; that takes a restart of every process", (directory_ / kSecretFile).string()));
  if (loaded->identity.controller != identity_->controller ||
      !std::ranges::includes(loaded->identity.nodes, identity_->nodes))
    throw InputError(name + " is another process's, or names fewer nodes; that takes a restart");
  const std::lock_guard lock(shared_->mutex);
  if (loaded->files.key != present->files.key && shared_->revoked.contains(loaded->certificates.back().key_sha256))
    throw InputError(name + " is revoked");
  shared_->loaded = loaded;
  ++shared_->version;
  return true;
}

void Credentials::revoke(const std::vector<std::string>& keys) const {
  const std::lock_guard lock(shared_->mutex);
  const std::size_t known = shared_->revoked.size();
  shared_->revoked.insert(keys.begin(), keys.end());
  if (shared_->revoked.size() > known) ++shared_->version;
}

std::vector<std::string> Credentials::revoked() const {
  const std::lock_guard lock(shared_->mutex);
  return {shared_->revoked.begin(), shared_->revoked.end()};
}

std::uint64_t Credentials::version() const { return shared_->version; }

std::shared_ptr<void> Credentials::note_use(Certificate certificate) const {
  shared_->locked_out->forget(certificate.name);
  const std::lock_guard lock(shared_->mutex);
  const auto place = shared_->far_ends.insert(shared_->far_ends.end(), std::move(certificate));
  return {&*place, [shared = shared_, place](void*) {
            const std::lock_guard lock(shared->mutex);
            shared->far_ends.erase(place);
          }};
}

std::vector<Certificate> Credentials::in_use() const {
  std::unique_lock lock(shared_->mutex);
  if (!shared_->loaded) return {};
  std::vector<Certificate> all = shared_->loaded->certificates;
  all.insert(all.end(), shared_->far_ends.begin(), shared_->far_ends.end());
  for (Certificate& expired : shared_->locked_out->recent()) {
    const bool is_replaced = std::ranges::count(all, expired.name, &Certificate::name) > 0;
    if (!is_replaced && !shared_->revoked.contains(expired.key_sha256)) all.push_back(std::move(expired));
  }
  lock.unlock();
  const auto fields = [](const Certificate& one) { return std::tie(one.name, one.not_after_us, one.key_sha256); };
  std::ranges::sort(all, {}, fields);
  all.erase(std::ranges::unique(all, {}, fields).begin(), all.end());
  return all;
}

void require_private(const fs::path& file) {
  std::error_code error;
  const fs::perms mode = fs::status(file, error).permissions();
  if (error) throw InputError(fmt::format("cannot read {}: {}", file.string(), error.message()));
  if ((mode & (fs::perms::others_read | fs::perms::others_write)) != fs::perms::none) {
    throw InputError(fmt::format("{0} is open to every user of this machine; run: chmod 600 {0}", file.string()));
  }
}

std::string read_whole(const fs::path& file) {
  std::ifstream in(file);
  if (!in) throw InputError(fmt::format("cannot read {}: {}", file.string(), std::strerror(errno)));
  std::ostringstream text;
  if (!(text << in.rdbuf())) throw InputError(file.string() + " is empty, or is not a file");
  return text.str();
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

void write_private(const fs::path& file, std::string_view content) { replace_file(file, content, 0600); }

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
