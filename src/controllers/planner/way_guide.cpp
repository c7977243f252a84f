#include "planner/way_guide.h"

#include <algorithm>

namespace hollowmere::planner {

void WayGuide::begin_message(NodeIndex target, const SearchFilter& filter) {
  target_ = target;
  heeds_closed_ = (filter.barred & kClosed) != 0 && !marks_.closed_ways().empty();
  latest_.erase(latest_.begin(), latest_.end());  // unlike clear(), this keeps the memory
}

bool WayGuide::allows(Label from, ResourceIndex link) const {
  const TreeSet& trees = plant_.trees().of(index_of_resource(link));
  if (!plant_.is_passive(plant_.from(link))) return trees.any();
  const Trail& trail = trails_[from];
  if (link == opposite(trail.last) || (trail.best_for & trees).none()) return false;
  if (plant_.is_passive(plant_.to(link))) return true;
  return plant_.to(link) != plant_.from(trail.first) && !(heeds_closed_ && is_closed(from, link));
}

bool WayGuide::is_closed(Label from, ResourceIndex last) const {
  if (!marks_.begins_a_closed_way(trails_[from].first)) return false;
  std::vector<ResourceIndex> links{last};
  for (Label label = from; plant_.is_passive(plant_.from(links.back())); label = trails_[label].before)
    links.push_back(trails_[label].last);
  std::ranges::reverse(links);
  return marks_.is_closed(way_of(plant_, links));
}

WayGuide::Trail WayGuide::trail_after(Label from, ResourceIndex link) const {
  Trail trail{plant_.trees().of(index_of_resource(link)), link, link, from};
  if (plant_.is_passive(plant_.from(link))) {
    trail.best_for &= trails_[from].best_for;
    trail.first = trails_[from].first;
  }
  return trail;
}

std::pair<NodeIndex, ResourceIndex> WayGuide::contest_of(const Trail& trail) const {
  const bool is_apart =
      plant_.from(trail.first) == target_ || (heeds_closed_ && marks_.begins_a_closed_way(trail.first));
  return {plant_.to(trail.last), is_apart ? trail.first : ResourceIndex()};
}

bool WayGuide::would_lose(Label from, ResourceIndex link, Test is_no_better_than) const {
  Trail trail = trail_after(from, link);
  const auto latest = latest_.find(contest_of(trail));
  for (Label known = latest == latest_.end() ? 0 : latest->second; known != 0; known = trails_[known].rival) {
    if (is_no_better_than(known)) trail.best_for &= ~trails_[known].best_for;
  }
  return trail.best_for.none();
}

bool WayGuide::keeps(Label label, Label from, ResourceIndex link, Test is_no_better_than, Test beats) {
  Trail trail = trail_after(from, link);
  Label& latest = latest_[contest_of(trail)];
  for (Label known = latest; known != 0; known = trails_[known].rival) {
    TreeSet& theirs = trails_[known].best_for;
    if ((theirs & trail.best_for).none()) continue;
    if (is_no_better_than(known)) {
      trail.best_for &= ~theirs;
      if (trail.best_for.none()) return false;
    } else if (beats(known)) {
      theirs &= ~trail.best_for;
    }
  }
  trail.rival = std::exchange(latest, label);
  if (trails_.size() <= label) trails_.resize(2 * std::size_t{label});
  trails_[label] = trail;
  return true;
}

}  // namespace hollowmere::planner
