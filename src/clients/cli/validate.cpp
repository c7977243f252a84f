#include "cli/command.h"
#include "cli/files.h"
#include "cli/plant_advice.h"
#include "cli/terminal.h"
#include "format/plant_limits.h"
#include "format/write.h"

namespace hollowmere::cli {
namespace {

int validate(const Arguments& arguments) {
  const PlantPtr plant = load_plant_file(arguments.text("PLANT"));
  format::PlantLimits().check(*plant);
  const client::Changes changes = load_chain_files(arguments, *plant);
  if (arguments.json()) {
    std::string text;
    format::write_layout(text, plant->layout());
    print_bytes(text + '\n');
    return kOk;
  }
  say("The plant is valid: {} and {}; {} of {} in the hyperperiod.", counted(plant->nodes().size(), "node"),
      counted(plant->links().size(), "link"), counted(plant->timing().slots(), "slot"),
      duration_text(plant->timing().slot_us));
  if (arguments.has("--file") || arguments.has("CHAINS"))
    say("So are the chain files: {}. `schedule` says what fits.", counted(changes.list.size(), "chain"));
  advise_on(*plant, specs_in(changes));
  return kOk;
}

const Registration kValidate({
    "Offline",
    "validate",
    "List the mistakes in a plant and in chain files; -o json prints the plant as one JSON document",
    {{"PLANT", "The plant's file", Option::required},
     {"CHAINS", "Chain files, as for `apply`", Option::list},
     {"-f,--file", "The same", Option::list}},
    validate,
});

}  // namespace
}  // namespace hollowmere::cli
