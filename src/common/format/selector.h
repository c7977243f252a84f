#pragma once

// Chains' labels, and the selectors that pick chains by them, as kubectl writes them.

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "format/fields.h"
#include "model/spec.h"

namespace hollowmere::format {

// Sorted by key.
std::vector<ChainLabel> read_chain_labels(const Field& field);

// Terms with commas between them, all of which must hold: `line=4`, `line!=4`, `line in (3,4)`, `line notin (3,4)`,
// `line` and `!line`. A chain without the label passes `!=` and `notin`. A quote or wildcard that is part of a
// label takes a backslash.
class Selector {
 public:
  // Picks every chain.
  Selector() = default;
  // Throws InputError, naming `field`. An empty text is an error, since it is mostly a variable that was not set.
  Selector(std::string_view text, const std::string& field);

  [[nodiscard]] bool picks(std::span<const ChainLabel> labels) const;
  // Of a picked chain: the label that would have spared it but for its capitals, or null.
  [[nodiscard]] const ChainLabel* nearly_spares(std::span<const ChainLabel> labels) const;

 private:
  struct Term {
    std::string key;
    std::vector<std::string> values;  // empty for any
    bool negated = false;
  };

  static bool read_term(std::string_view text, Term& term);

  std::vector<Term> terms_;
};

}  // namespace hollowmere::format
