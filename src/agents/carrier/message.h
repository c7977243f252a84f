#pragma once

// One instance of an attached chain on its way, and its form between agents.

#include <cstddef>
#include <cstdint>
#include <optional>

#include "attachment/attachments.h"
#include "dataplane/dataplane.h"
#include "dataplane/flows.h"
#include "model/frames.h"
#include "model/graph.h"

namespace hollowmere::carrier {

using dataplane::Flow;
using dataplane::Moment;
using protocol::Fate;

// As the culprit of a message that is alive: a program had nothing to send. It is empty, and takes its way as any
// other.
inline constexpr std::uint8_t kNothing = 255;

struct Label {
  protocol::Frame frame;  // its `age_us` is the end of the slots that it has just used
  // The release that its source was called for. In a move that may be the other grant's, in the same cycle.
  Micros taken_us = 0;
  std::uint8_t culprit = 0;  // if its fate is a program's fault: 0 for the source, 1 for the first stage
  PACKED_FIELDS;
};

// A bit for each of a spec's stages.
using StageSet = std::uint32_t;
inline constexpr StageSet kAllStages = (StageSet{1} << 24) - 1;
inline constexpr StageSet kLastStage = StageSet{1} << (kMaxGraphStages - 1);
static_assert(kLastStage <= kAllStages);
// With the stages of a result or a skip: who else has skipped on its way. Every fourth source has the same mark.
inline constexpr StageSet kSourcesSkipped = StageSet{15} << 24;
inline constexpr StageSet kStageSkipped = StageSet{1} << 28;
inline constexpr StageSet kSkips = kSourcesSkipped | kStageSkipped;
// With the stages of a result: a join has done without an input, and neither a skip nor a source is the cause.
inline constexpr StageSet kIsMaimed = StageSet{1} << 29;
// With those of a source that is absent: it died in this turn.
inline constexpr StageSet kHasDied = StageSet{1} << 30;
// With those of a result, the same bit says that a source on its way was absent or has failed, and not which.
inline constexpr StageSet kSourceFailed = kHasDied;
// Why the grant's own joins have lacked inputs. It may have shared a stage's output with one that lacked more, or less.
inline constexpr StageSet kMarks = kSkips | kIsMaimed | kSourceFailed;
// With the stages of a skipped period, unless an agent of release 0.3.0 has made it or passed it on.
inline constexpr StageSet kIsKnown = StageSet{1} << 31;

// Once it is dropped, only the news goes on.
struct Message {
  Label label;
  attachment::Buffer payload;
  // The stages that lead to it, and of which a join has found no output. Of a skipped period, those that did have its
  // frame.
  StageSet spared = 0;

  [[nodiscard]] bool is_alive() const { return label.frame.fate == Fate::on_time; }
  [[nodiscard]] bool is_nothing() const { return is_alive() && label.culprit == kNothing; }
  // Why it has no payload, as a program is told.
  [[nodiscard]] attachment::Cause cause() const;
  // The source or stage that is at fault, if any.
  [[nodiscard]] std::optional<std::uint8_t> culprit() const;
  void drop(Fate fate) {
    label.frame.fate = fate;
    payload = {};
  }
};

inline protocol::Frame& frame_in(Message& message) { return message.label.frame; }

// A parcel is this head, and then the part of a message that leaves at one time.
struct ParcelHead {
  Label label;
  std::uint32_t size = 0;  // of the whole message
  std::uint32_t offset = 0;
  // Grants of a chain that share a link's slots pass it once. The later one then names the earlier, and has no bytes.
  GrantId same_as = 0;
  std::uint32_t same_hop = 0;  // without `same_as`, it has Message::spared, which release 0.3.0 ignores
  Micros injected_us = 0;      // the receiver holds the message for so long
  ResourceIndex link = 0;      // that it crosses
  std::uint32_t number = 0;    // among that link's parcels
  PACKED_FIELDS;
};

// One that names a sibling has no room for Message::spared. So its own marks take the place of its culprit, which a
// message that is alive does not need.
void add_own_marks(const Spec& spec, Label& label, StageSet spared);
void take_own_marks(const Spec& spec, Message& copy);

// So that a parcel, with all that is put around it, is one write to the kernel.
inline constexpr std::size_t kMostParcelPayload = 41 * kFramePayload;
inline constexpr std::size_t kMostParcelHead = 106;
inline constexpr std::size_t kUsualParcelHead = 64;  // the most with any numbers that a plant reaches

inline HostTime on_host(Micros plant_us, const Moment& now) { return host_time(plant_us - now.plant + now.local); }

inline Micros deadline_of(const Flow& flow, const Label& label) { return label.frame.release_us + flow.deadline_us; }

// The most that a message may hold at that place.
inline std::size_t most_bytes(const Flow& flow, std::size_t place) {
  return bytes_of(*flow.holding.spec, flow.places[place].message);
}

// The stage that makes it, and all that lead to that.
StageSet stages_behind(const Spec& spec, hollowmere::Message message);

// Each source that leads to it, once.
Ends sources_behind(const Spec& spec, hollowmere::Message message);

// The mark of the program that sends or makes it, for when that skips.
StageSet skip_of(const Spec& spec, hollowmere::Message message);

// The mark for when that source is absent or fails: a stage's bit that the spec has no use for, or else kSourceFailed.
StageSet failure_of(const Spec& spec, NodeIndex source);

// The mark of a message that has got from a sibling grant the output of a stage which its own grant lacked. It is the
// last stage's bit, so the largest graphs have none.
inline StageSet loan_of(const Spec& spec) { return spec.stages.size() < kMaxGraphStages ? kLastStage : 0; }

// With those two kinds.
inline StageSet marks_of(const Spec& spec) { return kMarks | (kAllStages >> spec.stages.size() << spec.stages.size()); }

// The mark for a grant that has spared `own`, and takes the message of one that has spared `taken`.
inline StageSet loan_from(const Spec& spec, StageSet own, StageSet taken) {
  return (own & ~taken & kAllStages & ~marks_of(spec)) != 0 ? loan_of(spec) : 0;
}

// Those that have answered for the frame of a message that is alive. Where that is not known, all are taken to have.
StageSet stages_passed(const Flow& flow, const Message& message);

inline std::string id_at(const Flow& flow, std::size_t place) { return place < flow.ids.size() ? flow.ids[place] : ""; }

// The stage on that hop, which is here.
inline attachment::Program stage_on(const Flow& flow, std::size_t hop) {
  const Flow::Place& end = flow.places[hop + 1];
  return {attachment::Role::stage, end.node->spec.id, flow.holding.spec->stages[stage_of(end.message)].program};
}

}  // namespace hollowmere::carrier
