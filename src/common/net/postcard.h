#pragma once

// A postcard is a short frame of a connection that goes as a sealed datagram, and so is its reply. One system call
// reads or sends many of them, and the kernel keeps no state for their senders. So they cost a controller a fraction of
// what the stream does. journal/beats-by-postcard.md has the figures.
//
// Each says how many frames its sender has put on the stream, and counts only if just so many have been read.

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

  std::uint64_t number = 0;  // from 1; a reply has that of its question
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

// The dialer's view of the way that its postcards take. A firewall may drop them all, and the stream mends a loss
// sooner. So frames go by postcard only while the last few have all had a reply, and the very last in good time.
class PostcardTrust {
 public:
  static constexpr std::int64_t kPatienceUs = 30'000;

  [[nodiscard]] bool holds() const { return in_a_row_ >= kEnough && answered_ == sent_ && was_prompt_; }
  // The number of the next postcard. Mostly nothing while none gets through.
  [[nodiscard]] std::optional<std::uint64_t> next(std::int64_t now_us);
  // Returns whether that is the first reply to the last postcard.
  bool note_reply(std::uint64_t number, std::int64_t now_us);
  [[nodiscard]] bool is_overdue(std::int64_t now_us) const { return now_us - sent_at_us_ >= kPatienceUs; }

 private:
  static constexpr std::uint64_t kEnough = 8;
  static constexpr std::int64_t kTryAgainAfterUs = 5'000'000;

  std::uint64_t sent_ = 0;
  std::uint64_t answered_ = 0;
  std::uint64_t in_a_row_ = 0;
  std::int64_t sent_at_us_ = 0;
  bool was_prompt_ = false;
};

}  // namespace hollowmere::net
