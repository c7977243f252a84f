// The carrier tells sinks of frames between any two of its orders, so no order may say what the next one takes back.

#include <gmock/gmock.h>

#include "carrier/mixed_dataplane.h"

namespace hollowmere::carrier {
namespace {

class DutyOrders : public ::testing::Test, public dataplane::Listener {
 protected:
  DutyOrders() {
    plane.begin_duty(duty_from(kSecond), now);
    orders_that_end();
  }
  static protocol::BeginDuty duty_from(Micros from_us) { return {"c", {7, 0, 10'000, 10'000, from_us}, true}; }
  std::ptrdiff_t orders_that_end() {
    return std::ranges::count_if(plane.take_orders(),
                                 [](const Order& order) { return std::holds_alternative<protocol::EndDuty>(order); });
  }

  void on_keep_alive(dataplane::PortIndex /*port*/, const protocol::KeepAlive& /*keep_alive*/,
                     const dataplane::Arrival& /*arrival*/) override {}
  void on_pulse(dataplane::PortIndex /*port*/, const protocol::Pulse& /*pulse*/,
                const dataplane::Arrival& /*arrival*/) override {}
  void on_blocked(ResourceIndex /*link*/) override {}
  void on_probe(const protocol::Probe& /*probe*/) override {}
  void on_notice(const protocol::DefectNotice& /*notice*/) override {}
  void on_notice(protocol::LinkNotice /*notice*/) override {}
  void on_terms(const protocol::Terms& /*terms*/, ResourceIndex /*back*/) override {}
  void on_relayed(const protocol::RelayedReport& /*report*/) override {}

  const dataplane::Moment now{5 * kSecond, 5 * kSecond};
  MixedDataplane plane{1, 1.0, *this};
  protocol::Table table{.ended = {{"c", 7, 2 * kSecond, kSecond}}};
};

TEST_F(DutyOrders, N1591ADutyThatAnAbortHasBroughtBackIsNotEndedFirst) {
  table.duties = {duty_from(3 * kSecond)};
  plane.set_duties(table, now);
  EXPECT_EQ(orders_that_end(), 0);
}

TEST_F(DutyOrders, AnyOtherIs) {
  plane.set_duties(table, now);
  EXPECT_EQ(orders_that_end(), 1);
}

}  // namespace
}  // namespace hollowmere::carrier
