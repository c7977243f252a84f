#pragma once

// A postcard is a short frame of a connection that goes as a sealed datagram, and so is its reply. One system call
// reads or sends many of them, and the kernel keeps no state for their senders. So they cost a controller a fraction of
// what the stream does. journal/beats-by-postcard.md has the figures.
//
// Each says how many frames its sender has put on the stream, and counts only if just so many have been read.

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace hollowmere::net {

struct Postcard {
  static constexpr std::size_t kLongestFrame = 96;
  using Packet = std::array<unsigned char, 160>;

  std::uint64_t number = 0;  // rises; a reply has that of its question
  std::uint32_t frames_before = 0;
  bool is_taken = false;   // in a reply: the question has counted
  std::string_view frame;  // an empty question only tests the way
};

// One connection's key for its postcards, with ChaCha20-Poly1305. Each end may seal a number only once.
class PostcardSeal {
 public:
  // `material` is a secret of that connection alone. `box` is the number of the listener's Letterbox, which is the
  // first byte of each packet.
  PostcardSeal(const std::string& material, std::uint8_t box, bool is_dialer);

  // Names the connection, in the clear.
  [[nodiscard]] std::uint64_t label() const { return label_; }
  [[nodiscard]] static std::uint64_t label_in(const Postcard::Packet& packet);

  // Returns the packet's length.
  std::size_t seal(const Postcard& postcard, Postcard::Packet& packet) const;
  // Decrypts in place. Nothing unless the other end has sealed just this.
  [[nodiscard]] std::optional<Postcard> open(Postcard::Packet& packet, std::size_t length) const;

 private:
  bool run(bool seals, std::span<unsigned char> packet) const;

  std::array<unsigned char, 32> key_{};
  std::uint64_t label_ = 0;
  std::uint8_t box_;
  bool is_dialer_;
};

// The dialer's view of the way that its postcards take. A firewall may drop them all, so frames go by postcard only
// while replies come. Those may be late: the stream takes the same way, and would only put more packets on it.
class PostcardTrust {
 public:
  explicit PostcardTrust(std::int64_t now_us) : began_us_(now_us - 1) {}

  [[nodiscard]] bool holds(std::int64_t now_us) const;
  // Whether to send an empty one although it does not hold. Ever more seldom, while none gets through.
  [[nodiscard]] bool is_worth_a_try(std::int64_t now_us) const;
  // The number of the next postcard. It is the time, so each reply tells how long the way takes.
  [[nodiscard]] std::uint64_t next(std::int64_t now_us);
  // Returns whether that is newer than all other replies.
  bool note_reply(std::uint64_t number, std::int64_t now_us);
  // These two are for a last postcard that has had no reply. On a way so slow that the next question comes before it,
  // every other one is left out, which lets the queue drain.
  [[nodiscard]] bool is_too_soon(std::int64_t now_us) const {
    return now_us - sent_at_us_ < std::min(patience_us_, kLongestRestUs);
  }
  [[nodiscard]] bool is_overdue(std::int64_t now_us) const { return now_us - sent_at_us_ >= patience_us_; }

 private:
  static constexpr std::int64_t kLeastPatienceUs = 30'000;
  static constexpr std::int64_t kLongestRestUs = 150'000;

  std::int64_t began_us_;
  std::int64_t sent_at_us_ = began_us_;
  std::uint64_t answered_ = 0;
  std::optional<std::int64_t> waits_since_us_;  // the first postcard after the last reply
  std::int64_t patience_us_ = kLeastPatienceUs;
};

}  // namespace hollowmere::net
