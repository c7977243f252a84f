#pragma once

#include <absl/container/inlined_vector.h>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "attachment/arena.h"
#include "attachment/attachments.h"
#include "attachment/copier.h"
#include "attachment/records.h"
#include "attachment/ring.h"
#include "attachment/source_page.h"

namespace hollowmere::attachment {

// One of a user's processes, and the frames that it holds. What it must not ask for throws InputError.
class Process {
 public:
  // A turn or a result. Its buffers are not reused until the process has answered.
  struct Loan {
    hm_agent_record record;
    absl::InlinedVector<Buffer, 2> inputs;
    Buffer output;
    Buffer kept;  // the room for a stage's next state
    std::uint64_t tag = 0;
    std::uint8_t slot = 0;  // in the ring
    HostTime began;
    Duration grace{};                // as in Turn
    bool is_over = false;            // the caller has been told how it ended
    bool is_stuck = false;           // it is timers::kFailingAfter overdue
    Duration excused{};              // the agent's own stalls since it began
    bool awaits_word = false;        // a sink has taken it, and only the sink knows whether that was in time
    std::optional<HostTime> missed;  // when the caller was told that a sink has missed it

    [[nodiscard]] HostTime finish_by() const { return host_time(record.finish_by_us); }
  };

  // What it is offered a ring with.
  struct Offer {
    std::uint64_t board = 0;
    std::int64_t agent = 0;
  };

  // Sends it the memory. `inputs` is shared by the processes of one program.
  Process(int socket, const Attach& greeting, Offer offer, std::shared_ptr<Arena> inputs, Copier& copier);

  // The one in its own memory. Null if it was offered no ring.
  [[nodiscard]] std::shared_ptr<Board> new_board(uid_t user) const;
  // Without a seat, its records take the socket.
  void on_ready(std::optional<Ring::Seat> seat);
  [[nodiscard]] bool has_mapped() const { return has_mapped_; }
  [[nodiscard]] bool is_idle() const { return has_mapped_ && loans_.empty(); }

  void fetch_pages(std::size_t output_bytes);

  // Null unless it is a source.
  [[nodiscard]] SourcePage* source_page() { return source_page_ ? &*source_page_ : nullptr; }

  // Frames that wait stay within so much of either memory. The rest is for those that the process works on.
  [[nodiscard]] std::size_t room_to_keep() const { return reach_ / 2; }

  // What the next loan needs, or the next answer. The misses then overlap.
  void prefetch_for_loan() const;
  void prefetch_answer() const;
  // Puts a result where the process can see it, to be lent next. Nothing if there is no room.
  std::optional<Loan> prepare(const hm_agent_record& record, const Result& result);
  // Adds that text to a result. Without room for it, the result goes without.
  void name_hop(Loan& loan, const std::string& hop);
  // The same for a turn, with its params and its state.
  std::optional<Loan> prepare(const Turn& turn);
  // False if the process has gone. While a frame is being copied for it, the loan is held back with those before it.
  bool lend(Loan&& loan);
  // Sends those, if the copies are made. False if the process has gone.
  bool send_held();
  [[nodiscard]] bool is_held(const Loan& loan) const { return &loan >= loans_.data() + loans_.size() - held_; }
  // The first that is in its ring.
  [[nodiscard]] std::optional<Answer> next_answer() const;
  Loan take_back(std::uint64_t number);
  // The start of its output, which may be kept for long.
  [[nodiscard]] Buffer output_of(const Loan& loan, std::size_t length) const;
  [[nodiscard]] std::span<Loan> loans() { return loans_; }
  [[nodiscard]] std::span<const Loan> loans() const { return loans_; }
  // How many of the last loans are still in its ring or its socket, or held back.
  [[nodiscard]] std::size_t unread() const { return (ring_ ? ring_->unread() : unread_records(socket_)) + held_; }
  // The same for one that has gone, as far as that is known.
  [[nodiscard]] std::size_t left_unread() const { return ring_ ? unread() : held_ + (left_some_unread ? 1 : 0); }
  // Whether it sees for itself that a result is late. Programs have done so since they have taken details.
  [[nodiscard]] bool minds_deadlines() const { return takes_details_; }

  Duration clock_lead{};  // is added to the times of each record as it is sent
  bool hangs = false;
  bool watches_path = false;      // it is a sink that has sent a Watch
  bool left_some_unread = false;  // it has gone, and never saw at least the last loan that was sent
  bool was_killed = false;        // it has gone, as ExitWatch::was_killed says
  std::uint64_t failures = 0;     // since its last good answer

 private:
  std::optional<std::size_t> share(const Buffer& bytes, Loan& loan);
  std::optional<std::size_t> share(std::span<const Origin> origins, const Buffer& input, std::size_t input_offset,
                                   Loan& loan);
  std::optional<Loan> prepare(const hm_agent_record& record, const Buffer& input, std::span<const Origin> origins,
                              std::optional<Buffer> output);

  int socket_;
  bool takes_details_;
  std::size_t reach_;
  bool has_mapped_ = false;
  std::shared_ptr<Arena> inputs_;
  std::shared_ptr<Arena> outputs_;
  Buffer post_;  // an hm_post, at the start of the output memory
  std::optional<Ring> ring_;
  std::optional<SourcePage> source_page_;
  std::vector<Origin> last_origins_;  // of a result, which `last_table_` holds
  Buffer last_table_;
  Copier& copier_;
  std::shared_ptr<Copier::Account> copies_;
  std::uint64_t sent_ = 0;
  std::size_t held_ = 0;  // of the last loans
  std::vector<Loan> loans_;
};

}  // namespace hollowmere::attachment
