#include "server/replica_host.h"

#include <algorithm>

#include "base/codec.h"
#include "base/log.h"
#include "converter/old_ledger.h"

namespace hollowmere::server {

replica::Replica ReplicaHost::load_replica(const Membership& membership) {
  replica::Loaded loaded = store_.take_loaded();
  if (const replica::Bytes& snapshot = loaded.stored.snapshot.data; snapshot && converter::is_old_snapshot(*snapshot))
    old_access_ = converter::access_in(*snapshot);
  for (const std::string& damage : loaded.damage) log(Level::warning, "store_damaged", {{"message", damage}});
  if (loaded.override_lapsed) {
    log(Level::warning, "override_lapsed",
        {{"message",
          "this directory was recovered, but is now a copy or damaged, or its machine has restarted since; the "
          "cluster waits for every controller, or for another recover"}});
  }
  log(Level::info, "store_loaded",
      {{"epoch", loaded.stored.lineage.epoch},
       {"snapshot_index", loaded.stored.snapshot.index},
       {"entries", loaded.stored.entries.size()}});
  const replica::Options options{.self = membership.self,
                                 .members = static_cast<std::uint32_t>(membership.addresses.size())};
  return {options, std::move(loaded.stored), net::random_number(), monotonic_now()};
}

ReplicaHost::ReplicaHost(const std::filesystem::path& directory, const Membership& membership, const Cuts& cuts)
    : store_(directory, membership.addresses.size()),
      replica_(load_replica(membership)),
      peers_(thread_.loop(), net::Channel::replica, membership, cuts,
             [this](replica::Member, std::string_view message) { replica_.receive(message, monotonic_now()); }),
      bulk_peers_(thread_.loop(), net::Channel::bulk, membership, cuts,
                  [this](replica::Member, std::string_view message) { replica_.receive(message, monotonic_now()); }) {}

void ReplicaHost::start(OnNotices on_notices, const OnFatal& on_fatal) {
  on_notices_ = std::move(on_notices);
  log_writer_.start("log-writer", on_fatal);
  snapshot_writer_.start("snapshot-writer", on_fatal);
  thread_.start("replica", on_fatal, [this] { return round(); });
}

void ReplicaHost::stop() {
  thread_.stop();
  log_writer_.stop();
  snapshot_writer_.stop();
}

void ReplicaHost::submit(replica::Term term, replica::Bytes entry) {
  thread_.post([this, term, entry = std::move(entry)] { replica_.submit(term, entry); });
}

void ReplicaHost::hurry() {
  thread_.post([this] { replica_.hurry(monotonic_now()); });
}

void ReplicaHost::compact(replica::Index index, replica::Source state) {
  thread_.post([this, index, state = std::move(state)] { replica_.compact(index, state); });
}

void ReplicaHost::save_notes(std::function<std::string()> encode, std::function<void()> saved) {
  const auto save = [this, encode = std::move(encode), saved = std::move(saved)] {
    store_.save_notes(encode());
    saved();
  };
  const std::lock_guard lock(mutex_);
  if (std::exchange(unsaved_notes_, save)) return;
  snapshot_writer_.post([this] {
    std::unique_lock taking(mutex_);
    const auto latest = std::exchange(unsaved_notes_, nullptr);
    taking.unlock();
    latest();
  });
}

replica::Status ReplicaHost::status() const {
  const std::lock_guard lock(mutex_);
  return status_;
}

net::Route ReplicaHost::route(net::Channel channel) {
  return (channel == net::Channel::bulk ? bulk_peers_ : peers_).route();
}

Micros ReplicaHost::round() {
  const Micros now = monotonic_now();
  if (applier_.has_run(now)) replica_.applier_ran(now);
  replica::Output output = replica_.flush(now);
  store(output);
  publish_status(now);  // first, so that whoever has seen a snapshot also sees its lineage
  if (!output.notices.empty()) hand_over(std::move(output.notices));
  for (const replica::Outgoing& message : output.messages) {
    (message.bulk ? bulk_peers_ : peers_).send(message.to, *message.bytes);
  }
  for (const replica::Outgoing& heartbeat : output.spare_heartbeats) bulk_peers_.send(heartbeat.to, *heartbeat.bytes);
  for (const std::string& remark : output.remarks) log(Level::info, "replica", {{"message", remark}});
  return std::min({replica_.deadline(), peers_.redial(now), bulk_peers_.redial(now)});
}

// A write that throws is never reported as done, so nothing is confirmed on the strength of it.
void ReplicaHost::store(replica::Output& output) {
  if (output.log_write) {
    log_writer_.post([this, write = std::move(*output.log_write)] {
      store_.write(write);
      thread_.post([this] { replica_.log_written(monotonic_now()); });
    });
  }
  if (output.snapshot_write) {
    snapshot_writer_.post([this, snapshot = std::move(*output.snapshot_write)] {
      store_.save(snapshot);
      thread_.post([this] { replica_.snapshot_written(monotonic_now()); });
    });
  }
  if (output.snapshot_read) {
    snapshot_writer_.post([this] {
      thread_.post([this, snapshot = store_.read_snapshot()] { replica_.snapshot_read(snapshot, monotonic_now()); });
    });
  }
  if (!output.garbage.empty()) snapshot_writer_.post([garbage = std::move(output.garbage)] {});
}

// Converting old data takes too long for the thread that sends heartbeats.
void ReplicaHost::hand_over(std::vector<replica::Notice> notices) {
  if (!converting_ && in_conversion_ == 0 && !Conversion::has_old(notices)) return on_notices_(std::move(notices));
  ++in_conversion_;
  snapshot_writer_.post([this, notices = std::move(notices)] {
    auto passed = conversion_.pass(notices);
    thread_.post([this, passed, under_way = conversion_.under_way(), converted = conversion_.take_converted()] {
      --in_conversion_;
      converting_ = under_way;
      on_notices_(passed);
      if (!converted) return;
      log(Level::info, "data_converted", {{"index", converted->index}});
      replica_.compact(converted->index, replica::source_of(converted->data));
    });
  });
}

void ReplicaHost::publish_status(Micros now) {
  replica::Status status = replica_.status();
  if (status.role != status_.role) {
    const replica::Role& role = status.role;
    log(Level::info, "role_changed",
        {{"term", role.term},
         {"leader", role.leader ? boost::json::value(*role.leader) : nullptr},
         {"quarantined", role.quarantined},
         {"ailment", replica::name_of(role.ailment)}});
  }
  if (status.waiting_for != told_waiting_for_ && now >= tell_waiting_at_) {
    told_waiting_for_ = status.waiting_for;
    tell_waiting_at_ = now + kSecond;
    if (!told_waiting_for_.empty()) log(Level::info, "quarantined", {{"waiting_for", told_waiting_for_}});
  }
  const std::lock_guard lock(mutex_);
  status_ = std::move(status);
}

}  // namespace hollowmere::server
