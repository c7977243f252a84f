#pragma once

// Datagrams between agents are encrypted and authenticated with AES-128-OCB. Each run of an agent makes an X25519 key
// pair, and two neighbours derive their keys from one's private half and the other's Contact. So no third process has
// those keys, and a restart of either end replaces them.
//
// On the wire: 8 bytes that name the pair and the direction, 6 that count its datagrams, 2 that count its keys, the
// ciphertext, and a tag of 16. A sender turns to the next key by itself, and the receiver follows.

#include <absl/container/flat_hash_map.h>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "base/inheriting_mutex.h"
#include "net/contact.h"

struct evp_pkey_st;

namespace hollowmere::net {

inline constexpr std::size_t kSealHeadBytes = 16;
inline constexpr std::size_t kSealBytes = kSealHeadBytes + 16;  // all that sealing adds

// Half of what RFC 7253 allows. A full link of 10 Gbit/s takes three weeks.
inline constexpr std::uint64_t kBlocksForEachKey = std::uint64_t{1} << 47;

// Each has keys of its own, so that two threads share no counter.
enum class Purpose : std::uint8_t { records, payloads };

// One for each process. Safe to share between threads.
class KeyPair {
 public:
  KeyPair();

  [[nodiscard]] const PublicKey& public_key() const { return public_key_; }

 private:
  friend class Sealer;

  std::shared_ptr<evp_pkey_st> private_key_;
  PublicKey public_key_{};
  std::atomic<unsigned> purposes_ = 0;  // that have had a Sealer
};

// Seals one thread's datagrams, so that no nonce is used twice. Any thread may open them meanwhile.
class Sealer {
 public:
  class Peer;
  struct Opened {
    std::shared_ptr<const std::string> from;  // the sender's contact
    std::span<char> bytes;                    // inside the packet
    // How many it has sent since the latest that was opened before: 1 unless some are missing, or this was overtaken.
    std::uint64_t newly_sent = 0;
  };

  // `own` is this process's contact, as its neighbours are told it. A key pair gives one Sealer for each purpose, ever.
  Sealer(KeyPair& keys, std::string own, Purpose purpose, std::uint64_t blocks_for_each_key = kBlocksForEachKey);
  ~Sealer();
  Sealer(const Sealer&) = delete;
  Sealer& operator=(const Sealer&) = delete;

  // A neighbour, by the text of its contact. The first call takes about 0.1 ms, and only from then on are its datagrams
  // opened. Null if the contact is malformed. The pointer is valid until the neighbour is forgotten.
  Peer* meet(std::string_view contact);
  void forget(std::string_view contact);
  // The first four bytes of each datagram from that neighbour, as a little-endian number.
  [[nodiscard]] static std::uint32_t label_of(const Peer& from);

  // Writes the parts, sealed, to `packet`, which must hold kSealBytes more than they do. Returns its length.
  // A single part may lie in place already, at packet[kSealHeadBytes]; otherwise nothing may overlap.
  std::size_t seal(Peer& to, std::span<const std::string_view> parts, std::span<char> packet);
  // Decrypts in place. Nothing if it is from no neighbour, has been altered, has been opened before, or has been
  // overtaken by thousands.
  std::optional<Opened> open(std::span<char> packet);

 private:
  bool decrypt(Peer& from, std::uint64_t key, std::span<char> packet) const;

  std::shared_ptr<evp_pkey_st> private_key_;
  std::string own_;
  Purpose purpose_;
  std::uint64_t blocks_for_each_key_;
  absl::flat_hash_map<std::string, std::shared_ptr<Peer>> peers_;
  InheritingMutex mutex_;  // for the next
  absl::flat_hash_map<std::uint64_t, std::shared_ptr<Peer>> by_key_name_;
  // A neighbour that is met again has the same keys. It goes on from above all that was sent to anyone, and from
  // the last number that was taken from it.
  std::uint64_t sealed_ = 0;
  std::uint64_t blocks_ = 0;
  std::deque<std::pair<std::uint64_t, std::uint64_t>> forgotten_;  // the key's name and that number; oldest first
};

}  // namespace hollowmere::net
