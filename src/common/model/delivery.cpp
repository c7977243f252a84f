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
                                 const std::vector<std::optional<NodeIndex>>& order) {
  if (row.index >= order.size()) return std::nullopt;
  // It is older than those that name theirs. So it is of the one that has left its place since, if any.
  const std::optional<NodeIndex> present = order[row.index];
  const auto left = std::ranges::find_if(rows, [&](const SinkRow& other) {
    return other.index == row.index && other.counts.sink && other.counts.sink != present;
  });
  return left != rows.end() ? left->counts.sink : present;
}

void add_sinks(Delivery& chain, const std::vector<SinkRow>& rows, const SpecPtr& spec) {
  std::vector<Delivery>& sinks = chain.sinks.value;
  std::vector<Delivery>& former = chain.former_sinks.value;
  const std::vector<std::optional<NodeIndex>> order = order_of(spec, rows);
  for (const std::optional<NodeIndex> node : order) sinks.push_back({.id = chain.id, .sink = node});
  for (const SinkRow& row : rows) {
    const std::optional<NodeIndex> node = row.counts.sink ? row.counts.sink : sink_of(row, rows, order);
    const std::size_t index = node ? std::ranges::find(sinks, node, &Delivery::sink) - sinks.begin() : row.index;
    index < sinks.size() ? sinks[index].add(row.counts) : former.push_back(row.counts);
  }
}

// Visits each chain's id with its rows, in the order of the ids.
void for_each_chain(const std::vector<Delivery>& rows, FindSpec find_spec,
                    absl::FunctionRef<void(std::string_view, const std::vector<SinkRow>&)> visit) {
  std::vector<std::pair<std::string_view, const Delivery*>> sorted;
  sorted.reserve(rows.size());
  for (const Delivery& row : rows) sorted.emplace_back(chain_of(row, find_spec), &row);
  std::ranges::sort(sorted);
  std::vector<SinkRow> own;
  for (auto next = sorted.begin(); next != sorted.end(); own.clear()) {
    const std::string_view id = next->first;
    for (; next != sorted.end() && next->first == id; ++next) {
      const Delivery& row = *next->second;
      own.push_back({row.id != id ? static_cast<std::size_t>(row.id.back() - '0') : 0, row});
    }
    visit(id, own);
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
  const bool is_former = (!row.sink || row.is_named_later) && id[id.size() - 2] == ' ' && !find_spec(id);
  return is_former ? id.substr(0, id.size() - 2) : id;
}

std::vector<Delivery> by_chain(const std::vector<Delivery>& rows, FindSpec find_spec) {
  std::vector<Delivery> chains;
  for_each_chain(rows, find_spec, [&](std::string_view id, const std::vector<SinkRow>& own) {
    Delivery& chain = chains.emplace_back(Delivery{std::string(id)});
    bool has_sinks = false;
    for (const auto& [index, row] : own) {
      if (index == 0) chain.add(row);
      has_sinks |= row.id != id;
    }
    if (has_sinks) add_sinks(chain, own, find_spec(id));
  });
  return chains;
}

void name_old_rows(std::vector<Delivery>& rows, FindSpec find_spec) {
  const std::vector<Delivery> before = rows;
  for_each_chain(before, find_spec, [&](std::string_view id, const std::vector<SinkRow>& own) {
    const std::vector<std::optional<NodeIndex>> order = order_of(find_spec(id), own);
    for (const SinkRow& old : own) {
      if (old.counts.sink) continue;
      Delivery& row = rows[&old.counts - before.data()];
      row.sink = sink_of(old, own, order);
      row.is_named_later = true;
    }
  });
}

Delivery counts_at(const Delivery& chain, NodeIndex sink) {
  if (chain.sinks.value.empty()) return chain.sink.value_or(sink) == sink ? chain : Delivery();
  const auto found = std::ranges::find(chain.sinks.value, sink, &Delivery::sink);
  return found != chain.sinks.value.end() ? *found : Delivery();
}

}  // namespace hollowmere
