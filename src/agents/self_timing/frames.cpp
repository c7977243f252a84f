#include "self_timing/frames.h"

#include <fmt/core.h>
#include <poll.h>

#include <cmath>
#include <deque>
#include <stdexcept>

#include "../../../sdk/hollowmere.h"
#include "carrier/carrier.h"
#include "self_timing/rounds.h"
#include "self_timing/wire_end.h"

namespace hollowmere::self_timing {
namespace {

namespace fs = std::filesystem;

constexpr int kChains = 8;
constexpr std::int32_t kBytes = 200;
constexpr std::int32_t kSlotUs = 100;
constexpr std::int32_t kPeriodUs = 10'000;
constexpr int kTurnsOfAFrame = 3;
constexpr int kMessageEndsOfAFrame = 4;
// A carrier that is as full as it may be booked spends half as much again on sleeping and on bells.
constexpr double kWithWakeUps = 1.5;
constexpr Micros kLongestWait = 5 * kSecond;

// One cable joins the device, which has all sources and sinks, to the server.
constexpr NodeIndex kDevice = 0;
constexpr NodeIndex kServer = 1;

protocol::Slice slice_of(std::span<const NodeIndex> own, const std::string& far_contact) {
  const std::array<Node, 2> nodes{{{.id = "device"}, {.id = "server", .kind = NodeKind::edge, .lanes = 1}}};
  const Link cable{.id = "cable", .a = kDevice, .b = kServer, .mbps = 8'000, .slot_bytes = 1'000 * kSlotUs};
  protocol::Slice slice{.timing = {.cycle_us = kPeriodUs, .slot_us = kSlotUs, .hyperperiod_us = kPeriodUs}};
  for (const NodeIndex node : own) {
    slice.nodes.push_back({node, nodes.at(node)});
    slice.ports.push_back({.node = node, .link = cable, .far_address = far_contact});
  }
  return slice;
}

protocol::Install install_of(int number) {
  const Spec spec{.id = std::to_string(number),
                  .source = kDevice,
                  .sink = kDevice,
                  .deadline_us = kPeriodUs,
                  .bytes = kBytes,
                  .period_us = kPeriodUs,
                  .stages = {{.wcet_us = kSlotUs, .out_bytes = kBytes, .program = "0"}},
                  .attached = true};
  Grant grant{.period_us = kPeriodUs,
              .hops = {{link_resource(0, false), {{0, 1, 1'000}}},
                       {node_resource(kServer), {{10 + number, 1, 1}}},
                       {link_resource(0, true), {{50, 1, 1'000}}}}};
  bind_to_chain(grant, spec);
  return {.holding = {.id = static_cast<GrantId>(number + 1),
                      .generation = static_cast<Revision>(number + 1),
                      .spec = std::make_shared<const Spec>(spec),
                      .grant = std::make_shared<const Grant>(std::move(grant)),
                      .phase = Phase::active},
          .path = {kDevice, kServer, kServer, kDevice},
          .ids = {"device", "server", "server", "device"}};
}

// An agent's real frames, without its threads and its control side.
class Station final : private carrier::Host, private carrier::Network {
 public:
  Station(const fs::path& folder, const Micros& now) : now_(now), programs_({.socket = folder / "programs" / "agent"}) {
    programs_.set_nodes({"device", "server"});
  }

  WireEnd& wire() { return wire_; }
  void obey(const carrier::Order& order) { carrier_.obey(order, now_); }
  [[nodiscard]] Micros next_step() const { return carrier_.next_step(); }
  [[nodiscard]] int descriptor() const { return programs_.descriptor(); }
  [[nodiscard]] std::size_t attached() const { return attached_; }
  [[nodiscard]] bool awaits_programs() const { return unanswered_ > 0; }

  [[nodiscard]] bool has_news() const { return micros(programs_.next_poll()) <= now_; }

  // Does all that is due. Returns whether it has sent anything.
  bool work(bool programs_are_ready, bool parcels_have_come) {
    has_sent_ = false;
    for (bool reads = parcels_have_come; std::exchange(reads, false);) {
      wire_.socket.read([&](std::string_view from, std::string_view bytes, Micros /*waited_us*/) {
        carrier_.on_parcel(from, bytes, now_);
        reads = true;
      });
    }
    programs_.begin_watch();
    attachment::Events events =
        programs_are_ready || has_news() ? programs_.poll(host_time(now_)) : programs_.look(host_time(now_));
    if (!events.empty()) {
      unanswered_ -= std::ssize(events.done) + std::ssize(events.taken);
      attached_ += events.presence.size();
      carrier_.on_programs(std::move(events), now_);
    }
    while (carrier_.step(now_)) {
    }
    carrier_.flush();
    carrier_.report() = {};
    return has_sent_ || has_news();
  }

 private:
  void send(const std::string& to, const net::DatagramRoute& route, std::string_view head,
            std::span<const std::byte> payload) override {
    wire_.socket.send(to, route, head, payload);
    has_sent_ = true;
  }
  Micros flush() override {
    wire_.socket.flush();
    return now_;
  }
  attachment::Buffer buffer_for(const attachment::Program& program, std::size_t size) override {
    return programs_.buffer_for(program, size);
  }
  void call(const attachment::Program& program, attachment::Turn turn) override {
    ++unanswered_;
    programs_.call(program, std::move(turn), host_time(now_));
  }
  void deliver(const attachment::Program& sink, attachment::Result result) override {
    ++unanswered_;
    programs_.deliver(sink, std::move(result), host_time(now_));
  }

  const Micros& now_;
  WireEnd wire_;
  attachment::Attachments programs_;
  std::size_t attached_ = 0;
  std::int64_t unanswered_ = 0;
  bool has_sent_ = false;
  carrier::Carrier carrier_{{}, *this, *this};
};

// They are served on the timing's own thread. Another would have to be woken, and on a busy machine that takes several
// times as long as the work that is to be timed.
class Programs {
 public:
  // They are named by their numbers.
  Programs(const fs::path& folder, const std::vector<hm_role>& roles, const char* node, int count) {
    for (int number = 0; number < count; ++number) {
      for (const hm_role role : roles) {
        hm_open(&members_.emplace_back(), role, node, std::to_string(number).c_str(), folder.c_str());
        hm_group_add(&group_, &members_.back());
      }
    }
  }
  ~Programs() { hm_group_close(&group_); }
  Programs(const Programs&) = delete;
  Programs& operator=(const Programs&) = delete;

  void hurry_to_attach() { group_.attach_at_us = 0; }
  // Answers all that is due, and returns how many good results the sinks have had.
  int serve() {
    int results = 0;
    hm_turn turn;
    while (hm_program* program = hm_group_next(&group_, &turn, 0)) {
      if (turn.output_capacity == 0 && turn.cause == HM_OK) ++results;
      hm_done(program, turn.output_capacity);
    }
    return results;
  }

 private:
  std::deque<hm_program> members_;
  hm_group group_{};
};

class Trial {
 public:
  Trial(const fs::path& folder, bool is_apart) {
    const fs::path device_folder = folder / (is_apart ? "device" : "both");
    const fs::path server_folder = folder / (is_apart ? "server" : "both");
    Station& device = stations_.emplace_back(device_folder, now_);
    Station& server = is_apart ? stations_.emplace_back(server_folder, now_) : device;
    if (is_apart) {
      device.wire().meet(server.wire());
      device.obey(slice_of(std::array{kDevice}, server.wire().contact));
      server.obey(slice_of(std::array{kServer}, device.wire().contact));
    } else {
      device.obey(slice_of(std::array{kDevice, kServer}, {}));
    }
    programs_.emplace_back(server_folder, std::vector{HM_STAGE}, "server", 1);
    programs_.emplace_back(device_folder, std::vector{HM_SOURCE, HM_SINK}, "device", kChains);
    // Connections are accepted at a limited pace.
    settle([&] {
      now_ += kPeriodUs;
      for (Programs& some : programs_) some.hurry_to_attach();
      return device.attached() + (is_apart ? server.attached() : 0) < 1 + 2 * kChains;
    });
    for (Station& station : stations_) station.obey(carrier::SetClock{.serving = true});
    for (int number = 0; number < kChains; ++number) {
      const protocol::Install install = install_of(number);
      const protocol::HoldingView& holding = install.holding;
      for (Station& station : stations_) station.obey(install);
      device.obey(
          protocol::BeginDuty{holding.spec->id, duty_of(*holding.spec, holding.generation, now_ + kPeriodUs), true});
      device.obey(carrier::Start{holding.id, now_ + kPeriodUs});
    }
  }

  // The best mean of one frame.
  double time_frame() {
    double best_ns = HUGE_VAL;
    run_period();
    in_rounds(16, [&] {
      const int before = results_;
      worked_ns_ = 0;
      run_period();
      if (results_ - before == kChains) best_ns = std::min(best_ns, worked_ns_ / kChains);
    });
    if (std::isinf(best_ns)) throw std::runtime_error("its own frames do not come");
    return best_ns;
  }

 private:
  void settle(auto waits) {
    const Micros give_up = monotonic_now() + kLongestWait;
    std::vector<pollfd> watched;
    for (Station& station : stations_) {
      watched.push_back({station.descriptor(), POLLIN});
      watched.push_back({station.wire().socket.descriptor(), POLLIN});
    }
    for (bool has_more = true; has_more || waits();) {
      if (monotonic_now() > give_up) throw std::runtime_error("its own programs do not answer");
      for (Programs& some : programs_) results_ += some.serve();
      poll(watched.data(), watched.size(), 0);
      has_more = false;
      worked_ns_ += nanoseconds_for([&] {
        for (std::size_t at = 0; at < stations_.size(); ++at)
          has_more |= stations_[at].work(watched[2 * at].revents != 0, watched[2 * at + 1].revents != 0);
      });
    }
  }

  void run_period() {
    for (const Micros end = now_ + kPeriodUs; now_ < end;) {
      settle([this] { return std::ranges::any_of(stations_, &Station::awaits_programs); });
      Micros next = end;
      for (const Station& station : stations_) next = std::min(next, station.next_step());
      now_ = std::max(next, now_ + 1);
    }
  }

  // Far ahead of the programs' clock, so that they find nothing overdue.
  Micros now_ = (monotonic_now() / kPeriodUs + 1'000'000) * kPeriodUs;
  std::deque<Station> stations_;
  double worked_ns_ = 0;  // without the waits, which a thread at full load does not have
  int results_ = 0;
  std::deque<Programs> programs_;
};

}  // namespace

FrameCosts time_frames(const fs::path& folder) {
  const double together_ns = Trial(folder, false).time_frame();
  const double apart_ns = Trial(folder, true).time_frame();
  return {kWithWakeUps * std::min(together_ns, apart_ns) / kTurnsOfAFrame,
          (apart_ns - together_ns) / kMessageEndsOfAFrame};
}

}  // namespace hollowmere::self_timing
