// What a TcpConnection sends and takes beside its stream.

#include <boost/asio/ip/udp.hpp>

#include "net/greeting.h"
#include "net/tcp_connection.h"

namespace hollowmere::net {

using boost::asio::ip::udp;
using boost::system::error_code;

void TcpConnection::begin_postcards() {
  const std::uint8_t box = place_in(std::string_view(transcript_).substr(kGreetingBytes));
  if (box == 0) return;
  const std::string unlike_any_other = "postcards " + (tls_ ? tls_->shared_secret() : "") + transcript_;
  seal_.emplace(make_proof(credentials_.secret(), true, unlike_any_other), box, dialer_);
  if (!dialer_) letterbox_->add(*seal_, *this);
}

void TcpConnection::end_postcards() {
  error_code ignored;
  if (asker_) asker_->socket.close(ignored);
  if (seal_ && !dialer_) letterbox_->remove(*seal_);
}

void TcpConnection::ask(std::string_view frame) {
  if (!seal_ || !dialer_ || state_ != State::open || muted_ || frame.size() > Postcard::kLongestFrame)
    return send(frame);
  const Micros now = monotonic_now();
  if (!asker_) {
    // If the socket cannot be made, no postcard gets a reply.
    error_code error;
    asker_ = std::make_unique<Asker>(udp::socket(socket_.get_executor()), PostcardTrust(now));
    const auto far = socket_.remote_endpoint(error);
    if (!error) asker_->socket.connect({far.address(), far.port()}, error);
    if (!error) asker_->socket.non_blocking(true, error);
    error ? void(asker_->socket.close(error)) : read_replies();
  }
  if (!asker_->unanswered.empty() && asker_->trust.is_too_soon(now)) return;
  asker_->unanswered = frame;
  asker_->asked_in = post_question(now);
}

void TcpConnection::ask_again_if_overdue(Micros now) {
  if (asker_ && !asker_->unanswered.empty() && asker_->trust.is_overdue(now)) post_question(now);
}

// Returns the postcard's number, if there is one.
std::uint64_t TcpConnection::post_question(Micros now) {
  if (!asker_->trust.holds(now)) {
    ask_on_stream();
    if (!asker_->trust.is_worth_a_try(now)) return 0;
  }
  const std::uint64_t number = asker_->trust.next(now);
  Postcard::Packet packet;
  const std::size_t length = seal_->seal({number, frames_sent_, false, asker_->unanswered}, packet);
  error_code lost;
  asker_->socket.send(boost::asio::buffer(packet, length), 0, lost);
  return number;
}

void TcpConnection::ask_on_stream() { send(std::exchange(asker_->unanswered, {})); }

void TcpConnection::read_replies() {
  auto take = [this, self = shared_from_this()](const error_code& error, std::size_t length) {
    const std::optional<Postcard> reply = error ? std::nullopt : seal_->open(asker_->packet, length);
    if (reply) take_reply(*reply);
    if (state_ == State::open) read_replies();
  };
  asker_->socket.async_receive(boost::asio::buffer(asker_->packet), std::move(take));
}

void TcpConnection::take_reply(const Postcard& reply) {
  if (!asker_->trust.note_reply(reply.number, monotonic_now())) return;
  const bool counts = reply.is_taken && (reply.frame.empty() || is_next(reply));
  if (reply.number >= asker_->asked_in && !asker_->unanswered.empty())
    counts ? asker_->unanswered.clear() : ask_on_stream();
  if (counts && !reply.frame.empty() && handlers_.on_frame) handlers_.on_frame(reply.frame);
}

bool TcpConnection::is_next(const Postcard& postcard) {
  return state_ == State::open && !muted_ && review() && postcard.frames_before == frames_taken_;
}

Postcard TcpConnection::reply_to(const Postcard& question, std::string& room) {
  const bool is_taken = !question.frame.empty() && handlers_.on_postcard && is_next(question);
  room = is_taken ? handlers_.on_postcard(question.frame) : "";
  if (room.size() > Postcard::kLongestFrame) send(std::exchange(room, {}));
  return {question.number, frames_sent_, is_taken, room};
}

}  // namespace hollowmere::net
