#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>
#include <memory>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "frames/host.h"
#include "frames/instance.h"
#include "frames/message.h"
#include "frames/orders.h"
#include "turns/conduct.h"
#include "turns/lanes.h"
#include "turns/process_shortage.h"
#include "turns/quarantine.h"
#include "turns/track_record.h"
#include "turns/turn_states.h"

namespace hollowmere::carrier {

// Calls sources and stages: each once for an instance, however many of the chain's grants pass it. A source gets
// a turn only if it follows its last one.
class Calls {
 public:
  // Plant times.
  struct Window {
    Micros start_us = 0;
    Micros due_us = 0;           // the end of a stage's slots
    Micros finish_us = 0;        // a later answer misses the next hop's booking
    Micros for_all_us = kNever;  // the same for some branch of a graph
    Micros of_use_us = 0;        // an answer is taken until this time or `finish_us`, whichever is later
    // These two are for a call in free room.
    Micros early_us = 0;       // how long before its booked start; negative if it is late
    std::size_t frames = 0;    // of its batch, which takes all of this window
    bool is_withheld = false;  // overruns have left the frame no room

    // The program is judged by the time that its booking allows it.
    [[nodiscard]] Window moved_to(Micros from_us, Micros until_us, std::size_t batch) const {
      const Micros longer_us = std::max<Micros>(0, (until_us - from_us) - (due_us - start_us));
      const Micros allowed_us = from_us + std::min(finish_us, for_all_us) - start_us + longer_us;
      const Micros told_us = std::max(finish_us, std::min(allowed_us, of_use_us));
      return {from_us, until_us, told_us, allowed_us, of_use_us, start_us - from_us, batch};
    }
  };

  Calls(Host& host, const Timing& timing, Report& report, Witness& witness)
      : host_(host), timing_(timing), report_(report), witness_(witness) {}

  // The process before this one may have given the flow's sources their turns, up to a period ahead.
  void inherit(const Flow& flow, const Moment& now);
  // The message has come to the place that it names. The stages that follow there will want it in their memory.
  void expect_input(const Flow& flow, const Message& message, const Moment& now);
  // The message will be among `take_answered`, with the program's output or its fault. Its hop does not change.
  void call_source(const Flow& flow, Message message, Micros finish_us, Micros of_use_us, const Moment& now);
  // For a triggered source, which gets no turns (ends/triggers.h).
  void answer_for_source(Message message) { answered_.push_back({std::move(message), true}); }
  // The same with what its source has sent in the cycle before, if anything. It gets no turn for this.
  void borrow_frame(const Flow& flow, const protocol::Frame& frame);
  // At a join, `inputs` are those that have come, each with its place. Otherwise the message is the only one.
  void call_stage(const Flow& flow, Message message, std::vector<Message> inputs, const Window& window,
                  const Moment& now);
  // A frame with a seat waits for this, so call it when all that is due has been done.
  void start_batches(const Moment& now);
  // A job waits for a lane that a late one still has, but for at most half of the time that it can spare. Call this
  // after a turn has ended, and at the plant time `next_start`. It also reports the calls that are overdue.
  void start_waiting(const Moment& now);
  [[nodiscard]] Micros next_start() const { return next_start_us_; }

  // Whether a batch waits whose slots have begun.
  [[nodiscard]] bool waits_for_a_lane(NodeIndex node) const;
  // The batches that have not been answered, also those whose turns are over.
  [[nodiscard]] std::vector<Work> at_work_on(NodeIndex node, const Moment& now) const;
  [[nodiscard]] std::size_t processes_of(const attachment::Program& program) const;
  // Of the flow's frames at the stage on that hop (Quarantine).
  [[nodiscard]] bool is_on_probation(const Flow& flow, std::size_t hop) const;
  [[nodiscard]] Conduct& conduct() { return conduct_; }

  void on_done(attachment::Done done, const Moment& now);
  void on_overrun(const attachment::Overrun& overrun, const Moment& now);
  void on_unanswered(const attachment::Unanswered& turn, const Moment& now);
  void on_presence(const attachment::Presence& presence);

  struct Answered {
    Message message;
    bool by_source = false;
  };
  [[nodiscard]] bool has_answered() const { return !answered_.empty(); }
  [[nodiscard]] std::vector<Answered> take_answered() { return std::exchange(answered_, {}); }

  void sweep(Micros now_plant);
  void clear();

 private:
  // A stage's output depends on its spec, and a source's only on the room that it has.
  struct Key {
    ChainKey chain;
    Micros cycle_us;
    std::int32_t period_us;
    NodeIndex node;
    std::uint8_t stage;  // as in attachment::Turn
    std::uint64_t generation_or_bytes;

    using Place = std::tuple<ChainKey, Micros, std::int32_t, NodeIndex, std::uint8_t>;
    [[nodiscard]] Place place() const { return {chain, cycle_us, period_us, node, stage}; }
  };

  // Frames that a stage was given together, or a single one.
  struct Batch {
    std::vector<RunTime> run_times;  // one for each frame, to be filled in when the last is answered
    std::size_t answered = 0;
    Micros allowed_us = 0;  // from the hand-over to the end of its slots
    Micros due_us = 0;      // of those that its own frames need, after which the next batch may be booked
    std::uint64_t first_tag = 0;
    std::size_t open = 0;          // turns that have not ended
    bool has_probationer = false;  // one of its frames is on probation, and takes the blame for a death
    bool is_proven = true;         // all its frames are (TrackRecord)
    std::int32_t priority = 0;     // the highest of its chains
    absl::InlinedVector<GrantId, 1> grants;
    absl::InlinedVector<GrantId, 1> waits_for;  // those of a lower priority that have the process which it needs
    Micros own_us = 0;                          // its declared time
    bool had_no_lane = false;                   // it had a process at once, but no lane
    Micros overdue_until_us = -kNever;          // its turns are over, but a process is taken to have them until then

    [[nodiscard]] bool is_at_work(Micros now_us) const { return open > 0 || now_us <= overdue_until_us; }
  };

  // Of a stage's program.
  struct Crew {
    std::size_t processes = SIZE_MAX;
    std::vector<std::shared_ptr<const Batch>> busy;  // those that were in their slots when the last one started
    std::vector<std::uint64_t> lone_calls;  // the tags of those without batch mates that may still have a process
    ChainKey last_caller = kNoChain;
    Micros shared_until_us = -kNever;  // more than one chain calls the program
  };

  // The frames that have come for the batches of a program that begin and end at the same times.
  struct Seating {
    attachment::Program program;
    Micros start_us = 0;
    Micros due_us = 0;
    std::vector<std::int32_t> lengths{1};  // in slots, for each number of frames
    auto operator<=>(const Seating&) const = default;
  };

  // A batch whose slots have begun.
  struct Waiting {
    Seating seating;
    std::vector<attachment::Turn> turns;
    Micros latest_start_us = kNever;
  };

  struct Running {
    NodeIndex node = 0;
    Work work;
    std::shared_ptr<const Batch> batch;
  };

  // A job's last turn has taken its program more time than it is owed, or will have unless it answers.
  struct Slowness {
    Micros from_us = 0;
    Micros until_us = 0;  // when that is forgotten
  };

  // What a call does to the process that it has got.
  enum class Grip : std::uint8_t { none, in_hand, overdue, hangs };

  struct Call {
    Key key;
    attachment::Program program;
    Micros release_us = 0;
    Micros taken_us = 0;
    Micros start_us = 0;
    Micros due_us = 0;
    std::shared_ptr<Batch> batch;
    Micros output_until_us = 0;      // for a copy that comes later
    Micros longest_run_us = kNever;  // the result of a longer one is passed on, but counts against the program
    Micros called_us = 0;
    Micros finish_us = 0;
    bool is_on_trial = false;             // a failure is then put down to the new spec, and not to the program
    bool is_on_probation = false;         // see Quarantine
    bool is_stuck = false;                // it has been reported as such
    bool is_on_a_spare = false;           // a fallback, a standby or a second copy: its frames reach another node too
    bool follows_an_overdue_one = false;  // an earlier one of these frames had a process when it was called
    Grip grip = Grip::none;
    bool finds_it_sick = false;  // it is a new spec's, and the program overran before it had that spec's frames
    std::int32_t priority = 0;
    GrantId grant = 0;    // whose inputs it got
    StageSet behind = 0;  // its stage, and all that lead to that
    Lineage lineage;
    Observation subject;                    // names its entry of a checklist
    absl::InlinedVector<Label, 1> waiting;  // one for each grant that shares the turn
    std::optional<Fate> fate;
    std::optional<Lapse> earlier_lapse;  // of its input
    bool is_reported = false;            // by a TurnEnd
    std::optional<Fate> lapse;           // its answer has come after `finish_us`, and would have counted as that
    Micros answered_us = 0;
    bool is_nothing = false;
    attachment::Buffer output;
    std::optional<std::int32_t> exposure_us;  // as in Label
    TurnStates states;
    SpecPtr spec;  // whose params it got
    std::string manifest;

    [[nodiscard]] Micros owed_us() const { return due_us - start_us; }
    // With a frame rate, that is longer than the period in its key.
    [[nodiscard]] Micros between_frames_us() const { return Cycles(*spec).length_us(); }
    [[nodiscard]] Job job() const { return {key.chain, key.node, key.stage, key.generation_or_bytes}; }
    [[nodiscard]] Quarantine::Frames frames() const { return {key.chain, key.generation_or_bytes, key.stage}; }
    [[nodiscard]] bool is_alone() const { return batch && batch->grants.size() == 1; }
    [[nodiscard]] bool is_bystander() const { return batch && batch->has_probationer && !is_on_probation; }
  };

  void call(const Flow& flow, const attachment::Program& program, const Message& message,
            std::vector<attachment::Origin> origins, TurnStates states, const Window& window, const Moment& now);
  [[nodiscard]] Call* find(const Key& key);
  [[nodiscard]] bool has_rival(const Key& key, Micros release_us, const Window& window) const;
  [[nodiscard]] bool may_hang_too_many(Call& call, const Moment& now);
  void observe(const Call& call, const attachment::Done& done);
  void queue(const Seating& seating, std::span<attachment::Turn> turns, const Moment& now);
  void start(const Seating& seating, std::span<attachment::Turn> turns, const Moment& now);
  void answer(const Call& call, const Label& asked);
  [[nodiscard]] bool is_host_to_blame(const Call& call, const Moment& now) const;
  bool excuse_kill(const Call& call, const Moment& now);
  void note_casualty(const Call& call, Casualty::Kind kind, bool was_killed, const Moment& now);
  void note_use_of_process(const Call& call, const attachment::Done& done, const Moment& now);
  Micros report_overdue(const Moment& now);
  void report_turn(Call& call, TurnEnd::Kind kind);
  void note_run_time(const Call& call, Duration run_time);

  Host& host_;
  const Timing& timing_;
  Report& report_;
  Witness& witness_;
  std::uint64_t tags_ = 0;
  absl::node_hash_map<std::uint64_t, Call> calls_;  // by tag; one that overran stays a while, for its run time
  absl::flat_hash_map<Key::Place, absl::InlinedVector<std::uint64_t, 2>> by_place_;
  absl::btree_multimap<Micros, std::uint64_t> expiries_;
  absl::btree_multimap<Micros, std::uint64_t> in_grace_from_;                 // the calls that a fallback stands in for
  absl::flat_hash_map<std::pair<ChainKey, NodeIndex>, Instance> last_turns_;  // of each source
  absl::flat_hash_map<Job, Slowness> slow_jobs_;
  Micros swept_us_ = -kNever;
  absl::btree_map<Seating, std::vector<attachment::Turn>> seated_;
  absl::btree_map<attachment::Program, Crew> crews_;
  absl::flat_hash_map<NodeIndex, Lanes> lanes_;
  std::vector<Waiting> waiting_;  // oldest first
  std::vector<Running> running_;
  Micros next_start_us_ = kNever;
  Quarantine quarantine_;
  TrackRecord track_record_;
  Conduct conduct_;
  ProcessShortage shortage_;
  std::vector<Answered> answered_;
};

}  // namespace hollowmere::carrier
