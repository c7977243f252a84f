#include "api/routes.h"

namespace hollowmere::api {
namespace {

std::vector<Route> with_messages(std::vector<Route> routes) {
  for (Route& route : routes) {
    if (route.changes()) route.parameters.emplace_back("message");
  }
  return routes;
}

// For a call that answers from what this controller knows, once that has all that was decided before the call.
template <void (*Handle)(Call&)>
void current(Call& call) {
  call.ask(controller::ReadRevision{}, [](Call& call, controller::Reply& /*reply*/) { Handle(call); });
}

// For a call that needs no quorum. A named token does, since this controller may not have heard of its revocation.
template <void (*Handle)(Call&)>
void local(Call& call) {
  call.caller.known_to ? current<Handle>(call) : Handle(call);
}

}  // namespace

std::span<const Route> routes() {
  constexpr std::size_t kSmall = 1 << 20;
  constexpr std::size_t kLarge = 64 << 20;
  using enum Access;
  using enum Weight;
  // clang-format off
  static const std::vector<Route> kRoutes = with_messages({
      {"PUT",    "/v1/chains/{id}",         put_chain,        full,   light, {"wait", "dry_run", "interrupt", "make_room"}, kSmall},
      {"DELETE", "/v1/chains/{id}",         delete_chain,     full,   light, {"dry_run"}},
      {"GET",    "/v1/chains/{id}",         get_chain,        read,   light, {"committed"}},
      {"GET",    "/v1/chains",              list_chains,      read,   heavy,
       {"state", "node", "link", "zone", "source", "sink", "prefix", "contains", "labels", "problem", "limit", "page"}},
      {"POST",   "/v1/changeovers",         post_changeover,  full,   light, {"wait", "dry_run", "make_room"}, kLarge, true},
      {"GET",    "/v1/changeovers",         list_changeovers, read,   heavy},
      {"DELETE", "/v1/changeovers/{at}",    cancel_changeover, full,  heavy, {"id"}},
      {"GET",    "/v1/changes",             list_changes,     read,   heavy, {"limit"}},
      {"GET",    "/v1/changes/{id}",        get_change,       read,   heavy},
      {"DELETE", "/v1/changes/{id}",        cancel_change,    full,   heavy},
      {"POST",   "/v1/changes/{id}/commit", commit_change,    full,   heavy},
      {"POST",   "/v1/rebalance",           post_rebalance,   full,   search, {"dry_run"}, 0, true},
      {"GET",    "/v1/ledger",              get_ledger,       read,   heavy},
      {"GET",    "/v1/events",              get_events,       read,   light, {"after"}},
      {"GET",    "/v1/delivery",            get_delivery,     read,   heavy},
      {"GET",    "/v1/timings",             current<get_timings>, read,   heavy},
      {"GET",    "/v1/cluster",             local<get_cluster>, read,   heavy},
      {"GET",    "/v1/chains/{id}/explain", explain_chain,    read,   heavy},
      {"GET",    "/v1/chains/{id}/misses",  list_misses,      read,   heavy, {"since", "until", "instance", "limit"}},
      {"GET",    "/v1/maintenance",         get_maintenance,  read,   search, {"node", "link"}, 0, true},
      {"POST",   "/v1/maintenance",         post_maintenance, full,   huge,  {}, kSmall, true},
      {"POST",   "/v1/what-if",             post_what_if,     read,   search, {}, kLarge, true},
      {"POST",   "/v1/what-if/all",         post_sweep,       read,   search, {}, kLarge, true},
      {"POST",   "/v1/what-if/capacity",    post_capacity,    read,   search, {}, kLarge, true},
      {"POST",   "/v1/what-if/plant",       post_other_plant, read,   search, {}, kLarge, true},
      {"GET",    "/v1/plant",               get_plant,        read,   heavy, {"removed"}},
      {"PUT",    "/v1/plant",               put_plant,        full,   huge,  {"dry_run", "make_room", "interrupt"}, kLarge, true},
      {"GET",    "/v1/backup",              get_backup,       full,   huge},
      {"GET",    "/v1/nodes/{id}",          get_node,         read,   heavy, {"id"}},
      {"GET",    "/v1/links/{id}",          get_link,         read,   heavy, {"id"}},
      {"GET",    "/v1/parts",               list_parts,       read,   heavy, {"zone", "contains"}},
      {"GET",    "/v1/zones",               get_zones,        read,   heavy},
      {"GET",    "/v1/activity",            local<get_activity>, read,   heavy, {"limit", "failover"}},
      {"GET",    "/v1/history",             get_history,      read,   huge,  {"since", "until", "chain", "limit"}},
      {"GET",    "/v1/tokens",              list_tokens,      admin,  heavy},
      {"PUT",    "/v1/tokens/{id}",         put_token,        admin,  light, {}, kSmall},
      {"DELETE", "/v1/tokens/{id}",         delete_token,     admin,  light},
      {"POST",   "/v1/tokens/{id}/confirm", confirm_token,    admin,  light},
      {"GET",    "/v1/certificates",        list_certificates, read,  heavy},
      {"POST",   "/v1/certificates/revoked", post_revocation, admin,  light, {}, kSmall},
      {"GET",    "/v1/openapi.json",        get_openapi,      read,   light},
      {"GET",    "/metrics",                local<get_metrics>, read,   heavy},
      // The page's files hold no data, and a browser cannot send a token for them.
      {"GET",    "/",                       get_asset,        anyone, light},
      {"GET",    "/page/{file}",            get_asset,        anyone, light},
      {"GET",    "/healthz",                get_health,       anyone, light, {"ready", "serving"}},
  });
  // clang-format on
  return kRoutes;
}

}  // namespace hollowmere::api
