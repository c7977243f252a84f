#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/prefetch.h"
#include "base/shared_vector.h"
#include "model/chain.h"

namespace hollowmere::ledger {

// Work that any thread may do at any time, or never. It changes nothing that a reader can see.
using Chore = std::function<void()>;

struct HistoryEntry;
struct Outcome;

// Load into the cache what encoding and freeing a wave of items will touch.
void prefetch_whole(std::span<const ChainPtr> statuses);
void prefetch_whole(std::span<const Outcome> outcomes);
void prefetch_whole(std::span<const HistoryEntry> entries);

// A queue of items that are kept for long and seldom read, each with a small label. Once a page of them is full, a
// chore swaps it for its encoding, which is a third of the size. So the owner's thread neither encodes nor frees them.
// Positions stay the same when items leave at the front.
template <class Label, class Item>
class Archive {
 public:
  [[nodiscard]] std::size_t size() const { return labels_.size(); }
  [[nodiscard]] std::size_t begin_position() const { return labels_.begin_position(); }
  [[nodiscard]] std::size_t end_position() const { return labels_.end_position(); }

  [[nodiscard]] const Label& label(std::size_t position) const { return labels_[position]; }
  void relabel(std::size_t position, Label label) { labels_.edit(position) = std::move(label); }
  [[nodiscard]] Item item(std::size_t position) const { return page_of(position).item(position % kPage); }
  // Appends the item's encoding.
  void write_item(std::size_t position, std::string& out) const { page_of(position).write(position % kPage, out); }

  void push_back(Label label, Item item) {
    if (end_position() % kPage == 0) pages_.push_back(std::make_shared<Page>());
    pages_.back()->fill(end_position() % kPage, std::move(item));
    labels_.push_back(std::move(label));
  }

  void pop_front() {
    labels_.pop_front();
    if (begin_position() % kPage == 0) pages_.pop_front();
  }

  // Adds one for each page that has filled since the last call.
  void take_chores(std::vector<Chore>& chores) {
    const std::size_t first = begin_position() / kPage;
    for (next_to_pack_ = std::max(next_to_pack_, first); next_to_pack_ < end_position() / kPage; ++next_to_pack_) {
      chores.emplace_back([page = pages_[next_to_pack_ - first]] { page->pack(); });
    }
  }

  // A copy for any thread to read, and for none to change.
  [[nodiscard]] Archive freeze() {
    Archive frozen;
    frozen.labels_ = labels_.freeze();
    frozen.pages_ = pages_;
    return frozen;
  }

 private:
  static constexpr std::size_t kPage = 512;

  class Page {
   public:
    // No lock is needed: no frozen copy reaches this far, and no chore exists before the page is full.
    void fill(std::size_t at, Item item) { loose_[at] = std::move(item); }

    Item item(std::size_t at) const {
      const std::lock_guard lock(mutex_);
      return loose_.empty() ? decode<Item>(packed(at)) : loose_[at];
    }

    void write(std::size_t at, std::string& out) const {
      const std::lock_guard lock(mutex_);
      loose_.empty() ? void(out += packed(at)) : Encoder(out).put(loose_[at]);
    }

    // Readers wait only for the swap.
    void pack() {
      for (std::size_t at = 0; at < kPage; ++at) {
        if constexpr (requires { prefetch_whole(std::span<const Item>()); }) {
          if (at % kWave == 0) prefetch_whole(std::span<const Item>(loose_).subspan(at, kWave));
        }
        Encoder(bytes_).put(loose_[at]);
        bounds_[at + 1] = bytes_.size();
      }
      bytes_.shrink_to_fit();
      std::vector<Item> spent;
      const std::lock_guard lock(mutex_);
      spent.swap(loose_);
    }

   private:
    [[nodiscard]] std::string_view packed(std::size_t at) const {
      return std::string_view(bytes_).substr(bounds_[at], bounds_[at + 1] - bounds_[at]);
    }

    mutable std::mutex mutex_;
    std::vector<Item> loose_ = std::vector<Item>(kPage);  // empty once packed
    std::string bytes_;
    std::array<std::size_t, kPage + 1> bounds_{};
  };

  [[nodiscard]] const Page& page_of(std::size_t position) const {
    return *pages_[position / kPage - begin_position() / kPage];
  }

  SharedVector<Label> labels_;
  std::deque<std::shared_ptr<Page>> pages_;
  std::size_t next_to_pack_ = 0;
};

}  // namespace hollowmere::ledger
