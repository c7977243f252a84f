#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "net/address.h"

namespace hollowmere::net {

// Makes one TCP connection. It tries all of a host's addresses at once and keeps the first that answers, so a dead one
// delays nothing. It has no time limit of its own.
class Dial : public std::enable_shared_from_this<Dial> {
 public:
  using Socket = boost::asio::ip::tcp::socket;
  // Gets an open socket, or a closed one and the reason.
  using Done = std::function<void(Socket socket, const std::string& failure)>;

  // `done` is called once, never from inside this call. The dial lives until then, or until it is cancelled.
  static std::weak_ptr<Dial> start(const Socket::executor_type& executor, Address address, Done done);
  Dial(const Socket::executor_type& executor, Address address, Done done);

  // `done` is not called afterwards.
  void cancel();
  // False while it has only the name.
  [[nodiscard]] bool has_address() const { return !attempts_.empty(); }

 private:
  void try_new_addresses();
  void on_attempt(Socket& socket, const boost::system::error_code& error);
  void finish(Socket socket, const std::string& failure);

  Address address_;
  Done done_;
  boost::asio::steady_timer timer_;
  std::chrono::microseconds pause_{250};  // until the next look for the name server's answer
  std::map<boost::asio::ip::address, Socket> attempts_;
  std::size_t failures_ = 0;
};

}  // namespace hollowmere::net
