#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <optional>
#include <tuple>
#include <vector>

#include "carrier/host.h"
#include "carrier/message.h"
#include "carrier/orders.h"

namespace hollowmere::carrier {

// Calls sources and stages: each once for an instance, however many of the chain's grants pass it.
class Calls {
 public:
  // Plant times.
  struct Window {
    Micros start_us = 0;
    Micros due_us = 0;     // the end of a stage's slots
    Micros finish_us = 0;  // a later answer is of no use
  };

  Calls(Host& host, Report& report) : host_(host), report_(report) {}

  // The message will be among `take_answered`, with the program's output or its fault. Its hop does not change.
  void call_source(const Flow& flow, Message message, Micros finish_us, const Moment& now);
  void call_stage(const Flow& flow, Message message, const Window& window, const Moment& now);

  void on_done(attachment::Done done, const Moment& now);
  void on_overrun(const attachment::Overrun& overrun);

  struct Answered {
    Message message;
    bool by_source = false;
  };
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
    auto operator<=>(const Key&) const = default;
  };

  struct Call {
    Key key;
    std::string chain;
    std::string program;
    Micros taken_us = 0;
    Micros due_us = 0;
    Micros handed_us = 0;
    Micros output_until_us = 0;  // for a copy that comes later
    bool was_late = false;       // this host left the program less time than it is owed
    absl::InlinedVector<protocol::Frame, 1> waiting;
    std::optional<Fate> fate;
    attachment::Buffer output;
  };

  void call(const Flow& flow, const attachment::Program& program, std::size_t stage, Message message,
            const Window& window, const Moment& now);
  void answer(const Call& call, protocol::Frame frame);
  void note_run_time(const Call& call, Duration run_time);

  Host& host_;
  Report& report_;
  std::uint64_t tags_ = 0;
  absl::btree_map<std::uint64_t, Call> calls_;  // by tag; one that overran stays a while, for its run time
  absl::btree_map<Key, std::uint64_t> by_key_;
  absl::btree_multimap<Micros, std::uint64_t> expiries_;
  std::vector<Answered> answered_;
};

}  // namespace hollowmere::carrier
