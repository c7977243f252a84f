#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "net/connection.h"

namespace hollowmere::server {

// An agent's connections, at most one to each controller.
//
// With TLS it also opens them ahead of need, and leaves them idle. When a controller fails, its hundreds of agents
// would otherwise queue for handshakes, and each one's evidence would wait that long.
class ControllerLines {
 public:
  // For connections that are in use.
  struct Handlers {
    std::function<void(std::uint32_t controller, std::string_view frame)> on_frame;
    std::function<void(std::uint32_t controller, const std::string& why)> on_close;
  };

  ControllerLines(net::Loop& loop, const std::vector<net::Address>& controllers, const net::Credentials& credentials,
                  Handlers handlers);

  void take_up(std::uint32_t controller);
  void send(std::uint32_t controller, std::string_view frame) { lines_[controller].connection->send(frame); }
  void hang_up(std::uint32_t controller);
  // Call it now and then.
  void open_spares(Micros now);

 private:
  struct Line {
    Line();

    net::ConnectionPtr connection;
    bool in_use = false;
    Micros spare_at;
  };

  void dial(std::uint32_t controller);

  net::Loop& loop_;
  const std::vector<net::Address>& controllers_;
  const net::Credentials& credentials_;
  Handlers handlers_;
  std::vector<Line> lines_;
};

}  // namespace hollowmere::server
