#pragma once

// A backup cannot know which of its named tokens were revoked later, so a restore suspends them all. A suspended token
// has a mark before its hash. No secret matches that.

#include <string>
#include <string_view>

#include "ledger/access.h"

namespace hollowmere::ledger {

inline constexpr char kSuspensionMark = '?';

inline bool is_suspended(const Token& token) { return token.sha256.starts_with(kSuspensionMark); }

inline Token suspended(Token token) {
  if (!is_suspended(token)) token.sha256.insert(0, 1, kSuspensionMark);
  return token;
}

// As it is once it is confirmed. A CreateToken with the suspended token does that.
inline Token in_force(Token token) {
  if (is_suspended(token)) token.sha256.erase(0, 1);
  return token;
}

}  // namespace hollowmere::ledger
