#pragma once

// From bytes to a tree of values, within the limits of limits.h. Everything here throws InputError or TooLarge.

#include <absl/functional/function_ref.h>

#include <boost/json/value.hpp>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/error.h"
#include "format/limits.h"

namespace hollowmere::format {

// A key that appears twice in one object is an error. `first_line` is the number that errors give the first line.
boost::json::value parse_json(std::string_view text, boost::json::storage_ptr storage = {}, std::size_t first_line = 1);
// A controller's reply, which may have any number of values. Null if it is not JSON.
boost::json::value parse_reply(std::string_view text);

// Hands the items of the list that the root object has under `key` to `take`, one by one, and returns the rest with
// that list empty. So a long list never is in memory as a whole.
using TakeItem = absl::FunctionRef<void(const boost::json::value&)>;
boost::json::value parse_json_items(std::string_view text, std::string_view key, TakeItem take);
// Several documents give a list.
boost::json::value parse_yaml(std::string_view text, boost::json::storage_ptr storage = {});
// JSON or YAML, going by the file's name, or else by how the text starts.
boost::json::value parse_document(std::string_view text, std::string_view path, boost::json::storage_ptr storage = {});
bool has_yaml_name(std::string_view path);

// A file, or standard input for "-". Errors do not name the file: see `naming`.
std::string read_bytes(const std::string& path, std::size_t most_bytes = SIZE_MAX);
// The same, as UTF-8 without a byte order mark.
std::string read_text(const std::string& path, std::size_t most_bytes = kMaxFileBytes);
// A file, or standard input for "-": JSON, or YAML. Errors name the file.
boost::json::value load_document(const std::string& path);
// Replaces the file whole or not at all, and makes its folder if need be. Errors name the file.
void save_text(const std::string& path, std::string_view text);

// Throws the same kind of error again, with `place: ` before its message.
[[noreturn]] void rethrow_at(std::string_view place, const InputError& error);

// Runs `read`, and puts the file's name before the message of any InputError.
template <class Read>
auto naming(const std::string& path, Read read) {
  try {
    return read();
  } catch (const InputError& error) {
    rethrow_at(path == "-" ? "standard input" : path, error);
  }
}

}  // namespace hollowmere::format
