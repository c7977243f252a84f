#include "dispatch/agenda.h"

namespace hollowmere::carrier {
namespace {

// The tasks of one instant take less, and must keep their order so that batch mates meet.
constexpr Micros kFarBehindAfter = kMillisecond;

GrantId grant_of(const CallSource& task) { return task.grant; }
GrantId grant_of(const Arrive& task) { return task.message.label.frame.grant; }
GrantId grant_of(const GiveUp& task) { return task.label.frame.grant; }
GrantId grant_of(const protocol::Vacated& /*task*/) { return 0; }
template <class Kind>
GrantId grant_of(const Kind& task) {
  if constexpr (requires { task.held; }) {
    return task.held.frame.grant;
  } else {
    return task.frame.grant;
  }
}

GrantId grant_in(const Task& task) {
  return std::visit([](const auto& held) { return grant_of(held); }, task);
}

}  // namespace

Agenda::Entry Agenda::take_earliest() {
  std::ranges::pop_heap(heap_, kIsLater);
  Entry entry = std::move(heap_.back());
  heap_.pop_back();
  if (!heap_.empty()) prefetch(heap_.front().task.get());
  return entry;
}

std::unique_ptr<Task> Agenda::take_next() {
  busy_since_ = std::min(busy_since_, now_.local);
  if (overdue_.empty() && busy_for_us() < kFarBehindAfter) return take_earliest().task;
  while (!heap_.empty() && heap_.front().at_us <= now_.plant) {
    // A task without a grant says that all before it have been done.
    const Flow* flow = table_.flows.find(grant_in(*heap_.front().task));
    const Shedder::Rank rank =
        flow != nullptr ? shedder_.rank_of(flow->grant().chain, flow->holding.spec->priority) : INT64_MIN;
    overdue_[rank].push_back(take_earliest());
  }
  std::deque<Entry>& first = overdue_.begin()->second;
  std::unique_ptr<Task> task = std::move(first.front().task);
  first.pop_front();
  review_overdue();
  return task;
}

void Agenda::review_overdue() {
  std::erase_if(overdue_, [](const auto& one) { return one.second.empty(); });
  overdue_us_ = kNever;
  for (const auto& [rank, entries] : overdue_) overdue_us_ = std::min(overdue_us_, entries.front().at_us);
}

std::optional<Shedder::Rank> Agenda::starving(Micros for_us) const {
  const auto found =
      std::ranges::find_if(overdue_, [&](const auto& one) { return one.second.front().at_us < now_.plant - for_us; });
  return found == overdue_.end() ? std::nullopt : std::optional(found->first);
}

void Agenda::cancel_departures(GrantId grant) {
  const auto departs = [grant](const Entry& entry) {
    const Task& task = *entry.task;
    return (std::holds_alternative<Depart>(task) || std::holds_alternative<SendMore>(task)) && grant_in(task) == grant;
  };
  std::erase_if(heap_, departs);
  std::ranges::make_heap(heap_, kIsLater);
  for (auto& [rank, entries] : overdue_) std::erase_if(entries, departs);
  review_overdue();
}

void Agenda::clear() {
  heap_.clear();
  overdue_.clear();
  review_overdue();
}

}  // namespace hollowmere::carrier
