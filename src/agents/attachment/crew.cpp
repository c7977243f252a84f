#include "attachment/crew.h"

#include <algorithm>

#include "base/error.h"

namespace hollowmere::attachment {

void Crew::join(int socket, const Attach& greeting, Process::Offer offer, Copier& copier) {
  if (!inputs_) {
    inputs_ = Arena::make(greeting.reach);
    if (!inputs_) throw InputError("the agent has no memory or open files left");
    if (!inputs_->seal()) throw InputError("the agent cannot seal memory, which takes Linux 5.1 or later");
  }
  processes_.try_emplace(socket, socket, greeting, offer, inputs_, copier);
}

void Crew::on_ready(int socket, Duration clock_lead, std::optional<Ring::Seat> seat, HostTime now) {
  processes_.at(socket).on_ready(std::move(seat));
  processes_.at(socket).clock_lead = clock_lead;
  hand_out(now);
}

Answer Crew::by_own_clock(int socket, Answer answer) const {
  // The process may have sent any number.
  if (answer.taken)
    answer.taken =
        host_time(std::clamp(micros(*answer.taken), -kNever / 2, kNever / 2)) - processes_.at(socket).clock_lead;
  return answer;
}

std::size_t Crew::ready() const {
  return std::ranges::count_if(processes_,
                               [](const auto& one) { return one.second.has_mapped() && !one.second.hangs; });
}

bool Crew::hangs() const {
  return ready() == 0 && std::ranges::any_of(processes_, [](const auto& one) { return one.second.hangs; });
}

void Crew::fetch_pages(const Room& room) {
  inputs_->fetch_pages(std::min(room.input_bytes, waiting_room().limit));
  for (auto& [socket, process] : processes_) process.fetch_pages(room.output_bytes);
}

Crew::WaitingRoom Crew::waiting_room() const {
  std::size_t limit = inputs_->size();
  for (const auto& [socket, process] : processes_) limit = std::min(limit, process.room_to_keep());
  return {inputs_, limit};
}

}  // namespace hollowmere::attachment
