#pragma once

#include <memory>

#include "carrier/host.h"
#include "carrier/stage_state.h"

namespace hollowmere::carrier {

// The states of the last result that one sink has been told. It alone decides which turn's state lives on: a result is
// told only if its turns began with these.
class Keeper {
 public:
  // Goes on with what an earlier process has left on the shelf. Without a shelf, the states end with this object.
  explicit Keeper(std::unique_ptr<Shelf> shelf);

  // The payload of the message in which it sends the states back.
  [[nodiscard]] attachment::Buffer to_return(const protocol::HoldingView& holding, hollowmere::Message message) const;

  // Whether each of a result's states has been made from the one that is kept.
  [[nodiscard]] bool continues(const protocol::HoldingView& holding, const StageStates& states) const;
  // Whether a copy of the last result had the same states to begin with.
  [[nodiscard]] bool repeats(const StageStates& states) const;

  // The sink is being told a result or a skip with these states, which continue. It forgets those that the spec lacks.
  void keep(const protocol::HoldingView& holding, const StageStates& states);

 private:
  // Null if it has none that the spec's stage with that key can take.
  [[nodiscard]] const StageState* usable(const protocol::HoldingView& holding, std::uint64_t key) const;

  std::unique_ptr<Shelf> shelf_;
  StageStates kept_;
};

}  // namespace hollowmere::carrier
