#include "admission/zone_drafts.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>
#include <algorithm>
#include <future>

#include "admission/precedence.h"
#include "base/containment.h"
#include "job_pool/pool.h"
#include "planner/grant_search.h"

namespace hollowmere::admission {
namespace {

using namespace std::chrono_literals;

// Fewer are planned in a tenth of a second.
constexpr std::size_t kLeastApplicants = 1'000;
// Each copy first books all that is booked, and a plan takes as long as so many of those bookings.
constexpr std::size_t kBookingsInAPlan = 4;
// More would only wait for the one planner that books all their plans.
constexpr std::size_t kMostThreads = 8;
// One search of the whole takes many times as long. It is not worth that for a few chains, in a set that is too large
// by far more anyway.
constexpr std::size_t kApplicantsForALoss = 500;
constexpr std::size_t kLeftOverForALoss = 10;

// Indexes of applicants.
using Zone = std::vector<std::uint32_t>;

std::vector<Zone> zones_of(const Plant& plant, std::span<const Applicant> applicants) {
  absl::btree_map<std::uint32_t, Zone> by_number;
  for (std::uint32_t index = 0; index < applicants.size(); ++index)
    by_number[plant.zone_of(applicants[index].spec->source)].push_back(index);
  std::vector<Zone> zones;
  for (auto& [number, zone] : by_number) zones.push_back(std::move(zone));
  return zones;
}

// The threads have the priority of the one that makes this, and each takes the zones in a fixed turn.
class Drafters {
 public:
  Drafters(planner::Planner& planner, std::span<const Applicant> applicants, std::span<const Zone> zones,
           TogetherOptions options, std::size_t threads)
      : image_(planner.image()), drafts_(zones.size()), progress_(zones.size()) {
    for (std::size_t first = 0; first < threads; ++first) {
      std::vector<std::promise<std::vector<Applicant>>> promises;
      for (std::size_t zone = first; zone < zones.size(); zone += threads)
        drafts_[zone] = promises.emplace_back().get_future();
      threads_.push_back(std::async(std::launch::async, [=, this, given = std::move(promises)]() mutable {
        // A failure breaks the promises that are left, and so becomes one of the thread that waits for them.
        auto own = std::move(given);
        static_cast<void>(contain("planning a zone", [&] {
          planner::Planner copy(image_);
          for (std::size_t zone = first; zone < zones.size(); zone += threads)
            own[zone / threads].set_value(draft(copy, applicants, zones[zone], options, progress_[zone]));
        }));
      }));
    }
  }
  ~Drafters() { abandon(); }
  Drafters(const Drafters&) = delete;
  Drafters& operator=(const Drafters&) = delete;

  // Waits for it, and meanwhile speaks for all the threads to whoever watches `whole`.
  std::vector<Applicant> take(std::size_t zone, job_pool::Progress& whole) {
    do {
      if (whole.abandoned) abandon();
      std::size_t done = 0;
      for (const job_pool::Progress& one : progress_) done += one.done;
      whole.done = done;
    } while (drafts_[zone].wait_for(10ms) != std::future_status::ready);
    return drafts_[zone].get();
  }

 private:
  static std::vector<Applicant> draft(planner::Planner& copy, std::span<const Applicant> applicants, const Zone& zone,
                                      TogetherOptions options, job_pool::Progress& progress) {
    std::vector<Applicant> own;
    for (const std::uint32_t index : zone) own.push_back({applicants[index].spec});
    copy.search().effort().heed(&progress.abandoned);
    plan_together(copy, own, options, progress);
    for (const Applicant& applicant : own) release_all(copy, applicant.grants);
    return own;
  }

  void abandon() {
    for (job_pool::Progress& one : progress_) one.abandoned = true;
  }

  const planner::Planner::Image image_;
  std::vector<std::future<std::vector<Applicant>>> drafts_;  // by zone
  std::vector<job_pool::Progress> progress_;                 // by zone
  std::vector<std::future<void>> threads_;                   // last, since their end is waited for
};

// Those that had a place in their zone's draft, and have none beside the other zones.
struct CrowdedOut {
  std::vector<std::uint32_t> applicants;
  absl::flat_hash_set<ResourceIndex> wanted;  // by their drafts
};

// Each that has a draft gets that, or else another place if there is one.
void book_drafts(planner::Planner& planner, std::span<const Applicant> drafts, const Zone& zone,
                 std::span<Applicant> applicants, CrowdedOut& crowded_out) {
  std::vector<std::size_t> losers;
  for (std::size_t place = 0; place < drafts.size(); ++place) {
    if (book_all(planner, drafts[place].grants)) {
      applicants[zone[place]].grants = drafts[place].grants;
    } else {
      losers.push_back(place);
    }
  }
  for (const std::size_t place : losers) {
    Applicant& loser = applicants[zone[place]];
    loser.grants = try_plan(planner, *loser.spec, {.near = drafts[place].grants.front()});
    for (const GrantPtr& grant : loser.grants) planner.book(grant);
    if (!loser.grants.empty()) continue;
    crowded_out.applicants.push_back(zone[place]);
    if (crowded_out.applicants.size() * kApplicantsForALoss > applicants.size()) return;
    for (const GrantPtr& grant : drafts[place].grants) {
      for (const Hop& hop : grant->hops) crowded_out.wanted.insert(hop.resource);
    }
  }
}

// They put out the lower priorities that are where their drafts were.
void give_them_precedence(planner::Planner& planner, std::span<Applicant> applicants, const CrowdedOut& crowded_out,
                          const job_pool::Progress& progress) {
  const auto is_in_the_way = [&](const GrantPtr& grant) {
    return std::ranges::any_of(grant->hops, [&](const Hop& hop) { return crowded_out.wanted.contains(hop.resource); });
  };
  std::vector<std::uint32_t> order = crowded_out.applicants;
  Placement placement;
  for (const Applicant& applicant : applicants) {
    if (std::ranges::any_of(applicant.grants, is_in_the_way)) order.push_back(placement.size());
    placement.push_back(applicant.grants);
  }
  std::ranges::stable_sort(order, {}, [&](std::uint32_t index) { return applicants[index].spec->period_us; });
  give_precedence(planner, applicants, order, Placement(applicants.size()), placement, progress);
  for (const std::uint32_t index : order) applicants[index].grants = std::move(placement[index]);
}

}  // namespace

bool plan_zone_by_zone(planner::Planner& planner, std::span<Applicant> applicants, TogetherOptions options,
                       job_pool::Progress& progress) {
  // Grants that a file carries come before any search.
  const auto has_grants = [](const Applicant& applicant) { return !applicant.grants.empty(); };
  if (applicants.size() < kLeastApplicants || std::ranges::any_of(applicants, has_grants)) return false;
  if (applicants.size() * kBookingsInAPlan < planner.search().bookings().occupancy().all_booked().size()) return false;
  const Plant& plant = planner.search().plant();
  const std::vector<Zone> zones = zones_of(plant, applicants);
  const std::size_t threads = std::min({kMostThreads, zones.size(), job_pool::planners_that_fit(plant)});
  if (threads < 2) return false;

  Drafters drafters(planner, applicants, zones, options, threads);
  CrowdedOut crowded_out;
  const auto are_many = [&] { return crowded_out.applicants.size() * kApplicantsForALoss > applicants.size(); };
  for (std::size_t zone = 0; zone < zones.size() && !are_many(); ++zone)
    book_drafts(planner, drafters.take(zone, progress), zones[zone], applicants, crowded_out);
  if (crowded_out.applicants.empty()) return true;
  const std::size_t left_over = applicants.size() - std::ranges::count_if(applicants, has_grants);
  if (are_many() || crowded_out.applicants.size() * kLeftOverForALoss > left_over) {
    for (Applicant& applicant : applicants) release_all(planner, std::exchange(applicant.grants, {}));
    return false;
  }
  give_them_precedence(planner, applicants, crowded_out, progress);
  return true;
}

}  // namespace hollowmere::admission
