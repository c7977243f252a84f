#pragma once

#include <absl/container/flat_hash_map.h>
#include <map>
#include <optional>
#include <string_view>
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
  // For a key whose name is a string, without a copy of that.
  template <class Rest>
  [[nodiscard]] iterator find(const std::pair<std::string_view, Rest>& key) {
    return look_up(key) ? *last_ : end();
  }
  template <class Rest>
  [[nodiscard]] const_iterator find(const std::pair<std::string_view, Rest>& key) const {
    return look_up(key) ? const_iterator(*last_) : end();
  }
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
  struct Hash {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    std::size_t operator()(const auto& key) const { return absl::HashOf(key); }
    template <class Name, class Rest>
    std::size_t operator()(const std::pair<Name, Rest>& key) const {
      return absl::HashOf(absl::string_view(key.first.data(), key.first.size()), key.second);
    }
  };
  struct Equal {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    template <class Like>
    bool operator()(const Key& one, const Like& other) const {
      if constexpr (std::is_same_v<Like, Key>) {
        return one == other;
      } else {
        return one.second == other.second && one.first == other.first;
      }
    }
  };

  // Puts its entry into `last_`, if there is one.
  bool look_up(const auto& key) const {
    if (last_ && Equal()((*last_)->first, key)) return true;
    const auto found = index_.find(key);
    if (found != index_.end()) last_ = found->second;
    return found != index_.end();
  }

  absl::flat_hash_map<Key, iterator, Hash, Equal> index_;
  mutable std::optional<iterator> last_;
};

}  // namespace hollowmere
