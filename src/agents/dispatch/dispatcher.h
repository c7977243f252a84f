#pragma once

#include "dataplane/forwarder.h"
#include "dispatch/agenda.h"
#include "dispatch/early_starts.h"
#include "dispatch/exits.h"
#include "dispatch/injector.h"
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
// A message has a right to the first chance that begins after it is really there, and goes sooner where EarlyStarts
// finds room. A timer that fires late makes it late for the next hop, which is the jitter that the plant's profiles
// must cover.
class Dispatcher final : private dataplane::Forwarder<Message>::Driver {
 public:
  struct Parts {
    Table& table;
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

  void run(Arrive task);
  void run(Depart task);
  void run(SendMore task);
  void run(GiveUp task);
  // The message is whole at the far end of a link. If it came after its deadline, it has no payload.
  void cross(const Flow& flow, Message message, Micros at_us);
  // Sends on what sources and stages have answered.
  void take_answers();
  // Gives waiting frames to the lanes that are free, unless a task is due. Returns whether there were any.
  bool start_early();

  [[nodiscard]] dataplane::Forwarder<Message>& forwarder() { return forwarder_; }
  [[nodiscard]] EarlyStarts& early_starts() { return early_; }

 private:
  void hold(Flow& flow, Message message, const Flow::Held& held) override;
  void pass_news(Flow& flow, Message message) override;
  void deliver(Flow& flow, Message message, const Moment& now) override;
  void note_late(const Flow& flow, Message& message, std::uint32_t place, Micros at_us) override;

  void schedule(const Flow& flow, Depart task);
  void depart(Flow& flow, Depart task);
  dataplane::Passage take_slots(Flow& flow, Depart& task, bool host_is_late);
  void note_sent(const Flow& flow, const protocol::Frame& frame);
  bool is_late(Micros until_us);
  bool drop_if_unwanted(const Flow& flow, Message& message);
  void start_in_stage(const Flow& flow, Depart task);
  void start_on_link(Flow& flow, Depart task, bool has_own_slots);
  void send(Flow& flow, SendMore task);
  void give_up(Flow& flow, SendMore task);

  Table& table_;
  const Moment& now_;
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
  EarlyStarts early_{table_, calls_};
};

}  // namespace hollowmere::carrier
