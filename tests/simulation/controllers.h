#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "controller/controller.h"
#include "replica/group.h"
#include "simulation/mix.h"
#include "simulation/record.h"

namespace hollowmere::simulation {

// Real controller cores on a Group, each with the threads and sockets of its shell played by events.
class Controllers final : public Tenant {
 public:
  // Called with nothing if the connection breaks.
  using OnReply = std::function<void(const std::optional<controller::Reply>&)>;
  // The agent's end of a session: a frame, or nothing when it closes.
  using OnFrame = std::function<void(std::optional<std::string>)>;
  struct Session {
    Member member = 0;
    std::uint64_t life = 0;
    controller::SessionId id = 0;
  };

  // Seeds member 0.
  Controllers(World& world, const Mix& mix, std::uint32_t members, const PlantPtr& plant, Record& record);

  // Before any of them boots.
  void set_repair_sizes(const repair::Sizes& sizes) { settings_.repair_sizes = sizes; }

  // What a controller's thread takes for what agents and other controllers say. So more of that makes it later.
  void set_time_for_a_kilobyte(Micros time) { time_for_a_kilobyte_ = time; }
  // What a controller's network takes for each frame from or to an agent. Other controllers' messages wait behind them.
  void set_time_for_a_packet(Micros time) { time_for_a_packet_ = time; }
  // Puts so many more on it. Returns how long it takes until all have passed.
  Micros wait_on_network(Member member, int packets);
  // All that they have sent to any controller, outside the log.
  [[nodiscard]] std::size_t bytes_in() const { return bytes_in_; }

  void call(Member member, controller::Request request, OnReply on_reply);
  Session connect(Member member, std::uint8_t rank, OnFrame on_frame);
  void send(const Session& session, std::string frame);
  void hang_up(const Session& session);
  // A host acknowledges what it gets, even while its controller is paused.
  [[nodiscard]] bool is_confirmed(const Session& session) const;

  // While it lasts nothing passes, not even a close. A session that has missed something ends afterwards.
  void cut_from_agents_for(Member member, Micros duration);

  // Whether a majority is up, caught up and past its handshakes, connected in fair weather and on good disks.
  [[nodiscard]] bool majority_works() const { return work_together(group.size() / 2 + 1); }
  [[nodiscard]] bool all_work() const { return work_together(group.size()); }
  [[nodiscard]] bool all_answered() const;
  void require_equal_ledgers() const;
  // Adds the living controllers' counters to the run's.
  void count_all();

  void boot(Member member) override;
  void crash(Member member) override;
  void notice(Member member, const replica::Notice& notice) override;
  void turn(Member member) override;

  [[nodiscard]] const Record& record() const { return record_; }

  Group group;
  // Plays the postcards. A lone beat is left out if it returns false.
  std::function<bool(const Session&)> on_beat = [](const Session&) { return true; };

 private:
  struct Planner {
    job_pool::Worker worker;
    job_pool::Lane lane;
    Micros busy_until = 0;
  };
  struct Shell;
  using Input = std::function<void(Shell&, Micros now)>;
  struct Shell {
    std::unique_ptr<controller::Controller> core;
    feed::Intake intake;
    feed::Outlet outlet{};
    Micros tables_busy_until = 0;
    std::vector<Planner> planners;
    std::map<controller::RequestId, OnReply> calls;
    std::map<controller::SessionId, OnFrame> sessions;
    std::map<controller::SessionId, std::vector<Input>> unread;
    std::map<controller::SessionId, std::uint8_t> handshakes;  // that wait, and their ranks; these are not read yet
    bool is_reading = false;
    bool is_shaking_hands = false;
    int cuts = 0;
    std::set<controller::SessionId> broken;
    bool powered = true;             // otherwise no socket closes, and no connection is refused
    std::vector<OnFrame> half_open;  // since the power went; the next heartbeat after it is back gets a reset
    Revision told = 0;               // to watchers
  };

  bool passes(Member member, controller::SessionId session);
  void to_session(const Session& session, int packets, Input input);
  void read_sockets(Member member);
  void read_arrivals(Member member);
  void take_time_for(Member member, std::size_t bytes);
  [[nodiscard]] bool work_together(std::size_t members) const;
  void shake_hands(Member member);
  void publish(Member member, controller::Outbox& outbox);
  void make_tables(Member member, const feed::WelcomePtr& welcome);
  void plan(Member member, std::uint32_t planner, std::vector<job_pool::Task> tasks);
  void count(const controller::Counters& counters);

  World& world_;
  Record& record_;
  controller::Settings settings_;
  Duration least_hold_;
  Micros slowest_plan_;  // of a repair or admission job
  // Each of the few agents stands for many, so these are long.
  Micros handshake_time_;
  Micros time_for_a_frame_;
  Micros time_for_an_entry_;
  Micros time_for_a_kilobyte_ = time_for_a_frame_;
  Micros time_for_a_packet_ = 0;
  std::vector<Micros> network_busy_until_;
  std::size_t bytes_in_ = 0;
  std::vector<Shell> shells_;
  std::vector<delivery::Checkpoint> notes_;  // on each one's disk
  std::uint64_t numbers_ = 0;
};

}  // namespace hollowmere::simulation
