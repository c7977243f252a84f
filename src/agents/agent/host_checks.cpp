#include "agent/host_checks.h"

#include <algorithm>

#include "base/codec.h"
#include "base/sorted.h"

namespace hollowmere::agent {
namespace {

using protocol::HostCheck;

// Many rounds fit in the wait of a new host.
constexpr Micros kRound = 50 * kMillisecond;
constexpr std::size_t kQuestionsInARound = 4;
// A neighbour's flood must not cost this agent its controller.
constexpr std::size_t kMostPassedOnInARound = 64;
// Of hosts and devices, so that a question fits in a datagram.
constexpr std::size_t kMostNodes = 256;

// Neither a stream's datagram begins like this, nor a host's word (agent/host_post.cpp).
const std::string& header_of_checks() {
  static const std::string kHeader = encode(protocol::Header{.version = protocol::kVersion, .number = 1});
  return kHeader;
}

std::vector<HostCheck> questions_about(const protocol::Slice& slice, const protocol::Table& table) {
  std::map<std::vector<NodeIndex>, std::vector<NodeIndex>> devices_by_hosts;
  for (const auto& [device, node] : slice.nodes) {
    if (!node.hosts.empty() && node.hosts.size() < kMostNodes) devices_by_hosts[node.hosts].push_back(device);
  }
  std::vector<HostCheck> questions;
  for (const auto& [hosts, devices] : devices_by_hosts) {
    for (std::size_t next = 0; next < devices.size(); ++next) {
      if (next % (kMostNodes - hosts.size()) == 0)
        questions.push_back({.epoch = table.epoch, .revision = table.revision, .hosts = hosts});
      questions.back().devices.push_back(devices[next]);
    }
  }
  return questions;
}

}  // namespace

bool HostChecks::is_check(std::string_view datagram) { return datagram.starts_with(header_of_checks()); }

void HostChecks::follow(const protocol::Table& table, const protocol::Slice& slice) {
  questions_ = questions_about(slice, table);
  std::vector<NodeIndex> own_nodes;
  own_nodes.reserve(slice.nodes.size());
  for (const auto& hosted : slice.nodes) own_nodes.push_back(hosted.index);
  std::ranges::sort(own_nodes);
  neighbours_.clear();
  for (const protocol::WayView& way : table.probes) {
    const bool has_a = std::ranges::binary_search(own_nodes, way.a);
    if (way.device || has_a == std::ranges::binary_search(own_nodes, way.b)) continue;
    const Pair pair = has_a ? Pair(way.a, way.b) : Pair(way.b, way.a);
    routes_[pair] = {.own_ip = has_a ? way.a_ip : way.b_ip, .far_ip = has_a ? way.b_ip : way.a_ip};
    neighbours_.push_back(pair);
  }
  sort_and_drop_repeats(neighbours_);
}

void HostChecks::ask(Micros now_local, std::vector<dataplane::Datagram>& out) {
  if (now_local < next_round_local_) return;
  next_round_local_ = now_local + kRound;
  for (std::size_t asked = 0; asked < std::min(kQuestionsInARound, questions_.size()); ++asked) {
    HostCheck& question = questions_[next_question_++ % questions_.size()];
    for (const Pair& pair : neighbours_) {
      std::tie(question.asker, question.neighbour) = pair;
      send(pair, question, out);
    }
  }
}

void HostChecks::send(const Pair& pair, const HostCheck& check, std::vector<dataplane::Datagram>& out) const {
  const protocol::Contact far = ways_.contact_of(pair.second);
  const auto route = routes_.find(pair);
  if (route != routes_.end() && !far.address.empty() && !far.is_revoked)
    out.push_back({far.address, header_of_checks() + encode(check), route->second});
}

std::optional<HostCheck> HostChecks::open(std::string_view from, std::string_view datagram) const try {
  auto check = Decoder(datagram.substr(header_of_checks().size())).get<HostCheck>();
  const protocol::Contact far = ways_.contact_of(check.is_answer ? check.neighbour : check.asker);
  if (far.is_revoked || far.address.empty() || far.address != from ||
      check.hosts.size() + check.devices.size() > kMostNodes)
    return std::nullopt;
  return check;
} catch (const DecodeError&) {
  return std::nullopt;
}

bool HostChecks::may_pass_on(Micros now_local) {
  if (now_local >= counted_local_ + kRound) std::tie(counted_local_, passed_on_) = std::pair(now_local, 0);
  return ++passed_on_ <= kMostPassedOnInARound;
}

void HostChecks::pass_back(const HostCheck& answer, std::vector<dataplane::Datagram>& out) const {
  send({answer.neighbour, answer.asker}, answer, out);
}

bool HostChecks::heed(const HostCheck& answer, protocol::Slice& slice) const {
  if (questions_.empty() || answer.epoch != questions_.front().epoch || answer.revision != questions_.front().revision)
    return false;
  bool has_changed = false;
  for (auto& [device, node] : slice.nodes) {
    if (node.hosts.empty() || node.hosts != answer.hosts || std::ranges::count(answer.devices, device) == 0) continue;
    node.hosts.push_back(protocol::kUnknownHost);
    has_changed = true;
  }
  return has_changed;
}

}  // namespace hollowmere::agent
