#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/clocks.h"
#include "feed/outlet.h"
#include "protocol/agent_input.h"

namespace hollowmere::feed {

// What an agent has said: some other messages, or its latest heartbeat.
struct Arrival {
  SessionId session = 0;
  std::optional<std::string> frame;                // nothing once it has closed, which is the last that is heard of it
  ledger::ShortKey key = 0;                        // of its certificate
  std::optional<protocol::Beat> beat;              // the frame is then empty
  std::shared_ptr<protocol::Heartbeat> heartbeat;  // that the Beat is of, unless an earlier Arrival has brought it
};

// Holds what agents have said until the controller reads it. A session's heartbeat overwrites its last, so however
// long the controller is held up, it finds only one from each. Like the outlet, which answers them, it reads no ledger
// and runs on the thread that has the sockets.
class Intake {
 public:
  // Whether the session may go on after that greeting.
  using Admits = absl::FunctionRef<bool(const protocol::Hello&)>;

  void open(SessionId session, ledger::ShortKey key = 0) { keys_[session] = key; }
  // False if the session must be closed, for its greeting or since it has too much waiting. Throws DecodeError. Nothing
  // of such a frame is passed on.
  [[nodiscard]] bool take(SessionId session, std::string_view bytes, Admits admits, Outlet& outlet, HostTime now);
  void close(SessionId session);

  // When the controller should read what is waiting. Beats wait a little, so that it wakes less often.
  [[nodiscard]] HostTime next_due() const { return due_; }
  // What is given out still counts as waiting until `note_read`. Call it only once the last has been read.
  [[nodiscard]] std::vector<Arrival> collect();
  void note_read() { being_read_ = {}; }

 private:
  struct Account {
    std::size_t bytes = 0;            // of memory, as things are held here
    protocol::InputLoad load;         // of the messages that are not overwritten
    std::optional<std::size_t> slot;  // the place of its heartbeat among the arrivals
    std::size_t slot_bytes = 0;
  };
  struct Accounts {
    absl::flat_hash_map<SessionId, Account> by_session;
    std::size_t bytes = 0;

    [[nodiscard]] Account of(SessionId session) const;
  };

  [[nodiscard]] bool floods(SessionId session, std::size_t more_bytes) const;
  void pass_on(SessionId session, std::string_view messages, const protocol::InputLoad& load);
  void overwrite(SessionId session, protocol::ToController heartbeat, std::size_t bytes, Outlet& outlet, HostTime now);

  absl::flat_hash_map<SessionId, ledger::ShortKey> keys_;  // of the open sessions
  std::vector<Arrival> arrivals_;
  Accounts waiting_;
  Accounts being_read_;
  HostTime due_ = host_time(kNever);
};

}  // namespace hollowmere::feed
