#include "api/survey.h"

#include "model/levels.h"
#include "model/occupancy.h"

namespace hollowmere::api {
namespace {

// So surveys take at most a tenth of one thread.
constexpr Micros kRestPerWork = 9;

}  // namespace

class Surveys::Books {
 public:
  explicit Books(const PlantPtr& plant)
      : occupancy_(plant),
        touched_(plant->part_bound()),
        survey_{0, plant, std::vector<Load>(plant->part_bound()), std::vector<std::int32_t>(plant->nodes().size())} {}

  [[nodiscard]] const PlantPtr& plant() const { return survey_.plant; }

  // A chain mostly keeps its place in the table, so most places are settled by comparing two pointers.
  const Survey& update(const ledger::Tables& tables) {
    const ChainPtr none;
    booked_.resize(std::max(booked_.size(), tables.chains.end_position()));
    for (std::size_t place = 0; place < booked_.size(); ++place) {
      const ChainPtr& chain = place < tables.chains.end_position() ? tables.chains[place] : none;
      if (chain == booked_[place]) continue;
      if (booked_[place]) count(*booked_[place], -1, chain.get());
      if (chain) count(*chain, 1, booked_[place].get());
      booked_[place] = chain;
    }
    for (PartIndex part = 0; part < touched_.size(); ++part) {
      if (touched_[part]) survey_.loads[part] = load_of_part(part);
    }
    touched_.assign(touched_.size(), false);
    if (plant()->has_segments()) note_memories();
    survey_.revision = tables.revision;
    return survey_;
  }

 private:
  // Adds or takes away the chain, but for the grants that `other` has too.
  void count(const Chain& chain, int sign, const Chain* other) {
    if (!chain.over()) survey_.sources[chain.spec->source] += sign;
    for (const Holding& holding : chain.grants) {
      if (other != nullptr && std::ranges::count(other->grants, holding.grant, &Holding::grant) > 0) continue;
      if (sign > 0) {
        occupancy_.book(holding.grant);
      } else {
        occupancy_.release(*holding.grant);
      }
      for (const Hop& hop : holding.grant->hops) touched_[part_of(hop.resource)] = true;
    }
  }

  // A grant lengthens the queues after its own too, so any of them may have changed.
  void note_memories() {
    survey_.queue_bytes.assign(plant()->resource_bound(), 0);
    survey_.memory_bytes.assign(plant()->nodes().size(), 0);
    for (NodeIndex node = 0; node < plant()->nodes().size(); ++node) {
      if (!plant()->is_passive(node)) continue;
      for (const Plant::Port& port : plant()->ports(node)) {
        const Queues::Fill fill = occupancy_.levels().queues().fill(port.out);
        survey_.queue_bytes[port.out] = fill.memory_bytes;
        if (fill.rate > 0) survey_.memory_bytes[node] = fill.switch_memory_bytes;
      }
    }
  }

  [[nodiscard]] Load load_of_part(PartIndex part) const {
    const auto load = [&](ResourceIndex one) {
      // A segment books its rate at all times.
      if (plant()->is_paced(one))
        return load_of(std::array{occupancy_.levels().queues().fill(one).rate}, plant()->capacity(one));
      Load all = load_of(occupancy_.row(one), plant()->capacity(one));
      if (const Reserve* kept = occupancy_.reserve(one))
        all.reserve = load_of(kept->row(), plant()->capacity(one)).mean;
      return all;
    };
    const std::uint32_t index = index_of_part(part);
    if (!is_link_part(part)) return load(node_resource(index));
    return load(link_resource(index, false)).or_fuller(load(link_resource(index, true)));
  }

  Occupancy occupancy_;
  std::vector<ChainPtr> booked_;
  std::vector<bool> touched_;
  Survey survey_;
};

Surveys::Surveys() = default;
Surveys::~Surveys() = default;

std::shared_ptr<const Survey> Surveys::recent(const ledger::Tables& tables) {
  {
    const std::lock_guard lock(mutex_);
    used_us_ = monotonic_now();
    if (last_ && last_->plant == tables.plant && (last_->revision >= tables.revision || used_us_ < good_until_us_)) {
      return last_;
    }
    // Meanwhile others make do with the last one.
    good_until_us_ = kNever;
  }
  const std::lock_guard updating(books_mutex_);
  const Micros start = monotonic_now();
  if (!books_ || books_->plant() != tables.plant) books_ = std::make_unique<Books>(tables.plant);
  auto survey = std::make_shared<const Survey>(books_->update(tables));
  const std::lock_guard lock(mutex_);
  good_until_us_ = monotonic_now() + kRestPerWork * (monotonic_now() - start);
  return last_ = std::move(survey);
}

void Surveys::forget(Micros unused_since) {
  censuses_.forget(unused_since);
  const std::lock_guard updating(books_mutex_);
  const std::lock_guard lock(mutex_);
  if (used_us_ >= unused_since) return;
  books_.reset();
  last_.reset();
}

}  // namespace hollowmere::api
