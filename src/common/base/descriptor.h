#pragma once

#include <fcntl.h>
#include <unistd.h>
#include <filesystem>
#include <string>
#include <utility>

namespace hollowmere {

// Owns an open file or socket, or nothing if the number is negative.
class Descriptor {
 public:
  explicit Descriptor(int number = -1) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor() {
    if (number_ >= 0) close(number_);
  }

  [[nodiscard]] int get() const { return number_; }
  explicit operator bool() const { return number_ >= 0; }

 private:
  int number_;
};

// A socket's address holds only about 100 bytes, so the file is named through an open descriptor of its folder.
class ShortPath {
 public:
  explicit ShortPath(const std::filesystem::path& path)
      : folder_(open(std::filesystem::absolute(path).parent_path().c_str(), O_PATH | O_CLOEXEC)),
        text_("/proc/self/fd/" + std::to_string(folder_.get()) + "/" + path.filename().string()) {}

  [[nodiscard]] const std::string& text() const { return text_; }

 private:
  Descriptor folder_;
  std::string text_;
};

}  // namespace hollowmere
