#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "carrier/carrier.h"
#include "replica/process.h"
#include "simulation/programs.h"

namespace hollowmere::simulation {

// What runs beside one agent for attached chains: its real carrier core, as on a thread of its own, and the calls of
// the users' programs. It lives, pauses and dies with the agent's process.
class Machine final : private carrier::Host, private carrier::Network {
 public:
  using Send = std::function<void(const std::string& to, std::string parcel)>;
  struct Sent {
    carrier::ParcelHead head;
    net::DatagramRoute route;
    std::size_t head_bytes = 0;
    std::size_t payload_bytes = 0;
    Micros at = 0;  // by the host's clock
  };

  // A stage's process gets these frames, and will keep to its declared time.
  struct Called {
    std::string program;
    std::span<const attachment::Turn> turns;
    Micros at = 0;  // by the host's clock
    Micros run_time = 0;
    std::vector<Micros> came_at;  // for each, when its last input was here; -kNever if that is not known
    Micros calm_since = 0;        // the host has not stalled since, and its models have all been there and well
  };

  Machine(World& world, Process& process, Programs& programs, NodeIndex node, std::int32_t lanes, Send send);
  ~Machine() = default;
  Machine(const Machine&) = delete;
  Machine& operator=(const Machine&) = delete;

  void obey(const std::vector<carrier::Order>& orders);
  void on_parcel(std::string from, std::string parcel);
  // Its processes have come, gone, fallen sick or recovered.
  void on_program(const attachment::Program& program);
  // Its frame was triggered so long ago. It waits until the source's earlier pushes have their answers.
  void push(attachment::Push push, Micros age_us);
  [[nodiscard]] carrier::Report take_report();

  std::function<void(const Sent&)> on_sent;
  std::function<void(const Called&)> on_call;
  Micros most_late_us = 0;  // each wake-up comes between half of this and all of it late, which no profile declares

 private:
  struct Crew {
    std::vector<Micros> free_at;          // by process that is ready
    std::vector<attachment::Turn> batch;  // so far
    bool has_hung = false;
    std::deque<attachment::Push> pushes;  // that have no answer
    bool has_asked = false;               // with the first of those
  };
  // As in agent_host::Inlets, but for each neighbour whose messages can take more than one packet.
  struct Inlet {
    std::size_t number = 0;
    carrier::Gatherer gatherer;
  };
  struct Answer {
    attachment::Program program;
    attachment::Done done;
  };

  Micros flush() override { return process_.now(); }
  void send(const std::string& to, const net::DatagramRoute& route, std::string_view head,
            std::span<const std::byte> payload) override;
  void add_landing(const carrier::Landing& landing) override;
  void remove_landings(GrantId grant) override;
  attachment::Buffer buffer_for(const attachment::Program& program, std::size_t size) override;
  void call(const attachment::Program& program, attachment::Turn turn) override;
  void deliver(const attachment::Program& sink, attachment::Result result) override;
  void answer_push(const attachment::Program& source, attachment::Uptake uptake) override;
  std::unique_ptr<carrier::Shelf> shelf_for(const attachment::Program& sink) override {
    return programs_.states.shelf_for(node_, sink);
  }

  [[nodiscard]] std::size_t ready(const attachment::Program& program) const;
  Micros take_lane(Crew& crew, Micros run_time, Micros finish_by);
  void set_ready(const attachment::Program& program, std::size_t processes);
  void crash(const attachment::Program& program, Micros at);
  void note_input(ChainKey chain, Micros instance_us, Micros at);
  void tell_of_call(const attachment::Program& program, std::span<const attachment::Turn> batch, Micros run_time);
  void wake(Micros at);
  void read_parcels();
  void ask(Crew& crew);
  void run();

  World& world_;
  Process& process_;
  Programs& programs_;
  NodeIndex node_;
  Send send_;
  carrier::Carrier core_;
  std::map<std::string, Inlet> inlets_;
  std::map<attachment::Program, Crew> crews_;
  std::vector<Micros> lane_free_at_;
  // All times are the host's.
  std::multimap<Micros, Answer> answers_;
  std::multimap<Micros, attachment::Program> stuck_at_;
  std::multimap<Micros, attachment::Program> dies_at_;  // one process each
  std::multimap<Micros, attachment::Program> back_at_;
  attachment::Events events_;                                          // but for the answers
  std::vector<std::tuple<std::string, Micros, std::string>> parcels_;  // from whom, and since when
  std::map<GrantId, ChainKey> chains_;
  std::map<std::pair<Micros, ChainKey>, Micros> came_at_;  // by instance: its last parcel or answer
  Micros calm_since_ = 0;
  Micros due_at_ = kNever;   // of the next wake-up
  Micros wake_at_ = kNever;  // in the world's time
};

}  // namespace hollowmere::simulation
