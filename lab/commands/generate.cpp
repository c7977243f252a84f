#include "workload/generate.h"

#include "base/error.h"
#include "cli/command.h"
#include "cli/terminal.h"

namespace hollowmere::cli {
namespace {

workload::Recipe recipe_of(const Arguments& arguments) {
  const workload::Topology& topology = workload::topology_named(arguments.text("--topology"));
  workload::Recipe recipe{.topology = arguments.text("--topology"),
                          .storm = arguments.has("--storm"),
                          .passive = arguments.has("--passive"),
                          .hosted = arguments.has("--hosted"),
                          .attached = arguments.has("--attached")};
  recipe.seed = arguments.integer("--seed", 0, INT64_MAX);
  recipe.edge_nodes = arguments.has("--edge-nodes")
                          ? static_cast<int>(arguments.integer("--edge-nodes", 1, workload::kMaxEdgeNodes))
                          : topology.usual_edge_nodes;
  recipe.chains = arguments.has("--chains")
                      ? static_cast<int>(arguments.integer("--chains", 0, workload::kMaxGeneratedEvents))
                      : topology.chains_for(recipe.edge_nodes);
  recipe.programs = static_cast<int>(arguments.integer("--programs", 0, workload::kMaxPrograms));
  recipe.seconds = arguments.number("--seconds", 0, 1e6);
  if (arguments.has("--changes-per-second"))
    recipe.changes_per_second = arguments.number("--changes-per-second", 0, 1e6);
  return recipe;
}

int generate(const Arguments& arguments) {
  const std::string folder = arguments.text("DIR");
  if (folder.empty()) throw InputError("DIR is empty; use . for the current folder");
  const workload::Recipe recipe = recipe_of(arguments);
  const workload::Workload made = workload::generate(recipe);
  workload::save(made, folder);
  const std::size_t nodes = made.plant->nodes().size();
  const std::size_t links = made.plant->links().size();
  if (arguments.json()) {
    print_json({{"nodes", nodes},
                {"edge_nodes", recipe.edge_nodes},
                {"links", links},
                {"chains", recipe.chains},
                {"events", made.scenario.size()}});
    return kOk;
  }
  say("{}/plant.json: {} with {} nodes ({} edge nodes) and {} links", folder,
      workload::topology_named(recipe.topology).noun, nodes, recipe.edge_nodes, links);
  say("{}/scenario.jsonl: {} chains, then {} events in {:g} s", folder, recipe.chains,
      made.scenario.size() - recipe.chains, recipe.seconds);
  return kOk;
}

const Registration kGenerate({
    "Offline",
    "generate",
    "Write a plant and a scenario from a seed",
    {{"DIR", "The folder for plant.json and scenario.jsonl", Option::required},
     {"--topology", "tree, ring or line; for large pictures beside control loops, campus, halls or conveyors",
      Option::optional, "tree"},
     {"--edge-nodes",
      "The rest of the plant grows with it: 400 is the steelworks, 10000 the site [default: 400; halls 112; conveyors "
      "40]"},
     {"--chains", "The initial load [default: 7.5 for each edge node; campus 15; halls 13; conveyors 35]"},
     {"--seconds", "How long the changeover lasts", Option::optional, "60"},
     {"--changes-per-second", "Adds, moves and retirements [default: 500 a minute]"},
     {"--programs", "Let the chains share so many programs that run in batches", Option::optional, "0"},
     {"--storm", "Add silent failures: a node, 8 nodes and the leader, a switch, a whole area", Option::flag},
     {"--passive", "Make the switches ordinary ones, which run no agent", Option::flag},
     {"--hosted", "As --passive, and give each device three hosts, a tree and a class as `assign` does", Option::flag},
     {"--attached", "Let the chains carry real frames", Option::flag},
     {"--seed", "The same seed gives the same files", Option::optional, "1"}},
    generate,
});

}  // namespace
}  // namespace hollowmere::cli
