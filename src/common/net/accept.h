#pragma once

#include <boost/asio/steady_timer.hpp>
#include <memory>

#include "base/log.h"
#include "net/descriptors.h"

namespace hollowmere::net {

// Hands each new socket to `take` until the acceptor is closed. `take` keeps the acceptor alive.
template <class Acceptor, class Take>
void accept_each(Acceptor& acceptor, Take take) {
  using Socket = typename Acceptor::protocol_type::socket;
  const auto again_after = [&acceptor, take](std::chrono::milliseconds time) {
    auto pause = std::make_shared<boost::asio::steady_timer>(acceptor.get_executor(), time);
    pause->async_wait([&acceptor, take, pause](const boost::system::error_code&) { accept_each(acceptor, take); });
  };
  if (!acceptor.is_open()) return;
  if (!has_room_for(Visitor::member, acceptor.native_handle())) return again_after(std::chrono::milliseconds(20));
  acceptor.async_accept([&acceptor, take, again_after](const boost::system::error_code& error, Socket socket) {
    if (!acceptor.is_open()) return;
    if (!error) {
      take(std::move(socket));
      return accept_each(acceptor, take);
    }
    // Out of descriptors, most likely. Trying again at once would only spin.
    log(Level::warning, "accept_failed", {{"cause", error.message()}});
    again_after(std::chrono::milliseconds(200));
  });
}

}  // namespace hollowmere::net
