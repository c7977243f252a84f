#pragma once

#include <map>
#include <memory>

#include "carrier/host.h"
#include "carrier/inquest.h"
#include "carrier/stage_state.h"

namespace hollowmere::carrier {

// The states of the last result that one sink has been told. It alone decides which turn's state lives on: a result is
// told only if its turns began with these.
class Keeper {
 public:
  // Goes on with what an earlier process has left on the shelf. Without a shelf, the states end with this object.
  explicit Keeper(std::unique_ptr<Shelf> shelf);

  // For each grant that is installed here. It forgets its states if the chain has run without it since they were kept.
  // If it lacks states that the sink can have heard before this process began at `began_us`, it opens an inquest.
  void note_grant(const protocol::HoldingView& holding, NodeIndex sink, Micros began_us, const Moment& now);

  // Meanwhile it has no states to return, and no result continues them.
  [[nodiscard]] bool has_inquest() const { return inquest_.has_value(); }
  // Adds the questions that are due, and takes the verdict if there is one. Returns the plant time for the next call.
  Micros inquire(const Moment& now, std::vector<protocol::Testimony>& questions);
  void hear(const protocol::Testimony& testimony) {
    if (inquest_) inquest_->hear(testimony);
  }

  // The payload of the message in which it sends the states back. Those of whose new beginning the sink has yet to be
  // told have no parent there, so that the witnesses know of it.
  [[nodiscard]] attachment::Buffer to_return(const protocol::HoldingView& holding, hollowmere::Message message) const;

  // Whether each of a result's states has been made from the one that is kept.
  [[nodiscard]] bool continues(const protocol::HoldingView& holding, const StageStates& states) const;
  // Whether a copy of the last result had the same states to begin with.
  [[nodiscard]] bool repeats(const StageStates& states) const;

  // The sink is being told a result or a skip with these states, which continue. It forgets those that the spec lacks.
  void keep(const protocol::HoldingView& holding, const StageStates& states);

  // The instance with which a state has last begun anew, until a program of the sink has taken a payload that says so.
  [[nodiscard]] std::optional<Micros> untold_reset_us() const { return untold_reset_us_; }
  void note_told(Micros reset_us);

 private:
  void save();
  void note_beginnings(const StageStates& states);
  // Null if it has none that the spec's stage with that key can take.
  [[nodiscard]] const StageState* usable(const protocol::HoldingView& holding, std::uint64_t key) const;

  std::unique_ptr<Shelf> shelf_;
  std::optional<Inquest> inquest_;
  std::optional<Micros> keeps_since_us_;  // when its sink got its first witness, by the last grant
  StageStates kept_;
  std::optional<Micros> untold_reset_us_;
  // A life of the chain goes by its `stateful_since_us`. The grants of two can overlap, and their ids can come again.
  Micros life_ = 0;                          // of the kept states
  std::map<Micros, GrantId> newest_grants_;  // by life
};

}  // namespace hollowmere::carrier
