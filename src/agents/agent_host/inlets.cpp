#include "agent_host/inlets.h"

#include <pthread.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <mutex>
#include <utility>

#include "agent_host/parcel_reader.h"
#include "base/check.h"
#include "base/machine.h"

namespace hollowmere::agent_host {
namespace {

// A smaller frame costs less than handing it from one thread to another.
constexpr std::size_t kLargeFrame = 128 << 10;
// Further neighbours share them. Each has a receive buffer of its own.
constexpr std::size_t kMostInlets = 32;
// Just below the carrier's thread, whose timers go first.
constexpr int kRealTimePriority = 19;
// The carrier hears of a message in progress so often, which also keeps its core awake for the end of it.
constexpr Micros kTellEvery = 400;
// When the carrier is so far behind, the threads stop reading, and the kernel drops what it has no room for.
constexpr std::size_t kMostInHaul = 4'096;
constexpr std::size_t kMostNewBytes = 8 * attachment::kLargestFrame;

}  // namespace

struct Inlets::Inlet {
  Inlet(std::size_t its_number, FloodGuard::Twin its_socket, carrier::Gatherer::BufferFor buffer_for)
      : number(its_number), twin(std::move(its_socket)), gatherer(std::move(buffer_for)) {}

  const std::size_t number;
  const FloodGuard::Twin twin;
  std::size_t neighbours = 0;  // for the carrier's thread
  InheritingMutex reading;     // for the next two
  ParcelReader::Socket socket{twin.socket.get()};
  std::uint32_t overflows_told = 0;
  InheritingMutex gathering;  // it is held for one parcel at a time, since the carrier's thread may wait for it
  carrier::Gatherer gatherer;
};

// One thread's own.
class Inlets::Reader {
 public:
  explicit Reader(net::Sealer& sealer) : parcels_(sealer) {}

  // Fills `turn`.
  void read(Inlet& inlet, Haul& turn) {
    const std::scoped_lock lock(inlet.reading);
    turn.since = monotonic_now();
    parcels_.read(inlet.socket, turn.tally, [&](const net::Sealer::Opened& opened, Micros waited_us) {
      const Micros now = monotonic_now();
      if (now - std::exchange(last_read_, now) > carrier::kLongestRound) busy_since_ = now;
      const std::uint32_t dropped =
          inlet.socket.overflows - std::exchange(inlet.overflows_told, inlet.socket.overflows);
      turn.overflows += dropped;
      const std::scoped_lock one_parcel(inlet.gathering);
      turn.parcels.push_back(inlet.gatherer.take(opened.from, {opened.bytes.data(), opened.bytes.size()},
                                                 {inlet.number, now - waited_us, now, busy_since_, dropped > 0}));
      turn.new_bytes += turn.parcels.back().new_bytes;
    });
  }

 private:
  ParcelReader parcels_;
  Micros last_read_ = -kNever;
  Micros busy_since_ = 0;
};

void Inlets::Haul::clear() {
  parcels.clear();
  tally.counts.clear();
  tally.unopened = 0;
  overflows = 0;
  new_bytes = 0;
  since = kNever;
}

Inlets::Inlets(net::Sealer& sealer, FloodGuard& guard, std::size_t most_threads,
               carrier::Gatherer::BufferFor buffer_for)
    : sealer_(sealer), guard_(guard), most_threads_(most_threads), buffer_for_(std::move(buffer_for)) {}

Inlets::~Inlets() {
  is_stopping_ = true;
  if (stop_) eventfd_write(stop_.get(), 1);
}

void Inlets::expect(FloodGuard::Label label, const carrier::Landing& landing) {
  const auto known = by_label_.find(label);
  Inlet* inlet = known != by_label_.end()            ? known->second
                 : landing.most_bytes >= kLargeFrame ? choose_inlet()
                                                     : nullptr;
  if (inlet == nullptr) return;
  {
    const std::scoped_lock lock(inlet->gathering);
    inlet->gatherer.expect(landing);
  }
  if (!by_label_.try_emplace(label, inlet).second) return;
  ++inlet->neighbours;
  guard_.steer(label, inlet->twin.index);
}

void Inlets::forget(GrantId grant) {
  for (const auto& inlet : inlets_) {
    const std::scoped_lock lock(inlet->gathering);
    inlet->gatherer.forget(grant);
  }
}

void Inlets::remove_neighbour(FloodGuard::Label label) {
  if (const auto entry = by_label_.extract(label)) --entry.mapped()->neighbours;
}

// An inlet is never closed, since the kernel would then number the port's other sockets anew.
Inlets::Inlet* Inlets::choose_inlet() {
  const auto fewest = std::ranges::min_element(inlets_, {}, &Inlet::neighbours);
  if (most_threads_ > 0 && inlets_.size() < kMostInlets && (inlets_.empty() || (*fewest)->neighbours > 0)) {
    if (Inlet* opened = open_inlet()) return opened;
  }
  return inlets_.empty() ? nullptr : fewest->get();
}

// Null if the process has no open files left. The carrier's thread then reads the neighbour's frames itself.
Inlets::Inlet* Inlets::open_inlet() {
  if (inlets_.empty()) {
    epoll_ = Descriptor(epoll_create1(EPOLL_CLOEXEC));
    bell_ = Descriptor(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
    stop_ = Descriptor(eventfd(0, EFD_CLOEXEC));
    epoll_event stop{.events = EPOLLIN};
    if (!bell_ || epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, stop_.get(), &stop) != 0) return nullptr;
  }
  FloodGuard::Twin twin = guard_.open_twin();
  if (!twin.socket) return nullptr;
  ParcelReader::set_up(twin.socket.get());
  Inlet& inlet = *inlets_.emplace_back(std::make_unique<Inlet>(inlets_.size(), std::move(twin), buffer_for_));
  watch(EPOLL_CTL_ADD, inlet);
  if (threads_.size() < most_threads_) threads_.emplace_back([this] { run(); });
  return &inlet;
}

// One thread hears of it, and no other does until that has called this again.
void Inlets::watch(int operation, Inlet& inlet) const {
  epoll_event event{.events = EPOLLIN | EPOLLONESHOT, .data = {.ptr = &inlet}};
  CHECK(epoll_ctl(epoll_.get(), operation, inlet.twin.socket.get(), &event) == 0);
}

void Inlets::run() {
  pthread_setname_np(pthread_self(), "wire");
  ask_for_real_time(kRealTimePriority);
  const auto reader = std::make_unique<Reader>(sealer_);
  for (Haul turn; !is_stopping_;) {
    epoll_event event{};
    if (epoll_wait(epoll_.get(), &event, 1, -1) != 1 || event.data.ptr == nullptr) continue;
    Inlet& inlet = *static_cast<Inlet*>(event.data.ptr);
    reader->read(inlet, turn);
    while (!hand_over(turn) && !is_stopping_) std::this_thread::sleep_for(Duration(kTellEvery / 4));
    watch(EPOLL_CTL_MOD, inlet);
  }
}

bool Inlets::hand_over(Haul& turn) {
  const bool is_urgent = std::ranges::any_of(turn.parcels, &carrier::Gathered::is_urgent);
  std::unique_lock lock(mutex_);
  std::ranges::move(turn.parcels, std::back_inserter(haul_.parcels));
  haul_.tally.add(turn.tally);
  haul_.overflows += turn.overflows;
  haul_.new_bytes += turn.new_bytes;
  haul_.since = std::min(haul_.since, turn.since);
  const bool is_full =
      haul_.parcels.size() + haul_.tally.counts.size() >= kMostInHaul || haul_.new_bytes >= kMostNewBytes;
  const bool is_due = is_urgent || is_full || (turn.since != kNever && turn.since - haul_.since >= kTellEvery);
  const bool rings = is_due && !std::exchange(has_rung_, true);
  lock.unlock();
  turn.clear();
  if (rings) eventfd_write(bell_.get(), 1);
  return !is_full;
}

void Inlets::take(bool has_rung, Haul& haul) {
  haul.clear();
  if (inlets_.empty()) return;
  if (eventfd_t rings = 0; has_rung) eventfd_read(bell_.get(), &rings);
  const std::scoped_lock lock(mutex_);
  std::swap(haul, haul_);
  has_rung_ = false;
}

}  // namespace hollowmere::agent_host
