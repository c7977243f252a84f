#pragma once

#include <absl/container/flat_hash_set.h>
#include <map>
#include <string>
#include <vector>

#include "admission/write.h"
#include "ledger/ledger.h"

namespace hollowmere::admission {

// Makes the leader's own requests, which take back the changeovers whose trials have failed (ledger/way_back.h).
class Undoer {
 public:
  // Above those of all clients' requests.
  static constexpr RequestId kFirstId = RequestId{1} << 63;

  // The requests to make now. Each must be answered.
  [[nodiscard]] std::vector<std::pair<RequestId, Write>> tend(const ledger::Ledger& ledger, Micros now);
  void on_answer(RequestId id, const Answer& answer, Micros now);

 private:
  struct Attempts {
    RequestId open = 0;
    std::vector<std::string> ids;  // of its steps
    Micros next_at = 0;
    RefusalPtr refusal;  // of the last
    std::string refused_id;
    Micros refused_since = kNever;                  // with none of its chains' grants draining
    absl::flat_hash_set<std::string> interrupted;   // they have found no room beside their present grants
    bool interrupts_all = false;                    // other chains are then moved too
    absl::flat_hash_set<std::string> only_waiting;  // the spec that had their frames has no place
  };

  static ledger::Command next_command(const ledger::Ledger& ledger, const ledger::WayBack& way, Attempts& attempts,
                                      Micros now);
  // False if it is time to give up.
  static bool try_harder(const ledger::Ledger& ledger, const ledger::WayBack& way, Attempts& attempts, Micros now);

  std::map<Revision, Attempts> attempts_;
  RequestId next_id_ = kFirstId;
};

}  // namespace hollowmere::admission
