#pragma once

// Who changed something, why and when. It is there for people to read, and no decision depends on it.

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "converter/frozen/base/tags.h"
#include "converter/frozen/base/time.h"

namespace frozen {

struct Author {
  std::string name;  // of the token
  std::string message;
  bool operator==(const Author&) const = default;

  FROZEN_TAGS(name = 1, message = 2);
};

using AuthorPtr = std::shared_ptr<const Author>;

struct Stamp {
  Micros wall_us = 0;               // since 1970, by the leader's clock; 0 if there was none
  std::optional<AuthorPtr> author;  // nothing if the cluster acted by itself

  FROZEN_TAGS(wall_us = 1, author = 2);
};

}  // namespace frozen
