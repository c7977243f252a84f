#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "base/prefetch.h"
#include "model/chain.h"

namespace hollowmere::ledger {

// Work that any thread may do at any time, or never. It changes nothing that a reader can see.
using Chore = std::function<void()>;

inline constexpr std::size_t kPage = 512;

struct HistoryEntry;
struct Outcome;

// Load into the cache what encoding and freeing a wave of items will touch.
void prefetch_whole(std::span<const ChainPtr> statuses);
void prefetch_whole(std::span<const Outcome> outcomes);
void prefetch_whole(std::span<const HistoryEntry> entries);

// A page of encodings. They are compressed a few at a time, so that reading one takes microseconds.
class Encodings {
 public:
  // `append` is called for each position in turn.
  explicit Encodings(const std::function<void(std::size_t at, std::string& out)>& append);

  // Valid until this thread's next call.
  [[nodiscard]] std::string_view operator[](std::size_t at) const;

 private:
  static constexpr std::size_t kGroup = 32;

  std::uint64_t serial_;
  std::string compressed_;
  std::array<std::uint32_t, kPage / kGroup + 1> group_bounds_{};
  std::array<std::uint32_t, kPage> ends_{};  // within their groups
};

// Items that one thread writes once and any may read. When it is full, a chore can swap them for their encodings.
template <class Item>
class Page {
 public:
  // No lock is needed: no reader reaches this far, and no chore exists before the page is full.
  void fill(std::size_t at, Item item) { loose_[at] = std::move(item); }

  [[nodiscard]] Item item(std::size_t at) const {
    std::unique_lock lock(mutex_);
    if (!packed_) return loose_[at];
    lock.unlock();
    return decode<Item>((*packed_)[at]);
  }

  // Appends the item's encoding.
  void write(std::size_t at, std::string& out) const {
    const std::lock_guard lock(mutex_);
    packed_ ? void(out += (*packed_)[at]) : Encoder(out).put(loose_[at]);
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
    auto packed = std::make_unique<const Encodings>([this](std::size_t at, std::string& out) {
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

}  // namespace hollowmere::ledger
