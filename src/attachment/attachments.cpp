#include "attachment/attachments.h"

#include <absl/container/flat_hash_map.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <algorithm>
#include <array>
#include <deque>
#include <map>

#include "attachment/crew.h"
#include "attachment/listener.h"
#include "attachment/records.h"
#include "base/check.h"
#include "base/error.h"
#include "base/log.h"

namespace hollowmere::attachment {
namespace {

constexpr std::size_t kMostProcesses = 1024;
// Beyond this many connections that have not said who they are, the oldest is closed.
constexpr std::size_t kMostStrangers = 128;
// Attaching makes and maps two files. A program that does it in a loop must get only a small share of the thread.
constexpr Duration kBetweenAccepts{kMillisecond};
constexpr Duration kBetweenWarnings{kSecond};
constexpr HostTime kNoTime = host_time(kNever);

uid_t user_of(int socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  CHECK(getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0);
  return peer.uid;
}

}  // namespace

class Attachments::State {
 public:
  struct Entry {
    Crew crew;
    std::size_t announced = 0;
    HostTime next_expiry = kNoTime;
  };
  using Entries = std::map<Program, Entry>;

  explicit State(const Settings& settings) : listener_(settings) {
    CHECK(epoll && watch(EPOLL_CTL_ADD, listener_.descriptor(), EPOLLIN | EPOLLONESHOT));
  }

  void set_nodes(const std::vector<std::string>& nodes) {
    listener_.set_nodes(nodes);
    std::vector<int> homeless;
    for (const auto& [socket, connection] : connections_) {
      if (connection.entry && !listener_.has((*connection.entry)->first.node)) homeless.push_back(socket);
    }
    for (const int socket : homeless) drop(socket, kNotHere);
  }

  // Answers are read first, so that an agent which woke late does not blame a program that was on time.
  void poll(HostTime now) {
    if (now >= accept_again_) {
      CHECK(watch(EPOLL_CTL_MOD, listener_.descriptor(), EPOLLIN | EPOLLONESHOT));
      accept_again_ = kNoTime;
    }
    const int count = epoll_wait(epoll.get(), readable_.data(), static_cast<int>(readable_.size()), 0);
    bool knocks = false;
    for (const epoll_event& event : std::span(readable_).first(std::max(count, 0))) {
      const int socket = event.data.fd;
      socket == listener_.descriptor() ? void(knocks = true) : read(socket, now);
    }
    if (knocks) accept(now);
    if (now < next_expiry_) return;
    next_expiry_ = kNoTime;
    for (auto next = entries.begin(); next != entries.end();) {
      const auto entry = next++;
      if (entry->second.next_expiry <= now) {
        entry->second.crew.expire(now);
        settle(entry);
      } else {
        next_expiry_ = std::min(next_expiry_, entry->second.next_expiry);
      }
    }
  }

  [[nodiscard]] HostTime next_poll() const {
    const bool has_news = !events.done.empty() || !events.presence.empty();
    return has_news ? kLongAgo : std::min(next_expiry_, accept_again_);
  }

  // Follows every change of a crew.
  void settle(Entries::iterator entry) {
    auto& [crew, announced, next_expiry] = entry->second;
    if (const std::size_t ready = crew.ready(); std::exchange(announced, ready) != ready) {
      events.presence.push_back({entry->first, ready});
    }
    const bool was_first = next_expiry == next_expiry_ && next_expiry != kNoTime;
    next_expiry = crew.next_expiry();
    next_expiry_ = std::min(next_expiry_, next_expiry);
    if (crew.empty()) entries.erase(entry);
    if (!was_first) return;
    // Most turns end early, and would otherwise each wake the thread once more.
    next_expiry_ = kNoTime;
    for (const auto& [program, other] : entries) next_expiry_ = std::min(next_expiry_, other.next_expiry);
  }

  Descriptor epoll{epoll_create1(EPOLL_CLOEXEC)};
  Events events;
  Entries entries;

 private:
  static constexpr const char* kNotHere = "this agent does not serve that node now";

  struct Connection {
    Descriptor socket;
    std::optional<Entries::iterator> entry;
  };

  [[nodiscard]] bool watch(int operation, int socket, std::uint32_t what) const {
    epoll_event event{.events = what, .data = {.fd = socket}};
    return epoll_ctl(epoll.get(), operation, socket, &event) == 0;
  }

  void accept(HostTime now) {
    accept_again_ = now + kBetweenAccepts;
    Descriptor socket = listener_.accept();
    const int number = socket.get();
    if (!socket || !watch(EPOLL_CTL_ADD, number, EPOLLIN)) return;
    connections_[number].socket = std::move(socket);
    strangers_.push_back(number);
    if (strangers_.size() > kMostStrangers) drop(strangers_.front(), "it did not say who it is");
  }

  // One record at a time, so that no process can keep the others waiting.
  void read(int socket, HostTime now) {
    std::array<char, kLongestRequest + 1> bytes;  // NOLINT(cppcoreguidelines-pro-type-member-init)
    const ssize_t size = recv(socket, bytes.data(), bytes.size(), MSG_DONTWAIT);
    if (size < 0 && errno == EAGAIN) return;
    if (size <= 0) return drop(socket, {});
    try {
      obey(connections_.at(socket), read_request({bytes.data(), static_cast<std::size_t>(size)}), now);
    } catch (const InputError& error) {
      const auto& entry = connections_.at(socket).entry;
      if (entry && now >= quiet_until_) {
        quiet_until_ = now + kBetweenWarnings;
        const Program& program = (*entry)->first;
        log(Level::warning, "program_dropped",
            {{"node", program.node}, {"name", program.name}, {"cause", error.what()}});
      }
      drop(socket, error.what());
    }
  }

  void obey(Connection& connection, const Request& request, HostTime now) {
    const int socket = connection.socket.get();
    const auto* program = std::get_if<Program>(&request);
    if ((program != nullptr) == connection.entry.has_value()) throw InputError("`attach` comes first, and only once");
    if (program != nullptr) return attach(connection, *program);
    Crew& crew = (*connection.entry)->second.crew;
    const auto* answer = std::get_if<Answer>(&request);
    answer != nullptr ? crew.on_answer(socket, *answer, now) : crew.on_ready(socket, now);
    settle(*connection.entry);
  }

  void attach(Connection& connection, const Program& program) {
    if (!listener_.has(program.node)) throw InputError(kNotHere);
    if (connections_.size() - strangers_.size() >= kMostProcesses) throw InputError("too many processes are attached");
    const int socket = connection.socket.get();
    const uid_t user = user_of(socket);
    const auto entry = entries.try_emplace(program, Entry{Crew(program.role, user, events)}).first;
    try {
      entry->second.crew.join(socket, user);
    } catch (const InputError&) {
      entry->second.crew.leave(socket);
      settle(entry);
      throw;
    }
    connection.entry = entry;
    std::erase(strangers_, socket);
  }

  void drop(int socket, std::string_view why) {
    if (!why.empty()) send_record(socket, record_of(HM_REFUSED, why));
    CHECK(watch(EPOLL_CTL_DEL, socket, 0));
    if (const auto entry = connections_.at(socket).entry) {
      (*entry)->second.crew.leave(socket);
      settle(*entry);
    }
    std::erase(strangers_, socket);
    connections_.erase(socket);
  }

  Listener listener_;
  absl::flat_hash_map<int, Connection> connections_;
  std::deque<int> strangers_;
  std::array<epoll_event, kMostProcesses + kMostStrangers + 1> readable_{};
  HostTime next_expiry_ = kNoTime;
  HostTime accept_again_ = kNoTime;
  HostTime quiet_until_ = kLongAgo;
};

Attachments::Attachments(const Settings& settings) : state_(std::make_unique<State>(settings)) {}
Attachments::~Attachments() = default;

void Attachments::set_nodes(const std::vector<std::string>& nodes) { state_->set_nodes(nodes); }
int Attachments::descriptor() const { return state_->epoll.get(); }
HostTime Attachments::next_poll() const { return state_->next_poll(); }

Events Attachments::poll(HostTime now) {
  state_->poll(now);
  return std::exchange(state_->events, {});
}

std::size_t Attachments::ready(const Program& program) const {
  const auto entry = state_->entries.find(program);
  return entry == state_->entries.end() ? 0 : entry->second.announced;
}

Buffer Attachments::buffer_for(const Program& program, std::size_t size) {
  const auto entry = state_->entries.find(program);
  return entry == state_->entries.end() ? Buffer(size) : entry->second.crew.buffer(size);
}

void Attachments::call(const Program& program, Turn turn, HostTime now) {
  const auto entry = state_->entries.find(program);
  if (entry == state_->entries.end()) return state_->events.done.push_back({.tag = turn.tag, .cause = Cause::absent});
  entry->second.crew.call(std::move(turn), now);
  state_->settle(entry);
}

bool Attachments::deliver(const Program& sink, const Result& result) {
  const auto entry = state_->entries.find(sink);
  return entry != state_->entries.end() && entry->second.crew.deliver(result);
}

}  // namespace hollowmere::attachment
