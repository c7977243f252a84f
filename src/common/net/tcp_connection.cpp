#include "net/tcp_connection.h"

#include <fmt/format.h>
#include <linux/pkt_sched.h>
#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <boost/endian/conversion.hpp>

#include "net/certificates.h"
#include "net/greeting.h"
#include "net/handshakes.h"

namespace hollowmere::net {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

// TCP_RTO_MIN_US and TCP_DELACK_MAX_US, which older headers lack.
constexpr int kTcpRtoMinUs = 45;
constexpr int kTcpDelackMaxUs = 46;
constexpr int kSendAgainAfterUs = 20 * kMillisecond;  // beyond the round trip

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
constexpr std::size_t kFirstBuffer = 1 << 10;  // thousands of quiet agents should cost little
constexpr std::size_t kBusyBuffer = 256 << 10;
constexpr std::size_t kKeptBuffer = 2 << 20;
constexpr const char* kHungUp = "it hung up during the handshake; its log may say why";

}  // namespace

ConnectionPtr connect(Loop& loop, const Address& address, Channel channel, const Credentials& credentials,
                      const Limits& limits, Handlers handlers, Rank rank, Handshakes* handshakes) {
  auto made = std::make_shared<TcpConnection>(tcp::socket(loop.context()), credentials, limits, std::move(handlers),
                                              handshakes);
  made->dial(address, channel, rank);
  return made;
}

TcpConnection::TcpConnection(Socket socket, Credentials credentials, const Limits& limits, Handlers handlers,
                             Handshakes* handshakes)
    : socket_(std::move(socket)),
      credentials_(std::move(credentials)),
      handshakes_(handshakes),
      timer_(socket_.get_executor()),
      limits_(limits),
      handlers_(std::move(handlers)) {}

// Opening.

void TcpConnection::dial(const Address& address, Channel channel, Rank rank) {
  dialer_ = true;
  rank_ = rank;
  give_up_after(limits_.connect_us, "it does not answer");
  dial_ = Dial::start(socket_.get_executor(), address,
                      [self = shared_from_this(), channel](Socket socket, const std::string& failure) {
                        if (!socket.is_open()) return self->fail(failure);
                        self->socket_ = std::move(socket);
                        self->greet(channel);
                      });
}

void TcpConnection::greet(Channel channel) {
  const Continuation prove = [this] { write_all(proof(true), [this] { check_proof([this] { open(); }); }); };
  const Continuation hear_greeting = [this, prove] {
    if (const auto why = mismatch(transcript_, input_)) return fail(*why);
    transcript_ += input_;
    secure(prove);
  };
  tune(channel);
  transcript_ = make_greeting(channel, credentials_.tls() != nullptr, rank_);
  write_all(transcript_, [this, hear_greeting] { read_exactly(kGreetingBytes, hear_greeting); });
}

void TcpConnection::answer(const std::string& greeting, std::function<Handlers(const ConnectionPtr&)> adopt,
                           Letterbox* letterbox) {
  const Channel channel = *channel_in(greeting);
  rank_ = place_in(greeting);
  letterbox_ = letterbox;
  tune(channel);
  const std::string ours =
      make_greeting(channel, credentials_.tls() != nullptr, letterbox != nullptr ? letterbox->number() : 0);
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
  // A repair takes about ten messages in a row, and by default each one that is lost waits for 200 ms, then 400, and so
  // on. Linux before 6.15 knows only the first of these options.
  set(IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
  set(IPPROTO_TCP, kTcpRtoMinUs, kSendAgainAfterUs);
  set(IPPROTO_TCP, kTcpDelackMaxUs, kSendAgainAfterUs);
  // When this host's link is full, the log and the verdicts overtake the agents' tables and the clients' answers.
  if (channel != Channel::agent && channel != Channel::bulk) set(SOL_SOCKET, SO_PRIORITY, TC_PRIO_INTERACTIVE);
  // Without these, a host that lost power leaves its connections open for many minutes.
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, channel == Channel::agent ? 5 : 1);  // postcards leave thousands of those idle
  set(IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set(IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(limits_.unconfirmed_us / kMillisecond));
  give_up_after(limits_.handshake_us, "it did not prove itself in time");
}

void TcpConnection::secure(Continuation next) {
  Credentials::Tls context = credentials_.tls();
  if (!context) {
    // With the ports in the proof, a local user who takes over a stopped controller's port cannot relay it.
    error_code gone;
    const auto near = socket_.local_endpoint(gone).port();
    const auto far = socket_.remote_endpoint(gone).port();
    transcript_ += fmt::format("{} {}", dialer_ ? near : far, dialer_ ? far : near);
    identity_ = {.controller = true, .every_node = true};
    return next();
  }
  tls_.emplace(std::move(context), dialer_);
  if (dialer_) return shake_hands(true, std::move(next));
  read_encrypted([this, next = std::move(next)] { shake_hands(true, next); });
}

void TcpConnection::shake_hands(bool is_first_step, Continuation next) {
  if (handshakes_ == nullptr) return end_step(take_step(kNever), next);
  // The far end gives up when this one would. A line that served those who are about to do so would finish nobody.
  const Micros left_us = (timer_.expiry() - std::chrono::steady_clock::now()) / std::chrono::microseconds(1);
  const Micros latest = is_first_step ? monotonic_now() + left_us - limits_.handshake_us / 5 : kNever;
  if (is_first_step) leave_line_on_hang_up();
  handshakes_->add({is_first_step, rank_}, [self = shared_from_this(), home = socket_.get_executor(), latest,
                                            next = std::move(next)]() mutable {
    if (self->state_ == State::closed) return;
    Step step = self->take_step(latest);
    asio::post(
        home, [self = std::move(self), step = std::move(step), next = std::move(next)] { self->end_step(step, next); });
  });
}

void TcpConnection::leave_line_on_hang_up() {
  is_in_line_ = true;
  socket_.async_wait(Socket::wait_read, [self = shared_from_this()](const error_code& error) {
    pollfd look{self->socket_.native_handle(), POLLRDHUP, 0};
    if (!error && self->is_in_line_ && ::poll(&look, 1, 0) > 0) self->fail(kHungUp);
  });
}

TcpConnection::Step TcpConnection::take_step(Micros latest) try {
  if (monotonic_now() > latest) return {.failure = "the line for handshakes was too long"};
  return {.is_last = tls_->shake_hands(unread_)};
} catch (const TlsError& error) {
  return {.failure = error.what()};
}

void TcpConnection::end_step(const Step& step, const Continuation& next) {
  is_in_line_ = false;
  if (state_ == State::closed) return;
  tls_->take_output(writing_);
  write_as_it_is([this, step, next] {
    if (step.failure) return fail(*step.failure);
    if (step.is_last) return identify(next);
    read_encrypted([this, next] { shake_hands(false, next); });
  });
}

void TcpConnection::identify(const Continuation& next) {
  const X509& shown = tls_->far_certificate();
  identity_ = identity_in(shown);
  certificate_ = describe(shown);
  identity_.key_sha256 = certificate_.key_sha256;
  if (std::ranges::binary_search(credentials_.revoked(), certificate_.key_sha256)) return fail(kIsRevoked);
  if (dialer_ && !identity_.controller) return fail("its certificate is not a controller's");
  next();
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
  filled_ = 0;
  if (tls_) {
    use_ = credentials_.note_use(certificate_);
    review_regularly();
    if (state_ != State::open) return;
  }
  begin_postcards();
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
  if (ends_at_ == kNever && tls_->context() != credentials_.tls())
    ends_at_ = monotonic_now() + static_cast<Micros>(random_number() % kRenewWithin);
  if (credentials_.identity().controller && std::exchange(revocations_told_, revoked.size()) != revoked.size())
    queue(fmt::to_string(fmt::join(revoked, "")), kRevocations);
  return true;
}

void TcpConnection::review_regularly() {
  if (state_ != State::open || muted_ || !review()) return;
  // Most connections send one large table, and little ever after.
  if (writing_.empty()) {
    for (std::string* buffer : {&queued_, &writing_}) buffer->shrink_to_fit();
  }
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
  while (state_ == State::open && tls_ && decrypt()) deliver();
  if (state_ != State::open) return;
  const auto room = tls_ ? room_for_encrypted() : asio::buffer(input_) + filled_;
  socket_.async_read_some(room, [this, self = shared_from_this()](const error_code& error, std::size_t count) {
    if (error) return fail(error == asio::error::eof ? "it closed the connection" : error.message());
    if (tls_) {
      unread_ = {encrypted_.data(), count};
    } else {
      filled_ += count;
      deliver();
    }
    read_frames();
  });
}

asio::mutable_buffer TcpConnection::room_for_encrypted() {
  const bool was_full = encrypted_.empty() || unread_.data() == encrypted_.data() + encrypted_.size();
  unread_ = {};
  if (was_full) encrypted_.resize(std::clamp(2 * encrypted_.size(), kFirstBuffer, kBusyBuffer));
  return asio::buffer(encrypted_);
}

bool TcpConnection::decrypt() try {
  const std::size_t count = tls_->decrypt(unread_, std::span(input_).subspan(filled_));
  filled_ += count;
  return count > 0;
} catch (const TlsError& error) {
  fail(error.what());
  return false;
}

void TcpConnection::deliver() {
  std::string_view rest(input_.data(), filled_);
  while (rest.size() >= kLengthBytes && state_ == State::open && review()) {
    const std::uint32_t head = boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(rest.data()));
    const std::size_t length = head & ~(kRevocations | kUnfinished);
    if (length > limits_.frame_bytes) return fail(fmt::format("it sent a frame of {} bytes", length));
    if (rest.size() < kLengthBytes + length) break;
    ++frames_taken_;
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
  if (asker_ && !asker_->unanswered.empty()) append(std::exchange(asker_->unanswered, {}), 0);  // or this overtakes it
  append(frame, flag);
  write_queued();
}

void TcpConnection::append(std::string_view frame, std::uint32_t flag) {
  do {
    const std::string_view part = frame.substr(0, limits_.frame_bytes);
    frame.remove_prefix(part.size());
    std::array<unsigned char, kLengthBytes> length{};
    boost::endian::store_little_u32(length.data(),
                                    static_cast<std::uint32_t>(part.size()) | flag | (frame.empty() ? 0 : kUnfinished));
    queued_.append(reinterpret_cast<const char*>(length.data()), length.size()).append(part);
    ++frames_sent_;
  } while (!frame.empty());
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
  write_from(0);
}

// A long frame is encrypted a piece at a time, so that the loop's other connections get their turns.
void TcpConnection::write_from(std::size_t offset) try {
  std::string_view bytes = std::string_view(writing_).substr(offset, tls_ ? kBusyBuffer : writing_.size());
  const std::size_t end = offset + bytes.size();
  if (tls_) {
    tls_->encrypt(bytes);
    tls_->take_output(writing_encrypted_);
    bytes = writing_encrypted_;
  }
  const auto whole = [](const error_code& error, std::size_t) { return error ? 0 : kKeptBuffer; };
  auto done = [this, self = shared_from_this(), end](const error_code& error, std::size_t) {
    if (error) return fail(error.message());
    if (end < writing_.size()) return write_from(end);
    writing_.clear();
    writing_in_parts_ = 0;
    if (writing_.capacity() > kKeptBuffer) writing_.shrink_to_fit();
    write_queued();
  };
  asio::async_write(socket_, asio::buffer(bytes), whole, std::move(done));
} catch (const TlsError& error) {
  fail(error.what());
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
  end_postcards();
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
    if (error) return self->fail(error == asio::error::eof ? kHungUp : error.message());
    if (self->state_ != State::closed) next();
  };
}

void TcpConnection::read_exactly(std::size_t count, Continuation next) {
  input_.resize(count);
  filled_ = 0;
  tls_ ? decrypt_until_full(next) : asio::async_read(socket_, asio::buffer(input_), then(std::move(next)));
}

void TcpConnection::decrypt_until_full(const Continuation& next) {
  while (filled_ < input_.size() && decrypt()) continue;
  if (state_ == State::closed) return;
  filled_ == input_.size() ? next() : read_encrypted([this, next] { decrypt_until_full(next); });
}

void TcpConnection::read_encrypted(Continuation next) {
  socket_.async_read_some(room_for_encrypted(),
                          [this, done = then(std::move(next))](const error_code& error, std::size_t count) {
                            unread_ = {encrypted_.data(), count};
                            done(error, count);
                          });
}

void TcpConnection::write_all(std::string bytes, Continuation next) try {
  writing_ = std::move(bytes);
  if (tls_) {
    tls_->encrypt(writing_);
    tls_->take_output(writing_);
  }
  write_as_it_is(std::move(next));
} catch (const TlsError& error) {
  fail(error.what());
}

void TcpConnection::write_as_it_is(Continuation next) {
  asio::async_write(socket_, asio::buffer(writing_), then([this, next = std::move(next)] {
                      writing_.clear();
                      next();
                    }));
}

void TcpConnection::give_up_after(Micros limit, const char* why) {
  timer_.expires_after(std::chrono::microseconds(limit));
  // A wait that has run out can no longer be cancelled, so it checks that nothing has moved on since.
  timer_.async_wait(
      [self = shared_from_this(), why, state = state_.load(), expiry = timer_.expiry()](const error_code& error) {
        if (error || self->state_ != state || self->timer_.expiry() != expiry) return;
        const auto dial = self->dial_.lock();
        self->fail(dial && !dial->has_address() ? "the name server does not answer" : why);
      });
}

}  // namespace hollowmere::net
