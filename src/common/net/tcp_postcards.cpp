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
  // If the socket cannot be made, no postcard gets a reply.
  error_code error;
  if (!asker_) {
    asker_ = std::make_unique<Asker>(udp::socket(socket_.get_executor()));
    const auto far = socket_.remote_endpoint(error);
    if (!error) asker_->socket.connect({far.address(), far.port()}, error);
    if (!error) asker_->socket.non_blocking(true, error);
    error ? void(asker_->socket.close(error)) : read_replies();
  }
  const bool is_trusted = asker_->trust.holds();
  is_trusted ? void(asker_->unanswered = frame) : send(frame);
  const std::optional<std::uint64_t> number = asker_->trust.next(monotonic_now());
  if (!number) return;
  Postcard::Packet packet;
  const std::size_t length = seal_->seal({*number, frames_sent_, false, asker_->unanswered}, packet);
  asker_->socket.send(boost::asio::buffer(packet, length), 0, error);
}

void TcpConnection::ask_again_if_overdue(Micros now) {
  if (asker_ && asker_->trust.is_overdue(now)) ask_on_stream();
}

void TcpConnection::ask_on_stream() {
  if (asker_ && !asker_->unanswered.empty()) send(std::exchange(asker_->unanswered, {}));
}

void TcpConnection::read_replies() {
  auto take = [this, self = shared_from_this()](const error_code& error, std::size_t length) {
    const std::optional<Postcard> reply = error ? std::nullopt : seal_->open(asker_->packet, length);
    if (reply) take_reply(*reply);
    if (state_ == State::open) read_replies();
  };
  asker_->socket.async_receive(boost::asio::buffer(asker_->packet), std::move(take));
}

void TcpConnection::take_reply(const Postcard& reply) {
  if (!asker_->trust.note_reply(reply.number, monotonic_now()) || asker_->unanswered.empty()) return;
  if (!reply.is_taken || (!reply.frame.empty() && !is_next(reply))) return ask_on_stream();
  asker_->unanswered.clear();
  if (!reply.frame.empty() && handlers_.on_frame) handlers_.on_frame(reply.frame);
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
