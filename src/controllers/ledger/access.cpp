#include "ledger/access.h"

#include <algorithm>
#include <array>
#include <charconv>

#include "model/spec.h"

namespace hollowmere::ledger {

std::string_view name_of(Role role) {
  static constexpr std::array<std::string_view, 3> kNames{"read", "write", "admin"};
  return kNames.at(static_cast<std::size_t>(role));
}

std::uint64_t Token::key() const { return (key_of_name(sha256) << 2) + static_cast<std::uint64_t>(role) + 1; }

ShortKey short_key(std::string_view sha256) {
  const std::string_view digits = sha256.substr(0, 2 * sizeof(ShortKey));
  ShortKey key = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), key, 16);
  return key;
}

bool Access::has_revoked(ShortKey key) const {
  return key != 0 &&
         std::ranges::binary_search(revoked, key, {}, [](const RevokedKey& one) { return short_key(one.sha256); });
}

bool Access::knows(std::string_view author, std::uint64_t key) const {
  if (author == kFileTokenName) return true;
  const auto token = std::ranges::find(tokens, author, &Token::name);
  return token != tokens.end() && (key == 0 || key == token->key());
}

}  // namespace hollowmere::ledger
