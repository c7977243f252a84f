#include "feed/feed.h"

#include <fmt/core.h>
#include <xxhash.h>
#include <algorithm>
#include <iterator>

#include "base/codec.h"
#include "base/overloaded.h"
#include "base/sorted.h"
#include "feed/agent_view.h"
#include "feed/own_word.h"
#include "feed/welcome.h"
#include "ledger/reports.h"
#include "model/graph.h"
#include "model/hosted.h"
#include "model/timers.h"
#include "net/contact.h"
#include "protocol/agent_input.h"

namespace hollowmere::feed {
namespace {

// Tables cost a scan of the ledger, so agents that come together share one.
constexpr Duration kJoinEvery = std::chrono::milliseconds(10);
// An agent answers each question once, and an election can lose the answer.
constexpr Duration kAskAgainAfter = std::chrono::milliseconds(100);
// Reports on chains wait while the controller does not serve. Agents repeat them, so further ones are dropped.
constexpr std::size_t kMostWaitingReports = 250'000;

std::uint64_t digest_of(const auto& message, std::uint64_t seed = 0) {
  const std::string bytes = encode(message);
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

std::vector<NodeIndex> nodes_named(const Plant& plant, const protocol::Hello& hello) {
  std::vector<NodeIndex> named;
  for (const std::string& name : hello.nodes) {
    const std::optional<NodeIndex> node = plant.find_node(name);
    if (node && has_own_agent(plant, *node)) named.push_back(*node);
  }
  sort_and_drop_repeats(named);
  return named;
}

}  // namespace

bool Feed::Session::is_registered(const ledger::Tables& tables) const {
  return std::ranges::all_of(
      named, [&](NodeIndex node) { return tables.addresses[node] == hello.address && !tables.is_inherited(node); });
}

void Feed::on_frame(SessionId id, std::string_view bytes, ledger::ShortKey key) try {
  for (protocol::AgentFrame frame(bytes); frame.next();) {
    protocol::ToController message = frame.message();
    const auto found = sessions_.find(id);
    if (std::holds_alternative<protocol::Hello>(message) != (found == sessions_.end())) return close(id);
    const Overloaded take{[&](protocol::Hello& hello) { greet(id, std::move(hello), key); },
                          [&](protocol::Heartbeat& heartbeat) {
                            const protocol::Beat beat{heartbeat.local_us, heartbeat.plant_us, heartbeat.wants_ack};
                            take_word(found->second, std::move(heartbeat));
                            hear(found->second, beat);
                          },
                          [&](const protocol::Beat& beat) { hear(found->second, beat); },
                          [&](const protocol::Relayed& relayed) {
                            if (!found->second.named.empty() && !is_foreign(found->second)) listeners_.relayed(relayed);
                          },
                          [&](const protocol::Subscribe& subscription) { subscribe(found->second, subscription); },
                          [&](protocol::Unsubscribe) {
                            stop_feeding(found->second);
                            found->second.subscription.reset();
                          },
                          [&](protocol::Started& started) {
                            starts_.push_back({id, std::move(started)});
                          },
                          [&](protocol::Confirmed& report) { reports_.emplace_back(id, std::move(report)); },
                          [&](protocol::Checked& report) { reports_.emplace_back(id, std::move(report)); },
                          [&](protocol::Testimony& testimony) { testimonies_.take(id, std::move(testimony)); },
                          [&](protocol::HostCheck& check) { answer(found->second, std::move(check)); },
                          [&](protocol::Vacated& answer) {
                            if (found->second.fed) vacating_.note(found->second.hosted, answer);
                          },
                          [&](protocol::Tallies& tallies) {
                            found->second.owes_tallies = false;
                            listeners_.tallies(found->second.hello.boot, found->second.named, std::move(tallies));
                          },
                          [&](protocol::Misses& misses) {
                            if (!found->second.was_asked_for_misses) return;
                            keep_own_word(misses, *plant_, found->second.hosted);
                            listeners_.misses(found->second.hello.address, std::move(misses));
                          },
                          [&](protocol::Timings& timings) { keep(found->second, std::move(timings)); }};
    std::visit(take, message);
    if (starts_.size() > kMostWaitingReports) starts_.pop_back();
    if (reports_.size() > kMostWaitingReports) reports_.pop_back();
  }
} catch (const DecodeError&) {
  close(id);
}

void Feed::greet(SessionId id, protocol::Hello hello, ledger::ShortKey key) {
  if (hello.version != protocol::kVersion) {
    return reject(
        id, fmt::format("the agent speaks version {}, and this controller {}", hello.version, protocol::kVersion));
  }
  Session& session = sessions_.emplace(id, Session{id, std::move(hello), key}).first->second;
  if (plant_) {
    session.named = nodes_named(*plant_, session.hello);
    session.hosted = hosted_by(*plant_, session.named);
  }
  reject_if_old(session);
}

void Feed::reject_if_old(const Session& session) {
  if (session.hello.feature_version >= feature_version_) return;
  reject(session.id, fmt::format("the cluster uses feature version {}, and this agent supports up to {}; install a "
                                 "newer release of Hollowmere",
                                 feature_version_, session.hello.feature_version));
}

std::vector<NodeIndex> Feed::nodes_below(std::uint32_t version, const ledger::Tables& tables,
                                         const std::function<bool(NodeIndex)>& is_gone) const {
  std::vector<std::optional<std::uint32_t>> least(tables.addresses.size());
  for (const auto& [id, session] : sessions_) {
    for (const NodeIndex node : session.named) {
      // An agent that hangs keeps its connections, also once another has taken its place.
      if (tables.addresses[node].empty() || tables.addresses[node] == session.hello.address)
        least[node] = std::min(least[node].value_or(version), session.hello.feature_version);
    }
  }
  std::vector<NodeIndex> nodes;
  for (NodeIndex node = 0; node < least.size(); ++node) {
    if (!tables.plant->has_part(node_part(node))) continue;
    if (tables.health[node_part(node)].condition == Condition::failed && is_gone(node)) continue;
    if (least[node] ? *least[node] < version : !tables.addresses[node].empty()) nodes.push_back(node);
  }
  return nodes;
}

void Feed::on_arrival(const Arrival& arrival) {
  if (!arrival.frame) return on_hang_up(arrival.session);
  if (!arrival.beat) return on_frame(arrival.session, *arrival.frame, arrival.key);
  if (const auto known = repeats_.find(arrival.session); known != repeats_.end() && !arrival.heartbeat) {
    const auto [node, digest] = known->second;
    const protocol::Beat& beat = *arrival.beat;
    if (beat.plant_us && listeners_.repeat({node, digest, beat.local_us, *beat.plant_us})) return;
  }
  const auto found = sessions_.find(arrival.session);
  if (found == sessions_.end()) return close(arrival.session);
  if (arrival.heartbeat) take_word(found->second, std::move(*arrival.heartbeat));
  hear(found->second, *arrival.beat);
}

void Feed::on_hang_up(SessionId id) {
  if (const auto found = sessions_.find(id); found != sessions_.end()) {
    for (const NodeIndex node : found->second.named) {
      if (listeners_.rival(node, found->second.hello)) continue;  // the node's words are not this agent's
      if (const std::optional<PlantTime> spoke = listeners_.rival(node, {})) last_words_[node] = *spoke;
    }
  }
  close(id);
}

void Feed::take_word(Session& session, protocol::Heartbeat heartbeat) {
  session.word = std::move(heartbeat);
  session.own_word.reset();
  repeats_.erase(session.id);
}

void Feed::hear(Session& session, const protocol::Beat& beat) {
  listeners_.before_heartbeat(session.hello);
  if (is_foreign(session)) return listeners_.heartbeat(session.hello.boot, {.local_us = beat.local_us});
  if (std::ranges::any_of(session.named,
                          [&](NodeIndex node) { return listeners_.rival(node, session.hello).has_value(); })) {
    return listeners_.heartbeat(session.hello.boot,
                                {.local_us = beat.local_us, .plant_us = beat.plant_us, .era = session.word.era});
  }
  if (!session.own_word) {
    protocol::Heartbeat& word = session.own_word.emplace(session.word);
    keep_own_word(word, session.hosted);
    protocol::Beat().apply_to(word);
    word.digest = 0;
    word.digest = digest_of(word, session.hello.boot);
  }
  beat.apply_to(*session.own_word);
  listeners_.heartbeat(session.hello.boot, *session.own_word);
  if (const std::vector<NodeIndex>& nodes = session.own_word->links.nodes; !nodes.empty())
    repeats_[session.id] = {nodes.front(), session.own_word->digest};
}

void Feed::keep(Session& session, protocol::Timings timings) const {
  if (!plant_) return;
  keep_own_word(timings, *plant_, session.hosted);
  timings.nodes.value = session.named;
  session.timings = std::make_shared<const protocol::Timings>(std::move(timings));
}

// The asker may have had a later plant than this controller has.
void Feed::answer(const Session& session, protocol::HostCheck check) {
  if (!session.fed || (check.epoch == epoch_ && check.revision > revision_)) return;
  const auto is_known = [&](NodeIndex host) { return std::ranges::count(check.hosts, host) > 0; };
  std::erase_if(check.devices, [&](NodeIndex device) {
    return device >= plant_->nodes().size() || !plant_->has_part(node_part(device)) ||
           std::ranges::all_of(possible_hosts(*plant_, device), is_known);
  });
  check.is_answer = true;
  if (!check.devices.empty()) tell(session, std::move(check));
}

std::vector<protocol::TimingsPtr> Feed::timings(const ledger::Tables& tables) const {
  std::vector<protocol::TimingsPtr> all;
  for (const auto& [id, session] : sessions_) {
    if (session.timings && session.is_registered(tables)) all.push_back(session.timings);
  }
  return all;
}

void Feed::subscribe(Session& session, const protocol::Subscribe& subscription) {
  stop_feeding(session);
  session.subscription = subscription;
  session.confirmed = false;
  session.waits_since.reset();
  log_.barrier([this, id = session.id, number = subscription.number] { admitting_.emplace_back(id, number); });
}

Feed::Session* Feed::find_subscriber(SessionId id, std::uint64_t number) {
  const auto found = sessions_.find(id);
  if (found == sessions_.end()) return nullptr;
  Session& session = found->second;
  return session.subscription && session.subscription->number == number ? &session : nullptr;
}

// Only after the barrier is this controller's plant surely the present one.
void Feed::admit(Session& session, const ledger::Tables& tables, PlantTime now) {
  if (is_foreign(session)) return reject(session.id, "its time and its table are another cluster's", true);
  // An agent goes on without a node that a plant change has removed, or that a restored backup lacks.
  if (!session.subscription->had_table) {
    const bool may_be_restored = tables.epoch > 1;
    const std::vector<std::string>& names = session.hello.nodes;
    for (const std::string& name : names) {
      const std::optional<NodeIndex> node = plant_->find_node(name);
      if (auto complaint = node ? why_it_runs_no_agent(*plant_, *node) : std::nullopt)
        return reject(session.id, std::move(*complaint));
      if (!node && !may_be_restored && std::ranges::find(plant_->nodes(), name, &Node::id) == plant_->nodes().end())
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
  if (yields(session, tables, now)) return;
  if (was_replaced(session, tables)) return reject(session.id, "another agent has served its nodes meanwhile", true);
  session.follows_restore |=
      std::ranges::any_of(session.named, [&](NodeIndex node) { return tables.is_inherited(node); });
  log_.propose({ledger::Register{session.named, session.hello.address, session.key, false, session.hello.machine}},
               [this, id = session.id, number = session.subscription->number](const ledger::CommitResult&) {
                 admitting_.emplace_back(id, number);
               });
}

void Feed::register_key(const Session& session, const ledger::Tables& tables) {
  const auto is_anothers = [&](NodeIndex node) { return tables.agent_key(node) != session.key; };
  if (session.fed && std::ranges::any_of(session.named, is_anothers) && !tables.access->has_revoked(session.key))
    log_.propose({ledger::Register{session.named, session.hello.address, session.key, true}}, {});
}

// A node's agent keeps it for as long as a controller or a neighbour hears it, and until its lease on its devices has
// run out (agent/device_lease.h).
bool Feed::yields(Session& session, const ledger::Tables& tables, PlantTime now) {
  const bool is_new = !session.subscription->had_table;
  for (const NodeIndex node : session.named) {
    const std::string& holder = tables.addresses[node];
    const PlantTime spoke = listeners_.rival(node, session.hello).value_or(plant_time(-kNever));
    // A process that has had a table may itself be the one that the neighbours hear.
    const bool asks_neighbours = is_new && !holder.empty() && holder != session.hello.address;
    const PlantTime heard = std::max(spoke, asks_neighbours ? listeners_.last_heard(node) : spoke);
    // After a plain restart the old process has hung up and fallen silent at once, and there is nothing to wait for.
    // But one that has no connection here may also be running, and be heard through another controller.
    const auto is_holder = [&](const auto& other) { return other.second.hello.address == holder; };
    const auto last_word = last_words_.find(node);
    const bool has_hung_up = last_word != last_words_.end() && spoke - last_word->second < timers::kOverdueAfter;
    const bool has_ended = holder.empty() || (has_hung_up && heard - spoke < timers::kOverdueAfter);
    if (is_new && has_ended && std::ranges::none_of(sessions_, is_holder)) continue;
    // A process whose very socket another one has got cannot wake up again.
    const bool has_its_socket = net::address_in(holder) == net::address_in(session.hello.address);
    if (now - heard >= (has_its_socket ? timers::kOverdueAfter : timers::kFailAfter)) continue;
    // One that has just died is heard too, until its neighbours have missed it. So only later words count.
    if (!session.waits_since) session.waits_since = now;
    if (heard - *session.waits_since < timers::kMostPatience + timers::kHeartbeatEvery ||
        now - heard >= timers::kOverdueAfter) {
      admitting_.emplace_back(session.id, session.subscription->number);
      return true;
    }
    const std::string& id = plant_->nodes()[node].id;
    listeners_.second_agent(fmt::format("{} from {}", id, net::address_in(session.hello.address)));
    reject(session.id, fmt::format("the agent at {} serves node {}; stop that one first if this one is to replace it",
                                   net::address_in(holder), id));
    return true;
  }
  return false;
}

bool Feed::is_foreign(const Session& session) const {
  return session.word.cluster != 0 && cluster_ != 0 && session.word.cluster != cluster_;
}

bool Feed::was_replaced(const Session& session, const ledger::Tables& tables) const {
  const auto is_anothers = [&](NodeIndex node) { return tables.addresses[node] != session.hello.address; };
  return has_devices(session) && std::ranges::any_of(session.named, is_anothers) &&
         counts_.has_successor(session.hello.boot);
}

void Feed::work(ledger::Ledger& ledger, HostTime now, PlantTime plant_now) {
  std::tie(epoch_, revision_) = std::tie(ledger.tables().epoch, ledger.tables().revision);
  if (std::exchange(feature_version_, ledger.tables().feature_version) != feature_version_) {
    for (auto next = sessions_.begin(); next != sessions_.end();) reject_if_old((next++)->second);
    for (const auto& [id, session] : sessions_) register_key(session, ledger.tables());
  }
  for (Start& start : starts_) propose_start(ledger, std::move(start), plant_now);
  starts_.clear();
  for (auto& [id, report] : std::exchange(reports_, {})) {
    const auto found = sessions_.find(id);
    if (found != sessions_.end() && found->second.fed)
      std::visit([&](auto& one) { propose(ledger, found->second, std::move(one)); }, report);
  }
  if (testimonies_.has_work()) pass_on_testimonies(ledger, now);
  vacating_.work(ledger.tables(), now, plant_now, log_, [this](NodeIndex sender, const protocol::AskVacate& ask) {
    if (owners_[sender] != nullptr) tell(*owners_[sender], ask);
  });
  if (now >= next_ask_) {
    next_ask_ = now + kAskAgainAfter;
    ask_for_confirmations(ledger, plant_now - kAskAgainAfter);
  }
  for (const auto& [id, number] : std::exchange(admitting_, {})) {
    if (Session* session = find_subscriber(id, number)) admit(*session, ledger.tables(), plant_now);
  }
  if (returning_.awaited() && now >= next_count_) count_returning_agents(ledger.tables(), now);
  if (!old_contacts_.empty())
    orders_.emplace_back(order::SetContacts{contacts_of(ledger.tables(), std::exchange(old_contacts_, {}))});
  if (!joining_.empty() && now >= next_join_) order_tables(ledger, now, plant_now);
  order_slices(ledger);
}

Place Feed::keep_place(const Session& session) {
  return std::get<Place>(orders_.emplace_back(Place{session.id, ++places_}));
}

void Feed::renew_slice(Session& session) {
  if (session.place_for_slice) return;
  session.place_for_slice = keep_place(session);
  old_slices_.push_back(session.id);
}

void Feed::order_slices(ledger::Ledger& ledger) {
  std::vector<Recipient> recipients;
  for (const SessionId id : std::exchange(old_slices_, {})) {
    const auto found = sessions_.find(id);
    if (found == sessions_.end() || !found->second.place_for_slice) continue;
    Session& session = found->second;
    register_key(session, ledger.tables());
    // A dead process's registration may have overtaken its successor's, which makes another when it comes back.
    if (session.is_registered(ledger.tables())) {
      recipients.push_back({*std::exchange(session.place_for_slice, std::nullopt), session.hosted});
    } else {
      close(id);
    }
  }
  if (!recipients.empty()) orders_.emplace_back(std::make_shared<const Welcome>(ledger.view(), std::move(recipients)));
}

void Feed::count_returning_agents(const ledger::Tables& tables, HostTime now) {
  next_count_ = now + timers::kHeartbeatEvery;
  absl::flat_hash_set<std::string_view> connected(sessions_.size());
  for (const auto& [id, session] : sessions_) connected.insert(session.hello.address);
  returning_.count(tables, connected, now);
}

void Feed::propose_once(std::uint64_t subject, ledger::Command command) {
  if (!proposed_.insert(subject).second) return;
  log_.propose(std::move(command), [this, subject](const ledger::CommitResult&) { proposed_.erase(subject); });
}

void Feed::propose_start(const ledger::Ledger& ledger, Start start, PlantTime now) {
  protocol::Started& started = start.started;
  const ChainPtr chain = ledger.find(started.chain);
  if (!chain || !is_instant(started.first_release_us)) return;
  const auto holding = std::ranges::find(chain->grants, started.grant, &Holding::id);
  const auto command = [&] { return ledger::Started{started.chain, started.grant, started.first_release_us}; };
  if (holding == chain->grants.end() || !ledger::is_news(ledger.tables(), *chain, command())) return;
  // The report may be old, and its chain would give up a path that works. The source repeats it.
  if (chain->duty && chain->state != State::displaced && listeners_.doubts && listeners_.doubts(*holding->grant))
    return;
  if (!is_common(*holding->grant, start, now)) return;
  // A source whose clock has jumped ahead must not put its chain's start, and the end of the old grant, into the
  // future.
  const Cycles cycles(*holding->spec);
  Micros& first_us = started.first_release_us;
  const Micros latest_us = std::max(micros(now), holding->from_us) + cycles.length_us();
  if (first_us - latest_us > micros(timers::kOverdueAfter))
    first_us = cycles.first_release(cycles.phase_of(first_us), latest_us);
  propose_once(started.grant, {command()});
}

bool Feed::is_common(const Grant& grant, Start& start, PlantTime now) {
  const auto session = sessions_.find(start.session);
  if (session == sessions_.end()) return false;
  const auto sources = starting_hosts_of(*plant_, grant);
  const auto is_its_own = [&](NodeIndex node) { return std::ranges::binary_search(session->second.hosted, node); };
  const Session* first = owners_[sources.front()];
  if (std::ranges::all_of(sources, is_its_own)) return first == &session->second;

  // Agents repeat their reports until the grant has started or gone, so old ones can be forgotten. Ids ascend.
  while (!partial_starts_.empty() && partial_starts_.begin()->second.began + timers::kPromise < now)
    partial_starts_.erase(partial_starts_.begin());
  protocol::Started& started = start.started;
  const auto known = partial_starts_.try_emplace(started.grant, PartialStart{now}).first;
  for (const NodeIndex node : sources) {
    if (is_its_own(node)) known->second.by_source[node] = started;
  }
  // The first source's controller may not hear the others. So once the reports are repeated, any controller tells.
  const bool is_to_tell = first != nullptr || known->second.began + timers::kHeartbeatEvery / 2 < now;
  if (!is_to_tell || known->second.by_source.size() < sources.size()) return false;
  for (const auto& [node, other] : known->second.by_source)
    started.first_release_us = std::max(started.first_release_us, other.first_release_us);
  partial_starts_.erase(known);
  return true;
}

void Feed::propose(const ledger::Ledger& ledger, const Session& session, protocol::Confirmed report) {
  const ChainPtr chain = ledger.find(report.chain);
  if (!chain || !is_instant(report.switched_us)) return;
  ledger::Confirm confirm{std::move(report.chain), report.order, {}, report.switched_us, report.unbroken_until_us};
  std::ranges::set_intersection(chain->unconfirmed, session.hosted, std::back_inserter(confirm.sources));
  if (ledger::is_news(ledger.tables(), *chain, confirm)) propose_once(digest_of(confirm), {confirm});
}

void Feed::propose(const ledger::Ledger& ledger, const Session& session, protocol::Checked report) {
  constexpr std::size_t kLongestCause = 400;
  const ChainPtr chain = ledger.find(report.chain);
  if (!chain || report.cause.size() > kLongestCause) return;
  const auto holding = std::ranges::find(chain->grants, report.grant, &Holding::id);
  if (holding == chain->grants.end()) return;
  const std::optional<NodeIndex> node = reporter_of(*plant_, *holding, report.check);
  if (!node || !std::ranges::binary_search(session.hosted, *node)) return;
  // Frames may stay away since the path has failed, which the ledger does not know yet. The agent repeats its report.
  const bool rests_on_path =
      report.finding == Finding::idle || (report.finding == Finding::failed && report.check.kind == Check::arrival);
  if (rests_on_path && listeners_.doubts && listeners_.doubts(*holding->grant)) return;
  ledger::Checked checked{std::move(report.chain), report.grant, report.check, report.finding, std::move(report.cause)};
  if (ledger::is_news(ledger.tables(), *chain, checked)) propose_once(digest_of(checked), {checked});
}

void Feed::ask_for_confirmations(const ledger::Ledger& ledger, PlantTime unchanged_since) {
  if (subscribers_ == 0) return;
  for (const ChainPtr& chain : ledger.unconfirmed_chains()) {
    if (plant_time(chain->changed_us) > unchanged_since) continue;
    const Session* asked = nullptr;
    for (const NodeIndex source : chain->unconfirmed) {
      const Session* session = owners_[source];
      if (session != nullptr && std::exchange(asked, session) != session) tell(*session, ask_confirm_for(*chain));
    }
  }
}

std::vector<SessionId> Feed::attach_joiners(const ledger::Tables& tables) {
  std::vector<SessionId> joined;
  // The newest session of an agent wins over one that it has left behind.
  std::ranges::sort(joining_);
  for (const SessionId id : std::exchange(joining_, {})) {
    const auto found = sessions_.find(id);
    if (found == sessions_.end()) continue;
    Session& session = found->second;
    if (!session.subscription || !session.confirmed || session.fed) continue;
    if (!session.is_registered(tables)) {
      close(id);
      continue;
    }
    for (const NodeIndex node : session.hosted) {
      if (owners_[node] != nullptr) close(owners_[node]->id);
      owners_[node] = &session;
    }
    session.fed = true;
    ++subscribers_;
    orders_.emplace_back(order::Attach{id, session.hosted});
    joined.push_back(id);
  }
  std::erase_if(joined, [&](SessionId id) { return !sessions_.contains(id); });
  return joined;
}

void Feed::order_tables(ledger::Ledger& ledger, HostTime now, PlantTime plant_now) {
  next_join_ = now + kJoinEvery;
  if (!making_tables_.expired()) return;
  std::vector<Recipient> recipients;
  for (const SessionId id : attach_joiners(ledger.tables())) {
    Session& session = sessions_.at(id);
    protocol::Subscribe& subscription = *session.subscription;
    const bool has_counted = std::exchange(subscription.had_table, true) && has_devices(session);
    tell(session, protocol::Welcome{subscription.number,
                                    {std::nullopt, micros(plant_now)},
                                    cluster_,
                                    std::exchange(session.follows_restore, false)});
    recipients.push_back({keep_place(session), session.hosted, std::exchange(subscription.bookmark, std::nullopt),
                          has_counted ? counts_.informed_until(session.hello.boot) : kNever});
    register_key(session, ledger.tables());
  }
  if (recipients.empty()) return;
  const auto welcome = std::make_shared<const Welcome>(ledger.view(), std::move(recipients), counts_);
  making_tables_ = welcome;
  orders_.emplace_back(welcome);
  ask_for_confirmations(ledger, plant_time(kNever));
}

void Feed::on_change(ledger::StatusChange change) {
  testimonies_.on_change(*change.after);
  if (subscribers_ > 0) orders_.emplace_back(std::move(change));
}

void Feed::on_registered(const std::vector<NodeIndex>& nodes) {
  const auto renew = [&](Session* session) {
    if (session != nullptr) renew_slice(*session);
  };
  for (const NodeIndex node : hosted_by(*plant_, nodes)) {
    renew(owners_[node]);
    for (const Plant::Port& port : plant_->ports(node)) renew(owners_[port.to]);
  }
  if (plant_->has_segments()) old_contacts_.insert(old_contacts_.end(), nodes.begin(), nodes.end());
}

void Feed::on_revoked(const ledger::Tables& tables, ledger::ShortKey key) {
  std::vector<NodeIndex> nodes;
  for (NodeIndex node = 0; node < tables.agent_keys.size(); ++node) {
    if (tables.agent_keys[node] == key) nodes.push_back(node);
  }
  on_registered(nodes);
}

// A table describes the ways across passive switches, and those depend on the whole plant.
void Feed::on_new_plant(const ledger::Tables& tables, const PlantChange* change) {
  follow_plant(tables, plant_->has_segments() || tables.plant->has_segments(),
               change != nullptr && change->only_adds ? &change->concerned : nullptr);
}

// Without a list, all nodes are concerned.
void Feed::follow_plant(const ledger::Tables& tables, bool renews_tables, const std::vector<NodeIndex>* concerned) {
  const NodeIndex first_new = concerned != nullptr ? plant_->nodes().size() : 0;
  plant_ = tables.plant;
  if (concerned == nullptr) {
    may_count_.clear();
    old_contacts_.clear();
  }
  may_count_.resize(plant_->nodes().size());
  for (NodeIndex node = first_new; node < plant_->nodes().size(); ++node) {
    if (plant_->has_segments()) old_contacts_.push_back(node);
    if (plant_->nodes()[node].kind != NodeKind::device) continue;
    for (const NodeIndex host : possible_hosts(*plant_, node)) may_count_[host] = true;
  }
  const auto is_concerned = [&](NodeIndex node) { return std::ranges::binary_search(*concerned, node); };
  std::vector<SessionId> leaving;
  for (auto& [id, session] : sessions_) {
    const bool awaits_nodes = session.named.size() < session.hello.nodes.size();
    if (concerned != nullptr && !awaits_nodes && std::ranges::none_of(session.hosted, is_concerned)) continue;
    session.named = nodes_named(*plant_, session.hello);
    if (std::vector<NodeIndex> hosted = hosted_by(*plant_, session.named); renews_tables || hosted != session.hosted) {
      stop_feeding(session);
      session.hosted = std::move(hosted);
      session.own_word.reset();
      repeats_.erase(id);
    }
    if (session.fed) {
      renew_slice(session);
      continue;
    }
    if (!session.subscription || !session.confirmed) continue;
    // Its address must be registered again. It may be dead and replaced by now, so it has to ask for that itself.
    (session.is_registered(tables) ? joining_ : leaving).push_back(id);
  }
  for (const SessionId id : leaving) close(id);
  owners_.resize(plant_->nodes().size());
  orders_.emplace_back(plant_);
  if (concerned == nullptr) orders_.emplace_back(order::ForgetContacts{});
  next_join_ = kLongAgo;
}

void Feed::ask_tallies(const protocol::AskTallies& ask, const delivery::Awaited& awaited) {
  const auto is_awaited = [&](NodeIndex node) { return std::ranges::binary_search(*awaited, node); };
  for (auto& [id, session] : sessions_) {
    if (!session.fed || (session.owes_tallies && (awaited || ask.query == 0))) continue;
    if (awaited ? std::ranges::none_of(session.named, is_awaited) : ask.query == 0 && !has_devices(session)) continue;
    session.owes_tallies = true;
    tell(session, ask);
  }
}

std::vector<std::string> Feed::ask_misses(const protocol::AskMisses& ask, const ledger::Tables& tables) {
  std::vector<std::string> asked;
  for (auto& [id, session] : sessions_) {
    if (session.named.empty() || !session.is_registered(tables)) continue;
    session.was_asked_for_misses = true;
    tell(session, ask, true);
    asked.push_back(session.hello.address);
  }
  return asked;
}

void Feed::pass_on_testimonies(const ledger::Ledger& ledger, HostTime now) {
  std::vector<std::optional<SessionId>> agents(ledger.plant().nodes().size());
  for (const auto& [id, session] : sessions_) {
    if (!session.is_registered(ledger.tables())) continue;
    for (const NodeIndex node : session.hosted) agents[node] = id;
  }
  for (auto& [to, testimony] : testimonies_.work(ledger, agents, now, log_))
    tell(sessions_.at(to), std::move(testimony), true);
}

bool Feed::has_devices(const Session& session) const {
  return std::ranges::any_of(session.hosted, [&](NodeIndex node) { return may_count_[node]; });
}

void Feed::reject(SessionId id, std::string why, bool starts_afresh) {
  orders_.emplace_back(
      order::Tell{id, encode(protocol::ToAgent(protocol::Rejected{std::move(why), starts_afresh})), true});
  close(id);
}

void Feed::close(SessionId id) {
  if (const auto found = sessions_.find(id); found != sessions_.end()) {
    stop_feeding(found->second);
    testimonies_.forget(id);
    repeats_.erase(id);
    sessions_.erase(found);
  }
  orders_.emplace_back(order::Close{id});
}

void Feed::stop_feeding(Session& session) {
  if (!std::exchange(session.fed, false)) return;
  for (const NodeIndex node : session.hosted) owners_[node] = nullptr;
  session.owes_tallies = false;
  session.place_for_slice.reset();
  --subscribers_;
  orders_.emplace_back(order::Detach{session.id});
}

void Feed::tell(const Session& session, const protocol::ToAgent& message, bool overtakes) {
  orders_.emplace_back(order::Tell{session.id, encode(message), overtakes});
}

}  // namespace hollowmere::feed
