#include "carry/carry_costs.h"

#include <fmt/format.h>
#include <algorithm>
#include <atomic>
#include <boost/json/parse.hpp>
#include <cmath>
#include <ctime>
#include <stdexcept>
#include <thread>

#include "../../sdk/hollowmere.h"
#include "client/calls.h"
#include "client/interrupt.h"
#include "format/read.h"
#include "replay/temporary_cluster.h"

namespace hollowmere::lab {
namespace {

constexpr Micros kPeriod = 20 * kMillisecond;
constexpr std::size_t kSmallBytes = 64;
constexpr std::size_t kLargeBytes = 2'000'000;  // 800 Mbit/s, which a modest host still carries
constexpr int kSmallChains = 32;
constexpr Micros kStretch = 10 * kPeriod;
constexpr Micros kLongestUnrest = 30 * kSecond;

// The switch's agent has the camera and the PLC, so the server's agent does nothing but take frames in and send them.
Plant test_plant() {
  const std::string text = fmt::format(R"({{
      "name": "host", "cycle_us": {}, "slot_us": 125, "jitter": {{"host": {{"table": [[40000, 0]]}}}},
      "nodes": [{{"id": "server", "kind": "edge", "lanes": 1, "jitter": "host"}}, {{"id": "switch", "kind": "switch"}},
                {{"id": "camera", "kind": "device"}}, {{"id": "plc", "kind": "device"}}],
      "links": [{{"id": "to-server", "a": "switch", "b": "server", "mbps": 2500, "jitter": "host"}},
                {{"id": "to-camera", "a": "switch", "b": "camera", "mbps": 2500, "jitter": "host"}},
                {{"id": "to-plc", "a": "switch", "b": "plc", "mbps": 2500, "jitter": "host"}}]}})",
                                       kPeriod);
  return Plant(format::read_layout(boost::json::parse(text)));
}

// A source, a stage or a sink on a thread of its own. It fills its room without touching the bytes.
class Program {
 public:
  // `results` counts those that a sink gets in time.
  Program(const std::string& dir, hm_role role, const std::string& node, const std::string& name,
          std::atomic<std::int64_t>& results)
      : thread_([=, &results](const std::stop_token& stop) {
          hm_program program;
          hm_open(&program, role, node.c_str(), name.c_str(), dir.c_str());
          for (hm_turn turn; !stop.stop_requested();) {
            if (hm_next(&program, &turn, kPeriod / kMillisecond) == 0) continue;
            if (role == HM_SINK && turn.cause == HM_OK) ++results;
            hm_done(&program, turn.output_capacity);
          }
          hm_close(&program);
        }) {}

 private:
  std::jthread thread_;
};

void pause_for(Micros us) {
  for (const Micros end = monotonic_now() + us; monotonic_now() < end; client::throw_if_interrupted())
    std::this_thread::sleep_for(std::chrono::microseconds(kPeriod));
}

class Meter {
 public:
  Meter(const cluster::Manifest& manifest, Micros each_load_us)
      : dir_(manifest.dir), each_load_us_(each_load_us), client_(manifest.client_settings()) {
    const auto agent = std::ranges::find_if(
        manifest.agents, [](const cluster::Process& one) { return std::ranges::count(one.nodes, "server") > 0; });
    if (clock_getcpuclockid(agent->pid, &clock_) != 0)
      throw std::runtime_error("cannot read the agent's processor time");
    const Sample idle = sample(each_load_us_);
    idle_share_ = idle.busy_us / idle.lasted_us;
  }

  // The agent's time for each frame that comes in and goes out again.
  double us_for_a_frame(int chains, std::size_t bytes_in, std::size_t bytes_out) {
    std::vector<std::string> ids;
    std::vector<Program> ends;
    for (int count = 0; count < chains; ++count) {
      const std::string& id = ids.emplace_back(fmt::format("load-{}", ++chains_made_));
      ends.emplace_back(dir_, HM_SOURCE, "camera", id, results_);
      ends.emplace_back(dir_, HM_SINK, "plc", id, results_);
    }
    const std::string spec = fmt::format(R"({{
        "attached": true, "readmit": true, "source": "camera", "sink": "plc", "deadline_us": 500000, "bytes": {},
        "stages": [{{"program": "echo", "wcet_us": 250, "out_bytes": {}}}]}})",
                                         bytes_in, bytes_out);
    for (const char* query : {"", "?wait=running"}) {
      for (const std::string& id : ids) client::body_of(client_.call({"PUT", client::chain_path(id) + query, spec}));
    }
    // The first frames also pay for the pages of their memory.
    pause_for(kSecond / 2);
    const Sample load = steady_sample(chains);
    for (const std::string& id : ids) client::body_of(client_.call({"DELETE", client::chain_path(id)}));
    pause_for(kSecond);  // until their grants have drained
    return (load.busy_us - idle_share_ * load.lasted_us) / load.frames;
  }

 private:
  struct Sample {
    double lasted_us = 0;
    double busy_us = 0;
    double frames = 0;
  };

  [[nodiscard]] double busy_us() const {
    timespec time{};
    if (clock_gettime(clock_, &time) != 0) throw std::runtime_error("the agent has gone");
    return static_cast<double>(time.tv_sec * kSecond) + static_cast<double>(time.tv_nsec) / 1e3;
  }

  [[nodiscard]] Sample sample(Micros length_us) const {
    const Micros began = monotonic_now();
    const double busy_before = busy_us();
    const std::int64_t results_before = results_;
    pause_for(length_us);
    const auto lasted_us = static_cast<double>(monotonic_now() - began);
    return {lasted_us, busy_us() - busy_before, static_cast<double>(results_ - results_before)};
  }

  // A stall loses frames that have cost work, and bunches others. So only stretches at the right rate count.
  [[nodiscard]] Sample steady_sample(int chains) const {
    Sample sum;
    for (Micros steady_at = monotonic_now(); sum.lasted_us < static_cast<double>(each_load_us_);) {
      const Sample stretch = sample(kStretch);
      const double due = chains * stretch.lasted_us / kPeriod;
      if (std::abs(stretch.frames - due) <= due / 10) {
        sum = {sum.lasted_us + stretch.lasted_us, sum.busy_us + stretch.busy_us, sum.frames + stretch.frames};
        steady_at = monotonic_now();
      } else if (monotonic_now() - steady_at > kLongestUnrest) {
        throw std::runtime_error("this machine keeps losing the test's frames; measure it while it is quiet");
      }
    }
    return sum;
  }

  std::string dir_;
  Micros each_load_us_;
  client::Client client_;
  clockid_t clock_{};
  double idle_share_ = 0;
  int chains_made_ = 0;
  std::atomic<std::int64_t> results_ = 0;
  Program stage_{dir_, HM_STAGE, "server", "echo", results_};
};

}  // namespace

CarryCosts measure_carry_costs(Micros each_load_us, const cluster::Progress& progress) {
  const TemporaryCluster cluster(test_plant(), {.controllers = 1, .agents = 2}, progress);
  Meter meter(cluster.manifest(), each_load_us);
  progress("Timing small frames");
  const double small_us = meter.us_for_a_frame(kSmallChains, kSmallBytes, kSmallBytes);
  const auto ns_for_a_byte = [&](double frame_us) { return 1e3 * (frame_us - small_us) / kLargeBytes; };
  progress("Timing large frames that come in");
  const double in_ns = ns_for_a_byte(meter.us_for_a_frame(1, kLargeBytes, kSmallBytes));
  progress("Timing large frames that go out");
  const double out_ns = ns_for_a_byte(meter.us_for_a_frame(1, kSmallBytes, kLargeBytes));
  return {in_ns, out_ns, small_us / 2};
}

}  // namespace hollowmere::lab
