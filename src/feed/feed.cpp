#include "feed/feed.h"

#include <absl/container/inlined_vector.h>
#include <fmt/core.h>
#include <algorithm>

#include "base/codec.h"
#include "base/overloaded.h"
#include "feed/welcome.h"
#include "ledger/lifecycle.h"
#include "model/chain_diff.h"
#include "model/timers.h"
#include "protocol/agent_view.h"

namespace hollowmere::feed {
namespace {

// Tables cost a scan of the ledger, so agents that come together share one.
constexpr Duration kJoinEvery = std::chrono::milliseconds(10);
// When a controller stalls, all its agents come at once. Making all their tables in one go would stall this one too.
constexpr std::size_t kNodesJoinedAtOnce = 1'300;

}  // namespace

bool Feed::Session::is_registered(const ledger::Tables& tables) const {
  return std::ranges::all_of(named, [&](NodeIndex node) { return tables.addresses[node] == hello.address; });
}

void Feed::on_frame(SessionId id, std::string_view bytes) try {
  for (Decoder in(bytes); !in.done();) {
    auto message = in.get<protocol::ToController>();
    const auto found = sessions_.find(id);
    if (std::holds_alternative<protocol::Hello>(message) != (found == sessions_.end())) return close(id);
    const Overloaded take{[&](protocol::Hello& hello) { greet(id, std::move(hello)); },
                          [&](protocol::Heartbeat& heartbeat) { hear(found->second, std::move(heartbeat)); },
                          [&](const protocol::Subscribe& subscription) { subscribe(found->second, subscription); },
                          [&](protocol::Unsubscribe) {
                            stop_feeding(found->second);
                            found->second.subscription.reset();
                          },
                          [&](protocol::Started& started) {
                            starts_.push_back({id, std::move(started)});
                          },
                          [&](protocol::Tallies& tallies) {
                            listeners_.tallies(found->second.hello.boot, found->second.named, std::move(tallies));
                          }};
    std::visit(take, message);
  }
} catch (const DecodeError&) {
  close(id);
}

void Feed::greet(SessionId id, protocol::Hello hello) {
  if (hello.version != protocol::kVersion) {
    return reject(
        id, fmt::format("the agent speaks version {}, and this controller {}", hello.version, protocol::kVersion));
  }
  look_up_nodes(sessions_.emplace(id, Session{id, std::move(hello)}).first->second);
}

void Feed::look_up_nodes(Session& session) const {
  if (!plant_) return;
  session.named.clear();
  for (const std::string& name : session.hello.nodes) {
    const std::optional<NodeIndex> node = plant_->find_node(name);
    if (node && plant_->home(*node) == *node) session.named.push_back(*node);
  }
  std::ranges::sort(session.named);
  session.hosted = protocol::hosted_by(*plant_, session.named);
}

void Feed::hear(Session& session, protocol::Heartbeat heartbeat) {
  if (heartbeat.links.nodes != session.hosted) {
    std::erase_if(heartbeat.links.nodes,
                  [&](NodeIndex node) { return !std::ranges::binary_search(session.hosted, node); });
  }
  const protocol::Ack ack = listeners_.heartbeat(session.hello.boot, heartbeat);
  if (heartbeat.wants_ack) tell(session, ack);
}

void Feed::subscribe(Session& session, const protocol::Subscribe& subscription) {
  stop_feeding(session);
  session.subscription = subscription;
  session.confirmed = false;
  log_.barrier([this, id = session.id, number = subscription.number] { admitting_.emplace_back(id, number); });
}

Feed::Session* Feed::find_subscriber(SessionId id, std::uint64_t number) {
  const auto found = sessions_.find(id);
  if (found == sessions_.end()) return nullptr;
  Session& session = found->second;
  return session.subscription && session.subscription->number == number ? &session : nullptr;
}

// Only after the barrier is this controller's plant surely the present one.
void Feed::admit(Session& session, const ledger::Tables& tables) {
  // An agent goes on without a node that a plant change has removed, or that a restored backup lacks.
  if (!session.subscription->had_table) {
    const std::vector<std::string>& names = session.hello.nodes;
    for (const std::string& name : names) {
      if (!plant_->find_node(name) && std::ranges::find(plant_->nodes(), name, &Node::id) == plant_->nodes().end())
        return reject(session.id, fmt::format("the plant has no node {}", name));
    }
    if (session.named.empty()) {
      return reject(session.id, fmt::format("the plant has no switch or edge node {}",
                                            names.empty() ? "(none named)" : names.back()));
    }
  }
  if (session.is_registered(tables)) {
    session.confirmed = true;
    return joining_.push_back(session.id);
  }
  log_.propose({ledger::Register{session.named, session.hello.address}},
               [this, id = session.id, number = session.subscription->number](const ledger::CommitResult&) {
                 admitting_.emplace_back(id, number);
               });
}

void Feed::work(const ledger::Ledger& ledger, HostTime now, PlantTime plant_now) {
  for (Start& start : std::exchange(starts_, {})) propose_start(ledger, std::move(start), plant_now);
  for (const auto& [id, number] : std::exchange(admitting_, {})) {
    if (Session* session = find_subscriber(id, number)) admit(*session, ledger.tables());
  }
  if (!joining_.empty() && now >= next_join_) join(ledger, now, plant_now);
  for (const SessionId id : std::exchange(old_slices_, {})) {
    const auto found = sessions_.find(id);
    if (found == sessions_.end()) continue;
    Session& session = found->second;
    session.slice_is_old = false;
    if (!session.fed) continue;
    // A dead process's registration may have overtaken its successor's, which makes another when it comes back.
    session.is_registered(ledger.tables()) ? tell(session, protocol::slice_for(ledger.tables(), session.hosted))
                                           : close(id);
  }
}

void Feed::propose_start(const ledger::Ledger& ledger, Start start, PlantTime now) {
  protocol::Started& started = start.started;
  const ChainPtr chain = ledger.find(started.chain);
  if (!chain || !is_instant(started.first_release_us)) return;
  const auto holding = std::ranges::find(chain->grants, started.grant, &Holding::id);
  if (holding == chain->grants.end() || holding->phase != Phase::installing) return;
  const Session* source = owners_[holding->spec->source];
  if (source == nullptr || source->id != start.session) return;
  // A source whose clock has jumped ahead must not put its chain's start, and the end of the old grant, into the
  // future.
  const Cycles cycles(*holding->spec);
  Micros& first_us = started.first_release_us;
  const Micros latest_us = micros(now) + cycles.length_us();
  if (first_us - latest_us > micros(timers::kOverdueAfter))
    first_us = cycles.first_release(cycles.phase_of(first_us), latest_us);
  log_.propose({ledger::Started{std::move(started.chain), started.grant, started.first_release_us}}, {});
}

void Feed::join(const ledger::Ledger& ledger, HostTime now, PlantTime plant_now) {
  next_join_ = now + kJoinEvery;
  std::size_t nodes = 0;
  std::vector<SessionId> joined;
  // The newest session of an agent wins over one that it has left behind.
  std::ranges::sort(joining_);
  for (const SessionId id : std::exchange(joining_, {})) {
    const auto found = sessions_.find(id);
    if (found == sessions_.end()) continue;
    Session& session = found->second;
    if (!session.subscription || !session.confirmed || session.fed) continue;
    if (!session.is_registered(ledger.tables())) {
      close(id);
      continue;
    }
    if (nodes >= kNodesJoinedAtOnce) {
      joining_.push_back(id);
      continue;
    }
    for (const NodeIndex node : session.hosted) {
      if (owners_[node] != nullptr) close(owners_[node]->id);
      owners_[node] = &session;
    }
    session.fed = true;
    ++subscribers_;
    nodes += session.hosted.size();
    joined.push_back(id);
  }
  std::erase_if(joined, [&](SessionId id) { return !sessions_.contains(id); });
  std::vector<Joiner> joiners;
  for (const SessionId id : joined) {
    Session& session = sessions_.at(id);
    const bool has_counted = std::exchange(session.subscription->had_table, true) && has_devices(session);
    joiners.push_back({session.hosted, has_counted ? counts_.informed_until(session.hello.boot) : kNever});
    tell(session, protocol::Welcome{session.subscription->number, {std::nullopt, micros(plant_now)}});
  }
  const std::vector<std::string> tables = welcome(ledger, joiners, counts_);
  for (std::size_t index = 0; index < joined.size(); ++index) outgoing(sessions_.at(joined[index])) += tables[index];
}

// The message waits for at most `hold`, or with none until the next one, and goes sooner if a later one does.
template <class Make>
void Feed::tell_hosts(std::span<const NodeIndex> nodes, Make make, std::optional<Duration> hold, HostTime now) {
  absl::InlinedVector<Session*, 16> told;
  for (const NodeIndex node : nodes) {
    Session* session = owners_[node];
    if (session != nullptr && std::ranges::find(told, session) == told.end()) told.push_back(session);
  }
  if (told.empty()) return;
  message_.clear();
  Encoder(message_).put(protocol::ToAgent(make()));
  for (Session* session : told) {
    (hold == Duration::zero() ? outgoing(*session) : session->out) += message_;
    if (hold > Duration::zero() && !session->held_until)
      held_.emplace_back(session->held_until.emplace(now + *hold), session->id);
  }
}

void Feed::on_change(const ledger::Change& change, HostTime now) {
  if (subscribers_ == 0) return;
  const ChainPtr& before = change.before;
  const Chain& after = *change.after;
  const bool rescue = after.state == State::displaced;
  const bool was_out = before && before->state == State::displaced;
  const Duration usual_hold = std::max(least_hold_, Duration(flood_.hold(subscribers_, micros(now))));
  const Duration hold = rescue || was_out ? Duration::zero() : usual_hold;
  const auto install = [&](const Holding& holding) {
    const std::vector<NodeIndex> path = protocol::path_of(*plant_, *holding.grant);
    const bool in_flood = micros(hold) >= FloodGauge::kLongHold;
    tell_hosts(
        path,
        [&] {
          return protocol::Install{holding, path, after.changed_us, rescue, in_flood};
        },
        hold, now);
  };
  // What is freed goes first, since what is added may take its slots.
  for_each_only_in(before, change.after, [&](const Holding& holding) {
    // A grant that has drained carries nothing, so that news is not worth waking an agent: it goes with the next.
    const bool drained = holding.phase == Phase::draining && ledger::drained_at(holding) <= after.changed_us;
    const auto remove = [&] { return protocol::Remove{holding.id, after.changed_us}; };
    tell_hosts(protocol::path_of(*plant_, *holding.grant), remove, drained ? std::nullopt : std::optional(hold), now);
  });
  for_each_only_in(change.after, before, [&](const Holding& holding) {
    install(holding);
    if (!rescue) flood_.count_grant(micros(now));
  });
  if (!before) return;
  for (const Holding& holding : after.grants) {
    const auto was = std::ranges::find(before->grants, holding.id, &Holding::id);
    if (was == before->grants.end()) continue;
    if (was->spec != holding.spec) install(holding);
    if (was->phase == holding.phase) continue;
    const auto update = [&] { return protocol::Update{holding.id, holding.phase, holding.start_us, holding.stop_us}; };
    tell_hosts(std::array{holding.spec->source, holding.spec->sink}, update, hold, now);
  }
  if (before->duty == after.duty) return;
  const auto end = [&] {
    return protocol::EndDuty{after.id(), before->duty->generation, ledger::end_of_duty(*before, after)};
  };
  const auto begin = [&] { return protocol::BeginDuty{after.id(), *after.duty, after.spec->attached}; };
  if (before->duty && (!after.duty || after.duty->generation != before->duty->generation))
    tell_hosts({&before->duty->sink, 1}, end, hold, now);
  if (after.duty) tell_hosts({&after.duty->sink, 1}, begin, hold, now);
}

void Feed::on_registered(const std::vector<NodeIndex>& nodes) {
  const auto renew = [&](Session* session) {
    if (session != nullptr && !std::exchange(session->slice_is_old, true)) old_slices_.push_back(session->id);
  };
  for (const NodeIndex node : protocol::hosted_by(*plant_, nodes)) {
    renew(owners_[node]);
    for (const Plant::Port& port : plant_->ports(node)) renew(owners_[port.to]);
  }
}

void Feed::start_over(const ledger::Tables& tables) {
  plant_ = tables.plant;
  std::vector<SessionId> leaving;
  for (auto& [id, session] : sessions_) {
    stop_feeding(session);
    look_up_nodes(session);
    if (!session.subscription || !session.confirmed) continue;
    // Its address must be registered again. It may be dead and replaced by now, so it has to ask for that itself.
    (session.is_registered(tables) ? joining_ : leaving).push_back(id);
  }
  for (const SessionId id : leaving) close(id);
  owners_.assign(plant_->nodes().size(), nullptr);
  next_join_ = kLongAgo;
}

void Feed::ask_tallies(const protocol::AskTallies& ask) {
  for (auto& [id, session] : sessions_) {
    if (session.fed && (ask.query != 0 || has_devices(session))) tell(session, ask);
  }
}

bool Feed::has_devices(const Session& session) const {
  return std::ranges::any_of(session.hosted,
                             [&](NodeIndex node) { return plant_->nodes()[node].kind == NodeKind::device; });
}

Feed::Output Feed::take_output(HostTime now) {
  for (const SessionId id : unsent_) {
    const auto found = sessions_.find(id);
    if (found != sessions_.end()) release(found->second);
  }
  unsent_.clear();
  for (; !held_.empty() && held_.front().first <= now; held_.pop_front()) {
    const auto found = sessions_.find(held_.front().second);
    if (found != sessions_.end() && found->second.held_until == held_.front().first) release(found->second);
  }
  return std::exchange(out_, {});
}

HostTime Feed::next_work() const {
  return std::min(held_.empty() ? host_time(kNever) : held_.front().first,
                  joining_.empty() ? host_time(kNever) : next_join_);
}

void Feed::release(Session& session) {
  session.unsent = false;
  session.held_until.reset();
  out_.frames.emplace_back(session.id, std::exchange(session.out, {}));
}

void Feed::on_closed(SessionId id) {
  const auto found = sessions_.find(id);
  if (found == sessions_.end()) return;
  stop_feeding(found->second);
  sessions_.erase(found);
}

void Feed::reject(SessionId id, std::string why) {
  out_.frames.emplace_back(id, encode(protocol::ToAgent(protocol::Rejected{std::move(why)})));
  close(id);
}

void Feed::close(SessionId id) {
  out_.close.push_back(id);
  on_closed(id);
}

void Feed::stop_feeding(Session& session) {
  if (!std::exchange(session.fed, false)) return;
  for (const NodeIndex node : session.hosted) owners_[node] = nullptr;
  --subscribers_;
}

std::string& Feed::outgoing(Session& session) {
  if (!std::exchange(session.unsent, true)) unsent_.push_back(session.id);
  return session.out;
}

void Feed::tell(Session& session, const protocol::ToAgent& message) { Encoder(outgoing(session)).put(message); }

}  // namespace hollowmere::feed
