#include "controller/deliveries.h"

#include <absl/container/flat_hash_set.h>
#include <algorithm>

namespace hollowmere::controller {
namespace {

// The low bits of a query's number say which controller asked. Query 0 is for no client.
constexpr std::uint64_t kQueryStep = 8;
constexpr Micros kAskAgainAfter = 500 * kMillisecond;
constexpr Micros kWaitForTallies = 2 * kSecond;
// The more rows there are, the less often they are saved, so that it stays a small share of the work.
constexpr Micros kSaveEvery = 500 * kMillisecond;
constexpr Micros kSavePerRow = 200;
constexpr Micros kNewcomerFor = 2 * kSecond;

// The disk gets the counts less often, since they are lost only if their agent and all controllers die together.
constexpr int kSavesInANote = 20;

Micros pause_for(Micros rows) { return std::max(kSaveEvery, rows * kSavePerRow); }

bool is_over(const SinkRecord& record) { return record.failed || record.closed; }

}  // namespace

std::vector<Delivery> add_up(const Tallies& tallies) {
  std::vector<const Delivery*> rows;
  for (const auto& chains : tallies) {
    for (const Delivery& row : *chains) rows.push_back(&row);
  }
  std::ranges::sort(rows, {}, [](const Delivery* row) -> const std::string& { return row->id; });
  std::vector<Delivery> sums;
  for (const Delivery* row : rows) {
    if (sums.empty() || sums.back().id != row->id) sums.push_back({row->id});
    sums.back().add(*row);
  }
  return sums;
}

void Deliveries::on_tallies(const AgentTallies& answer) {
  book_.take(answer);
  if (answer.tallies.query == query_ && !asking_.empty()) answered_.insert(answer.boot);
}

void Deliveries::on_ask(replica::Member from, const AskDelivery& ask) {
  for (const auto& [boot, record] : book_.records()) {
    if (ask.newcomer && is_over(record)) core_.send(from, record);
  }
  if (ask.query != 0) ask_own_agents_(ask.query);
}

void Deliveries::save_counts() {
  if (!serving_since_) serving_since_ = noted_ = core_.now;
  if (core_.now - *serving_since_ < kNewcomerFor) core_.send_to_all(AskDelivery{0, true});
  book_.reckon(core_.tables(), core_.plant_now());
  ask_own_agents_(0);
  Micros rows = 0;
  Micros open_rows = 0;
  std::ptrdiff_t over = 0;
  for (const auto& [boot, record] : book_.records()) {
    rows += std::ssize(*record.chains);
    open_rows += record.closed ? 0 : std::ssize(*record.chains);
    over += is_over(record) ? 1 : 0;
  }
  next_save_ = core_.now + pause_for(open_rows);
  if (std::exchange(records_over_, over) < over || core_.now - noted_ >= kSavesInANote * pause_for(rows)) {
    core_.out.notes = notes();
    noted_ = core_.now;
  }
}

std::shared_ptr<const SavedNotes> Deliveries::notes() const {
  auto notes = std::make_shared<SavedNotes>(SavedNotes{core_.tables().epoch});
  for (const auto& [boot, record] : book_.records()) notes->records.push_back(record);
  return notes;
}

void Deliveries::work() {
  if (core_.serving() && core_.now >= next_save_) save_counts();
  if (!asking_.empty() && (all_answered() || core_.now - started_ > kWaitForTallies)) answer();
  if (!asking_.empty() && core_.now - asked_ > kAskAgainAfter) ask();  // an agent may have changed its controller
  if (!asking_.empty() || next_.empty()) return;
  asking_ = std::exchange(next_, {});
  started_ = core_.now;
  answered_.clear();
  query_ = std::max<std::uint64_t>(query_ / kQueryStep + 1, core_.plant_now()) * kQueryStep + core_.settings.self;
  ask();
}

void Deliveries::ask() {
  asked_ = core_.now;
  core_.send_to_all(AskDelivery{query_});
  ask_own_agents_(query_);
}

// Agents that were heard a moment ago are waited for too, since they may be between two controllers.
bool Deliveries::all_answered() const {
  if (core_.now - core_.role_since < kSecond && evidence_.witnesses().empty()) return false;
  return std::ranges::all_of(evidence_.witnesses(), [&](const auto& entry) {
    const Report& report = entry.second.report;
    return answered_.contains(report.boot) || core_.plant_now() - report.heard_us > kSecond;
  });
}

void Deliveries::answer() {
  Reply reply;
  book_.reckon(core_.tables(), core_.plant_now());
  std::vector<Delivery> unseen;
  for (const auto& [boot, record] : book_.records()) {
    reply.tallies.push_back(record.chains);
    for (const SinkRecord::Unseen& row : record.unseen) {
      unseen.push_back({.id = row.chain, .lost = row.cycles, .longest_gap_cycles = row.cycles});
    }
  }
  reply.tallies.push_back(std::make_shared<const std::vector<Delivery>>(std::move(unseen)));
  absl::flat_hash_set<std::string_view> agents;
  core_.tables().addresses.for_each([&](const std::string& address) {
    if (!address.empty()) agents.insert(address);
  });
  reply.unheard_agents = agents.size() - std::min(answered_.size(), agents.size());
  for (const RequestId id : std::exchange(asking_, {})) core_.reply(id, reply);
}

}  // namespace hollowmere::controller
