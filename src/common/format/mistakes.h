#pragma once

// Lets a reader go on after an error, so that the user hears of all of a file's mistakes at once.

#include <cstdint>
#include <initializer_list>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "format/fields.h"

namespace hollowmere::format {

class Mistakes {
 public:
  // Runs `read`, and says whether it went well. An InputError is noted, but TooLarge ends the reading at once.
  template <class Read>
  bool attempt(Read read) {
    try {
      read();
      return true;
    } catch (const TooLarge&) {
      throw;
    } catch (const InputError& error) {
      add(error);
      return false;
    }
  }

  // An object's members. Those that are not among `known` are noted.
  Fields fields_of(const Field& object, std::initializer_list<std::string_view> known);

  [[nodiscard]] bool empty() const { return lines_.empty(); }
  // Throws when there are too many to be of use.
  void add(const InputError& error);
  // Throws one InputError with a line for each mistake, and the field of the first; or nothing.
  void raise() const {
    if (!lines_.empty()) throw error();
  }
  // The same, and each line ends with whose mistake it is, such as (node "sw-1").
  void raise_for(std::string_view kind, std::string_view id);

 private:
  [[nodiscard]] InputError error() const;

  std::vector<std::string> lines_;
  std::string field_;
};

// Finds the name that a misspelt one was meant to be.
class Nearest {
 public:
  explicit Nearest(std::string_view wanted);

  // The name must outlive this.
  void consider(std::string_view name);
  // Empty if none is near.
  [[nodiscard]] std::string_view name() const { return best_; }
  // For the end of a message: such as `; the nearest is "sw-1"`, or nothing.
  [[nodiscard]] std::string hint() const;

 private:
  std::string_view wanted_;
  std::string_view best_;
  std::size_t most_edits_;
};

// Such as "the nearest valid periods are 2500 and 4000". Either may be 0, for none.
std::string nearest_valid(std::string_view noun, std::int64_t below, std::int64_t above);

}  // namespace hollowmere::format
