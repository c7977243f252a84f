#include "agent/agent.h"

#include <fmt/format.h>

#include <absl/container/flat_hash_map.h>
#include <algorithm>
#include <iterator>
#include <utility>

#include "agent/checklist_facts.h"
#include "agent/clocks.h"
#include "agent/device_lease.h"
#include "agent/device_watch.h"
#include "agent/fold.h"
#include "agent/handovers.h"
#include "agent/hearsay.h"
#include "agent/host_checks.h"
#include "agent/host_post.h"
#include "agent/last_stretch.h"
#include "agent/link_monitor.h"
#include "agent/link_notices.h"
#include "agent/marking.h"
#include "agent/path_probe.h"
#include "agent/program_watch.h"
#include "agent/protection.h"
#include "agent/report_relay.h"
#include "agent/shut_out.h"
#include "agent/stopwatch.h"
#include "agent/testimony_tries.h"
#include "agent/time_marks.h"
#include "agent/ways.h"
#include "base/codec.h"
#include "carrier/mixed_dataplane.h"
#include "model/timers.h"
#include "protocol/grants.h"
#include "protocol/relay_proof.h"
#include "protocol/tallies.h"
#include "simulator/physics.h"

namespace hollowmere::agent {
namespace {

using dataplane::Moment;

void require(bool condition, const char* complaint) {
  if (!condition) throw DecodeError(complaint);
}

// Its grants are left out for the same reason.
bool is_inconsistent(const protocol::BeginDuty& begin) {
  return !begin.duty.rate.is_valid_for(begin.duty.period_us) || !is_instant(begin.duty.from_us);
}

void check_stints(const protocol::SetStints& news) {
  for (const Stint& stint : news.stints)
    require(is_instant(stint.from_us) && is_instant(stint.after_us), "the time is out of range");
}

void check_end(const protocol::EndDuty& end) { require(is_instant(end.until_us), "the time is out of range"); }

}  // namespace

// Passes each event to the part that it concerns.
class Agent::Parts final : private dataplane::Listener {
 public:
  // Each process has a phase of its own, so that a machine's agents do not all wake together.
  Parts(Settings given, Micros now)
      : settings(std::move(given)),
        now_{.local = now},
        next_tick_(now + static_cast<Micros>(simulator::mix(settings.boot) % settings.tick_us)) {
    started_local_ = now;
  }

  // A host's clock that steps back is not followed, or nothing would happen until it had caught up. Nor is its slew.
  const Moment& advance(Micros host_now) {
    set_back_us_ = std::max(set_back_us_, now_.local - host_now);
    const Micros slewed_us = std::min(slew_us - slew_taken_off_us_, host_now + set_back_us_ - now_.local);
    slew_taken_off_us_ += slewed_us;
    set_back_us_ -= slewed_us;
    const Micros gap = host_now + set_back_us_ - now_.local;
    // Loading a very large table is no reason to ask for it again.
    const bool was_stalled = gap > micros(timers::kLongStall) && has_table_ && table_local_ != now_.local;
    now_.local += gap;
    now_.plant = clock_.at(now_.local);
    if (was_stalled) refresh(gap);
    // A shorter stall costs no frame. After a longer one the node has failed, and the controllers count its cycles.
    if (gap > micros(timers::kMaxLag) && gap < micros(timers::kPromise)) dataplane.note_stall(now_.plant - gap, now_);
    // The carrier waits for the answer to a heartbeat.
    if (gap > micros(timers::kUnsureAfter) / 2 && dataplane.has_stints()) session.note_news();
    return now_;
  }

  [[nodiscard]] bool serving() const { return has_table_ && now_.local >= stale_until_; }

  void on_controller(std::uint32_t controller, std::string_view bytes, absl::FunctionRef<void()> meanwhile) {
    speaker_ = controller;
    meanwhile_.emplace(meanwhile);
    try {
      for (Decoder decoder(bytes); !decoder.done();) {
        auto message = decoder.get<protocol::ToAgent>();
        if (session.accept(controller, message, host_time(now_.local)))
          std::visit([this](auto& held) { take(std::move(held)); }, message);
      }
    } catch (const DecodeError& error) {
      output_.remarks.push_back(fmt::format("Controller {} makes no sense: {}.", controller, error.what()));
      session.failed(controller, host_time(now_.local));
      session.renew();
    }
    meanwhile_.reset();
    table_parts_.clear();
    if (ways.take_change() && slice_) configure();
  }

  void on_datagram(std::string_view from, std::string_view bytes, Micros waited_us) {
    if (HostChecks::is_check(bytes)) return on_host_check(from, bytes);
    if (!HostPost::is_word(bytes)) return dataplane.on_datagram(from, bytes, now_, waited_us);
    std::optional<protocol::HostWord> word = host_post_.open(from, bytes);
    if (!word) return;
    handovers_.follow(*word, now_);
    dataplane.give(std::move(*word));
  }

  void on_fault(const Fault& fault) {
    if (fault.kind == Fault::Kind::cut) return session.set_cut(true);
    monitor.watch_inner_links(now_);
    send_pulses();
    dataplane.inject(fault);
    if (fault.kind != Fault::Kind::restore) return;
    const auto is_own = [&](const std::string& id) {
      return !slice_ || std::ranges::any_of(slice_->nodes, [&](const auto& one) {
        return one.node.id == id && one.node.hosts.empty();
      });
    };
    if ((fault.nodes.empty() && fault.links.empty()) || std::ranges::any_of(fault.nodes, is_own))
      session.set_cut(false);
  }

  void on_program(ProgramRole role, const std::string& node, const std::string& name, std::int32_t processes) {
    next_defect_ = now_.local;
    programs_.set(role, node, name, processes, now_.local);
    session.note_news();
  }

  void on_carrier(const carrier::Report& report) {
    for (const protocol::HostWord& word : report.host_words) handovers_.follow(word, now_);
    dataplane.count(last_stretch_.add(report.outcomes, now_), now_);
    for (const auto& [drop, cycle_us] : report.drops) dataplane.drops().add(drop, cycle_us);
    for (const auto& [chain, release_us, node, stage, came_us] : report.late_answers) {
      const auto index = stage > 0 ? std::optional<std::uint8_t>(stage - 1) : std::nullopt;
      dataplane.drops().add_answer(chain, release_us, node, index, came_us);
    }
    for (const carrier::ResultAge& age : report.ages) stopwatch_.add_age(age, now_.local);
    for (const carrier::SavedResult& saved : report.saved) stopwatch_.add_saved(saved, now_.local);
    stopwatch_.note_shed(report.counters.messages_shed, now_.local);
    for (const protocol::Testimony& testimony : report.testimonies)
      session.send_in_turn(testimony, tries_.note(testimony));
    for (const protocol::HostWord& word : report.host_words)
      host_post_.send(word, dataplane.keep_alive_dscp(), output_.datagrams);
    if (report.vacated != 0) session.send(protocol::Vacated{report.vacated});
    for (const carrier::Observation& seen : report.observations) facts.note(seen, now_);
    for (const carrier::TurnEnd& turn : report.turns) {
      programs_.note(turn, now_.local);
      if (turn.kind == carrier::TurnEnd::bad) next_defect_ = now_.local;
    }
    for (const carrier::Casualty& casualty : report.casualties) {
      programs_.note_casualty(casualty, now_);
      session.note_news();
    }
    for (const auto& [program, processes, hangs] : report.presence) {
      const auto role = static_cast<ProgramRole>(program.role);
      on_program(role, program.node, program.name, static_cast<std::int32_t>(processes));
      if (hangs) programs_.set_hung(role, program.node, program.name, now_);
    }
    for (const carrier::PortUse& use : report.port_uses) dataplane.note(use, now_);
    for (const ResourceIndex port : report.lossy_ports) monitor.degrade(port, now_);
    for (const auto& [link, jitter_us, allowed_us, is_missed] : report.delays) {
      if (!Ways::is_way(index_of_resource(link))) stopwatch_.add({link}, jitter_us, now_.local);
      if (jitter_us > allowed_us)
        monitor.note_late_frame(protocol::reversed(link), {jitter_us, allowed_us, is_missed}, now_);
    }
    for (const carrier::RunTime& run : report.run_times) {
      stopwatch_.add({node_resource(run.node)}, run.jitter_us, now_.local);
      const std::uint8_t frames = run.frames > 1 ? run.frames : 0;
      stopwatch_.add({node_resource(run.node), run.chain, run.stage, run.program, frames}, run.us, now_.local);
    }
  }

  std::vector<Datagram> poll_frames(Micros host_now) {
    std::vector<Datagram> datagrams;
    const bool tick = host_now + set_back_us_ >= next_tick_;
    const bool pulse = host_now + set_back_us_ >= monitor.next_pulse();
    if (!serving() || !(tick || pulse || dataplane.is_in_round())) return datagrams;
    monitor.set_backlog(true, advance(host_now).local);
    tick ? begin_tick() : send_pulses();
    dataplane.poll(now_, tick, datagrams);
    return datagrams;
  }

  Output poll() {
    if (clock_.is_behind_neighbours()) follow_clock(clock_.catch_up(now_.local));
    if (clock_.take_back_jump(now_.local)) {
      lease_.take_back_jump();
      follow_clock(true);
    }
    grants.end_batch(now_);
    for (protocol::AskConfirm& ask : std::exchange(to_confirm_, {})) {
      // A change is `aborted` once its sources have confirmed, and no frame must be taken for it after that.
      if (grants.has_aborted_turns(ask.chain, now_.plant) || grants.is_in_doubt(ask.chain)) {
        to_confirm_.push_back(std::move(ask));
        continue;
      }
      const Micros switched_us = grants.late_start_us(ask.chain, ask.generation);
      const Micros unbroken_until_us = grants.unbroken_until_us(ask.chain);
      session.send(protocol::Confirmed{std::move(ask.chain), ask.order, switched_us, unbroken_until_us});
    }
    if (shut_out_.poll(now_.local, session.is_served())) configure();
    host_post_.poll(now_.local, session.is_served());
    if (!follows_ledger() && dataplane.has_stints()) host_checks_.ask(now_.local, output_.datagrams);
    if (const std::vector<LinkIndex> unused = ways.close_unused(now_.local); !unused.empty()) {
      dataplane.close_ports(unused, now_);
      monitor.close_ports(unused, now_);
    }
    if (now_.local >= next_tick_) begin_tick();
    const bool tick = std::exchange(has_begun_tick_, false);
    if (tick && clock_.is_adrift(now_.local)) clock_.lean(monitor.neighbours_lead_us(now_), settings.tick_us);
    const std::vector<GrantId> changed_twins = grants.take_changed_twins();
    if (pulse_needs.on_changes(changed_twins) || now_.local >= monitor.next_pulse()) send_pulses();
    if (tick) count_what_has_crossed();
    notices.on_changes(changed_twins);
    notices.poll(now_);
    if (serving()) {
      if (tick) lease_.extend(now_.local, monitor.last_heard_local(), dataplane.has_stints());
      if (tick && !session.is_served()) hearsay.ask(now_);
      if (tick) devices.tick(now_, output_.pings);
      probe.poll(now_);
      for (const protocol::Checked& fact : facts.take_reports(tick, now_)) session.send(fact);
      if (tick || now_.local >= next_defect_) look_for_defects();
      dataplane.poll(now_, tick, output_.datagrams);
      if (tick || now_.local >= monitor.next_look()) monitor.judge(now_);
    }
    if (monitor.take_news()) session.note_news();
    if (devices.take_news()) session.note_news();
    if (auto watched = devices.take_watched()) output_.watched_devices = std::move(watched);
    for (const std::string& parts : devices.take_newly_watched())
      output_.remarks.push_back(fmt::format("The device beyond {} answers pings, and is watched from now on.", parts));
    if (session.heartbeat_due(host_time(now_.local))) {
      session.report(reports(), host_time(now_.local),
                     clock_.known() ? std::optional(plant_time(now_.plant)) : std::nullopt);
    }
    if (session.take_newcomer()) stopwatch_.report_now();
    if (auto timings = stopwatch_.take_report(now_.local)) session.send_to_all(std::move(*timings));
    session.poll(host_time(now_.local), output_);
    tell_time(false);
    mark_time();
    tell_service(session.current(), service_.epoch);
    if (dataplane.has_real_segments() && marking_.is_due(now_.local)) renew_marking();
    output_.for_carrier = dataplane.take_orders();
    return std::exchange(output_, {});
  }

  [[nodiscard]] Micros next_poll() const {
    if (notices.is_learning() || (serving() && dataplane.is_in_round())) return now_.local - set_back_us_;
    const Micros for_links =
        serving() ? std::min({probe.next_poll(), monitor.next_look(), monitor.next_pulse(), next_defect_}) : kNever;
    return std::min({next_tick_, micros(session.next_poll()), for_links, handovers_.next_poll(now_.local)}) -
           set_back_us_;
  }

  [[nodiscard]] bool listens() const {
    return probe.expects_probe() || monitor.awaits_keep_alive(now_.local) || dataplane.has_long_paths() ||
           dataplane.protects_real_frames() || grants.awaits_handover();
  }

  [[nodiscard]] Counters counters() const {
    return {dataplane.counters(), monitor.silences(), stalls_, tables_, grants_kept_, monitor.usual_stall_us()};
  }

  const Settings settings;
  Micros slew_us = 0;
  Session session{settings};
  carrier::MixedDataplane dataplane{settings.boot, settings.traffic, *this};
  GrantTable grants{dataplane, settings.traffic};
  DeviceWatch devices{settings, dataplane};
  ChecklistFacts facts{grants, devices};
  PathProbe probe{grants, facts, dataplane, session};
  ProtectionSwitch protection{grants, dataplane};
  LinkNotices notices{grants, dataplane};
  PulseNeeds pulse_needs{grants, settings.tick_us};
  Hearsay hearsay{grants, dataplane};
  Ways ways;
  LinkMonitor monitor{settings, dataplane, ways};

 private:
  void on_keep_alive(dataplane::PortIndex port, const protocol::KeepAlive& keep_alive,
                     const dataplane::Arrival& arrival) override {
    monitor.receive(port, keep_alive, arrival, now_);
    if (is_instant(keep_alive.sent_us)) clock_.note_stamp(keep_alive.sent_us, arrival.local);
    if (keep_alive.deaf_ms > 0 && dataplane.protects_real_frames()) next_defect_ = now_.local;
  }

  void on_pulse(dataplane::PortIndex port, const protocol::Pulse& pulse, const dataplane::Arrival& arrival) override {
    monitor.receive(port, pulse, arrival, now_);
    if (!dataplane.protects_real_frames()) return;
    // The first pulse on a link may make it overdue sooner than was planned for.
    if (monitor.is_in_doubt()) next_defect_ = now_.local;
    next_defect_ =
        std::min(next_defect_, now_.local + (pulse.overdue_us > 0 ? 0 : pulse.next_us + micros(timers::kSwitchMargin)));
  }

  void on_blocked(ResourceIndex link) override { monitor.degrade(link, now_); }

  void on_probe(const protocol::Probe& message) override { probe.receive(message, now_); }

  void on_notice(const protocol::DefectNotice& notice) override { protection.receive(notice, now_); }

  void on_notice(protocol::LinkNotice notice) override {
    if (notice.failed_way != 0) {
      const std::optional<LinkIndex> way = ways.index_of(notice.failed_way);
      if (!way) return;
      const bool is_from_b = notice.failed == link_resource(index_of_resource(notice.failed), true);
      notice.failed = link_resource(*way, is_from_b);
    }
    notices.receive(notice, now_);
  }

  void on_terms(const protocol::Terms& terms, ResourceIndex back) override {
    // Halfway through a controller's frame, the table is that of no revision. The question will be repeated.
    if (meanwhile_) return;
    if (!terms.is_answer) return hearsay.answer(terms, back, now_);
    if (session.is_served() || !hearsay.follow(terms, back, now_)) return;
    if (const GrantTable::Entry* entry = grants.find(terms.grant)) follow(*entry);
    if (!terms.is_removed) dataplane.give(carrier::InferStints{terms.grant});
    // The table is no longer that of its bookmark, and what is on its way from a controller may be older.
    session.renew();
  }

  void on_relayed(const protocol::RelayedReport& report) override { relay_.receive(report, now_.plant); }

  [[nodiscard]] bool follows_ledger() const { return session.is_served() && session.current(); }

  void on_host_check(std::string_view from, std::string_view bytes) {
    std::optional<protocol::HostCheck> check = host_checks_.open(from, bytes);
    if (!check) return;
    if (check->is_answer) {
      if (follows_ledger() || !slice_ || !host_checks_.heed(*check, *slice_)) return;
      output_.remarks.emplace_back("A neighbour says that some of the devices here may have another host.");
      configure();
      // The slice is no longer that of its bookmark.
      session.renew();
      return;
    }
    if (follows_ledger() && host_checks_.may_pass_on(now_.local)) session.send(std::move(*check));
  }

  void follow(const GrantTable::Entry& entry) {
    facts.follow(entry, now_);
    probe.follow(entry, now_);
  }

  void begin_tick() {
    const Micros late_us = now_.local - next_tick_;
    next_tick_ += (late_us / settings.tick_us + 1) * settings.tick_us;
    has_begun_tick_ = true;
    monitor.tick(late_us, now_);
    if (session.expects_crowd(host_time(now_.local))) monitor.expect_stalls(micros(timers::kTableStall));
    send_pulses();
    if (!serving()) return;
    const Uplink uplink = relay_.is_in_touch(session.is_answered(), now_.plant)
                              ? Uplink{.distance = 0}
                              : monitor.nearest_uplink(relay_.uplink(), now_);
    monitor.set_distance(uplink.distance);
    monitor.send_keep_alives(now_, session.expects_table());
    std::vector<protocol::RelayedReport> due = relay_.take_due(uplink, now_.plant);
    if (due.empty()) return;
    uplink.link ? dataplane.relay(*uplink.link, due, now_) : session.relay(std::move(due));
  }

  void count_what_has_crossed() { dataplane.count(last_stretch_.settle(devices.reaches(), now_), now_); }

  void send_pulses() {
    if (serving()) monitor.send_pulses(pulse_needs, next_tick_, now_);
  }

  void look_for_defects() {
    const bool has_real_frames = dataplane.protects_real_frames();
    next_defect_ = now_.local;
    if (monitor.has_backlog()) return;
    for (const protocol::LinkNotice& notice : monitor.take_defects(now_, !has_real_frames))
      notices.receive(notice, now_);
    if (has_real_frames) protection.check_programs(programs_, facts, now_);
    next_defect_ = has_real_frames ? monitor.next_defect(now_) : kNever;
  }

  protocol::LinkReports reports() {
    if (!has_table_) return {};
    protocol::LinkReports reports = monitor.reports(now_);
    devices.report(now_, reports.reports);
    reports.programs = programs_.reports(now_);
    reports.relay_key = settings.relay_key;
    relay_.on_heartbeat(reports, now_.plant);
    return reports;
  }

  void tell_time(bool stepped) {
    dataplane.set_clock({now_.plant - now_.local + set_back_us_, stepped, serving(), cluster_,
                         marks_.reached_us(time()), lease_.until_local() - set_back_us_});
  }

  [[nodiscard]] TimeMarks::Time time() const { return {cluster_, session.era(), now_.plant}; }

  void mark_time() {
    if (now_.local < next_mark_local_ || !has_table_) return;
    const std::optional<protocol::TimeMark> mark = marks_.next(time());
    if (!mark) return;
    next_mark_local_ = now_.local + protocol::TimeMark::kEvery;
    output_.time_mark = mark;
  }

  void tell_service(bool is_served, std::uint64_t epoch) {
    const carrier::Service service{is_served, epoch, now_.local < restore_is_news_until_};
    if (std::exchange(service_, service) != service) dataplane.give(service);
  }

  void renew_marking() {
    carrier::MayMark order = marking_.renew(monitor.silent_ways(now_), follows_ledger(), now_.local);
    order.until -= set_back_us_;
    for (carrier::MayMark::Way& way : order.ways) way.until -= set_back_us_;
    dataplane.give(std::move(order));
  }

  // Its nodes may have been given up, and their grants freed, so it serves them again only with the current table.
  void refresh(Micros stall_us) {
    ++stalls_;
    clock_.note_gap(stall_us, now_.local);
    lease_.note_gap(stall_us);
    output_.remarks.push_back(fmt::format("This process was stalled for {} ms.", stall_us / kMillisecond));
    session.renew();
    stale_until_ = now_.local + micros(timers::kTableWait);
  }

  void take(protocol::Rejected message) {
    output_.rejected = std::move(message.message);
    output_.starts_afresh = message.starts_afresh;
    session.failed(speaker_, host_time(now_.local));
  }

  void take(const protocol::Ack& ack) {
    if (!ack.clock) return;
    take(*ack.clock);
    if (!session.current() || ack.offer == protocol::Offer::none || !ack.clock->echo_local_us) return;
    informed_ = {*ack.clock->echo_local_us - set_back_us_};
    lease_.renew(*ack.clock->echo_local_us);
    if (dataplane.has_stints() || now_.local < stints_kept_until_) dataplane.give(informed_);
  }

  void take(const protocol::Welcome& welcome) {
    const bool is_first = !clock_.known();
    cluster_ = welcome.cluster;
    if (welcome.follows_restore && !has_table_) restore_is_news_until_ = now_.local + micros(timers::kUnsettledFor);
    take(welcome.clock);
    if (is_first) clock_.note_not_before(welcome.clock, micros(session.chosen_at()));
  }

  void take(const protocol::Clock& message) {
    require(message.is_valid(), "the time is out of range");
    follow_clock(clock_.correct(message, now_.local, session.current()));
  }

  void follow_clock(bool stepped) {
    const Micros before = std::exchange(now_.plant, clock_.at(now_.local));
    tell_time(stepped);
    if (!stepped) return;
    output_.remarks.push_back(fmt::format("Plant time has stepped by {} ms.", (now_.plant - before) / kMillisecond));
    if (now_.plant > before) next_mark_local_ = now_.local;
    if (now_.plant < before) told_ = told_on_time_;
    dataplane.on_clock_step(before, now_);
    grants.on_clock_step(now_);
  }

  void take(protocol::Slice slice) {
    const auto known = std::exchange(far_addresses_, {});
    for (protocol::Slice::Port& port : slice.ports) {
      if (const auto found = known.find(port.link.id); port.is_inherited && found != known.end())
        port.far_address = found->second;
      if (!port.far_address.empty()) far_addresses_.emplace(port.link.id, port.far_address);
    }
    require(std::ranges::none_of(slice.ports, [](const auto& port) { return port.way || Ways::is_way(port.index); }),
            "the slice of the plant has more than cables");
    dataplane::check(slice);
    ways.set_nodes(slice);
    grants.set_nodes(slice);
    programs_.set_nodes(slice);
    slice_ = std::move(slice);
    configure();
  }

  void take(protocol::Contact contact) {
    ways.set_contact(std::move(contact));
    host_post_.follow_contacts();
  }

  void configure() {
    protocol::Slice slice = *slice_;
    std::ranges::move(ways.ports(), std::back_inserter(slice.ports));
    dataplane.configure(shut_out_.take(slice), now_);
    monitor.configure(slice, now_);
  }

  // The far ends of the ways that are new have `grace` to open them too.
  Ways::Links use_ways(GrantId grant, std::span<const protocol::WayView> views, Duration grace) {
    std::vector<protocol::Slice::Port> opened;
    Ways::Links links = ways.use(grant, views, now_.local, opened);
    if (opened.empty()) return links;
    dataplane.open_ports(opened, now_);
    monitor.open_ports(opened, grace, now_);
    return links;
  }

  void take(const protocol::Bookmark& /*which the session keeps*/) {}

  void take(protocol::TablePart part) {
    (*meanwhile_)();
    table_parts_.push_back(std::move(part.grants));
  }

  void remove_all_but(std::span<const GrantId> kept, Micros at_us) {
    absl::flat_hash_set<GrantId> staying(kept.begin(), kept.end());
    for (const auto& part : table_parts_) {
      for (const protocol::Install& install : part) staying.insert(install.holding.id);
    }
    absl::erase_if(refused_, [&](GrantId grant) { return !staying.contains(grant); });
    for (const GrantId grant : grants.ids()) {
      if (staying.contains(grant)) continue;
      (*meanwhile_)();
      remove(grant, at_us);
    }
  }

  void keep(GrantId grant) {
    (*meanwhile_)();
    if (refused_.contains(grant)) return;
    const GrantTable::Entry* entry = grants.find(grant);
    require(entry != nullptr, "the table keeps a grant that never came");
    // A source works its start out again, and repeats a report that the last controller may have lost.
    if (grants.is_source(*entry)) follow(grants.install(*entry, now_));
    ++grants_kept_;
  }

  void take(protocol::Table table) {
    require(slice_ && clock_.known(), "the table came before the clock or the plant");
    require(is_instant(table.at_us), "the time is out of range");
    std::erase_if(table.duties, is_inconsistent);
    std::ranges::for_each(table.ended, check_end);
    std::ranges::for_each(table.stints, check_stints);
    tell_service(false, table.epoch);
    informed_ = {micros(session.chosen_at()) - set_back_us_};
    lease_.renew(micros(session.chosen_at()));
    host_checks_.follow(table, *slice_);
    host_post_.set_routes(std::move(table.host_routes));
    if (dataplane.has_stints() || !table.stints.empty()) set_stints(table);
    table_local_ = now_.local;
    table_parts_.push_back(std::move(table.grants));
    remove_all_but(table.kept, table.at_us);
    devices.watch(table.probes, use_ways(Ways::kProbes, table.probes, timers::kNewcomerGrace));
    for (const GrantId grant : table.kept) keep(grant);
    std::size_t sent = 0;
    for (auto& part : std::exchange(table_parts_, {})) {
      for (protocol::Install& install : part) take(std::move(install), timers::kNewcomerGrace);
      sent += part.size();
    }
    dataplane.set_duties(table, now_);
    tell_service(true, table.epoch);
    hearsay.on_table(table.at_us);
    ++tables_;
    if (!std::exchange(has_table_, true)) {
      counting_from_ = now_.plant;
      waited_us_ = now_.local - started_local_;
    }
    session.note_news();
    table_local_ = now_.local;
    stale_until_ = -kNever;
    output_.remarks.push_back(fmt::format("Following controller {} from revision {}, with {} grants.", speaker_,
                                          table.revision, sent + table.kept.size()));
  }

  void remove(GrantId grant, Micros at_us) {
    grants.remove(grant, at_us, now_);
    ways.release(grant, now_.local);
    refused_.erase(grant);
  }

  void take(protocol::Install install, Duration grace_of_new_ways = timers::kMostPatience) {
    (*meanwhile_)();
    const GrantId grant = install.holding.id;
    try {
      check_segments(install);
      const Ways::Links links = use_ways(grant, install.ways, grace_of_new_ways);
      if (!links.empty()) fold_segments(install, links);
      if (is_instant(install.at_us)) hearsay.on_news(install.at_us);
      follow(grants.install(std::move(install), now_));
      refused_.erase(grant);
    } catch (const DecodeError& error) {
      refuse(grant, error);
    }
  }

  // Every controller would send the same grant again, so hanging up would cut off all other chains. Its probes stop
  // here, so it never starts.
  void refuse(GrantId grant, const DecodeError& error) {
    const bool is_news = !refused_.contains(grant);
    remove(grant, now_.plant);
    refused_.insert(grant);
    if (is_news) output_.remarks.push_back(fmt::format("Grant {} is left out: {}.", grant, error.what()));
  }

  void take(const protocol::Update& update) try {
    hearsay.on_news(update.at_us);
    if (const GrantTable::Entry* entry = grants.update(update, now_)) follow(*entry);
  } catch (const DecodeError& error) {
    refuse(update.grant, error);
  }

  void take(const protocol::AskVacate& ask) {
    require(is_instant(ask.travel_us), "the time is out of range");
    dataplane.give(ask);
  }

  void take(protocol::Testimony testimony) { dataplane.give(std::move(testimony)); }

  void take(const protocol::HostCheck& answer) { host_checks_.pass_back(answer, output_.datagrams); }

  void take(protocol::AskConfirm ask) { to_confirm_.push_back(std::move(ask)); }

  void take(const protocol::Remove& message) {
    (*meanwhile_)();
    hearsay.on_news(message.at_us);
    remove(message.grant, message.at_us);
  }

  void take(const protocol::SetStints& news) {
    check_stints(news);
    for (const Stint& stint : news.stints) {
      if (stint.after_us != 0) handovers_.expect(stint, now_);
    }
    set_stints(news);
  }

  // The carrier needs the controllers' answers from its first stint on, and keeps the last for a while.
  void set_stints(const auto& news) {
    dataplane.set_stints(news);
    dataplane.give(informed_);
    stints_kept_until_ = now_.local + micros(timers::kStintsKeptFor);
  }

  void take(const protocol::BeginDuty& begin) {
    if (!is_inconsistent(begin)) dataplane.begin_duty(begin, now_);
  }

  void take(const protocol::EndDuty& end) {
    check_end(end);
    dataplane.end_duty(end);
  }

  // A sink takes cycles back when it learns that they were not due, but a client may have been shown them already.
  void take(const protocol::AskTallies& ask) {
    count_what_has_crossed();
    std::vector<Delivery> rows = protocol::follow_tallies(told_, dataplane.tallies(now_, ask.known_us));
    told_ = rows;
    duties_known_us_ = ask.known_us;
    // Otherwise the question was slow, or this clock has jumped ahead and the controller will drop the answer.
    if (now_.plant - micros(timers::kMaxLag) <= ask.plant_us) told_on_time_ = rows;
    session.send(
        protocol::Tallies{ask.query, std::move(rows), counting_from_, now_.plant, settings.traffic, waited_us_});
  }

  void take(const protocol::AskMisses& ask) {
    count_what_has_crossed();
    const protocol::ToController answer = dataplane.misses(ask, now_, follows_ledger() ? now_.plant : duties_known_us_);
    // With a full memory, gathering and encoding take 3 ms together, and no keep-alive should wait for both.
    (*meanwhile_)();
    session.send_to(speaker_, answer);
  }

  ProgramWatch programs_;
  LastStretch last_stretch_;
  Marking marking_;
  ReportRelay relay_;
  ShutOut shut_out_;
  DeviceLease lease_;
  Handovers handovers_{grants, dataplane};
  HostPost host_post_{ways};
  HostChecks host_checks_{ways};
  Micros restore_is_news_until_ = -kNever;  // to a carrier that starts with the first attached chain
  carrier::Informed informed_;
  Micros stints_kept_until_ = -kNever;
  absl::flat_hash_set<GrantId> refused_;  // that are in the ledger, and not in the table
  Stopwatch stopwatch_;
  PlantClock clock_;
  std::uint64_t cluster_ = 0;
  TimeMarks marks_{settings};
  TestimonyTries tries_;
  Moment now_;
  Micros set_back_us_ = 0;  // the local clock less the host's
  Micros slew_taken_off_us_ = 0;
  Micros next_tick_;
  Micros next_mark_local_ = -kNever;
  Micros next_defect_ = kNever;
  Output output_;
  std::vector<protocol::AskConfirm> to_confirm_;  // when this batch of news is over
  bool has_begun_tick_ = false;                   // the next poll does the rest
  std::uint32_t speaker_ = 0;                     // these three are of the controller's frame that is being read
  std::optional<absl::FunctionRef<void()>> meanwhile_;
  std::vector<std::vector<protocol::Install>> table_parts_;

  absl::flat_hash_map<std::string, std::string> far_addresses_;  // by link
  std::optional<protocol::Slice> slice_;                         // without the ways
  bool has_table_ = false;
  carrier::Service service_;  // as the carrier was last told
  Micros table_local_ = 0;
  Micros counting_from_ = 0;
  Micros started_local_ = 0;
  Micros waited_us_ = 0;        // for its first table
  Micros duties_known_us_ = 0;  // as in the last AskTallies
  std::vector<Delivery> told_;
  std::vector<Delivery> told_on_time_;
  Micros stale_until_ = -kNever;
  std::uint64_t stalls_ = 0;
  std::uint64_t tables_ = 0;
  std::uint64_t grants_kept_ = 0;
};

Agent::Agent(Settings settings, Micros now) : parts_(std::make_unique<Parts>(std::move(settings), now)) {}
Agent::~Agent() = default;

void Agent::on_controller(std::uint32_t controller, std::string_view bytes, Micros now,
                          absl::FunctionRef<void()> meanwhile) {
  parts_->advance(now);
  parts_->on_controller(controller, bytes, meanwhile);
}

std::vector<Datagram> Agent::poll_frames(Micros now) { return parts_->poll_frames(now); }

std::uint8_t Agent::rank_of(std::uint32_t controller) const { return parts_->session.rank_of(controller); }

void Agent::on_controller_closed(std::uint32_t controller, Micros now) {
  parts_->session.failed(controller, host_time(parts_->advance(now).local));
}

void Agent::on_controller_confirmed(std::uint32_t controller) { parts_->session.confirm(controller); }

void Agent::on_controller_progress(std::uint32_t controller) { parts_->session.note_progress(controller); }

void Agent::on_datagram(std::string_view from, std::string_view bytes, Micros now, Micros waited_us) {
  parts_->advance(now);
  parts_->on_datagram(from, bytes, waited_us);
}

void Agent::on_knock_answered(const Echo& echo) { parts_->devices.on_knock_answered(echo); }
void Agent::on_echo(const Echo& echo, Micros now) { parts_->devices.on_echo(echo, parts_->advance(now)); }

void Agent::on_carrier(const carrier::Report& report, Micros now) {
  parts_->advance(now);
  parts_->on_carrier(report);
}

void Agent::set_slew(Micros slew_us) { parts_->slew_us = slew_us; }

void Agent::on_fault(const Fault& fault, Micros now) {
  parts_->advance(now);
  parts_->on_fault(fault);
}

void Agent::on_program(ProgramRole role, const std::string& node, const std::string& name, std::int32_t processes,
                       Micros now) {
  parts_->advance(now);
  parts_->on_program(role, node, name, processes);
}

Output Agent::poll(Micros now, bool has_backlog) {
  parts_->monitor.set_backlog(has_backlog, parts_->advance(now).local);
  return parts_->poll();
}

Micros Agent::next_poll() const { return parts_->next_poll(); }
bool Agent::listens() const { return parts_->listens(); }
bool Agent::serving() const { return parts_->serving(); }
std::vector<GrantId> Agent::grants() const { return parts_->grants.ids(); }
std::vector<Delivery> Agent::tallies(Micros now) { return parts_->dataplane.tallies(parts_->advance(now), kNever); }
std::vector<LinkMeasurement> Agent::links(Micros now) { return parts_->monitor.measurements(parts_->advance(now)); }
Counters Agent::counters() const { return parts_->counters(); }

const protocol::HoldingView* Agent::holding(GrantId grant) const {
  const GrantTable::Entry* entry = parts_->grants.find(grant);
  return entry != nullptr && !entry->is_withdrawn ? &entry->holding : nullptr;
}

std::optional<Revision> Agent::revision() const {
  const std::optional<protocol::Bookmark>& bookmark = parts_->session.bookmark();
  return bookmark ? std::optional(bookmark->revision) : std::nullopt;
}

}  // namespace hollowmere::agent
