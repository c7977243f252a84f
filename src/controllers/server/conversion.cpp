#include "server/conversion.h"

#include <algorithm>
#include <utility>

#include "converter/old_ledger.h"

namespace hollowmere::server {

Conversion::Conversion() = default;
Conversion::~Conversion() = default;

bool Conversion::has_old(const std::vector<replica::Notice>& notices) {
  return std::ranges::any_of(notices, [](const replica::Notice& notice) {
    const auto* snapshot = std::get_if<replica::Snapshot>(&notice);
    return snapshot != nullptr && converter::is_old_snapshot(*snapshot->data);
  });
}

std::vector<replica::Notice> Conversion::pass(std::vector<replica::Notice> notices) {
  if (!replay_ && !has_old(notices)) return notices;
  std::vector<replica::Notice> passed;
  for (replica::Notice& notice : notices) {
    const auto* entry = std::get_if<replica::Entry>(&notice);
    if (const auto* snapshot = std::get_if<replica::Snapshot>(&notice)) {
      replay_ = converter::is_old_snapshot(*snapshot->data) ? std::make_unique<converter::OldLedger>(*snapshot->data)
                                                            : nullptr;
      reached_ = {snapshot->index, snapshot->term};
      if (replay_) continue;
    } else if (replay_ && entry != nullptr && (entry->data->empty() || converter::is_old_entry(*entry->data))) {
      if (!entry->data->empty()) replay_->apply(*entry->data);
      reached_ = {entry->index, entry->term};
      continue;
    } else if (replay_ && (entry != nullptr || !std::get<replica::Role>(notice).quarantined)) {
      converted_ = reached_;
      converted_->data = std::make_shared<const std::string>(ledger::save_tables(std::move(*replay_).convert()));
      passed.emplace_back(*converted_);
      replay_.reset();
    }
    passed.push_back(std::move(notice));
  }
  return passed;
}

std::optional<replica::Snapshot> Conversion::take_converted() { return std::exchange(converted_, std::nullopt); }

}  // namespace hollowmere::server
