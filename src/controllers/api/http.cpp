#include "api/http.h"

#include <absl/strings/match.h>
#include <fmt/chrono.h>
#include <fmt/format.h>
#include <linux/pkt_sched.h>
#include <linux/sock_diag.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <ctime>

#include "base/error.h"
#include "net/descriptors.h"

namespace hollowmere::api::http {

namespace asio = boost::asio;
namespace beast = boost::beast;
using asio::ip::tcp;
using boost::system::error_code;

namespace {

constexpr std::uint32_t kMaxHeadBytes = 16 << 10;
constexpr std::size_t kSmallRead = 4 << 10;
constexpr std::size_t kLargeRead = 128 << 10;
// Between requests, and while an answer is being worked out, a connection is given this many timeouts.
constexpr int kIdleTimeouts = 20;
constexpr Micros kReportEvery = kSecond;
constexpr Micros kLookForClientEvery = 100 * kMillisecond;
// Otherwise the kernel takes megabytes for each client that does not read. Thousands of those use up its memory for
// TCP, which stalls every other connection of the machine.
constexpr int kMostUnsentBytes = 32 << 10;
// The kernel keeps one connection from filling the link's queue, so only many together should count for much.
constexpr std::size_t kMostCountedBacklog = 4 << 10;
// Packets that wait for longer are held up by something other than the streams, which hold back long before.
constexpr Micros kLongestCountedWait = 500 * kMillisecond;
constexpr Micros kFirstLookAtBacklog = 300;
constexpr Micros kLookAtBacklogEvery = 10 * kMillisecond;

// What a listener's connections have in common.
struct Site {
  Handler& handler;
  Micros timeout = 0;
  std::optional<net::Credentials> credentials;
  std::atomic<std::size_t> connections = 0;
};

// A header that is repeated is one list, so that none of its values goes unseen.
std::optional<std::string> header(const beast::http::fields& fields, beast::string_view name) {
  std::optional<std::string> value;
  for (auto [field, end] = fields.equal_range(name); field != end; ++field) {
    value = (value ? *value + ", " : "") + std::string(field->value());
  }
  return value;
}

// Formatted once a second on each thread, since a thread may give 50,000 answers in that time.
std::string_view date_line() {
  thread_local std::time_t second = 0;
  thread_local std::string line;
  const std::time_t now = std::time(nullptr);
  if (std::exchange(second, now) != now) line = fmt::format("Date: {:%a, %d %b %Y %T} GMT\r\n", fmt::gmtime(now));
  return line;
}

}  // namespace

// Lives on one thread, and is owned by its pending reads, writes and timer.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(std::shared_ptr<Site> site, ExecutorPtr loop, tcp::socket socket)
      : site_(std::move(site)), loop_(std::move(loop)), socket_(std::move(socket)), timer_(socket_.get_executor()) {
    ++site_->connections;
  }
  ~Connection() {
    --site_->connections;
    if (backlog_) *backlog_ -= counted_bytes_;
  }
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;

  void start() {
    error_code ignored;
    socket_.set_option(tcp::no_delay(true), ignored);
    setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMostUnsentBytes, sizeof kMostUnsentBytes);
    allow(1);
    watch_deadline();
    if (site_->credentials) context_ = site_->credentials->api_tls();
    if (!context_) return next_request();
    tls_.emplace(socket_, *context_);
    tls_->async_handshake(asio::ssl::stream_base::server, [self = shared_from_this()](error_code error) {
      error ? self->close() : self->next_request();
    });
  }

  void resume(Verdict verdict) {
    if (auto* refusal = std::get_if<Response>(&verdict)) {
      keep_alive_ = keep_alive_ && parser_->is_done();
      return respond(std::move(*refusal));
    }
    welcome_ = std::get<Welcome>(std::move(verdict));
    if (parser_->content_length().value_or(0) > welcome_->body_limit) return reject_body();
    if (parser_->is_done() || !chunked_ ||
        !beast::iequals(parser_->get()[beast::http::field::expect], "100-continue")) {
      return parse();
    }
    head_ = "HTTP/1.1 100 Continue\r\n\r\n";
    write({asio::buffer(head_)}, [this] { parse(); });
  }

  void respond(Response response) {
    progress_ = nullptr;
    asked_at_ = kNever;
    if (reporting_) {
      after_report_ = [this, response = std::move(response)]() mutable { respond(std::move(response)); };
      return;
    }
    write_head(response, response.status == 304 ? "" : fmt::format("Content-Length: {}\r\n", response.body.size()));
    if (!head_only_) body_ = std::move(response.body);
    const Micros pause_us = response.status == 429 && keep_alive_ ? site_->handler.pause_after_busy() : 0;
    write({asio::buffer(head_), asio::buffer(body_)}, [this, pause_us] {
      pause_us == 0 ? finish() : loop_->post_after(pause_us, [self = shared_from_this()] { self->finish(); });
    });
  }

  // While "100 Continue" is being written, nothing else can be.
  void respond_early(Response response) {
    if (!is_reading_) return close();
    is_answered_early_ = true;
    keep_alive_ = false;
    welcome_.reset();
    respond(std::move(response));
  }

  void break_off() { close(); }

  void begin(Response start, Executor::Task sent) {
    progress_ = nullptr;
    asked_at_ = kNever;
    if (reporting_) {
      after_report_ = [this, start = std::move(start), sent = std::move(sent)] { begin(start, sent); };
      return;
    }
    keep_alive_ = keep_alive_ && chunked_;
    write_head(start, chunked_ ? "Transfer-Encoding: chunked\r\n" : "");
    if (head_only_) return write({asio::buffer(head_)}, [this] { finish(); });
    set_priority(TC_PRIO_BULK);
    write_chunk({std::make_shared<const std::string>(std::move(start.body))}, std::move(sent));
  }

  void send(std::vector<Piece> pieces, Executor::Task sent) {
    head_.clear();
    write_chunk(std::move(pieces), std::move(sent));
    if (backlog_ && !std::exchange(watches_backlog_, true)) look_at_backlog_after(kFirstLookAtBacklog);
  }

  void count_in(Backlog backlog) { backlog_ = std::move(backlog); }

  void end() {
    set_priority(TC_PRIO_BESTEFFORT);
    if (!chunked_) return finish();
    head_ = "0\r\n\r\n";
    write({asio::buffer(head_)}, [this] { finish(); });
  }

 private:
  // When this host's link is full, streams and long lists give way to the log, the agents and short answers.
  void set_priority(int priority) {
    setsockopt(socket_.native_handle(), SOL_SOCKET, SO_PRIORITY, &priority, sizeof priority);
  }

  // A packet is charged to its socket until the network card has sent it.
  void look_at_backlog_after(Micros delay, Micros waited = 0) {
    loop_->post_after(delay, [weak = weak_from_this(), delay, waited = waited + delay] {
      const auto self = weak.lock();
      if (!self) return;
      std::array<std::uint32_t, SK_MEMINFO_VARS> memory{};
      socklen_t size = sizeof memory;
      getsockopt(self->socket_.native_handle(), SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
      const std::size_t bytes = std::min<std::size_t>(memory[SK_MEMINFO_WMEM_ALLOC], kMostCountedBacklog);
      const std::size_t counted = bytes > 0 && waited < kLongestCountedWait && self->is_answering() ? bytes : 0;
      *self->backlog_ += counted - std::exchange(self->counted_bytes_, counted);
      self->watches_backlog_ = bytes > 0;
      if (bytes > 0) self->look_at_backlog_after(std::min(2 * delay, kLookAtBacklogEvery), waited);
    });
  }

  // The packets for a machine that is off wait while the kernel looks for its address, and take no room on the link.
  bool is_answering() {
    tcp_info info{};
    socklen_t size = sizeof info;
    getsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size);
    return info.tcpi_retransmits < 2;
  }

  void next_request() {
    parser_.emplace();
    parser_->header_limit(kMaxHeadBytes);
    parser_->body_limit(std::numeric_limits<std::uint64_t>::max());
    head_only_ = false;
    welcome_.reset();
    parse();
  }

  void parse() {
    while (!parser_->is_done() && input_.size() > 0) {
      // Some clients end a body with a line break that they do not count.
      const char first = *static_cast<const char*>(input_.data().data());
      if (!parser_->got_some() && (first == '\r' || first == '\n')) {
        input_.consume(1);
        continue;
      }
      error_code error;
      try {
        input_.consume(parser_->put(input_.data(), error));
      } catch (const std::length_error&) {
        return reject(413, "a field of the trailer is too large");
      }
      if (error == beast::http::error::need_more) {
        // The parser would wait without end for a chunk's size line or its trailer.
        if (input_.size() > kMaxHeadBytes) return reject(413, "the framing of the body is too large");
        break;
      }
      if (error == beast::http::error::header_limit) return reject(413, "the headers are larger than 16 KiB");
      if (error) return reject(400, "this is not a valid HTTP/1.1 request: " + error.message());
      if (!welcome_ && parser_->is_header_done()) return screen();
      if (welcome_ && parser_->get().body().size() > welcome_->body_limit) return reject_body();
    }
    if (!parser_->is_done()) return read();
    allow(kIdleTimeouts);
    progress_ = welcome_->progress;
    changes_ = welcome_->changes;
    if (progress_) report_later();
    asked_at_ = monotonic_now();
    client_left_->store(false, std::memory_order_relaxed);
    if (!looks_for_client_) look_for_client_later();
    std::exchange(welcome_, {})->run(std::move(parser_->get().body()));
  }

  void report_later() {
    loop_->post_after(kReportEvery, [weak = weak_from_this(), progress = progress_] {
      const auto self = weak.lock();
      if (self && self->progress_ == progress) self->report();
    });
  }

  bool has_closed_its_end() {
    pollfd watched{socket_.native_handle(), POLLRDHUP, 0};
    return poll(&watched, 1, 0) > 0;
  }

  // One timer serves all the requests that come meanwhile, so a quick answer costs no system call.
  void look_for_client_later() {
    looks_for_client_ = asked_at_ != kNever;
    if (!looks_for_client_) return;
    loop_->post_after(kLookForClientEvery, [weak = weak_from_this(), asked_at = asked_at_] {
      const auto self = weak.lock();
      if (!self) return;
      if (self->asked_at_ == asked_at && self->has_closed_its_end()) *self->client_left_ = true;
      // The call has its own limits, and a model may take longer to load than a connection may be idle.
      if (self->asked_at_ == asked_at && !*self->client_left_) self->allow(kIdleTimeouts);
      self->look_for_client_later();
    });
  }

  // A client that has closed its end may still be reading. Only a write tells, and HTTP/1.0 has nothing to write.
  void report() {
    allow(kIdleTimeouts);
    if (!wants_reports_ && !changes_ && has_closed_its_end()) {
      if (!chunked_) return close();
      wants_reports_ = true;
    }
    if (!wants_reports_) return report_later();
    head_ = fmt::format("HTTP/1.1 102 Processing\r\nProgress: {}/{}\r\nMoving: {}\r\n\r\n", progress_->done.load(),
                        progress_->total.load(), progress_->looks_at_moves.load());
    reporting_ = true;
    write({asio::buffer(head_)}, [this] {
      reporting_ = false;
      after_report_ ? std::exchange(after_report_, nullptr)() : report_later();
    });
  }

  void screen() {
    const auto& message = parser_->get();
    head_only_ = message.method() == beast::http::verb::head;
    keep_alive_ = parser_->keep_alive();
    chunked_ = message.version() >= 11;
    wants_reports_ = chunked_ && (absl::StrContains(header(message, "Prefer").value_or(""), "processing") ||
                                  absl::StrContains(header(message, "Connection").value_or(""), "processing"));
    // With any other coding the body could not be read, and might be taken for the next request.
    if (const auto coding = header(message, "Transfer-Encoding"); coding && !beast::iequals(*coding, "chunked")) {
      return reject(400, "Transfer-Encoding: only chunked is supported");
    }
    Request request;
    request.method = head_only_ ? "GET" : std::string(message.method_string());
    request.target = message.target();
    request.authorization = message[beast::http::field::authorization];
    request.idempotency_key = header(message, "Idempotency-Key");
    request.if_match = header(message, "If-Match");
    request.if_none_match = header(message, "If-None-Match");
    request.has_date_condition = header(message, "If-Unmodified-Since").has_value();
    request.client_left = client_left_;
    if (!parser_->chunked()) request.content_length = parser_->content_length().value_or(0);
    if (auto verdict = site_->handler.on_head(std::move(request), Exchange(loop_, weak_from_this())))
      resume(std::move(*verdict));
  }

  void reject_body() { reject(413, fmt::format("this call takes a body of at most {} bytes", welcome_->body_limit)); }

  void reject(unsigned status, std::string message) {
    keep_alive_ = false;
    welcome_.reset();
    respond(site_->handler.on_fault(status, std::move(message)));
  }

  template <class Done>
  void read_some(std::size_t bytes, Done done) {
    const auto space = input_.prepare(bytes);
    tls_ ? tls_->async_read_some(space, std::move(done)) : socket_.async_read_some(space, std::move(done));
  }

  // A head must come whole within one timeout of its first byte; a body must only keep coming.
  void read() {
    if (welcome_) allow(1);
    const bool first = !parser_->got_some();
    const bool large = welcome_ && parser_->content_length_remaining().value_or(kLargeRead) > kSmallRead;
    is_reading_ = true;
    read_some(large ? kLargeRead : kSmallRead, [self = shared_from_this(), first](error_code error, std::size_t bytes) {
      if (error) return self->close();
      if (self->is_answered_early_) return self->discard();
      self->is_reading_ = false;
      if (first) self->allow(1);
      self->input_.commit(bytes);
      self->parse();
    });
  }

  void write_head(const Response& response, std::string_view framing) {
    const auto phrase = beast::http::obsolete_reason(beast::http::int_to_status(response.status));
    head_.clear();
    fmt::format_to(std::back_inserter(head_), "HTTP/1.1 {} {}\r\nContent-Type: {}\r\n{}", response.status,
                   std::string_view(phrase), response.content_type, framing);
    head_ += date_line();
    for (const auto& [name, value] : response.headers) head_.append(name).append(": ").append(value).append("\r\n");
    if (!keep_alive_) head_ += "Connection: close\r\n";
    if (keep_alive_ && !chunked_) head_ += "Connection: keep-alive\r\n";
    head_ += "\r\n";
  }

  // After whatever head_ holds. The pieces are not all empty, since an empty chunk ends the answer.
  void write_chunk(std::vector<Piece> pieces, Executor::Task sent) {
    pieces_ = std::move(pieces);
    std::vector<asio::const_buffer> buffers(1);
    for (const Piece& piece : pieces_) buffers.push_back(asio::buffer(*piece));
    if (chunked_) {
      head_ += fmt::format("{:x}\r\n", asio::buffer_size(buffers));
      buffers.emplace_back("\r\n", 2);
    }
    buffers.front() = asio::buffer(head_);
    write(buffers, std::move(sent));
  }

  void write(const std::vector<asio::const_buffer>& buffers, Executor::Task sent) {
    const auto progress = [this](error_code error, std::size_t /*bytes*/) -> std::size_t {
      allow(1);
      return error ? 0 : kLargeRead;
    };
    auto done = [self = shared_from_this(), sent = std::move(sent)](error_code error, std::size_t /*bytes*/) {
      if (error) return self->close();
      self->pieces_.clear();
      self->allow(kIdleTimeouts);
      sent();
    };
    tls_ ? asio::async_write(*tls_, buffers, progress, std::move(done))
         : asio::async_write(socket_, buffers, progress, std::move(done));
  }

  void finish() {
    std::string().swap(body_);
    if (keep_alive_) return next_request();
    // Closing with input unread would reset the connection, and the client could lose the answer.
    error_code ignored;
    socket_.shutdown(tcp::socket::shutdown_send, ignored);
    allow(1);
    if (!is_answered_early_) discard();  // the read of its body does that
  }

  void discard() {
    read_some(kLargeRead, [self = shared_from_this()](error_code error, std::size_t /*bytes*/) {
      error ? self->close() : self->discard();
    });
  }

  // Moving the deadline costs no system call: the timer only looks at it now and then.
  void allow(int timeouts) { deadline_ = monotonic_now() + timeouts * site_->timeout; }

  void watch_deadline() {
    timer_.expires_after(std::chrono::microseconds(site_->timeout / 4));
    timer_.async_wait([self = shared_from_this()](error_code /*error*/) {
      self->socket_.is_open() && monotonic_now() < self->deadline_ ? self->watch_deadline() : self->close();
    });
  }

  void close() {
    if (progress_) std::exchange(progress_, nullptr)->abandoned = true;
    error_code ignored;
    socket_.close(ignored);
    timer_.cancel();
  }

  std::shared_ptr<Site> site_;
  ExecutorPtr loop_;
  tcp::socket socket_;
  net::Credentials::Tls context_;
  std::optional<asio::ssl::stream<tcp::socket&>> tls_;
  asio::steady_timer timer_;
  Micros deadline_ = 0;

  beast::flat_buffer input_;
  std::optional<beast::http::request_parser<beast::http::string_body>> parser_;
  std::optional<Welcome> welcome_;
  bool keep_alive_ = false;
  bool chunked_ = true;  // the client knows HTTP/1.1
  bool head_only_ = false;
  bool is_reading_ = false;
  bool is_answered_early_ = false;

  job_pool::ProgressPtr progress_;  // until the answer of a call that may take long begins
  Micros asked_at_ = kNever;        // until the answer begins
  std::shared_ptr<std::atomic<bool>> client_left_ = std::make_shared<std::atomic<bool>>(false);
  bool looks_for_client_ = false;
  bool changes_ = false;
  bool wants_reports_ = false;
  bool reporting_ = false;  // a report is being written, so the answer has to wait
  Executor::Task after_report_;

  Backlog backlog_;
  std::size_t counted_bytes_ = 0;
  bool watches_backlog_ = false;

  std::string head_;
  std::string body_;
  std::vector<Piece> pieces_;
};

template <class Continuation>
void Exchange::on_connection(Continuation step) const {
  // Only its own thread may come to hold the last reference to a connection.
  loop_->post([weak = connection_, step = std::move(step)]() mutable {
    if (const auto connection = weak.lock()) step(*connection);
  });
}

void Exchange::respond(Response response) const {
  if (loop_->runs_this_thread()) {
    if (const auto connection = connection_.lock()) connection->respond(std::move(response));
    return;
  }
  on_connection([response = std::move(response)](Connection& to) mutable { to.respond(std::move(response)); });
}

void Exchange::resume(Verdict verdict) const {
  on_connection([verdict = std::move(verdict)](Connection& to) mutable { to.resume(std::move(verdict)); });
}

void Exchange::respond_early(Response response) const {
  if (const auto connection = connection_.lock()) connection->respond_early(std::move(response));
}

void Exchange::break_off() const {
  on_connection([](Connection& to) { to.break_off(); });
}

void Exchange::begin(Response start, Executor::Task sent) const {
  on_connection([start = std::move(start), sent = std::move(sent)](Connection& to) mutable {
    to.begin(std::move(start), std::move(sent));
  });
}

void Exchange::send(std::vector<Piece> pieces, Executor::Task sent) const {
  on_connection([pieces = std::move(pieces), sent = std::move(sent)](Connection& to) mutable {
    to.send(std::move(pieces), std::move(sent));
  });
}

void Exchange::count_in(Backlog backlog) const {
  on_connection([backlog = std::move(backlog)](Connection& to) { to.count_in(backlog); });
}

void Exchange::end() const {
  on_connection([](Connection& to) { to.end(); });
}

namespace {

// Deals new connections out to the loops in turn.
class Acceptor : public std::enable_shared_from_this<Acceptor> {
 public:
  Acceptor(Executor& thread, const tcp::endpoint& address, std::shared_ptr<Site> site, std::vector<ExecutorPtr> loops)
      : thread_(thread), acceptor_(thread.context(), address), site_(std::move(site)), loops_(std::move(loops)) {}

  [[nodiscard]] std::uint16_t port() const { return acceptor_.local_endpoint().port(); }

  void accept() {
    // Clients must not take the descriptors that the store, the peers and the agents need.
    if (site_->connections >= most_connections_ || !net::has_room_for(net::Visitor::client, acceptor_.native_handle()))
      return pause();
    const ExecutorPtr& loop = loops_[turn_++ % loops_.size()];
    acceptor_.async_accept(loop->context(), [self = shared_from_this(), loop](error_code error, tcp::socket socket) {
      if (error) return self->pause();
      loop->post(
          [connection = std::make_shared<Connection>(self->site_, loop, std::move(socket))] { connection->start(); });
      self->accept();
    });
  }

 private:
  void pause() {
    thread_.post_after(20 * kMillisecond, [self = shared_from_this()] { self->accept(); });
  }

  Executor& thread_;
  tcp::acceptor acceptor_;
  std::shared_ptr<Site> site_;
  std::vector<ExecutorPtr> loops_;
  std::size_t turn_ = 0;
  std::size_t most_connections_ = net::open_file_limit() / 2;
};

}  // namespace

Listener::Listener(const Settings& settings, std::vector<ExecutorPtr> loops, Handler& handler) {
  const std::shared_ptr<Site> site(new Site{handler, settings.timeout, settings.credentials});
  try {
    const tcp::endpoint address(asio::ip::make_address(settings.host), settings.port);
    auto acceptor = std::make_shared<Acceptor>(thread_, address, site, std::move(loops));
    port_ = acceptor->port();
    thread_.post([acceptor] { acceptor->accept(); });
  } catch (const boost::system::system_error& error) {
    throw InputError(fmt::format("cannot listen on {}:{}: {}", settings.host, settings.port, error.code().message()));
  }
}

Listener::~Listener() = default;

}  // namespace hollowmere::api::http
