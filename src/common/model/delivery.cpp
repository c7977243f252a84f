#include "model/delivery.h"

#include <fmt/core.h>
#include <map>
#include <utility>

#include "model/graph.h"

namespace hollowmere {
namespace {

// No id has a control character. Release 0.3.0 takes what is before the space as the id, and the last digit as the
// index.
constexpr std::string_view kBeforeSink = " \x1f";

struct SinkRow {
  std::size_t index = 0;
  Delivery counts;
};

// The length of the graph's id, if it is the row of one of its sinks.
std::optional<std::size_t> graph_of(const Delivery& row, FindSpec find_spec) {
  const std::string& id = row.id;
  if (id.size() < 3 || static_cast<std::size_t>(id.back() - '0') >= kMaxSinks) return std::nullopt;
  if (const std::size_t end = id.find(kBeforeSink); end != std::string::npos) return end;
  const bool is_former = !row.sink && id[id.size() - 2] == ' ' && !find_spec(id, true);
  return is_former ? std::optional(id.size() - 2) : std::nullopt;
}

// In the spec's order. The rows tell that by themselves, unless a sink or a place has changed.
std::vector<std::optional<NodeIndex>> order_of(const std::string& id, const std::vector<SinkRow>& rows,
                                               FindSpec find_spec) {
  std::vector<std::optional<NodeIndex>> order;
  bool has_changed = false;
  for (const auto& [index, counts] : rows) {
    order.resize(std::max(order.size(), index + 1));
    if (!counts.sink || order[index] == counts.sink) continue;
    has_changed |= order[index] || std::ranges::count(order, counts.sink) > 0;
    order[index] = counts.sink;
  }
  if (const SpecPtr spec = find_spec(id, has_changed)) {
    order.clear();
    for (const Sink& sink : sinks_of(*spec)) order.emplace_back(sink.node);
  }
  return order;
}

// `chain` has what it counted while it was a line.
void add_sinks(Delivery& chain, std::vector<SinkRow> rows, FindSpec find_spec) {
  std::vector<Delivery>& sinks = chain.sinks.value;
  std::vector<Delivery>& former = chain.former_sinks.value;
  const Delivery line = chain;
  for (const std::optional<NodeIndex> node : order_of(chain.id, rows, find_spec))
    sinks.push_back({.id = chain.id, .sink = node});
  for (const auto& [index, counts] : rows) {
    if (index == 0) chain.add(counts);
  }
  if (line.cycles() > 0) rows.push_back({0, line});
  for (const SinkRow& row : rows) {
    // A row that names no sink is older than those that do. So it is of the one that has left its place since, if any.
    std::optional<NodeIndex> node = row.counts.sink;
    for (const auto& [index, counts] : rows) {
      if (!node && index == row.index && index < sinks.size() && counts.sink != sinks[index].sink) node = counts.sink;
    }
    const std::size_t index = node ? std::ranges::find(sinks, node, &Delivery::sink) - sinks.begin() : row.index;
    index < sinks.size() ? sinks[index].add(row.counts) : former.push_back(row.counts);
  }
}

}  // namespace

std::string row_id(std::string_view chain, std::optional<std::uint8_t> index, NodeIndex sink) {
  return index ? fmt::format("{}{}{}:{}", chain, kBeforeSink, sink, int{*index}) : std::string(chain);
}

std::string former_row_id(std::string_view chain, std::optional<std::uint8_t> index) {
  return index ? fmt::format("{} {}", chain, int{*index}) : std::string(chain);
}

std::vector<Delivery> by_chain(std::vector<Delivery> rows, FindSpec find_spec) {
  std::vector<Delivery> chains;
  chains.reserve(rows.size());
  std::map<std::string, std::vector<SinkRow>> graphs;
  for (Delivery& row : rows) {
    const std::optional<std::size_t> length = graph_of(row, find_spec);
    if (!length) {
      chains.push_back(std::move(row));
      continue;
    }
    std::vector<SinkRow>& own = graphs[row.id.substr(0, *length)];
    own.push_back({static_cast<std::size_t>(row.id.back() - '0'), std::move(row)});
  }
  std::ranges::sort(chains, {}, &Delivery::id);
  const std::ptrdiff_t lines = std::ssize(chains);
  for (auto& [id, own] : graphs) {
    const auto line = std::ranges::lower_bound(chains.begin(), chains.begin() + lines, id, {}, &Delivery::id);
    const bool was_line = line != chains.begin() + lines && line->id == id;
    add_sinks(was_line ? *line : chains.emplace_back(Delivery{id}), std::move(own), find_spec);
  }
  std::ranges::inplace_merge(chains, chains.begin() + lines, {}, &Delivery::id);
  return chains;
}

Delivery counts_at(const Delivery& chain, NodeIndex sink) {
  if (chain.sinks.value.empty()) return chain.sink.value_or(sink) == sink ? chain : Delivery();
  const auto found = std::ranges::find(chain.sinks.value, sink, &Delivery::sink);
  return found != chain.sinks.value.end() ? *found : Delivery();
}

}  // namespace hollowmere
