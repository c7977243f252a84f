#include "legacy/upgrade.h"

#include <algorithm>
#include <utility>

#include "legacy/convert.h"

namespace hollowmere::legacy {

Upgrade::Upgrade() = default;
Upgrade::~Upgrade() = default;

bool Upgrade::has_old(const std::vector<replica::Notice>& notices) {
  return std::ranges::any_of(notices, [](const replica::Notice& notice) {
    const auto* snapshot = std::get_if<replica::Snapshot>(&notice);
    return snapshot != nullptr && is_old_snapshot(*snapshot->data);
  });
}

std::vector<replica::Notice> Upgrade::pass(std::vector<replica::Notice> notices) {
  if (!replay_ && !has_old(notices)) return notices;
  std::vector<replica::Notice> passed;
  for (replica::Notice& notice : notices) {
    const auto* entry = std::get_if<replica::Entry>(&notice);
    if (const auto* snapshot = std::get_if<replica::Snapshot>(&notice)) {
      replay_ = is_old_snapshot(*snapshot->data) ? std::make_unique<Replay>(*snapshot->data) : nullptr;
      reached_ = {snapshot->index, snapshot->term};
      if (replay_) continue;
    } else if (replay_ && entry != nullptr && (entry->data->empty() || is_old_entry(*entry->data))) {
      if (!entry->data->empty()) replay_->apply(*entry->data);
      reached_ = {entry->index, entry->term};
      continue;
    } else if (replay_ && (entry != nullptr || !std::get<replica::Role>(notice).quarantined)) {
      converted_ = reached_;
      converted_->data = std::make_shared<const std::string>(ledger::encode_tables(convert(replay_->tables())));
      passed.emplace_back(*converted_);
      replay_.reset();
    }
    passed.push_back(std::move(notice));
  }
  return passed;
}

std::optional<replica::Snapshot> Upgrade::take_converted() { return std::exchange(converted_, std::nullopt); }

}  // namespace hollowmere::legacy
