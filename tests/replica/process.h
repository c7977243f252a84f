#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "replica/world.h"

namespace hollowmere::simulation {

// A simulated process with an event loop: it takes its inputs, and then has a turn. It can be killed and paused, and
// its monotonic clock starts anywhere.
class Process {
 public:
  Process(World& world, World::Action turn) : world_(world), turn_(std::move(turn)) {}
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;

  [[nodiscard]] bool up() const { return up_; }
  [[nodiscard]] bool running() const { return up_ && !paused_; }
  [[nodiscard]] std::uint64_t life() const { return life_; }
  [[nodiscard]] Micros now() const { return world_.now() + offset_; }
  [[nodiscard]] Chance noise_for(std::string_view purpose) const { return world_.noise_for(purpose, subject_); }

  void start() {
    up_ = true;
    offset_ = world_.between(kSecond, 1000 * kSecond);
    wake(0);
  }
  void kill() {
    ++life_;
    up_ = paused_ = false;
    backlog_.clear();
    wake_at_ = kNever;
  }
  void pause() { paused_ = up_; }
  void resume() {
    if (!std::exchange(paused_, false)) return;
    for (const World::Action& input : std::exchange(backlog_, {})) input();
    wake_at_ = kNever;
    wake(0);
  }
  void step_clock(Micros forward) {
    offset_ += forward;
    wake(0);
  }

  // Its processor is taken for so long, so its next turn waits.
  void occupy(Micros span) { busy_until_ = std::max(busy_until_, world_.now()) + span; }

  // An input for whichever life is there now. It is lost if there is none.
  template <class Input>
  void give(Input input) {
    if (!up_) return;
    if (paused_) return backlog_.emplace_back(std::move(input)), void();
    input();
    wake(noise_for("wake").between(0, 30));
  }
  // An input for this life only.
  template <class Input>
  void give_after(Micros delay, Input input) {
    world_.after(delay, [this, life = life_, input = std::move(input)]() mutable {
      if (life == life_) give(std::move(input));
    });
  }

  // Has a turn after that long at the latest. Each turn must ask for the next.
  void wake(Micros delay) {
    const Micros time = std::max(busy_until_, world_.now() + std::max<Micros>(delay, 1));
    if (time >= wake_at_ || !running()) return;
    wake_at_ = time;
    world_.at(time, [this] {
      if (world_.now() != wake_at_ || !running()) return;
      wake_at_ = kNever;
      turn_();
    });
  }

 private:
  World& world_;
  World::Action turn_;
  std::uint64_t subject_ = world_.new_subject();
  bool up_ = false;
  bool paused_ = false;
  std::uint64_t life_ = 0;
  Micros offset_ = 0;
  Micros wake_at_ = kNever;
  Micros busy_until_ = 0;
  std::vector<World::Action> backlog_;
};

}  // namespace hollowmere::simulation
