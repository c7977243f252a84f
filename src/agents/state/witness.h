#pragma once

// What an edge node remembers of the states that pass its stages. No turn ever begins with these. They are only for a
// keeper that has lost its own (state/inquest.h).

#include <absl/container/btree_map.h>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "protocol/testimony.h"
#include "state/stage_state.h"

namespace hollowmere::carrier {

// The newest that is known of one keeper's states, by one witness or by several together.
struct Recollection {
  struct Made {
    Micros deadline_us = 0;  // until then the keeper could take it
    StageState state;
    TAGS(deadline_us = 1, state = 2);
  };

  Micros returned_us = -kNever;
  StageStates returned;    // which the keeper had then
  std::vector<Made> made;  // the states that it may have taken since
  // Those that it has chosen among several with one parent, without their bytes. Each has the last deadline of those.
  std::vector<Made> chosen;
  std::vector<StateEnding> endings;
  TAGS(returned_us = 1, returned = 2, made = 3, chosen = 4, endings = 5);

  // The order of the calls does not matter.
  void add(Recollection other);
  // Each is that of the last result that the sink has heard, or was made from it.
  [[nodiscard]] StageStates newest() const;
  [[nodiscard]] bool has_seen(std::uint64_t key) const;
};

class Witness {
 public:
  using Key = std::pair<ChainKey, NodeIndex>;  // a chain, and the sink that keeps its states

  // When the process begins, when plant time steps, and when a backup is restored: that ledger does not list the nodes
  // that have run the stage since, so what is remembered here could pass for the newest.
  void begin_anew(const Moment& now);
  // `is_trial` says that it comes from a spec on trial.
  void note(Key key, Recollection seen, bool is_trial = false);
  // The keeper's message of that instance has brought these states to a stage here.
  void note_return(const Flow& flow, const Label& label, StageStates states);

  // Answers leave at a pace that a management link can bear beside its heartbeats. A repeated question gets only one.
  void ask(const protocol::Testimony& question);
  // An answer is an encoded Recollection. Those that a trial has set aside may follow it.
  void answer(const Moment& now, std::vector<protocol::Testimony>& answers);
  [[nodiscard]] Micros next_answer_local() const { return asked_.empty() ? kNever : next_answer_local_; }

 private:
  struct Memory {
    Recollection latest;
    // A keeper sends back only the states of the spec on trial, but has the others until a result ends them. So these
    // are what was known before the trial, and before each further spec on trial that has left a state out.
    std::vector<Recollection> set_aside;
  };

  void make_room();

  // An agent cannot tell a revoked chain from a retired one, so these outlast their grants.
  absl::btree_map<Key, Memory> memory_;
  std::deque<protocol::Testimony> asked_;
  Micros next_answer_local_ = 0;
  Micros began_local_ = 0;
  Micros forgotten_us_ = -kNever;  // the newest return that has had to make room
};

}  // namespace hollowmere::carrier
