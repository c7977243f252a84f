#pragma once

// Who changed something, why and when. It is there for people to read, and no decision depends on it.

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/tags.h"
#include "base/time.h"

namespace hollowmere {

struct Author {
  std::string name;  // of the token
  std::string message;
  bool operator==(const Author&) const = default;

  TAGS(name = 1, message = 2);
};

using AuthorPtr = std::shared_ptr<const Author>;

// The author of what nobody asked for. No token may have this name.
inline constexpr std::string_view kClusterAuthor = "cluster";

struct Stamp {
  Micros wall_us = 0;               // since 1970, by the leader's clock; 0 if there was none
  std::optional<AuthorPtr> author;  // nothing if the cluster acted by itself

  TAGS(wall_us = 1, author = 2);
};

}  // namespace hollowmere
