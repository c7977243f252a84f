#pragma once

#include <map>

#include "agent/clocks.h"
#include "agent/session.h"
#include "base/codec.h"
#include "protocol/places.h"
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
      if (session_.accept(controller, message, host_time(now)))
        std::visit([this](const auto& one) { take(one); }, message);
    }
  }

  agent::Output poll(Micros now) {
    now_ = now;
    next_poll_ = first_poll_;
    if (now < first_poll_) return {};
    // The ticks of thousands that stand in line would take the cores from their own handshakes.
    const bool is_at_rest =
        !session_.is_heard() || (session_.is_served() && !session_.expects_table() && starts_.empty());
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
    bool has_other_sources = false;
  };
  struct Port {
    LinkIndex link = 0;
    NodeIndex node = 0;
    NodeIndex far = 0;
    std::optional<Way> way;
  };

  // Users of ports, beside the grants.
  static constexpr GrantId kCables = UINT64_MAX;
  static constexpr GrantId kProbes = UINT64_MAX - 1;

  void take(const auto& /*of_no_concern*/) {}
  void take(const protocol::Clock& clock) { clock_.correct(clock, now_, session_.current()); }
  void take(const protocol::Welcome& welcome) { take(welcome.clock); }
  void take(const protocol::Rejected& rejected) { output_.rejected = rejected.message; }
  void take(const protocol::Update& update) { starts_.erase(update.grant); }
  void take(const protocol::BeginDuty& begin) { duties_.try_emplace(begin.chain, begin.duty); }
  void take(const protocol::AskConfirm& ask) { session_.send(protocol::Confirmed{ask.chain, ask.order}); }

  void take(const protocol::Remove& remove) {
    starts_.erase(remove.grant);
    set_ways(remove.grant, {});
  }

  void take(const protocol::Contact& contact) {
    if (!contact.address.empty()) contacts_[contact.node] = agent_at(contact.address);
  }

  void take(const protocol::Ack& ack) {
    if (ack.clock) take(*ack.clock);
  }

  void take(const protocol::Install& install) {
    constexpr Micros kForAProbe = 5 * kMillisecond;
    set_ways(install.holding.id, install.ways);
    if (!install.holding.awaits_report()) return;
    const protocol::Places sources = protocol::source_places(install.path, *install.holding.grant);
    const auto is_here = [&](protocol::PlaceIndex place) { return has(install.path[place]); };
    if (std::ranges::none_of(sources, is_here)) return;
    Start& start = starts_.try_emplace(install.holding.id, Start{install, now_ + kForAProbe}).first->second;
    start.has_other_sources = !std::ranges::all_of(sources, is_here);
    for (const protocol::WayView& way : install.ways)
      std::erase_if(start.install.path, [&](NodeIndex node) { return std::ranges::count(way.parts, node_part(node)); });
  }

  void take(const protocol::TablePart& part) { parts_.push_back(part); }

  void take(const protocol::Table& table) {
    std::erase_if(starts_, [&](const auto& start) { return std::ranges::count(table.kept, start.first) == 0; });
    std::erase_if(ports_, [&](const auto& user) {
      return user.first != kCables && std::ranges::count(table.kept, user.first) == 0;
    });
    set_ways(kProbes, table.probes);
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
    std::vector<Port>& cables = ports_[kCables] = {};
    for (const auto& hosted : slice.nodes) links_.nodes.push_back(hosted.index);
    CHECK(links_.nodes.empty() || links_.nodes.back() < shared_.is_fed.size());
    for (const auto& port : slice.ports) {
      const NodeIndex far = port.link.a == port.node ? port.link.b : port.link.a;
      take(protocol::Contact{far, port.far_address});
      if (!port.far_address.empty()) cables.push_back({port.index, port.node, far});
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

  [[nodiscard]] bool has(NodeIndex node) const { return std::ranges::binary_search(links_.nodes, node); }

  void set_ways(GrantId user, const std::vector<protocol::WayView>& ways) {
    if (ports_.erase(user) > 0 || !ways.empty()) seen_.reset();
    const auto add = [&](NodeIndex near, NodeIndex far, const Way& way) {
      if (has(near)) ports_[user].push_back({index_of_resource(way.first), near, far, way});
    };
    for (const protocol::WayView& view : ways) {
      add(view.a, view.b, view.way);
      add(view.b, view.a, reversed(view.way));
    }
  }

  void report_if_ready(Start& start) {
    const auto is_fed = [this](NodeIndex node) { return shared_.is_fed[node].load(); };
    if (now_ < start.next_report || !std::ranges::all_of(start.install.path, is_fed)) return;
    const protocol::HoldingView& holding = start.install.holding;
    const Micros first_us = Cycles(*holding.grant).first_release(holding.grant->release_us, clock_.at(now_));
    const protocol::Started started{holding.spec->id, holding.id, first_us};
    start.has_other_sources ? session_.send_to_all(started) : session_.send(started);
    start.next_report = now_ + (start.install.rescue ? 100 : 500) * kMillisecond;  // as agent::PathProbe does
  }

  void look_at_links() {
    const std::size_t before = std::exchange(links_.reports, {}).size();
    for (const auto& [user, ports] : ports_) {
      for (const Port& port : ports) look_at(port);
    }
    if (links_.reports.size() != before) session_.note_news();
  }

  void look_at(const Port& port) {
    const auto far = contacts_.find(port.far);
    const Micros since = far == contacts_.end() ? 0 : shared_.agents[far->second].stopped_at.load();
    if (since == 0 || (port.way && std::ranges::count(links_.reports, port.way, &protocol::LinkReport::way) > 0))
      return;
    if (const Micros missed_at = since + micros(timers::kLeastPatience); now_ < missed_at) {
      next_poll_ = std::min(next_poll_, missed_at);
      seen_.reset();
    } else {
      links_.reports.push_back(
          {.link = port.link, .witness = port.node, .since_us = clock_.at(now_) - (now_ - since), .way = port.way});
    }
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
  std::map<GrantId, std::vector<Port>> ports_;
  std::map<NodeIndex, std::uint32_t> contacts_;  // the agent of each far end
  std::vector<protocol::TablePart> parts_;
  std::map<GrantId, Start> starts_;
  std::map<std::string, Duty> duties_;
  agent::Counters counters_;
  agent::Output output_;
};

}  // namespace hollowmere::swarm
