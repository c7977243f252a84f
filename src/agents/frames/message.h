#pragma once

// One instance of an attached chain on its way, and its form between agents.

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include "attachment/attachments.h"
#include "dataplane/dataplane.h"
#include "dataplane/flows.h"
#include "model/frames.h"
#include "model/graph.h"
#include "model/state.h"

namespace hollowmere::carrier {

using dataplane::Flow;
using dataplane::Moment;
using protocol::Fate;

// What a message holds, or held until it was dropped. One without a frame is empty, and takes its way as any other.
enum class Content : std::uint8_t {
  frame,       // a real frame, or what a stage has made of one
  stage_skip,  // a stage had a real frame, and nothing to send
  no_frame,    // its source has sent none, or nobody knows whether it has
};

// A bit for each of a spec's sources, and then one for each of its stages.
using InputSet = std::uint64_t;
static_assert(kMaxSources + kMaxGraphStages <= 64);

// What a grant's own path has done for the joins behind a message, also where it shares their turns with another grant.
// An input whose program is at fault, or that the grant is without, is in neither set.
struct JoinInputs {
  InputSet brought = 0;  // in time, as a frame or as a skip
  InputSet lost = 0;     // or late
  PACKED_FIELDS;
};

// Where a frame first fell behind its booking, and what it counts as if it is dropped after all.
struct Lapse {
  std::uint16_t place = 0;  // that it reached too late
  Fate fate = Fate::jitter;
  // From its release. It had not come yet if the second is no later than the first.
  std::int32_t due_us = 0;
  std::int32_t came_us = 0;
  PACKED_FIELDS;
};

struct Label {
  protocol::Frame frame;  // its `age_us` is the end of the slots that it has just used
  // The release that its source was called for. In a move that may be the other grant's, in the same cycle.
  Micros taken_us = 0;
  std::uint8_t culprit = 0;  // if its fate is a program's fault: 0 for the source, 1 for the first stage
  Content content = Content::frame;
  JoinInputs inputs;
  // When its picture was taken, counted from `taken_us`, if its source has said so. After a join, that of the oldest.
  std::optional<std::int32_t> exposure_us;
  PACKED_FIELDS;
};

// A bit for each of a spec's stages.
using StageSet = std::uint32_t;
static_assert(kMaxGraphStages <= 32);

// Which stages a message has passed, as far as its grant does not say. Two grants of a chain that share a stage's turn
// or a link's slots also share what passes there, and the stages before that may have run on the other one's nodes.
struct Lineage {
  StageSet spared = 0;    // those that lead to it, and of which a join has found no output
  StageSet borrowed = 0;  // those that ran for another grant
  GrantId lender = 0;     // that grant, or 0 if there are several
  PACKED_FIELDS;

  // For when the grant `to` takes the message of the grant `from`. `behind` has the stages that lead to it.
  [[nodiscard]] Lineage lent(GrantId from, GrantId to, StageSet behind) const;
};

// Once it is dropped, only the news goes on.
struct Message {
  Label label;
  attachment::Buffer payload;
  Lineage lineage;
  std::optional<protocol::HopEnds> dropped_on;  // a parcel with only news has this after its empty payload
  std::string manifest;                         // of a triggered chain (frames/manifest.h); it goes on with the news
  std::optional<Lapse> lapse;

  [[nodiscard]] bool is_alive() const { return label.frame.fate == Fate::on_time; }
  [[nodiscard]] bool is_nothing() const { return is_alive() && label.content != Content::frame; }
  // An instance of a triggered chain for which no part has come.
  [[nodiscard]] bool is_idle() const { return label.content == Content::no_frame && !manifest.empty(); }
  // Why it has no payload, as a program is told.
  [[nodiscard]] attachment::Cause cause() const;
  // The source or stage that is at fault, if any.
  [[nodiscard]] std::optional<std::uint8_t> culprit() const;
  void drop(Fate fate) {
    label.frame.fate = fate;
    payload = {};
  }
  // The times are the plant's.
  void note_lapse(std::size_t place, Fate fate, Micros due_us, Micros came_us) {
    const auto age_at = [&](Micros us) {
      return static_cast<std::int32_t>(std::clamp<Micros>(us - label.frame.release_us, 0, INT32_MAX));
    };
    if (!lapse) lapse = {static_cast<std::uint16_t>(place), fate, age_at(due_us), age_at(came_us)};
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
  std::uint32_t same_hop = 0;
  Lineage lineage;
  Micros injected_us = 0;       // the receiver holds the message for so long
  protocol::LinkName link = 0;  // that it crosses
  std::uint32_t number = 0;     // among those whose loss counts against that link; 0 for the others
  // It is no part of a message. Without bytes it goes upstream: the receiver is overloaded, and wants only news of the
  // grant's next few messages. With bytes it is a keeper's notice, on its way to the witnesses
  // (dispatch/witnessing.h).
  bool is_notice = false;
  PACKED_FIELDS;
};

// So that a parcel, with all that is put around it, is one write to the kernel.
inline constexpr std::size_t kMostParcelPayload = 41 * kFramePayload;
inline constexpr std::size_t kMostParcelHead = 256 + kMostManifestBytes;
inline constexpr std::size_t kUsualParcelHead = 64;  // the most with any numbers that a plant reaches

inline constexpr Micros kMostInjected = 10 * kSecond;

inline HostTime on_host(Micros plant_us, const Moment& now) { return host_time(plant_us - now.plant + now.local); }

inline std::optional<HostTime> exposure_of(const Label& label, const Moment& now) {
  return label.exposure_us ? std::optional(on_host(label.taken_us + *label.exposure_us, now)) : std::nullopt;
}

inline Micros deadline_of(const Flow& flow, const Label& label) { return label.frame.release_us + flow.deadline_us; }

// The most that a message may hold at that place.
inline std::size_t most_bytes(const Flow& flow, std::size_t place) {
  return bytes_of(*flow.holding.spec, flow.places[place].message);
}

// Whether the message at that place is the one in which a keeper sends states back (model/state.h).
inline bool is_state_return(const Flow& flow, std::size_t place) {
  return is_state_return(*flow.holding.spec, flow.places[place].message);
}

// The stage that makes it, and all that lead to that.
StageSet stages_behind(const Spec& spec, hollowmere::Message message);

// Those that have had a part in a message. None unless it holds a frame.
StageSet stages_passed(const Flow& flow, const Message& message);

// A hosted device's program runs at its host, and gets or sends the frame itself. So no agent carries its stretch.
inline bool is_stretch(const Flow::Leg& leg) { return leg.port != nullptr && leg.port->way && leg.port->way->device; }

// Such a camera has sent its frame by the time that its host has it.
inline bool is_hosted_cameras(const Flow::Leg& leg) { return is_stretch(leg) && leg.inputs == 0; }

inline std::string id_at(const Flow& flow, std::size_t place) { return place < flow.ids.size() ? flow.ids[place] : ""; }

// The stage on that hop, which is here.
inline attachment::Program stage_on(const Flow& flow, std::size_t hop) {
  const Flow::Place& end = flow.places[hop + 1];
  return {attachment::Role::stage, end.node->spec.id, flow.holding.spec->stages[stage_of(end.message)].program};
}

}  // namespace hollowmere::carrier
