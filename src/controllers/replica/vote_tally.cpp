#include "replica/vote_tally.h"

#include <algorithm>

namespace hollowmere::replica {

void VoteTally::add(const Voter& voter) {
  if (std::ranges::find(voters_, voter.member, &Voter::member) == voters_.end()) voters_.push_back(voter);
}

bool VoteTally::won_by_majority() const {
  return std::ranges::count_if(voters_, [](const Voter& voter) { return !voter.recovery.quarantined; }) > members_ / 2;
}

bool VoteTally::won_cold_start() const {
  if (founder_) return voters_.size() > members_ / 2;
  const auto whole = std::ranges::count_if(voters_, [](const Voter& voter) { return !voter.recovery.damaged; });
  return voters_.size() == members_ && whole > members_ / 2;
}

}  // namespace hollowmere::replica
