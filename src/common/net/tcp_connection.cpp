#include "net/tcp_connection.h"

#include <fmt/format.h>
#include <linux/pkt_sched.h>
#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <boost/endian/conversion.hpp>

#include "net/certificates.h"
#include "net/greeting.h"

namespace hollowmere::net {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

constexpr std::size_t kLengthBytes = 4;
// In a length, it marks a controller's list of revoked keys. So an agent, or a controller that has lost its ledger,
// knows of them as soon as it has reached one controller that does.
constexpr std::uint32_t kRevocations = 1U << 31;
// More of this frame follows.
constexpr std::uint32_t kUnfinished = 1U << 30;
constexpr std::size_t kKeyDigits = 64;
constexpr const char* kIsRevoked = "its certificate is revoked";
constexpr Micros kReviewEvery = kSecond;
// Connections that predate a reload end at random within this time, so that their handshakes come one by one.
constexpr Micros kRenewWithin = 10 * kSecond;
constexpr std::size_t kFirstBuffer = 4 << 10;  // thousands of quiet agents should cost little
constexpr std::size_t kBusyBuffer = 256 << 10;
constexpr std::size_t kKeptBuffer = 2 << 20;

}  // namespace

ConnectionPtr connect(Loop& loop, const Address& address, Channel channel, const Credentials& credentials,
                      const Limits& limits, Handlers handlers, Rank rank) {
  auto made = std::make_shared<TcpConnection>(tcp::socket(loop.context()), credentials, limits, std::move(handlers));
  made->dial(address, channel, rank);
  return made;
}

TcpConnection::TcpConnection(Socket socket, Credentials credentials, const Limits& limits, Handlers handlers)
    : socket_(std::move(socket)),
      credentials_(std::move(credentials)),
      timer_(socket_.get_executor()),
      limits_(limits),
      handlers_(std::move(handlers)) {}

// Opening.

void TcpConnection::dial(const Address& address, Channel channel, Rank rank) {
  dialer_ = true;
  give_up_after(limits_.connect_us, "it does not answer");
  dial_ = Dial::start(socket_.get_executor(), address,
                      [self = shared_from_this(), channel, rank](Socket socket, const std::string& failure) {
                        if (!socket.is_open()) return self->fail(failure);
                        self->socket_ = std::move(socket);
                        self->greet(channel, rank);
                      });
}

void TcpConnection::greet(Channel channel, Rank rank) {
  const Continuation prove = [this] { write_all(proof(true), [this] { check_proof([this] { open(); }); }); };
  const Continuation hear_greeting = [this, prove] {
    if (const auto why = mismatch(transcript_, input_)) return fail(*why);
    transcript_ += input_;
    secure(prove);
  };
  tune(channel);
  transcript_ = make_greeting(channel, credentials_.tls() != nullptr, rank);
  write_all(transcript_, [this, hear_greeting] { read_exactly(kGreetingBytes, hear_greeting); });
}

void TcpConnection::answer(const std::string& greeting, std::function<Handlers(const ConnectionPtr&)> adopt) {
  const Channel channel = *channel_in(greeting);
  tune(channel);
  const std::string ours = make_greeting(channel, credentials_.tls() != nullptr);
  transcript_ = greeting + ours;
  const Continuation prove = [this, channel, adopt = std::move(adopt)] {
    if (channel != Channel::agent && !identity_.controller) return fail("its certificate is not a controller's");
    write_all(proof(false), [this, adopt] {
      handlers_ = adopt(shared_from_this());
      if (state_ == State::opening) open();
    });
  };
  // The greeting is answered even if it cannot be met, so that the far end can say what is wrong.
  write_all(ours, [this, prove, why = mismatch(ours, greeting)] {
    if (why) return fail(*why);
    secure([this, prove] { check_proof(prove); });
  });
}

void TcpConnection::tune(Channel channel) {
  const auto set = [this](int level, int option, int value) {
    setsockopt(socket_.native_handle(), level, option, &value, sizeof value);
  };
  set(IPPROTO_TCP, TCP_NODELAY, 1);
  // When this host's link is full, the log and the verdicts overtake the agents' tables and the clients' answers.
  if (channel == Channel::replica || channel == Channel::control) set(SOL_SOCKET, SO_PRIORITY, TC_PRIO_INTERACTIVE);
  // Without these, a host that lost power leaves its connections open for many minutes.
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, 1);
  set(IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set(IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(limits_.unconfirmed_us / kMillisecond));
  give_up_after(limits_.handshake_us, "it did not prove itself in time");
}

void TcpConnection::secure(Continuation next) {
  context_ = credentials_.tls();
  if (!context_) {
    // With the ports in the proof, a local user who takes over a stopped controller's port cannot relay it.
    error_code gone;
    const auto near = socket_.local_endpoint(gone).port();
    const auto far = socket_.remote_endpoint(gone).port();
    transcript_ += fmt::format("{} {}", dialer_ ? near : far, dialer_ ? far : near);
    identity_ = {.controller = true, .every_node = true};
    return next();
  }
  tls_.emplace(socket_, *context_);
  const Completion identify = then([this, next = std::move(next)] {
    const X509& shown = *SSL_get0_peer_certificate(tls_->native_handle());
    identity_ = identity_in(shown);
    certificate_ = describe(shown);
    identity_.key_sha256 = certificate_.key_sha256;
    if (std::ranges::binary_search(credentials_.revoked(), certificate_.key_sha256)) return fail(kIsRevoked);
    if (dialer_ && !identity_.controller) return fail("its certificate is not a controller's");
    next();
  });
  tls_->async_handshake(dialer_ ? asio::ssl::stream_base::client : asio::ssl::stream_base::server,
                        [identify](const error_code& error) { identify(error, 0); });
}

std::string TcpConnection::proof(bool of_dialer) const {
  return make_proof(credentials_.secret(), of_dialer, transcript_);
}

void TcpConnection::check_proof(Continuation next) {
  read_exactly(kProofBytes, [this, next = std::move(next)] {
    if (!same_proof(input_, proof(!dialer_))) return fail("it has another cluster's secret");
    next();
  });
}

void TcpConnection::open() {
  state_ = State::open;
  timer_.cancel();
  input_.assign(kFirstBuffer, '\0');
  if (tls_) {
    use_ = credentials_.note_use(certificate_);
    review_regularly();
    if (state_ != State::open) return;
  }
  if (!muted_ && handlers_.on_open) handlers_.on_open();
  write_queued();
  read_frames();
}

// Revocations and reloads.

bool TcpConnection::review() {
  const std::uint64_t version = credentials_.version();
  if (!tls_ || std::exchange(reviewed_, version) == version) return true;
  const std::vector<std::string> revoked = credentials_.revoked();
  if (std::ranges::binary_search(revoked, certificate_.key_sha256)) {
    fail(kIsRevoked);
    return false;
  }
  if (ends_at_ == kNever && context_ != credentials_.tls())
    ends_at_ = monotonic_now() + static_cast<Micros>(random_number() % kRenewWithin);
  if (credentials_.identity().controller && std::exchange(revocations_told_, revoked.size()) != revoked.size())
    queue(fmt::to_string(fmt::join(revoked, "")), kRevocations);
  return true;
}

void TcpConnection::review_regularly() {
  if (state_ != State::open || muted_ || !review()) return;
  const Micros left = ends_at_ - monotonic_now();
  if (left <= 0) return fail("it is made anew, since the certificates have changed");
  timer_.expires_after(std::chrono::microseconds(std::min(left, kReviewEvery)));
  timer_.async_wait([self = shared_from_this()](const error_code& error) {
    if (!error) self->review_regularly();
  });
}

void TcpConnection::take_revocations(std::string_view keys) {
  if (!tls_ || !identity_.controller) return fail("only a controller's certificate may revoke others");
  std::vector<std::string> list;
  for (; keys.size() >= kKeyDigits; keys.remove_prefix(kKeyDigits)) list.emplace_back(keys.substr(0, kKeyDigits));
  credentials_.revoke(list);
}

// Frames.

void TcpConnection::read_frames() {
  if (state_ != State::open) return;
  auto done = [this, self = shared_from_this()](const error_code& error, std::size_t count) {
    if (error) return fail(error == asio::error::eof ? "it closed the connection" : error.message());
    filled_ += count;
    deliver();
    read_frames();
  };
  const auto space = asio::buffer(input_.data() + filled_, input_.size() - filled_);
  tls_ ? tls_->async_read_some(space, std::move(done)) : socket_.async_read_some(space, std::move(done));
}

void TcpConnection::deliver() {
  std::string_view rest(input_.data(), filled_);
  while (rest.size() >= kLengthBytes && state_ == State::open && review()) {
    const std::uint32_t head = boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(rest.data()));
    const std::size_t length = head & ~(kRevocations | kUnfinished);
    if (length > limits_.frame_bytes) return fail(fmt::format("it sent a frame of {} bytes", length));
    if (rest.size() < kLengthBytes + length) break;
    if ((head & kRevocations) != 0) {
      take_revocations(rest.substr(kLengthBytes, length));
    } else {
      take_frame(rest.substr(kLengthBytes, length), (head & kUnfinished) == 0);
    }
    rest.remove_prefix(kLengthBytes + length);
  }
  if (rest.size() + parts_.size() > 0 && state_ == State::open && !muted_ && handlers_.on_progress)
    handlers_.on_progress();
  const bool was_full = filled_ == input_.size();
  filled_ = rest.size();
  if (rest.data() != input_.data()) std::memmove(input_.data(), rest.data(), filled_);
  // The buffer grows with what has really come, never with what a length promises.
  if (filled_ == input_.size() || (was_full && input_.size() < kBusyBuffer)) {
    input_.resize(input_.size() * 2);
  } else if (filled_ == 0 && input_.size() > kKeptBuffer) {
    std::string(kBusyBuffer, '\0').swap(input_);
  }
}

void TcpConnection::take_frame(std::string_view part, bool is_last) {
  if (parts_.size() + part.size() > limits_.whole_bytes)
    return fail(fmt::format("it sent a frame of more than {} bytes", limits_.whole_bytes));
  if (!is_last || !parts_.empty()) parts_ += part;
  if (!is_last) return;
  const std::string whole = std::exchange(parts_, {});
  if (!muted_ && handlers_.on_frame) handlers_.on_frame(whole.empty() ? part : whole);
}

void TcpConnection::send(std::string_view frame) { queue(frame, 0); }

void TcpConnection::queue(std::string_view frame, std::uint32_t flag) {
  if (state_ == State::closed || muted_) return;
  // The length of one frame says nothing about how fast the far end reads.
  if (frame.size() > limits_.frame_bytes && queued_in_parts_ + writing_in_parts_ == 0) queued_in_parts_ = frame.size();
  if (queued_.size() + writing_.size() + frame.size() > limits_.queue_bytes + queued_in_parts_ + writing_in_parts_)
    return fail("it takes data too slowly");
  do {
    const std::string_view part = frame.substr(0, limits_.frame_bytes);
    frame.remove_prefix(part.size());
    std::array<unsigned char, kLengthBytes> length{};
    boost::endian::store_little_u32(length.data(),
                                    static_cast<std::uint32_t>(part.size()) | flag | (frame.empty() ? 0 : kUnfinished));
    queued_.append(reinterpret_cast<const char*>(length.data()), length.size()).append(part);
  } while (!frame.empty());
  write_queued();
}

// The first frame leaves at once, and those that follow it in the same turn of the loop share a write.
void TcpConnection::write_queued() {
  if (state_ != State::open || !writing_.empty()) return;
  if (queued_.empty()) {
    if (muted_) close();
    return;
  }
  writing_.swap(queued_);
  writing_in_parts_ = std::exchange(queued_in_parts_, 0);
  auto done = [this, self = shared_from_this()](const error_code& error, std::size_t) {
    if (error) return fail(error.message());
    writing_.clear();
    writing_in_parts_ = 0;
    if (writing_.capacity() > kKeptBuffer) writing_.shrink_to_fit();
    write_queued();
  };
  const auto whole = [](const error_code& error, std::size_t) { return error ? 0 : kKeptBuffer; };
  if (tls_) {
    asio::async_write(*tls_, asio::buffer(writing_), whole, std::move(done));
  } else {
    asio::async_write(socket_, asio::buffer(writing_), whole, std::move(done));
  }
}

bool TcpConnection::is_confirmed() {
  int unacknowledged = 0;
  return state_ == State::open && ioctl(socket_.native_handle(), SIOCOUTQ, &unacknowledged) == 0 && unacknowledged == 0;
}

// Closing.

void TcpConnection::finish() {
  if (state_ == State::closed) return;
  muted_ = true;
  give_up_after(limits_.handshake_us, "it did not take its last frames");
  write_queued();
}

void TcpConnection::close() {
  muted_ = true;
  fail({});
}

void TcpConnection::fail(const std::string& why) {
  if (state_ == State::closed) return;
  state_ = State::closed;
  use_.reset();
  error_code ignored;
  socket_.close(ignored);
  if (const auto dial = dial_.lock()) dial->cancel();
  timer_.cancel();
  // Later, since the caller may be one of the handlers.
  asio::post(socket_.get_executor(), [self = shared_from_this(), why] {
    const Handlers handlers = std::exchange(self->handlers_, {});
    if (!self->muted_ && handlers.on_close) handlers.on_close(why);
  });
}

// Steps of the opening.

TcpConnection::Completion TcpConnection::then(Continuation next) {
  return [self = shared_from_this(), next = std::move(next)](const error_code& error, std::size_t) {
    if (error == asio::error::eof || error == asio::ssl::error::stream_truncated) {
      return self->fail("it hung up during the handshake; its log may say why");
    }
    if (error) return self->fail(error.message());
    if (self->state_ != State::closed) next();
  };
}

void TcpConnection::read_exactly(std::size_t count, Continuation next) {
  input_.resize(count);
  const Completion done = then(std::move(next));
  tls_ ? asio::async_read(*tls_, asio::buffer(input_), done) : asio::async_read(socket_, asio::buffer(input_), done);
}

void TcpConnection::write_all(std::string bytes, Continuation next) {
  writing_ = std::move(bytes);
  const Completion done = then([this, next = std::move(next)] {
    writing_.clear();
    next();
  });
  const auto all = asio::buffer(writing_);
  tls_ ? asio::async_write(*tls_, all, done) : asio::async_write(socket_, all, done);
}

void TcpConnection::give_up_after(Micros limit, const char* why) {
  timer_.expires_after(std::chrono::microseconds(limit));
  // A wait that has run out can no longer be cancelled, so it checks that nothing has moved on since.
  timer_.async_wait(
      [self = shared_from_this(), why, state = state_, expiry = timer_.expiry()](const error_code& error) {
        if (error || self->state_ != state || self->timer_.expiry() != expiry) return;
        const auto dial = self->dial_.lock();
        self->fail(dial && !dial->has_address() ? "the name server does not answer" : why);
      });
}

}  // namespace hollowmere::net
