#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "format/table.h"

namespace hollowmere::format {

// Checks that no port in a sheet of links has two cables. Lists from LLDP or CDP name a cable from both its ends, and
// since parallel links are allowed, its capacity would be booked twice. A sheet without columns of ports always passes.
class SheetPorts {
 public:
  explicit SheetPorts(const Table& table);

  // Throws InputError if an earlier row has used one of this row's ports.
  void plug_in(const Table::Row& row, std::size_t line);

 private:
  // The columns that describe one end of each link.
  struct End {
    std::optional<std::size_t> node;
    std::optional<std::size_t> port;
  };
  struct Use {
    std::string kind;  // the letters before the port's number, such as "gi" in Gi1/0/24
    std::size_t line = 0;
  };

  const Table& table_;
  std::array<End, 2> ends_;
  std::map<std::pair<std::string, std::string>, std::vector<Use>> uses_;  // by node and the port's number
};

}  // namespace hollowmere::format
