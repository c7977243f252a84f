#include "delivery/inquiries.h"

#include <utility>

namespace hollowmere::delivery {

void Inquiries::open(std::uint64_t query, std::span<const std::string> asked, Micros now, Done done) {
  open_.emplace(query, Inquiry{{asked.begin(), asked.end()}, now + kPatience, std::move(done)});
}

void Inquiries::on_answer(const std::string& address, protocol::Misses misses) {
  const auto found = open_.find(misses.query);
  if (found != open_.end() && found->second.awaited.erase(address) > 0)
    found->second.testimony.answers.emplace(address, std::move(misses));
}

void Inquiries::poll(Micros now) {
  for (auto next = open_.begin(); next != open_.end();) {
    Inquiry& inquiry = next->second;
    if (!inquiry.awaited.empty() && now < inquiry.until) {
      ++next;
      continue;
    }
    inquiry.done(std::make_shared<const Testimony>(std::move(inquiry.testimony)));
    next = open_.erase(next);
  }
}

}  // namespace hollowmere::delivery
