#include "commissioning/assign.h"

#include "base/error.h"
#include "cli/command.h"
#include "cli/files.h"
#include "cli/terminal.h"
#include "commissioning/further_trees.h"
#include "format/document.h"
#include "format/limits.h"
#include "format/plant_limits.h"
#include "format/read.h"
#include "format/write.h"

namespace hollowmere::cli {
namespace {

std::vector<SpecPtr> load_chains(const std::vector<std::string>& paths, const Plant& plant) {
  std::vector<SpecPtr> chains;
  for (const Input& input : load_inputs(paths, plant)) {
    const auto* scenario = std::get_if<std::vector<Event>>(&input);
    std::ranges::copy(
        scenario != nullptr ? commissioning::chains_of(*scenario) : specs_in(std::get<client::Changes>(input)),
        std::back_inserter(chains));
  }
  return chains;
}

// A host can make a plant or a chain invalid, as when a stage with state may run only on its sink's host.
void check_result(const std::string& text, const std::vector<SpecPtr>& chains, const std::string& out) {
  format::naming(out + " is not written, since it would have a mistake", [&] {
    const Plant plant(format::read_layout(format::parse_json(text)));
    format::PlantLimits().check(plant);
    for (const SpecPtr& chain : chains) {
      std::string spec;
      format::write_spec(spec, *chain, plant);
      format::naming(chain->id, [&] { return format::read_spec(format::parse_json(spec), plant); });
    }
  });
}

void print_for_a_person(const commissioning::Assignment& made, const boost::json::array& short_of_hosts,
                        const std::string& out, bool has_asked) {
  say("{}: gave hosts to {}, a tree to {} and a class to {}, of which {} small.", out,
      counted(made.given_hosts, "device"), made.given_trees, made.given_classes, made.given_small);
  if (made.given_trees > 0 && made.fullest_trunk_before > 0) {
    say("These chains will book about {:.0f}% of the fullest trunk, and would book {:.0f}% without those trees. "
        "`schedule` says what fits.",
        100 * made.fullest_trunk_after, 100 * made.fullest_trunk_before);
  }
  if (made.moved_with_address > 0) {
    say("Each tree has its own subnet, so move the addresses of {} into those of their trees.",
        counted(made.moved_with_address, "device"));
  }
  if (made.added_trees > 0)
    say("It added {}, which all switches and hosts must get.", counted(made.added_trees, "tree"));
  if (made.forks_without_tree > 0) {
    say("{} {}", commissioning::describe_forks(made.forks_without_tree),
        has_asked ? "There is no room for more trees." : "--more-trees adds such trees.");
  }
  if (!short_of_hosts.empty())
    say("These have fewer hosts, since they reach no more edge nodes or keep a state: {}.", some_of(short_of_hosts));
  if (made.given_trees > 0 && !made.layout.packets.has_small_class())
    say("The plant has one class. If its switches have four queues, state small_dscp and small_pcp, and run this "
        "again.");
}

int assign(const Arguments& arguments) {
  const std::string out = arguments.text("--out");
  if (out.empty()) throw InputError("--out is empty");
  const int hosts = arguments.has("--hosts") ? static_cast<int>(arguments.integer("--hosts", 1, format::kMaxHosts)) : 0;
  const PlantPtr plant = load_plant_file(arguments.text("PLANT"));
  format::PlantLimits().check(*plant);
  if (!arguments.has("CHAINS")) throw InputError("name chain files or a scenario after the plant");
  const std::vector<SpecPtr> chains = load_chains(arguments.list("CHAINS"), *plant);
  const commissioning::Assignment made = commissioning::assign(*plant, chains, {hosts, arguments.has("--more-trees")});
  std::string text;
  format::write_layout(text, made.layout);
  check_result(text, chains, out);
  format::save_text(out, text + '\n');

  boost::json::array short_of_hosts;
  for (const NodeIndex device : made.short_of_hosts) short_of_hosts.emplace_back(plant->nodes()[device].id);
  if (!arguments.json()) {
    print_for_a_person(made, short_of_hosts, out, arguments.has("--more-trees"));
    return kOk;
  }
  print_json({{"given_hosts", made.given_hosts},
              {"given_trees", made.given_trees},
              {"given_classes", made.given_classes},
              {"given_small", made.given_small},
              {"added_trees", made.added_trees},
              {"cells_with_one_way", made.forks_without_tree},
              {"short_of_hosts", short_of_hosts},
              {"fullest_trunk", {{"before", made.fullest_trunk_before}, {"after", made.fullest_trunk_after}}}});
  return kOk;
}

const Registration kAssign({
    "Offline",
    "assign",
    "Write a plant again, with a tree and a class for each hosted device that states none",
    {{"PLANT", "The plant's file", Option::required},
     {"CHAINS", "The chains that are to run: chain files as for `apply`, or scenarios", Option::list},
     {"--out", "The file to write, as JSON", Option::required},
     {"--hosts", "Also give so many hosts to each device on a passive switch that names none"},
     {"--more-trees", "Also add trees in which a cell has both its uplinks, so that its devices outlast either",
      Option::flag}},
    assign,
});

}  // namespace
}  // namespace hollowmere::cli
