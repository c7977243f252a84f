#include "replica/group.h"

#include <algorithm>
#include <variant>

namespace hollowmere::simulation {

Group::Group(World& world, const replica::Options& options, Tenant& tenant)
    : world_(world), options_(options), tenant_(tenant) {
  for (Member member = 0; member < size(); ++member) {
    Host& host = hosts_.emplace_back(world, [this, member] { turn(member); });
    host.cut_to.resize(size());
    host.last_arrival.resize(size());
  }
}

std::optional<Member> Group::leader() const {
  std::optional<Member> best;
  for (Member member = 0; member < size(); ++member) {
    const Host& host = hosts_[member];
    if (!host.process.running() || host.role.leader != member) continue;
    if (!best || host.role.term > hosts_[*best].role.term) best = member;
  }
  return best;
}

bool Group::whole() const {
  return std::ranges::all_of(hosts_, [&](const Host& host) {
    return host.process.running() && !host.role.quarantined && host.role.leader && host.role == hosts_[0].role;
  });
}

void Group::seed(Member member, const replica::Lineage& lineage, replica::Bytes state, bool founder) {
  hosts_[member].disk = Disk({lineage,
                              {.term = replica::kGenesisTerm, .founder = founder},
                              {replica::kGenesisIndex, replica::kGenesisTerm, std::move(state)}});
}

void Group::start(Member member) {
  Host& host = hosts_[member];
  if (host.process.up()) return;
  world_.trace("{} starts", member);
  host.process.start();
  replica::Options options = options_;
  options.self = member;
  host.replica = std::make_unique<replica::Replica>(options, host.disk.load(), world_.bits(), host.process.now());
  tenant_.boot(member);
}

void Group::start_all() {
  for (Member member = 0; member < size(); ++member) start(member);
}

void Group::crash(Member member) {
  Host& host = hosts_[member];
  if (!host.process.up()) return;
  world_.trace("{} crashes", member);
  Chance chance = world_.chance_for("crash", member);
  if (chance.percent(30) && host.writing) {
    host.disk.write(*host.writing);
  } else if (host.writing) {
    world_.count("unsynced writes dropped");
  }
  if (chance.percent(30) && host.saving) host.disk.save(*host.saving);
  host.writing.reset();
  host.saving.reset();
  host.process.kill();
  host.replica.reset();
  host.role = {};
  host.applied = 0;
  tenant_.crash(member);
}

void Group::isolate(Member member) {
  for (Member other = 0; other < size(); ++other) hosts_[member].cut_to[other] = hosts_[other].cut_to[member] = true;
}

void Group::mend_network() {
  for (Host& host : hosts_) host.cut_to.assign(size(), false);
}

Micros Group::arrival(Member from, Member to, Chance& chance) {
  if (chance.percent(weather_.stragglers)) return world_.now() + chance.spread(weather_.delay, 2 * kSecond);
  Micros& last = hosts_[from].last_arrival[to];
  return last = std::max(last, world_.now() + chance.between(weather_.delay / 2, weather_.delay));
}

void Group::turn(Member member) {
  Host& host = hosts_[member];
  tenant_.turn(member);
  replica::Output output = host.replica->flush(host.process.now());
  for (const std::string& remark : output.remarks) world_.trace("{}: {}", member, remark);
  for (const replica::Outgoing& message : output.messages) {
    world_.require(message.bytes->size() <= options_.chunk_bytes + 256, "a message of {} bytes", message.bytes->size());
    carry(member, message.to,
          [&peer = hosts_[message.to], bytes = message.bytes] { peer.replica->receive(*bytes, peer.process.now()); });
  }
  for (const auto& [to, bytes, is_bulk] : output.spare_heartbeats) {
    Chance chance = world_.noise_for("spare heartbeat", member * size() + to);
    if (!carries_spare_heartbeats || host.cut_to[to] || chance.percent(weather_.loss)) continue;
    const Micros longest = chance.percent(weather_.stragglers) ? 2 * kSecond : 2 * weather_.delay;
    world_.at(world_.now() + chance.between(weather_.delay / 2, longest), [&peer = hosts_[to], bytes = bytes] {
      peer.process.give([&peer, bytes] { peer.replica->receive(*bytes, peer.process.now()); });
    });
  }
  start_writes(host, output);
  for (const replica::Notice& notice : output.notices) {
    std::visit([&](const auto& held) { check(member, held); }, notice);
    tenant_.notice(member, notice);
  }
  if (!host.role.quarantined && !host.disk.hard_state().damaged) host.lost_data = false;
  host.process.wake(output.notices.empty() ? host.replica->deadline() - host.process.now() : 0);
}

void Group::start_writes(Host& host, replica::Output& output) {
  if (output.log_write) {
    world_.require(!host.writing && !(output.log_write->join && host.saving), "writes overlap");
    host.writing = std::move(output.log_write);
    host.written_at = world_.now() + host.process.noise_for("sync").between(host.sync_time / 2, host.sync_time);
    host.process.give_after(host.written_at - world_.now(), [&host] {
      host.disk.write(*std::exchange(host.writing, std::nullopt));
      host.replica->log_written(host.process.now());
    });
  }
  if (output.snapshot_write) {
    world_.require(!host.saving, "snapshots overlap");
    host.saving = std::move(output.snapshot_write);
    const Micros takes = host.sync_time + host.process.noise_for("save").spread(100, 30 * kMillisecond);
    host.process.give_after(takes, [&host] {
      host.disk.save(*std::exchange(host.saving, std::nullopt));
      host.replica->snapshot_written(host.process.now());
    });
  }
  if (output.snapshot_read) {
    const replica::Snapshot found = host.snapshot_decayed ? replica::Snapshot{} : host.disk.snapshot();
    host.process.give_after(host.sync_time + host.process.noise_for("load").spread(100, 10 * kMillisecond),
                            [&host, found] { host.replica->snapshot_read(found, host.process.now()); });
  }
}

void Group::check(Member member, const replica::Entry& entry) {
  world_.require(entry.index == ++hosts_[member].applied, "member {} skips to entry {}", member, entry.index);
  std::vector<replica::Entry>& entries = history(member).entries;
  if (entry.index < entries.size()) {
    const replica::Entry& first = entries[entry.index];
    return world_.require(first.term == entry.term && *first.data == *entry.data,
                          "replicas disagree: entry {} is of term {}, and of term {} at member {}", entry.index,
                          first.term, entry.term, member);
  }
  const std::uint64_t epoch = hosts_[member].disk.epoch();
  const auto holders = std::ranges::count_if(
      hosts_, [&](const Host& host) { return host.lost_data || host.disk.epoch() > epoch || host.disk.holds(entry); });
  world_.require(holders > size() / 2, "entry {} was handed out before a majority had synced it", entry.index);
  world_.require(entry.term == entries.back().term || entry.data->empty(), "term {} opens with data", entry.term);
  entries.push_back(entry);
  world_.count("entries committed");
}

void Group::check(Member member, const replica::Snapshot& snapshot) {
  Host& host = hosts_[member];
  std::vector<replica::Entry>& entries = history(member).entries;
  if (entries.empty()) entries.resize(replica::kGenesisIndex + 1, {replica::kGenesisIndex, replica::kGenesisTerm});
  world_.require(snapshot.index < entries.size() && entries[snapshot.index].term == snapshot.term,
                 "replicas disagree: member {} has a snapshot of no committed entry", member);
  world_.require(snapshot.index > host.applied || host.role.quarantined, "member {} goes back to a snapshot", member);
  if (host.replica->status().snapshots_installed > 0) world_.count("snapshots installed");
  host.applied = snapshot.index;
}

void Group::check(Member member, const replica::Role& role) {
  Host& host = hosts_[member];
  world_.trace("{}: term {}, leader {}{}", member, role.term, role.leader ? static_cast<int>(*role.leader) : -1,
               role.quarantined ? ", quarantined" : "");
  if (role.leader == member) {
    const std::pair boot(member, host.process.life());
    const auto [first, is_new] = history(member).leaders.emplace(role.term, boot);
    world_.require(first->second == boot, "replicas disagree: term {} has two leaders", role.term);
    if (is_new) world_.count(host.role.quarantined ? "cold starts" : "elections");
  }
  if (host.role.quarantined && !role.quarantined) world_.count("quarantines ended");
  host.role = role;
}

}  // namespace hollowmere::simulation
