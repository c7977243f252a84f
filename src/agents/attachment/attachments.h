#pragma once

// The agent's side of the socket through which users' sources, stages and sinks attach.

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "attachment/buffer.h"
#include "base/clocks.h"

namespace hollowmere::attachment {

enum class Role : std::uint8_t { source = 1, stage, sink };

// What processes attach as. Several may serve one stage's program. A source or a sink has one.
struct Program {
  Role role = Role::stage;
  std::string node;  // an edge node for a stage, and otherwise the chain's device
  std::string name;  // a stage's `program`, and otherwise the chain's id
  auto operator<=>(const Program&) const = default;
};

// Why an instance has no result. sdk/ has the same numbers.
enum class Cause : std::uint8_t {
  none,
  absent,     // no process was attached and ready, or it went away during its turn
  overran,    // it had not answered by `finish_by`
  failed,     // the program said so
  too_large,  // it answered with more bytes than the spec allows
  late,       // from here on the network's: too late for a hop's slots, or for the deadline
  lost,       // nothing came
  no_grant,   // the chain is displaced, or not yet running
  nothing,    // a program had nothing to send, which is no miss
};

struct Instance {
  std::string chain;
  PlantTime name;    // its release in plant time, which is the same on every node
  HostTime release;  // the same instant on this host
  Duration period{};
};

// One of a stage's inputs, or one of the stages that a result has passed.
struct Origin {
  std::string name;  // as in the stage's `from`; for a result, the program
  std::string node;
  std::uint8_t stage = 0;     // numbered as in Turn
  Cause cause = Cause::none;  // why the input is missing
  Buffer input;
};

// One frame for a source or a stage.
struct Turn {
  std::uint64_t tag = 0;  // the caller's own
  Instance instance;
  std::uint8_t stage = 0;        // 0 for the source, 1 for the first stage
  HostTime finish_by;            // for a source, the release or later
  Duration grace{};              // once a process has the turn, its answer is still taken for so much longer
  Buffer input;                  // the first of its origins' that has come
  std::size_t output_bytes = 0;  // the most that it may write
  std::vector<Origin> origins;
  std::uint32_t frames_after = 0;       // so many of the next turns for this program are in the same batch
  Duration booked = Duration::max();    // the slots of a stage's batch
  Buffer params;                        // its spec's, as JSON with a zero byte after it; empty if that has none
  std::uint32_t pace_kbps = 0;          // of a hosted camera: the rate on the wire at which it must send this frame
  std::optional<HostTime> taken;        // when the oldest picture behind its inputs was taken, if a source has said so
  std::optional<std::string> part_tag;  // of a triggered chain's frame
  // The rest is for a stage with state.
  Buffer state;
  std::size_t state_bytes = 0;               // the most that it may keep
  std::size_t trial_state_bytes = SIZE_MAX;  // if it keeps more while an abort can follow, its frame is `too_large`
  std::optional<PlantTime> state_since;      // its own instance, if it begins with no state
  std::uint32_t missed = 0;                  // frames since the turn that left the state
};

// How a turn ended.
struct Done {
  std::uint64_t tag = 0;
  Cause cause = Cause::none;
  Buffer output;                     // as long as the program made it
  std::optional<Duration> run_time;  // from the hand-over to the answer, if one came in time
  bool is_at_work = false;           // it overran in a process, and not while it waited for one
  bool has_died = false;             // it is `absent`, and its process had read the turn
  std::optional<Buffer> kept;        // the state that it leaves, if that is not the one which it got
  std::optional<HostTime> taken;     // when a source says that it took its frame
  bool was_killed = false;           // with `has_died`: the process did not crash, but was stopped by a signal
  bool is_unread = false;            // with `is_at_work`: the process has not even looked at the turn
};

// An answer that came after its turn had ended as `overran`. Only its run time is of use.
struct Overrun {
  std::uint64_t tag = 0;
  Duration run_time{};
};

// A turn has ended as `overran`, and the process that read it has still not answered.
struct Unanswered {
  std::uint64_t tag = 0;
  bool is_final = false;    // the process has died or counts as hung; otherwise it is timers::kFailingAfter overdue
  bool was_killed = false;  // as in Done, and before it was that far overdue, when a watchdog may be the killer
};

// A triggered source has a frame, which nobody has asked it for.
struct Push {
  Program source;
  std::optional<Buffer> frame;  // none if it has a part, but no picture of it
  HostTime taken;
  std::string part_tag;
  std::string recipe;  // empty for none
};

// What it is told at once. sdk/ has the same numbers. Only with the first two do the sinks hear of the frame.
enum class Uptake : std::uint8_t { taken, beyond_rate, not_running, too_large, no_such_recipe, too_many };

// Where a word lies among all that this host has for a triggered chain's sink. Within a run, the program counts the
// parts that it has not heard of by this alone. Any number may be missing before a run that begins with a count of 1.
struct Place {
  std::int64_t run = 0;     // 0 for none
  std::uint64_t parts = 0;  // with the word's own
  bool operator==(const Place&) const = default;
};

// What a sink hears of one period, or of one part.
struct Result {
  Instance instance;
  HostTime deadline;
  Cause cause = Cause::none;
  std::optional<std::uint8_t> stage;  // whose fault it was, numbered as in Turn
  Buffer payload;
  std::vector<Origin> origins;  // the last made the payload, or is at fault
  std::uint64_t tag = 0;        // the caller's own
  std::string hop;              // on which its frame was dropped, if that is known
  // These two are only for a payload.
  std::optional<HostTime> taken;         // as in Turn
  std::optional<PlantTime> state_since;  // of the last state to begin anew, until a program has taken that news
  // After this time another host may have told the sink of later instances (ends/sink_leases.h).
  HostTime lease = host_time(kNever);
  // The rest is for a triggered chain (ends/part_words.h). Each part has its `taken`, also with a cause.
  std::optional<std::string> part_tag;
  std::uint32_t skipped = 0;  // parts just before it, of which not even the tag has come
  Place place;
  bool is_idle = false;  // it is of no part, and only for a sink that has asked how the path does
};

// Whether a sink has taken a result by its deadline.
struct Taken {
  std::uint64_t tag = 0;
  Cause cause = Cause::none;  // or `absent`, or `overran`
  bool has_died = false;      // it is `absent`, and its process had the result
};

// A program now has this many processes that are ready. 0 follows a death, or a hang.
struct Presence {
  Program program;
  std::size_t processes = 0;
  bool hangs = false;  // those that are attached have been overdue for timers::kHungAfter
};

struct Events {
  std::vector<Done> done;
  std::vector<Overrun> overruns;
  std::vector<Unanswered> unanswered;
  std::vector<Presence> presence;
  std::vector<Taken> taken;
  std::vector<Push> pushes;

  [[nodiscard]] bool empty() const {
    return done.empty() && overruns.empty() && unanswered.empty() && presence.empty() && taken.empty() &&
           pushes.empty();
  }
};

// How much of a program's memory its frames will fill.
struct Room {
  std::size_t input_bytes = 0;
  std::size_t output_bytes = 0;  // of each of its processes
  bool operator==(const Room&) const = default;
};

struct Settings {
  std::filesystem::path socket;
  std::string group;        // whose members may attach, beside the socket's owner; empty for none
  std::size_t copiers = 0;  // threads that copy large frames into programs' memory; with none, the caller does
};

// The devices that have several hosts, and whether this agent is the first of those.
using SharedDevices = std::map<std::string, bool>;

// For one thread. No call waits for a program, and nothing that a program does makes one throw.
class Attachments {
 public:
  // Throws if it cannot listen.
  explicit Attachments(const Settings& settings);
  ~Attachments();

  // The edge nodes and devices that programs may attach to. Each gets a link to the socket, beside it and under its own
  // name. Programs on other nodes are dropped, and try again by themselves.
  // So are the sinks of a shared device that mind no leases.
  void set_nodes(const std::vector<std::string>& nodes, const SharedDevices& shared = {});

  // Call poll() when this descriptor is readable, and at next_poll() at the latest.
  [[nodiscard]] int descriptor() const;
  [[nodiscard]] HostTime next_poll() const;
  Events poll(HostTime now);
  // A thread that serves several programs is woken for its sources and sinks only by this, or else by the next poll().
  // It also ends a watch, so ask for next_poll() after it.
  void flush();

  // For a caller that is busy, and would be slowed down by bells. After this, answers may come without one, so it must
  // call look() in short intervals, and flush() before it sleeps for long.
  void begin_watch();
  [[nodiscard]] bool stage_has_answered() const;
  // As poll(), but it reads no socket and ends nothing that is overdue.
  Events look(HostTime now, bool stages_only = false);
  // Before a short sleep. False if a stage has answered, and the caller should not sleep.
  bool ask_stages_for_bells();

  // The programs' threads then keep off that core, if they have others.
  void set_busy_core(std::optional<int> core);

  // The agent has stood still for so long, and its programs may have too. That time makes none of them hang.
  void excuse(Duration stall);

  [[nodiscard]] std::size_t ready(const Program& program) const;

  // Has those pages fetched in the background, also for the processes that attach later.
  void expect(const Program& program, const Room& room);
  // Room for a frame that is meant for this stage or sink. One that was gathered here is handed over without a copy.
  // This call alone is for any thread.
  Buffer buffer_for(const Program& program, std::size_t size);
  // The frame is likely to be an input of that stage before that time. It is copied now, so that no lane waits for
  // that.
  void copy_ahead(const Program& program, const Buffer& frame, HostTime until);

  // Gives the turn to a free process, with the rest of its batch, at once or as soon as there is one. Exactly one Done
  // comes of it, from a later poll(), and no later than the first at or after `finish_by`.
  void call(const Program& program, Turn turn, HostTime now);

  // Lets a source get its device ready, since its turns are to begin at that time.
  void announce_turns(const Program& source, HostTime first);
  // The same for a triggered source, whose frames are wanted here until that time. `pace_kbps` is as in Turn.
  void announce_pushes(const Program& source, HostTime until, std::uint32_t pace_kbps);
  // Call it for each Push, for which the source waits.
  void answer_push(const Program& source, Uptake uptake);

  // The sink gets it when it asks for it, and as `late` if that is after the deadline. Exactly one Taken comes of it,
  // as a Done does of a turn.
  void deliver(const Program& sink, Result result, HostTime now);
  // Sets the lease of each result from that instance on which the sink has yet to answer. Returns whether there is any.
  bool renew_lease(const Program& sink, PlantTime from, HostTime lease);

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace hollowmere::attachment
