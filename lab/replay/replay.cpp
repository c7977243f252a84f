#include "replay/replay.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>
#include <cmath>
#include <deque>
#include <thread>

#include "base/error.h"
#include "base/machine.h"
#include "client/calls.h"
#include "replay/sender.h"

namespace hollowmere::lab {
namespace {

namespace json = boost::json;

constexpr std::size_t kChunk = 200;
constexpr std::size_t kChunksPerController = 2;
constexpr std::size_t kBurst = 5'000;  // timed events
constexpr double kEventsPerLaneSecond = 7'000;
constexpr std::size_t kMostLanes = 4;
constexpr Micros kStall = 15 * kSecond;             // without a new revision, after which chains are not waited for
constexpr Micros kAftermath = 2500 * kMillisecond;  // by then a fault's repairs show at the sinks
constexpr Micros kTallyLead = 500 * kMillisecond;
constexpr Micros kLastFrames = 500 * kMillisecond;
constexpr Micros kProgressEvery = 5 * kSecond;

class Player {
 public:
  Player(const client::Settings& settings, const std::optional<cluster::Manifest>& local, const PlantPtr& plant,
         std::span<const Event> events, const cluster::Progress& progress, Record* record)
      : client_(settings), progress_(progress), record_(record), events_(events), recording_{plant, events} {
    recording_.outcomes.resize(events.size());
    for (const Event& event : events) {
      if (is_request(event)) continue;
      if (!local) throw InputError("the scenario has faults, which need the cluster's processes: give --dir");
      if (!injector_) injector_.emplace(*local, plant);
      injector_->check(event);
    }
    const auto timed = [](const Event& event) { return event.at_ms > 0 || !is_request(event); };
    recording_.initial = std::ranges::find_if(events, timed) - events.begin();
  }
  ~Player() { stop_ = true; }
  Player(const Player&) = delete;
  Player& operator=(const Player&) = delete;

  Recording play(const EventRecorder::Observer& observer, const Teamwork& teamwork) {
    if (teamwork.watches)
      recorder_.emplace(client_.settings(), recording_.plant, injector_.has_value(), observer, record_);
    const std::int64_t alarms_before = false_alarms();
    if (recorder_) ask_tally();
    await_answers();
    load();
    open_lanes();
    client_.loop().run_for(teamwork.not_before - monotonic_now());
    recording_.started = monotonic_now();
    for (std::size_t i = recording_.initial; i < events_.size(); ++i) {
      recording_.outcomes[i].due = recording_.started + std::llround(events_[i].at_ms * kMillisecond);
    }
    if (injector_) threads_.push_back(std::async(std::launch::async, [this] { inject_faults(); }));
    for (Sender& sender : senders_)
      threads_.push_back(std::async(std::launch::async, [this, &sender] { sender.play(stop_); }));
    plan_tallies();
    tell_progress();
    client_.loop().run_until([this] { return threads_done() && open_ == 0; });
    recording_.ended = recording_.started;
    for (const Recording::Outcome& outcome : recording_.outcomes) {
      recording_.ended = std::max(recording_.ended, outcome.done);
    }
    wind_down();
    if (record_ != nullptr) record_->end();
    recording_.false_alarms = std::max<std::int64_t>(false_alarms() - alarms_before, 0);
    recording_.retries = client_.retries();
    for (Sender& sender : senders_) recording_.retries += sender.client().retries();
    return std::move(recording_);
  }

 private:
  void load() {
    recording_.began = monotonic_now();
    const std::size_t window = kChunksPerController * client_.settings().endpoints.size();
    absl::flat_hash_set<std::string_view> unanswered;
    for (std::size_t first = 0, end = 0; first < recording_.initial; first = end) {
      if (unanswered.contains(events_[first].id)) {
        await_answers();
        unanswered.clear();
      }
      while (end < std::min(first + kChunk, recording_.initial) && unanswered.insert(events_[end].id).second) ++end;
      client_.loop().run_until([&] { return open_ < window; });
      send_chunk(first, end);
    }
    await_answers();
    recording_.loaded = monotonic_now();
    if (recording_.initial == 0) return;
    await_settled();
    progress_(fmt::format("Loaded {} events in {:.1f} s; {} turned down", recording_.initial,
                          static_cast<double>(monotonic_now() - recording_.began) / kSecond, refused_));
  }

  void send_chunk(std::size_t first, std::size_t end) {
    ++open_;
    const client::Request request = client::changeover_for(events_.subspan(first, end - first), *recording_.plant);
    Record::send(record_, client_, request, [this, first, end](const client::Response& response) {
      --open_;
      const json::value body = client::body_of(response);
      for (std::size_t i = first; i < end; ++i) {
        recording_.outcomes[i].due = recording_.began;
        note_result(recording_.outcomes[i], client::list_of(body, "results").at(i - first));
        if (events_[i].op == Event::Op::put && recording_.outcomes[i].revision == 0) ++refused_;
      }
    });
  }

  // One thread cannot keep up with a burst, and the waits would then be its own.
  void open_lanes() {
    const auto timed = events_.subspan(recording_.initial);
    if (timed.empty()) return;
    const bool burst = timed.size() >= kBurst;
    const double per_second = 1000.0 * static_cast<double>(timed.size()) / std::max(timed.back().at_ms, 1.0);
    const auto wanted = static_cast<std::size_t>(burst ? std::ceil(per_second / kEventsPerLaneSecond) : 1);
    while (senders_.size() < std::min({wanted, kMostLanes, usable_cores()})) {
      Sender& sender = senders_.emplace_back(client_.settings(), recording_, record_);
      if (burst) sender.client().warm_up();
    }
    for (std::size_t i = recording_.initial; i < events_.size(); ++i) {
      if (is_request(events_[i])) senders_[std::hash<std::string>()(events_[i].id) % senders_.size()].add(i);
    }
  }

  void tell_progress() {
    client_.loop().at(monotonic_now() + kProgressEvery, [this] {
      const Micros now = monotonic_now();
      const auto timed = std::span(recording_.outcomes).subspan(recording_.initial);
      const auto next = std::ranges::upper_bound(timed, now, {}, &Recording::Outcome::due);
      if (next == timed.end()) return;
      progress_(fmt::format("{:5.1f} s  {} of {} events played",
                            static_cast<double>(now - recording_.started) / kSecond, next - timed.begin(),
                            timed.size()));
      tell_progress();
    });
  }

  // On its own thread, since starting processes and asking for the leader must not hold requests up.
  void inject_faults() {
    for (std::size_t i = recording_.initial; i < events_.size(); ++i) {
      if (is_request(events_[i])) continue;
      Recording::Outcome& outcome = recording_.outcomes[i];
      for (Micros left = 0; !stop_ && (left = outcome.due - monotonic_now()) > 0;) {
        std::this_thread::sleep_for(std::chrono::microseconds(std::min(left, 20 * kMillisecond)));
      }
      if (stop_) return;
      FaultInjector::Done done = injector_->apply(events_[i]);
      last_fault_ = outcome.done = done.at;
      outcome.controllers = std::move(done.controllers);
      progress_(fmt::format("{:5.1f} s  {}", static_cast<double>(done.at - recording_.started) / kSecond,
                            describe_fault(events_[i], *recording_.plant)));
    }
  }

  // Throws what one of them has thrown.
  bool threads_done() {
    std::erase_if(threads_, [](std::future<void>& thread) {
      return thread.wait_for(std::chrono::seconds(0)) == std::future_status::ready && (thread.get(), true);
    });
    return threads_.empty();
  }

  // A sink keeps only its longest gap, so the counts are read before each fault to tell one outage from another.
  void plan_tallies() {
    Micros quiet_from = recording_.started;
    for (std::size_t i = recording_.initial; i < events_.size(); ++i) {
      if (is_request(events_[i]) || events_[i].op == Event::Op::restore) continue;
      const Micros due = recording_.outcomes[i].due;
      if (due - kTallyLead >= quiet_from) client_.loop().at(due - kTallyLead, [this] { ask_tally(); });
      quiet_from = due + kAftermath;
    }
  }

  void ask_tally() {
    ++open_;
    client_.send({.target = "/v1/delivery"}, [this, at = monotonic_now()](client::Response response) {
      --open_;
      raw_tallies_[at] = std::move(response);
    });
  }

  void await_answers() {
    client_.loop().run_until([this] { return open_ == 0; });
  }

  void await_settled() {
    if (!recorder_) return;
    Micros startup = 0;
    for (const Event& event : events_) {
      if (!event.chain) continue;
      for (const Stage& stage : event.chain->stages) startup = std::max<Micros>(startup, stage.startup_us);
    }
    Revision newest = 0;
    for (const Recording::Outcome& outcome : recording_.outcomes) newest = std::max(newest, outcome.revision);
    for (Micros moved_at = monotonic_now(); monotonic_now() - moved_at < kStall + startup;) {
      const EventRecorder::Position before = std::exchange(recording_.last, recorder_->position());
      if (recording_.last.revision >= newest && recording_.last.unsettled == 0) return;
      if (recording_.last.revision != before.revision) moved_at = monotonic_now();
      client_.loop().run_for(2 * kMillisecond);
    }
    progress_(fmt::format("{} chains are still not running", recording_.last.unsettled));
  }

  void wind_down() {
    if (!recorder_) return;
    client_.loop().run_for(last_fault_ + kAftermath - monotonic_now());
    await_settled();
    client_.loop().run_for(kLastFrames);
    ask_tally();
    await_answers();
    recording_.last = recorder_->position();
    recording_.timelines = recorder_->finish();
    // Parsed only now, so that it delays no request.
    for (const auto& [at, response] : raw_tallies_) {
      if (response.status != 200) {
        progress_(fmt::format("The sinks' counts could not be read: {}", client::ApiError(response).what()));
        continue;
      }
      Recording::DeliverySample& sample = recording_.samples.emplace_back(Recording::DeliverySample{at});
      for (const Delivery& chain : client::deliveries_in(response)) sample.chains[chain.id] = chain;
    }
  }

  // A controller counts from its own start, so the one that has run the longest is believed.
  std::int64_t false_alarms() {
    std::int64_t most = 0;
    for (std::size_t i = 0; i < client_.settings().endpoints.size(); ++i) {
      client::Settings one = client_.settings().only(i);
      one.patience_us = kSecond;
      one.wait_for_controllers = false;
      const client::Response response = client::Client(one).call({.target = "/v1/cluster"});
      if (response.status != 200) continue;
      const json::value view = client::body_of(response);
      most = std::max(most, client::integer_of(client::field_of(view, "counters"), "false_alarms"));
    }
    return most;
  }

  client::Client client_;
  const cluster::Progress& progress_;
  Record* record_;
  std::span<const Event> events_;
  Recording recording_;
  std::optional<FaultInjector> injector_;
  std::optional<EventRecorder> recorder_;
  std::deque<Sender> senders_;
  std::map<Micros, client::Response> raw_tallies_;
  std::size_t open_ = 0;
  std::size_t refused_ = 0;
  Micros last_fault_ = 0;
  std::atomic<bool> stop_{false};
  std::vector<std::future<void>> threads_;
};

}  // namespace

Recording replay(const client::Settings& settings, const std::optional<cluster::Manifest>& local, const PlantPtr& plant,
                 std::span<const Event> events, const cluster::Progress& progress,
                 const EventRecorder::Observer& observer, const Teamwork& teamwork, Record* record) {
  return Player(settings, local, plant, events, progress, record).play(observer, teamwork);
}

}  // namespace hollowmere::lab
