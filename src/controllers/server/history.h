#pragma once

#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include "ledger/store/page.h"
#include "model/chain.h"

namespace hollowmere::server {

// The latest revisions, for watchers. One thread at a time writes, and any may read. The lock covers only the list of
// chunks, so a thousand readers do not hold up the writer.
class History {
 public:
  // It keeps fewer if they would take more bytes than that.
  explicit History(std::size_t kept, std::size_t most_bytes = ledger::kMostPackedBytes)
      : kept_(kept), most_bytes_(most_bytes) {}

  // Forgets everything. The next event follows this revision.
  void restart(Revision revision);
  // Their revisions follow the last without a gap.
  void append(std::vector<ChainPtr> events);

  // They encode the older revisions, which then take a fifth of the memory. For the thread that writes.
  [[nodiscard]] std::vector<ledger::Chore> take_chores() { return std::exchange(chores_, {}); }

  // Nothing if the history does not reach back to `after`.
  [[nodiscard]] std::optional<std::vector<ChainPtr>> read(Revision after, std::size_t most) const;

 private:
  static constexpr std::size_t kChunk = ledger::kPage;
  // Watchers that keep up read no further back than this many chunks. Fewer stay unpacked if their statuses are large.
  static constexpr std::size_t kLooseChunks = 32;
  static constexpr std::size_t kLooseWeight = 500'000;
  using Chunk = ledger::Page<ChainPtr>;

  std::size_t kept_;
  std::size_t most_bytes_;
  std::vector<ledger::Chore> chores_;
  std::deque<std::pair<ledger::Chore, std::size_t>> loose_;  // for each unpacked chunk: its packing, and its weight
  mutable std::mutex mutex_;
  std::deque<std::shared_ptr<Chunk>> chunks_;
  Revision base_ = 0;     // the first chunk begins after it
  std::size_t size_ = 0;  // readers touch nothing past it
};

}  // namespace hollowmere::server
