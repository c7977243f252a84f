#include "server/sessions.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>
#include <deque>
#include <mutex>

#include "base/codec.h"
#include "base/log.h"
#include "protocol/agent_input.h"

namespace hollowmere::server {
namespace {

using controller::SessionId;

// Of frames that the controller has yet to read, for each thread.
constexpr std::size_t kMostUnreadBytes = 128 << 20;

// Each thread that has agents goes through every change of the ledger, so a small plant uses only two.
constexpr std::size_t kLeastThreads = 2;
constexpr std::size_t kAgentsForAnotherThread = 1'000;

constexpr std::size_t kBriefingsAtOnce = 64;

// Why an agent may not send this frame, or nothing. It goes through the whole frame, and throws as that does.
std::optional<std::string> trespass(const net::Identity& agent, protocol::AgentFrame& frame) {
  while (frame.next()) {
    if (!frame.is_hello() || agent.every_node) continue;
    const auto hello = std::get<protocol::Hello>(frame.message());
    for (const std::string& node : hello.nodes) {
      if (!agent.speaks_for(node)) return fmt::format("this agent's certificate does not name the node {:?}", node);
    }
  }
  return std::nullopt;
}

// Nothing if every outlet needs it.
std::optional<SessionId> only_session_of(const feed::Order& order) {
  if (const auto* tell = std::get_if<feed::order::Tell>(&order)) return tell->session;
  if (const auto* place = std::get_if<feed::Place>(&order)) return place->session;
  if (const auto* briefing = std::get_if<feed::BriefingPtr>(&order)) return (*briefing)->place.session;
  return std::nullopt;
}

// Each session can hold a large frame, so a certificate may have only so many. Any of its nodes may have an agent of
// its own, with a connection that is dead and not yet closed. For any thread.
class SessionsByKey {
 public:
  explicit SessionsByKey(std::function<void(SessionId)> close) : close_(std::move(close)) {}

  // Past the limit it closes the oldest, since an agent that comes back must always get in.
  void add(const net::Identity& agent, SessionId session) {
    if (agent.every_node) return;
    const std::lock_guard lock(mutex_);
    std::deque<SessionId>& own = sessions_[agent.key_sha256];
    own.push_back(session);
    for (; own.size() > 2 * (agent.nodes.size() + 1); own.pop_front()) close_(own.front());
  }

  void remove(const net::Identity& agent, SessionId session) {
    const std::lock_guard lock(mutex_);
    const auto own = sessions_.find(agent.key_sha256);
    if (own != sessions_.end() && std::erase(own->second, session) > 0 && own->second.empty()) sessions_.erase(own);
  }

 private:
  std::function<void(SessionId)> close_;
  std::mutex mutex_;
  absl::flat_hash_map<std::string, std::deque<SessionId>> sessions_;
};

}  // namespace

class Sessions::Shard {
 public:
  Shard(feed::Outlet outlet, const Cuts& cuts, net::Loop& consumer, OnArrival on_arrival,
        std::shared_ptr<SessionsByKey> by_key)
      : outlet_(std::move(outlet)),
        cuts_(cuts),
        consumer_(consumer),
        on_arrival_(std::move(on_arrival)),
        by_key_(std::move(by_key)) {}

  net::Handlers adopt(SessionId session, const net::ConnectionPtr& connection) {
    connections_[session] = connection;
    by_key_->add(connection->identity(), session);
    backlogs_[session] = std::make_shared<Backlog>();
    return {.on_frame = [this, session](std::string_view frame) { hear(session, frame); },
            .on_close = [this, session, seat = seats](const std::string&) { end(session); }};
  }

  void take(const feed::Orders& orders) { outlet_.take(orders, host_time(monotonic_now())); }

  Micros round() {
    send(outlet_.take_output(host_time(monotonic_now())));
    if (!cuts_.agents()) {
      for (const SessionId session : std::exchange(broken_, {})) end(session);
    }
    if (!arrivals_.empty()) pass_on_arrivals();
    return micros(outlet_.next_due());
  }

  [[nodiscard]] std::size_t connections() const { return seats.use_count() - 1; }

  LoopThread thread;
  // Each connection has a copy from when it is accepted, also while it stands in line for its handshake.
  const std::shared_ptr<const void> seats = std::make_shared<char>();
  std::atomic<bool> has_been_used = false;

 private:
  // What one session has sent, and the controller has yet to read.
  struct Backlog {
    std::atomic<std::size_t> frame_bytes = 0;
    std::atomic<std::size_t> decoded_bytes = 0;
    std::atomic<std::size_t> paced = 0;
  };
  struct Unread {
    Arrival arrival;
    protocol::InputLoad load;
    std::shared_ptr<Backlog> backlog;
  };

  void pass_on_arrivals() {
    consumer_.post([this, arrivals = std::exchange(arrivals_, {})] {
      for (const auto& [arrival, load, backlog] : arrivals) {
        on_arrival_(arrival);
        if (!arrival.frame) continue;
        unread_bytes_ -= arrival.frame->size();
        backlog->frame_bytes -= arrival.frame->size();
        backlog->decoded_bytes -= load.bytes;
        backlog->paced -= load.paced;
      }
    });
  }

  void send(const feed::Outlet::Output& output) {
    for (const auto& [session, frame] : output.frames) {
      const auto found = connections_.find(session);
      if (found != connections_.end() && passes(session)) found->second->send(frame);
    }
    for (const SessionId session : output.close) end(session);
  }

  void hear(SessionId session, std::string_view bytes) try {
    if (!passes(session)) return;
    net::Connection& connection = *connections_.at(session);
    protocol::AgentFrame frame(bytes);
    if (const auto why = trespass(connection.identity(), frame)) {
      log(Level::warning, "agent_rejected", {{"cause", *why}});
      connection.send(encode(protocol::ToAgent(protocol::Rejected{*why})));
      return end(session);
    }
    const std::shared_ptr<Backlog> backlog = backlogs_.at(session);
    // Only those that have more than their share waiting pay for a flood.
    const bool floods = unread_bytes_ > kMostUnreadBytes &&
                        (backlog->frame_bytes + bytes.size()) * connections_.size() >= kMostUnreadBytes;
    if (floods || protocol::InputLoad{backlog->decoded_bytes, backlog->paced}.is_excessive()) return end(session);
    unread_bytes_ += bytes.size();
    backlog->frame_bytes += bytes.size();
    backlog->decoded_bytes += frame.load().bytes;
    backlog->paced += frame.load().paced;
    arrivals_.push_back(
        {{session, std::string(bytes), ledger::short_key(connection.identity().key_sha256)}, frame.load(), backlog});
  } catch (const DecodeError& error) {
    // It is not told Rejected, since it would then exit, and stop its chains over one report.
    log(Level::warning, "agent_rejected", {{"cause", fmt::format("a message is malformed: {}", error.what())}});
    end(session);
  }

  void end(SessionId session) {
    if (!connections_.contains(session) || !passes(session)) return;
    by_key_->remove(connections_.at(session)->identity(), session);
    connections_.extract(session).mapped()->finish();
    backlogs_.erase(session);
    arrivals_.push_back({{session, std::nullopt}});
  }

  // During a cut nothing passes, not even a close. A session that missed something cannot go on after it.
  bool passes(SessionId session) {
    if (cuts_.agents()) broken_.insert(session);
    return !broken_.contains(session);
  }

  feed::Outlet outlet_;
  const Cuts& cuts_;
  net::Loop& consumer_;
  OnArrival on_arrival_;
  std::shared_ptr<SessionsByKey> by_key_;
  absl::flat_hash_map<SessionId, net::ConnectionPtr> connections_;
  absl::flat_hash_set<SessionId> broken_;
  absl::flat_hash_map<SessionId, std::shared_ptr<Backlog>> backlogs_;
  std::vector<Unread> arrivals_;
  std::atomic<std::size_t> unread_bytes_ = 0;
};

Sessions::Sessions(std::size_t threads, std::size_t handshake_threads, const Cuts& cuts, net::Loop& consumer,
                   const OnArrival& on_arrival)
    : handshakes_(handshake_threads) {
  const auto by_key =
      std::make_shared<SessionsByKey>([this](SessionId session) { post({feed::order::Close{session}}); });
  for (std::size_t index = 0; index < threads; ++index) {
    const auto serves = [=](SessionId session) { return session % threads == index; };
    shards_.push_back(std::make_unique<Shard>(feed::Outlet(serves), cuts, consumer, on_arrival, by_key));
  }
}

Sessions::~Sessions() { stop(); }

void Sessions::start(const OnFatal& on_fatal) {
  tables_.start("tables", on_fatal);
  for (const auto& shard : shards_) shard->thread.start("agents", on_fatal, [&shard] { return shard->round(); });
}

void Sessions::stop() {
  handshakes_.stop();
  tables_.stop();
  for (const auto& shard : shards_) shard->thread.stop();
}

net::Route Sessions::route() {
  std::size_t agents = 0;
  for (const auto& shard : shards_) agents += shard->connections();
  const auto in_use =
      std::span(shards_).first(std::min(kLeastThreads + agents / kAgentsForAnotherThread, shards_.size()));
  const auto emptiest = std::ranges::min_element(in_use, {}, &Shard::connections);
  const SessionId session = ++sessions_begun_ * shards_.size() + (emptiest - in_use.begin());
  Shard& shard = **emptiest;
  shard.has_been_used = true;
  auto adopt = [&shard, session, seat = shard.seats](const auto& opened) { return shard.adopt(session, opened); };
  return {&shard.thread.loop(), {.whole_bytes = protocol::kLongestAgentFrame}, std::move(adopt), &handshakes_};
}

void Sessions::make(const feed::Welcome& welcome) {
  feed::Orders briefings;
  welcome.brief([&](feed::Briefing briefing) {
    briefings.emplace_back(std::make_shared<const feed::Briefing>(std::move(briefing)));
    if (briefings.size() == kBriefingsAtOnce) post(std::exchange(briefings, {}));
  });
  post(std::move(briefings));
}

void Sessions::send(feed::Orders orders) {
  std::vector<feed::WelcomePtr> welcomes = feed::take_welcomes(orders);
  post(std::move(orders));  // first, since they keep the places for the briefings
  for (feed::WelcomePtr& welcome : welcomes) tables_.post([this, welcome = std::move(welcome)] { make(*welcome); });
}

void Sessions::post(feed::Orders orders) {
  if (orders.empty()) return;
  const auto shared = std::make_shared<const feed::Orders>(std::move(orders));
  for (std::size_t index = 0; index < shards_.size(); ++index) {
    Shard& shard = *shards_[index];
    const auto concerns_it = [&](const feed::Order& order) {
      if (std::holds_alternative<ledger::StatusChange>(order)) return shard.has_been_used.load();
      const std::optional<SessionId> session = only_session_of(order);
      return !session || *session % shards_.size() == index;
    };
    if (std::ranges::any_of(*shared, concerns_it)) shard.thread.post([&shard, shared] { shard.take(*shared); });
  }
}

void Sessions::cuts_changed() {
  for (const auto& shard : shards_) shard->thread.post([] {});
}

}  // namespace hollowmere::server
