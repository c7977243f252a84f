#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "base/prefetch.h"
#include "ledger/store/encodings.h"
#include "model/chain.h"

namespace hollowmere::ledger {

// Work that any thread may do at any time, or never. It changes nothing that a reader can see.
using Chore = std::function<void()>;

inline constexpr std::size_t kPage = 512;

// For a list of the past. Only specs that are large, and neither repeat nor compress, reach it before their count.
inline constexpr std::size_t kMostPackedBytes = 256 << 20;

struct HistoryEntry;
struct Outcome;

// Load into the cache what encoding and freeing a wave of items will touch.
void prefetch_whole(std::span<const ChainPtr> statuses);
void prefetch_whole(std::span<const Outcome> outcomes);
void prefetch_whole(std::span<const HistoryEntry> entries);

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

  // 0 until it is packed.
  [[nodiscard]] std::size_t packed_bytes() const {
    const std::lock_guard lock(mutex_);
    return packed_ ? packed_->compressed_bytes() : 0;
  }

  // Appends the item's encoding.
  void write(std::size_t at, std::string& out) const {
    const std::lock_guard lock(mutex_);
    packed_ ? packed_->append_to(out, at) : Encoder(out).put(loose_[at]);
  }

  // As Encodings, with at least the first `count` items.
  void save(std::size_t count, Encoder& out) const {
    std::unique_lock lock(mutex_);
    const Encodings* packed = packed_.get();
    lock.unlock();
    if (packed != nullptr) return packed->save(out);
    Encodings(count, [this](std::size_t at, std::string& bytes) { write(at, bytes); }).save(out);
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
    auto packed = std::make_unique<const Encodings>(kPage, [this](std::size_t at, std::string& out) {
      if constexpr (requires { prefetch_whole(std::span<const Item>()); }) {
        if (at % kWave == 0) prefetch_whole(std::span<const Item>(loose_).subspan(at, kWave));
      }
      Encoder(out).put(loose_[at]);
    });
    std::vector<Item> spent;
    const std::lock_guard lock(mutex_);
    spent.swap(loose_);
    packed_ = std::move(packed);
  }

  mutable std::mutex mutex_;
  std::vector<Item> loose_ = std::vector<Item>(kPage);  // empty once packed
  std::unique_ptr<const Encodings> packed_;
};

// How many of the oldest pages must go if all together take more than that. It leaves some room, to be asked less
// often.
template <class Pages>
std::size_t excess_pages(const Pages& pages, std::size_t most_bytes) {
  std::size_t bytes = 0;
  std::size_t fitting = 0;
  for (auto page = pages.rbegin(); page != pages.rend(); ++page) {
    bytes += (*page)->packed_bytes();
    if (bytes > most_bytes) return pages.size() - fitting;
    if (bytes <= most_bytes / 8 * 7) ++fitting;
  }
  return 0;
}

}  // namespace hollowmere::ledger
