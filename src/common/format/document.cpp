#include "format/document.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <unistd.h>

#include <boost/json/monotonic_resource.hpp>
#include <boost/locale/encoding_utf.hpp>
#include <cerrno>
#include <cstdio>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <memory>

#include "base/files.h"

namespace hollowmere::format {
namespace {

namespace fs = std::filesystem;

[[noreturn]] void fail_too_large(std::size_t most_bytes) {
  throw TooLarge(fmt::format("is larger than the limit of {} MiB", most_bytes >> 20));
}

std::string read_all(std::FILE* file, std::size_t expected, std::size_t most_bytes) {
  std::string text;
  text.reserve(expected);
  char block[1 << 16];
  while (std::feof(file) == 0) {
    const std::size_t size = std::fread(block, 1, sizeof block, file);
    if (std::ferror(file) != 0) throw InputError(fmt::format("cannot be read: {}", std::strerror(errno)));
    if (text.size() + size > most_bytes) fail_too_large(most_bytes);
    text.append(block, size);
  }
  return text;
}

std::string read_file(const std::string& path, std::size_t most_bytes) {
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(std::fopen(path.c_str(), "rbe"), std::fclose);
  if (!file) throw InputError(fmt::format("cannot be read: {}", std::strerror(errno)));
  std::error_code has_no_size;  // a pipe
  const std::uintmax_t size = fs::file_size(path, has_no_size);
  if (!has_no_size && size > most_bytes) fail_too_large(most_bytes);
  return read_all(file.get(), has_no_size ? 0 : size, most_bytes);
}

// What Windows PowerShell's `>` and spreadsheets' "Unicode text" write.
std::string from_utf16(std::string_view bytes, bool big_endian) {
  if (bytes.size() % 2 != 0) throw InputError("starts as UTF-16, but ends in half a character");
  std::u16string units(bytes.size() / 2, 0);
  for (std::size_t i = 0; i < units.size(); ++i) {
    const auto high = static_cast<unsigned char>(bytes[2 * i + (big_endian ? 0 : 1)]);
    const auto low = static_cast<unsigned char>(bytes[2 * i + (big_endian ? 1 : 0)]);
    units[i] = static_cast<char16_t>(high << 8 | low);
  }
  try {
    return boost::locale::conv::utf_to_utf<char>(units, boost::locale::conv::stop);
  } catch (const boost::locale::conv::conversion_error&) {
    throw InputError("starts as UTF-16, but is not; save it as UTF-8");
  }
}

bool has_extension(std::string_view path, absl::string_view extension) {
  return absl::EndsWithIgnoreCase({path.data(), path.size()}, extension);
}

bool starts_as_json(std::string_view text) {
  const std::size_t first = text.find_first_not_of(" \t\r\n");
  return first == std::string_view::npos || std::string_view("{[").find(text[first]) != std::string_view::npos;
}

}  // namespace

bool has_yaml_name(std::string_view path) { return has_extension(path, ".yaml") || has_extension(path, ".yml"); }

boost::json::value parse_document(std::string_view text, std::string_view path, boost::json::storage_ptr storage) {
  const bool yaml = has_yaml_name(path) || (!has_extension(path, ".json") && !starts_as_json(text));
  return yaml ? parse_yaml(text, std::move(storage)) : parse_json(text, std::move(storage));
}

std::string read_bytes(const std::string& path, std::size_t most_bytes) {
  return path == "-" ? read_all(stdin, 0, most_bytes) : read_file(path, most_bytes);
}

std::string read_text(const std::string& path, std::size_t most_bytes) {
  std::string text = read_bytes(path, most_bytes);
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff")) text = from_utf16(text, text.front() == '\xfe');
  if (text.starts_with("\xef\xbb\xbf")) text.erase(0, 3);
  if (text.starts_with("\x1f\x8b") || text.starts_with("PK\x03\x04"))
    throw InputError("is compressed; unpack it first");
  return text;
}

boost::json::value load_document(const std::string& path) {
  return naming(path, [&] {
    return parse_document(read_text(path, kMaxDocumentBytes), path,
                          boost::json::make_shared_resource<boost::json::monotonic_resource>());
  });
}

void save_text(const std::string& path, std::string_view text) try {
  std::error_code ignored;  // the next step fails too
  fs::create_directories(fs::path(path).parent_path(), ignored);
  // A link, a pipe or a device such as /dev/stdout is written through: a rename would replace the thing itself.
  const fs::file_status status = fs::symlink_status(path, ignored);
  if (!fs::exists(status) || fs::is_regular_file(status)) return replace_file(path, text, 0666);
  std::ofstream file(path, std::ios::binary);
  file << text;
  file.close();
  if (!file) throw std::system_error(errno, std::generic_category());
} catch (const std::system_error& error) {
  throw InputError(fmt::format("{}: cannot be written: {}", path, error.code().message()));
}

void rethrow_at(std::string_view place, const InputError& error) {
  const std::string prefix = fmt::format("{}: ", place);
  const std::string message = prefix + absl::StrReplaceAll(error.what(), {{"\n", "\n" + prefix}});
  if (dynamic_cast<const TooLarge*>(&error) != nullptr) throw TooLarge(message, error.field());
  throw InputError(message, error.field());
}

}  // namespace hollowmere::format
