#include "api/gate.h"

#include <absl/strings/match.h>
#include <openssl/crypto.h>
#include <algorithm>
#include <array>

#include "format/lines.h"
#include "ledger/suspension.h"
#include "net/credentials.h"

namespace hollowmere::api {
namespace {

// Takes the same time wherever the two differ.
bool is_token(std::string_view given, const std::string& token) {
  return !token.empty() && given.size() == token.size() && CRYPTO_memcmp(given.data(), token.data(), token.size()) == 0;
}

}  // namespace

void Gate::FileToken::replace(std::string next) {
  if (next == secret) return;
  *is_replaced = true;
  *this = {std::move(next)};
}

void Gate::set_file_tokens(std::string token, std::string read_token) {
  const std::lock_guard lock(mutex_);
  token_.replace(std::move(token));
  read_token_.replace(std::move(read_token));
}

Gate::Caller Gate::identify(std::string_view authorization) const {
  constexpr std::string_view kScheme = "Bearer ";
  if (!absl::StartsWithIgnoreCase({authorization.data(), authorization.size()}, kScheme.data())) return {};
  const std::string_view given = format::trimmed(authorization.substr(kScheme.size()));
  {
    const std::lock_guard lock(mutex_);
    if (is_token(given, token_.secret))
      return {.access = Access::admin, .name = std::string(ledger::kFileTokenName), .is_replaced = token_.is_replaced};
    if (is_token(given, read_token_.secret)) return {.access = Access::read, .is_replaced = read_token_.is_replaced};
  }
  if (!given.starts_with(kTokenPrefix)) return {};
  const ledger::AccessPtr access = service_.access();
  if (!access) return {.may_be_new = true};
  const std::string hash = net::sha256_of(given);
  const auto token = std::ranges::lower_bound(access->tokens, hash, {}, &ledger::Token::sha256);
  if (token == access->tokens.end() || token->sha256 != hash) {
    return {.may_be_new = true,
            .is_suspended =
                std::ranges::binary_search(access->tokens, ledger::kSuspensionMark + hash, {}, &ledger::Token::sha256)};
  }
  constexpr std::array kByRole{Access::read, Access::full, Access::admin};
  return {kByRole.at(static_cast<std::size_t>(token->role)), token->name, false, token->key(), access};
}

bool Gate::is_revoked(const Caller& caller) const {
  if (!caller.known_to) return caller.is_replaced && *caller.is_replaced;
  const ledger::AccessPtr access = service_.access();
  return access != caller.known_to && !access->knows(caller.name, caller.token);
}

}  // namespace hollowmere::api
