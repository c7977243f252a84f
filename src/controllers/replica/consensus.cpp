#include "replica/consensus.h"

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstdio>
#include <span>
#include <vector>

#include "base/check.h"

// raft.h checks its own layout in a way that only C accepts.
#pragma push_macro("__cpp_static_assert")
#undef __cpp_static_assert
#define _Static_assert(...) static_assert(true)  // NOLINT(bugprone-reserved-identifier)
extern "C" {
#include <raft.h>
}
#undef _Static_assert
#pragma pop_macro("__cpp_static_assert")

static_assert(RAFT_VERSION_NUMBER == 2201, "who frees what changes after libraft 0.22.1");

namespace hollowmere::replica {
namespace {

constexpr std::array kAddresses = {"0", "1", "2", "3", "4"};  // libraft wants them distinct, and never uses them
constexpr unsigned kTimeout = 1000;
constexpr unsigned char kMessageVersion = 2;  // the first with pre-votes

raft_id id_of(Member member) { return member + 1; }

raft_message message_from(Member member, raft_message_type type) {
  raft_message message{};
  message.type = type;
  message.server_id = id_of(member);
  message.server_address = kAddresses.at(member);
  return message;
}

raft_entry entry_of(Term term) { return {.term = term, .type = RAFT_COMMAND}; }

}  // namespace

struct Consensus::Raft {
  raft state{};
  raft_update update{};
  raft_time now = 0;
  Index matched = 0;
  std::vector<raft_entry> entries;

  Raft() = default;
  Raft(const Raft&) = delete;
  Raft& operator=(const Raft&) = delete;
  ~Raft() { raft_close(&state, nullptr); }

  [[nodiscard]] std::span<const raft_message> sent() const { return {update.messages.batch, update.messages.n}; }

  [[nodiscard]] int try_step(raft_event event) {
    const Term before = state.current_term;
    event.time = now;
    const int error = raft_step(&state, &event, &update);
    if (state.current_term != before) matched = 0;
    if (error != 0) return error;
    for (const raft_message& message : sent()) {
      if (message.type == RAFT_APPEND_ENTRIES_RESULT && message.append_entries_result.rejected == 0) {
        matched = std::max<Index>(matched, message.append_entries_result.last_log_index);
      }
    }
    return 0;
  }

  void step(const raft_event& event) { CHECK(try_step(event) == 0); }
  void receive(raft_message& message) { step({.type = RAFT_RECEIVE, .receive = {&message}}); }

  void expire_timer() {
    now += 2 * kTimeout + 1;
    step({.type = RAFT_TIMEOUT});
  }

  void submit() {
    raft_entry entry = entry_of(state.current_term);
    entry.batch = this;  // libraft asserts that there is one, and never looks into it
    step({.type = RAFT_SUBMIT, .submit = {&entry, 1}});
  }

  // libraft opens a term with an entry only if earlier ones are uncommitted.
  void open_term() {
    if ((update.flags & (RAFT_UPDATE_ENTRIES)) != 0) {
      raft_free(update.entries.batch->batch);
    } else {
      submit();
    }
  }

  [[nodiscard]] std::optional<VoteRequest> request() const {
    if (sent().empty() || sent().front().type != RAFT_REQUEST_VOTE) return std::nullopt;
    const raft_request_vote& request = sent().front().request_vote;
    return VoteRequest{request.pre_vote, request.term, request.last_log_index, request.last_log_term};
  }
};

Consensus::Consensus(Member self, std::uint32_t members, const HardState& hard_state, const Log& log)
    : raft_(std::make_unique<Raft>()) {
  CHECK(raft_init(&raft_->state, nullptr, nullptr, id_of(self), kAddresses.at(self)) == 0);
  raft_->state.tracer = nullptr;  // the default one formats every trace line, even when it prints none
  raft_seed(&raft_->state, 1);
  raft_set_pre_vote(&raft_->state, true);
  raft_set_election_timeout(&raft_->state, kTimeout);

  raft_snapshot_metadata snapshot{.index = log.base(), .term = log.term_at(log.base()), .configuration_index = 1};
  for (Member member = 0; member < members; ++member) {
    CHECK(raft_configuration_add(&snapshot.configuration, id_of(member), kAddresses.at(member), RAFT_VOTER) == 0);
  }
  std::vector<raft_entry> entries;
  for (Index index = log.base() + 1; index <= log.last(); ++index) entries.push_back(entry_of(log.term_at(index)));
  // libraft lets a lone member lead without an election, and so without a new term.
  const Term term = hard_state.term + (members == 1 ? 1 : 0);
  raft_->step({.type = RAFT_START,
               .start = {term, hard_state.vote ? id_of(*hard_state.vote) : 0, &snapshot, log.base() + 1, entries.data(),
                         static_cast<unsigned>(entries.size())}});
  if (leads()) raft_->open_term();
}

Consensus::~Consensus() = default;
Consensus::Consensus(Consensus&&) noexcept = default;
Consensus& Consensus::operator=(Consensus&&) noexcept = default;

Term Consensus::term() const { return raft_current_term(&raft_->state); }
bool Consensus::leads() const { return raft_state(&raft_->state) == RAFT_LEADER; }
bool Consensus::campaigns() const { return raft_state(&raft_->state) == RAFT_CANDIDATE; }
Index Consensus::commit() const { return raft_commit_index(&raft_->state); }
Index Consensus::stored() const { return raft_->state.last_stored; }
Index Consensus::matched() const { return raft_->matched; }

std::optional<Member> Consensus::vote() const {
  const raft_id id = raft_voted_for(&raft_->state);
  return id == 0 ? std::nullopt : std::optional<Member>(id - 1);
}

// No event only carries a term, so this is a request that must be refused: it comes from an empty log. A member whose
// own log is empty grants even that, and takes it back, since nobody is told.
void Consensus::observe(Member from, Term term) {
  CHECK(term > this->term());
  if (grants(from, {.term = term})) raft_->state.voted_for = 0;
}

std::optional<VoteRequest> Consensus::campaign() {
  CHECK(!leads());
  // Left alone, a candidate that lost would raise the term at each timeout, and depose a leader when it is heard again.
  if (campaigns()) raft_->state.candidate_state.in_pre_vote = true;
  raft_->expire_timer();
  return raft_->request();
}

bool Consensus::grants(Member candidate, const VoteRequest& request) {
  raft_message message = message_from(candidate, RAFT_REQUEST_VOTE);
  message.request_vote = {.version = kMessageVersion,
                          .term = request.term,
                          .candidate_id = id_of(candidate),
                          .last_log_index = request.last_index,
                          .last_log_term = request.last_term,
                          .disrupt_leader = true,  // the caller has judged whether the leader is alive
                          .pre_vote = request.pre_vote};
  raft_->receive(message);
  return raft_->sent().back().request_vote_result.vote_granted;
}

std::optional<VoteRequest> Consensus::count(Member voter, const VoteRequest& granted) {
  CHECK(campaigns());  // in any other state libraft reads the wrong member of a union
  raft_message message = message_from(voter, RAFT_REQUEST_VOTE_RESULT);
  message.request_vote_result = {
      .version = kMessageVersion, .term = granted.term, .vote_granted = true, .pre_vote = granted.pre_vote};
  raft_->receive(message);
  if (!leads()) return raft_->request();
  raft_->open_term();
  return std::nullopt;
}

// The first timeout may still find recent contacts. The second finds none.
void Consensus::step_down() {
  raft_->expire_timer();
  if (leads()) raft_->expire_timer();
  CHECK(!leads());
}

Consensus::Fit Consensus::append(Member leader, const Append& append) {
  raft_->entries.clear();
  for (const Entry& entry : append.entries) raft_->entries.push_back(entry_of(entry.term));
  // libraft frees the entries' batch, unless it hands them back to be stored.
  if (!raft_->entries.empty()) raft_->entries.front().batch = raft_malloc(1);
  raft_message message = message_from(leader, RAFT_APPEND_ENTRIES);
  message.append_entries = {.term = term(),
                            .prev_log_index = append.previous_index,
                            .prev_log_term = append.previous_term,
                            // Without this bound a late message moves libraft's commit index backwards.
                            .leader_commit = std::min(append.commit, append.previous_index + append.entries.size()),
                            .entries = raft_->entries.data(),
                            .n_entries = static_cast<unsigned>(raft_->entries.size())};
  const int error = raft_->try_step({.type = RAFT_RECEIVE, .receive = {&message}});
  if (error == RAFT_SHUTDOWN) return {.result = Fit::contradicts_commit};
  CHECK(error == 0);
  if ((raft_->update.flags & (RAFT_UPDATE_ENTRIES)) != 0) {
    raft_free(raft_->entries.front().batch);
    return {.first_new = raft_->update.entries.index};
  }
  return {.result = raft_->sent().back().append_entries_result.rejected == 0 ? Fit::fits : Fit::misfit};
}

void Consensus::submit() { raft_->submit(); }

void Consensus::confirmed(Member follower, Index index) {
  raft_message message = message_from(follower, RAFT_APPEND_ENTRIES_RESULT);
  message.append_entries_result = {.term = term(), .last_log_index = index};
  raft_->receive(message);
}

void Consensus::persisted(Index index) {
  if (index > stored()) raft_->step({.type = RAFT_PERSISTED_ENTRIES, .persisted_entries = {index}});
}

void Consensus::compacted(Index index, Term term) {
  raft_->step({.type = RAFT_SNAPSHOT, .snapshot = {{.index = index, .term = term, .configuration_index = 1}, 0}});
}

}  // namespace hollowmere::replica
