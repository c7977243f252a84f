// Times the replicated log alone: three members in one process, with real sockets and syncs, and no ledger.
// log_bench DIRECTORY, which must not exist and is removed afterwards. The members' own logs go to standard error.

#include <array>
#include <condition_variable>
#include <deque>
#include <future>
#include <thread>

#include "base/check.h"
#include "server/replica_host.h"
#include "timings.h"

namespace hollowmere::bench {
namespace {

namespace fs = std::filesystem;
using replica::Member;

constexpr Member kMembers = 3;
constexpr std::size_t kSnapshotBytes = 100 << 20;

replica::Bytes filler(std::size_t size) { return std::make_shared<const std::string>(size, 'x'); }

struct Load {
  const char* name;
  std::size_t bytes = 0;
  std::size_t at_once = 1;
  bool snapshots = false;     // every member saves one each second
  bool empty_member = false;  // one restarts with nothing, and is sent a snapshot
};

class Trio {
 public:
  explicit Trio(fs::path directory) : directory_(std::move(directory)) {
    net::make_loopback_credentials(directory_ / "credentials");
    const net::Credentials credentials(directory_ / "credentials");
    std::vector<net::Address> addresses;
    for (Member member = 0; member < kMembers; ++member) {
      const auto route = [this, member](net::Channel channel) { return hosts_[member]->route(channel); };
      addresses.push_back(
          {"127.0.0.1",
           listeners_.emplace_back(acceptor_.loop(), net::Address{"127.0.0.1", 0}, credentials, route).port()});
    }
    replica::seed(directory_ / "0", {{1, 1}, filler(1)});
    for (Member member = 0; member < kMembers; ++member) {
      memberships_.push_back({member, addresses, credentials});
      start(member);
    }
    acceptor_.start("acceptor", fatal);
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return std::ranges::none_of(roles_, &replica::Role::quarantined); });
  }

  ~Trio() {
    acceptor_.stop();
    for (const auto& host : hosts_) host->stop();
  }

  // From submitting an entry at member 0, which leads, until member 1 hands it out.
  void measure(const Load& load) {
    constexpr Micros kSpan = 4 * kSecond;
    const replica::Bytes data = filler(load.bytes);
    const std::jthread beside([&](const std::stop_token& stop) { disturb(load, stop); });
    std::unique_lock lock(mutex_);
    const replica::Term term = roles_[0].term;
    times_.clear();
    const auto wait_below = [&](std::size_t count) {
      CHECK(changed_.wait_for(lock, std::chrono::seconds(10),
                              [&] { return sent_.size() < count; }));  // or the lead moved
    };
    for (const Micros end = monotonic_now() + kSpan; monotonic_now() < end; wait_below(load.at_once)) {
      sent_.push_back(monotonic_now());
      hosts_[0]->submit(term, data);
    }
    wait_below(1);
    fmt::print("{:<44} {} {:>9} {:>9}\n", load.name, percentiles(times_), times_.size() * kSecond / kSpan,
               roles_[1].term - term);
  }

 private:
  static void fatal(const std::exception& error) { check_failed(error.what(), __FILE__, __LINE__); }

  void start(Member member) {
    hosts_[member] =
        std::make_unique<server::ReplicaHost>(directory_ / std::to_string(member), memberships_[member], cuts_);
    hosts_[member]->start([this, member](const std::vector<replica::Notice>& notices) { hear(member, notices); },
                          fatal);
  }

  void hear(Member member, const std::vector<replica::Notice>& notices) {
    const std::lock_guard lock(mutex_);
    for (const replica::Notice& notice : notices) {
      if (const auto* role = std::get_if<replica::Role>(&notice)) roles_[member] = *role;
      const auto* entry = std::get_if<replica::Entry>(&notice);
      if (entry == nullptr || member != 1 || entry->data->empty()) continue;
      times_.push_back(monotonic_now() - sent_.front());
      sent_.pop_front();
    }
    changed_.notify_all();
  }

  void disturb(const Load& load, const std::stop_token& stop) {
    if (load.empty_member) {
      std::promise<void> done;
      acceptor_.post([&] {  // the one thread that reads hosts_ unasked
        hosts_[2].reset();
        fs::rename(directory_ / "2", directory_ / "lost");
        start(2);
        done.set_value();
      });
      done.get_future().wait();
      const Micros begun = monotonic_now();
      while (hosts_[2]->status().role.quarantined) std::this_thread::sleep_for(std::chrono::milliseconds(1));
      fmt::print("  (the empty member caught up in {} ms)\n", (monotonic_now() - begun) / kMillisecond);
      return;
    }
    while (!stop.stop_requested()) {
      for (const auto& host : hosts_)
        host->compact(host->status().commit_index, replica::source_of(filler(load.snapshots ? kSnapshotBytes : 1)));
      std::this_thread::sleep_for(std::chrono::seconds(1));
    }
  }

  const fs::path directory_;
  server::Cuts cuts_{kMembers};
  std::deque<server::Membership> memberships_;
  server::LoopThread acceptor_;
  std::array<std::unique_ptr<server::ReplicaHost>, kMembers> hosts_;
  std::deque<net::Listener> listeners_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::array<replica::Role, kMembers> roles_;
  std::deque<Micros> sent_;
  std::vector<Micros> times_;
};

}  // namespace
}  // namespace hollowmere::bench

int main(int count, char** arguments) {
  using namespace hollowmere::bench;
  if (count != 2 || !fs::create_directory(arguments[1])) {
    fmt::print(stderr, "usage: log_bench DIRECTORY, which must not exist\n");
    return 2;
  }
  fmt::print("{:<44} {} {:>9} {:>9}\n", "load", percentile_heads(), "a second", "elections");
  {
    Trio trio(arguments[1]);
    for (const Load& load : {Load{"300 B, one at a time", 300}, Load{"300 B, 256 at once", 300, 256},
                             Load{"200 kB, 8 at once", 200'000, 8}, Load{"20 MB, one at a time", 20 << 20},
                             Load{"300 B, all saving 100 MB each second", 300, 1, true},
                             Load{"300 B, sending 100 MB to an empty member", 300, 1, false, true}}) {
      trio.measure(load);
    }
  }
  fs::remove_all(arguments[1]);
}
