#include "client/client.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <algorithm>

#include "base/error.h"
#include "client/calls.h"
#include "net/credentials.h"

namespace hollowmere::client {
namespace {

constexpr Micros kTick = 20 * kMillisecond;
constexpr Micros kProbeAfter = 60 * kMillisecond;  // of quiet, and between probes
constexpr Micros kProbeTimeout = 3 * kSecond;
// How long a probe may go without a good answer. It doubles for a call each time that it is moved, so that long work
// on a starved machine ends somewhere.
constexpr Micros kFirstTolerance = 150 * kMillisecond;
// A stream has a bookmark every second.
constexpr Micros kStreamSilence = 5 * kSecond;
constexpr Micros kShunFor = 300 * kMillisecond;
constexpr Micros kLongestBackoff = 200 * kMillisecond;
constexpr Micros kWorthTelling = 2 * kSecond;
constexpr std::size_t kMaxConnections = 1024;  // to each controller
constexpr double kRoomPerAnswer = 1.0 / 16;
// A TLS handshake takes as long as a hundred requests. Meeting a backlog with ever more of them would only add to it,
// so past this many connections to a controller, one is opened each tick.
constexpr std::size_t kPromptHandshakes = 96;

void require_header_text(std::string_view text, std::string_view what) {
  if (std::ranges::all_of(text, [](char c) { return c >= ' ' && c <= '~'; })) return;
  throw InputError(fmt::format("{} may hold only printable ASCII", what));
}

// A 429 says that nothing changed, which would be untrue after an attempt whose outcome is unknown.
int weight_of(const Response& failure) {
  if (failure.status == 0) return failure.sent ? 2 : 0;
  return failure.status == 429 ? 1 : 3;
}

}  // namespace

struct Client::Call {
  std::string head;  // without Host, which depends on the controller
  std::string body;
  OnLine on_line;
  Done done;
  Micros give_up_at = kNever;
  bool changes = false;
  Micros tolerance = kFirstTolerance;
  std::size_t failures = 0;
  std::size_t steps_done = 0;      // by the last report
  std::size_t looks_at_moves = 0;  // likewise
  Response failure{0, "", false};
  ConnectionPtr connection;
  std::list<CallPtr>::iterator place;
  bool was_moved = false;   // away from a slow controller, since another had answered
  std::size_t lacking = 0;  // of a stream: the controllers in a row that could not give it, from a 410 on
};

bool Request::changes() const {
  return method != "GET" && !target.starts_with("/v1/what-if") && target.find("dry_run=true") == std::string::npos;
}

Settings Settings::only(std::size_t endpoint) const {
  Settings one = *this;
  one.endpoints = {endpoints.at(endpoint)};
  return one;
}

Client::Client(Settings settings) : Client(std::move(settings), nullptr) {}

Client::Client(Settings settings, std::shared_ptr<Loop> loop)
    : settings_(std::move(settings)),
      loop_(loop ? std::move(loop) : std::make_shared<Loop>(settings_.ca_file)),
      next_peer_(net::random_number() % settings_.endpoints.size()),
      key_prefix_(absl::BytesToHexString(net::random_bytes(12))) {
  require_header_text(settings_.token, "a token");
  for (const Endpoint& endpoint : settings_.endpoints)
    peers_.push_back({.endpoint = endpoint, .room = kMaxConnections});
}

std::string Client::head(const Request& request) {
  std::string target = request.target;
  if (!settings_.message.empty() && request.changes())
    target += (target.find('?') == std::string::npos ? "?message=" : "&message=") + escape(settings_.message);
  std::string text =
      fmt::format("{} {} HTTP/1.1\r\nAuthorization: Bearer {}\r\n", request.method, target, settings_.token);
  // This asks for reports of progress. Unlike "Prefer: processing", it ends at a proxy, which might take the first
  // report for the answer.
  text += "Connection: processing\r\n";
  if (request.method == "GET") return text;
  require_header_text(request.key, "an idempotency key");
  auto out = std::back_inserter(text);
  if (request.key.empty()) {
    fmt::format_to(out, "Idempotency-Key: {}-{}\r\n", key_prefix_, ++keys_);
  } else {
    fmt::format_to(out, "Idempotency-Key: {}\r\n", request.key);
  }
  if (request.if_match) fmt::format_to(out, "If-Match: {}\r\n", *request.if_match);
  fmt::format_to(out, "Content-Type: application/json\r\nContent-Length: {}\r\n", request.body.size());
  return text;
}

void Client::send(const Request& request, Done done) {
  begin(std::make_shared<Call>(Call{head(request), request.body, nullptr, std::move(done),
                                    monotonic_now() + settings_.patience_us, request.changes()}),
        request.overdue);
}

void Client::stream(const std::string& target, OnLine on_line, Done done) {
  begin(std::make_shared<Call>(Call{head({.target = target}), "", std::move(on_line), std::move(done)}), true);
}

Response Client::call(const Request& request) {
  const auto reply = std::make_shared<std::optional<Response>>();
  send(request, [reply](Response response) { *reply = std::move(response); });
  loop_->run_until([&] { return reply->has_value(); });
  return std::move(**reply);
}

void Client::begin(const CallPtr& call, bool first) {
  ++open_calls_;
  first ? queue_.push_front(call) : queue_.push_back(call);
  dispatch();
  if (!std::exchange(ticking_, true)) loop_->at(monotonic_now() + kTick, [this] { tick(); });
}

void Client::warm_up() {
  std::size_t open = kPromptHandshakes * peers_.size();
  const auto left = std::make_shared<std::size_t>(open);
  for (; open > 0; --open) send({.target = "/healthz"}, [left](const Response& /*reply*/) { --*left; });
  loop_->run_until([&] { return *left == 0; });
}

bool Client::needs_extra_handshake(const Peer& peer) {
  return peer.endpoint.tls && peer.idle.empty() && peer.busy() >= kPromptHandshakes;
}

Client::Peer* Client::choose(Micros now) {
  Peer* best = nullptr;
  // A slow controller keeps its calls longer, and so gets fewer.
  const auto rank = [now](const Peer& peer) {
    const bool overdue = peer.probed_at && now - *peer.probed_at > kTick;
    return std::pair(std::max({now, peer.shunned_until, overdue ? now + 1 : now}), peer.busy());
  };
  // Waiting for a busy controller is better than trying one that has just failed.
  const bool any_in_favour = std::ranges::any_of(peers_, [now](const Peer& peer) { return peer.shunned_until <= now; });
  for (std::size_t i = 1; i <= peers_.size(); ++i) {
    Peer& peer = peers_[(next_peer_ + i) % peers_.size()];
    if (any_in_favour && peer.shunned_until > now) continue;
    if (peer.busy() >= std::min(static_cast<std::size_t>(peer.room), kMaxConnections) ||
        (needs_extra_handshake(peer) && now < next_handshake_))
      continue;
    if (best == nullptr || rank(peer) < rank(*best)) best = &peer;
  }
  if (best != nullptr) next_peer_ = best - peers_.data();
  return best;
}

void Client::dispatch() {
  while (!queue_.empty()) {
    Peer* peer = choose(monotonic_now());
    if (peer == nullptr) return;
    attempt(*peer, queue_.front());
    queue_.pop_front();
  }
}

ConnectionPtr Client::take_connection(Peer& peer) {
  if (peer.idle.empty()) return loop_->connection(peer.endpoint);
  ConnectionPtr connection = std::move(peer.idle.back());
  peer.idle.pop_back();
  return connection;
}

void Client::attempt(Peer& peer, const CallPtr& call) {
  if (peer.calls.empty()) peer.quiet_since = monotonic_now();
  if (needs_extra_handshake(peer)) next_handshake_ = monotonic_now() + kTick;
  if (call->on_line) call->give_up_at = monotonic_now() + kStreamSilence;
  call->connection = take_connection(peer);
  call->place = peer.calls.insert(peer.calls.end(), call);
  // The peer's list owns the call, and a connection calls no handler once it is abandoned.
  Call* const raw = call.get();
  Connection::OnPart on_part;
  if (call->on_line) on_part = [&peer, raw](std::string& body) { take_lines(peer, *raw, body); };
  call->connection->exchange(
      std::make_shared<const std::string>(
          fmt::format("{}Host: {}\r\n\r\n{}", call->head, peer.endpoint.address.text(), call->body)),
      std::move(on_part),
      [this, &peer, raw](Response response) { answered(peer, CallPtr(*raw->place), std::move(response)); },
      [this, raw](std::string_view progress) { take_progress(*raw, progress); });
}

void Client::take_progress(Call& call, std::string_view progress) const {
  const std::vector<std::string> counts = absl::StrSplit(std::string(progress), '/');
  std::size_t done = 0;
  std::size_t total = 0;
  if (counts.size() < 3 || !absl::SimpleAtoi(counts[0], &done) || !absl::SimpleAtoi(counts[1], &total)) return;
  // The controller bounds its wait for the chains that make room.
  if (std::size_t looks = 0; absl::SimpleAtoi(counts[2], &looks) && std::exchange(call.looks_at_moves, looks) != looks)
    return void(call.give_up_at = monotonic_now() + settings_.patience_us);
  if (total == 0) return;
  if (std::exchange(call.steps_done, done) != done) call.give_up_at = monotonic_now() + settings_.patience_us;
  if (settings_.on_progress) settings_.on_progress(done, total);
}

void Client::take_lines(Peer& peer, Call& call, std::string& body) {
  call.lacking = 0;
  peer.quiet_since = peer.ready_at = monotonic_now();
  std::size_t start = 0;
  for (std::size_t end = 0; (end = body.find('\n', start)) != std::string::npos; start = end + 1) {
    call.on_line(std::string_view(body).substr(start, end - start));
  }
  body.erase(0, start);
}

void Client::answered(Peer& peer, const CallPtr& call, Response response) {
  const Micros now = monotonic_now();
  peer.calls.erase(call->place);
  if (call->connection) peer.take_back(std::exchange(call->connection, nullptr), response);
  if (response.status == 0 || response.status == 503) {
    peer.shunned_until = now + kShunFor;
    // It is asked last until it says that it is ready.
    if (response.status == 503 && peers_.size() > 1 && !peer.probed_at) peer.probed_at = now;
  } else {
    peer.quiet_since = peer.ready_at = now;
    peer.probed_at.reset();
  }
  peer.room =
      response.status == 429 ? static_cast<double>(std::max<std::size_t>(peer.busy(), 1)) : peer.room + kRoomPerAnswer;
  const bool again = response.status == 0 || response.status == 429 || response.status == 503;
  // A controller that has restarted keeps fewer revisions than the others.
  if (call->on_line && (response.status == 410 || (call->lacking > 0 && again))) {
    if (response.status == 410) call->failure = std::move(response);
    if (++call->lacking < peers_.size()) return attempt(peers_[(&peer - peers_.data() + 1) % peers_.size()], call);
    finish(call, std::move(call->failure));
    return dispatch();
  }
  // The token and the input are checked before the key, so their refusal says nothing of an earlier attempt.
  const bool skips_the_key = response.status == 400 || response.status == 401 || response.status == 403;
  if (skips_the_key && call->changes && weight_of(call->failure) > 1) response.status = 503;
  again ? retry(call, std::move(response)) : finish(call, std::move(response));
  dispatch();
}

void Client::Peer::take_back(ConnectionPtr connection, const Response& response) {
  // After one has failed, the others are most likely dead too.
  response.status == 0 ? idle.clear() : idle.push_back(std::move(connection));
}

// The controller may only be slow. Handshakes to replace hundreds of connections would then keep it so, and each is
// given a while to bring its answer, which nobody reads.
void Client::abandon(Peer& peer, const CallPtr& call, const std::string& why) {
  const ConnectionPtr connection = std::exchange(call->connection, nullptr);
  const bool sent = connection->connected();
  if (call->on_line || !sent) {
    connection->abandon();
  } else {
    const auto place = peer.unwanted.emplace(peer.unwanted.end(), connection, monotonic_now());
    connection->redirect([&peer, place](const Response& response) {
      peer.take_back(place->first, response);
      peer.unwanted.erase(place);
    });
  }
  answered(peer, call, {0, fmt::format("{}: {}", peer.endpoint.url(), why), sent});
}

void Client::retry(const CallPtr& call, Response failure) {
  if (call->on_line || weight_of(failure) >= weight_of(call->failure)) call->failure = std::move(failure);
  const auto rounds = static_cast<Micros>(++call->failures / peers_.size());
  const Micros backoff = rounds == 0 ? 0 : std::min(kMillisecond << std::min<Micros>(rounds, 10), kLongestBackoff);
  const Micros when = monotonic_now() + backoff;
  const bool nobody_there = !settings_.wait_for_controllers && !call->failure.sent && !call->was_moved && rounds > 0;
  if (call->on_line || nobody_there || when >= call->give_up_at) return finish(call, std::move(call->failure));
  if (settings_.on_delay && when - (call->give_up_at - settings_.patience_us) > kWorthTelling) {
    std::exchange(settings_.on_delay, nullptr)(call->failure);
  }
  ++retries_;
  loop_->at(when, [this, call] {
    queue_.push_front(call);
    dispatch();
  });
}

void Client::finish(const CallPtr& call, Response response) {
  --open_calls_;
  response.change = call->changes;
  if (call->changes && response.status / 100 == 2 && settings_.on_changed) settings_.on_changed();
  call->done(std::move(response));
}

void Client::tick() {
  const Micros now = monotonic_now();
  const bool any_quiet = std::ranges::any_of(
      peers_, [now](const Peer& peer) { return !peer.calls.empty() && now - peer.quiet_since > kProbeAfter; });
  for (Peer& peer : peers_) {
    if (peers_.size() > 1 && (any_quiet || peer.probed_at)) probe(peer, now);
    leave_if_silent(peer, now);
    ++peer.room;
    for (; !peer.unwanted.empty() && now - peer.unwanted.front().second > kProbeTimeout; peer.unwanted.pop_front())
      peer.unwanted.front().first->abandon();
  }
  dispatch();
  ticking_ = open_calls_ > 0;
  if (ticking_) loop_->at(now + kTick, [this] { tick(); });
}

void Client::probe(Peer& peer, Micros now) {
  if (now < peer.probe_due) return;
  if (std::exchange(peer.probing, true)) std::exchange(peer.probe, nullptr)->abandon();
  if (!peer.probe) peer.probe = take_connection(peer);
  peer.probe_due = now + kProbeTimeout;
  if (!peer.probed_at) peer.probed_at = now;
  auto request = fmt::format("GET /healthz?serving=true HTTP/1.1\r\nHost: {}\r\n\r\n", peer.endpoint.address.text());
  peer.probe->exchange(
      std::make_shared<const std::string>(std::move(request)), nullptr,
      [&peer](const Response& reply) {
        peer.probe_due = monotonic_now() + kProbeAfter;
        peer.probing = false;
        if (reply.status == 0) peer.probe.reset();
        if (reply.status != 200) return;
        peer.quiet_since = peer.ready_at = monotonic_now();
        peer.probed_at.reset();
      },
      nullptr);
}

// Leaving helps only if another controller has shown since that it works. That also keeps a stall of this process
// from being blamed on a controller.
void Client::leave_if_silent(Peer& peer, Micros now) {
  Micros doubted_for = 0;
  for (const Peer& other : peers_) {
    if (peer.probed_at && &other != &peer) doubted_for = std::max(doubted_for, other.ready_at - *peer.probed_at);
  }
  std::vector<CallPtr> leaving;
  std::ranges::copy_if(peer.calls, std::back_inserter(leaving), [&](const CallPtr& call) {
    const Micros still_for = call->connection->flowed_at() == 0 ? kNever : now - call->connection->flowed_at();
    if (now >= call->give_up_at && still_for >= (call->on_line ? kStreamSilence : settings_.patience_us)) return true;
    // On a slow link the probes wait behind a long answer.
    if (!call->on_line && still_for < kProbeTimeout) return false;
    // One that is not even connected has no work under way that leaving would waste.
    return doubted_for > (call->connection->connected() ? call->tolerance : 0);
  });
  for (const CallPtr& call : leaving) {
    call->tolerance *= 2;
    call->was_moved = true;
    abandon(peer, call, "no answer in time");
  }
}

}  // namespace hollowmere::client
