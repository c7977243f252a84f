#include "controller/agent_hub.h"

#include <fmt/core.h>
#include <algorithm>

#include "base/codec.h"
#include "base/overloaded.h"
#include "base/prefetch.h"
#include "controller/agent_view.h"
#include "controller/evidence.h"
#include "controller/welcome.h"
#include "ledger/lifecycle.h"

namespace hollowmere::controller {
namespace {

constexpr Micros kSessionTimeout = 2 * kSecond;
// Longer than an election, which agents sit out where they are.
constexpr Micros kLeaderlessFor = 500 * kMillisecond;
// Tables cost a scan of the ledger, so agents that come together share one, and a large ledger is scanned less often.
constexpr Micros kJoinEvery = 10 * kMillisecond;
constexpr std::size_t kChainsPerMicroOfPause = 2;
// When a controller stalls, all its agents come at once. Making all their tables in one go would stall this one too.
constexpr std::size_t kNodesJoinedAtOnce = 1'300;
// A new leader hands its agents to followers, but only after the repairs that came with the election.
constexpr Micros kShedAfter = 1'500 * kMillisecond;
constexpr int kShedAtOnce = 16;
constexpr int kSharedOutAtOnce = 2;  // between followers, where there is no hurry
constexpr std::size_t kMostSentAway = 65'536;

}  // namespace

void AgentHub::on_frame(SessionId id, std::string_view bytes) {
  try {
    for (Decoder in(bytes); !in.done();) {
      auto message = in.get<protocol::ToController>();
      const auto found = sessions_.find(id);
      const auto* hello = std::get_if<protocol::Hello>(&message);
      if ((hello != nullptr) != (found == sessions_.end())) return dismiss(id, protocol::TryElsewhere{});
      if (hello != nullptr) {
        greet(id, *hello);
        continue;
      }
      Session& session = found->second;
      session.heard = core_.now;
      std::visit(
          Overloaded{[](const protocol::Hello&) {}, [&](protocol::Pulse& pulse) { hear(session, std::move(pulse)); },
                     [&](protocol::Started& started) { starts_.emplace_back(id, std::move(started)); },
                     [&](protocol::Tallies& tallies) { listeners_.tallies(session.report, std::move(tallies)); }},
          message);
    }
    if (const auto found = sessions_.find(id); found != sessions_.end() && found->second.unwelcome)
      dismiss(id, protocol::TryElsewhere{});
  } catch (const DecodeError&) {
    dismiss(id, protocol::TryElsewhere{});
  }
}

void AgentHub::greet(SessionId id, const protocol::Hello& hello) {
  if (hello.version != protocol::kVersion) {
    return dismiss(id, protocol::Rejected{fmt::format("the agent speaks version {}, and this controller {}",
                                                      hello.version, protocol::kVersion)});
  }
  if (hello.plant_us && is_instant(*hello.plant_us)) core_.clock.hint(*hello.plant_us, core_.now);
  // After an outage every agent insists. Only one that insists again when sent away has nowhere else to go.
  const bool insists = hello.insist && sent_away_.contains(hello.boot);
  const bool unwelcome = !core_.serving() || listeners_.is_cut_off() || (!hello.insist && listeners_.fair_share() == 0);
  sessions_.emplace(id, Session{.id = id,
                                .report = {homes_named(hello), hello.boot},
                                .insists = insists,
                                .unwelcome = unwelcome,
                                .is_newborn = !hello.plant_us,
                                .heard = core_.now});
  if (unwelcome) return;
  // Only after the barrier is this controller's plant surely the present one.
  proposer_.barrier([this, id, hello] {
    const auto found = sessions_.find(id);
    if (found == sessions_.end()) return;
    std::vector<NodeIndex>& nodes = found->second.report.nodes = homes_named(hello);
    std::string unknown = "(none named)";
    for (const std::string& name : hello.nodes) {
      const std::optional<NodeIndex> node = core_.plant().find_node(name);
      // An agent goes on without a node that a plant change has removed, or that a restored backup lacks.
      const std::vector<Node>& ever = core_.plant().nodes();
      if (!node && !hello.plant_us && std::ranges::find(ever, name, &Node::id) == ever.end())
        return dismiss(id, protocol::Rejected{fmt::format("the plant has no node {}", name)});
      unknown = name;
    }
    if (nodes.empty() && !hello.plant_us)
      return dismiss(id, protocol::Rejected{fmt::format("the plant has no switch or edge node {}", unknown)});
    found->second.lacks_nodes = nodes.size() < hello.nodes.size();
    if (std::ranges::any_of(nodes, [&](NodeIndex node) { return core_.tables().addresses[node] != hello.address; })) {
      proposer_.propose({ledger::Register{nodes, hello.address}}, {.done = [this, id](const CommitResult& fate) {
                          if (fate.kind == CommitResult::applied) return joining_.push_back(id);
                          dismiss(id, protocol::TryElsewhere{});
                        }});
    } else {
      joining_.push_back(id);
    }
  });
}

std::vector<NodeIndex> AgentHub::homes_named(const protocol::Hello& hello) const {
  std::vector<NodeIndex> nodes;
  for (const std::string& name : hello.nodes) {
    const std::optional<NodeIndex> node = core_.ledger ? core_.plant().find_node(name) : std::nullopt;
    if (node && core_.plant().home(*node) == *node) nodes.push_back(*node);
  }
  std::ranges::sort(nodes);
  return nodes;
}

void AgentHub::hear(Session& session, protocol::Pulse pulse) {
  if (!is_instant(pulse.plant_us)) return;
  core_.clock.hint(pulse.plant_us, core_.now);
  if (!session.hosted.empty()) {
    tell(session, protocol::Clock{pulse.local_us, core_.plant_now()});
  } else if (session.report.nodes.empty()) {
    return;
  }
  const Micros heard_us = date_of(pulse, session.report, core_.plant_now());
  Report report{session.report.nodes, session.report.boot, heard_us, std::move(pulse)};
  if (!is_own_word(core_.plant(), report)) return;
  session.report = std::move(report);
  session.has_pulsed = true;
  listeners_.pulse(session.report);
}

void AgentHub::propose_starts() {
  if (!core_.serving()) starts_.clear();
  in_waves(starts_, [&](std::span<std::pair<SessionId, protocol::Started>> some) {
    ledger::Wave wave;
    for (const auto& [id, started] : some) wave.ids.push_back(started.chain);
    core_.ledger->prefetch(wave.ids);
    for (auto& [id, started] : some) propose_start(id, std::move(started));
  });
  starts_.clear();
}

void AgentHub::propose_start(SessionId id, protocol::Started started) {
  const ChainPtr chain = core_.ledger->find(started.chain);
  if (!chain || !is_instant(started.first_release_us)) return;
  const auto holding = std::ranges::find(chain->grants, started.grant, &Holding::id);
  if (holding == chain->grants.end() || holding->phase != Phase::installing) return;
  const Session* source = owners_[holding->spec->source];
  if (source == nullptr || source->id != id) return;
  proposer_.propose({ledger::Started{std::move(started.chain), started.grant, started.first_release_us}});
}

void AgentHub::join() {
  std::size_t nodes = 0;
  // The newest session of an agent wins over one that it has left behind.
  std::ranges::sort(joining_);
  joining_.erase(std::ranges::unique(joining_).begin(), joining_.end());
  std::vector<SessionId> joining;
  for (const SessionId id : std::exchange(joining_, {})) {
    const auto found = sessions_.find(id);
    if (found == sessions_.end() || !found->second.hosted.empty()) continue;
    if (nodes >= kNodesJoinedAtOnce) {
      // A sign of life keeps it from turning to another controller while it waits.
      tell(found->second, protocol::Clock{std::nullopt, core_.plant_now()});
      found->second.heard = core_.now;
      joining_.push_back(id);
      continue;
    }
    joining.push_back(id);
    const std::vector<NodeIndex> hosted = hosted_by(core_.plant(), found->second.report.nodes);
    for (const NodeIndex node : hosted) {
      if (owners_[node] != nullptr) dismiss(owners_[node]->id, protocol::TryElsewhere{});
      owners_[node] = &found->second;
    }
    nodes += hosted.size();
    owned_ += hosted.size();
    found->second.hosted = hosted;
  }
  std::erase_if(joining, [&](SessionId id) { return !sessions_.contains(id); });
  std::vector<Joiner> joiners;
  for (const SessionId id : joining) {
    Session& session = sessions_.at(id);
    const bool has_counted = !std::exchange(session.is_newborn, false) && has_devices(session);
    joiners.push_back({session.hosted, has_counted ? counts_.informed_until(session.report.boot) : kNever});
    session.heard = core_.now;
  }
  const std::vector<std::string> messages = welcome(*core_.ledger, counts_, joiners, core_.plant_now());
  for (std::size_t index = 0; index < joining.size(); ++index)
    outgoing(sessions_.at(joining[index])) += messages[index];
  // With a crowd waiting, the next scan is worth its cost already, and repairs may need those agents.
  const std::size_t scanned = is_joining() ? 0 : core_.tables().chains.size();
  next_join_ = core_.now + kJoinEvery + static_cast<Micros>(scanned / kChainsPerMicroOfPause);
}

// The message waits for at most `hold`, and goes sooner if a later one does.
template <class Make>
void AgentHub::tell_hosts(std::span<const NodeIndex> nodes, Make make, Micros hold) {
  absl::InlinedVector<Session*, 16> told;
  for (const NodeIndex node : nodes) {
    Session* session = owners_[node];
    if (session == nullptr || std::ranges::find(told, session) != told.end()) continue;
    told.push_back(session);
    prefetch<Access::write>(&session->out);
  }
  if (told.empty()) return;
  message_.clear();
  Encoder(message_).put(protocol::ToAgent(make()));
  for (Session* session : told) {
    session->out += message_;
    if (hold == 0) {
      if (!std::exchange(session->unsent, true)) unsent_.push_back(session->id);
    } else if (hold != kNever && session->held_until == kNever) {
      held_.emplace_back(session->held_until = core_.now + hold, session->id);
    }
  }
}

void AgentHub::on_change(ledger::Change change) {
  if (owned_ == 0) return;
  changes_.push_back(std::move(change));
  if (changes_.size() == kWave) feed();
}

void AgentHub::feed() {
  const Plant& plant = core_.plant();
  absl::InlinedVector<ResourceIndex, 16 * kWave> resources;
  const auto note = [&](const Holding& holding) {
    for (const Hop& hop : holding.grant->hops) plant.prefetch_ends(resources.emplace_back(hop.resource));
  };
  for (const auto& [before, after] : changes_) {
    for_each_only_in(before, after, note);
    for_each_only_in(after, before, note);
    prefetch(&owners_[after->spec->source]);
    prefetch(&owners_[after->spec->sink]);
  }
  for (const ResourceIndex resource : resources) prefetch(&owners_[plant.to(resource)]);
  for (const ledger::Change& change : changes_) pass_on(change);
  changes_.clear();
}

void AgentHub::pass_on(const ledger::Change& change) {
  const ChainPtr& before = change.before;
  const Chain& after = *change.after;
  const bool rescue = after.state == State::displaced;
  const bool was_out = before && before->state == State::displaced;
  const Micros usual_hold = std::max(core_.settings.least_hold_us, flood_.hold(sessions_.size(), core_.now));
  const Micros hold = rescue || was_out ? 0 : usual_hold;
  // What is freed goes first, since what is added may take its slots.
  for_each_only_in(before, change.after, [&](const Holding& holding) {
    // A grant that has drained carries nothing, so that news is not worth waking an agent: it goes with the next.
    const bool drained = holding.phase == Phase::draining && ledger::drained_at(holding) <= after.changed_us;
    const auto remove = [&] { return protocol::Remove{holding.id, after.changed_us}; };
    tell_hosts(path_of(core_.plant(), *holding.grant), remove, drained ? kNever : hold);
  });
  for_each_only_in(change.after, before, [&](const Holding& holding) {
    const std::vector<NodeIndex> path = path_of(core_.plant(), *holding.grant);
    const bool in_flood = hold >= FloodGauge::kLongHold;
    const auto install = [&] { return protocol::Install{holding, path, after.changed_us, rescue, in_flood}; };
    tell_hosts(path, install, hold);
    if (!rescue) flood_.count_grant(core_.now);
  });
  if (!before) return;
  for (const Holding& holding : after.grants) {
    const auto was = std::ranges::find(before->grants, holding.id, &Holding::id);
    if (was == before->grants.end() || was->phase == holding.phase) continue;
    const auto update = [&] { return protocol::Update{holding.id, holding.phase, holding.start_us, holding.stop_us}; };
    tell_hosts(std::array{holding.spec->source, holding.spec->sink}, update, hold);
  }
  if (before->duty == after.duty) return;
  const auto end = [&] {
    return protocol::EndDuty{after.id(), before->duty->generation, ledger::end_of_duty(*before, after)};
  };
  const auto begin = [&] { return protocol::BeginDuty{after.id(), *after.duty}; };
  if (before->duty) tell_hosts({&before->duty->sink, 1}, end, hold);
  if (after.duty) tell_hosts({&after.duty->sink, 1}, begin, hold);
}

void AgentHub::on_registered(const std::vector<NodeIndex>& nodes) {
  for (const NodeIndex node : hosted_by(core_.plant(), nodes)) {
    for (const Plant::Port& port : core_.plant().ports(node)) {
      Session* neighbour = owners_[port.to];
      if (neighbour != nullptr && !std::exchange(neighbour->slice_is_old, true)) old_slices_.push_back(neighbour->id);
    }
  }
}

void AgentHub::start_over() {
  feed();
  std::vector<SessionId> leaving;
  for (auto& [id, session] : sessions_) {
    // Its names may mean other nodes now, and only a new Hello looks them up and registers their address.
    const auto is_gone = [&](NodeIndex node) { return !core_.plant().has_part(node_part(node)); };
    if (session.lacks_nodes || std::ranges::any_of(session.report.nodes, is_gone)) leaving.push_back(id);
    if (!session.hosted.empty()) joining_.push_back(id);
    disown(session);
  }
  for (const SessionId id : leaving) dismiss(id, protocol::TryElsewhere{});
  owners_.assign(core_.plant().nodes().size(), nullptr);
  next_join_ = 0;
}

void AgentHub::ask_tallies(const protocol::AskTallies& ask) {
  for (auto& [id, session] : sessions_) {
    if (ask.query != 0 ? !session.hosted.empty() : has_devices(session)) tell(session, ask);
  }
}

bool AgentHub::has_devices(const Session& session) const {
  return std::ranges::any_of(session.hosted,
                             [&](NodeIndex node) { return core_.plant().nodes()[node].kind == NodeKind::device; });
}

void AgentHub::tend() {
  const Micros in_role = core_.now - core_.role_since;
  const bool useless =
      listeners_.is_cut_off() || (!core_.serving() && (core_.role.quarantined || in_role > kLeaderlessFor));
  const std::size_t surplus = sessions_.size() - std::min(sessions_.size(), listeners_.fair_share());
  const bool calm = core_.serving() && in_role > kShedAfter && !is_joining();
  auto shed = calm ? std::min<std::ptrdiff_t>(surplus, core_.leading() ? kShedAtOnce : kSharedOutAtOnce) : 0;
  std::vector<SessionId> leaving;
  if (in_role < kShedAfter || sent_away_.size() > kMostSentAway) sent_away_.clear();
  for (const auto& [id, session] : sessions_) {
    if (useless || core_.now - session.heard > kSessionTimeout) {
      leaving.push_back(id);
    } else if (!session.insists && shed-- > 0) {
      leaving.push_back(id);
      sent_away_.insert(session.report.boot);
    }
  }
  for (const SessionId id : leaving) dismiss(id, protocol::TryElsewhere{});
}

void AgentHub::dismiss_all() {
  while (!sessions_.empty()) dismiss(sessions_.begin()->first, protocol::TryElsewhere{});
}

void AgentHub::flush() {
  if (is_joining() && core_.now >= next_join_) join();
  for (const SessionId id : std::exchange(old_slices_, {})) {
    const auto found = sessions_.find(id);
    if (found == sessions_.end()) continue;
    Session& session = found->second;
    session.slice_is_old = false;
    if (!session.hosted.empty()) tell(session, slice_for(core_.tables(), session.hosted));
  }
  for (const SessionId id : unsent_) {
    const auto found = sessions_.find(id);
    if (found != sessions_.end()) release(found->second);
  }
  unsent_.clear();
  for (; next_flush() <= core_.now; held_.pop_front()) {
    const auto found = sessions_.find(held_.front().second);
    if (found != sessions_.end() && found->second.held_until == held_.front().first) release(found->second);
  }
}

void AgentHub::release(Session& session) {
  session.unsent = false;
  session.held_until = kNever;
  core_.out.to_agents.emplace_back(session.id, std::exchange(session.out, {}));
}

std::vector<Report> AgentHub::reports() const {
  std::vector<Report> reports;
  for (const auto& [id, session] : sessions_) {
    if (session.has_pulsed) reports.push_back(session.report);
  }
  return reports;
}

void AgentHub::on_closed(SessionId id) {
  const auto found = sessions_.find(id);
  if (found == sessions_.end()) return;
  disown(found->second);
  sessions_.erase(found);
}

void AgentHub::dismiss(SessionId id, const protocol::ToAgent& farewell) {
  core_.out.to_agents.emplace_back(id, encode(farewell));
  core_.out.close.push_back(id);
  on_closed(id);
}

void AgentHub::disown(Session& session) {
  for (const NodeIndex node : session.hosted) owners_[node] = nullptr;
  owned_ -= session.hosted.size();
  session.hosted.clear();
}

std::string& AgentHub::outgoing(Session& session) {
  if (!std::exchange(session.unsent, true)) unsent_.push_back(session.id);
  return session.out;
}

void AgentHub::tell(Session& session, const protocol::ToAgent& message) { Encoder(outgoing(session)).put(message); }

}  // namespace hollowmere::controller
