#pragma once

#include <absl/container/flat_hash_map.h>
#include <map>
#include <optional>
#include <utility>

#include "base/check.h"

namespace hollowmere {

// A std::map whose `find` takes constant time, and least for the key that it found last. It is for tables with names as
// keys that every frame looks into several times, and whose order must still be the same in each run.
template <class Key, class Value>
class IndexedMap : std::map<Key, Value> {
  using Base = std::map<Key, Value>;

 public:
  using Base::begin, Base::end, Base::empty, Base::size, Base::lower_bound;
  using typename Base::const_iterator, typename Base::iterator;

  IndexedMap() = default;
  IndexedMap(IndexedMap&&) noexcept = default;
  IndexedMap& operator=(IndexedMap&&) noexcept = default;
  ~IndexedMap() = default;

  [[nodiscard]] iterator find(const Key& key) { return look_up(key) ? *last_ : end(); }
  [[nodiscard]] const_iterator find(const Key& key) const { return look_up(key) ? const_iterator(*last_) : end(); }
  [[nodiscard]] Value& at(const Key& key) {
    CHECK(look_up(key));
    return (*last_)->second;
  }
  Value& operator[](const Key& key) { return try_emplace(key).first->second; }

  template <class... Parts>
  std::pair<iterator, bool> try_emplace(const Key& key, Parts&&... parts) {
    if (look_up(key)) return {*last_, false};
    return {index_[key] = Base::try_emplace(key, std::forward<Parts>(parts)...).first, true};
  }
  iterator erase(iterator entry) {
    last_.reset();
    index_.erase(entry->first);
    return Base::erase(entry);
  }
  void erase(const Key& key) {
    if (look_up(key)) erase(*last_);
  }

 private:
  // Puts its entry into `last_`, if there is one.
  bool look_up(const Key& key) const {
    if (last_ && (*last_)->first == key) return true;
    const auto found = index_.find(key);
    if (found != index_.end()) last_ = found->second;
    return found != index_.end();
  }

  absl::flat_hash_map<Key, iterator> index_;
  mutable std::optional<iterator> last_;
};

}  // namespace hollowmere
