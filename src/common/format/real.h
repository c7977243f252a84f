#pragma once

#include <string>

#include "format/text.h"

namespace hollowmere::format {

// Keeps a fraction also if the number is whole, so that whoever reads it gets the type that its author wrote.
inline void write_real(std::string& out, double number) {
  const std::size_t start = out.size();
  write_number(out, number);
  if (out.find_first_not_of("-0123456789", start) == std::string::npos) out += ".0";
}

}  // namespace hollowmere::format
