#include "timetable/tsnkit.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "base/error.h"
#include "model/frames.h"
#include "model/graph.h"
#include "model/walk.h"
#include "simulator/physics.h"
#include "timetable/csv.h"
#include "timetable/windows.h"

namespace hollowmere::timetable {
namespace {

constexpr double kTickNs = 100;
constexpr Micros kHopUs = 2;
constexpr double kMbps = 1'000;
constexpr std::size_t kMaxStreams = 5'000'000;

const Link& link_of(const Plant& plant, ResourceIndex port) { return plant.links()[index_of_resource(port)]; }

Micros transit_us(const Plant& plant, ResourceIndex port) {
  return Micros{link_of(plant, port).delay_us} + plant.timing().clock_error_us;
}

// TSNKit knows a link by its two ends. So of several between the same nodes, each but the first leads to a number that
// no node has.
std::size_t far_end(const Plant& plant, ResourceIndex port) {
  const auto first = std::ranges::find(plant.ports(plant.from(port)), plant.to(port), &Plant::Port::to);
  return first->out == port ? std::size_t{plant.to(port)} : plant.nodes().size() + index_of_resource(port);
}

bool can_forward(const Plant& plant, ResourceIndex port, ResourceIndex next) {
  return is_link_resource(next) && link_of(plant, port).mbps == link_of(plant, next).mbps &&
         transit_us(plant, port) >= kHopUs && far_end(plant, port) == plant.to(port);
}

// What a hop does for a message that meets no jitter.
struct Passage {
  Micros start_us = 0;
  std::int64_t payload = 0;
  Micros due_us = kNever;  // when the first hop after it starts, or else its sink's deadline
  std::size_t followers = 0;
};

// A hop that cannot carry the message is taken to pass it on when its budget ends, which leaves it to TSNKit to find
// the frame late.
std::vector<Passage> passages_of(const Plant& plant, const Spec& spec, const Grant& grant, const Walk& hops) {
  if (!is_wired_for(spec, grant) || std::ranges::any_of(grant.hops, [](const Hop& hop) { return hop.runs.empty(); }))
    throw InputError(fmt::format("chain {}: its grant does not fit its spec; see `verify`", spec.id));
  const std::int32_t slot_us = plant.timing().slot_us;
  std::vector<Passage> passages;
  std::vector<std::int64_t> arrivals;
  for (const WalkedHop& hop : hops) {
    std::int64_t ready = grant.release_us / slot_us;
    for (const HopIndex before : hop.after()) ready = std::max(ready, arrivals[before]);
    const std::int64_t payload = bytes_of(spec, hop.message);
    const std::int64_t work =
        hop.is_job() ? simulator::job_slots(spec.stages[hop.stage()], plant.nodes()[plant.from(hop.resource)], slot_us,
                                            hop.hop->seats)
                     : wire_bytes(payload);
    const std::int64_t done = simulator::carry(*hop.hop, ready, work, {plant.capacity(hop.resource), kFullFrame})
                                  .value_or(std::int64_t{hop.runs().back().first} + hop.runs().back().count);
    const std::int64_t start = hop.is_job() ? done - work : std::max<std::int64_t>(ready, hop.runs().front().first);
    passages.push_back({start * slot_us, payload});
    arrivals.push_back(done + (hop.is_job() ? 0 : ceil_div(transit_us(plant, hop.resource), slot_us)));
    for (const HopIndex before : hop.after()) {
      passages[before].due_us = std::min(passages[before].due_us, start * slot_us);
      ++passages[before].followers;
    }
  }
  const Sinks sinks = sinks_of(spec);
  for (const WalkedHop& hop : hops) {
    if (passages[hop.index].followers > 0) continue;
    const Sink* sink = std::ranges::find(sinks, plant.to(hop.resource), &Sink::node);
    passages[hop.index].due_us =
        Micros{grant.release_us} + (sink == sinks.end() ? spec.deadline_us : sink->deadline_us);
  }
  return passages;
}

class Writer {
 public:
  explicit Writer(const Plant& plant) : plant_(plant) {}

  void add_grant(const Holding& holding) {
    const Walk hops = walk(*holding.spec, *holding.grant);
    const std::vector<Passage> passages = passages_of(plant_, *holding.spec, *holding.grant, hops);
    // A stream ends where its message takes several ways.
    const auto goes_on = [&](HopIndex next) {
      return passages[next - 1].followers == 1 && std::ranges::count(hops[next].after(), next - 1) > 0 &&
             can_forward(plant_, hops[next - 1].resource, hops[next].resource);
    };
    for (HopIndex first = 0, end = 1; first < hops.size(); first = end++) {
      if (hops[first].is_job()) continue;
      while (end < hops.size() && goes_on(end)) ++end;
      for (HopIndex hop = first; hop < end; ++hop) queue_of_[{&holding, hop}] = queues_on_[hops[hop].resource]++;
      const Micros due_us = passages[end - 1].due_us - transit_us(plant_, hops[end - 1].resource);
      add_stretch(holding, first, end, passages[first], due_us);
    }
  }

  void add_port(const Timetable& table) {
    const std::string link = link_cell(table.resource);
    const double cycle = plant_.timing().hyperperiod_us * 1e3;
    write(topology_, "{},{},1,{},0\n", link, queues_on_[table.resource], kHopUs * 1'000);
    for (const Window& window : table.windows) {
      const auto add_entry = [&](double start, double end) {
        write(gates_, "{},{},{},{},{}\n", link, queue_of_.at({window.holding, window.hop}), ns_text(start),
              ns_text(end), ns_text(cycle));
      };
      // The first entry keeps its end, so that a frame may lie across the end of the cycle.
      add_entry(window.start_ns, window.end_ns);
      if (window.end_ns > cycle) add_entry(0, window.end_ns - cycle);
    }
    too_full_ += table.too_full;
  }

  TsnkitFiles finish() && {
    TsnkitFiles files{.streams = streams_, .too_full = too_full_};
    for (auto [name, text] :
         {std::pair("task.csv", &tasks_), std::pair("topo.csv", &topology_), std::pair("names.csv", &names_),
          std::pair("schedule-GCL.csv", &gates_), std::pair("schedule-OFFSET.csv", &offsets_),
          std::pair("schedule-ROUTE.csv", &routes_), std::pair("schedule-QUEUE.csv", &queues_)}) {
      files.texts[name] = std::move(*text);
    }
    return files;
  }

 private:
  template <class... Values>
  static void write(std::string& text, fmt::format_string<Values...> pattern, Values&&... values) {
    fmt::format_to(std::back_inserter(text), pattern, std::forward<Values>(values)...);
  }

  // TSNKit wants its nodes numbered without gaps, and knows only those on a link.
  std::size_t number_of(std::size_t node) { return numbers_.try_emplace(node, numbers_.size()).first->second; }

  std::string link_cell(ResourceIndex port) {
    const std::size_t from = number_of(plant_.from(port));
    return fmt::format("\"({}, {})\"", from, number_of(far_end(plant_, port)));
  }

  void add_stretch(const Holding& holding, std::uint32_t first, std::uint32_t end, Passage passage, Micros due_us) {
    const Grant& grant = *holding.grant;
    const ResourceIndex in = grant.hops[first].resource;
    const ResourceIndex out = grant.hops[end - 1].resource;
    const std::size_t source = number_of(plant_.from(in));
    const std::size_t sink = number_of(far_end(plant_, out));
    const Micros deadline_ns = (due_us - passage.start_us) * 1'000;
    const std::int64_t frames = std::max<std::int64_t>(ceil_div(passage.payload, kFramePayload), 1);
    for (std::int64_t frame = 0; frame < frames; ++frame, ++streams_) {
      if (streams_ == kMaxStreams) throw TooLarge(fmt::format("TSNKit's form would have over {} streams", kMaxStreams));
      const std::int64_t bytes = wire_bytes(std::min(passage.payload - frame * kFramePayload, kFramePayload));
      write(tasks_, "{},{},[{}],{},{},{},{}\n", streams_, source, sink,
            static_cast<double>(bytes) * kMbps / link_of(plant_, in).mbps, Micros{grant.period_us} * 1'000, deadline_ns,
            deadline_ns);
      write(offsets_, "{},0,{}\n", streams_, passage.start_us % grant.period_us * 1'000);
      write(names_, "{},{},{},{},{},{}\n", streams_, csv_cell(holding.spec->id), frame, bytes,
            csv_cell(plant_.nodes()[plant_.from(in)].id), csv_cell(plant_.nodes()[plant_.to(out)].id));
      for (std::uint32_t hop = first; hop < end; ++hop) {
        const std::string link = link_cell(grant.hops[hop].resource);
        write(routes_, "{},{}\n", streams_, link);
        write(queues_, "{},0,{},{}\n", streams_, link, queue_of_.at({&holding, hop}));
      }
    }
  }

  const Plant& plant_;
  // A hop has a queue to itself, since a budget is never another's to use.
  absl::flat_hash_map<std::pair<const Holding*, std::uint32_t>, std::uint32_t> queue_of_;
  absl::flat_hash_map<ResourceIndex, std::uint32_t> queues_on_;
  absl::flat_hash_map<std::size_t, std::size_t> numbers_;
  std::size_t streams_ = 0;
  std::size_t too_full_ = 0;
  std::string tasks_ = "stream,src,dst,size,period,deadline,jitter\n";
  std::string topology_ = "link,q_num,rate,t_proc,t_prop\n";
  std::string names_ = "stream,chain,frame,bytes,from,to\n";
  std::string gates_ = "link,queue,start,end,cycle\n";
  std::string offsets_ = "stream,frame,offset\n";
  std::string routes_ = "stream,link\n";
  std::string queues_ = "stream,frame,link,queue\n";
};

}  // namespace

TsnkitFiles tsnkit_files(const Plant& plant, std::span<const Holding* const> holdings) {
  Writer writer(plant);
  for (const Holding* holding : holdings) writer.add_grant(*holding);
  for (const Timetable& table : lay_out(plant, holdings, kTickNs)) {
    if (is_link_resource(table.resource)) writer.add_port(table);
  }
  return std::move(writer).finish();
}

}  // namespace hollowmere::timetable
