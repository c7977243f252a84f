#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "ends/part_queue.h"
#include "ends/stints.h"
#include "frames/host.h"
#include "frames/instance.h"

namespace hollowmere::carrier {

// Takes the turns of triggered sources in their place, and answers each with a frame that has been pushed. A turn stays
// open until its frame's last chance, so a hosted camera's picture can cross its cable in the time that is booked for
// that. A turn for which nothing has come goes on empty, which frees its claims and shows the sinks that the path
// works. As with any source, the grants of one cycle share one turn. Each frame names its source's place.
//
// A host takes a push only if it is sure to have an instance for it, so no two hosts take the same part. It counts
// the part on a shelf before the source hears that it is taken.
class Triggers {
 public:
  Triggers(Host& host, Stints& stints, Report& report, const Moment& now)
      : host_(host), stints_(stints), report_(report), now_(now) {}

  // The source's turns on this grant begin at that plant time.
  void expect(const Flow& flow, std::size_t place, Micros first_turn_us);
  // Call `close` with the same frame at `until_us`.
  void open(const Flow& flow, const protocol::Frame& frame, Micros until_us, std::uint32_t pace_kbps);
  void close(const Flow& flow, const protocol::Frame& frame);
  // The grant gets what was sent in the cycle before, if anything.
  void borrow(const Flow& flow, const protocol::Frame& frame);

  // Call `answer_pushes` after it, and whenever the stints may have become sure.
  void on_push(attachment::Push push);
  void answer_pushes();
  void on_presence(const attachment::Presence& presence);
  [[nodiscard]] std::vector<Message> take_answered() { return std::exchange(answered_, {}); }

  void sweep();
  // After a step of the clock.
  void clear();

 private:
  using Key = std::pair<ChainKey, std::uint64_t>;  // and the device's name

  struct Turn {
    Instance instance;
    Micros until_us = 0;
    bool follows_a_break = false;
    SpecPtr spec;
    Observation subject;  // names the source's entry of a checklist
    absl::InlinedVector<protocol::Frame, 1> waiting;
    std::optional<Message> answer;
  };

  // On the shelf.
  struct Kept {
    PartQueue::Count count;
    Micros counted_us = 0;
    TAGS(count = 1, counted_us = 2);
  };

  struct Camera {
    NodeIndex device = 0;
    std::unique_ptr<Shelf> shelf;
    Micros counted_us = -kNever;            // its series has all the camera's parts until then
    std::optional<attachment::Push> asked;  // that awaits its answer
    Micros asked_us = 0;
    std::optional<Micros> doubted_us;  // a push has waited for the stints until then, and no turn has come since
    SpecPtr spec;                      // of its last turn, or else of the first
    PartQueue queue;
    std::deque<Turn> turns;  // those that are open, and the last before them
    Instance last;
    Micros first_turn_us = -kNever;  // on the grant that has last been started
    Micros ready_us = -kNever;       // from when the last frame that was pushed can have an instance, here or elsewhere

    void line_up(Micros taken_us);
  };

  static Key key_of(const Flow& flow, std::size_t place);
  static Key key_of(const attachment::Program& source);
  Camera& camera_of(const Flow& flow, std::size_t place);
  [[nodiscard]] Micros trigger_of(const attachment::Push& push) const;
  [[nodiscard]] std::optional<Stints::Window> window_for_push(const Camera& camera) const;
  void count_in(Camera& camera, const Stints::Window& window) const;
  static void keep(const Camera& camera);
  void answer_push(Key key, Camera& camera);
  void share(Turn& turn, const Flow& flow, const protocol::Frame& frame);
  // Answers the turns that have a frame, and those up to that instance in any case.
  void answer(Key key, Camera& camera, Micros over_us = -kNever);
  void send(const Turn& turn, protocol::Frame frame);

  Host& host_;
  Stints& stints_;
  Report& report_;
  const Moment& now_;
  absl::flat_hash_map<Key, Camera> cameras_;
  // The latest triggers of cameras that have no grant here. Their frames may be waiting at another host.
  absl::flat_hash_map<Key, std::deque<Micros>> unexpected_;
  absl::flat_hash_set<Key> attached_;
  std::vector<Key> unanswered_;  // the cameras that may have `asked`
  std::vector<Message> answered_;
  Micros swept_us_ = -kNever;
};

}  // namespace hollowmere::carrier
