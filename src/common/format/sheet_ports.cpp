#include "format/sheet_ports.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>

#include "base/error.h"
#include "format/text.h"

namespace hollowmere::format {
namespace {

// Takes the listed words out of `words`, and says whether there were any.
bool take(std::vector<std::string>& words, std::initializer_list<std::string_view> listed) {
  return std::erase_if(words, [&](const std::string& word) { return std::ranges::count(listed, word) > 0; }) > 0;
}

// A switch often shortens its own ports' names, such as Gi1/0/24, but spells its neighbours' out.
bool is_same_kind(std::string_view one, std::string_view other) {
  return one.empty() == other.empty() && (one.starts_with(other) || other.starts_with(one));
}

}  // namespace

SheetPorts::SheetPorts(const Table& table) : table_(table) {
  std::vector<std::size_t> sideless;  // columns of ports whose headings name neither end
  for (std::size_t column = 0; column < table.columns(); ++column) {
    std::vector<std::string> words = words_of(table.heading(column));
    if (words.size() == 1 && (words[0] == "a" || words[0] == "b")) ends_[words[0] == "a" ? 0 : 1].node = column;
    const bool is_port = take(words, {"port", "portid", "interface", "intf", "intrfce", "iface", "if", "ifname"});
    const bool of_a = take(words, {"a", "1", "local", "loc", "from", "source", "src", "near"});
    const bool of_b = take(words, {"b", "z", "2", "remote", "rem", "to", "destination", "dest", "dst", "target", "far",
                                   "neighbor", "neighbour", "peer"});
    take(words, {"id", "name", "number", "no", "end", "side", "lldp"});
    // With any other word, as in "Port speed", the cells need not tell ports apart.
    if (!is_port || !words.empty()) continue;
    if (of_a == of_b) {
      sideless.push_back(column);
    } else {
      ends_[of_a ? 0 : 1].port = column;
    }
  }
  // They go to the ends that lack one, in order, if there are just enough. So it is with "Local Intf" and "Port ID".
  if (std::ssize(sideless) != std::ranges::count_if(ends_, [](const End& end) { return !end.port; })) return;
  for (auto next = sideless.begin(); End & end : ends_) {
    if (!end.port) end.port = *next++;
  }
}

void SheetPorts::plug_in(const Table::Row& row, std::size_t line) {
  for (const End& end : ends_) {
    if (!end.node || !end.port || std::max(*end.node, *end.port) >= row.size()) continue;
    std::string name = absl::AsciiStrToLower(std::string(row[*end.port]));
    std::erase(name, ' ');
    const std::size_t number = name.find_first_of("0123456789");
    if (number == std::string::npos) continue;  // such as "n/a" or "uplink"
    const std::string kind = name.substr(0, number);
    std::vector<Use>& uses = uses_[{std::string(row[*end.node]), name.substr(number)}];
    const auto earlier = std::ranges::find_if(uses, [&](const Use& use) { return is_same_kind(use.kind, kind); });
    if (earlier != uses.end()) {
      throw InputError(fmt::format(
          "port {} of {} already has the cable of line {}; list each cable once, or start the headings of the ports "
          "with \"Note\" if {} does not tell them apart",
          quote(row[*end.port]), quote(row[*end.node]), earlier->line, quote(table_.heading(*end.port))));
    }
    uses.push_back({kind, line});
  }
}

}  // namespace hollowmere::format
