#pragma once

#include "dataplane/forwarder.h"
#include "dispatch/agenda.h"
#include "dispatch/exits.h"
#include "dispatch/injector.h"
#include "dispatch/lane_starts.h"
#include "dispatch/link_starts.h"
#include "dispatch/overload.h"
#include "dispatch/table.h"
#include "dispatch/witnessing.h"
#include "ends/outlets.h"
#include "frames/drop_notes.h"
#include "turns/calls.h"

namespace hollowmere::carrier {

// Drives the forwarder with real frames. It alone starts a frame on a link or in a stage.
//
//   Arrive ──► place in the budget ──► Depart ──► link: SendMore ──► next agent: cross ──► Arrive ── … ──► sink
//                                             └─► stage: call ──► take_answers ──► Arrive
//
// A message has a right to the first chance that begins after it is really there. Where Leeway allows, it goes sooner,
// or goes on after its last chance. A timer that fires late makes it late for the next hop, which is the jitter that
// the plant's profiles must cover.
class Dispatcher final : private dataplane::Forwarder<Message>::Driver {
 public:
  struct Parts {
    Table& table;
    Leeway& leeway;
    Agenda& agenda;
    Report& report;
    DropNotes& drop_notes;
    Injector& injector;
    Shedder& shedder;
    Overload& overload;
    Exits& exits;
    Witnessing& witnessing;
    Calls& calls;
    Outlets& outlets;
  };

  explicit Dispatcher(const Parts& parts);

  void run(Arrive&& task);
  void run(Depart&& task);
  void run(SendMore&& task);
  void run(GiveUp task);
  // The message is whole at the far end of a link. If it came after its deadline, it has no payload.
  void cross(const Flow& flow, Message&& message, Micros at_us);
  // Sends on what sources and stages have answered.
  void take_answers();
  // Gives waiting frames to the lanes that are free, after the tasks that are due. Returns whether there were any.
  bool serve_lanes();
  // As LaneStarts' calls of the same names.
  void look_again() { lanes_.look_again(); }
  [[nodiscard]] Micros next_look() const { return lanes_.next_look(); }
  // The grant's id has come again, with another path.
  void forget(GrantId grant);
  void sweep();
  // After a step of the clock.
  void restart();

  [[nodiscard]] dataplane::Forwarder<Message>& forwarder() { return forwarder_; }

 private:
  void hold(Flow& flow, Message message, const Flow::Held& held) override;
  void pass_news(Flow& flow, Message message) override;
  void deliver(Flow& flow, Message message, const Moment& now) override;
  void note_late(const Flow& flow, Message& message, std::uint32_t place, Micros at_us) override;
  bool takes_late(const Flow& flow, Message& message, std::uint32_t place, Micros at_us) override;
  void hold_late(Flow& flow, Message message) override;

  Depart task_for(const Flow& flow, Message&& message, const Flow::Held& held);
  void schedule(const Flow& flow, Depart&& task);
  void depart(Flow& flow, Depart&& task);
  dataplane::Passage take_slots(Flow& flow, Depart& task, bool host_is_late);
  void give_back(const Flow& flow, const protocol::Frame& frame);
  void note_sent(const Flow& flow, const protocol::Frame& frame);
  void note_own_lateness(const Flow& flow, Message& message, Micros due_us);
  bool drop_if_unwanted(const Flow& flow, Message& message);
  void start_in_stage(const Flow& flow, Depart&& task);
  void start_on_link(Flow& flow, Depart&& task, bool has_own_slots);
  void send(Flow& flow, SendMore&& task);

  Table& table_;
  const Moment& now_;
  Leeway& leeway_;
  Agenda& agenda_;
  Report& report_;
  DropNotes& drop_notes_;
  Injector& injector_;
  Shedder& shedder_;
  Overload& overload_;
  Exits& exits_;
  Witnessing& witnessing_;
  Calls& calls_;
  Outlets& outlets_;
  dataplane::Forwarder<Message> forwarder_;
  FreeRoom room_{table_};
  LinkStarts links_{table_, leeway_, room_};
  LaneStarts lanes_{table_, leeway_, room_, calls_};
};

}  // namespace hollowmere::carrier
