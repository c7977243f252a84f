#pragma once

#include <cstdint>
#include <vector>

#include "replica/wire.h"

namespace hollowmere::replica {

// The votes for one request, weighed by the rules of quarantine. A quarantined member may have forgotten entries that
// it confirmed, so its vote says nothing about them. There are two ways to win:
//  - a majority of members that are not quarantined, as in plain Raft;
//  - a cold start: every member. The winner then has the best log of all, which holds each confirmed entry as long as
//    one of the majority that stored it still does. So it fails if a majority is known to have lost data.
class VoteTally {
 public:
  struct Voter {
    Member member = 0;
    Boot boot = 0;
    RecoveryStatus recovery;
  };

  // A founder's log is the only one of its epoch, so any majority will do for its cold start.
  VoteTally(const VoteRequest& request, std::uint32_t members, bool founder)
      : request_(request), members_(members), founder_(founder) {}

  [[nodiscard]] const VoteRequest& request() const { return request_; }
  [[nodiscard]] const std::vector<Voter>& voters() const { return voters_; }

  // The candidate adds itself too.
  void add(const Voter& voter);
  [[nodiscard]] bool won_by_majority() const;
  [[nodiscard]] bool won_cold_start() const;

 private:
  VoteRequest request_;
  std::uint32_t members_;
  bool founder_;
  std::vector<Voter> voters_;
};

}  // namespace hollowmere::replica
