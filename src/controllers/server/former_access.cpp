#include "server/former_access.h"

#include <algorithm>
#include <iterator>

#include "base/codec.h"
#include "base/containment.h"
#include "base/log.h"
#include "ledger/suspension.h"
#include "net/credentials.h"
#include "replica/replaced_by.h"
#include "server/revocations.h"
#include "server/seeding.h"

namespace hollowmere::server {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDigestName = "access";

// Of one folder.
struct AccessDigest {
  std::uint64_t cluster = 0;
  controller::FormerAccess access;
  TAGS(cluster = 1, access = 3);
};

AccessDigest digest_of(const Salvage& found) {
  const ledger::Tables& tables = found.state.tables;
  controller::FormerAccess access{.revoked_keys = tables.access->revoked};
  for (const ledger::Token& token : tables.access->tokens) {
    if (found.damage.empty() && !is_suspended(token)) access.in_force.push_back(token.key());
  }
  std::ranges::sort(access.in_force);
  for (const ledger::HistoryEntry& entry : revocations_in(tables.history)) {
    if (entry.kind == ledger::HistoryEntry::token_revoked)
      access.revoked_tokens.push_back({entry.name, entry.stamp.wall_us});
  }
  return {found.state.cluster, std::move(access)};
}

// Whatever is the matter with a ledger that was set aside, it must not stop the one that has replaced it.
bool attempt(const fs::path& folder, absl::FunctionRef<void()> step) try {
  return !contain("reading a replaced ledger", step);
} catch (const std::exception& error) {
  log(Level::warning, "replaced_ledger_unreadable", {{"folder", folder.string()}, {"cause", error.what()}});
  return false;
}

AccessDigest read_folder(const fs::path& folder) {
  AccessDigest digest;
  const fs::path file = folder / kDigestName;
  if (fs::exists(file) && attempt(folder, [&] { digest = decode<AccessDigest>(net::read_whole(file)); })) return digest;
  attempt(folder, [&] {
    digest = digest_of(salvage(folder, Wanted::access));
    net::write_private(file, encode(digest));
  });
  return digest;
}

}  // namespace

controller::FormerAccess read_former_access(const fs::path& directory, std::uint64_t cluster, std::uint64_t epoch) {
  controller::FormerAccess all;
  attempt(directory, [&] {
    for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
      if (!entry.path().filename().string().starts_with("replaced-")) continue;
      AccessDigest digest = read_folder(entry.path());
      if (digest.cluster != cluster) continue;
      if (fs::exists(entry.path() / replica::replaced_by_name(epoch))) all.in_force = std::move(digest.access.in_force);
      std::ranges::move(digest.access.revoked_tokens, std::back_inserter(all.revoked_tokens));
      std::ranges::move(digest.access.revoked_keys, std::back_inserter(all.revoked_keys));
    }
  });
  return all;
}

}  // namespace hollowmere::server
