#include "attachment/attachments.h"

#include <absl/container/btree_map.h>
#include <absl/container/node_hash_map.h>
#include <fmt/core.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>
#include <algorithm>
#include <array>
#include <deque>
#include <fstream>
#include <map>
#include <mutex>
#include <random>

#include "attachment/exit_watch.h"
#include "attachment/listener.h"
#include "attachment/reader.h"
#include "attachment/records.h"
#include "attachment/workers.h"
#include "base/check.h"
#include "base/error.h"
#include "base/indexed_map.h"
#include "base/inheriting_mutex.h"
#include "base/log.h"
#include "net/descriptors.h"

namespace hollowmere::attachment {

template <class Hash>
Hash AbslHashValue(Hash hash, const Program& program) {  // NOLINT(readability-identifier-naming)
  return Hash::combine(std::move(hash), program.role, program.node, program.name);
}

namespace {

// Each has two mappings of up to 4 GiB. That leaves the agent a third of its address space, and of Linux's 65,530
// mappings two thirds.
constexpr std::size_t kMostProcesses = 10'000;
// Beyond this many connections that have not said who they are, the oldest is closed.
constexpr std::size_t kMostStrangers = 128;
// Attaching makes and maps two files. A program that does it in a loop must get only a small share of the thread.
constexpr Duration kBetweenAccepts{kMillisecond};
constexpr Duration kBetweenWarnings{kSecond};
// A process that takes longer to answer its welcome hangs.
constexpr auto kToGetReady = std::chrono::seconds(1);
constexpr HostTime kNoTime = host_time(kNever);
// In an event of epoll, beside the socket: it is the process that has ended.
constexpr std::uint64_t kExit = std::uint64_t{1} << 32;

ucred peer_of(int socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  CHECK(getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0);
  return peer;
}

// A time namespace shifts the monotonic clock. A program with the SDK of an earlier release does not say by how much.
Duration clock_lead_of(int socket, const Ready& ready) {
  const Micros own_us = hm_clock_offset_us_("/proc/self/timens_offsets", 0);
  if (ready.clock_offset_us) return Duration(*ready.clock_offset_us - own_us);
  const std::string file = fmt::format("/proc/{}/timens_offsets", peer_of(socket).pid);
  return Duration(hm_clock_offset_us_(file.c_str(), own_us) - own_us);
}

// The SDK of 0.6.0 minds leases, but shows that only by stating its clock's offset, where it can read that.
bool ignores_leases(int socket, const Ready& ready) {
  if (ready.minds_leases || access("/proc/self/timens_offsets", R_OK) != 0) return false;
  std::ifstream mounts(fmt::format("/proc/{}/mounts", peer_of(socket).pid));
  for (std::string line; std::getline(mounts, line);) {
    if (line.find(" /proc proc ") != std::string::npos) return true;
  }
  return !mounts.is_open();
}

// By default Linux stops a core's real-time tasks, the agent's among them, once they have used 950 ms of a second.
bool may_be_throttled(pid_t process) {
  const int policy = process == 0 ? SCHED_OTHER : sched_getscheduler(process) & ~SCHED_RESET_ON_FORK;
  if (policy != SCHED_FIFO && policy != SCHED_RR) return false;
  Micros runtime_us = -1;
  Micros period_us = 0;
  std::ifstream("/proc/sys/kernel/sched_rt_runtime_us") >> runtime_us;
  std::ifstream("/proc/sys/kernel/sched_rt_period_us") >> period_us;
  return runtime_us >= 0 && runtime_us < period_us;
}

std::unique_ptr<Crew> new_crew(const Program& program, uid_t user, Events& events, std::uint32_t skipped) {
  if (program.role == Role::sink) return std::make_unique<Reader>(user, events, program.node, skipped);
  return std::make_unique<Workers>(user, events);
}

}  // namespace

class Attachments::State {
 public:
  struct Entry {
    std::unique_ptr<Crew> crew;
    std::size_t announced = 0;
    bool announced_hang = false;
    HostTime next_expiry = kNoTime;
    std::uint64_t number = 0;  // orders those that expire together
  };
  using Entries = IndexedMap<Program, Entry>;

  explicit State(const Settings& settings) : listener_(settings), copier_(settings.copiers) {
    CHECK(epoll && watch(EPOLL_CTL_ADD, listener_.descriptor(), EPOLLIN | EPOLLONESHOT));
    CHECK(watch(EPOLL_CTL_ADD, copier_.descriptor(), EPOLLIN));
  }

  void set_nodes(const std::vector<std::string>& nodes, const SharedDevices& shared) {
    shared_ = shared;
    listener_.set_nodes(nodes, shared);
    std::vector<std::pair<int, const char*>> leaving;
    for (const auto& [socket, connection] : connections_) {
      if (!connection.entry) continue;
      if (!listener_.has((*connection.entry)->first.node)) {
        leaving.emplace_back(socket, kNotHere);
      } else if (could_follow_its_successor(connection)) {
        leaving.emplace_back(socket, kNeedsLeases);
      }
    }
    for (const auto& [socket, why] : leaving) drop(socket, why);
  }

  // Answers are read first, so that an agent which woke late does not blame a program that was on time.
  void poll(HostTime now) {
    if (now >= bells.next_ring()) bells.ring();
    copier_.sweep(now);
    if (now >= accept_again_) {
      CHECK(watch(EPOLL_CTL_MOD, listener_.descriptor(), EPOLLIN | EPOLLONESHOT));
      accept_again_ = kNoTime;
    }
    // A connection has its socket and its process, and there are the listener and the copier.
    readable_.resize(2 * connections_.size() + 2);
    const int count = epoll_wait(epoll.get(), readable_.data(), static_cast<int>(readable_.size()), 0);
    bool knocks = false;
    for (const epoll_event& event : std::span(readable_).first(std::max(count, 0))) {
      const auto socket = static_cast<int>(event.data.u64 & ~kExit);
      knocks |= socket == listener_.descriptor();
      if (socket == copier_.descriptor()) send_copied();
      if (!connections_.contains(socket)) continue;
      // A forked child may keep the socket open. This way the last answers are still read, and then its end.
      (event.data.u64 & kExit) != 0 ? void(shutdown(socket, SHUT_RD)) : read(socket, now);
    }
    bells.end_watch(false, unheard_);
    for (const std::shared_ptr<Board>& board : std::exchange(unheard_, {})) read_board(*board, false, now);
    look(now, false);
    if (knocks) accept(now);
    std::vector<Entries::iterator> due;
    for (auto one = by_expiry_.begin(); one != by_expiry_.end() && one->first.first <= now; ++one)
      due.push_back(one->second);
    for (const auto entry : due) {
      entry->second.crew->expire(now);
      settle(entry);
    }
    bells.plan(now);
  }

  void look(HostTime now, bool stages_only) {
    bells.for_each_answered(stages_only, [&](Board& board) { read_board(board, false, now); });
    bells.plan(now);
  }

  void flush() {
    bells.ring();
    bells.end_watch(true, unheard_);
  }

  [[nodiscard]] HostTime next_poll() const {
    if (!events.empty() || !unheard_.empty()) return kLongAgo;
    return std::min({by_expiry_.empty() ? kNoTime : by_expiry_.begin()->first.first, accept_again_, bells.next_ring()});
  }

  // Follows every change of a crew.
  void settle(Entries::iterator entry) {
    auto& [crew, announced, announced_hang, next_expiry, number] = entry->second;
    const std::size_t ready = crew->ready();
    const bool hangs = crew->hangs();
    if (ready != announced || hangs != announced_hang) events.presence.push_back({entry->first, ready, hangs});
    announced = ready;
    announced_hang = hangs;
    if (const HostTime before = std::exchange(next_expiry, crew->next_expiry()); before != next_expiry) {
      by_expiry_.erase({before, number});
      if (next_expiry != kNoTime) by_expiry_.emplace(std::pair(next_expiry, number), entry);
    }
    if (!crew->empty()) return;
    by_expiry_.erase({next_expiry, number});
    entries.erase(entry);
  }

  // A source has one at most.
  [[nodiscard]] Process* process_of(const Program& source) {
    const auto entry = source.role == Role::source ? entries.find(source) : entries.end();
    return entry == entries.end() ? nullptr : &entry->second.crew->process(entry->second.crew->first_socket());
  }

  void expect(const Program& program, const Room& room) {
    if (room == Room{}) return void(rooms_.erase(program));
    rooms_[program] = room;
    if (const auto entry = entries.find(program); entry != entries.end()) entry->second.crew->fetch_pages(room);
  }

  Buffer buffer_for(const Program& program, std::size_t size) {
    std::unique_lock lock(waiting_rooms_mutex_);
    const auto found = waiting_rooms_.find(program);
    const Crew::WaitingRoom room = found != waiting_rooms_.end() ? found->second : Crew::WaitingRoom{};
    lock.unlock();
    std::optional<Buffer> shared = room.arena ? room.arena->allocate(size, room.limit) : std::nullopt;
    return shared ? std::move(*shared) : Buffer(size);
  }

  void copy_ahead(const Program& program, const Buffer& frame, HostTime until) {
    const auto entry = entries.find(program);
    if (entry == entries.end()) return;
    const auto [arena, limit] = entry->second.crew->waiting_room();
    copier_.copy_ahead(frame, *arena, limit, until);
  }

  Descriptor epoll{epoll_create1(EPOLL_CLOEXEC)};
  Events events;
  Bells bells;
  Entries entries;

 private:
  static constexpr const char* kNotHere =
      "this agent does not serve that node: check its name, and its `host` in the plant";
  static constexpr const char* kNoPlant = "this agent has yet to get the plant from a controller";
  static constexpr const char* kNoFiles = "the agent is near its limit on open files (ulimit -n, or LimitNOFILE=)";
  static constexpr const char* kNeedsLeases =
      "this device has several hosts, so its sink needs the SDK of release 0.6.0 or later; build it again";

  struct Connection {
    Descriptor socket;
    std::optional<Entries::iterator> entry;
    Process* process = nullptr;  // with `entry`
    ExitWatch exit;
    std::uint64_t board_number = 0;  // of the one that it uses, or has been offered
    std::shared_ptr<Board> board;    // once it is ready, if it takes a ring
    std::uint16_t member = 0;
    HostTime welcomed{};
    bool ignores_leases = false;
  };

  // Results cannot be taken back out of a socket, so only the program can keep from acting on them after a handover.
  [[nodiscard]] bool could_follow_its_successor(const Connection& connection) const {
    return connection.ignores_leases && shared_.contains((*connection.entry)->first.node);
  }

  [[nodiscard]] bool watch(int operation, int socket, std::uint32_t what) const {
    epoll_event event{.events = what, .data = {.u64 = static_cast<std::uint64_t>(socket)}};
    return epoll_ctl(epoll.get(), operation, socket, &event) == 0;
  }

  // Follows each process that joins or leaves the crew.
  void publish_waiting_room(Entries::iterator entry) {
    const Crew& crew = *entry->second.crew;
    const std::scoped_lock lock(waiting_rooms_mutex_);
    if (crew.empty()) return void(waiting_rooms_.erase(entry->first));
    waiting_rooms_[entry->first] = crew.waiting_room();
  }

  void send_copied() {
    for (const int socket : copier_.take_settled()) {
      const auto connection = connections_.find(socket);
      if (connection != connections_.end() && connection->second.entry) connection->second.process->send_held();
    }
  }

  void accept(HostTime now) {
    accept_again_ = now + kBetweenAccepts;
    Descriptor socket = listener_.accept();
    const int number = socket.get();
    if (!socket || !watch(EPOLL_CTL_ADD, number, EPOLLIN)) return;
    connections_[number].socket = std::move(socket);
    strangers_.push_back(number);
    if (!net::has_room_for(net::Visitor::member, number)) return drop(number, kNoFiles);
    if (strangers_.size() > kMostStrangers) drop(strangers_.front(), "it did not say who it is");
  }

  // No more than the answers to one batch, so that no process can keep the others waiting.
  void read(int socket, HostTime now) {
    const Connection& connection = connections_.at(socket);
    std::size_t left = connection.entry && !connection.board ? connection.process->loans().size() : 0;
    while (read_one(socket, now) && left > 1) --left;
  }

  void read_ring(Connection& connection, HostTime now) {
    const int socket = connection.socket.get();
    Crew& crew = *(*connection.entry)->second.crew;
    for (std::size_t left = connection.process->loans().size(); left > 0; --left) {
      const std::optional<Answer> answer = connection.process->next_answer();
      if (!answer) break;
      crew.on_answer(socket, crew.by_own_clock(socket, *answer), now);
    }
    settle(*connection.entry);
  }

  // A board that has been written over is of no use to any of its members.
  void read_board(Board& board, bool has_rung, HostTime now) {
    answering_.clear();
    const bool is_sound = board.take(answering_, has_rung);
    for (const int socket : answering_) connections_.at(socket).process->prefetch_answer();
    for (const int socket : answering_)
      is_sound ? read_ring(connections_.at(socket), now)
               : refuse(socket, "it has rung for answers that it does not owe", now);
  }

  void refuse(int socket, std::string_view why, HostTime now) {
    if (const auto& entry = connections_.at(socket).entry; entry && now >= quiet_until_) {
      quiet_until_ = now + kBetweenWarnings;
      const Program& program = (*entry)->first;
      log(Level::warning, "program_dropped", {{"node", program.node}, {"name", program.name}, {"cause", why}});
    }
    drop(socket, why);
  }

  // Returns whether there was a record, and the connection lives on.
  bool read_one(int socket, HostTime now) {
    std::array<char, kLongestRequest + 1> bytes;  // NOLINT(cppcoreguidelines-pro-type-member-init)
    const ssize_t size = recv(socket, bytes.data(), bytes.size(), MSG_DONTWAIT);
    const int failure = size < 0 ? errno : 0;
    Connection& connection = connections_.at(socket);
    // The kernel reports a reset if the other end was closed with records that it had not read.
    if (connection.entry && failure == ECONNRESET) connection.process->left_some_unread = true;
    if (size <= 0 && failure != EAGAIN) {
      if (connection.board) read_ring(connection, now);
      drop(socket, {});
    }
    if (size <= 0) return false;
    try {
      obey(connection, read_request({bytes.data(), static_cast<std::size_t>(size)}), now);
      return true;
    } catch (const InputError& error) {
      refuse(socket, error.what(), now);
      return false;
    }
  }

  void obey(Connection& connection, const Request& request, HostTime now) {
    const int socket = connection.socket.get();
    const auto* greeting = std::get_if<Attach>(&request);
    if ((greeting != nullptr) == connection.entry.has_value()) throw InputError("`attach` comes first, and only once");
    if (greeting != nullptr) return attach(connection, *greeting, now);
    Crew& crew = *(*connection.entry)->second.crew;
    if (std::holds_alternative<Bell>(request)) {
      if (!connection.board) throw InputError("it rang, but has no ring");
      return read_board(*std::shared_ptr(connection.board), true, now);
    }
    if (std::holds_alternative<Watch>(request)) return void(connection.process->watches_path = true);
    if (const auto* push = std::get_if<PushRequest>(&request)) return take_push(connection, *push);
    if (const auto* ready = std::get_if<Ready>(&request)) {
      connection.ignores_leases = (*connection.entry)->first.role == Role::sink && ignores_leases(socket, *ready);
      if (could_follow_its_successor(connection)) throw InputError(kNeedsLeases);
      crew.on_ready(socket, clock_lead_of(socket, *ready), seat(connection, *ready), now);
      if (const auto room = rooms_.find((*connection.entry)->first); room != rooms_.end())
        crew.fetch_pages(room->second);
    } else {
      crew.on_answer(socket, crew.by_own_clock(socket, std::get<Answer>(request)), now);
    }
    settle(*connection.entry);
  }

  void take_push(const Connection& connection, const PushRequest& request) {
    Process& process = *connection.process;
    if (process.source_page() == nullptr || !process.has_mapped())
      throw InputError("only a source that is ready can push");
    if (std::optional<Push> push = process.source_page()->take(request)) {
      push->source = (*connection.entry)->first;
      push->taken -= process.clock_lead;
      events.pushes.push_back(std::move(*push));
    }
  }

  std::optional<Ring::Seat> seat(Connection& connection, const Ready& ready) {
    if (connection.process->has_mapped()) throw InputError("it said twice that it is ready");
    const auto found = boards_.find(ready.board);
    if (ready.board != 0 && found == boards_.end()) throw InputError("the rest of its group has left");
    const std::shared_ptr<Board> board = ready.board != 0 ? found->second : nullptr;
    if (board) board->join(ready.member, connection.socket.get(), (*connection.entry)->second.crew->user());
    std::tie(connection.board, connection.member) = std::pair(board, ready.member);
    forget_if_unused(connection.board_number);
    if (!board) return std::nullopt;
    connection.board_number = ready.board;
    return Ring::Seat{board, ready.member, &bells, (*connection.entry)->first.role == Role::stage};
  }

  void forget_if_unused(std::uint64_t board) {
    if (const auto found = boards_.find(board); found != boards_.end() && found->second->size() == 0)
      boards_.erase(found);
  }

  void attach(Connection& connection, const Attach& greeting, HostTime now) {
    const Program& program = greeting.program;
    if (!listener_.has(program.node)) throw InputError(listener_.has_nodes() ? kNotHere : kNoPlant);
    if (connections_.size() - strangers_.size() >= kMostProcesses) throw InputError("too many processes are attached");
    const int socket = connection.socket.get();
    // A process takes up to three more.
    if (!net::has_room_for(net::Visitor::client, socket)) throw InputError(kNoFiles);
    const ucred peer = peer_of(socket);
    const auto held = entries.find(program);
    const auto* former = held != entries.end() ? dynamic_cast<const Reader*>(held->second.crew.get()) : nullptr;
    const std::uint32_t skipped = former != nullptr ? former->untaken() : 0;
    make_way(program, peer.uid, now);
    const auto [entry, is_new] = entries.try_emplace(program);
    if (is_new) entry->second = {.crew = new_crew(program, peer.uid, events, skipped), .number = ++entries_made_};
    try {
      entry->second.crew->join(socket, greeting, {++boards_made_, identity_}, copier_);
    } catch (const InputError&) {
      entry->second.crew->leave(socket);
      settle(entry);
      throw;
    }
    publish_waiting_room(entry);
    connection.entry = entry;
    connection.process = &entry->second.crew->process(socket);
    if (auto board = connection.process->new_board(peer.uid)) boards_[connection.board_number = boards_made_] = board;
    connection.welcomed = now;
    std::erase(strangers_, socket);
    connection.exit = ExitWatch(peer.pid);
    epoll_event exit{.events = EPOLLIN | EPOLLONESHOT, .data = {.u64 = kExit | socket}};
    epoll_ctl(epoll.get(), EPOLL_CTL_ADD, connection.exit.descriptor(), &exit);
    if (now >= quiet_until_ && may_be_throttled(peer.pid)) {
      quiet_until_ = now + kBetweenWarnings;
      log(Level::warning, "real_time_is_throttled",
          {{"name", program.name}, {"advice", "set kernel.sched_rt_runtime_us to -1, or a full lane stands still"}});
    }
  }

  // A source or a sink has one process, which keeps the name for as long as it answers.
  void make_way(const Program& program, uid_t user, HostTime now) {
    const auto entry = entries.find(program);
    if (entry == entries.end()) return;
    const Crew& crew = *entry->second.crew;
    const bool never_began = crew.ready() == 0 && now - connections_.at(crew.first_socket()).welcomed > kToGetReady;
    if (program.role != Role::stage && (crew.hangs() || never_began))
      return drop(crew.first_socket(), "it stopped answering, and another process has taken its name");
    if (user != crew.user()) throw InputError("another user's process is attached under that name");
    if (program.role != Role::stage) throw InputError("another process is attached under that name");
  }

  void drop(int socket, std::string_view why) {
    if (!why.empty()) send_record(socket, record_of(HM_REFUSED, why));
    CHECK(watch(EPOLL_CTL_DEL, socket, 0));
    const Connection& connection = connections_.at(socket);
    if (connection.board) connection.board->leave(connection.member, socket);
    // A bell for the others may be in its socket.
    if (connection.board && connection.board->size() > 0 && !std::ranges::count(unheard_, connection.board))
      unheard_.push_back(connection.board);
    forget_if_unused(connection.board_number);
    if (const auto entry = connection.entry) {
      connection.process->was_killed = !connection.process->loans().empty() && connection.exit.was_killed();
      (*entry)->second.crew->leave(socket);
      publish_waiting_room(*entry);
      settle(*entry);
    }
    std::erase(strangers_, socket);
    connections_.erase(socket);
  }

  Listener listener_;
  Copier copier_;
  std::map<Program, Room> rooms_;
  InheritingMutex waiting_rooms_mutex_;
  absl::flat_hash_map<Program, Crew::WaitingRoom> waiting_rooms_;
  SharedDevices shared_;
  absl::node_hash_map<int, Connection> connections_;
  std::deque<int> strangers_;
  const std::int64_t identity_ = std::int64_t{std::random_device()()} << 31 ^ monotonic_now();
  absl::flat_hash_map<std::uint64_t, std::shared_ptr<Board>> boards_;  // that are in use or on offer, by number
  std::uint64_t boards_made_ = 0;
  std::vector<std::shared_ptr<Board>> unheard_;  // whose bell may have been lost
  std::vector<int> answering_;
  std::vector<epoll_event> readable_;
  absl::btree_map<std::pair<HostTime, std::uint64_t>, Entries::iterator> by_expiry_;
  std::uint64_t entries_made_ = 0;
  HostTime accept_again_ = kNoTime;
  HostTime quiet_until_ = kLongAgo;
};

Attachments::Attachments(const Settings& settings) : state_(std::make_unique<State>(settings)) {}
Attachments::~Attachments() = default;

void Attachments::set_nodes(const std::vector<std::string>& nodes, const SharedDevices& shared) {
  state_->set_nodes(nodes, shared);
}

int Attachments::descriptor() const { return state_->epoll.get(); }
HostTime Attachments::next_poll() const { return state_->next_poll(); }

Events Attachments::poll(HostTime now) {
  state_->poll(now);
  return std::exchange(state_->events, {});
}

void Attachments::flush() { state_->flush(); }
void Attachments::begin_watch() { state_->bells.begin_watch(); }
bool Attachments::stage_has_answered() const { return state_->bells.stage_has_answered(); }

Events Attachments::look(HostTime now, bool stages_only) {
  state_->look(now, stages_only);
  return std::exchange(state_->events, {});
}

bool Attachments::ask_stages_for_bells() {
  state_->bells.ask_stages();
  return !stage_has_answered();
}

void Attachments::set_busy_core(std::optional<int> core) { state_->bells.busy_core = core.value_or(-1) + 1; }

void Attachments::excuse(Duration stall) {
  for (auto& [program, entry] : state_->entries) entry.crew->excuse(stall);
}

std::size_t Attachments::ready(const Program& program) const {
  const auto entry = state_->entries.find(program);
  return entry == state_->entries.end() ? 0 : entry->second.announced;
}

void Attachments::expect(const Program& program, const Room& room) { state_->expect(program, room); }

Buffer Attachments::buffer_for(const Program& program, std::size_t size) { return state_->buffer_for(program, size); }
void Attachments::copy_ahead(const Program& program, const Buffer& frame, HostTime until) {
  state_->copy_ahead(program, frame, until);
}

void Attachments::call(const Program& program, Turn turn, HostTime now) {
  const auto entry = state_->entries.find(program);
  if (entry == state_->entries.end()) return state_->events.done.push_back({.tag = turn.tag, .cause = Cause::absent});
  static_cast<Workers&>(*entry->second.crew).call(std::move(turn), now);
  state_->settle(entry);
  state_->bells.plan(now);
}

void Attachments::announce_turns(const Program& source, HostTime first) {
  if (Process* process = state_->process_of(source))
    process->source_page()->announce_turns(first + process->clock_lead);
}

void Attachments::announce_pushes(const Program& source, HostTime until, std::uint32_t pace_kbps) {
  if (Process* process = state_->process_of(source))
    process->source_page()->announce_pushes(until + process->clock_lead, pace_kbps);
}

void Attachments::answer_push(const Program& source, Uptake uptake) {
  if (Process* process = state_->process_of(source)) process->source_page()->answer(uptake);
}

void Attachments::deliver(const Program& sink, Result result, HostTime now) {
  const auto entry = state_->entries.find(sink);
  if (entry == state_->entries.end()) return state_->events.taken.push_back({result.tag, Cause::absent});
  static_cast<Reader&>(*entry->second.crew).deliver(std::move(result), now);
  state_->settle(entry);
  state_->bells.plan(now);
}

bool Attachments::renew_lease(const Program& sink, PlantTime from, HostTime lease) {
  const auto entry = state_->entries.find(sink);
  return entry != state_->entries.end() && static_cast<Reader&>(*entry->second.crew).renew_lease(from, lease);
}

}  // namespace hollowmere::attachment
