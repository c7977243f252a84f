#pragma once

#include <algorithm>
#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "converter/frozen/base/queue.h"
#include "converter/frozen/ledger/page.h"

namespace frozen::ledger {

// A queue of items that are kept for long and seldom read, each with a small label. Once a page of them is full, a
// chore swaps it for its encoding, which is a fraction of the size. So the owner's thread neither encodes nor frees
// them. Positions stay the same when items leave at the front.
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

  // Gives all items the same value, in the pages that lie wholly before the position. Their labels stay.
  void blank_before(std::size_t position, const Item& blank) {
    const auto page = std::make_shared<Page>(
        Encodings(kPage, [&](std::size_t /*at*/, std::string& out) { Encoder(out).put(blank); }));
    std::fill_n(pages_.begin(), position / kPage - begin_position() / kPage, page);
    next_to_pack_ = std::max(next_to_pack_, position / kPage);
  }

  // Adds one for each page that has filled since the last call.
  void take_chores(std::vector<Chore>& chores) {
    const std::size_t first = begin_position() / kPage;
    for (next_to_pack_ = std::max(next_to_pack_, first); next_to_pack_ < end_position() / kPage; ++next_to_pack_) {
      chores.push_back(Page::packing(pages_[next_to_pack_ - first]));
    }
  }

  // Into a new archive. The positions are not those of the one that was saved. Throws DecodeError.
  void load(Decoder& in) {
    const auto forgotten = in.get<std::size_t>();
    const auto end = in.get<std::size_t>();
    if (forgotten > end) throw DecodeError("an archive ends before it begins");
    while (end_position() < end) {
      const std::size_t count = std::min(kPage, end - end_position());
      Encodings encodings(in);
      if (encodings.size() < count) throw DecodeError("a page lacks items");
      const auto page = std::make_shared<Page>(std::move(encodings));
      if (count == kPage) {
        pages_.push_back(page);
        ++next_to_pack_;
      }
      for (std::size_t at = 0; at < count; ++at) {
        count == kPage ? labels_.push_back(in.get<Label>()) : push_back(in.get<Label>(), page->item(at));
      }
    }
    while (begin_position() < forgotten) pop_front();
  }

 private:
  using Page = ledger::Page<Item>;

  [[nodiscard]] const Page& page_of(std::size_t position) const {
    return *pages_[position / kPage - begin_position() / kPage];
  }

  Queue<Label> labels_;
  std::deque<std::shared_ptr<Page>> pages_;
  std::size_t next_to_pack_ = 0;
};

}  // namespace frozen::ledger
