#pragma once

// Who may use the cluster, apart from what the controllers' own files say.

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "converter/frozen/base/tags.h"
#include "converter/frozen/model/stamp.h"

namespace frozen::ledger {

// The author of what is done with the token in the controllers' files. No named token may have this name.
inline constexpr std::string_view kFileTokenName = "admin";

// Each may do all that those before it may.
enum class Role : std::uint8_t { read, write, admin };

struct Token {
  std::string name;
  std::string sha256;  // of the secret, in hexadecimal
  Role role = Role::read;
  Stamp created;

  // Stands for the secret and its role in the log, since a name can be used again. Never 0.
  [[nodiscard]] std::uint64_t key() const;

  FROZEN_TAGS(name = 1, sha256 = 2, role = 3, created = 4);
};

// The key is what gets stolen, and its holder could make a certificate's own hash differ.
struct RevokedKey {
  std::string sha256;  // of the public key, in hexadecimal
  std::string name;    // of its certificate, for people
  Stamp revoked;
  FROZEN_TAGS(sha256 = 1, name = 2, revoked = 3);
};

// The first 64 bits of such a hash. 0 for none.
using ShortKey = std::uint64_t;

struct Access {
  std::vector<Token> tokens;        // sorted by hash
  std::vector<RevokedKey> revoked;  // sorted by hash

  // A key of 0 stands for any token of that name.
  [[nodiscard]] bool knows(std::string_view author, std::uint64_t key) const;

  FROZEN_TAGS(tokens = 1, revoked = 2);
};

using AccessPtr = std::shared_ptr<const Access>;

}  // namespace frozen::ledger
