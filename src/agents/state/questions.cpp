#include "state/questions.h"

#include <absl/container/flat_hash_set.h>
#include <algorithm>

#include "model/timers.h"

namespace hollowmere::carrier {
namespace {

// The answers to all open questions together take 21 ms of a link of 100 Mbit/s.
constexpr std::size_t kMostOpenBytes = 256 << 10;
// To ask again sooner than a slow link can answer would only add to its load. This is 4 Mbit/s.
constexpr Micros kSlowestByte = 2;

bool is_answer_to(const protocol::Testimony& answer, const protocol::Testimony& question) {
  return answer.chain == question.chain && answer.sink == question.sink && answer.witness == question.witness &&
         answer.asked_us == question.asked_us;
}

}  // namespace

std::shared_ptr<const Questions::Question> Questions::add(protocol::Testimony message, std::size_t answer_bytes,
                                                          Micros now) {
  auto question = std::make_shared<Question>(Question{std::move(message), answer_bytes, now});
  unanswered_.push_back(question);
  next_poll_ = now;
  return question;
}

void Questions::hear(const protocol::Testimony& answer, Micros now) {
  std::erase_if(unanswered_, [&](const std::weak_ptr<Question>& entry) {
    const std::shared_ptr<Question> question = entry.lock();
    if (!question || !is_answer_to(answer, question->message)) return false;
    question->answer = answer;
    silent_since_.erase(answer.witness);
    next_poll_ = now;
    return true;
  });
}

void Questions::set_served(bool is_served, Micros now) {
  if (std::exchange(is_served_, is_served) == is_served) return;
  silent_since_.clear();
  for (const std::weak_ptr<Question>& entry : unanswered_) {
    if (const std::shared_ptr<Question> question = entry.lock()) question->open_until = -kNever;
    next_poll_ = now;
  }
}

bool Questions::is_in_vain(const Question& question, Micros now) const {
  const auto silent = silent_since_.find(question.message.witness);
  return silent != silent_since_.end() && now >= std::max(silent->second, question.added) + micros(timers::kPromise);
}

void Questions::poll(Micros now, std::vector<protocol::Testimony>& due) {
  if (now < next_poll_) return;
  next_poll_ = kNever;
  std::erase_if(unanswered_, [](const std::weak_ptr<Question>& entry) { return entry.expired(); });
  if (!is_served_) return;
  std::size_t open_bytes = 0;
  absl::flat_hash_set<NodeIndex> asked;
  const auto count_as_open = [&](const Question& question) {
    open_bytes += question.answer_bytes;
    asked.insert(question.message.witness);
    silent_since_.try_emplace(question.message.witness, now);
    next_poll_ = std::min(next_poll_, question.open_until);
  };
  std::vector<std::shared_ptr<Question>> waiting;
  for (const std::weak_ptr<Question>& entry : unanswered_) {
    std::shared_ptr<Question> question = entry.lock();
    question->open_until > now ? count_as_open(*question) : waiting.push_back(std::move(question));
  }
  // They take turns, since a controller may pass one of them on no more.
  std::ranges::stable_sort(waiting, {}, &Question::open_until);
  for (const std::shared_ptr<Question>& question : waiting) {
    // Each witness may have one question. One that has fallen silent gets no more, and so holds up no other.
    const NodeIndex witness = question->message.witness;
    if (asked.contains(witness) && (open_bytes + question->answer_bytes > kMostOpenBytes ||
                                    now >= silent_since_.at(witness) + protocol::kAskWitnessEvery))
      continue;
    const auto bytes = static_cast<Micros>(std::min(open_bytes + question->answer_bytes, kMostOpenBytes));
    question->open_until = now + protocol::kAskWitnessEvery + bytes * kSlowestByte;
    count_as_open(*question);
    due.push_back(question->message);
  }
}

}  // namespace hollowmere::carrier
