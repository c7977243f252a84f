#pragma once

#include <map>
#include <set>
#include <string_view>

#include "api/json.h"
#include "ledger/tables.h"

namespace hollowmere::api {

// Who is seated together with one chain's hops. The tables and the chain must outlive this.
class Sharers {
 public:
  Sharers(const ledger::Tables& tables, const Chain& chain);

  // The member "batch", if that hop of one of the chain's grants or fallbacks has a seat.
  void add_batch(Object& out, const Grant& grant, HopIndex hop) const;

 private:
  struct Company {
    std::int32_t frames = 1;
    std::set<std::string_view> others;
  };

  std::map<const Seat*, Company> by_seat_;
};

}  // namespace hollowmere::api
