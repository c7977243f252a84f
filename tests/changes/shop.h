#pragma once

// Two chains, "a" and "b", on the real ledger, planner and rounds of repair, with stand-ins for agents and an operator.

#include <array>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "ledger/ledger.h"

namespace hollowmere::sequences {

inline constexpr std::array kChains{"a", "b"};
inline constexpr Instant kSetTime{1'000 * kSecond, 6};

struct Violation {
  std::string text;
};

inline void require(bool holds, const char* otherwise) {
  if (!holds) throw Violation{otherwise};
}

// A plant, and the specs that requests can name. Both chains begin with "old".
struct Scene {
  std::string name;
  Layout layout;
  std::array<std::map<std::string, SpecPtr>, 2> specs;
};

std::vector<Scene> scenes();

// What a request asks of each chain: the name of a spec, "retire", or nothing.
struct Order {
  std::array<std::string, 2> wishes;
  bool interrupts = false;
  bool is_timed = false;
};

// What clients have asked and programs have done, which is all that the rules go by besides the ledger's answers.
struct Story {
  struct Asked {
    Order order;
    ChangeId change = 0;
    bool is_after_set_time = false;
    bool is_decided = false;
  };

  std::vector<Asked> asked;
  std::array<std::string, 2> specs{"old", "old"};  // that each chain must have unless an open change is committed
  std::set<std::string> answered{"aold", "bold"};  // chain and model, for each that has had a good frame
  bool has_waiver = false;                         // an operator has committed something
  bool has_trouble = false;                        // a part has failed or been drained, or the plant has changed
};

class Shop {
 public:
  explicit Shop(const Scene& scene);
  // The other's ledger is saved and loaded if `reloads`.
  Shop(Shop& other, bool reloads);

  // Each of these is false if it is refused or changes nothing.
  bool ask(const Order& order);
  bool cancel(bool is_timed);
  bool commit();
  bool send_frames(std::size_t chain, Finding finding);
  bool reach_set_time();
  bool pass_a_minute();
  bool fail_node_of(std::size_t chain);
  bool drain_node_of(std::size_t chain);
  bool mend_plant();
  bool change_plant(void (*alter)(Layout&));

  // The leader makes the repairs that are due.
  void repair();
  // So do the agents, for as long as anything is about to happen. The cameras send nothing.
  void catch_up();
  // The lines run, the set time comes, and an operator ends what needs attention.
  void come_to_rest();

  [[nodiscard]] const ledger::Ledger& ledger() const { return ledger_; }
  [[nodiscard]] const Story& story() const { return story_; }

 private:
  ledger::Outcome apply(const ledger::Command& command);
  void advance(Micros time_us);
  [[nodiscard]] std::optional<NodeIndex> node_of(std::size_t chain) const;
  void report_all();

  const Scene& scene_;
  ledger::Ledger ledger_;
  Story story_;
  bool is_set_up_ = false;
  std::vector<ledger::StatusChange> unrepaired_;  // the revisions that the queue of repairs has yet to see
};

}  // namespace hollowmere::sequences
