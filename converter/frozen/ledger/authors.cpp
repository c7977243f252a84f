#include "converter/frozen/ledger/authors.h"

#include <absl/container/node_hash_map.h>

#include <mutex>
#include <string>

namespace frozen::ledger {

AuthorPtr to_share(const AuthorPtr& author) {
  if (!author->message.empty()) return author;
  static std::mutex mutex;
  static auto& by_name = *new absl::node_hash_map<std::string, Author>();
  const std::lock_guard lock(mutex);
  return {AuthorPtr(), &by_name.try_emplace(author->name, *author).first->second};
}

}  // namespace frozen::ledger
