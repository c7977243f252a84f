// The commands that begin a history: init and recover.

#include <fmt/core.h>
#include <boost/json/value_from.hpp>

#include "cli/command.h"
#include "cli/plant_advice.h"
#include "cli/terminal.h"
#include "format/document.h"
#include "format/plant_limits.h"
#include "format/read.h"
#include "server/seeding.h"

namespace hollowmere::cli {
namespace {

constexpr std::string_view kRisks = R"(
Recovering starts a new epoch from this directory alone, and lets a majority start it.
  - Whatever the missing controllers decided without this one is lost, though clients were told that it was saved.
  - Chains admitted then are stopped without notice, and chains retired then come back.
  - If the missing controllers are in fact running, two clusters will grant the same capacity.
Stop every controller, run this on each surviving directory, and choose the highest epoch, then term, then index.
Nothing was changed. To go on, add --accept-data-loss on that one directory only.
)";

server::Backup load_backup(const std::string& path) {
  return format::naming(path, [&] { return server::decode_backup(format::read_bytes(path)); });
}

int report(const Arguments& arguments, const server::Seeded& seeded, std::string_view next_step) {
  const std::string cluster = fmt::format("{:016x}", seeded.lineage.cluster);
  if (arguments.json()) {
    print_json({{"cluster", cluster},
                {"epoch", seeded.lineage.epoch},
                {"revision", seeded.revision},
                {"chains", seeded.chains}});
  } else {
    say("{} holds cluster {}, epoch {}, with {}.", arguments.text("--data-dir"), cluster, seeded.lineage.epoch,
        counted(seeded.chains, "chain"));
    print_line(next_step);
  }
  if (seeded.lacks_revocations) {
    fmt::print(
        stderr,
        "The directory had no whole ledger of this cluster. Unless most controllers have one, the named tokens stay "
        "suspended until `token confirm`, and you must revoke again the certificates that were revoked since the "
        "backup.\n");
  }
  return kOk;
}

PlantPtr runnable_plant(const std::string& path) {
  PlantPtr plant = format::load_plant(path);
  format::PlantLimits().check(*plant);
  return plant;
}

int init(const Arguments& arguments) {
  if (arguments.has("--plant") == arguments.has("--backup")) throw InputError("give either --plant or --backup");
  const std::string directory = arguments.text("--data-dir");
  const bool replace = arguments.has("--replace");
  const PlantPtr plant = arguments.has("--plant") ? runnable_plant(arguments.text("--plant")) : nullptr;
  const server::Seeded seeded =
      plant ? server::found_cluster(directory, plant, replace)
            : server::restore_cluster(directory, load_backup(arguments.text("--backup")), replace);
  if (plant && !arguments.json()) advise_on(*plant);
  // Only a restore makes the others give up their ledger: a new plant on one of them must not wipe a running cluster.
  const bool others_hold_data = replace && arguments.has("--plant");
  return report(arguments, seeded,
                others_hold_data
                    ? "This is a new cluster, which no controller joins while it has the old one's data. Stop the "
                      "others and empty their directories, then start every controller. To mend one controller of the "
                      "old cluster, empty this directory instead."
                    : "Now start every controller. Run init on no other: they copy from this one.");
}

int recover(const Arguments& arguments) {
  const std::string directory = arguments.text("--data-dir");
  server::Salvage found = server::salvage(directory);
  if (arguments.has("--accept-data-loss")) {
    return report(arguments, server::recover_cluster(directory, std::move(found)),
                  "Now start a majority of the controllers, this one among them.");
  }
  const ledger::Tables& tables = found.state.tables;
  if (arguments.json()) {
    print_json({{"epoch", tables.epoch},
                {"term", found.last_term},
                {"index", found.last_index},
                {"revision", tables.revision},
                {"damage", boost::json::value_from(found.damage)}});
  } else {
    say("{} ends at epoch {}, term {}, index {} (revision {}).", directory, tables.epoch, found.last_term,
        found.last_index, tables.revision);
    for (const std::string& damage : found.damage) say("It is damaged: {}", damage);
  }
  fmt::print(stderr, "{}", kRisks);
  return kRefused;
}

const Registration kInit({
    .group = "Real machines",
    .name = "init",
    .summary = "Create a cluster from a plant, or restore one from a backup, in one controller's directory",
    .options = {{"--data-dir", "The directory of one stopped controller", Option::required},
                {"--plant", "The plant of a new cluster"},
                {"--backup", "A file from GET /v1/backup"},
                {"--replace", "Set aside the data that the directory holds", Option::flag}},
    .run = init,
});

const Registration kRecover({
    .group = "Real machines",
    .name = "recover",
    .summary = "Let a stopped cluster start although a controller is gone for good. This can lose decisions",
    .options = {{"--data-dir", "The directory of one stopped controller", Option::required},
                {"--accept-data-loss", "Do it; without this it only shows the directory and the risks", Option::flag}},
    .run = recover,
});

}  // namespace
}  // namespace hollowmere::cli
