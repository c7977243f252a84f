// Tries every sequence of a few requests and faults on two chains, with the real ledger, planner and repairs.
//
//   change_sequences [--steps 4] [--jobs 8] [--scene NAME] [--all] [--expect TEXT]
//
// The agents keep up until any one of the steps, and then hear nothing until the last is over. It stops soon after the
// first violation, unless it has --all. With --expect it succeeds only if it finds one with that text. Each pair of
// first steps has a process of its own, so a crash is a violation like any other.

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
#include <atomic>
#include <csignal>
#include <functional>

#include "changes/shop_rules.h"
#include "support/small_plant.h"

namespace hollowmere::sequences {
namespace {

struct Step {
  std::string name;
  std::function<bool(Shop&)> deed;
};

Step asking(const Order& order) {
  return {fmt::format("ask{}{} a={} b={}", order.is_timed ? " for later" : "",
                      order.interrupts ? " with interrupt" : "", order.wishes[0], order.wishes[1]),
          [order](Shop& shop) { return shop.ask(order); }};
}

void slow_second_node(Layout& layout) { layout.links[testing::link_to(testing::kEdgeB)].mbps = 4; }
void add_a_lane(Layout& layout) { ++layout.nodes[testing::kEdgeB].lanes; }

std::vector<Step> all_steps() {
  return {asking({{"old", ""}}),
          asking({{"new", ""}}),
          asking({{"quick", ""}, true}),
          asking({{"retire", ""}}),
          asking({{"", "old"}}),
          asking({{"", "new"}}),
          asking({{"", "other"}}),
          asking({{"", "retire"}}),
          asking({{"new", "new"}}),
          asking({{"new", "old"}}),
          asking({{"urgent", "new"}}),
          asking({{"large", "retire"}}),
          asking({{"quick", "new"}, true}),
          asking({{"new", "new"}, false, true}),
          asking({{"new", "retire"}, false, true}),
          {"cancel", [](Shop& shop) { return shop.cancel(false); }},
          {"cancel the timed change", [](Shop& shop) { return shop.cancel(true); }},
          {"commit", &Shop::commit},
          {"a has a good frame", [](Shop& shop) { return shop.send_frames(0, Finding::passed); }},
          {"b has a good frame", [](Shop& shop) { return shop.send_frames(1, Finding::passed); }},
          {"a has three bad frames", [](Shop& shop) { return shop.send_frames(0, Finding::failed); }},
          {"the set time comes", &Shop::reach_set_time},
          {"a minute passes", &Shop::pass_a_minute},
          {"a's node fails", [](Shop& shop) { return shop.fail_node_of(0); }},
          {"b's node fails", [](Shop& shop) { return shop.fail_node_of(1); }},
          {"b's node is drained", [](Shop& shop) { return shop.drain_node_of(1); }},
          {"all nodes are back", &Shop::mend_plant},
          {"the second node's link is slowed", [](Shop& shop) { return shop.change_plant(slow_second_node); }},
          {"the second node gets a lane", [](Shop& shop) { return shop.change_plant(add_a_lane); }}};
}

struct Options {
  std::size_t steps = 4;
  int jobs = 8;
  std::string scene;
  bool goes_on = false;
  std::string expected;
};

// In memory that all the processes share.
struct Totals {
  std::atomic<std::size_t> sequences = 0;
  std::atomic<std::size_t> violations = 0;
  std::atomic<bool> has_expected = false;
};

// Tries all sequences that begin with the given steps.
class Search {
 public:
  Search(const Options& options, Totals& totals, std::vector<std::size_t> beginning)
      : options_(options), totals_(totals), beginning_(std::move(beginning)) {}

  void run(const Scene& scene) {
    running = this;
    for (const int signal : {SIGSEGV, SIGABRT, SIGBUS}) std::signal(signal, on_crash);
    story_ = "\n  in the scene " + scene.name;
    guarded([&] {
      Shop shop(scene);
      go_on(shop, 0, true);
    });
  }

 private:
  static inline Search* running = nullptr;

  // The process is lost anyway, so it does not matter that printing is not safe here.
  static void on_crash(int signal) {
    std::signal(signal, SIG_DFL);
    running->report("the leader crashes");  // NOLINT(bugprone-signal-handler)
    _exit(0);
  }

  void report(const std::string& text) {
    ++totals_.violations;
    if (!options_.expected.empty() && text.find(options_.expected) != std::string::npos) totals_.has_expected = true;
    if (!reported_.insert(text).second) return;
    fmt::print("{}, after{}\n", text, story_);
    std::fflush(stdout);
  }

  void guarded(const std::function<void()>& work) {
    const std::size_t told = story_.size();
    try {
      work();
    } catch (const Violation& violation) {
      report(violation.text);
    }
    story_.resize(told);
  }

  void go_on(Shop& before, std::size_t taken, bool agents_keep_up) {
    for (std::size_t index = 0; index < steps_.size(); ++index) {
      if (taken < beginning_.size() && index != beginning_[taken]) continue;
      guarded([&] {
        Shop shop(before, false);
        story_ += "\n  " + steps_[index].name;
        if (!steps_[index].deed(shop)) return;
        shop.repair();
        check_grants(shop.ledger());
        // Only one process ends a sequence that is shorter than its beginning.
        if (taken + 1 >= beginning_.size() || beginning_.back() == 0) end(shop);
        if (taken + 1 == options_.steps) return;
        guarded([&] {
          Shop loaded(shop, true);
          go_on(loaded, taken + 1, false);
        });
        if (!agents_keep_up) return;
        story_ += ", and the agents catch up";
        shop.catch_up();
        check_grants(shop.ledger());
        go_on(shop, taken + 1, true);
      });
    }
  }

  void end(Shop& last) {
    guarded([&] {
      ++totals_.sequences;
      story_ += "\n  all comes to rest";
      Shop shop(last, false);
      shop.come_to_rest();
      check_grants(shop.ledger());
      check_at_rest(shop);
    });
  }

  const Options& options_;
  Totals& totals_;
  std::vector<std::size_t> beginning_;
  std::vector<Step> steps_ = all_steps();
  std::string story_;
  std::set<std::string> reported_;
};

int run(const Options& options) {
  void* memory = mmap(nullptr, sizeof(Totals), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  Totals& totals = *new (memory) Totals;
  const auto is_over = [&] {
    return options.expected.empty() ? totals.violations > 0 && !options.goes_on : totals.has_expected.load();
  };
  int running = 0;
  const auto await_one = [&] {
    int status = 0;
    if (wait(&status) < 0 || status != 0) ++totals.violations;
    --running;
  };
  const std::size_t count = all_steps().size();
  for (const Scene& scene : scenes()) {
    if (!options.scene.empty() && options.scene != scene.name) continue;
    for (std::size_t pair = 0; pair < count * count && !is_over(); ++pair) {
      if (running == options.jobs) await_one();
      ++running;
      if (fork() != 0) continue;
      Search(options, totals, {pair / count, pair % count}).run(scene);
      _exit(0);
    }
  }
  while (running > 0) await_one();
  fmt::print("{} sequences of up to {} of {} steps: {} violations\n", totals.sequences.load(), options.steps, count,
             totals.violations.load());
  return (options.expected.empty() ? totals.violations == 0 && totals.sequences > 0 : totals.has_expected.load()) ? 0
                                                                                                                  : 1;
}

Options options_of(std::span<char*> arguments) {
  Options options;
  for (std::size_t index = 1; index < arguments.size(); ++index) {
    const std::string_view name = arguments[index];
    options.goes_on |= name == "--all";
    if (index + 1 == arguments.size()) break;
    const std::string value = arguments[index + 1];
    if (name == "--steps") options.steps = std::stoul(value);
    if (name == "--jobs") options.jobs = std::stoi(value);
    if (name == "--scene") options.scene = value;
    if (name == "--expect") options.expected = value;
  }
  return options;
}

}  // namespace
}  // namespace hollowmere::sequences

int main(int count, char** arguments) {
  namespace sequences = hollowmere::sequences;
  return sequences::run(sequences::options_of({arguments, static_cast<std::size_t>(count)}));
}
