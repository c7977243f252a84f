#include "converter/frozen/ledger/access.h"

#include <algorithm>
#include <array>
#include <charconv>

#include "converter/frozen/model/spec.h"

namespace frozen::ledger {

std::uint64_t Token::key() const { return (key_of_name(sha256) << 2) + static_cast<std::uint64_t>(role) + 1; }

bool Access::knows(std::string_view author, std::uint64_t key) const {
  if (author == kFileTokenName) return true;
  const auto token = std::ranges::find(tokens, author, &Token::name);
  return token != tokens.end() && (key == 0 || key == token->key());
}

}  // namespace frozen::ledger
