#include "server/entry_reader.h"

#include "base/codec.h"

namespace hollowmere::server {
namespace {

// Fewer are decoded in less time than a hand-over takes.
constexpr std::size_t kHeavyBytes = 2'048;
// A restart replays the whole log at once, which would take much memory if it were all decoded ahead.
constexpr std::size_t kMostBytes = 1 << 20;

}  // namespace

void EntryReader::take(std::vector<replica::Notice> notices) {
  std::size_t bytes = 0;
  for (const replica::Notice& notice : notices) {
    if (const auto* role = std::get_if<replica::Role>(&notice)) leading_ = role->leader == self_;
    if (const auto* entry = std::get_if<replica::Entry>(&notice)) bytes += entry->data->size();
  }
  const bool heavy = !leading_ && bytes >= kHeavyBytes && bytes <= kMostBytes;
  relay_.run(heavy, [this, heavy, notices = std::move(notices)] {
    std::vector<Read> reads;
    reads.reserve(notices.size());
    for (const replica::Notice& notice : notices) {
      Read& read = reads.emplace_back(Read{notice});
      const auto* entry = std::get_if<replica::Entry>(&notice);
      if (heavy && entry != nullptr && !entry->data->empty())
        read.decoded = std::make_shared<const controller::LogEntry>(controller::decode_entry(*entry->data));
    }
    on_read_(std::move(reads));
  });
}

}  // namespace hollowmere::server
