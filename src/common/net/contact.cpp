#include "net/contact.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <algorithm>
#include <vector>

#include "base/error.h"

namespace hollowmere::net {

namespace {

// Two of them go into the derivation of a key, which takes 1,024 bytes.
constexpr std::size_t kMaxContactBytes = 256;

}  // namespace

std::string Contact::text() const {
  return fmt::format("{} {} {}", address.text(), payload_port,
                     absl::WebSafeBase64Escape({reinterpret_cast<const char*>(key.data()), key.size()}));
}

std::optional<Contact> parse_contact(std::string_view text) try {
  const std::vector<std::string> words = absl::StrSplit(absl::string_view(text.data(), text.size()), ' ');
  Contact contact;
  std::uint32_t port = 0;
  std::string key;
  if (text.size() > kMaxContactBytes || words.size() != 3 || !absl::SimpleAtoi(words[1], &port) || port > UINT16_MAX ||
      !absl::WebSafeBase64Unescape(words[2], &key) || key.size() != contact.key.size()) {
    return std::nullopt;
  }
  contact.address = parse_address(words[0], 0);
  contact.payload_port = static_cast<std::uint16_t>(port);
  std::ranges::copy(key, contact.key.begin());
  return contact;
} catch (const InputError&) {
  return std::nullopt;
}

}  // namespace hollowmere::net
