#include "net/postcard.h"

#include <openssl/evp.h>
#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cstring>
#include <memory>
#include <utility>

#include "base/check.h"
#include "net/greeting.h"

namespace hollowmere::net {
namespace {

namespace endian = boost::endian;

// What comes before the frame is in the clear. A tag follows it.
enum Offset : std::uint8_t { kLabelAt = 1, kNumberAt = 9, kFramesAt = 17, kTakenAt = 21, kFrameAt };
constexpr int kTagBytes = 16;
static_assert(kFrameAt + Postcard::kLongestFrame + kTagBytes < sizeof(Postcard::Packet));

// One serves all keys, since this cipher has nothing to prepare for each.
EVP_CIPHER_CTX* cipher_of_thread() {
  thread_local const std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> cipher = [] {
    EVP_CIPHER_CTX* made = EVP_CIPHER_CTX_new();
    CHECK(made != nullptr && EVP_CipherInit_ex2(made, EVP_chacha20_poly1305(), nullptr, nullptr, 1, nullptr) == 1);
    return decltype(cipher)(made, EVP_CIPHER_CTX_free);
  }();
  return cipher.get();
}

}  // namespace

PostcardSeal::PostcardSeal(const std::string& material, std::uint8_t box, bool is_dialer)
    : box_(box), is_dialer_(is_dialer) {
  std::memcpy(key_.data(), make_proof(material, true, "key").data(), key_.size());
  label_ = endian::load_little_u64(reinterpret_cast<const unsigned char*>(make_proof(material, true, "label").data()));
}

std::uint64_t PostcardSeal::label_in(const Postcard::Packet& packet) {
  return endian::load_little_u64(&packet[kLabelAt]);
}

bool PostcardSeal::run(bool seals, std::span<unsigned char> packet) const {
  std::array<unsigned char, 12> nonce{};
  std::ranges::copy(packet.subspan(kNumberAt, kFramesAt - kNumberAt), nonce.begin());
  nonce.back() = seals == is_dialer_ ? 0 : 1;
  unsigned char* const frame = &packet[kFrameAt];
  unsigned char* const tag = packet.last(kTagBytes).data();
  EVP_CIPHER_CTX* cipher = cipher_of_thread();
  int count = 0;
  return EVP_CipherInit_ex2(cipher, nullptr, key_.data(), nonce.data(), seals ? 1 : 0, nullptr) == 1 &&
         (seals || EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag) == 1) &&
         EVP_CipherUpdate(cipher, nullptr, &count, packet.data(), kFrameAt) == 1 &&
         EVP_CipherUpdate(cipher, frame, &count, frame, static_cast<int>(tag - frame)) == 1 &&
         EVP_CipherFinal_ex(cipher, tag, &count) == 1 &&
         (!seals || EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1);
}

std::size_t PostcardSeal::seal(const Postcard& postcard, Postcard::Packet& packet) const {
  CHECK(postcard.frame.size() <= Postcard::kLongestFrame);
  packet[0] = box_;
  endian::store_little_u64(&packet[kLabelAt], label_);
  endian::store_little_u64(&packet[kNumberAt], postcard.number);
  endian::store_little_u32(&packet[kFramesAt], postcard.frames_before);
  packet[kTakenAt] = postcard.is_taken ? 1 : 0;
  std::ranges::copy(postcard.frame, &packet[kFrameAt]);
  const std::size_t length = kFrameAt + postcard.frame.size() + kTagBytes;
  CHECK(run(true, std::span(packet).first(length)));
  return length;
}

std::optional<Postcard> PostcardSeal::open(Postcard::Packet& packet, std::size_t length) const {
  if (length < kFrameAt + kTagBytes || length > packet.size() || !run(false, std::span(packet).first(length)))
    return std::nullopt;
  return Postcard{endian::load_little_u64(&packet[kNumberAt]), endian::load_little_u32(&packet[kFramesAt]),
                  packet[kTakenAt] != 0,
                  std::string_view(reinterpret_cast<const char*>(&packet[kFrameAt]), length - kFrameAt - kTagBytes)};
}

bool PostcardTrust::holds(std::int64_t now_us) const {
  constexpr int kTries = 2;
  return answered_ != 0 && now_us - waits_since_us_.value_or(now_us) < kTries * patience_us_;
}

bool PostcardTrust::is_worth_a_try(std::int64_t now_us) const {
  constexpr std::int64_t kLongestPauseUs = 5'000'000;
  return !waits_since_us_ || now_us - sent_at_us_ >= std::min(sent_at_us_ - *waits_since_us_, kLongestPauseUs);
}

std::uint64_t PostcardTrust::next(std::int64_t now_us) {
  sent_at_us_ = std::max(now_us, sent_at_us_ + 1);  // no number may be sealed twice
  if (!waits_since_us_) waits_since_us_ = sent_at_us_;
  return sent_at_us_ - began_us_;
}

bool PostcardTrust::note_reply(std::uint64_t number, std::int64_t now_us) {
  constexpr std::int64_t kMostPatienceUs = 1'000'000;
  if (number <= answered_ || std::cmp_greater(number, sent_at_us_ - began_us_)) return false;
  answered_ = number;
  waits_since_us_.reset();
  const std::int64_t took_us = now_us - began_us_ - static_cast<std::int64_t>(number);
  patience_us_ = std::clamp(std::max(2 * took_us, patience_us_ * 3 / 4), kLeastPatienceUs, kMostPatienceUs);
  return true;
}

}  // namespace hollowmere::net
