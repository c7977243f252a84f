#include "model/delivery.h"

#include <fmt/core.h>
#include <utility>

#include "model/graph.h"

namespace hollowmere {
namespace {

// No id has a control character.
constexpr std::string_view kBeforeSink = " \x1f";

struct SinkRow {
  std::size_t index = 0;
  const Delivery& counts;
};

// In the spec's order. Of a chain that has been forgotten, only the rows tell that.
std::vector<std::optional<NodeIndex>> order_of(const SpecPtr& spec, const std::vector<SinkRow>& rows) {
  std::vector<std::optional<NodeIndex>> order;
  if (spec) {
    for (const Sink& sink : sinks_of(*spec)) order.emplace_back(sink.node);
    return order;
  }
  for (const auto& [index, counts] : rows) {
    order.resize(std::max(order.size(), index + 1));
    if (counts.sink) order[index] = counts.sink;
  }
  return order;
}

// For a row of a release before 0.4.0, which names no sink. Nothing if it is of whichever has its place.
std::optional<NodeIndex> sink_of(const SinkRow& row, const std::vector<SinkRow>& rows,
                                 const std::vector<Delivery>& sinks) {
  if (row.index >= sinks.size()) return std::nullopt;
  // It is older than those that name theirs. So it is of the one that has left its place since, if any.
  const std::optional<NodeIndex> present = sinks[row.index].sink;
  const auto left = std::ranges::find_if(rows, [&](const SinkRow& other) {
    return other.index == row.index && other.counts.sink && other.counts.sink != present;
  });
  return left != rows.end() ? left->counts.sink : present;
}

void add_sinks(Delivery& chain, const std::vector<SinkRow>& rows, const SpecPtr& spec) {
  std::vector<Delivery>& sinks = chain.sinks.value;
  std::vector<Delivery>& former = chain.former_sinks.value;
  for (const std::optional<NodeIndex> node : order_of(spec, rows)) sinks.push_back({.id = chain.id, .sink = node});
  for (const SinkRow& row : rows) {
    const std::optional<NodeIndex> node = row.counts.sink ? row.counts.sink : sink_of(row, rows, sinks);
    const std::size_t index = node ? std::ranges::find(sinks, node, &Delivery::sink) - sinks.begin() : row.index;
    index < sinks.size() ? sinks[index].add(row.counts) : former.push_back(row.counts);
  }
}

}  // namespace

std::string row_id(std::string_view chain, std::optional<std::uint8_t> index, NodeIndex sink, std::uint32_t sink_key) {
  return index ? fmt::format("{}{}{}:{:x}:{}", chain, kBeforeSink, sink, sink_key, int{*index}) : std::string(chain);
}

std::uint32_t sink_key_of(const Node& node) { return static_cast<std::uint32_t>(key_of_name(node.id)) | 1; }

void disown_if_stale(Delivery& row, const Plant& plant) {
  if (row.sink_key != 0 && row.sink && *row.sink < plant.nodes().size() &&
      row.sink_key != sink_key_of(plant.nodes()[*row.sink]))
    row.sink = NodeIndex(UINT32_MAX);
}

std::string_view chain_of(const Delivery& row, FindSpec find_spec) {
  const std::string_view id = row.id;
  if (id.size() < 3 || static_cast<std::size_t>(id.back() - '0') >= kMaxSinks) return id;
  if (const std::size_t end = id.find(kBeforeSink); end != std::string::npos) return id.substr(0, end);
  // Release 0.3.0 named a graph's row by the id, a space and the sink's index. That may also be another chain's id.
  const bool is_former = !row.sink && id[id.size() - 2] == ' ' && !find_spec(id);
  return is_former ? id.substr(0, id.size() - 2) : id;
}

std::vector<Delivery> by_chain(const std::vector<Delivery>& rows, FindSpec find_spec) {
  std::vector<std::pair<std::string_view, const Delivery*>> sorted;
  sorted.reserve(rows.size());
  for (const Delivery& row : rows) sorted.emplace_back(chain_of(row, find_spec), &row);
  std::ranges::sort(sorted);
  std::vector<Delivery> chains;
  std::vector<SinkRow> own;
  for (auto next = sorted.begin(); next != sorted.end(); own.clear()) {
    Delivery& chain = chains.emplace_back(Delivery{std::string(next->first)});
    bool has_sinks = false;
    for (; next != sorted.end() && next->first == chain.id; ++next) {
      const Delivery& row = *next->second;
      const bool is_placed = row.id != chain.id;
      own.push_back({is_placed ? static_cast<std::size_t>(row.id.back() - '0') : 0, row});
      if (own.back().index == 0) chain.add(row);
      has_sinks |= is_placed;
    }
    if (has_sinks) add_sinks(chain, own, find_spec(chain.id));
  }
  return chains;
}

Delivery counts_at(const Delivery& chain, NodeIndex sink) {
  if (chain.sinks.value.empty()) return chain.sink.value_or(sink) == sink ? chain : Delivery();
  const auto found = std::ranges::find(chain.sinks.value, sink, &Delivery::sink);
  return found != chain.sinks.value.end() ? *found : Delivery();
}

}  // namespace hollowmere
