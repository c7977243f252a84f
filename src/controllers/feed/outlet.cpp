#include "feed/outlet.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>

#include "base/codec.h"
#include "base/overloaded.h"
#include "feed/agent_view.h"
#include "ledger/grants/lifecycle.h"
#include "model/chain_diff.h"
#include "model/graph.h"
#include "model/hosted.h"
#include "model/segment.h"
#include "model/walk.h"
#include "protocol/management.h"

namespace hollowmere::feed {

namespace {

// The nodes that go by a grant's phase: its ends, and those that keep frames for it if it is a fallback.
Ends followers_of(const Plant& plant, const Holding& holding) {
  Ends nodes = ends_of(*holding.spec);
  const Grant& grant = *holding.grant;
  if (plant.has_segments()) {
    for (const Stretch& stretch : stretches_of(plant, grant)) nodes.push_back(stretch.host);
  }
  if (!grant.is_fallback()) return nodes;
  for (const WalkedHop& hop : walk(plant, grant)) {
    const bool follows_twin = std::ranges::any_of(hop.after(), [&](HopIndex one) { return one < grant.kept_at; });
    if (hop.index >= grant.kept_at && follows_twin) nodes.push_back(plant.from(hop.resource));
  }
  return nodes;
}

}  // namespace

std::vector<WelcomePtr> take_welcomes(Orders& orders) {
  std::vector<WelcomePtr> welcomes;
  for (const Order& order : orders) {
    if (const auto* welcome = std::get_if<WelcomePtr>(&order)) welcomes.push_back(*welcome);
  }
  std::erase_if(orders, [](const Order& order) { return std::holds_alternative<WelcomePtr>(order); });
  return welcomes;
}

void Outlet::take(std::span<const Order> orders, HostTime now) {
  const Overloaded obey{[&](const ledger::StatusChange& change) { on_change(change, now); },
                        [&](const order::Tell& order) { tell(order); },
                        [&](const Place& place) {
                          if (Session* session = find(place.session)) session->waiting.emplace_back(place.number, "");
                        },
                        [&](const BriefingPtr& briefing) { fill(*briefing); },
                        [&](const order::Attach& order) { attach(order); },
                        [&](const order::Detach& order) { detach(order.session); },
                        [&](const order::Close& order) { close(order.session); },
                        [&](const WelcomePtr& welcome) { welcome->brief([&](const Briefing& one) { fill(one); }); },
                        [&](const order::SetContacts& order) { set_contacts(order); },
                        [&](order::ForgetContacts) { contacts_ = {}; },
                        [&](const protocol::StandingAnswer& answer) { renew(answer); },
                        [&](const PlantPtr& plant) {
                          plant_ = plant;
                          owners_.resize(plant->nodes().size());
                        }};
  for (const Order& order : orders) std::visit(obey, order);
}

Outlet::Session* Outlet::find(SessionId id) {
  return !serves_ || serves_(id) ? &sessions_.try_emplace(id, Session{id}).first->second : nullptr;
}

void Outlet::attach(const order::Attach& attach) {
  ++subscribers_;
  Session* session = find(attach.session);
  if (session == nullptr) return;
  session->nodes = attach.nodes;
  for (const NodeIndex node : session->nodes) owners_[node] = session;
}

void Outlet::detach(SessionId id) {
  --subscribers_;
  Session* session = find(id);
  if (session == nullptr) return;
  for (const NodeIndex node : std::exchange(session->nodes, {})) owners_[node] = nullptr;
  session->waiting.clear();
  session->bookmark = {};
  session->owes_bookmark = false;
  contacts_.forget(id);
}

void Outlet::close(SessionId id) {
  Session* session = find(id);
  if (session == nullptr) return;
  if (session->unsent) release(*session);
  out_.close.push_back(id);
  sessions_.erase(id);
  unanswered_.erase(id);
}

void Outlet::answer(SessionId id, Micros local_us, HostTime now) {
  const protocol::StandingAnswer::Question question{local_us, now, slew_us_};
  if (!try_to_answer(id, question)) unanswered_[id] = question;
}

void Outlet::renew(const protocol::StandingAnswer& answer) {
  answer_ = answer;
  absl::erase_if(unanswered_, [&](const auto& one) { return try_to_answer(one.first, one.second); });
}

// An answer has nothing to do with the table, so it waits for no Briefing.
bool Outlet::try_to_answer(SessionId id, const protocol::StandingAnswer::Question& question) {
  if (!answer_.holds_for(question)) return false;
  if (Session* session = find(id)) Encoder(outgoing(*session)).put(protocol::ToAgent(answer_.to(question)));
  return true;
}

void Outlet::tell(const order::Tell& tell) {
  Session* session = find(tell.session);
  if (session == nullptr) return;
  (tell.overtakes || session->waiting.empty() ? outgoing(*session) : session->end_of_line()) += tell.messages;
}

void Outlet::fill(const Briefing& briefing) {
  const auto found = sessions_.find(briefing.place.session);
  if (found == sessions_.end()) return;
  Session& session = found->second;
  // It may have been detached meanwhile.
  if (session.waiting.empty() || session.waiting.front().first != briefing.place.number) return;
  if (std::exchange(session.bookmark.digest, briefing.bookmark.digest) != briefing.bookmark.digest) {
    session.out += briefing.slice;
    session.owes_bookmark = true;
  }
  session.bookmark.revision = std::max(session.bookmark.revision, briefing.bookmark.revision);
  for (const NodeIndex node : briefing.far_ends) contacts_.introduce(node, session.id, session.out);
  session.out.append(briefing.table).append(session.waiting.front().second);
  session.waiting.erase(session.waiting.begin());
  if (!session.out.empty() || (session.owes_bookmark && session.waiting.empty())) outgoing(session);
}

void Outlet::set_contacts(const order::SetContacts& order) {
  for (const protocol::Contact& contact : order.contacts) {
    for (const SessionId id : contacts_.set(contact)) outgoing(*find(id)) += encode(protocol::ToAgent(contact));
  }
}

void Outlet::introduce_ends(const Grant& grant) {
  for (const Segment& segment : segments_of(grant.hops)) {
    const NodeIndex sender = segment.sender(*plant_);
    const NodeIndex receiver = segment.receiver(*plant_);
    if (Session* session = owners_[sender]) contacts_.introduce(receiver, session->id, session->out);
    if (Session* session = owners_[receiver]) contacts_.introduce(sender, session->id, session->out);
  }
}

// The message waits for at most `hold`, or with none until the next one, and goes sooner if a later one does.
template <class Make>
void Outlet::tell_hosts(std::span<const NodeIndex> nodes, Make make, std::optional<Duration> hold, HostTime now) {
  absl::InlinedVector<Session*, 16> told;
  for (const NodeIndex node : nodes) {
    Session* session = owners_[node];
    if (session != nullptr && std::ranges::find(told, session) == told.end()) told.push_back(session);
  }
  if (told.empty()) return;
  message_.clear();
  Encoder(message_).put(protocol::ToAgent(make()));
  for (Session* session : told) {
    session->end_of_line() += message_;
    session->bookmark.revision = revision_;
    session->owes_bookmark = true;
    if (!session->waiting.empty()) continue;
    if (hold == Duration::zero()) outgoing(*session);
    if (hold > Duration::zero() && !session->held_until)
      held_.emplace_back(session->held_until.emplace(now + *hold), session->id);
  }
}

void Outlet::on_change(const ledger::StatusChange& change, HostTime now) {
  const ChainPtr& before = change.before;
  const Chain& after = *change.after;
  revision_ = after.revision;
  const bool rescue = after.state == State::displaced;
  const bool was_out = before && before->state == State::displaced;
  const Duration usual_hold = std::max(least_hold_, Duration(flood_.hold(subscribers_, micros(now))));
  const Duration hold = rescue || was_out ? Duration::zero() : usual_hold;
  const auto install = [&](const Holding& holding) {
    const auto make = [&] {
      protocol::Install message = install_for(*plant_, after, holding);
      message.in_flood = micros(hold) >= FloodGauge::kLongHold;
      return message;
    };
    if (plant_->has_segments()) introduce_ends(*holding.grant);
    tell_hosts(audience_of(*plant_, holding), make, hold, now);
  };
  if (before ? stints_for(*before) != stints_for(after) || awaits_repair(*before) != awaits_repair(after)
             : !stints_for(after).empty()) {
    std::vector<NodeIndex> hosts = audience_of(*plant_, stints_for(after));
    if (before) std::ranges::copy(audience_of(*plant_, stints_for(*before)), std::back_inserter(hosts));
    const auto stints = [&] {
      return protocol::SetStints{after.id(),     stints_for(after),    after.changed_us,
                                 after.revision, awaits_repair(after), true};
    };
    tell_hosts(hosts, stints, hold, now);
  }
  // What is freed goes first, since what is added may take its slots.
  for_each_only_in(before, change.after, [&](const Holding& holding) {
    // A grant that has drained carries nothing, so that news is not worth waking an agent: it goes with the next.
    const bool drained = holding.phase == Phase::draining && ledger::drained_at(holding) <= after.changed_us;
    const auto remove = [&] { return protocol::Remove{holding.id, after.changed_us}; };
    tell_hosts(audience_of(*plant_, holding), remove, drained ? std::nullopt : std::optional(hold), now);
  });
  for_each_only_in(change.after, before, [&](const Holding& holding) {
    install(holding);
    if (!rescue) flood_.count_grant(micros(now));
  });
  if (!before) return;
  for (const Holding& holding : after.grants) {
    const auto was = std::ranges::find(before->grants, holding.id, &Holding::id);
    if (was == before->grants.end()) continue;
    const auto terms = [](const Holding& one) {
      return std::tie(one.spec, one.from_us, one.until_us, one.is_held, one.is_candidate, one.yields_turn,
                      one.awaits_room);
    };
    const bool has_gone_on = before->interlude != after.interlude && after.interlude && after.interlude->is_unbroken &&
                             after.interlude->generation == holding.generation;
    // One that awaits its room starts all the same once its chain is out.
    const bool ends_its_wait = holding.awaits_room && install_for(*plant_, after, holding).rescue &&
                               !install_for(*plant_, *before, *was).rescue;
    if (terms(*was) != terms(holding) || has_gone_on || ends_its_wait ||
        has_news_of_states(*before, *was, after, holding))
      install(holding);
    protocol::Update news = update_for(*plant_, after, holding);
    if (news == update_for(*plant_, *before, *was)) continue;
    news.at_us = after.changed_us;
    const auto update = [&] { return news; };
    holding.spec->attached ? tell_hosts(audience_of(*plant_, holding), update, hold, now)
                           : tell_hosts(followers_of(*plant_, holding), update, hold, now);
  }
  if (before->duty != after.duty) tell_duties(*before, after, hold, now);
  if (!before->duty && !after.duty && after.over() && !before->over()) {
    for (const Holding& holding : before->grants) {
      const auto end = [&] {
        return protocol::EndDuty{after.id(), holding.generation, after.changed_us, 0, false, true};
      };
      if (holding.spec->attached && !holding.is_held && holding.phase != Phase::draining &&
          !holding.grant->is_fallback())
        tell_hosts(followers_of(*plant_, holding), end, hold, now);
    }
  }
  const auto ask = [&] { return ask_confirm_for(after); };
  if (before->order != after.order) tell_hosts(after.unconfirmed, ask, hold, now);
}

void Outlet::tell_duties(const Chain& before, const Chain& after, Duration hold, HostTime now) {
  const auto end = [&] {
    const bool passes_on = after.duty && after.duty->generation == before.duty->generation &&
                           after.duty->hosts != before.duty->hosts && after.duty->from_us == after.duty_ended_us;
    return protocol::EndDuty{after.id(),  before.duty->generation, after.duty_ended_us, before.duty->from_us, passes_on,
                             after.over()};
  };
  if (before.duty && (!after.duty || after.duty->generation != before.duty->generation ||
                      after.duty->from_us != before.duty->from_us)) {
    Ends sinks;
    for (const Duty& duty : duties_of(*before.duty)) {
      sinks.push_back(sink_host(duty));
      // It ends before it was to pass to that host, so the former host has to stop sooner too.
      if (after.duty_ended_us < duty.from_us && plant_->has_part(node_part(duty.sink)))
        std::ranges::copy(plant_->nodes()[duty.sink].hosts, std::back_inserter(sinks));
    }
    tell_hosts(sinks, end, hold, now);
  }
  if (!after.duty) return;
  for (const Duty& duty : duties_of(*after.duty)) {
    const auto begin = [&] {
      return protocol::BeginDuty{after.id(), duty, is_attached_duty(after),
                                 static_cast<bool>(after.leading().spec->trigger)};
    };
    tell_hosts(std::array{sink_host(duty)}, begin, hold, now);
  }
}

Outlet::Output Outlet::take_output(HostTime now) {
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

void Outlet::release(Session& session) {
  session.unsent = false;
  session.held_until.reset();
  if (session.waiting.empty() && std::exchange(session.owes_bookmark, false))
    Encoder(session.out).put(protocol::ToAgent(session.bookmark));
  out_.frames.emplace_back(session.id, std::exchange(session.out, {}));
}

std::string& Outlet::outgoing(Session& session) {
  if (!std::exchange(session.unsent, true)) unsent_.push_back(session.id);
  return session.out;
}

}  // namespace hollowmere::feed
