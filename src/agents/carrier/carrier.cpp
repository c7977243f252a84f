#include "carrier/carrier.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/codec.h"
#include "base/error.h"
#include "dispatch/arrivals.h"
#include "dispatch/camera_turns.h"
#include "dispatch/dispatcher.h"
#include "dispatch/sources.h"
#include "protocol/grants.h"
#include "turns/rooms.h"

namespace hollowmere::carrier {
namespace {

constexpr Micros kLongestChoresWait = kMillisecond;

// A retired chain's grant that is sent again after a new put names the new chain's states. Its last frames carry the
// old chain's, so it goes on with those. None for any other grant.
std::optional<protocol::HoldingView> in_its_own_life(const Flow* known, const protocol::HoldingView& holding) {
  if (known == nullptr || known->removed() || holding.phase != Phase::draining ||
      known->holding.stateful_since_us == holding.stateful_since_us)
    return std::nullopt;
  protocol::HoldingView own = holding;
  own.stateful_since_us = known->holding.stateful_since_us;
  own.state_witnesses = known->holding.state_witnesses;
  own.state_claims = known->holding.state_claims;
  own.state_identities = known->holding.state_identities;
  return own;
}

}  // namespace

// Owns the parts, and hands each order and task to those that it concerns.
class Carrier::Parts {
 public:
  Parts(const Settings& settings, Host& host, Network& network, Report& report)
      : settings_(settings), host_(host), network_(network), report_(report) {}

  void obey(const Order& order, Micros now);
  void on_parcel(std::string_view from, std::string_view bytes, Micros now, Micros waited_us);
  void on_gathered(const Gathered& gathered, Micros now);
  void on_programs(attachment::Events& events, Micros now);
  void on_overflow(Micros now);
  bool step(Micros now);
  void flush() { sender_.flush(); }
  [[nodiscard]] Micros next_step() const;

 private:
  void set_time(Micros now);
  void take(const SetClock& clock);
  void take(const protocol::Slice& slice);
  void take(const dataplane::Fault& fault);
  void take(const protocol::Install& install);
  void take(const Start& start) { sources_.start(start); }
  void take(const Stop& stop) { sources_.stop(stop); }
  void take(const Pause& pause) { table_.flows.pause(pause.grant, pause.pause_us); }
  void take(const SwitchOver& order);
  void take(const ClaimReserve& order);
  void take(const SendTest& order) { exits_.transmit_test(order.link); }
  void take(const MayMark& order) { exits_.set_marking(order); }
  void take(const protocol::AskVacate& ask) {
    agenda_.add(now_.plant + ask.travel_us, protocol::Vacated{ask.revision});
  }
  void take(const protocol::Testimony& testimony);
  void take(const Service& service);
  void take(const CoreUse& use) { shedder_.set_core_use(use, now_.local); }
  void take(const protocol::Remove& remove);
  void take(const protocol::SetStints& news);
  void take(const InferStints& order);
  void take(const Informed& order) { stints_.note_informed(order); }
  void take(const protocol::HostWord& word);
  void take(const protocol::BeginDuty& begin) { outlets_.begin(begin, now_); }
  void take(const protocol::EndDuty& end) { outlets_.end(end, now_); }

  void run(CallSource task) { sources_.run(task); }
  void run(CloseTurn task) { sources_.run(task); }
  void run(ReturnStates task);
  void run(protocol::Vacated task) { report_.vacated = task.revision; }
  template <class Kind>
  void run(Kind&& task) {
    dispatcher_.run(std::forward<Kind>(task));
  }
  // What needs no task. It waits until none is due, unless the thread stays behind.
  void do_chores();

  Settings settings_;
  Host& host_;
  Network& network_;
  Report& report_;
  bool has_served_ = false;  // the grants that come before are those of the agent's first table
  Micros chores_done_ = -kNever;
  Table table_{settings_.seed};
  const Moment& now_ = table_.now;
  Leeway leeway_{table_};
  Shedder shedder_{report_};
  Agenda agenda_{table_, shedder_};
  DropNotes drop_notes_{report_, table_.fabric.timing()};
  Traffic traffic_{report_};
  Sender sender_{network_, traffic_};
  Injector injector_{table_, traffic_, settings_.seed, settings_.injects_jitter};
  Exits exits_{table_, sender_, injector_, report_.counters};
  Overload overload_{table_, shedder_, exits_, drop_notes_, report_.counters};
  Witness witness_;
  Witnessing witnessing_{table_, witness_, exits_, injector_};
  Calls calls_{host_, table_.fabric.timing(), report_, witness_};
  Rooms rooms_{host_};
  Stints stints_{table_.fabric, host_, settings_.seed};
  Outlets outlets_{host_, table_.fabric, stints_, report_, std::bind_front(&Witnessing::tell_witnesses, &witnessing_)};
  Sources sources_{table_, leeway_, agenda_, stints_, calls_, overload_, host_, report_};
  Dispatcher::Parts shared_{table_,   leeway_,   agenda_, report_,     drop_notes_, injector_,
                            shedder_, overload_, exits_,  witnessing_, calls_,      outlets_};
  Dispatcher dispatcher_{shared_};
  dataplane::Forwarder<Message>& forwarder_ = dispatcher_.forwarder();
  Arrivals arrivals_{shared_, dispatcher_, traffic_, host_, network_};
};

void Carrier::Parts::set_time(Micros now) {
  table_.now = {now, now + table_.clock.offset_us};
  stints_.note_time(now_);
  outlets_.note_time(now_);
}

void Carrier::Parts::obey(const Order& order, Micros now) {
  set_time(now);
  std::visit([this](const auto& held) { take(held); }, order);
  stints_.report(report_);
}

void Carrier::Parts::take(const SetClock& clock) {
  const bool goes_back = clock.offset_us < std::exchange(table_.clock, clock).offset_us;
  set_time(now_.local);
  stints_.set_clock(clock);
  if (clock.stepped || !has_served_) witness_.begin_anew(now_);
  has_served_ |= clock.serving;
  if (!clock.stepped) return;
  agenda_.clear();
  dispatcher_.restart();
  exits_.restart();
  arrivals_.restart();
  calls_.clear();
  table_.fabric.reset_meters();
  outlets_.restart(now_, goes_back);
  forwarder_.restart(now_);
  sources_.restart();
}

void Carrier::Parts::take(const protocol::Slice& slice) {
  table_.fabric.configure(slice, now_);
  stints_.configure(slice);
  table_.flows.resolve(now_);
  for (const Flow* flow : table_.flows.all()) arrivals_.expect(*flow);
}

void Carrier::Parts::take(const dataplane::Fault& fault) try {
  table_.fabric.inject(fault);
  forwarder_.drop_silenced();
} catch (const InputError&) {
  // It was given before this thread started, and the plant has lost that part since.
}

void Carrier::Parts::take(const protocol::Install& install) {
  const GrantId grant = install.holding.id;
  const Flow* known = table_.flows.find(grant);
  // After a backup has been restored, the id may come again with another path.
  if (known != nullptr && known->removed()) dispatcher_.forget(grant);
  const std::optional<protocol::HoldingView> ending = in_its_own_life(known, install.holding);
  table_.flows.install(install, -kNever, now_);
  Flow& flow = *table_.flows.find(grant);
  if (ending) flow.holding = *ending;
  note_install(table_.flows, flow, install.rescue);
  rooms_.add(flow);
  arrivals_.expect(flow);
  if (!has_served_) calls_.inherit(flow, now_);
  outlets_.install(flow, install.at_us, now_);
}

void Carrier::Parts::take(const SwitchOver& order) {
  if (table_.clock.serving) forwarder_.switch_over(order.fallback, order.defect, now_);
}

void Carrier::Parts::take(const ClaimReserve& order) {
  if (const Flow* flow = table_.flows.find(order.claim.grant); flow != nullptr && order.hop < flow->hops())
    forwarder_.arbiter().learn(*flow, order.hop, order.claim, now_.plant);
}

void Carrier::Parts::take(const protocol::Testimony& testimony) {
  if (testimony.answer) return outlets_.hear(testimony, now_);
  // Without its table it may not have heard of a restore.
  if (has_served_ && outlets_.service().is_served) witness_.ask(testimony);
}

void Carrier::Parts::take(const Service& service) {
  if (service.epoch != outlets_.service().epoch && (outlets_.service().epoch != 0 || service.follows_restore))
    stints_.note_restore();
  if (service.epoch != outlets_.service().epoch) witness_.begin_anew(now_);
  stints_.set_service(service);
  outlets_.set_service(service, now_);
}

void Carrier::Parts::take(const protocol::Remove& remove) {
  const Flow* flow = table_.flows.find(remove.grant);
  if (flow == nullptr) return;
  forwarder_.remove(remove.grant, remove.at_us, now_);
  rooms_.remove(remove.grant);
  network_.remove_landings(remove.grant);
  outlets_.remove(*flow, now_);
}

void Carrier::Parts::take(const protocol::SetStints& news) {
  stints_.set(news);
  if (news.stints.empty()) outlets_.close(news.chain);
  outlets_.follow_stints(news.chain, now_);
}

void Carrier::Parts::take(const protocol::HostWord& word) {
  for (const std::string& chain : stints_.hear(word)) outlets_.follow_stints(chain, now_);
}

void Carrier::Parts::take(const InferStints& order) {
  const Flow* flow = table_.flows.find(order.grant);
  if (flow == nullptr || flow->holding.is_held || !brings_its_stints(flow->holding)) return;
  const protocol::HoldingView& holding = flow->holding;
  const auto infer = [&](std::size_t place, bool is_source) {
    if (flow->places[place].node == nullptr) return;
    stints_.infer(holding.spec->id, {flow->path[place], is_source}, holding.from_us,
                  holding.until_us != 0 ? holding.until_us : kNever, is_source ? 0 : flow->places[place].deadline_us);
  };
  for (const protocol::PlaceIndex place : flow->sources) infer(place, true);
  for (std::size_t place = 0; place < flow->places.size(); ++place) {
    if (flow->places[place].is_sink()) infer(place, false);
  }
}

void Carrier::Parts::on_parcel(std::string_view from, std::string_view bytes, Micros now, Micros waited_us) {
  set_time(now);
  shedder_.note_lateness(Shedder::parcels, std::max<Micros>(waited_us, 0), now);
  try {
    arrivals_.take(from, read_parcel(bytes), now_.plant - waited_us);
  } catch (const DecodeError&) {
    ++report_.counters.parcels_refused;
  }
}

// Each inlet has a buffer of its own, and together they can hold more than the frames have time for. So a frame that is
// read too late counts as a loss too.
void Carrier::Parts::on_gathered(const Gathered& gathered, Micros now) try {
  const Reading& reading = gathered.reading;
  set_time(now);
  shedder_.note_lateness(reading);
  if (reading.follows_overflow) {
    shedder_.note_loss(reading);
    arrivals_.on_overflow();
  }
  if (!gathered.parcel) return void(++report_.counters.parcels_refused);
  if (arrivals_.take(*gathered.from, *gathered.parcel, reading.came + table_.clock.offset_us))
    shedder_.note_loss(reading);
} catch (const DecodeError&) {
  ++report_.counters.parcels_refused;
}

void Carrier::Parts::on_overflow(Micros now) {
  set_time(now);
  shedder_.note_loss(Shedder::parcels, now);
  arrivals_.on_overflow();
}

void Carrier::Parts::on_programs(attachment::Events& events, Micros now) {
  set_time(now);
  for (attachment::Done& done : events.done) calls_.on_done(std::move(done), now_);
  for (const attachment::Overrun& overrun : events.overruns) calls_.on_overrun(overrun, now_);
  for (const attachment::Unanswered& turn : events.unanswered) calls_.on_unanswered(turn, now_);
  for (const attachment::Taken& taken : events.taken) outlets_.on_taken(taken);
  sources_.on_programs(events);
  for (const attachment::Presence& presence : events.presence) calls_.on_presence(presence);
  std::ranges::move(events.presence, std::back_inserter(report_.presence));
  calls_.start_waiting(now_);
  if (!events.done.empty() || !events.overruns.empty() || !events.unanswered.empty() || !events.presence.empty())
    dispatcher_.look_again();
  // The next batch goes before the results of the last, since the lane stands still meanwhile.
  dispatcher_.serve_lanes();
  dispatcher_.take_answers();
}

bool Carrier::Parts::step(Micros now) {
  set_time(now);
  stints_.report(report_);
  if (!agenda_.has_due()) {
    agenda_.note_idle();
    calls_.start_waiting(now_);
    if (dispatcher_.serve_lanes()) {
      dispatcher_.take_answers();
      return true;
    }
    // Only now, since a result that was among the tasks beats the news that there is none.
    do_chores();
    return false;
  }
  if (agenda_.busy_for_us() > micros(timers::kTick) && now >= chores_done_ + kLongestChoresWait) {
    calls_.start_batches(now_);
    calls_.start_waiting(now_);
    do_chores();
    if (!agenda_.has_due()) return true;  // they have dropped all that was
  }
  const Micros late_us = now_.plant - agenda_.next_us();
  report_.counters.worst_wake_us = std::max(report_.counters.worst_wake_us, late_us);
  shedder_.note_lateness(Shedder::timers, late_us, now);
  const std::unique_ptr<Task> task = agenda_.take_next();
  if (!std::holds_alternative<SendMore>(*task)) flush();
  std::visit([this](auto& held) { run(std::move(held)); }, *task);
  if (!agenda_.has_due()) {
    flush();
    calls_.start_batches(now_);
  } else if (dispatcher_.next_look() <= now_.plant) {
    dispatcher_.serve_lanes();
  }
  dispatcher_.take_answers();
  return true;
}

Micros Carrier::Parts::next_step() const {
  const Micros at_us =
      std::min({agenda_.next_us(), outlets_.next_poll(), calls_.next_start(), dispatcher_.next_look()});
  return std::min({at_us == kNever ? kNever : at_us - table_.clock.offset_us, stints_.next_look(),
                   outlets_.next_question_local(), witness_.next_answer_local()});
}

void Carrier::Parts::run(ReturnStates task) {
  const Flow* flow = table_.flow_at_place(task.frame);
  if (flow == nullptr) return;
  if (auto states = outlets_.states_to_return(*flow, task.frame))
    run(Arrive{{{task.frame, task.frame.release_us}, std::move(*states)}, task.at_us});
}

void Carrier::Parts::do_chores() {
  chores_done_ = now_.local;
  // Those sinks would only hear of frames that are stuck here.
  const std::optional<Shedder::Rank> starving = agenda_.starving(kLongestChoresWait);
  outlets_.poll(now_, [&](ChainKey chain, std::int32_t priority) {
    return starving && shedder_.rank_of(chain, priority) <= *starving;
  });
  witness_.answer(now_, report_.testimonies);
  dispatcher_.sweep();
  arrivals_.sweep();
  sources_.sweep();
  calls_.sweep(now_.plant);
  exits_.sweep();
  overload_.sweep();
}

Carrier::Carrier(const Settings& settings, Host& host, Network& network)
    : parts_(std::make_unique<Parts>(settings, host, network, report_)) {}
Carrier::~Carrier() = default;

void Carrier::obey(const Order& order, Micros now) { parts_->obey(order, now); }
void Carrier::on_parcel(std::string_view from, std::string_view bytes, Micros now, Micros waited_us) {
  parts_->on_parcel(from, bytes, now, waited_us);
}
void Carrier::on_gathered(const Gathered& gathered, Micros now) { parts_->on_gathered(gathered, now); }
void Carrier::on_programs(attachment::Events events, Micros now) { parts_->on_programs(events, now); }
void Carrier::on_overflow(Micros now) { parts_->on_overflow(now); }
bool Carrier::step(Micros now) { return parts_->step(now); }
void Carrier::flush() { parts_->flush(); }
Micros Carrier::next_step() const { return parts_->next_step(); }

}  // namespace hollowmere::carrier
