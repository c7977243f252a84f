#include "client/watch.h"

#include <fmt/core.h>
#include <array>
#include <boost/json/monotonic_resource.hpp>
#include <boost/json/parse.hpp>
#include <charconv>

#include "client/calls.h"

namespace hollowmere::client {
namespace {

// Without parsing the line. A quote within an id is escaped, so the first match is the status's own field.
bool is_at_most(std::string_view line, Revision most) {
  constexpr std::string_view kField = R"(,"revision":)";
  const std::size_t at = line.find(kField);
  Revision revision = 0;
  return at != std::string_view::npos &&
         std::from_chars(line.data() + at + kField.size(), line.data() + line.size(), revision).ec == std::errc() &&
         revision <= most;
}

}  // namespace

Watch::Watch(Client& client, Revision after, Handlers handlers)
    : client_(client), revision_(after), handlers_(std::move(handlers)) {
  open();
}

void Watch::open() {
  client_.stream(
      fmt::format("/v1/events?after={}", revision_), [this](std::string_view line) { take(line); },
      [this](const Response& response) { ended(response); });
}

void Watch::take(std::string_view line) {
  if (std::exchange(troubled_, false)) handlers_.on_trouble("");
  if (is_at_most(line, revision_)) return;
  std::array<unsigned char, 32 << 10> scratch;
  boost::json::monotonic_resource memory(scratch.data(), scratch.size());
  const boost::json::value status = boost::json::parse(line, &memory);
  const auto revision = static_cast<Revision>(integer_of(status, "revision"));
  if (field_of(status, "id").is_null() || revision <= revision_) return;
  revision_ = revision;
  handlers_.on_status(status, line);
}

void Watch::ended(const Response& response) {
  if (response.status == 410) {
    revision_ = handlers_.on_gap();
  } else if (response.status >= 400 && response.status < 500 && response.status != 429) {
    throw ApiError(response);
  } else if (handlers_.on_trouble && !std::exchange(troubled_, true)) {
    handlers_.on_trouble(response.status == 200 ? "the controller ended the stream" : ApiError(response).what());
  }
  client_.loop().at(monotonic_now() + 20 * kMillisecond, [this] { open(); });
}

}  // namespace hollowmere::client
