#pragma once

// Every call that the server answers. web/openapi.json describes the same ones, and a test compares the two.

#include <cstddef>
#include <span>
#include <string_view>
#include <vector>

#include "api/call.h"
#include "api/gate.h"

namespace hollowmere::api {

// Where a call runs, so that none waits behind a much longer one.
enum class Weight : std::uint8_t {
  light,   // on its connection's thread, unless its body is large
  heavy,   // its work grows with the plant: on the pool
  huge,    // it reads the whole ledger or plant: on threads that give way to all others
  search,  // it also plans, so it has no bound in time: on such threads of its own
};

struct Route {
  std::string_view method;
  std::string_view path;
  void (*handle)(Call&);
  Access access = Access::read;
  Weight weight = Weight::light;
  std::vector<std::string_view> parameters;
  std::size_t body_limit = 0;
  bool reports_progress = false;

  // Unless it is a dry run. Such a route also takes the parameter "message".
  [[nodiscard]] bool changes() const { return method != "GET" && access >= Access::full; }
};

std::span<const Route> routes();

// chains.cpp
void get_chain(Call& call);
void put_chain(Call& call);
void delete_chain(Call& call);
void get_delivery(Call& call);
void get_timings(Call& call);
// changeover.cpp
void post_changeover(Call& call);
// changes.cpp
void list_changes(Call& call);
void get_change(Call& call);
void cancel_change(Call& call);
void commit_change(Call& call);
// timed.cpp
void list_changeovers(Call& call);
void cancel_changeover(Call& call);
void post_rebalance(Call& call);
// lists.cpp
void list_chains(Call& call);
void get_ledger(Call& call);
// feed.cpp
void get_events(Call& call);
// cluster.cpp
void get_health(Call& call);
void get_cluster(Call& call);
// explain.cpp
void explain_chain(Call& call);
// miss_list.cpp
void list_misses(Call& call);
// maintenance.cpp
void get_maintenance(Call& call);
void post_maintenance(Call& call);
// forecasts.cpp
void post_what_if(Call& call);
void post_sweep(Call& call);
void post_capacity(Call& call);
void post_other_plant(Call& call);
// plant.cpp
void get_plant(Call& call);
void put_plant(Call& call);
void get_backup(Call& call);
// loads.cpp
void get_node(Call& call);
void get_link(Call& call);
void list_parts(Call& call);
void get_zones(Call& call);
// activity.cpp
void get_activity(Call& call);
// history.cpp
void get_history(Call& call);
// access.cpp
void list_tokens(Call& call);
void put_token(Call& call);
void confirm_token(Call& call);
void delete_token(Call& call);
void list_certificates(Call& call);
void post_revocation(Call& call);
// metrics.cpp
void get_metrics(Call& call);
// assets.cpp
void get_asset(Call& call);
void get_openapi(Call& call);

}  // namespace hollowmere::api
