#include "agent/agent.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "agent/carrier.h"
#include "agent/starter.h"
#include "agent/watch.h"
#include "base/check.h"
#include "base/codec.h"
#include "base/overloaded.h"
#include "protocol/traffic.h"
#include "simulator/physics.h"

namespace hollowmere::agent {
namespace {

// After a stall this long its nodes may have been given up, and their grants freed.
constexpr Micros kLongStall = 750 * kMillisecond;
// How long it waits for the current table, before it concludes that no controller can be reached.
constexpr Micros kTableWait = 400 * kMillisecond;
constexpr Micros kSweepEvery = kSecond;

// Comes due at a fixed pace. Beats with the same phase fall together, and so share a wake-up.
class Beat {
 public:
  Beat(Micros every, Micros phase) : every_(every), next_(phase) { CHECK(every > 0); }

  [[nodiscard]] Micros next() const { return next_; }
  bool due(Micros now) {
    if (now < next_) return false;
    next_ += ((now - next_) / every_ + 1) * every_;
    return true;
  }

 private:
  Micros every_;
  Micros next_;
};

void require(bool condition, const char* complaint) {
  if (!condition) throw DecodeError(complaint);
}

}  // namespace

class Agent::Parts {
 public:
  Parts(Settings given, Micros now)
      : settings(std::move(given)),
        now_{.local = now},
        phase_(now + static_cast<Micros>(simulator::mix(settings.boot) % settings.tick_us)) {}

  const Moment& advance(Micros local) {
    const Micros gap = std::max<Micros>(0, local - now_.local);
    // Loading a very large table is no reason to ask for it again.
    if (gap > kLongStall && has_table_ && table_local_ != now_.local) refresh(local, gap);
    now_.local += gap;
    now_.plant = clock_.at(now_.local);
    return now_;
  }

  // For all but datagrams, which come in runs.
  const Moment& catch_up(Micros local) {
    carrier.take_in(now_);
    return advance(local);
  }

  [[nodiscard]] bool serving() const { return has_table_ && now_.local >= stale_until_; }

  void on_controller(std::uint32_t controller, std::string_view bytes) {
    speaker_ = controller;
    try {
      for (Decoder decoder(bytes); !decoder.done();) {
        auto message = decoder.get<protocol::ToAgent>();
        if (session.accept(controller, message)) std::visit([this](auto& held) { take(std::move(held)); }, message);
      }
    } catch (const DecodeError& error) {
      output_.remarks.push_back(fmt::format("Controller {} makes no sense: {}.", controller, error.what()));
      session.failed(controller, host_time(now_.local));
    }
  }

  void on_datagram(std::string_view from, std::string_view bytes, Micros waited_us) {
    Neighbour* neighbour = site.neighbour(from);
    if (neighbour == nullptr || !has_table_) {
      ++counters.datagrams_refused;
      return;
    }
    const Moment came = watch_.arrival(now_, waited_us);
    const Overloaded take{[&](const protocol::Alive& alive) { watch_.hear(*neighbour, alive, came); },
                          [&](const protocol::AllAlive& alive) { watch_.hear(*neighbour, alive, came); },
                          [&](const protocol::Frame& frame) { carrier.receive(*neighbour, frame, now_); },
                          [&](const protocol::Probe& probe) { starter.receive(probe, now_); },
                          [](const protocol::Resend&) {}};
    try {
      counters.datagrams_missed +=
          neighbour->receive(bytes, now_.local, [&](const protocol::Record& record) { std::visit(take, record); });
    } catch (const DecodeError&) {
      ++counters.datagrams_refused;
    }
  }

  void on_fault(const Fault& fault) {
    if (fault.kind == Fault::Kind::cut) return session.set_cut(true);
    site.apply(fault);
    carrier.drop_silenced();
    if (fault.kind == Fault::Kind::restore) {
      if (!fault.nodes.empty() || fault.links.empty()) session.set_cut(false);
      wake_local_ = now_.local + kTableWait;
    }
  }

  Output poll() {
    if (wake_local_ != kNever && (session.current() || now_.local >= wake_local_)) {
      site.wake();
      wake_local_ = kNever;
    }
    const Micros late_us = now_.local - tick_.next();
    const bool tick = tick_.due(now_.local);
    if (tick) {
      now_.awake += settings.tick_us;
      watch_.note_lateness(late_us, now_);
      counters.usual_stall_us = watch_.stalls_us();
    }
    if (serving()) serve(tick);
    if (std::exchange(has_news_, false) || session.heartbeat_due(host_time(now_.local))) {
      session.report(has_table_ ? watch_.reports(now_) : protocol::LinkReports{}, host_time(now_.local),
                     clock_.known() ? std::optional(plant_time(now_.plant)) : std::nullopt);
    }
    if (sweep_.due(now_.local)) {
      routes.sweep(now_);
      sinks.sweep(now_.plant);
    }
    session.poll(host_time(now_.local), output_);
    return std::exchange(output_, {});
  }

  [[nodiscard]] Micros next_poll() const {
    return std::min({tick_.next(), micros(session.next_poll()),
                     serving() ? std::min(starter.next_poll(), watch_.next_look()) : kNever});
  }

  const Settings settings;
  Counters counters;
  Session session{settings};
  Sinks sinks;
  Site site{settings.boot};
  Routes routes{settings, site, sinks};
  Carrier carrier{settings, site, routes, sinks, counters};
  Starter starter{routes, session};

 private:
  void serve(bool tick) {
    starter.poll(now_);
    if (tick) {
      watch_.send_keep_alives(now_, 0, true);
      carrier.tick(now_);
    }
    if (tick || now_.local >= watch_.next_look()) has_news_ |= watch_.judge(now_);
    for (auto& [address, neighbour] : site.neighbours()) {
      if (tick || neighbour.hurried()) neighbour.flush(now_.local, output_.datagrams);
    }
  }

  void refresh(Micros local, Micros stall_us) {
    ++counters.stalls;
    output_.remarks.push_back(fmt::format("This process was stalled for {} ms.", stall_us / kMillisecond));
    session.renew();
    stale_until_ = local + kTableWait;
  }

  void take(protocol::Rejected message) {
    output_.rejected = std::move(message.message);
    session.failed(speaker_, host_time(now_.local));
  }

  void take(const protocol::Ack& ack) {
    if (ack.clock) take(*ack.clock);
  }

  void take(const protocol::Welcome& welcome) { take(welcome.clock); }

  void take(const protocol::Clock& message) {
    require(message.is_valid(), "the time is out of range");
    const Micros before = now_.plant;
    const bool stepped = clock_.correct(message, now_.local);
    now_.plant = clock_.at(now_.local);
    if (!stepped) return;
    output_.remarks.push_back(fmt::format("Plant time has stepped by {} ms.", (now_.plant - before) / kMillisecond));
    carrier.restart(now_);
    sinks.step(before, now_.plant);
    watch_.step(now_.plant - before);
  }

  void take(const protocol::Slice& slice) {
    site.set(slice, now_);
    routes.resolve(now_);
  }

  void take(protocol::Table table) {
    require(site.known() && clock_.known(), "the table came before the clock or the plant");
    require(is_instant(table.at_us), "the time is out of range");
    absl::flat_hash_set<GrantId> kept;
    for (const protocol::Install& install : table.grants) kept.insert(install.holding.id);
    for (const GrantId grant : routes.ids()) {
      if (!kept.contains(grant)) routes.remove(grant, table.at_us, now_);
    }
    for (protocol::Install& install : table.grants) take(std::move(install));
    for (const protocol::EndDuty& end : table.ended) take(end);
    sinks.keep_only(table.duties, table.at_us, now_.plant);
    for (const protocol::BeginDuty& duty : table.duties) take(duty);
    ++counters.tables;
    if (!std::exchange(has_table_, true)) counting_from_ = now_.plant;
    has_news_ = true;
    table_local_ = now_.local;
    stale_until_ = -kNever;
    output_.remarks.push_back(fmt::format("Following controller {} from revision {}, with {} grants.", speaker_,
                                          table.revision, table.grants.size()));
  }

  void take(protocol::Install install) {
    // Frames that are too early cost nothing, since the chain is out anyway. A stage that is starting can run none.
    const bool at_once = install.rescue && std::ranges::all_of(install.holding.spec->stages, [](const Stage& stage) {
                           return stage.startup_us == 0;
                         });
    Route& route = routes.install(std::move(install), now_);
    if (at_once) route.start(route.release_from(now_.plant));
    starter.follow(route, now_);
  }

  void take(const protocol::Update& update) {
    require(update.phase <= Phase::draining && is_instant(update.start_us), "a grant is not consistent");
    Route* route = routes.find(update.grant);
    if (route == nullptr || route->removed()) return;
    route->holding.phase = update.phase;
    route->holding.start_us = update.start_us;
    route->holding.stop_us = update.stop_us;
    starter.follow(*route, now_);
  }

  void take(const protocol::Remove& remove) { routes.remove(remove.grant, remove.at_us, now_); }

  void take(const protocol::BeginDuty& begin) {
    require(begin.duty.period_us > 0 && is_instant(begin.duty.from_us), "a duty is not consistent");
    if (protocol::carries_frames(begin.chain, settings.traffic)) sinks.begin(begin, now_.plant);
  }

  void take(const protocol::EndDuty& end) {
    require(is_instant(end.until_us), "the time is out of range");
    sinks.end(end);
  }

  void take(const protocol::AskTallies& ask) {
    session.send(protocol::Tallies{ask.query, sinks.tallies(now_.plant, ask.known_us), counting_from_, now_.plant,
                                   settings.traffic});
  }

  Watch watch_{settings, site, counters};
  PlantClock clock_;
  Moment now_;
  Output output_;
  std::uint32_t speaker_ = 0;  // the controller whose frame is being read

  // Each process has a phase of its own, so that a machine's agents do not all wake together.
  Micros phase_;
  Beat tick_{settings.tick_us, phase_};
  Beat sweep_{kSweepEvery, phase_};

  bool has_table_ = false;
  bool has_news_ = false;  // for the next heartbeat, which then does not wait for its beat
  Micros table_local_ = 0;
  Micros counting_from_ = 0;
  Micros stale_until_ = -kNever;
  Micros wake_local_ = kNever;
};

Agent::Agent(Settings settings, Micros now) : parts_(std::make_unique<Parts>(std::move(settings), now)) {}
Agent::~Agent() = default;

void Agent::on_controller(std::uint32_t controller, std::string_view bytes, Micros now) {
  parts_->catch_up(now);
  parts_->on_controller(controller, bytes);
}

void Agent::on_controller_closed(std::uint32_t controller, Micros now) {
  parts_->session.failed(controller, host_time(parts_->catch_up(now).local));
}

void Agent::on_datagram(std::string_view from, std::string_view bytes, Micros now, Micros waited_us) {
  parts_->advance(now);
  parts_->on_datagram(from, bytes, waited_us);
}

void Agent::on_fault(const Fault& fault, Micros now) {
  parts_->catch_up(now);
  parts_->on_fault(fault);
}

Output Agent::poll(Micros now) {
  parts_->catch_up(now);
  return parts_->poll();
}

Micros Agent::next_poll() const { return parts_->next_poll(); }
bool Agent::expects_probe() const { return parts_->starter.expects_probe(); }
bool Agent::serving() const { return parts_->serving(); }
std::vector<GrantId> Agent::grants() const { return parts_->routes.ids(); }
std::vector<Delivery> Agent::tallies(Micros now) { return parts_->sinks.tallies(parts_->catch_up(now).plant, kNever); }
const Counters& Agent::counters() const { return parts_->counters; }

}  // namespace hollowmere::agent
