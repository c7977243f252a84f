#pragma once

// What the writers share.

#include <string>
#include <string_view>
#include <vector>

#include "format/text.h"

namespace hollowmere::format {

// `key` is the literal text before the value, such as `,"id":`.
inline void put(std::string& out, std::string_view key, std::string_view text) {
  out += key;
  write_string(out, text);
}

template <class Number>
  requires std::is_arithmetic_v<Number>
void put(std::string& out, std::string_view key, Number number) {
  out += key;
  if constexpr (std::is_same_v<Number, bool>) {
    out += number ? "true" : "false";
  } else {
    write_number(out, number);
  }
}

inline void put(std::string& out, std::string_view key, const std::vector<std::string>& texts) {
  out += key;
  write_list(out, texts, [&](const std::string& text) { write_string(out, text); });
}

template <class Index, class Part>
void put_ids(std::string& out, std::string_view key, const std::vector<Index>& indices,
             const std::vector<Part>& parts) {
  if (indices.empty()) return;
  out += key;
  write_list(out, indices, [&](std::uint32_t index) { write_string(out, parts[index].id); });
}

}  // namespace hollowmere::format
