#pragma once

#include <memory>
#include <string_view>

#include "admission/plan_request.h"
#include "controller/log_entry.h"
#include "controller/outbox.h"
#include "controller/restored_access.h"
#include "feed/intake.h"
#include "ledger/ledger.h"
#include "repair/sizes.h"

namespace hollowmere::controller {

struct Settings {
  replica::Member self = 0;
  std::uint32_t members = 3;
  std::uint64_t boot = 0;     // random for each start of the process
  std::uint32_t workers = 0;  // as for job_pool::Pool; with none, it also judges by itself
  std::size_t max_waiting = 20'000;
  std::size_t remembered = ledger::kRemembered;  // the same on every member
  std::size_t snapshot_bytes = 48 << 20;         // of log between snapshots
  std::size_t snapshot_entries = 100'000;
  std::int64_t plans_for_advice = admission::kPlansForAdvice;
  repair::Sizes repair_sizes;
  replica::Index stored = 0;  // the last entry that it had when it started
};

// One controller's logic, without I/O. Feed it whatever has happened, then poll it. `now` is the host's monotonic
// clock.
class Controller {
 public:
  explicit Controller(const Settings& settings, delivery::Checkpoint notes = {});
  ~Controller();

  // The next snapshot is of this cluster, as in replica::Lineage.
  void on_cluster(std::uint64_t id);
  void on_notice(const replica::Notice& notice, Micros now);
  void on_peer(replica::Member from, Envelope envelope, Micros now);
  // Every request gets exactly one reply.
  void on_request(RequestId id, Request request, Micros now);
  // How many more puts it would take now. The host may turn further ones away unread, and then says how many.
  [[nodiscard]] std::int64_t room_for_puts() const;
  [[nodiscard]] bool is_log_slow() const;
  void on_turned_away(std::uint64_t puts);
  // One frame. A session begins with its first frame; one that makes no sense is closed.
  void on_agent(SessionId session, std::string_view bytes, Micros now, ledger::ShortKey key = 0);
  // The same for what a feed::Intake has collected. Only there are heartbeats answered.
  void on_agent(const feed::Arrival& arrival, Micros now);
  void on_planned(job_pool::Finished finished, Micros now);
  void on_ruling(health::Ruling ruling, Micros now);
  // Once for each epoch whose snapshot it has been given.
  void on_former_access(std::uint64_t epoch, FormerAccess former);
  // The notes from the poll at that time are on the disk. Reads of the delivery counts wait for this.
  void on_notes_saved(Micros polled);

  // What the host's SlewMeter reads (base/slew.h). Give it before a call that takes the time.
  void set_slew(Micros slew_us);

  [[nodiscard]] Outbox poll(Micros now, Micros wall_us = 0);
  // When to poll again if nothing happens. Not after `now` while work is left over.
  [[nodiscard]] Micros next_poll() const;

  // These two are null until the first snapshot.
  [[nodiscard]] const ledger::Ledger* ledger() const;
  [[nodiscard]] std::shared_ptr<const delivery::Checkpoint> notes() const;
  [[nodiscard]] const Counters& counters() const;

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace hollowmere::controller
