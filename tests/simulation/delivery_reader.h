#pragma once

#include <map>
#include <string>
#include <vector>

#include "simulation/controllers.h"

namespace hollowmere::simulation {

// Reads the delivery counts again and again, at any controller. No answer may show less than an earlier one did.
class DeliveryReader {
 public:
  DeliveryReader(World& world, Controllers& controllers) : world_(world), controllers_(controllers) { read(); }

  void stop() { stopped_ = true; }

 private:
  struct Known {
    Delivery row;
    std::vector<std::uint64_t> lives;  // of the controllers, when it was asked for
  };
  using Rows = std::map<std::string, Known>;

  [[nodiscard]] std::vector<std::uint64_t> lives() const;
  [[nodiscard]] bool may_be_lost(const Known& known, const Delivery& row, const controller::Reply& reply) const;
  void read();
  void check(Member member, const Rows& earlier, const std::vector<std::uint64_t>& lives,
             const controller::Reply& reply);

  World& world_;
  Controllers& controllers_;
  Rows known_;  // the most that any answer has shown
  bool stopped_ = false;
};

}  // namespace hollowmere::simulation
