#pragma once

#include <map>

#include "agent/clocks.h"
#include "agent/session.h"
#include "base/codec.h"
#include "swarm_memory.h"

namespace hollowmere::swarm {

// Stands in for agent::Agent where the machine cannot carry so many. It has the product's own Session, so it dials,
// subscribes and sends heartbeats as an agent does. But it has no frames or probes, so repair times are lower bounds:
// it misses a neighbour 44 ms after the rig has stopped that one, starts a grant once every agent on its path has a
// current table, and counts all cycles as on time.
class LightAgent {
 public:
  LightAgent(agent::Settings settings, Micros now, const Shared& shared)
      : settings_(std::move(settings)),
        shared_(shared),
        first_poll_(now + static_cast<Micros>(settings_.boot % micros(timers::kHeartbeatEvery))) {}
  ~LightAgent() { set_fed(false); }

  void on_controller(std::uint32_t controller, std::string_view bytes, Micros now) {
    now_ = now;
    for (Decoder in(bytes); !in.done();) {
      const auto message = in.get<protocol::ToAgent>();
      if (session_.accept(controller, message)) std::visit([this](const auto& one) { take(one); }, message);
    }
  }

  agent::Output poll(Micros now) {
    now_ = now;
    next_poll_ = first_poll_;
    if (now < first_poll_) return {};
    const bool is_at_rest = session_.is_served() && !session_.expects_table() && starts_.empty();
    const Micros tick = micros(is_at_rest ? timers::kHeartbeatEvery / 2 : timers::kTick);
    next_poll_ = now + tick - (now - first_poll_) % tick;
    if (serving() && std::exchange(seen_, shared_.stops_and_starts.load()) != seen_) look_at_links();
    set_fed(session_.current());
    for (auto& [id, start] : starts_) report_if_ready(start);
    if (session_.heartbeat_due(host_time(now))) {
      session_.report(serving() ? links_ : protocol::LinkReports{}, host_time(now),
                      clock_.known() ? std::optional(plant_time(clock_.at(now))) : std::nullopt);
    }
    session_.poll(host_time(now), output_);
    next_poll_ = std::min(next_poll_, micros(session_.next_poll()));
    return std::exchange(output_, {});
  }

  void set_fed(bool is_fed) {
    if (std::exchange(is_fed_, is_fed) == is_fed) return;
    for (const NodeIndex node : links_.nodes) shared_.is_fed[node] = is_fed;
  }

  void on_controller_closed(std::uint32_t controller, Micros now) { session_.failed(controller, host_time(now)); }
  void on_controller_confirmed(std::uint32_t controller) { session_.confirm(controller); }
  void on_controller_progress(std::uint32_t controller) { session_.note_progress(controller); }
  void on_datagram(std::string_view /*from*/, std::string_view /*bytes*/, Micros /*now*/, Micros /*waited_us*/) {}
  [[nodiscard]] std::uint8_t rank_of(std::uint32_t controller) const { return session_.rank_of(controller); }
  [[nodiscard]] Micros next_poll() const { return next_poll_; }
  [[nodiscard]] bool listens() const { return false; }
  [[nodiscard]] bool serving() const { return counters_.tables > 0; }
  [[nodiscard]] agent::Counters counters() const { return counters_; }

 private:
  // A grant whose source is here, and whose start the ledger has yet to hear of.
  struct Start {
    protocol::Install install;
    Micros next_report = 0;
  };
  struct Port {
    LinkIndex link = 0;
    NodeIndex node = 0;
    std::uint32_t far_agent = 0;
  };

  void take(const auto& /*of_no_concern*/) {}
  void take(const protocol::Clock& clock) { clock_.correct(clock, now_, session_.current()); }
  void take(const protocol::Welcome& welcome) { take(welcome.clock); }
  void take(const protocol::Rejected& rejected) { output_.rejected = rejected.message; }
  void take(const protocol::Update& update) { starts_.erase(update.grant); }
  void take(const protocol::Remove& remove) { starts_.erase(remove.grant); }
  void take(const protocol::BeginDuty& begin) { duties_.try_emplace(begin.chain, begin.duty); }
  void take(const protocol::AskConfirm& ask) { session_.send(protocol::Confirmed{ask.chain, ask.order}); }

  void take(const protocol::Ack& ack) {
    if (ack.clock) take(*ack.clock);
  }

  void take(const protocol::Install& install) {
    constexpr Micros kForAProbe = 5 * kMillisecond;
    if (install.holding.awaits_report() && std::ranges::binary_search(links_.nodes, install.path.front()))
      starts_.try_emplace(install.holding.id, Start{install, now_ + kForAProbe});
  }

  void take(const protocol::TablePart& part) { parts_.push_back(part); }

  void take(const protocol::Table& table) {
    std::erase_if(starts_, [&](const auto& start) { return std::ranges::count(table.kept, start.first) == 0; });
    parts_.push_back({table.grants});
    for (const protocol::TablePart& part : std::exchange(parts_, {})) {
      for (const protocol::Install& install : part.grants) take(install);
    }
    for (const protocol::BeginDuty& begin : table.duties) take(begin);
    if (counters_.tables++ == 0) counting_from_ = clock_.at(now_);
    output_.remarks.emplace_back("It has a table.");
    session_.note_news();
  }

  void take(const protocol::Slice& slice) {
    set_fed(false);
    links_.nodes.clear();
    ports_.clear();
    for (const auto& hosted : slice.nodes) links_.nodes.push_back(hosted.index);
    CHECK(links_.nodes.empty() || links_.nodes.back() < shared_.is_fed.size());
    for (const auto& port : slice.ports) {
      if (!port.far_address.empty()) ports_.push_back({port.index, port.node, agent_at(port.far_address)});
    }
    seen_.reset();
  }

  void take(const protocol::AskTallies& ask) {
    protocol::Tallies tallies{ask.query, {}, counting_from_, clock_.at(now_)};
    for (const auto& [id, duty] : duties_) {
      const auto cycles = static_cast<std::uint64_t>(cycles_ended_by(duty, tallies.at_us));
      tallies.chains.push_back({.id = id, .on_time = cycles, .sink = duty.sink});
    }
    session_.send(tallies);
  }

  void report_if_ready(Start& start) {
    const auto is_fed = [this](NodeIndex node) { return shared_.is_fed[node].load(); };
    if (now_ < start.next_report || !std::ranges::all_of(start.install.path, is_fed)) return;
    const protocol::HoldingView& holding = start.install.holding;
    const Micros first_us = Cycles(*holding.grant).first_release(holding.grant->release_us, clock_.at(now_));
    session_.send(protocol::Started{holding.spec->id, holding.id, first_us});
    start.next_report = now_ + (start.install.rescue ? 100 : 500) * kMillisecond;  // as agent::PathProbe does
  }

  void look_at_links() {
    const std::size_t before = std::exchange(links_.reports, {}).size();
    for (const Port& port : ports_) {
      const Micros since = shared_.agents[port.far_agent].stopped_at;
      if (since == 0) continue;
      if (const Micros missed_at = since + micros(timers::kLeastPatience); now_ < missed_at) {
        next_poll_ = std::min(next_poll_, missed_at);
        seen_.reset();
      } else {
        links_.reports.push_back({port.link, port.node, protocol::LinkState::silent, clock_.at(now_) - (now_ - since)});
      }
    }
    if (links_.reports.size() != before) session_.note_news();
  }

  const agent::Settings settings_;
  const Shared& shared_;
  agent::Session session_{settings_};
  agent::PlantClock clock_;
  Micros first_poll_;  // spreads the agents' heartbeats
  Micros now_ = 0;
  Micros next_poll_ = 0;
  Micros counting_from_ = 0;
  std::optional<std::int64_t> seen_;  // Shared::stops_and_starts, when `links_` was last brought up to date
  bool is_fed_ = false;
  protocol::LinkReports links_;
  std::vector<Port> ports_;
  std::vector<protocol::TablePart> parts_;
  std::map<GrantId, Start> starts_;
  std::map<std::string, Duty> duties_;
  agent::Counters counters_;
  agent::Output output_;
};

}  // namespace hollowmere::swarm
