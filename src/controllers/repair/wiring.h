#pragma once

#include <absl/functional/function_ref.h>
#include <cstdint>
#include <span>
#include <vector>

#include "model/plant.h"
#include "model/remnant.h"

namespace hollowmere::repair {

// Where each message of a chain could get if room and time were endless. Unlike Connectivity, it heeds that an edge
// node passes on only what its stages make. So it is slower, and is asked about few chains.
class Wiring {
 public:
  // `silent` is in ascending order. Both must outlive this.
  Wiring(const Plant& plant, std::span<const PartIndex> silent);

  // The most that could be left of a chain that does without those ends. It may be more than any one grant has, since
  // each taker of a stage's result may count on another node for that stage.
  [[nodiscard]] Remnant most_of(const Spec& spec, std::span<const NodeIndex> without) const;

  // Whether it can matter to the wiring on which edge node a stage runs.
  [[nodiscard]] bool has_choices() const { return has_choices_; }

  enum class Found : std::uint8_t { none, one, gave_up };
  // Goes through the ways to bind each stage to nodes that are wired alike, for which most_of() is exact. It offers
  // `take` each bound spec of which enough is left, until that returns true.
  Found bind_stages(const Spec& spec, std::span<const NodeIndex> without,
                    absl::FunctionRef<bool(const Remnant&)> is_enough,
                    absl::FunctionRef<bool(const Spec&, const Remnant&)> take) const;

 private:
  struct Spread;
  static constexpr NodeIndex kNone = UINT32_MAX;

  [[nodiscard]] bool is_open(PartIndex part) const;
  [[nodiscard]] bool is_open(const Plant::Port& port) const;
  [[nodiscard]] std::vector<NodeIndex> agents_of(NodeIndex device) const;
  void send_from(NodeIndex node, Spread& spread) const;
  [[nodiscard]] bool arrives(const Spread& spread, NodeIndex node) const;
  [[nodiscard]] std::vector<NodeIndex> wiring_of(NodeIndex edge) const;
  [[nodiscard]] std::vector<std::vector<NodeIndex>> choices_for(const Stage& stage) const;

  const Plant& plant_;
  std::span<const PartIndex> silent_;
  std::vector<NodeIndex> fabric_of_;  // by node: the first of the open switches that it reaches, or kNone for others
  std::vector<NodeIndex> edges_;      // that are open
  bool has_choices_ = false;
};

}  // namespace hollowmere::repair
