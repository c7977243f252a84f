#include "api/sharers.h"

#include <algorithm>

#include "api/parts.h"
#include "model/seats.h"

namespace hollowmere::api {
namespace {

// In one hyperperiod.
std::vector<std::int32_t> starts_of(const TakenSeat& taken, std::int32_t slots) {
  std::vector<std::int32_t> starts;
  for (std::int32_t shift = 0; shift < slots; shift += taken.period) starts.push_back((taken.first + shift) % slots);
  return starts;
}

bool is_alike(const TakenSeat& a, const TakenSeat& b) {
  return a.node == b.node && a.seat->program == b.seat->program && a.seat->lengths == b.seat->lengths;
}

// The frames that it brings while nothing has failed.
std::vector<TakenSeat> granted_seats(const Chain& chain, std::int32_t slot_us) {
  std::vector<const Grant*> grants;
  for (const Holding& holding : chain.grants) {
    if (!holding.grant->is_fallback() && !holding.grant->seats.empty()) grants.push_back(holding.grant.get());
  }
  return grants.empty() ? std::vector<TakenSeat>() : seats_taken_by(grants, slot_us);
}

}  // namespace

// With other periods in it, a batch differs from instance to instance. The fullest counts.
Sharers::Sharers(const ledger::Tables& tables, const Chain& chain) {
  struct Own {
    TakenSeat taken;
    std::map<std::int32_t, std::int32_t> others;  // their frames, for each of its starts
  };
  const Timing& timing = tables.plant->timing();
  std::vector<Own> own;
  for (const Holding& holding : chain.grants) {
    const Grant* grant = holding.grant.get();
    for (const TakenSeat& taken : seats_taken_by({&grant, 1}, timing.slot_us)) {
      by_seat_.try_emplace(taken.seat);
      Own& one = own.emplace_back(Own{taken});
      for (const std::int32_t start : starts_of(taken, timing.slots())) one.others[start] = 0;
    }
  }
  if (own.empty()) return;
  for_each_chain(tables, [&](const Chain& other) {
    const bool is_own = other.id() == chain.id();
    for (const TakenSeat& taken : granted_seats(other, timing.slot_us)) {
      for (Own& one : own) {
        if (!is_alike(one.taken, taken) || (is_own && taken.stage == one.taken.stage)) continue;
        Company& company = by_seat_[one.taken.seat];
        for (const std::int32_t start : starts_of(taken, timing.slots())) {
          if (!one.others.contains(start)) continue;
          company.frames = std::max(company.frames, 1 + ++one.others[start]);
          if (!is_own) company.others.insert(other.id());
        }
      }
    }
  });
}

void Sharers::add_batch(Object& out, const Grant& grant, HopIndex hop) const {
  const auto seat = std::ranges::find(grant.seats, hop, &Seat::hop);
  const auto found = seat != grant.seats.end() ? by_seat_.find(&*seat) : by_seat_.end();
  if (found == by_seat_.end()) return;
  Object(out.key("batch"))
      .add("seats", seat->lengths.size())
      .add("frames", found->second.frames)
      .list("others", found->second.others);
}

}  // namespace hollowmere::api
