#include "cli/files.h"

#include <algorithm>
#include <filesystem>
#include <map>

#include "cli/terminal.h"
#include "format/document.h"
#include "format/lines.h"
#include "format/mistakes.h"
#include "format/node_labels.h"
#include "format/read.h"
#include "format/text.h"

namespace hollowmere::cli {
namespace {

// Only a scenario tells the time. Standard input can be read once, so this goes by the text.
bool is_scenario(std::string_view text, std::string_view path) {
  const auto has_a_time = [](const boost::json::value& item) {
    return item.is_object() && item.get_object().contains("at_ms");
  };
  if (text.find("at_ms") == std::string_view::npos) return format::trimmed(text).empty();
  if (format::has_yaml_name(path) || format::trimmed(text).starts_with('[')) {
    const boost::json::value list = format::parse_document(text, path);
    return list.is_array() && std::ranges::any_of(list.get_array(), has_a_time);
  }
  for (format::Lines lines(text); const auto line = lines.next();) {
    if (has_a_time(format::parse_reply(*line))) return true;
  }
  return false;
}

Input load_input(const std::string& path, const Plant& plant) {
  std::error_code unreadable;  // which reading it as a file will report
  if (std::filesystem::is_directory(path, unreadable)) return client::load_changes({&path, 1}, plant);
  return format::naming(path, [&]() -> Input {
    const std::string text = format::read_text(path);
    if (is_scenario(text, path)) return format::parse_scenario(text, plant, path);
    client::Changes changes;
    client::parse_changes(text, path, plant, changes);
    return changes;
  });
}

}  // namespace

PlantPtr load_plant_file(const std::string& path) {
  std::vector<std::string> remarks;
  PlantPtr plant = format::load_plant(path, &remarks);
  for (const std::string& line : remarks) remark(line);
  return plant;
}

client::Changes load_chain_files(const Arguments& arguments, const Plant& plant) {
  std::vector<std::string> paths = arguments.list("--file");
  if (arguments.takes("CHAINS")) std::ranges::copy(arguments.list("CHAINS"), std::back_inserter(paths));
  client::Changes changes = client::load_changes(paths, plant);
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

std::vector<Input> load_inputs(const std::vector<std::string>& paths, const Plant& plant) {
  std::vector<Input> inputs;
  format::Mistakes mistakes;
  for (const std::string& path : paths) mistakes.attempt([&] { inputs.push_back(load_input(path, plant)); });
  mistakes.raise();
  return inputs;
}

std::vector<SpecPtr> specs_in(const client::Changes& changes) {
  std::vector<SpecPtr> specs;
  for (const client::Change& change : changes.list) {
    if (change.spec) specs.push_back(change.spec);
  }
  return specs;
}

}  // namespace hollowmere::cli
