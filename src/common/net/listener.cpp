#include <fmt/format.h>
#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/read.hpp>
#include <map>
#include <utility>

#include "net/accept.h"
#include "net/greeting.h"
#include "net/own_address.h"
#include "net/tcp_connection.h"

namespace hollowmere::net {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

// A misconfigured process tries again many times a second, so only some refusals are logged.
void log_refusal(const std::string& from, const std::string& why) {
  static std::atomic<Micros> quiet_until = 0;
  const Micros now = monotonic_now();
  if (now < quiet_until) return;
  quiet_until = now + 5 * kSecond;
  log(Level::warning, "connection_refused", {{"from", from}, {"cause", why}});
}

struct Newcomer {
  tcp::socket socket;
  asio::steady_timer patience;
  std::string greeting = std::string(kGreetingBytes, '\0');
};

}  // namespace

class Listener::Acceptor : public std::enable_shared_from_this<Acceptor> {
 public:
  Acceptor(Loop& loop, const tcp::endpoint& endpoint, Credentials credentials, std::function<Route(Channel)> route)
      : socket(loop.context(), endpoint), credentials_(std::move(credentials)), route_(std::move(route)) {}

  void hear_greeting(tcp::socket accepted) {
    const std::chrono::microseconds limit(Limits{}.handshake_us);
    auto newcomer = std::make_shared<Newcomer>(std::move(accepted), asio::steady_timer(socket.get_executor(), limit));
    // Members greet soon, so those that have been silent for longest make way for them. But a member that is turned
    // away dials again, and turns away the next. So that waits until files run short. A new one is the lowest free one.
    const std::uint64_t number = arrivals_++;
    silent_.emplace(number, newcomer);
    const std::size_t quarter = open_file_limit() / 4;
    if (silent_.size() > quarter && std::cmp_greater(newcomer->socket.native_handle(), 3 * quarter))
      silent_.extract(silent_.begin()).mapped()->patience.cancel();
    newcomer->patience.async_wait([self = shared_from_this(), newcomer, number](const error_code&) {
      self->silent_.erase(number);
      error_code ignored;
      newcomer->socket.close(ignored);
    });
    asio::async_read(newcomer->socket, asio::buffer(newcomer->greeting),
                     [self = shared_from_this(), newcomer](const error_code& error, std::size_t) {
                       if (!error && self->socket.is_open()) self->hand_over(*newcomer);
                       newcomer->patience.cancel();
                     });
  }

  tcp::acceptor socket;

 private:
  void hand_over(Newcomer& newcomer) {
    error_code gone;
    const tcp::endpoint far = newcomer.socket.remote_endpoint(gone);
    if (gone) return;
    const std::string from = far.address().to_string();
    const std::optional<Channel> channel = channel_in(newcomer.greeting);
    if (!channel) return log_refusal(from, "it is neither a controller nor an agent; clients use the API's port");
    const Route route = route_(*channel);
    auto connection = std::make_shared<TcpConnection>(
        tcp::socket(route.loop->context(), far.protocol(), newcomer.socket.release()), credentials_, route.limits,
        Handlers{.on_close = [from](const std::string& why) { log_refusal(from, why); }}, route.handshakes);
    route.loop->post([connection = std::move(connection), greeting = newcomer.greeting, route] {
      connection->answer(greeting, route.adopt, route.letterbox);
    });
  }

  Credentials credentials_;
  std::function<Route(Channel)> route_;
  std::uint64_t arrivals_ = 0;
  std::map<std::uint64_t, std::shared_ptr<Newcomer>> silent_;  // by their arrival
};

Listener::Listener(Loop& loop, const Address& address, const Credentials& credentials,
                   std::function<Route(Channel)> route) {
  credentials.require_safe(address);
  const tcp::endpoint endpoint(asio::ip::make_address(address_to_bind(address.host)), address.port);
  try {
    acceptor_ = std::make_shared<Acceptor>(loop, endpoint, credentials, std::move(route));
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error(fmt::format("cannot listen on {}: {}", address.text(), error.code().message()));
  }
  accept_each(acceptor_->socket, [self = acceptor_](tcp::socket socket) { self->hear_greeting(std::move(socket)); });
}

Listener::~Listener() {
  error_code ignored;
  acceptor_->socket.close(ignored);
}

std::uint16_t Listener::port() const { return acceptor_->socket.local_endpoint().port(); }

Address Listener::address() const { return {acceptor_->socket.local_endpoint().address().to_string(), port()}; }

}  // namespace hollowmere::net
