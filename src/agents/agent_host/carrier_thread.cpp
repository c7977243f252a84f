#include "agent_host/carrier_thread.h"

#include <absl/container/flat_hash_set.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <deque>
#include <mutex>
#include <thread>

#include "agent_host/core_watch.h"
#include "agent_host/keep_awake.h"
#include "agent_host/loop_guard.h"
#include "agent_host/state_file.h"
#include "base/check.h"
#include "base/log.h"
#include "base/machine.h"
#include "model/machine.h"
#include "model/timers.h"

namespace hollowmere::agent_host {
namespace {

using attachment::Attachments;

// When the other thread held the lock.
constexpr Micros kRetryAfter = 200;
// Timers that are due are served for so long before the sockets are read again.
constexpr Micros kLongestStretch = 200;
// Until a sleep is longer than this the thread counts as busy, and spares itself and the groups their bells.
constexpr Micros kShortSleep = 100;
// A busy thread passes its report on at this interval. The control side reads it only in its own rounds.
constexpr Micros kBetweenReports = 500;
// A stall that ends before the thread was due to wake does not show, so it never sleeps for longer.
constexpr Micros kLongestSleep = micros(timers::kHungAfter) / 10;
// The core stays awake for so long after a timer is due, by when the thread has set its next.
constexpr Micros kTimeToWake = 500;
// While the agent's loop is starving, the thread rests after each stretch of work. The shedder takes a longer rest for
// a stall.
constexpr Micros kWorkBetweenRests = kMillisecond;
constexpr Micros kRest = carrier::kLongestRound / 2;
// Programs keep off its core while it works for more than a part of the time, and more than the agent's other threads,
// whose cores would be no better (journal/small-frames.md).
constexpr Micros kWeighEvery = 50 * kMillisecond;
constexpr double kBusyFrom = 0.25;
constexpr double kBusyUntil = 0.15;
constexpr int kRealTimePriority = 20;  // below the kernel's interrupt threads

// Where that is allowed, no ordinary process can then make a frame late, and that includes a stage that spins.
bool ask_for_exact_timers() {
  prctl(PR_SET_TIMERSLACK, 1);
  return ask_for_real_time(kRealTimePriority);
}

template <class Item>
void move_to(std::vector<Item>& all, std::vector<Item>& more) {
  all.insert(all.end(), std::make_move_iterator(more.begin()), std::make_move_iterator(more.end()));
  more.clear();
}

void offer_nodes(attachment::Attachments& programs, const protocol::Slice& slice) {
  std::vector<std::string> nodes;
  attachment::SharedDevices shared;
  for (const auto& [index, node] : slice.nodes) {
    if (node.kind != NodeKind::network_switch) nodes.push_back(node.id);
    if (node.hosts.size() < 2) continue;
    shared[node.id] =
        std::ranges::any_of(slice.nodes, [first = node.hosts.front()](const auto& own) { return own.index == first; });
  }
  programs.set_nodes(nodes, shared);
}

struct Mailbox {
  std::mutex mutex;
  std::vector<carrier::Order> orders;
  std::optional<CarrierThread::Report> report;
  std::exception_ptr failure;
  std::atomic<bool> stopping = false;
  LoopGuard loop;
  KeepAwake keep_awake;
  CoreWatch cores{keep_awake};  // for the loop's thread
  Descriptor bell{eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)};
};

// The thread's own side.
class Runner final : private carrier::Host, private carrier::Network {
 public:
  Runner(const carrier::Settings& settings, Mailbox& mailbox, PayloadSocket& socket, Attachments* programs,
         const StateFiles* states)
      : mailbox_(mailbox), socket_(socket), programs_(programs), states_(states), carrier_(settings, *this, *this) {}

  void run() {
    for (Ready ready{.orders = true}; !mailbox_.stopping; ready = wait()) {
      if (ready.orders) {
        eventfd_t rings = 0;
        eventfd_read(mailbox_.bell.get(), &rings);
        has_mail_ = true;
      }
      if (ready.parcels) {
        socket_.read([this](std::string_view from, std::string_view bytes, Micros waited_us) {
          if (std::exchange(overflows_, socket_.overflows()) != socket_.overflows())
            carrier_.on_overflow(monotonic_now());
          carrier_.on_parcel(from, bytes, monotonic_now(), waited_us);
        });
      }
      socket_.read_inlets(ready.inlets,
                          [this](const carrier::Gathered& parcel) { carrier_.on_gathered(parcel, monotonic_now()); });
      const Micros now = monotonic_now();
      const Micros late_us = now - std::exchange(due_, now);
      if (programs_ != nullptr && late_us > micros(timers::kTick)) programs_->excuse(Duration(late_us));
      socket_.poll(now);
      hear_programs(ready.programs, now);
      for (Micros at = monotonic_now(); carrier_.step(at) && at < now + kLongestStretch;) {
        at = monotonic_now();
        if (programs_ != nullptr && programs_->stage_has_answered())
          carrier_.on_programs(programs_->look(host_time(at), true), at);
      }
      carrier_.flush();
      if (has_mail_ || now >= reported_ + kBetweenReports) exchange_mail(now);
      // One at a time, so that a large table holds up no frame.
      if (!orders_.empty()) obey_next();
    }
  }

 private:
  struct Ready {
    bool orders = false;
    bool parcels = false;
    bool programs = false;
    bool inlets = false;
  };

  void hear_programs(bool are_readable, Micros now) {
    if (programs_ != nullptr) programs_->begin_watch();
    attachment::Events events = programs_ == nullptr ? std::exchange(unanswered_, {})
                                : are_readable || micros(programs_->next_poll()) <= now
                                    ? programs_->poll(host_time(now))
                                    : programs_->look(host_time(now));
    if (!events.empty()) carrier_.on_programs(std::move(events), now);
  }

  // Returns until when it may still sleep.
  Micros leave_programs(Micros until, Micros now) {
    if (until > now + kShortSleep) programs_->flush();
    until = std::min(until, micros(programs_->next_poll()));
    return until > now && programs_->ask_stages_for_bells() ? until : now;
  }

  void tell_programs_of_core(Micros now) {
    if (now >= weighed_ + kWeighEvery) {
      const auto all_us = static_cast<double>(now - std::exchange(weighed_, now));
      const auto since = [](Micros& before_us, Micros now_us) { return now_us - std::exchange(before_us, now_us); };
      const Micros own_us = since(own_time_us_, processor_time(CLOCK_THREAD_CPUTIME_ID));
      const Micros agents_us =
          since(agents_time_us_, processor_time(CLOCK_PROCESS_CPUTIME_ID) - mailbox_.keep_awake.processor_time());
      is_busy_ = 2 * own_us > agents_us && static_cast<double>(own_us) > all_us * (is_busy_ ? kBusyUntil : kBusyFrom);
    }
    programs_->set_busy_core(is_busy_ ? std::optional(sched_getcpu()) : std::nullopt);
  }

  void make_way_for_loop() {
    const Micros now = monotonic_now();
    if (!mailbox_.loop.look(now) || now - rested_ < kWorkBetweenRests) return;
    std::this_thread::sleep_for(Duration(kRest));
    rested_ = monotonic_now();
  }

  Ready wait() {
    make_way_for_loop();
    Micros until = carrier_.next_step();
    Micros now = monotonic_now();
    if (until > now + kShortSleep && has_report()) exchange_mail(now);
    if (!orders_.empty() || !unanswered_.empty()) until = now;
    if (programs_ != nullptr) until = leave_programs(until, now);
    if (until <= now && now < polled_ + kLongestStretch / 2) return {};
    now = monotonic_now();
    until = std::min({until, socket_.next_poll(now), mailbox_.loop.next_look()});
    if (has_mail_ || has_report()) until = std::min(until, now + kRetryAfter);
    const Micros wait_us = std::clamp<Micros>(until - now, 0, kLongestSleep);
    due_ += wait_us;
    const timespec timeout{wait_us / kSecond, wait_us % kSecond * 1'000};
    std::array<pollfd, 5> watched{{{mailbox_.bell.get(), POLLIN},
                                   {socket_.descriptor(), POLLIN},
                                   {programs_ == nullptr ? -1 : programs_->descriptor(), POLLIN},
                                   {socket_.side_descriptor(now), POLLIN},
                                   {socket_.inlets_descriptor(), POLLIN}}};
    ppoll(watched.data(), watched.size(), &timeout, nullptr);
    polled_ = monotonic_now();
    if (polled_ - now >= kRest) rested_ = polled_;
    if (programs_ != nullptr) tell_programs_of_core(polled_);
    return {watched[0].revents != 0, watched[1].revents != 0 || watched[3].revents != 0, watched[2].revents != 0,
            watched[4].revents != 0};
  }

  [[nodiscard]] bool has_report() {
    const carrier::Report& report = carrier_.report();
    return !report.outcomes.empty() || !report.observations.empty() || !report.presence.empty() ||
           !report.delays.empty() || !report.run_times.empty() || !report.turns.empty() ||
           !report.lossy_ports.empty() || !report.port_uses.empty() || !report.casualties.empty() ||
           !report.sheddings.empty() || !report.ages.empty() || !report.drops.empty() || !report.late_answers.empty() ||
           !report.testimonies.empty() || !report.host_words.empty() || !report.silences.empty() || report.vacated != 0;
  }

  void exchange_mail(Micros now) {
    const std::unique_lock lock(mailbox_.mutex, std::try_to_lock);
    if (!lock) return;
    has_mail_ = false;
    reported_ = now;
    std::ranges::move(std::exchange(mailbox_.orders, {}), std::back_inserter(orders_));
    carrier::Report& news = carrier_.report();
    CarrierThread::Report& all = mailbox_.report ? *mailbox_.report : mailbox_.report.emplace();
    move_to(all.outcomes, news.outcomes);
    move_to(all.observations, news.observations);
    move_to(all.presence, news.presence);
    move_to(all.delays, news.delays);
    move_to(all.run_times, news.run_times);
    move_to(all.turns, news.turns);
    move_to(all.casualties, news.casualties);
    move_to(all.lossy_ports, news.lossy_ports);
    move_to(all.port_uses, news.port_uses);
    move_to(all.sheddings, news.sheddings);
    move_to(all.ages, news.ages);
    move_to(all.saved, news.saved);
    move_to(all.drops, news.drops);
    move_to(all.late_answers, news.late_answers);
    move_to(all.host_words, news.host_words);
    move_to(all.silences, news.silences);
    move_to(all.testimonies, news.testimonies);
    all.vacated = std::max(all.vacated, std::exchange(news.vacated, 0));
    all.packets_overflowed = socket_.overflows() + socket_.inlet_overflows();
    all.counters = news.counters;
    all.parcels_unopened = socket_.unopened();
    all.parcels_unsent = socket_.unsent();
  }

  void obey_next() {
    if (const auto* slice = std::get_if<protocol::Slice>(&orders_.front())) {
      std::vector<std::string> contacts;
      absl::flat_hash_set<NodeIndex> here;
      for (const auto& hosted : slice->nodes) here.insert(hosted.index);
      for (const auto& port : slice->ports) {
        if (!here.contains(port.node == port.link.a ? port.link.b : port.link.a)) contacts.push_back(port.far_address);
      }
      socket_.set_neighbours(contacts);
      if (programs_ != nullptr) offer_nodes(*programs_, *slice);
    }
    carrier_.obey(orders_.front(), monotonic_now());
    orders_.pop_front();
  }

  void send(const std::string& to, const net::DatagramRoute& route, std::string_view head,
            std::span<const std::byte> payload) override {
    socket_.send(to, route, head, payload);
  }
  Micros flush() override {
    socket_.flush();
    return monotonic_now();
  }
  void stay_awake(Micros until) override { mailbox_.keep_awake.until(until + kTimeToWake); }
  void add_landing(const carrier::Landing& landing) override { socket_.expect(landing); }
  void remove_landings(GrantId grant) override { socket_.forget(grant); }
  void expect(const attachment::Program& program, const attachment::Room& room) override {
    if (programs_ != nullptr) programs_->expect(program, room);
  }
  attachment::Buffer buffer_for(const attachment::Program& program, std::size_t size) override {
    return programs_ == nullptr ? attachment::Buffer(size) : programs_->buffer_for(program, size);
  }
  void copy_ahead(const attachment::Program& program, const attachment::Buffer& frame, HostTime until) override {
    if (programs_ != nullptr) programs_->copy_ahead(program, frame, until);
  }
  void call(const attachment::Program& program, attachment::Turn turn) override {
    if (programs_ == nullptr) return unanswered_.done.push_back({turn.tag, attachment::Cause::absent});
    programs_->call(program, std::move(turn), host_time(monotonic_now()));
  }
  void deliver(const attachment::Program& sink, attachment::Result result) override {
    if (programs_ == nullptr) return unanswered_.taken.push_back({result.tag, attachment::Cause::absent});
    programs_->deliver(sink, std::move(result), host_time(monotonic_now()));
  }
  void announce_turns(const attachment::Program& source, HostTime first) override {
    if (programs_ != nullptr) programs_->announce_turns(source, first);
  }
  void announce_pushes(const attachment::Program& source, HostTime until, std::uint32_t pace_kbps) override {
    if (programs_ != nullptr) programs_->announce_pushes(source, until, pace_kbps);
  }
  void answer_push(const attachment::Program& source, attachment::Uptake uptake) override {
    programs_->answer_push(source, uptake);
  }
  bool renew_lease(const attachment::Program& sink, PlantTime from, HostTime lease) override {
    return programs_ != nullptr && programs_->renew_lease(sink, from, lease);
  }
  std::unique_ptr<carrier::Shelf> shelf_for(const attachment::Program& sink) override {
    return states_ == nullptr ? nullptr : states_->open(sink);
  }

  Mailbox& mailbox_;
  PayloadSocket& socket_;
  Attachments* programs_;     // null if none can attach
  const StateFiles* states_;  // likewise
  attachment::Events unanswered_;
  std::deque<carrier::Order> orders_;
  bool has_mail_ = false;
  Micros due_ = kNever;          // the next round, unless the thread is held up
  std::uint32_t overflows_ = 0;  // of which the carrier has been told
  Micros rested_ = 0;
  Micros polled_ = 0;  // its sockets
  Micros reported_ = 0;
  Micros weighed_ = monotonic_now();
  Micros own_time_us_ = 0;  // these two by then
  Micros agents_time_us_ = 0;
  bool is_busy_ = false;
  carrier::Carrier carrier_;
};

}  // namespace

class CarrierThread::State : public std::enable_shared_from_this<State> {
 public:
  State(net::Loop& loop, PayloadSocket& socket, net::KeyPair& keys, std::string contact,
        const carrier::Settings& settings, attachment::Settings programs, const std::filesystem::path& data_dir)
      : socket_(socket), keys_(keys), contact_(std::move(contact)), settings_(settings), watcher_(loop.context()) {
    if (programs.socket.empty()) return;
    programs.copiers = cores_.copiers();
    programs_.emplace(programs);
    states_.emplace(std::filesystem::absolute(programs.socket).parent_path(), data_dir);
  }

  void watch_for_programs() {
    if (!programs_) return;
    watcher_.assign(programs_->descriptor());
    watcher_.async_wait(boost::asio::posix::stream_descriptor::wait_read,
                        [weak = weak_from_this()](const boost::system::error_code& error) {
                          if (const auto self = weak.lock(); self && !error && !self->mailbox_) self->start();
                        });
  }

  ~State() {
    if (watcher_.is_open()) watcher_.release();
    if (!mailbox_) return;
    mailbox_->stopping = true;
    eventfd_write(mailbox_->bell.get(), 1);
    thread_.join();
    mailbox_->loop.stand_down();
    mailbox_->loop.expect_round(kNever);
    socket_.close();
  }

  void give(std::vector<carrier::Order> orders) {
    while (!mailbox_ && !orders.empty()) {
      if (put_by(orders.front())) {
        orders.erase(orders.begin());
      } else {
        start();
      }
    }
    if (orders.empty()) return;
    {
      const std::lock_guard lock(mailbox_->mutex);
      move_to(mailbox_->orders, orders);
    }
    eventfd_write(mailbox_->bell.get(), 1);
  }

  std::optional<Report> take_report() {
    if (!mailbox_) return std::nullopt;
    const Micros now = monotonic_now();
    mailbox_->loop.note_round(now);
    const carrier::CoreUse use = mailbox_->cores.look(now, thread_.native_handle());
    if (std::exchange(core_use_, use) != use) give({use});
    const std::lock_guard lock(mailbox_->mutex);
    if (mailbox_->failure) std::rethrow_exception(mailbox_->failure);
    return std::exchange(mailbox_->report, std::nullopt);
  }

  void expect_round(Micros due) {
    if (mailbox_) mailbox_->loop.expect_round(due);
  }

 private:
  // Keeps an order that is no reason to start the thread.
  bool put_by(carrier::Order& order) {
    if (auto* slice = std::get_if<protocol::Slice>(&order)) {
      if (programs_) offer_nodes(*programs_, *slice);
      slice_ = std::move(*slice);
    } else if (const auto* clock = std::get_if<carrier::SetClock>(&order)) {
      clock_ = *clock;
    } else if (const auto* service = std::get_if<carrier::Service>(&order)) {
      service_ = *service;
    } else if (std::holds_alternative<dataplane::Fault>(order)) {
      faults_.push_back(std::move(order));
    } else {
      return false;
    }
    return true;
  }

  void start() {
    if (watcher_.is_open()) watcher_.release();
    mailbox_.emplace();
    CHECK(mailbox_->bell);
    mailbox_->orders.emplace_back(clock_);
    mailbox_->orders.emplace_back(service_);
    if (slice_) mailbox_->orders.emplace_back(*std::exchange(slice_, std::nullopt));
    move_to(mailbox_->orders, faults_);
    thread_ = std::thread([this] { run(); });
  }

  void run() try {
    pthread_setname_np(pthread_self(), "carrier");
    socket_.open(keys_, contact_, cores_.wire_threads(), [this](const attachment::Program& program, std::size_t size) {
      return programs_ ? programs_->buffer_for(program, size) : attachment::Buffer(size);
    });
    log(Level::info, "carrier_started", {{"real_time_priority", ask_for_exact_timers()}});
    Runner(settings_, *mailbox_, socket_, programs_ ? &*programs_ : nullptr, states_ ? &*states_ : nullptr).run();
  } catch (const std::exception&) {
    const std::lock_guard lock(mailbox_->mutex);
    mailbox_->failure = std::current_exception();
  }

  PayloadSocket& socket_;
  net::KeyPair& keys_;
  std::string contact_;
  carrier::Settings settings_;
  Machine cores_{.millicores = static_cast<std::int32_t>(1'000 * usable_cores())};
  std::optional<Attachments> programs_;
  std::optional<StateFiles> states_;
  boost::asio::posix::stream_descriptor watcher_;
  // These four until the thread starts.
  carrier::SetClock clock_;
  carrier::Service service_;
  std::optional<protocol::Slice> slice_;
  std::vector<carrier::Order> faults_;
  carrier::CoreUse core_use_;  // that the carrier knows of
  std::optional<Mailbox> mailbox_;
  std::thread thread_;
};

CarrierThread::CarrierThread(net::Loop& loop, PayloadSocket& socket, net::KeyPair& keys, std::string contact,
                             const carrier::Settings& settings, const attachment::Settings& programs,
                             const std::filesystem::path& data_dir)
    : state_(std::make_shared<State>(loop, socket, keys, std::move(contact), settings, programs, data_dir)) {
  state_->watch_for_programs();
}
CarrierThread::~CarrierThread() = default;

void CarrierThread::give(std::vector<carrier::Order> orders) { state_->give(std::move(orders)); }
std::optional<CarrierThread::Report> CarrierThread::take_report() { return state_->take_report(); }
void CarrierThread::expect_round(Micros due) { state_->expect_round(due); }

}  // namespace hollowmere::agent_host
