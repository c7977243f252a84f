#include "controller/agreement.h"

#include <fmt/core.h>
#include <algorithm>
#include <ranges>

#include "ledger/fingerprint.h"

namespace hollowmere::controller {
namespace {

constexpr std::size_t kKeptRounds = 8;

}  // namespace

Agreement::Round& Agreement::round_at(replica::Index index) {
  if (rounds_.size() >= kKeptRounds && !rounds_.contains(index)) rounds_.erase(rounds_.begin());
  return rounds_[index];
}

std::optional<ledger::Chore> Agreement::on_entry(ledger::Ledger& ledger, replica::Index index, Micros before_us) {
  if (members_ == 1 || ledger.tables().time_us / kEvery == before_us / kEvery) return std::nullopt;
  auto own = round_at(index).own = std::make_shared<std::atomic<std::uint64_t>>(0);
  return [own = std::move(own), view = ledger.view()] { *own = ledger::fingerprint(*view) | 1; };
}

void Agreement::on_peer(replica::Member from, Fingerprint fingerprint) {
  note(round_at(fingerprint.index), from, fingerprint.hash);
}

void Agreement::note(Round& round, replica::Member member, std::uint64_t hash) {
  if (!round.hashes.try_emplace(member, hash).second) return;
  for (const auto& [other, theirs] : round.hashes) {
    if ((member == self_) == (other == self_)) continue;
    ++comparisons_;
    differences_ += theirs != hash ? 1 : 0;
  }
}

void Agreement::tend() {
  for (auto& [index, round] : rounds_) {
    if (round.own && *round.own != 0) {
      const std::uint64_t hash = *std::exchange(round.own, nullptr);
      note(round, self_, hash);
      send_to_all_({index, hash});
    }
    const auto own = round.hashes.find(self_);
    if (own == round.hashes.end()) continue;
    const auto hashes = std::views::values(round.hashes);
    for (const std::uint64_t hash : hashes) {
      if (hash == own->second || std::ranges::count(hashes, hash) <= members_ / 2) continue;
      throw Diverged(
          fmt::format("this controller's ledger differs from the majority's after entry {}; set its data directory "
                      "aside, and start it with an empty one",
                      index));
    }
  }
}

}  // namespace hollowmere::controller
