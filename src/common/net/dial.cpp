#include "net/dial.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <utility>

#include "net/names.h"

namespace hollowmere::net {
namespace {

using boost::system::error_code;

constexpr std::chrono::microseconds kLongestPause(20'000);

}  // namespace

std::weak_ptr<Dial> Dial::start(const Socket::executor_type& executor, Address address, Done done) {
  const auto dial = std::make_shared<Dial>(executor, std::move(address), std::move(done));
  boost::asio::post(executor, [dial] { dial->try_new_addresses(); });
  return dial;
}

Dial::Dial(const Socket::executor_type& executor, Address address, Done done)
    : address_(std::move(address)), done_(std::move(done)), timer_(executor) {}

void Dial::cancel() {
  done_ = nullptr;
  timer_.cancel();
  error_code ignored;
  for (auto& [ip, socket] : attempts_) socket.close(ignored);
}

// It asks again instead of being called back, because a look-up's thread may outlive this loop.
void Dial::try_new_addresses() {
  if (!done_) return;
  const Lookup lookup = known_addresses(address_.host);
  for (const boost::asio::ip::address& ip : lookup.addresses) {
    const auto [attempt, added] = attempts_.try_emplace(ip, timer_.get_executor());
    if (!added) continue;
    Socket& socket = attempt->second;
    socket.async_connect({ip, address_.port}, [self = shared_from_this(), &socket](const error_code& error) {
      self->on_attempt(socket, error);
    });
  }
  if (lookup.pending) {
    timer_.expires_after(std::exchange(pause_, std::min(2 * pause_, kLongestPause)));
    timer_.async_wait([self = shared_from_this()](const error_code&) { self->try_new_addresses(); });
  } else if (attempts_.empty()) {
    finish(Socket(timer_.get_executor()), lookup.failure);
  }
}

void Dial::on_attempt(Socket& socket, const error_code& error) {
  if (!done_) return;
  if (!error) return finish(std::move(socket), {});
  if (++failures_ == attempts_.size()) finish(Socket(timer_.get_executor()), error.message());
}

void Dial::finish(Socket socket, const std::string& failure) {
  const Done done = std::move(done_);
  cancel();
  done(std::move(socket), failure);
}

}  // namespace hollowmere::net
