#include "controller/reads.h"

namespace hollowmere::controller {

void Reads::work() {
  if (waiting_.empty() || covered_ == first_ + waiting_.size()) return;
  covered_ = first_ + waiting_.size();
  log_.barrier([this, end = covered_] {
    std::vector<Read> ready;
    for (; first_ < end; ++first_, waiting_.pop_front()) ready.push_back(std::move(waiting_.front()));
    on_ready_(std::move(ready));
  });
}

void Reads::expire(const std::function<bool(const Read&)>& refuse) {
  for (; !waiting_.empty() && refuse(waiting_.front()); ++first_) waiting_.pop_front();
}

}  // namespace hollowmere::controller
