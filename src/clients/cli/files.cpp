#include "cli/files.h"

#include <map>

#include "cli/terminal.h"
#include "format/node_labels.h"
#include "format/read.h"
#include "format/text.h"

namespace hollowmere::cli {

PlantPtr load_plant_file(const std::string& path) {
  std::vector<std::string> remarks;
  PlantPtr plant = format::load_plant(path, &remarks);
  for (const std::string& line : remarks) remark(line);
  return plant;
}

client::Changes load_chain_files(const Arguments& arguments, const Plant& plant) {
  client::Changes changes = client::load_changes(arguments.list("--file"), plant);
  std::map<std::string, std::string> first_users;
  for (const client::Change& change : changes.list) {
    if (!change.spec) continue;
    for (std::string& label : format::unused_labels(*change.spec, plant))
      first_users.try_emplace(std::move(label), change.id);
  }
  for (const auto& [label, id] : first_users)
    remark(
        fmt::format("Warning: no edge node has the label {}, which wcet_us_on of {} names.", format::quote(label), id));
  return changes;
}

}  // namespace hollowmere::cli
