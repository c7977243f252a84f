#pragma once

// Clients that each send their next request as soon as the last is answered.

#include <boost/json/object.hpp>

#include "client/client.h"
#include "model/chain.h"

namespace hollowmere::lab {

struct ClosedLoop {
  std::size_t clients = 1;
  std::size_t threads = 1;
  Micros duration_us = 5 * kSecond;
  bool wait_running = false;
  std::uint64_t seed = 1;
  std::string prefix = "load";  // of the ids that it adds
};

// Sends equal parts of retirements, additions and moves, so that the plant stays as full as it is. New specs are drawn
// from those of `held`, which keeps the traffic as uneven as it was. `held` becomes the chains that are held
// afterwards. Gives the counts, `per_second`, and `admitted_ms` and `decided_ms` as summaries.
boost::json::object run_closed_loop(const client::Settings& settings, const Plant& plant, std::vector<SpecPtr>& held,
                                    const ClosedLoop& load);

}  // namespace hollowmere::lab
