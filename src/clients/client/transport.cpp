#include "client/transport.h"

#include <fmt/core.h>
#include <utility>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <optional>

#include "base/error.h"
#include "client/interrupt.h"
#include "net/dial.h"

namespace hollowmere::client {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::system::error_code;

constexpr std::size_t kMaxBody = std::size_t{1} << 30;
constexpr std::size_t kSmallRead = 4 << 10;
constexpr std::size_t kLargeRead = 64 << 10;

class BeastConnection final : public Connection, public std::enable_shared_from_this<BeastConnection> {
 public:
  BeastConnection(asio::io_context& io, asio::ssl::context* trust, Endpoint endpoint)
      : trust_(trust), endpoint_(std::move(endpoint)), socket_(io) {
    buffer_.reserve(kSmallRead);
  }

  void exchange(std::shared_ptr<const std::string> request, OnPart on_part, std::function<void(Response)> done,
                OnProgress on_progress) override {
    request_ = std::move(request);
    on_part_ = std::move(on_part);
    done_ = std::move(done);
    on_progress_ = std::move(on_progress);
    sent_ = false;
    flowed_at_ = 0;
    socket_.is_open() ? write() : dial();
  }

  void redirect(std::function<void(Response)> done) override {
    done_ = std::move(done);
    on_progress_ = nullptr;
  }

  void abandon() override {
    abandoned_ = true;
    if (const auto dial = dial_.lock()) dial->cancel();
    close();
  }

  [[nodiscard]] bool connected() const override { return socket_.is_open(); }
  [[nodiscard]] Micros flowed_at() const override { return flowed_at_; }

 private:
  // A completion handler that goes on with `step` unless the exchange has failed or was abandoned.
  auto then(void (BeastConnection::*step)()) {
    return [self = shared_from_this(), step](error_code error, auto&&... /*result*/) {
      if (self->goes_on(error)) ((*self).*step)();
    };
  }

  bool goes_on(error_code error) {
    if (error && !abandoned_) {
      close();
      finish({0, fmt::format("{}: {}", endpoint_.url(), explain(error)), sent_});
    }
    return !error && !abandoned_;
  }

  std::string explain(error_code error) {
    const long verdict = tls_ ? SSL_get_verify_result(tls_->native_handle()) : X509_V_OK;
    if (verdict == X509_V_OK) return error.message();
    return fmt::format("its certificate is not trusted ({}); check --ca-file", X509_verify_cert_error_string(verdict));
  }

  void dial() {
    dial_ = net::Dial::start(socket_.get_executor(), endpoint_.address,
                             [self = shared_from_this()](tcp::socket socket, const std::string& failure) {
                               self->socket_ = std::move(socket);
                               if (self->socket_.is_open()) return self->secure();
                               self->finish({0, fmt::format("{}: {}", self->endpoint_.url(), failure), false});
                             });
  }

  void secure() {
    error_code ignored;
    socket_.set_option(tcp::no_delay(true), ignored);
    buffer_.clear();
    if (trust_ == nullptr) return write();
    tls_.emplace(socket_, *trust_);
    X509_VERIFY_PARAM* expected = SSL_get0_param(tls_->native_handle());
    if (X509_VERIFY_PARAM_set1_ip_asc(expected, net::without_zone(endpoint_.address.host).c_str()) != 1) {
      X509_VERIFY_PARAM_set1_host(expected, endpoint_.address.host.c_str(), 0);
      SSL_set_tlsext_host_name(tls_->native_handle(), endpoint_.address.host.c_str());
    }
    tls_->async_handshake(asio::ssl::stream_base::client, then(&BeastConnection::write));
  }

  // A backup is as large as the ledger, which is in the controller's memory.
  [[nodiscard]] std::size_t most_bytes() const {
    return request_->starts_with("GET /v1/backup ") ? std::numeric_limits<std::size_t>::max() : kMaxBody;
  }

  void expect_response() {
    parser_.emplace();
    parser_->eager(!on_part_);  // an eager parser waits for the next chunk before it hands one over
    parser_->body_limit(on_part_ ? std::numeric_limits<std::uint64_t>::max() : most_bytes());
  }

  void write() {
    sent_ = true;
    expect_response();
    // A server may answer 401 or 413 and close before it has read the body, so a failed write still looks for a reply.
    auto next = [self = shared_from_this()](error_code /*error*/, std::size_t /*bytes*/) {
      if (!self->abandoned_) self->read();
    };
    const auto more = [this](error_code error, std::size_t written) {
      if (written > 0 && written < request_->size()) flowed_at_ = monotonic_now();
      return error ? 0 : kLargeRead;
    };
    tls_ ? asio::async_write(*tls_, asio::buffer(*request_), more, std::move(next))
         : asio::async_write(socket_, asio::buffer(*request_), more, std::move(next));
  }

  void read() {
    tls_ ? http::async_read_some(*tls_, buffer_, *parser_, then(&BeastConnection::take))
         : http::async_read_some(socket_, buffer_, *parser_, then(&BeastConnection::take));
  }

  void take() {
    auto& message = parser_->get();
    if (parser_->is_header_done() && message.result_int() == 200) {
      if (on_part_) on_part_(message.body());
      flowed_at_ = monotonic_now();
    }
    if (!goes_on(message.body().size() > most_bytes() ? http::error::body_limit : error_code())) return;
    if (!parser_->is_done()) {
      if (on_part_ || message.body().size() > kSmallRead) buffer_.reserve(kLargeRead);
      return read();
    }
    if (message.result() == http::status::processing) {
      if (on_progress_) on_progress_(std::string(message["Progress"]) + '/' + std::string(message["Moving"]));
      expect_response();
      return read();
    }
    if (!parser_->keep_alive()) close();
    finish({static_cast<int>(message.result_int()), std::move(message.body())});
  }

  void finish(Response response) {
    on_part_ = nullptr;
    on_progress_ = nullptr;
    std::exchange(done_, nullptr)(std::move(response));
  }

  void close() {
    error_code ignored;
    socket_.close(ignored);
  }

  asio::ssl::context* trust_;
  Endpoint endpoint_;
  std::weak_ptr<net::Dial> dial_;
  tcp::socket socket_;
  std::optional<asio::ssl::stream<tcp::socket&>> tls_;
  boost::beast::flat_buffer buffer_;
  std::optional<http::response_parser<http::string_body>> parser_;
  std::shared_ptr<const std::string> request_;
  OnPart on_part_;
  OnProgress on_progress_;
  std::function<void(Response)> done_;
  Micros flowed_at_ = 0;
  bool sent_ = false;
  bool abandoned_ = false;
};

}  // namespace

Endpoint Endpoint::parse(std::string_view url, bool has_authority) {
  std::string_view rest = url;
  const bool plain = rest.starts_with("http://");
  const bool tls = rest.starts_with("https://");
  if (plain || tls) rest.remove_prefix(rest.find("//") + 2);
  if (rest.ends_with('/')) rest.remove_suffix(1);
  const auto wrong = [&] { return InputError(fmt::format("'{}' is not an endpoint such as https://host:7401", url)); };
  net::Address address;
  try {
    address = net::parse_address(rest, net::kApiPort);
  } catch (const InputError&) {
    throw wrong();
  }
  if (address.port == 0) throw wrong();
  return {tls || (!plain && (has_authority || !address.loopback())), address};
}

struct Loop::State {
  // Loading the authorities takes milliseconds, which a command on loopback need not spend.
  asio::ssl::context& trust() {
    if (context) return *context;
    context.emplace(asio::ssl::context::tls_client);
    context->set_verify_mode(asio::ssl::verify_peer);
    SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
    error_code error;
    ca_file.empty() ? context->set_default_verify_paths(error) : context->load_verify_file(ca_file, error);
    if (error) throw InputError(fmt::format("{}: no certificate can be read from it", ca_file));
    return *context;
  }

  std::string ca_file;
  std::optional<asio::ssl::context> context;
  asio::io_context io{1};
  asio::executor_work_guard<asio::io_context::executor_type> work{io.get_executor()};
};

Loop::Loop(const std::string& ca_file) : state_(new State{ca_file}) {}
Loop::~Loop() = default;

ConnectionPtr Loop::connection(const Endpoint& endpoint) {
  return std::make_shared<BeastConnection>(state_->io, endpoint.tls ? &state_->trust() : nullptr, endpoint);
}

void Loop::at(Micros when, std::function<void()> action) {
  const std::chrono::steady_clock::time_point instant{std::chrono::microseconds(when)};
  auto timer = std::make_shared<asio::steady_timer>(state_->io, instant);
  timer->async_wait([timer, action = std::move(action)](error_code /*error*/) { action(); });
}

void Loop::run_until(const std::function<bool()>& done) {
  while (!done()) {
    throw_if_interrupted();
    state_->io.run_one_for(std::chrono::milliseconds(20));
  }
}

void Loop::run_for(Micros duration) {
  const Micros end = monotonic_now() + duration;
  at(end, [] {});
  run_until([end] { return monotonic_now() >= end; });
}

}  // namespace hollowmere::client
