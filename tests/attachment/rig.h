#pragma once

// An agent's side and its programs on one thread, with a clock that the test moves.

#include <cstdlib>
#include <filesystem>
#include <list>
#include <string>

#include "../../sdk/hollowmere.h"
#include "attachment/attachments.h"
#include "base/check.h"

namespace hollowmere::attachment {

class Rig {
 public:
  explicit Rig(std::size_t copiers = 0) : copiers_(copiers) { restart(); }
  ~Rig() {
    for (hm_program& process : processes_) hm_close(&process);
    std::filesystem::remove_all(root_);
  }

  void restart() {
    agent.reset();
    agent.emplace(Settings{.socket = folder / "programs/agent", .copiers = copiers_});
    agent->set_nodes({"edge", "hall/cam", "plc"});
  }

  hm_program& open(const Program& program) {
    hm_program& process = processes_.emplace_back();
    CHECK(hm_open(&process, static_cast<hm_role>(program.role), program.node.c_str(), program.name.c_str(),
                  folder.c_str()));
    return process;
  }

  // Lets both sides take the steps of attaching.
  hm_program& greet(hm_program& process) {
    process.retry_at_us = 0;
    for (int step = 0; step < 4; ++step) {
      hm_turn turn;
      CHECK(hm_next(&process, &turn, 0) == 0);
      poll(Duration(kMillisecond));
    }
    return process;
  }

  hm_program& attach(const Program& program) { return greet(open(program)); }

  Events poll(Duration after = {}) { return agent->poll(now += after); }

 private:
  static std::filesystem::path new_folder() {
    std::string name = std::filesystem::temp_directory_path() / "hollowmere-test-XXXXXX";
    CHECK(mkdtemp(name.data()) != nullptr);
    return name;
  }

  std::size_t copiers_;
  std::filesystem::path root_ = new_folder();
  std::list<hm_program> processes_;

 public:
  std::filesystem::path folder = root_ / std::string(150, 'x');  // longer than a socket's address
  std::optional<Attachments> agent;
  HostTime now = host_time(kSecond);
};

}  // namespace hollowmere::attachment
