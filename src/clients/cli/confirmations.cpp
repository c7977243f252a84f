#include "cli/confirmations.h"

#include <algorithm>
#include <set>

#include "cli/terminal.h"
#include "client/calls.h"

namespace hollowmere::cli {
namespace {

namespace json = boost::json;

Unconfirmed sorted_by_health(client::Client& client, const json::array& names) {
  Unconfirmed sources;
  if (names.empty()) return sources;
  std::set<std::string> left;
  for (const json::value& name : names) left.emplace(name.as_string());
  const json::value cluster = client::get(client, "/v1/cluster");
  for (const json::value& part : client::list_of(cluster, "parts")) {
    const std::string node = client::text_of(part, "node");
    if (client::text_of(part, "condition") == "failed" && left.erase(node) > 0) sources.failed.emplace_back(node);
  }
  sources.awaited = json::array(left.begin(), left.end());
  return sources;
}

}  // namespace

void pause_between_looks(client::Client& client, Micros began_us) {
  client.loop().run_for(std::clamp((monotonic_now() - began_us) / 4, 5 * kMillisecond, 250 * kMillisecond));
}

Unconfirmed await_confirmations(client::Client& client, Micros end_us,
                                absl::FunctionRef<json::array()> unconfirmed_now) {
  Meter meter;
  for (const Micros began_us = monotonic_now();; pause_between_looks(client, began_us)) {
    Unconfirmed sources = sorted_by_health(client, unconfirmed_now());
    if (sources.awaited.empty() || monotonic_now() >= end_us) return sources;
    meter.show(fmt::format("Waiting for {} to confirm", some_of(sources.awaited)));
  }
}

void print_unconfirmed(const Unconfirmed& sources) {
  if (!sources.awaited.empty()) {
    remark(
        fmt::format("Not confirmed by {}. The decision stands, but a source keeps to its last order until it hears of "
                    "the next. `hollowmere status` names it until then.",
                    some_of(sources.awaited)));
  }
  if (!sources.failed.empty()) {
    remark(fmt::format("Not confirmed by {}, which failed. A source gets its new order when it is back.",
                       some_of(sources.failed)));
  }
}

}  // namespace hollowmere::cli
