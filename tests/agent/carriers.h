#pragma once

// Gives each of a rig's agents a real carrier core, with programs and a network that the test scripts.

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "carrier/carrier.h"
#include "rig.h"

namespace hollowmere::agent {

class Carriers {
 public:
  // What a program does with a turn.
  struct Answer {
    Micros after_us = 0;
    attachment::Cause cause = attachment::Cause::none;
    bool dies = false;
    bool finds_no_process = false;  // in time
    bool gets_stuck = false;        // its process is reported as such, if it is far overdue
  };
  struct Called {
    attachment::Program program;
    Micros instance_us = 0;
    Micros at_us = 0;  // this and those below are plant time
    std::string chain;
    std::uint32_t frames_after = 0;
    std::vector<attachment::Cause> inputs;
    Micros allowed_us = 0;            // until its `finish_by`
    std::vector<std::string> makers;  // the nodes of its inputs
    Micros period_us = 0;
  };
  struct Sent {
    std::string from;
    std::string to;
    carrier::ParcelHead head;
    std::size_t payload_bytes = 0;
    Micros at_us = 0;
    net::DatagramRoute route;
    std::size_t head_bytes = 0;
  };
  struct Heard {
    std::string chain;
    Micros instance_us = 0;
    attachment::Cause cause = attachment::Cause::none;
    std::optional<std::uint8_t> stage;
    bool is_intact = false;
    Micros at_us = 0;
    std::vector<std::string> programs;  // that it has passed
    std::vector<std::string> nodes;     // on which they ran
    std::string hop;
    Micros period_us = 0;
  };

  explicit Carriers(Rig& rig, carrier::Settings settings = {});
  ~Carriers();

  // After Rig::restart.
  void restart(NodeIndex node);
  void set_processes(NodeIndex node, const attachment::Program& program, std::size_t processes);
  carrier::Carrier& core_at(NodeIndex node);
  // As if `from` had sent it to the node's agent.
  void inject(NodeIndex node, const std::string& from, std::string_view parcel);

  std::function<Answer(const Called&)> answer = [](const Called&) { return Answer{}; };
  // How long each copy of a parcel takes.
  std::function<std::vector<Micros>(const Sent&)> delays = [](const Sent&) { return std::vector<Micros>{0}; };
  std::function<bool(NodeIndex)> is_stalled = [](NodeIndex) { return false; };
  std::size_t most_steps = SIZE_MAX;  // of a carrier, in each of the rig's
  bool has_sink = true;
  bool sink_is_late = false;
  bool sink_dies = false;  // of each result, if it is not there

  std::vector<Called> calls;
  std::vector<Sent> sent;
  std::vector<Heard> heard;
  carrier::Report reported;  // by all of them, with the counters of the last

 private:
  class Machine;
  Machine& machine_of(const Rig::Process& process);

  Rig& rig_;
  carrier::Settings settings_;
  std::map<std::string, std::unique_ptr<Machine>> machines_;
};

}  // namespace hollowmere::agent
