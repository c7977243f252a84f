#include "replay/event_recorder.h"

#include <algorithm>
#include <deque>

#include "base/sorted.h"
#include "client/calls.h"
#include "client/watch.h"
#include "format/fields.h"

namespace hollowmere::lab {
namespace {

bool unsettled(State state) { return state == State::admitted || state == State::displaced; }

// A chain that waits for a set time is not there yet, and nobody waits for it to run.
State state_in(const boost::json::value& status) {
  if (client::text_of(client::field_of(status, "next"), "change") == "add") return State::retired;
  const format::Field state(client::field_of(status, "state"));
  const std::optional<State> named = state_named(state.text());
  if (!named) state.must_be("a chain's state");
  return *named;
}

void add_link(const Plant& plant, std::string_view id, std::vector<PartIndex>& parts) {
  const auto link = plant.find_link(id);
  if (!link) return;
  const Link& ends = plant.links()[*link];
  parts.insert(parts.end(), {link_part(*link), node_part(ends.a), node_part(ends.b)});
}

}  // namespace

EventRecorder::EventRecorder(const client::Settings& settings, PlantPtr plant, bool faults, Observer observer,
                             Record* record)
    : plant_(std::move(plant)), faults_(faults), observer_(std::move(observer)), record_(record) {
  const boost::json::value ledger = read_ledger(settings);
  if (record_ != nullptr) record_->begin(*plant_, settings.endpoints.size(), ledger);
  listener_ = std::async(std::launch::async, [this, settings] { listen(settings); });
}

EventRecorder::~EventRecorder() { stop_ = true; }

EventRecorder::Position EventRecorder::position() {
  if (listener_.wait_for(std::chrono::seconds(0)) == std::future_status::ready) listener_.get();
  const std::scoped_lock lock(mutex_);
  return position_;
}

Timelines EventRecorder::finish() {
  stop_ = true;
  listener_.get();
  return std::move(timelines_);
}

void EventRecorder::listen(const client::Settings& settings) {
  const auto loop = std::make_shared<client::Loop>(settings.ca_file);
  std::deque<client::Client> clients;
  std::deque<client::Watch> watches;
  std::vector<std::size_t> streams(settings.endpoints.size());  // in the record
  const auto start_stream = [&](std::size_t i, Revision after) {
    if (record_ != nullptr) streams[i] = record_->watch(i, after);
    return after;
  };
  for (std::size_t i = 0; i < (faults_ ? settings.endpoints.size() : 1); ++i) {
    const auto on_status = [&, i](const boost::json::value& status, std::string_view line) {
      const auto revision = static_cast<Revision>(client::integer_of(status, "revision"));
      if (record_ != nullptr) record_->event(streams[i], status);
      if (observer_) {
        observer_(status, line);
      } else {
        // Parsing every stream would make this thread fall behind in a burst, and the repairs look slow.
        for (client::Watch& watch : watches) watch.skip_to(revision);
      }
      const std::scoped_lock lock(mutex_);
      if (revision <= position_.revision) return;
      position_.revision = revision;
      note(status);
    };
    const auto on_gap = [&, i] {
      // One stream that is behind the others is no gap in the record.
      if (watches[i].revision() < position_.revision) return start_stream(i, position_.revision);
      read_ledger(settings);
      const std::scoped_lock lock(mutex_);
      ++position_.gaps;
      return start_stream(i, position_.revision);
    };
    watches.emplace_back(clients.emplace_back(faults_ ? settings.only(i) : settings, loop),
                         start_stream(i, position_.revision), client::Watch::Handlers{on_status, on_gap});
  }
  loop->run_until([this] { return stop_.load(); });
}

boost::json::value EventRecorder::read_ledger(const client::Settings& settings) {
  client::Client client(settings);
  boost::json::value ledger = client::get(client, "/v1/ledger");
  const std::scoped_lock lock(mutex_);
  for (const boost::json::value& status : client::list_of(ledger, "chains")) {
    if (observer_) observer_(status, "");
    note(status);
  }
  // A chain that the ledger no longer lists was retired meanwhile.
  position_.unsettled = std::ranges::count_if(client::list_of(ledger, "chains"), unsettled, state_in);
  position_.revision = client::integer_of(ledger, "revision");
  return ledger;
}

void EventRecorder::note(const boost::json::value& status) {
  const boost::json::value& spec = client::field_of(status, "spec");
  const double rate_hz = client::number_of(spec, "rate_hz");
  const auto period_us = rate_hz > 0 ? std::lround(1e6 / rate_hz) : client::integer_of(spec, "period_us");
  Change change{monotonic_now(), static_cast<Revision>(client::integer_of(status, "revision")), state_in(status),
                period_us > 0 ? static_cast<std::int32_t>(period_us) : plant_->timing().cycle_us};
  if (faults_) {
    change.parts = parts_in(status);
    add_link(*plant_, client::text_of(status, "link"), change.named);
    if (const auto node = plant_->find_node(client::text_of(status, "node"))) change.named.push_back(node_part(*node));
  }
  std::vector<Change>& timeline = timelines_[client::text_of(status, "id")];
  if (!timeline.empty() && timeline.back().revision >= change.revision) return;
  if (!timeline.empty() && unsettled(timeline.back().state) && position_.unsettled > 0) --position_.unsettled;
  if (unsettled(change.state)) ++position_.unsettled;
  timeline.push_back(std::move(change));
}

std::vector<PartIndex> EventRecorder::parts_in(const boost::json::value& status) const {
  std::vector<PartIndex> parts;
  const auto add = [&](std::string_view id) { add_link(*plant_, id, parts); };
  for (const boost::json::value& grant : client::list_of(status, "grants")) {
    for (const boost::json::value& hop : client::list_of(grant, "hops")) {
      add(client::text_of(hop, "link"));
      for (const boost::json::value& link : client::list_of(hop, "links")) add(link.as_string().c_str());
    }
  }
  sort_and_drop_repeats(parts);
  return parts;
}

}  // namespace hollowmere::lab
