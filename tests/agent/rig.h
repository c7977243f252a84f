#pragma once

// Real agent cores on a small plant, with a network, a clock and controllers that the test scripts.
//
//   cam --0-- sw1 --1-- edge1 --2-- sw2 --5-- plc
//              \---3--- edge2 --4---/

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "agent/agent.h"

namespace hollowmere::agent {

inline constexpr NodeIndex kCam = 0, kSw1 = 1, kEdge1 = 2, kEdge2 = 3, kSw2 = 4, kPlc = 5;
inline constexpr Micros kPeriod = 10 * kMillisecond;

// A chain from the camera through one edge node to the PLC. Each hop has one millisecond of its own.
struct Way {
  GrantId id = 1;
  Revision generation = 1;
  NodeIndex edge = kEdge1;
  std::string chain = "c";
  std::int32_t release_us = 0;
  std::int32_t period_us = kPeriod;
  std::int32_t startup_us = 0;
  std::int32_t bytes = 1000;
  std::int32_t deadline_us = kPeriod;
  std::string program;
  std::int32_t priority = 5;
  Protection protection = Protection::none;
  bool attached = false;
  int laps = 0;           // from sw1 round both edge nodes and back, before the rest
  NodeIndex sink = kPlc;  // or sw2

  [[nodiscard]] protocol::Install install(Micros at_us) const;
  [[nodiscard]] protocol::BeginDuty duty(Micros from_us) const;
};

class Rig {
 public:
  struct Process {
    std::vector<NodeIndex> nodes;
    std::unique_ptr<Agent> agent;
    bool paused = false;
    Micros clock_us = 0;  // how far its monotonic clock is ahead of the rig's
    bool connected = false;
    std::uint32_t controller = 0;  // the last that it subscribed to
    std::vector<std::tuple<std::string, Micros, std::string>> datagrams;
    std::vector<std::pair<std::uint32_t, std::string>> frames;
    protocol::Hello hello;
    protocol::LinkReports links;                   // in its last heartbeat
    std::vector<protocol::RelayedReport> relayed;  // all that it has sent to a controller
  };

  // By default each switch and edge node has a process.
  explicit Rig(bool one_process = false, double traffic = 1, Jitter link_jitter = {}, std::int32_t lanes = 2,
               std::int32_t hyperperiod_us = 2 * kPeriod, const std::vector<Link>& more_links = {});

  [[nodiscard]] Micros plant_time() const { return now_ + plant_offset; }
  [[nodiscard]] Micros now() const { return now_; }
  [[nodiscard]] static std::string address_of(const Process& process) { return std::to_string(process.nodes[0]); }
  [[nodiscard]] Plant plant() const { return Plant(layout_); }
  [[nodiscard]] protocol::Slice slice_for(const Process& process);
  Process& at(NodeIndex node);
  void run(Micros duration);
  void restart(NodeIndex node);
  void step_clock(NodeIndex node, Micros forward);
  void fault(NodeIndex node, const Fault& fault) { at(node).agent->on_fault(fault, now_ + at(node).clock_us); }

  // To every connected agent, and into the table that later connections get.
  void send(const protocol::ToAgent& message);
  void send_all(std::string_view encoded_messages);
  static std::string encoded(const protocol::ToAgent& message);
  // Waits for the source's report, activates the grant and returns its first release.
  Micros start(const Way& way);
  // The same, and the sink counts from then.
  Micros admit(const Way& way);
  Delivery delivery(const std::string& chain = "c");
  std::vector<protocol::LinkReport> reports(NodeIndex node, protocol::LinkState state);
  std::vector<LinkIndex> links_in(NodeIndex node, protocol::LinkState state);
  // Each witness's links, as in "sw1:l1".
  [[nodiscard]] std::vector<std::string> silences() const;

  Micros plant_offset = 7 * kSecond;
  std::function<bool(std::uint32_t controller, const protocol::Hello&)> answers = [](auto, auto&) { return true; };
  std::function<int(Datagram&)> copies = [](Datagram&) { return 1; };
  std::function<Micros(const Datagram&)> delay = [](const Datagram&) { return 0; };
  std::function<void(Process&, const Output&)> after_poll = [](auto&, auto&) {};
  std::function<void(Process&)> at_each_step = [](auto&) {};
  std::map<GrantId, protocol::Install> grants;
  std::map<Revision, protocol::BeginDuty> duties;
  std::vector<protocol::EndDuty> ended;
  std::vector<protocol::Started> started;
  std::vector<protocol::Checked> checked;
  std::map<std::string, protocol::Misses> misses;  // by the agent's address
  std::map<std::string, protocol::Timings> timings;
  std::vector<std::pair<protocol::Confirmed, std::vector<NodeIndex>>> confirmed;  // with the nodes of its agent

 private:
  void boot(Process& process);
  void deliver();
  void turn(Process& process);
  void serve(Process& process, const protocol::ToController& message, std::uint32_t controller);

  Layout layout_;
  double traffic_;
  std::vector<Process> processes_;
  Micros now_ = 100 * kSecond;
  std::uint64_t boots_ = 0;
  std::multimap<Micros, std::pair<std::string, Datagram>> on_their_way_;  // with their senders
};

}  // namespace hollowmere::agent
