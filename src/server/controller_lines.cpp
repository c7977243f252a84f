#include "server/controller_lines.h"

#include <utility>

namespace hollowmere::server {
namespace {

// Agents that need a controller go first, and the rest are spread out so that they form no queue.
constexpr Micros kSpareAfter = 2 * kSecond;
constexpr Micros kSpareSpread = 8 * kSecond;

}  // namespace

ControllerLines::Line::Line()
    : spare_at(monotonic_now() + kSpareAfter + static_cast<Micros>(net::random_number() % kSpareSpread)) {}

ControllerLines::ControllerLines(net::Loop& loop, const std::vector<net::Address>& controllers,
                                 const net::Credentials& credentials, Handlers handlers)
    : loop_(loop),
      controllers_(controllers),
      credentials_(credentials),
      handlers_(std::move(handlers)),
      lines_(controllers.size()) {}

void ControllerLines::take_up(std::uint32_t controller) {
  if (!lines_[controller].connection) dial(controller);
  lines_[controller].in_use = true;
}

void ControllerLines::hang_up(std::uint32_t controller) { std::exchange(lines_[controller], {}).connection->close(); }

void ControllerLines::open_spares(Micros now) {
  if (credentials_.tls() == nullptr) return;
  for (std::uint32_t controller = 0; controller < lines_.size(); ++controller) {
    if (!lines_[controller].connection && now >= lines_[controller].spare_at) dial(controller);
  }
}

void ControllerLines::dial(std::uint32_t controller) {
  net::Handlers handlers;
  handlers.on_frame = [this, controller](std::string_view frame) {
    lines_[controller].in_use ? handlers_.on_frame(controller, frame) : hang_up(controller);
  };
  handlers.on_close = [this, controller](const std::string& why) {
    lines_[controller].in_use ? handlers_.on_close(controller, why) : hang_up(controller);
  };
  lines_[controller].connection = net::connect(loop_, controllers_[controller], net::Channel::agent, credentials_,
                                               net::Limits{}, std::move(handlers));
}

}  // namespace hollowmere::server
