#include "commissioning/remote_hosts.h"

#include <fmt/format.h>
#include <deque>
#include <list>
#include <map>
#include <system_error>

#include "base/codec.h"
#include "net/connection.h"

namespace hollowmere::commissioning {
namespace {

struct AskAddress {
  std::uint32_t address = 0;

  TAGS(address = 1);
};
struct Send {
  std::vector<Flow> flows;
  Micros limit = 0;

  TAGS(flows = 1, limit = 2);
};
struct Collect {};
struct Leave {};
using Order = std::variant<TrafficSettings, AskAddress, Send, Collect, Leave>;

// A host sends one when it joins, and one for each order but the last.
struct Answer {
  std::vector<std::string> nodes;
  std::string error;
  bool has_address = false;
  std::vector<Count> counts;

  TAGS(nodes = 1, error = 2, has_address = 3, counts = 4);
};

// One end of a connection, for code that waits for each message. It must stay in its place.
struct Line {
  net::ConnectionPtr connection;
  std::deque<std::string> frames;
  std::optional<std::string> why_closed;

  Line() = default;
  Line(const Line&) = delete;
  Line& operator=(const Line&) = delete;
  ~Line() {
    if (connection) connection->close();
  }

  net::Handlers handlers() {
    return {.on_frame = [this](std::string_view frame) { frames.emplace_back(frame); },
            .on_close = [this](const std::string& why) { why_closed = why; }};
  }

  bool await_frame(net::Loop& loop, Micros until) const {
    while (frames.empty() && !why_closed && monotonic_now() < until) loop.turn(until);
    return !frames.empty();
  }

  template <class Message>
  Message take() {
    auto message = decode<Message>(frames.front());
    frames.pop_front();
    return message;
  }
};

class RemoteHosts : public Hosts {
 public:
  RemoteHosts(const Meeting& meeting, const Plant& plant)
      : plant_(plant), listener_(loop_, meeting.address, meeting.credentials, [this](net::Channel) {
          return net::Route{.loop = &loop_, .adopt = [this](const net::ConnectionPtr& connection) {
                              lines_.emplace_back().connection = connection;
                              return lines_.back().handlers();
                            }};
        }) {}
  RemoteHosts(const RemoteHosts&) = delete;
  RemoteHosts& operator=(const RemoteHosts&) = delete;

  ~RemoteHosts() override {
    const Micros until = monotonic_now() + kSecond;
    for (const Line& line : lines_) line.connection->send(encode(Order(Leave{})));
    for (const Line& line : lines_) line.await_frame(loop_, until);
  }

  void gather(std::span<const NodeIndex> nodes, Micros until) {
    for (;; loop_.turn(until)) {
      for (Line& line : lines_) {
        if (!line.frames.empty()) admit(line, nodes);
      }
      std::vector<std::string> missing;
      for (const NodeIndex node : nodes) {
        if (!line_of_.contains(node) || line_of_[node]->why_closed) missing.push_back(plant_.nodes()[node].id);
      }
      if (missing.empty()) return;
      if (monotonic_now() < until) continue;
      throw std::runtime_error(
          fmt::format("these have not joined: {}. Run `check-network --join` there, or leave them out with --nodes",
                      fmt::join(missing, ", ")));
    }
  }

  void open(std::uint16_t udp_port) { tell_all(TrafficSettings{net::random_number(), udp_port}); }

  [[nodiscard]] bool share_a_machine(NodeIndex one, NodeIndex other) const override {
    return line_of_.at(one) == line_of_.at(other);
  }

  bool has_address(NodeIndex node, std::uint32_t address) override {
    return tell({{line_of_.at(node), AskAddress{address}}}).front().has_address;
  }

  std::vector<Count> play(std::span<const Sending> sendings, Micros limit) override {
    const std::uint32_t first = next_flow_;
    std::map<Line*, Order> orders;
    for (const Sending& sending : sendings) {
      Order& order = orders.try_emplace(line_of_.at(sending.sender), Send{.limit = limit}).first->second;
      std::get<Send>(order).flows.emplace_back(sending.flow).id = next_flow_++;
    }
    const Micros began = monotonic_now();
    const std::vector<Answer> senders = tell(orders);
    const Micros round_us = monotonic_now() - began;
    std::vector<Count> counts(sendings.size());
    for (const Answer& answer : tell_all(Collect{})) {
      for (const Count& count : answer.counts) {
        if (count.flow >= first) counts.at(count.flow - first) = count;  // others are stragglers of an earlier round
      }
    }
    for (const Answer& answer : senders) {
      for (const Count& count : answer.counts) {
        counts.at(count.flow - first).sent = count.sent;
        counts.at(count.flow - first).round_us = round_us;
        counts.at(count.flow - first).heard += count.heard;  // the answer to a ping
        counts.at(count.flow - first).heard_with_mark += count.heard_with_mark;
      }
    }
    return counts;
  }

 private:
  void admit(Line& line, std::span<const NodeIndex> wanted) try {
    const auto greeting = line.take<Answer>();
    for (const NodeIndex node : wanted) {
      const std::string& id = plant_.nodes()[node].id;
      if (std::ranges::count(greeting.nodes, id) > 0 && line.connection->identity().speaks_for(id))
        line_of_[node] = &line;
    }
  } catch (const DecodeError& error) {  // such as an agent that was pointed at this port
    line.frames.clear();
    line.why_closed = error.what();
    line.connection->close();
  }

  std::vector<Answer> tell_all(const Order& order) {
    std::map<Line*, Order> orders;
    for (const auto& [node, line] : line_of_) orders.emplace(line, order);
    return tell(orders);
  }

  std::vector<Answer> tell(const std::map<Line*, Order>& orders) {
    for (const auto& [line, order] : orders) line->connection->send(encode(order));
    const Micros until = monotonic_now() + 30 * kSecond;
    std::vector<Answer> answers;
    for (const auto& [line, order] : orders) {
      answers.push_back(line->await_frame(loop_, until) ? line->take<Answer>()
                                                        : Answer{.error = line->why_closed.value_or("no answer")});
      if (answers.back().error.empty()) continue;
      const NodeIndex node = std::ranges::find(line_of_, line, &decltype(line_of_)::value_type::second)->first;
      throw std::runtime_error(fmt::format("{}: {}", plant_.nodes()[node].id, answers.back().error));
    }
    return answers;
  }

  const Plant& plant_;
  net::Loop loop_;
  std::list<Line> lines_;
  std::map<NodeIndex, Line*> line_of_;
  net::Listener listener_;
  std::uint32_t next_flow_ = 1;
};

Answer carry_out(const Order& order, std::unique_ptr<Traffic>& traffic) {
  if (const auto* settings = std::get_if<TrafficSettings>(&order)) {
    try {
      traffic = std::make_unique<Traffic>(*settings);
    } catch (const std::system_error& error) {
      return {.error = fmt::format("{}. Stop its agent first, or choose another --port", error.what())};
    }
    return {};
  }
  if (const auto* question = std::get_if<AskAddress>(&order)) return {.has_address = is_own_address(question->address)};
  if (!traffic) return {.error = "an order came before the settings"};
  const auto* send = std::get_if<Send>(&order);
  return {.counts = send != nullptr ? traffic->send(send->flows, send->limit) : traffic->collect()};
}

}  // namespace

std::unique_ptr<Hosts> gather_hosts(const Meeting& meeting, const Plant& plant, std::span<const NodeIndex> nodes,
                                    std::uint16_t udp_port) {
  meeting.credentials.require_safe(meeting.address);
  auto hosts = std::make_unique<RemoteHosts>(meeting, plant);
  hosts->gather(nodes, monotonic_now() + meeting.patience);
  hosts->open(udp_port);
  return hosts;
}

void serve_as_host(const Meeting& meeting, const std::vector<std::string>& nodes) {
  meeting.credentials.require_safe(meeting.address);
  net::Loop loop;
  std::unique_ptr<Line> line;
  const Micros until = monotonic_now() + meeting.patience;
  do {
    const Micros retry_at = monotonic_now() + 200 * kMillisecond;
    line = std::make_unique<Line>();
    line->connection =
        net::connect(loop, meeting.address, net::Channel::agent, meeting.credentials, {}, line->handlers());
    line->connection->send(encode(Answer{.nodes = nodes}));
    if (line->await_frame(loop, until)) break;
    while (monotonic_now() < retry_at) loop.turn(retry_at);
  } while (monotonic_now() < until);

  std::unique_ptr<Traffic> traffic;
  for (; !line->frames.empty(); line->await_frame(loop, monotonic_now() + 60 * kSecond)) {
    const auto order = line->take<Order>();
    if (std::holds_alternative<Leave>(order)) return;
    line->connection->send(encode(carry_out(order, traffic)));
  }
  throw std::runtime_error(fmt::format("no word from `check-network` at {}: {}", meeting.address.text(),
                                       line->why_closed.value_or("the time is up")));
}

}  // namespace hollowmere::commissioning
