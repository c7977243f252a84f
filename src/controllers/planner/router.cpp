#include "planner/router.h"

#include <algorithm>
#include <functional>
#include <numeric>

#include "base/sorted.h"
#include "model/passive.h"

namespace hollowmere::planner {
namespace {

// A search that is not thorough compares the prices of districts up to the first of these sizes, and the gaps of
// single nodes up to the second. It goes on for a few switches after it has first reached the sink.
constexpr std::size_t kInSight = 1100;
constexpr std::size_t kCompared = 160;
constexpr int kSecondThoughts = 24;
// A hosted chain has several sets of hosts to try, and each queue on its ways takes long to price.
constexpr std::size_t kComparedIfHosted = 48;
constexpr int kSecondThoughtsIfHosted = 8;
constexpr int kFarFromHome = 48;
constexpr float kLeastPenalty = 1e3F;

std::size_t size_of(const Topology::Bay& bay) { return bay.arcs.size() + 16; }

template <class Entry>
void push(std::vector<Entry>& heap, const Entry& entry) {
  heap.push_back(entry);
  std::push_heap(heap.begin(), heap.end());
}

template <class Entry>
Entry pop(std::vector<Entry>& heap) {
  std::pop_heap(heap.begin(), heap.end());
  const Entry entry = heap.back();
  heap.pop_back();
  return entry;
}

}  // namespace

Router::Router(Topology& topology, Bookings& bookings, CostModel& costs, const Marks& marks, Effort& effort)
    : topology_(topology),
      costs_(costs),
      effort_(effort),
      precheck_(topology, costs, effort),
      seats_(topology, bookings, costs, effort),
      marks_(marks),
      ports_(topology, bookings),
      carry_(topology.plant(), bookings),
      ways_(topology.plant(), marks),
      visits_(topology.switch_count()) {}

bool Router::find(const Spec& spec, bool thorough, Route& route, const Hints& hints) {
  spec_ = &spec;
  origin_ = host_of(stretches_, spec.source, true);
  target_ = host_of(stretches_, spec.sink, false);
  ports_.open(spec, costs_.filter());
  carry_.open(spec, costs_.filter());
  has_only_slots_ = !topology_.plant().has_segments() && !carry_.matters();
  if (lacks_a_stretch(spec)) return false;
  hints_ = hints;
  thorough_ = thorough;
  if (thorough && ruled_out()) return false;
  // Only the cheapest way to each switch is kept, and that may have used up what a later layer cannot do without.
  for (std::size_t round = 0; !search(route); ++round) {
    if (thorough) blame_long_windows();
    if (!thorough || clashes_.empty() || round > spec.stages.size()) return false;
    sort_and_drop_repeats(clashes_);
    for (const ResourceIndex resource : clashes_) costs_.penalize(resource);
  }
  return true;
}

// A shorter send window makes smaller bursts, so a port that is closed to one sender may be open to another.
void Router::blame_long_windows() {
  if (blocked_window_us_ == kNever) return;
  const Plant& plant = topology_.plant();
  std::vector<ResourceIndex> blamed;
  bool has_shorter = false;
  for (NodeIndex node = 0; node < plant.nodes().size(); ++node) {
    if (!is_edge(node)) continue;
    const bool is_shorter = send_window_us(plant, node) < blocked_window_us_;
    has_shorter |= is_shorter;
    if (!is_shorter) blamed.push_back(node_resource(node));
  }
  if (has_shorter) clashes_.insert(clashes_.end(), blamed.begin(), blamed.end());
}

// Nothing leads around a stretch, so a ban on its parts is only for the rest of the route.
bool Router::lacks_a_stretch(const Spec& spec) const {
  return (costs_.filter().barred & kClosed) != 0 && std::ranges::any_of(stretches_, [&](const Stretch& one) {
           return one.device == (one.from_device ? spec.source : spec.sink) &&
                  is_closed(topology_.plant(), marks_, one);
         });
}

void Router::add_stretches(const Spec& spec, Route& route) {
  for (const Stretch& stretch : stretches_) {
    if (stretch.device != (stretch.from_device ? spec.source : spec.sink)) continue;
    auto place = stretch.from_device ? route.begin() : route.end();
    const std::size_t layer = stretch.from_device ? 0 : spec.stages.size();
    for (const ResourceIndex link : stretch.links)
      place = route.insert(place, costs_.leg(link, topology_.plant().to(link), layer)) + 1;
  }
}

bool Router::ruled_out() {
  if (!precheck_outcome_) precheck_outcome_ = precheck_.rules_out(*spec_, !stretches_.empty());
  return *precheck_outcome_;
}

// Most searches end near home, so only one that has passed so many switches for nothing asks whether it can end at all.
bool Router::is_in_vain(int switches) {
  if (switches != kFarFromHome || !seeds_.empty()) return false;
  const bool in_vain = ruled_out();
  costs_.open_layer(layer_);
  return in_vain;
}

bool Router::search(Route& route) {
  const Spec& spec = *spec_;
  clashes_.clear();
  blocked_window_us_ = kNever;
  offers_.clear();
  PathCost path;
  // A standby's branch may fork at a camera's host, though its jobs are banned from there.
  const bool is_host =
      std::ranges::any_of(stretches_, [&](const Stretch& one) { return one.from_device && one.host == spec.source; });
  if ((costs_.barred(node_part(spec.source)) && !is_host) || costs_.barred(node_part(spec.sink)) ||
      !costs_.add_transit(path, topology_.transit_after(node_resource(spec.source)))) {
    return false;
  }
  to_sink_ = topology_.distances_to(target_);
  sink_to_edges_ = topology_.exits(target_).bays.empty() && !is_edge(target_) ? Topology::kNoWay : 0;
  for (const Arc& arc : topology_.exits(target_).switches) {
    const float last = is_edge(target_) ? 0 : std::min<float>(topology_.link_distance(), to_sink_[arc.to_number]);
    sink_to_edges_ = std::min(sink_to_edges_, static_cast<float>(topology_.distances_to_edges()[arc.to_number]) + last);
  }
  if (sink_to_edges_ == 0 && !is_edge(target_)) sink_to_edges_ = topology_.edge_link_distance();

  labels_.assign(1, {path, 0, node_resource(origin_), origin_});
  seeds_.assign(1, 0);
  best_seed_ = 0;
  bytes_sent_ = 0;
  for (std::size_t layer = 0; layer <= spec.stages.size(); ++layer) {
    begin_layer(layer);
    last_layer() ? find_sink() : find_hosts();
    if (seeds_.empty()) return false;
    bytes_sent_ += static_cast<float>(bytes_);
  }
  trace(route);
  return true;
}

void Router::begin_layer(std::size_t layer) {
  if (++round_ == 0) {
    std::ranges::fill(visits_, Visit{});
    round_ = 1;
  }
  layer_ = layer;
  bytes_ = costs_.work_on(link_resource(0, false), layer);
  costs_.open_layer(layer);
  ways_.begin_message(target_, costs_.filter());
  if (costs_.takes_seat()) seats_.open_layer(*spec_, layer);
  for (LabelIndex index = best_seed_; index != 0; index = labels_[index].parent) {
    if (labels_[index].number != Topology::kNoSwitch) visits_[labels_[index].number].passed = round_;
  }
  if (hints_.near != nullptr) {
    for (const Hop& hop : hints_.near->hops) {
      const NodeIndex node = topology_.plant().to(hop.resource);
      if (topology_.is_switch(node)) visits_[topology_.switch_number(node)].near = round_;
    }
  }
  switches_.clear();
  bays_.clear();
  in_sight_ = 0;
  best_key_ = kUnusable;
  starts_.swap(seeds_);
  seeds_.clear();
  for (const LabelIndex start : starts_) {
    if (effort_.spent()) break;
    // A branch of a graph may start on an edge node, and end on that of its last job.
    const NodeIndex node = labels_[start].node;
    if (!last_layer() && is_edge(node)) stay_on_node(start);
    if (last_layer() && (layer > 0 || origin_ != spec_->source || target_ != spec_->sink) && node == target_)
      add_seed(Label(labels_[start]), 0);
    if (may_gain_by_leaving(node)) expand(start);
  }
}

// Otherwise the search would go through the whole plant to find that out.
bool Router::may_gain_by_leaving(NodeIndex node) {
  if (has_only_slots_) return true;
  if (!last_layer()) return !std::ranges::equal(spec_->stages[layer_].on, std::array{node});
  const auto can_carry = [&](const Plant::Port& port) { return carry_.has_room(port.in, layer_, std::nullopt); };
  return !carry_.matters() || std::ranges::any_of(topology_.plant().ports(target_), can_carry);
}

// Takes switches and bays in the order of their keys. Where compute is dear every switch would come first, so the
// search turns to the bays once it has enough in sight.
void Router::find_hosts() {
  std::size_t compared = 0;
  int passed = 0;
  while ((!switches_.empty() || !bays_.empty()) && !effort_.spent()) {
    const bool enough_in_sight = !thorough_ && in_sight_ >= kInSight;
    if (!switches_.empty() && (bays_.empty() || (!enough_in_sight && switches_.front().key < bays_.front().key))) {
      const Entry entry = pop(switches_);
      if (!thorough_ && entry.key >= best_key_) {
        switches_.clear();
      } else if (!is_beaten(entry.label)) {
        if (is_in_vain(++passed)) return;
        expand(entry.label);
      }
      continue;
    }
    const Entry entry = pop(bays_);
    if (!thorough_ && entry.key >= best_key_) return;
    if ((hints_.shares > 1 && scan_bay(entry, hints_.shares)) || scan_bay(entry, 1)) {
      compared += size_of(*entry.bay);
    } else {
      in_sight_ -= size_of(*entry.bay);
    }
    if (!thorough_ && compared >= (stretches_.empty() ? kCompared : kComparedIfHosted)) return;
  }
}

// The outermost switch that every way from an edge node to the sink passes. Once it is reached, nothing outside can
// help. Otherwise a penalty behind it would be paid only after the whole plant had been searched. Where time counts, a
// way that reaches it later may still be the better one. So may one on another tree, unless all trees
// are the same from there on.
NodeIndex Router::last_gate() const {
  if (layer_ == 0 || costs_.aim() != Aim::any || is_edge(target_) || target_ != spec_->sink) return Topology::kNoSwitch;
  const Plant& plant = topology_.plant();
  NodeIndex gate = Topology::kNoSwitch;
  bool trees_agree = marks_.closed_ways().empty();
  bool follows_a_link = false;
  for (const PartIndex part : topology_.gates_of(spec_->sink)) {
    if (is_link_part(part)) {
      trees_agree &= plant.has_segments() && plant.trees().of(index_of_part(part)).count() == plant.trees().count();
    } else {
      trees_agree &= follows_a_link;
      if (trees_agree || !plant.is_passive(index_of_part(part))) gate = index_of_part(part);
    }
    follows_a_link = is_link_part(part);
  }
  return gate;
}

// Whether a better way to the label's switch has been found since it was queued. It is asked once, at its turn.
bool Router::is_beaten(LabelIndex index) {
  const Label& label = labels_[index];
  Visit& visit = visits_[label.number];
  if (!topology_.plant().is_passive(label.node)) return label.key > visit.key;
  return ways_.is_beaten(index) || (hints_.takes_one_tree && std::exchange(visit.left, round_) == round_);
}

// A switch's links that lead no closer to the sink cost at least one hop more, so they wait in the queue as one entry.
// Mostly the sink is reached before their turn.
void Router::find_sink() {
  const NodeIndex gate = last_gate();
  for (int thoughts = 0, passed = 0; !switches_.empty() && !effort_.spent();) {
    const Entry entry = pop(switches_);
    const std::uint32_t number = labels_[entry.label].number;
    if (!entry.detours && is_beaten(entry.label)) continue;
    if (entry.key >= best_key_ || (!thorough_ && !seeds_.empty() &&
                                   ++thoughts > (stretches_.empty() ? kSecondThoughts : kSecondThoughtsIfHosted)))
      return;
    if (is_in_vain(++passed)) return;
    const bool is_gate = labels_[entry.label].node == gate;
    if (is_gate && !entry.detours) switches_.clear();
    const Topology::Exits& exits = topology_.exits(labels_[entry.label].node);
    const std::uint16_t distance = to_sink_[number];
    effort_.spend(static_cast<std::int64_t>(60 + 8 * exits.switches.size()));
    for (const Arc& arc :
         std::span(exits.switches).first(entry.detours && !thorough_ ? exits.trunks : exits.switches.size())) {
      if (is_gate && topology_.entrance_of(arc.to) != gate) continue;
      if ((to_sink_[arc.to_number] >= distance) == entry.detours) reach_switch(entry.label, arc);
    }
    if (entry.detours) continue;
    reach_sink(entry.label);
    push(switches_, {entry.key + costs_.least_link_cost(), entry.label, nullptr, true});
  }
}

void Router::expand(LabelIndex index) {
  const NodeIndex node = labels_[index].node;
  const Topology::Exits& exits = topology_.exits(node);
  const bool spurs_too = thorough_ || labels_[index].number == Topology::kNoSwitch;
  const std::size_t count = spurs_too ? exits.switches.size() : exits.towards_edges;
  effort_.spend(static_cast<std::int64_t>(60 + 15 * count + 30 * exits.bays.size()));
  for (const Arc& arc : std::span(exits.switches).first(count)) reach_switch(index, arc);
  if (last_layer()) return reach_sink(index);
  // A switch is reached once for each tree, the best first. A quick search has more to gain from looking at other
  // nodes.
  if (!spurs_too && std::exchange(visits_[labels_[index].number].expanded, round_) == round_ &&
      topology_.plant().is_passive(node))
    return;
  for (const Topology::Bay& bay : exits.bays) queue_bay(index, bay);
}

void Router::reach_switch(LabelIndex from, const Arc& arc) {
  if (hints_.near != nullptr && visits_[arc.to_number].near != round_) return;
  float distance = to_sink_[arc.to_number];
  if (distance == Topology::kNoWay) {
    // Only an edge node can carry the chain over to the sink's part of the network.
    if (last_layer()) return;
    distance = 0;
  }
  if (!last_layer()) distance = std::max(distance, sink_to_edges_ + topology_.distances_to_edges()[arc.to_number]);
  Visit& visit = visits_[arc.to_number];
  if (!has_only_slots_ && is_beaten_before_its_queue(from, arc, distance)) return;
  float cost = link_cost(from, arc);
  // A way back through the switches of the way out has fewer parts that can fail, and leaves room for a standby.
  if (layer_ > 0 && visit.passed != round_) cost += costs_.least_link_cost() / 8;
  PathCost path = labels_[from].path;
  if (cost == kUnusable || !add_link(path, from, arc, cost)) return;
  const float key = costs_.score_before_job(path, distance);
  if (key == kUnusable || (last_layer() && key >= best_key_)) return;
  const auto index = static_cast<LabelIndex>(labels_.size());
  const bool is_passive = topology_.plant().is_passive(arc.to);
  const auto beats = [&](LabelIndex known) { return key < labels_[known].key; };
  if (is_passive ? !ways_.keeps(index, from, arc.resource, std::not_fn(beats), beats)
                 : visit.round == round_ && key >= visit.key)
    return;
  visit.round = round_;
  visit.key = key;
  push(switches_, {key, index, nullptr});
  labels_.push_back({path, from, arc.resource, arc.to, arc.to_number, 0, key});
  if (!is_passive) return;
  underway_.resize(labels_.size());
  underway_.back().reset();
}

// A queue's price takes long to work out. Most ways to a switch have lost even without it.
bool Router::is_beaten_before_its_queue(LabelIndex from, const Arc& arc, float distance) {
  if (!topology_.plant().is_passive(arc.to)) return false;
  if (!ways_.allows(from, arc.resource)) return true;
  PathCost path = labels_[from].path;
  path.links += costs_.least_link_cost();
  if (!costs_.add_transit(path, arc.transit)) return true;
  const float key = costs_.score_before_job(path, distance);
  if (key == kUnusable || ((last_layer() || !thorough_) && key >= best_key_)) return true;
  return ways_.would_lose(from, arc.resource, [&](LabelIndex known) { return key >= labels_[known].key; });
}

void Router::reach_sink(LabelIndex from) {
  const std::span<const Plant::Port> ports = topology_.plant().ports(target_);
  effort_.spend(std::ssize(ports));
  for (const Plant::Port& port : ports) {
    if (port.to != labels_[from].node) continue;
    const Arc arc = topology_.arc(spec_->sink, port.in);
    const float cost = link_cost(from, arc);
    PathCost path = labels_[from].path;
    if (cost != kUnusable && add_link(path, from, arc, cost)) add_seed({path, from, arc.resource, target_}, 0);
  }
}

float Router::least_score(LabelIndex from, const Topology::Bay& bay) {
  if (costs_.takes_seat()) return open_for_seats(from, bay) ? seats_.least_score() : kUnusable;
  PathCost path = labels_[from].path;
  const Job job = costs_.job_in(bay.district);
  const float cost = costs_.least_node_cost(bay.district, job);
  if (cost == kUnusable || !add_link(path, from, bay.arcs.front(), costs_.least_link_cost()) ||
      !costs_.add_job(path, job, bay.job_transit, cost)) {
    return kUnusable;
  }
  return costs_.score_after_job(path, distance_after_host(labels_[from].number));
}

void Router::queue_bay(LabelIndex from, const Topology::Bay& bay) {
  const float key = least_score(from, bay);
  if (key == kUnusable) return;
  push(bays_, {key, from, &bay});
  in_sight_ += size_of(bay);
}

bool Router::scan_bay(const Entry& entry, std::uint32_t shares) {
  if (costs_.takes_seat()) return scan_for_seats(entry, shares);
  const std::size_t known = seeds_.size();
  const Job job = costs_.job_in(entry.bay->district);
  Host best;
  effort_.spend(static_cast<std::int64_t>(10 * entry.bay->arcs.size()));
  for (const Arc& arc : entry.bay->arcs) {
    if (shares > 1 && arc.to_number % shares != hints_.share % shares) continue;
    Host host{&arc, costs_.least_link_cost(), costs_.node_cost(arc.to, arc.to_number, job)};
    const auto beats_best = [&] { return host.link_cost + host.node_cost < best.link_cost + best.node_cost; };
    if (!beats_best()) continue;
    if (layer_ > 0) host.node_cost = node_cost(entry.label, arc.to, job);
    host.link_cost = link_cost(entry.label, arc);
    if (!beats_best()) continue;
    if (thorough_) {
      add_host(entry, host);
    } else {
      best = host;
    }
  }
  if (best.arc != nullptr) add_host(entry, best);
  return seeds_.size() > known;
}

bool Router::open_for_seats(LabelIndex from, const Topology::Bay& bay) {
  PathCost arrived = labels_[from].path;
  if (!add_link(arrived, from, bay.arcs.front(), costs_.least_link_cost())) return false;
  seats_.open_district(bay.district, bay.job_transit, arrived, distance_after_host(labels_[from].number));
  return true;
}

// Offers differ in their time as well as their cost, so they are compared by the score of the whole route. Planners
// that race share out only the new batches: an open one has a seat for each of them.
bool Router::scan_for_seats(const Entry& entry, std::uint32_t shares) {
  const std::size_t known = seeds_.size();
  if (!open_for_seats(entry.label, *entry.bay)) return false;
  Host best;
  SeatOffer best_offer;
  float least = kUnusable;
  effort_.spend(static_cast<std::int64_t>(10 * entry.bay->arcs.size()));
  for (const Arc& arc : entry.bay->arcs) {
    const SeatOffer offer = offer_on(entry.label, arc.to, least);
    if (offer.score == kUnusable) continue;
    if (shares > 1 && !offer.seating.start && arc.to_number % shares != hints_.share % shares) continue;
    const Host host{&arc, link_cost(entry.label, arc), offer.cost, thorough_ ? &offer : &best_offer};
    const float score = offer.score + host.link_cost - costs_.least_link_cost();
    if (score >= least) continue;
    if (thorough_) {
      add_host(entry, host);
    } else {
      std::tie(best, best_offer, least) = std::tuple(host, offer, score);
    }
  }
  if (best.arc != nullptr) add_host(entry, best);
  return seeds_.size() > known;
}

SeatOffer Router::offer_on(LabelIndex from, NodeIndex node, float to_beat) {
  if (layer_ == 0) return seats_.offer_on(node, to_beat);
  return has_memory(from, node) ? seats_.offer_on(node, to_beat, own_use(from, node_resource(node))) : SeatOffer{};
}

void Router::add_host(const Entry& entry, const Host& host) {
  const NodeIndex node = host.arc->to;
  PathCost arrived = labels_[entry.label].path;
  if (!add_link(arrived, entry.label, *host.arc, host.link_cost)) return;
  const auto arrival = static_cast<LabelIndex>(labels_.size());
  labels_.push_back({arrived, entry.label, host.arc->resource, node});
  add_job(arrival, entry.bay->district, entry.bay->job_transit, host, distance_after_host(labels_[entry.label].number));
}

void Router::add_job(LabelIndex arrival, std::uint32_t district, TransitId after, const Host& host, float distance) {
  const NodeIndex node = labels_[arrival].node;
  Label done{labels_[arrival].path, arrival, node_resource(node), node};
  const Job job = host.offer != nullptr ? Job{host.offer->time} : costs_.job_in(district);
  if (!costs_.add_job(done.path, job, after, host.node_cost)) return;
  if (host.offer != nullptr && host.offer->seating.seats > 0) {
    offers_.push_back(*host.offer);
    done.offer = static_cast<std::uint32_t>(offers_.size());
  }
  add_seed(done, distance);
}

void Router::stay_on_node(LabelIndex from) {
  const NodeIndex node = labels_[from].node;
  const std::uint32_t district = topology_.district_of(node);
  const Job job = costs_.job_in(district);
  if (job.slots == 0 || costs_.barred(node_part(node))) return;
  const TransitId after = topology_.transit_after(node_resource(node));
  const std::vector<Arc>& uplinks = topology_.exits(node).switches;
  const float distance = distance_after_host(uplinks.empty() ? Topology::kNoSwitch : uplinks.front().to_number);
  if (costs_.takes_seat()) {
    seats_.open_district(district, after, labels_[from].path, distance);
    const SeatOffer offer = offer_on(from, node, kUnusable);
    if (offer.score != kUnusable) add_job(from, district, after, {.node_cost = offer.cost, .offer = &offer}, distance);
  } else if (const float cost = node_cost(from, node, job); cost != kUnusable) {
    add_job(from, district, after, {.node_cost = cost}, distance);
  }
}

void Router::add_seed(const Label& label, float distance) {
  const float key = costs_.score_after_job(label.path, label.node == target_ ? 0 : distance);
  if (key == kUnusable) return;
  seeds_.push_back(static_cast<LabelIndex>(labels_.size()));
  labels_.push_back(label);
  if (key < best_key_) {
    best_key_ = key;
    best_seed_ = seeds_.back();
  }
  effort_.spend(40);
}

float Router::distance_after_host(std::uint32_t before) const {
  if (before == Topology::kNoSwitch || to_sink_[before] == Topology::kNoWay) return sink_to_edges_;
  return static_cast<float>(to_sink_[before]) + topology_.edge_link_distance();
}

// The work that the way to a label has itself put on a resource, in order.
Router::Works Router::own_use(LabelIndex index, ResourceIndex resource) const {
  Works works;
  for (std::size_t layer = layer_; index != 0; index = labels_[index].parent) {
    if (!is_link_resource(labels_[index].resource)) --layer;
    effort_.spend(3);
    if (labels_[index].resource != resource) continue;
    const SeatOffer* offer = labels_[index].offer > 0 ? &offers_[labels_[index].offer - 1] : nullptr;
    const std::int64_t work = offer != nullptr ? offer->length : costs_.work_on(resource, layer);
    if (offer == nullptr || !offer->seating.start)
      works.insert(works.begin(), static_cast<std::int32_t>(std::min<std::int64_t>(work, INT32_MAX)));
  }
  return works;
}

bool Router::has_memory(LabelIndex index, NodeIndex node) const {
  if (!costs_.needs_memory()) return true;
  absl::InlinedVector<std::size_t, kMaxStages> layers{layer_};
  for (std::size_t layer = layer_; index != 0; index = labels_[index].parent) {
    if (!is_link_resource(labels_[index].resource)) --layer;
    if (labels_[index].resource == node_resource(node)) layers.push_back(layer);
  }
  return layers.size() == 1 || costs_.has_memory(node, layers);
}

float Router::node_cost(LabelIndex from, NodeIndex node, const Job& job) {
  const std::uint32_t number = topology_.number_of(node_resource(node));
  const float cost =
      has_memory(from, node) ? costs_.node_cost(node, number, job, own_use(from, node_resource(node))) : kUnusable;
  if (cost == kUnusable && thorough_ && costs_.node_cost(node, number, job) != kUnusable)
    clashes_.push_back(node_resource(node));
  return cost;
}

PortRoom::Underway Router::underway_before(LabelIndex from, ResourceIndex link) {
  const Label& label = labels_[from];
  if (!topology_.plant().is_passive(label.node)) return ports_.begin_on(link, layer_, costs_.paced_bytes());
  std::optional<PortRoom::Underway>& way = underway_[from];
  if (!way) way = ports_.passed(underway_before(label.parent, label.resource), label.resource, costs_.paced_bytes());
  return *way;
}

// The last link of the way to a label.
std::optional<CarryRoom::Arrival> Router::arrival_at(LabelIndex index) const {
  for (std::size_t layer = layer_; index != 0; index = labels_[index].parent, --layer) {
    if (is_link_resource(labels_[index].resource)) return CarryRoom::Arrival{labels_[index].resource, layer};
  }
  return std::nullopt;
}

bool Router::add_any_link(PathCost& path, LabelIndex from, const Arc& arc, float cost) {
  if (!topology_.plant().is_paced(arc.resource)) return costs_.add_link(path, arc, cost);
  path.links += cost;
  if (!ignores_queues())
    path.fixed += ports_.least_slots(underway_before(from, arc.resource), arc.resource, costs_.paced_bytes());
  return costs_.add_transit(path, arc.transit);
}

float Router::full_cost(LabelIndex from, const Arc& arc) {
  if (topology_.plant().is_paced(arc.resource) && !ways_.allows(from, arc.resource)) return kUnusable;
  const float cost = slots_cost(from, arc);
  if (cost == kUnusable && costs_.filter().takes_full_ports && topology_.plant().is_paced(arc.resource) &&
      !costs_.barred(part_of(arc.resource)) && !costs_.barred(node_part(arc.to)))
    return PortRoom::kFullPortCost;
  if (cost == kUnusable || (carry_.matters() && !carry_.has_room(arc.resource, layer_, arrival_at(from))))
    return kUnusable;
  if (!topology_.plant().is_paced(arc.resource) || ignores_queues()) return cost;
  effort_.spend(60);
  const PortRoom::Underway way = underway_before(from, arc.resource);
  // Penalties and fees are far above any price, and stay.
  if (ports_.is_booked(way, arc.resource)) return cost < kLeastPenalty ? costs_.least_link_cost() : cost;
  const float queue_cost = ports_.queue_cost(way, arc.resource, costs_.paced_bytes());
  if (queue_cost == kUnusable && layer_ > 0)
    blocked_window_us_ = std::min<Micros>(blocked_window_us_, send_window_us(topology_.plant(), way.draw.sender));
  return cost + queue_cost;
}

float Router::slots_cost(LabelIndex from, const Arc& arc) {
  const float cost = costs_.link_cost(arc);
  if (cost == kUnusable || costs_.spare(arc) >= bytes_sent_) return cost;
  const Works own = own_use(from, arc.resource);
  if (costs_.spare(arc) >= std::accumulate(own.begin(), own.end(), 0.0F)) return cost;
  clashes_.push_back(arc.resource);
  return kUnusable;
}

void Router::trace(Route& route) {
  route.clear();
  for (LabelIndex index = best_seed_; index != 0; index = labels_[index].parent) {
    const Label& label = labels_[index];
    // A way that ends on the host where it starts has only a copy of the first label.
    if (!is_link_resource(label.resource) && layer_-- == 0) break;
    route.push_back(costs_.leg(label.resource, label.node, layer_));
    if (label.offer > 0) offers_[label.offer - 1].apply_to(route.back());
  }
  std::ranges::reverse(route);
  add_stretches(*spec_, route);
}

}  // namespace hollowmere::planner
