#pragma once

// A spreadsheet's rows as the objects that a JSON file would have, so that one reader checks both.

#include <boost/json/array.hpp>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "format/mistakes.h"

namespace hollowmere::format {

struct Column {
  enum Kind : std::uint8_t {
    text,
    word,  // spreadsheets give it a capital letter
    number,
    list,
    flag,  // true or yes, false or no
  };
  std::string_view name;
  Kind kind = text;
  bool required = false;
  std::string_view other_words;  // with spaces between them: what else a heading may call it
  bool has_common_stem = false;  // its first word, such as "port", also turns up in headings that mean something else
  std::string_view words_with_stem;  // beside one of these, such a first word does mean this column
};

struct Sheet {
  boost::json::array rows;          // without their empty cells
  std::vector<std::size_t> lines;   // beside the rows
  std::vector<std::string> others;  // the quoted headings of the columns that are not listed
};

// The header is the row with a column "id". Columns that are not listed go into each row's "description".
// Mistakes in cells are noted, and those that spoil the whole sheet are thrown. Both name the file.
Sheet load_sheet(const std::string& path, std::span<const Column> columns, std::size_t most_rows, Mistakes& mistakes);

}  // namespace hollowmere::format
