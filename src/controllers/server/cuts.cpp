#include "server/cuts.h"

#include <fmt/core.h>

#include "base/error.h"

namespace hollowmere::server {

void Cuts::obey(std::string_view line) {
  if (line == "restore") {
    to_ = from_ = 0;
    agents_ = false;
    return;
  }
  const bool peers = line == "cut" || line == "cut peers";
  bool known = peers;
  if (line == "cut" || line == "cut agents") known = agents_ = true;
  for (replica::Member peer = 0; peer < members_; ++peer) {
    const auto names = [&](std::string_view way) { return line == fmt::format("cut {} {}", way, peer); };
    if (peers || names("peer") || names("to")) to_ |= 1U << peer;
    if (peers || names("peer") || names("from")) from_ |= 1U << peer;
    known = known || names("peer") || names("to") || names("from");
  }
  if (!known) {
    throw InputError(
        fmt::format("say restore, or cut [peers | agents | peer N | to N | from N] with N below {}", members_));
  }
}

}  // namespace hollowmere::server
