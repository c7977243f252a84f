#include "server/sessions.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>
#include <deque>
#include <mutex>

#include "base/codec.h"
#include "base/log.h"
#include "net/letterbox.h"
#include "protocol/lone_messages.h"

namespace hollowmere::server {
namespace {

using controller::SessionId;

// Each thread that has agents goes through every change of the ledger, so a small plant uses only two.
constexpr std::size_t kLeastThreads = 2;
constexpr std::size_t kAgentsForAnotherThread = 1'000;

constexpr std::size_t kBriefingsAtOnce = 64;

// Why an agent may not greet like this, or nothing.
std::optional<std::string> trespass(const net::Identity& agent, const protocol::Hello& hello) {
  if (agent.every_node) return std::nullopt;
  for (const std::string& node : hello.nodes) {
    if (!agent.speaks_for(node)) return fmt::format("this agent's certificate does not name the node {:?}", node);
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
    intake_.open(session, ledger::short_key(connection->identity().key_sha256));
    return {.on_frame = [this, session](std::string_view frame) { hear(session, frame); },
            .on_close = [this, session, seat = seats](const std::string&) { end(session); },
            .on_postcard = [this, session](std::string_view frame) { return reply_to(session, frame); }};
  }

  void take(const feed::Orders& orders, const std::optional<SlewMeter>& slew) {
    slew_ = slew.value_or(slew_);
    outlet_.take(orders, host_time(monotonic_now()));
  }

  Micros round() {
    letterbox.look_if_overdue();
    send(outlet_.take_output(host_time(monotonic_now())));
    if (!cuts_.agents()) {
      for (const SessionId session : std::exchange(broken_, {})) end(session);
    }
    return micros(std::min(pass_on_arrivals(host_time(monotonic_now())), outlet_.next_due()));
  }

  [[nodiscard]] std::size_t connections() const { return seats.use_count() - 1; }

  LoopThread thread;
  net::Letterbox letterbox{thread.loop()};
  // Each connection has a copy from when it is accepted, also while it stands in line for its handshake.
  const std::shared_ptr<const void> seats = std::make_shared<char>();
  std::atomic<bool> has_been_used = false;

 private:
  enum class Batch : std::uint8_t { none, on_its_way, holds_up_the_next };

  // Returns when to come back, unless the consumer wakes this thread first.
  HostTime pass_on_arrivals(HostTime now) {
    if (batch_ == Batch::none) intake_.note_read();
    if (now < intake_.next_due()) return intake_.next_due();
    Batch expected = Batch::on_its_way;
    if (batch_.compare_exchange_strong(expected, Batch::holds_up_the_next) || expected != Batch::none)
      return host_time(kNever);
    batch_ = Batch::on_its_way;
    consumer_.post([this, arrivals = intake_.collect()] {
      on_arrival_(arrivals);
      if (batch_.exchange(Batch::none) == Batch::holds_up_the_next) thread.post([] {});
    });
    return host_time(kNever);
  }

  void send(const feed::Outlet::Output& output) {
    for (const auto& [session, frame] : output.frames) {
      const auto found = connections_.find(session);
      if (found != connections_.end() && passes(session)) found->second->send(frame);
    }
    for (const SessionId session : output.close) end(session);
  }

  // An answer that brings news with it goes on the stream.
  std::string reply_to(SessionId session, std::string_view bytes) {
    hear(session, bytes);
    feed::Outlet::Output output = outlet_.take_output(host_time(monotonic_now()));
    std::string reply;
    if (auto& frames = output.frames; frames.size() == 1 && frames.front().first == session &&
                                      protocol::is_lone_ack(frames.front().second) && passes(session)) {
      reply = std::move(frames.front().second);
      frames.clear();
    }
    send(output);
    return reply;
  }

  void hear(SessionId session, std::string_view bytes) try {
    if (!passes(session)) return;
    net::Connection& connection = *connections_.at(session);
    const auto admits = [&](const protocol::Hello& hello) {
      const std::optional<std::string> why = trespass(connection.identity(), hello);
      if (!why) return true;
      log(Level::warning, "agent_rejected", {{"cause", *why}});
      connection.send(encode(protocol::ToAgent(protocol::Rejected{*why})));
      return false;
    };
    if (batch_ == Batch::none) intake_.note_read();
    outlet_.set_slew(slew_.read());
    if (!intake_.take(session, bytes, admits, outlet_, host_time(monotonic_now()))) end(session);
  } catch (const DecodeError& error) {
    // It is not told Rejected, since it would then exit, and stop its chains over one report.
    log(Level::warning, "agent_rejected", {{"cause", fmt::format("a message is malformed: {}", error.what())}});
    end(session);
  }

  void end(SessionId session) {
    if (!connections_.contains(session) || !passes(session)) return;
    by_key_->remove(connections_.at(session)->identity(), session);
    connections_.extract(session).mapped()->finish();
    intake_.close(session);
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
  feed::Intake intake_;
  std::atomic<Batch> batch_ = Batch::none;  // the consumer's thread shares only this
  SlewMeter slew_;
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

void Sessions::take_postcards_at(const net::Address& address) try {
  std::vector<net::Letterbox*> boxes;
  boxes.reserve(shards_.size());
  for (const auto& shard : shards_) boxes.push_back(&shard->letterbox);
  net::Letterbox::open_all(boxes, address);
} catch (const std::runtime_error& error) {
  log(Level::warning, "no_udp_port", {{"address", address.text()}, {"cause", error.what()}});
}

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
  return {&shard.thread.loop(),
          {.whole_bytes = protocol::kLongestAgentFrame},
          std::move(adopt),
          &handshakes_,
          &shard.letterbox};
}

void Sessions::make(const feed::Welcome& welcome) {
  feed::Orders briefings;
  welcome.brief([&](feed::Briefing briefing) {
    briefings.emplace_back(std::make_shared<const feed::Briefing>(std::move(briefing)));
    if (briefings.size() == kBriefingsAtOnce) post(std::exchange(briefings, {}));
  });
  post(std::move(briefings));
}

void Sessions::send(feed::Orders orders, const SlewMeter& slew) {
  std::vector<feed::WelcomePtr> welcomes = feed::take_welcomes(orders);
  post(std::move(orders), slew);  // first, since they keep the places for the briefings
  for (feed::WelcomePtr& welcome : welcomes) tables_.post([this, welcome = std::move(welcome)] { make(*welcome); });
}

void Sessions::post(feed::Orders orders, const std::optional<SlewMeter>& slew) {
  if (orders.empty()) return;
  const auto shared = std::make_shared<const feed::Orders>(std::move(orders));
  for (std::size_t index = 0; index < shards_.size(); ++index) {
    Shard& shard = *shards_[index];
    const auto concerns_it = [&](const feed::Order& order) {
      if (std::holds_alternative<ledger::StatusChange>(order) ||
          std::holds_alternative<protocol::StandingAnswer>(order))
        return shard.has_been_used.load();
      const std::optional<SessionId> session = only_session_of(order);
      return !session || *session % shards_.size() == index;
    };
    if (std::ranges::any_of(*shared, concerns_it))
      shard.thread.post([&shard, shared, slew] { shard.take(*shared, slew); });
  }
}

void Sessions::cuts_changed() {
  for (const auto& shard : shards_) shard->thread.post([] {});
}

}  // namespace hollowmere::server
