#include "net/sealer.h"

#include <fmt/format.h>
#include <openssl/core_names.h>
#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/kdf.h>
#include <algorithm>
#include <array>
#include <bitset>
#include <boost/endian/conversion.hpp>
#include <mutex>

#include "base/check.h"

namespace hollowmere::net {
namespace {

constexpr std::size_t kNameBytes = 8;
constexpr std::size_t kKeyBytes = 16;
constexpr std::size_t kTagBytes = kSealBytes - kSealHeadBytes;
constexpr std::size_t kBlockBytes = 16;
constexpr int kCountBits = 48;
constexpr std::size_t kWindow = 4'096;
constexpr std::size_t kMostForgotten = 16'384;

using Secret = std::array<unsigned char, 32>;
template <class T, auto kFree>
using Owned = std::unique_ptr<T, decltype([](T* object) { kFree(object); })>;

unsigned char* bytes_of(std::span<char> text) { return reinterpret_cast<unsigned char*>(text.data()); }

// Nothing for one of the few public keys that would give everyone the same secret.
std::optional<Secret> agree(EVP_PKEY* own, const PublicKey& far) {
  const Owned<EVP_PKEY, EVP_PKEY_free> key(
      EVP_PKEY_new_raw_public_key(EVP_PKEY_X25519, nullptr, far.data(), far.size()));
  const Owned<EVP_PKEY_CTX, EVP_PKEY_CTX_free> context(EVP_PKEY_CTX_new(own, nullptr));
  CHECK(key && context && EVP_PKEY_derive_init(context.get()) == 1);
  Secret secret{};
  std::size_t size = secret.size();
  // TLS on this thread would take a failure that is left in OpenSSL's queue for its own.
  const bool agreed = EVP_PKEY_derive_set_peer(context.get(), key.get()) == 1 &&
                      EVP_PKEY_derive(context.get(), secret.data(), &size) == 1;
  ERR_clear_error();
  return agreed ? std::optional(secret) : std::nullopt;
}

// One key of one direction between two agents.
class Cipher {
 public:
  // Whole contacts go into the key. Otherwise an agent that copied another's public key would have a neighbour use one
  // key twice.
  Cipher(Secret secret, Purpose purpose, std::string_view from, std::string_view to, bool encrypts,
         std::uint64_t key = 0)
      : key_(key) {
    std::string info = fmt::format("hollowmere datagrams {}\n{}\n{}", static_cast<int>(purpose), from, to);
    if (key > 0) info += fmt::format("\n{}", key);
    std::string digest = "SHA256";
    const std::array parameters{OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest.data(), 0),
                                OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, secret.data(), secret.size()),
                                OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_INFO, info.data(), info.size()),
                                OSSL_PARAM_construct_end()};
    const Owned<EVP_KDF, EVP_KDF_free> kind(EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_HKDF, nullptr));
    const Owned<EVP_KDF_CTX, EVP_KDF_CTX_free> hkdf(EVP_KDF_CTX_new(kind.get()));
    std::array<unsigned char, kKeyBytes + kNameBytes> derived{};
    CHECK(hkdf && EVP_KDF_derive(hkdf.get(), derived.data(), derived.size(), parameters.data()) == 1);
    CHECK(EVP_CipherInit_ex2(context_.get(), EVP_aes_128_ocb(), derived.data(), nullptr, encrypts, nullptr) == 1);
    name_ = boost::endian::load_little_u64(&derived[kKeyBytes]);
  }

  [[nodiscard]] std::uint64_t name() const { return name_; }
  [[nodiscard]] std::uint64_t key() const { return key_; }

  void seal(std::span<const std::string_view> parts, std::span<char> packet) {
    std::array tag = tag_in(packet);
    CHECK(run(parts, packet, nullptr) && EVP_CIPHER_CTX_get_params(context_.get(), tag.data()) == 1);
  }
  [[nodiscard]] bool open(std::span<char> packet) {
    const std::string_view body(&packet[kSealHeadBytes], packet.size() - kSealBytes);
    return run({&body, 1}, packet, tag_in(packet).data());
  }

 private:
  static std::array<OSSL_PARAM, 2> tag_in(std::span<char> packet) {
    return {{OSSL_PARAM_octet_string(OSSL_CIPHER_PARAM_AEAD_TAG, packet.last(kTagBytes).data(), kTagBytes),
             OSSL_PARAM_END}};
  }

  // The head's last 12 bytes are the nonce. They include the number, and the rest of the head chose the key.
  bool run(std::span<const std::string_view> parts, std::span<char> packet, const OSSL_PARAM* expected_tag) {
    CHECK(EVP_CipherInit_ex2(context_.get(), nullptr, nullptr, bytes_of(packet.subspan(4)), -1, expected_tag) == 1);
    unsigned char* out = bytes_of(packet.subspan(kSealHeadBytes));
    int written = 0;
    for (const std::string_view part : parts) {
      CHECK(EVP_CipherUpdate(context_.get(), out, &written, reinterpret_cast<const unsigned char*>(part.data()),
                             static_cast<int>(part.size())) == 1);
      out += written;
    }
    return EVP_CipherFinal_ex(context_.get(), out, &written) == 1;
  }

  Owned<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context_{EVP_CIPHER_CTX_new()};
  std::uint64_t name_ = 0;
  std::uint64_t key_;  // counts from 0
};

// The numbers that have been taken.
class ReplayWindow {
 public:
  [[nodiscard]] std::uint64_t greatest() const { return greatest_; }
  [[nodiscard]] bool is_new(std::uint64_t number) const {
    return number > greatest_ || (greatest_ - number < kWindow && missed_[number % kWindow]);
  }
  void take(std::uint64_t number) {
    if (number > greatest_) {
      for (std::uint64_t skipped = std::min(number - greatest_, kWindow); skipped > 0; --skipped)
        missed_.set((number + 1 - skipped) % kWindow);
      greatest_ = number;
    }
    missed_.reset(number % kWindow);
  }
  void take_all_to(std::uint64_t number) {
    greatest_ = number;
    missed_.reset();
  }

 private:
  std::uint64_t greatest_ = 0;
  std::bitset<kWindow> missed_;
};

}  // namespace

KeyPair::KeyPair() : private_key_(EVP_PKEY_Q_keygen(nullptr, nullptr, "X25519"), EVP_PKEY_free) {
  std::size_t size = public_key_.size();
  CHECK(private_key_ && EVP_PKEY_get_raw_public_key(private_key_.get(), public_key_.data(), &size) == 1);
}

class Sealer::Peer {
 public:
  std::string contact;
  Secret secret;
  Cipher out;
  Cipher in;
  std::uint64_t sent = 0;
  std::uint64_t blocks = 0;
  std::uint64_t out_name = out.name();  // these two are those of the first keys
  std::uint64_t in_name = in.name();
  InheritingMutex opening;  // for `in`, and the next two
  ReplayWindow taken;
  bool is_forgotten = false;
};

Sealer::Sealer(KeyPair& keys, std::string own, Purpose purpose, std::uint64_t blocks_for_each_key)
    : private_key_(keys.private_key_),
      own_(std::move(own)),
      purpose_(purpose),
      blocks_for_each_key_(blocks_for_each_key) {
  // A second one would count from zero under the same keys.
  const unsigned bit = 1U << static_cast<unsigned>(purpose);
  CHECK((keys.purposes_.fetch_or(bit) & bit) == 0);
}

Sealer::~Sealer() = default;

Sealer::Peer* Sealer::meet(std::string_view contact) {
  if (const auto known = peers_.find(absl::string_view(contact.data(), contact.size())); known != peers_.end())
    return known->second.get();
  const std::optional<Contact> far = parse_contact(contact);
  const std::optional<Secret> secret = far && contact != own_ ? agree(private_key_.get(), far->key) : std::nullopt;
  if (!secret) return nullptr;
  std::shared_ptr<Peer> peer(new Peer{std::string(contact), *secret, Cipher(*secret, purpose_, own_, contact, true),
                                      Cipher(*secret, purpose_, contact, own_, false), sealed_, blocks_});
  for (const auto& [name, greatest] : forgotten_) {
    if (name == peer->in_name) peer->taken.take_all_to(greatest);
  }
  const std::scoped_lock lock(mutex_);
  by_key_name_[peer->in_name] = peer;
  return (peers_[std::string(contact)] = std::move(peer)).get();
}

void Sealer::forget(std::string_view contact) {
  const auto known = peers_.find(absl::string_view(contact.data(), contact.size()));
  if (known == peers_.end()) return;
  const std::shared_ptr<Peer> peer = std::move(peers_.extract(known).mapped());
  {
    const std::scoped_lock lock(peer->opening);
    peer->is_forgotten = true;
    forgotten_.emplace_back(peer->in_name, peer->taken.greatest());
  }
  if (forgotten_.size() > kMostForgotten) forgotten_.pop_front();
  const std::scoped_lock lock(mutex_);
  by_key_name_.erase(peer->in_name);
}

std::uint32_t Sealer::label_of(const Peer& from) { return static_cast<std::uint32_t>(from.in_name); }

std::size_t Sealer::seal(Peer& to, std::span<const std::string_view> parts, std::span<char> packet) {
  std::size_t size = kSealBytes;
  for (const std::string_view part : parts) size += part.size();
  CHECK(size <= packet.size());
  ++sealed_;
  const std::uint64_t blocks =
      size / kBlockBytes;  // the head and the tag stand for those of the nonce and the checksum
  blocks_ += blocks;
  to.blocks += blocks;
  const std::uint64_t key = to.blocks / blocks_for_each_key_;
  if (key != to.out.key()) to.out = Cipher(to.secret, purpose_, own_, to.contact, true, key);
  boost::endian::store_little_u64(bytes_of(packet), to.out_name);
  boost::endian::store_little_u64(bytes_of(packet.subspan(kNameBytes)), key << kCountBits | ++to.sent);
  to.out.seal(parts, packet.first(size));
  return size;
}

// A newer key is kept once it has opened something. An older one is needed only for the few that were overtaken.
bool Sealer::decrypt(Peer& from, std::uint64_t key, std::span<char> packet) const {
  if (key == from.in.key()) return from.in.open(packet);
  Cipher other(from.secret, purpose_, from.contact, own_, false, key);
  if (!other.open(packet)) return false;
  if (key > from.in.key()) from.in = std::move(other);
  return true;
}

std::optional<Sealer::Opened> Sealer::open(std::span<char> packet) {
  if (packet.size() < kSealBytes) return std::nullopt;
  std::unique_lock finding(mutex_);
  const auto known = by_key_name_.find(boost::endian::load_little_u64(bytes_of(packet)));
  if (known == by_key_name_.end()) return std::nullopt;
  const std::shared_ptr<Peer> peer = known->second;
  finding.unlock();
  Peer& from = *peer;
  const std::scoped_lock lock(from.opening);
  const std::uint64_t counts = boost::endian::load_little_u64(bytes_of(packet.subspan(kNameBytes)));
  const std::uint64_t number = counts % (std::uint64_t{1} << kCountBits);
  if (from.is_forgotten || !from.taken.is_new(number) || !decrypt(from, counts >> kCountBits, packet))
    return std::nullopt;
  const std::uint64_t newly_sent = number - std::min(number, from.taken.greatest());
  from.taken.take(number);
  return Opened{{peer, &from.contact}, packet.subspan(kSealHeadBytes, packet.size() - kSealBytes), newly_sent};
}

}  // namespace hollowmere::net
