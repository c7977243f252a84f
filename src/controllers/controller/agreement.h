#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <stdexcept>
#include <vector>

#include "base/tags.h"
#include "ledger/ledger.h"
#include "replica/types.h"

namespace hollowmere::controller {

// Of a member's ledger, just after it applied that entry.
struct Fingerprint {
  replica::Index index = 0;
  std::uint64_t hash = 0;
  TAGS(index = 1, hash = 2);
};

// A majority has made another ledger of the same log.
struct Diverged : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Checks that the members' ledgers are equal. The log's own time picks the entries, so all pick the same.
class Agreement {
 public:
  static constexpr Micros kEvery = 10 * kSecond;

  Agreement(replica::Member self, std::uint32_t members, std::function<void(Fingerprint)> send_to_all)
      : self_(self), members_(members), send_to_all_(std::move(send_to_all)) {}

  // The ledger's time was `before_us` before that entry. Hashing reads every chain, so it is left to another thread.
  [[nodiscard]] std::optional<ledger::Chore> on_entry(ledger::Ledger& ledger, replica::Index index, Micros before_us);
  void on_peer(replica::Member from, Fingerprint fingerprint);
  void forget() { rounds_.clear(); }
  // Throws Diverged. Only a minority can, so the cluster goes on.
  void tend();

  // With another member's.
  [[nodiscard]] std::uint64_t comparisons() const { return comparisons_; }
  [[nodiscard]] std::uint64_t differences() const { return differences_; }

 private:
  struct Round {
    std::shared_ptr<std::atomic<std::uint64_t>> own;  // 0 until the chore has run; null once it is among the hashes
    std::map<replica::Member, std::uint64_t> hashes;
  };

  Round& round_at(replica::Index index);
  void note(Round& round, replica::Member member, std::uint64_t hash);

  replica::Member self_;
  std::uint32_t members_;
  std::function<void(Fingerprint)> send_to_all_;
  std::map<replica::Index, Round> rounds_;
  std::uint64_t comparisons_ = 0;
  std::uint64_t differences_ = 0;
};

}  // namespace hollowmere::controller
