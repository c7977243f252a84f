#include "model/delivery.h"

#include <utility>

#include "model/graph.h"

namespace hollowmere {
namespace {

constexpr char kBeforeSink = ' ';

}  // namespace

std::string row_id(std::string_view chain, std::optional<std::uint8_t> sink) {
  std::string id(chain);
  if (sink) id.append({kBeforeSink, static_cast<char>('0' + *sink)});
  return id;
}

std::vector<Delivery> by_chain(std::vector<Delivery> rows) {
  std::vector<Delivery> chains;
  chains.reserve(rows.size());
  for (Delivery& row : rows) {
    const std::size_t gap = row.id.find(kBeforeSink);
    if (gap == std::string::npos) {
      chains.push_back(std::move(row));
      continue;
    }
    const auto sink = static_cast<std::size_t>(row.id.back() - '0');
    if (sink >= kMaxSinks) continue;
    row.id.resize(gap);
    if (chains.empty() || chains.back().id != row.id) chains.push_back({row.id});
    Delivery& chain = chains.back();
    // What the chain counted while it was a line stays with its first sink.
    if (chain.sinks.value.empty()) chain.sinks.value = {Delivery(chain)};
    if (chain.sinks.value.size() <= sink) chain.sinks.value.resize(sink + 1, {row.id});
    chain.sinks.value[sink].add(row);
    if (sink == 0) chain.add(row);
  }
  return chains;
}

}  // namespace hollowmere
