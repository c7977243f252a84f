#pragma once

// A source that is out of reach keeps to its last order. So a cancel or a retire is done only once it is confirmed.

#include <absl/functional/function_ref.h>
#include <boost/json/array.hpp>

#include "client/client.h"

namespace hollowmere::cli {

struct Unconfirmed {
  boost::json::array awaited;  // sources that may still confirm
  boost::json::array failed;   // sources that have failed, for which nothing waits

  [[nodiscard]] bool empty() const { return awaited.empty() && failed.empty(); }
};

// Asks `unconfirmed_now` for the sources' names until only failed ones are left, or until `end_us` on the host's clock.
Unconfirmed await_confirmations(client::Client& client, Micros end_us,
                                absl::FunctionRef<boost::json::array()> unconfirmed_now);
// Says what it means that they have not confirmed.
void print_unconfirmed(const Unconfirmed& sources);

// Between two looks at what a command has waited for since `began_us`. The longer it has waited, the longer this is.
void pause_between_looks(client::Client& client, Micros began_us);

}  // namespace hollowmere::cli
