// A network that takes time for each packet. If late answers made the agents ask and move more, it would never drain.

#include <gtest/gtest.h>

#include "net/postcard.h"
#include "simulation/script.h"

namespace hollowmere::simulation {
namespace {

void add_edge_nodes(Layout& layout) {
  const Link cable = *std::ranges::find_if(
      layout.links, [](const Link& link) { return link.a == edge_of(0) || link.b == edge_of(0); });
  for (int number = 0; number < 40; ++number) {
    Link& link = layout.links.emplace_back(cable);
    (link.a == edge_of(0) ? link.a : link.b) = layout.nodes.size();
    link.id += "-" + std::to_string(number);
    layout.nodes.emplace_back(Node(layout.nodes[edge_of(0)])).id += "-" + std::to_string(number);
  }
}

// What one connection's postcards put on the network, by the product's own rules for leaving out and repeating them.
class Postcards {
 public:
  Postcards(Script& plant, Member member) : plant_(plant), member_(member), trust_(plant.world.now()) {}

  bool ask() {
    if (asked_in_ && trust_.is_too_soon(plant_.world.now())) return false;
    asked_in_ = post();
    repeat_when_overdue(*asked_in_);
    return true;
  }

 private:
  std::uint64_t post() {
    const std::uint64_t number = trust_.next(plant_.world.now());
    plant_.world.after(2 * plant_.controllers.wait_on_network(member_, 0), [this, number] {
      if (trust_.note_reply(number, plant_.world.now()) && number >= asked_in_) asked_in_.reset();
    });
    return number;
  }

  void repeat_when_overdue(std::uint64_t question) {
    if (asked_in_ != question) return;
    if (trust_.is_overdue(plant_.world.now())) {
      post();
      plant_.controllers.wait_on_network(member_, 2);  // with its reply
    }
    plant_.world.after(10 * kMillisecond, [this, question] { repeat_when_overdue(question); });
  }

  Script& plant_;
  Member member_;
  net::PostcardTrust trust_;
  std::optional<std::uint64_t> asked_in_;
};

class SlowNetwork : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  SlowNetwork() {
    plant.controllers.on_beat = [this](const Controllers::Session& session) {
      return postcards.try_emplace(session.id, plant, session.member).first->second.ask();
    };
  }

  // At rest a follower has half of the agents, with ten beats a second, and the others ask it every 0.7 s.
  void set_percent_of_need(int percent) {
    const std::int64_t packets_a_second = std::ssize(plant.agents.hosts()) * 80 / 7;
    plant.controllers.set_time_for_a_packet(kSecond * 100 / percent / packets_a_second);
  }

  std::int64_t tables_taken_in(Micros span) {
    const auto count = [this] {
      std::int64_t tables = 0;
      for (const Agents::Host& host : plant.agents.hosts()) tables += host.core->counters().tables;
      return tables;
    };
    const std::int64_t before = count();
    plant.run(span);
    return count() - before;
  }

  Script plant{GetParam(), add_edge_nodes};
  std::map<controller::SessionId, Postcards> postcards;
};

INSTANTIATE_TEST_SUITE_P(Seeds, SlowNetwork, ::testing::Range<std::uint64_t>(1, 5));

TEST_P(SlowNetwork, N2765DrainsOnceItIsQuickEnoughForTheAgentsAtRest) {
  set_percent_of_need(80);
  plant.run(2 * kSecond);
  set_percent_of_need(180);
  plant.run(12 * kSecond);
  for (int second = 0; second < 5; ++second) {
    EXPECT_EQ(tables_taken_in(kSecond), 0);
    for (Member member = 0; member < plant.controllers.group.size(); ++member)
      ASSERT_LT(plant.controllers.wait_on_network(member, 0), 100 * kMillisecond) << "the network stays full";
  }
}

}  // namespace
}  // namespace hollowmere::simulation
