#include "rig.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <unistd.h>

#include <thread>

#include "base/check.h"
#include "format/read.h"

namespace hollowmere::api {
namespace {

constexpr Micros kPatience = 60 * kSecond;

}  // namespace

PlantPtr small_plant(const std::string& second_device) {
  return std::make_shared<const Plant>(format::read_layout(format::parse_json(fmt::format(
      R"({{"cycle_us": 1000, "slot_us": 125,
          "nodes": [{{"id": "cam", "kind": "device"}}, {{"id": "{0}", "kind": "device"}}, {{"id": "sw", "kind": "switch"}}],
          "links": [{{"id": "in", "a": "cam", "b": "sw", "mbps": 1000}}, {{"id": "out", "a": "sw", "b": "{0}", "mbps": 1000}}]}})",
      second_device))));
}

ChainPtr make_status(const std::string& id, Revision revision, State state, Micros at_us) {
  auto spec =
      std::make_shared<const Spec>(Spec{.id = id, .sink = 1, .deadline_us = 1000, .bytes = 1, .period_us = 1000});
  return std::make_shared<const Chain>(
      Chain{{.spec = spec, .state = state}, {.revision = revision, .changed_us = at_us}});
}

std::string spec_text(const std::string& id, const std::string& sink) {
  return fmt::format(R"({{"id": "{}", "source": "cam", "sink": "{}", "deadline_us": 1000, "bytes": 1}})", id, sink);
}

bool eventually(const std::function<bool()>& condition) {
  for (const Micros end = monotonic_now() + kPatience; !condition();) {
    if (monotonic_now() > end) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return true;
}

std::string ScriptedService::Write::id() const {
  return ledger::id_of(std::get<ledger::Decide>(write.command.action).steps.at(0));
}

void ScriptedService::Write::admit() const {
  static const PlantPtr kPlant = small_plant();
  done({.revision = 1, .plant = kPlant, .results = {{make_status(id(), 1, State::admitted), nullptr}}});
}

void ScriptedService::Write::refuse(Reason reason) const { done({make_refusal(reason, "scripted")}); }

ScriptedService::ScriptedService(std::size_t kept_events)
    : tables_(ledger::genesis(small_plant(), 1, true)), applied_(tables_.plant), history_(kept_events) {
  forget_history(0);
}

void ScriptedService::call(controller::Request request, std::function<void(controller::Reply)> done) {
  std::unique_lock lock(mutex_);
  if (auto* write = std::get_if<controller::Write>(&request))
    return writes_.push_back({std::move(*write), std::move(done)});
  controller::Reply reply{.revision = tables_.revision, .plant = applied_ = tables_.plant};
  if (quorum_) access_ = tables_.access;
  if (!quorum_) reply.refusal = make_refusal(Reason::no_quorum, "scripted");
  reply.cluster = std::make_shared<const controller::Cluster>();
  reply.view = std::make_shared<const ledger::Tables>(ledger::Tables{.revision = tables_.revision,
                                                                     .plant = tables_.plant,
                                                                     .chains = tables_.chains.freeze(),
                                                                     .health = tables_.health.freeze()});
  if (shown_) reply.view = shown_;
  lock.unlock();
  done(std::move(reply));
}

PlantPtr ScriptedService::plant() const {
  const std::lock_guard lock(mutex_);
  return applied_;
}

std::optional<std::vector<ChainPtr>> ScriptedService::events(Revision after, std::size_t most) const {
  return history_.read(after, most);
}

std::vector<ScriptedService::Write> ScriptedService::take_writes(std::size_t least) {
  std::vector<Write> taken;
  CHECK(eventually([&] {
    const std::lock_guard lock(mutex_);
    if (writes_.size() >= least) taken.swap(writes_);
    return taken.size() >= least;
  }));
  return taken;
}

void ScriptedService::add_chains(std::size_t count) {
  std::vector<ChainPtr> events;
  for (Revision revision = tables_.revision + 1; events.size() < count; ++revision) {
    events.push_back(make_status(fmt::format("{:0200}", revision), revision));
  }
  publish(std::move(events));
}

void ScriptedService::publish(std::vector<ChainPtr> events) {
  {
    const std::lock_guard lock(mutex_);
    for (const ChainPtr& event : events) tables_.chains.push_back(event);
    tables_.revision = events.back()->revision;
    history_.append(std::move(events));
  }
  if (wake_) wake_();
}

void ScriptedService::forget_history(Revision revision) {
  {
    const std::lock_guard lock(mutex_);
    history_.restart(tables_.revision = revision);
  }
  if (wake_) wake_();
}

void ScriptedService::show(ledger::Tables tables) {
  const std::lock_guard lock(mutex_);
  shown_ = std::make_shared<const ledger::Tables>(std::move(tables));
}

void ScriptedService::lag(PlantPtr applied, PlantPtr newest) {
  const std::lock_guard lock(mutex_);
  applied_ = std::move(applied);
  tables_.plant = std::move(newest);
}

void ScriptedService::lag(ledger::Access newest) {
  const std::lock_guard lock(mutex_);
  tables_.access = std::make_shared<const ledger::Access>(std::move(newest));
}

ledger::AccessPtr ScriptedService::access() const {
  const std::lock_guard lock(mutex_);
  return access_;
}

void ScriptedService::lose_quorum() {
  const std::lock_guard lock(mutex_);
  quorum_ = false;
}

boost::json::value Answer::json() const { return format::parse_json(body); }

Client::Client(const Server& server) : socket_(socket(AF_INET, SOCK_STREAM, 0)) {
  const timeval patience{kPatience / kSecond, 0};
  setsockopt(socket_, SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
  const sockaddr_in address{AF_INET, htons(server.port()), {htonl(INADDR_LOOPBACK)}};
  CHECK(connect(socket_, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0);
}

Client::~Client() { close(socket_); }

void Client::send(std::string_view bytes) const {
  EXPECT_EQ(::send(socket_, bytes.data(), bytes.size(), MSG_NOSIGNAL), std::ssize(bytes));
}

void Client::close_its_end() const { shutdown(socket_, SHUT_WR); }

void Client::request(std::string_view method, std::string_view target, std::string_view body,
                     std::string_view headers) const {
  send(fmt::format("{} {} HTTP/1.1\r\n{}{}Content-Length: {}\r\n\r\n{}", method, target, kAuthorization, headers,
                   body.size(), body));
}

bool Client::fill() {
  std::array<char, 16 << 10> block{};
  const ssize_t bytes = recv(socket_, block.data(), block.size(), 0);
  EXPECT_FALSE(bytes < 0 && errno == EAGAIN) << "the server neither answered nor closed";
  if (bytes > 0) input_.append(block.data(), bytes);
  return bytes > 0;
}

std::string Client::take(std::size_t bytes) {
  while (input_.size() < bytes) {
    if (!fill()) return {};
  }
  std::string taken = input_.substr(0, bytes);
  input_.erase(0, bytes);
  return taken;
}

std::string Client::take_through(std::string_view mark) {
  while (input_.find(mark) == std::string::npos) {
    if (!fill()) return {};
  }
  return take(input_.find(mark) + mark.size());
}

Answer Client::read_head() {
  const std::string head = take_through("\r\n\r\n");
  return {head.empty() ? 0 : std::stoi(head.substr(9)), head};
}

std::string Client::read_chunk() {
  const std::string size = take_through("\r\n");
  if (size.empty()) return {};
  std::string chunk = take(std::stoul(size, nullptr, 16));
  take(2);
  return chunk;
}

Answer Client::read_answer() {
  Answer answer = read_head();
  if (const std::size_t at = answer.head.find("Content-Length: "); at != std::string::npos) {
    answer.body = take(std::stoul(answer.head.substr(at + 16)));
  } else {
    for (std::string chunk; !(chunk = read_chunk()).empty();) answer.body += chunk;
  }
  return answer;
}

std::string Client::read_to_end() {
  while (fill()) {
  }
  return std::exchange(input_, {});
}

}  // namespace hollowmere::api
