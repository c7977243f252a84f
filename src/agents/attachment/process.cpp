#include "attachment/process.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/error.h"

namespace hollowmere::attachment {
namespace {

constexpr std::size_t kPostBytes = std::bit_ceil(sizeof(hm_post));

}  // namespace

Process::Process(int socket, const Attach& greeting, Offer offer, std::shared_ptr<Arena> inputs, Copier& copier)
    : socket_(socket),
      takes_details_(greeting.takes_details),
      reach_(greeting.reach),
      inputs_(std::move(inputs)),
      outputs_(Arena::make(reach_)),
      copier_(copier),
      copies_(std::make_shared<Copier::Account>(socket)) {
  if (!outputs_) throw InputError("the agent has no memory or open files left");
  const std::array files{inputs_->descriptor(), outputs_->descriptor()};
  if (takes_details_) post_ = outputs_->allocate(kPostBytes, reach_).value_or(Buffer());
  const Buffer page =
      greeting.program.role == Role::source ? source_page_.emplace(socket, outputs_, reach_).memory() : Buffer();
  hm_agent_record welcome = record_of(HM_ATTACHED);
  welcome.number = takes_details_ ? offer.board : 0;
  welcome.instance = offer.agent;
  welcome.output_offset = outputs_->offset_of(page, reach_).value_or(0);
  welcome.output_capacity = page.size();
  if (!send_record(socket, welcome, false, files)) throw InputError("the agent cannot pass on its memory");
}

std::shared_ptr<Board> Process::new_board(uid_t user) const {
  return post_.size() > 0 ? std::make_shared<Board>(outputs_, post_, user) : nullptr;
}

void Process::on_ready(std::optional<Ring::Seat> seat) {
  if (!outputs_->is_sealed()) throw InputError("it has not sealed its memory");
  if (seat && post_.size() == 0) throw InputError("it was offered no ring");
  if (seat) ring_.emplace(std::move(post_), std::move(*seat));
  post_ = {};
  has_mapped_ = true;
}

void Process::fetch_pages(std::size_t output_bytes) {
  // Until it has sealed its memory, it could take the pages away again.
  if (has_mapped_) outputs_->fetch_pages(std::min(output_bytes + kPostBytes, room_to_keep()));
}

void Process::prefetch_for_loan() const {
  prefetch(this);
  prefetch_shared(inputs_.get());
  prefetch_shared(outputs_.get());
  prefetch(copies_.get());
  prefetch(last_origins_.data(), last_origins_.size());
  if (loans_.size() < loans_.capacity()) prefetch<Access::write>(loans_.data() + loans_.size());
  if (ring_) ring_->prefetch_record();
}

void Process::prefetch_answer() const {
  if (ring_ && !loans_.empty()) ring_->prefetch_answer(loans_.front().slot);
}

// Returns where the process finds them.
std::optional<std::size_t> Process::share(const Buffer& bytes, Loan& loan) {
  if (bytes.size() == 0) return 0;
  std::optional<Buffer> shared =
      inputs_->offset_of(bytes, reach_) ? bytes : copier_.take_copy(bytes, *inputs_, reach_, copies_);
  if (!shared) {
    shared = inputs_->allocate(bytes.size(), reach_);
    if (!shared) return std::nullopt;
    copier_.copy(bytes, *shared, loan.finish_by(), copies_);
  }
  return inputs_->offset_of(loan.inputs.emplace_back(std::move(*shared)), reach_);
}

std::optional<Process::Loan> Process::prepare(const hm_agent_record& record, const Buffer& input,
                                              std::span<const Origin> origins, std::optional<Buffer> output) {
  std::optional<Loan> loan(std::in_place, record);
  const std::optional<std::size_t> input_offset = share(input, *loan);
  const std::optional<std::size_t> table_offset =
      input_offset ? share(takes_details_ ? origins : origins.first(0), input, *input_offset, *loan) : std::nullopt;
  if (!output || !table_offset) {
    loan.reset();
    return loan;
  }
  loan->record.input_offset = *input_offset;
  loan->record.input_length = input.size();
  loan->record.output_offset = outputs_->offset_of(*output, reach_).value_or(0);
  loan->record.output_capacity = output->size();
  loan->record.origins_offset = *table_offset;
  loan->record.origin_count = origins.size();
  loan->output = std::move(*output);
  return loan;
}

// The origins of a sink's results are nearly always the same, so their table is kept for the next.
std::optional<std::size_t> Process::share(std::span<const Origin> origins, const Buffer& input,
                                          std::size_t input_offset, Loan& loan) {
  if (origins.empty()) return 0;
  const auto is_same = [](const Origin& one, const Origin& last) {
    return one.input.size() == 0 &&
           std::tie(one.name, one.node, one.stage, one.cause) == std::tie(last.name, last.node, last.stage, last.cause);
  };
  if (std::ranges::equal(origins, last_origins_, is_same))
    return inputs_->offset_of(loan.inputs.emplace_back(last_table_), reach_);
  std::optional<Buffer> table = inputs_->allocate(origins.size() * sizeof(hm_origin_record), reach_);
  if (!table) return std::nullopt;
  for (std::byte* next = table->data(); const Origin& origin : origins) {
    const std::optional<std::size_t> offset =
        origin.input.data() == input.data() ? input_offset : share(origin.input, loan);
    if (!offset) return std::nullopt;
    const hm_origin_record entry = record_of(origin, *offset);
    std::memcpy(std::exchange(next, next + sizeof entry), &entry, sizeof entry);
  }
  if (loan.record.kind == HM_RESULT) {
    last_origins_.assign(origins.begin(), origins.end());
    last_table_ = *table;
  }
  return inputs_->offset_of(loan.inputs.emplace_back(std::move(*table)), reach_);
}

std::optional<Process::Loan> Process::prepare(const hm_agent_record& record, const Result& result) {
  return prepare(
      record, result.payload, result.origins,
      ring_ ? ring_->result_output(ring_->next_slot()) : outputs_->allocate(sizeof(hm_result_output), reach_));
}

void Process::name_hop(Loan& loan, const std::string& hop) {
  const std::optional<Buffer> text = inputs_->allocate(hop.size() + 1, reach_);
  if (!text) return;
  std::memcpy(text->data(), hop.c_str(), hop.size() + 1);
  loan.record.hop_offset = inputs_->offset_of(loan.inputs.emplace_back(*text), reach_).value_or(0);
  loan.record.hop_length = hop.size();
}

std::optional<Process::Loan> Process::prepare(const Turn& turn) {
  hm_agent_record record = record_of(HM_TURN, turn.instance, turn.finish_by);
  record.stage = turn.stage;
  record.pace_kbps = turn.pace_kbps;
  record.missed = turn.missed;
  set_tag(record, turn.part_tag);
  record.taken_us = turn.taken ? micros(*turn.taken) : 0;
  record.state_since = turn.state_since ? micros(*turn.state_since) : 0;
  std::optional<Loan> loan = prepare(record, turn.input, turn.origins, outputs_->allocate(turn.output_bytes, reach_));
  if (!loan) return std::nullopt;
  const std::optional<std::size_t> params_offset = share(turn.params, *loan);
  const std::optional<std::size_t> state_offset = share(turn.state, *loan);
  const std::optional<Buffer> kept = turn.state_bytes > 0 ? outputs_->allocate(turn.state_bytes, reach_) : Buffer();
  if (!params_offset || !state_offset || !kept) return std::nullopt;
  loan->kept = *kept;
  loan->record.params_offset = *params_offset;
  loan->record.params_length = turn.params.size() > 0 ? turn.params.size() - 1 : 0;
  loan->record.state_offset = *state_offset;
  loan->record.state_length = turn.state.size();
  loan->record.keep_offset = outputs_->offset_of(*kept, reach_).value_or(0);
  loan->record.keep_capacity = kept->size();
  return loan;
}

bool Process::lend(Loan&& loan) {
  loan.record.number = ++sent_;
  if (ring_) loan.slot = ring_->take_slot();
  loans_.push_back(std::move(loan));
  ++held_;
  if (send_held()) return true;
  loans_.pop_back();
  --held_;
  return false;
}

// The turns of a batch must reach the process in a row, so none goes before all of their inputs are there.
bool Process::send_held() {
  if (copies_->parts_left > 0) return true;
  for (; held_ > 0; --held_) {
    const Loan& loan = loans_[loans_.size() - held_];
    hm_agent_record record = loan.record;
    record.release_us += micros(clock_lead);
    record.finish_by_us += micros(clock_lead);
    if (record.taken_us != 0) record.taken_us += micros(clock_lead);
    if (ring_) {
      ring_->send(loan.slot, record);
    } else if (!send_record(socket_, record, takes_details_)) {
      return false;
    }
  }
  return true;
}

std::optional<Answer> Process::next_answer() const {
  for (const Loan& loan : loans().first(ring_ ? loans_.size() - held_ : 0)) {
    if (std::optional<Answer> answer = ring_->answer_to(loan.slot, loan.record.number)) return answer;
  }
  return std::nullopt;
}

Process::Loan Process::take_back(std::uint64_t number) {
  const auto found = std::ranges::find(loans_, number, [](const Loan& loan) { return loan.record.number; });
  if (found == loans_.end() || is_held(*found)) throw InputError("it answered a turn that it did not have");
  Loan loan = std::move(*found);
  loans_.erase(found);
  if (ring_) ring_->free_slot(loan.slot);
  hangs = false;
  return loan;
}

Buffer Process::output_of(const Loan& loan, std::size_t length) const {
  Buffer made = loan.output.first(length);
  if (outputs_->offset_of(loan.output, room_to_keep())) return made;
  Buffer copy(length);
  copy.fill(0, made.bytes());
  return copy;
}

}  // namespace hollowmere::attachment
