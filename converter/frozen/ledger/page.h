#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "converter/frozen/base/codec.h"
#include "converter/frozen/ledger/encodings.h"
#include "converter/frozen/model/chain.h"

namespace frozen::ledger {

// Work that any thread may do at any time, or never. It changes nothing that a reader can see.
using Chore = std::function<void()>;

inline constexpr std::size_t kPage = 512;

// Items that one thread writes once and any may read. When it is full, a chore can swap them for their encodings.
template <class Item>
class Page {
 public:
  Page() = default;
  // A full one.
  explicit Page(Encodings packed) : loose_(), packed_(std::make_unique<const Encodings>(std::move(packed))) {}

  // No lock is needed: no reader reaches this far, and no chore exists before the page is full.
  void fill(std::size_t at, Item item) { loose_[at] = std::move(item); }

  [[nodiscard]] Item item(std::size_t at) const {
    std::unique_lock lock(mutex_);
    if (!packed_) return loose_[at];
    lock.unlock();
    std::string bytes;
    packed_->append_to(bytes, at);
    return decode<Item>(bytes);
  }

  // Appends the item's encoding.
  void write(std::size_t at, std::string& out) const {
    const std::lock_guard lock(mutex_);
    packed_ ? packed_->append_to(out, at) : Encoder(out).put(loose_[at]);
  }

  // It does not keep the page alive, so chores that pile up take little memory.
  static Chore packing(std::weak_ptr<Page> full) {
    return [full = std::move(full)] {
      if (const std::shared_ptr<Page> page = full.lock()) page->pack();
    };
  }

 private:
  // Readers wait only for the swap.
  void pack() {
    auto packed = std::make_unique<const Encodings>(
        kPage, [this](std::size_t at, std::string& out) { Encoder(out).put(loose_[at]); });
    std::vector<Item> spent;
    const std::lock_guard lock(mutex_);
    spent.swap(loose_);
    packed_ = std::move(packed);
  }

  mutable std::mutex mutex_;
  std::vector<Item> loose_ = std::vector<Item>(kPage);  // empty once packed
  std::unique_ptr<const Encodings> packed_;
};

}  // namespace frozen::ledger
