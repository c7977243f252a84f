#pragma once

#include <cstddef>
#include <deque>
#include <utility>

namespace frozen {

// A sequence whose positions stay the same when items leave at the front.
template <class T>
class Queue {
 public:
  [[nodiscard]] std::size_t size() const { return items_.size(); }
  [[nodiscard]] std::size_t begin_position() const { return begin_; }
  [[nodiscard]] std::size_t end_position() const { return begin_ + size(); }

  const T& operator[](std::size_t position) const { return items_[position - begin_]; }
  T& edit(std::size_t position) { return items_[position - begin_]; }

  void push_back(T item) { items_.push_back(std::move(item)); }

  void pop_front() {
    items_.pop_front();
    ++begin_;
  }

  void grow(std::size_t end) {
    while (end_position() < end) push_back({});
  }

  template <class Visit>
  void for_each(Visit visit) const {
    for (const T& item : items_) visit(item);
  }

 private:
  std::deque<T> items_;
  std::size_t begin_ = 0;
};

}  // namespace frozen
