#pragma once

// The one kind of Connection. Only this folder includes it, to keep Asio out of the rest.

#include <atomic>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/udp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <optional>

#include "net/connection.h"
#include "net/dial.h"
#include "net/letterbox.h"
#include "net/tls.h"

namespace hollowmere::net {

class TcpConnection final : public Connection,
                            private Letterbox::Addressee,
                            public std::enable_shared_from_this<TcpConnection> {
 public:
  using Socket = boost::asio::ip::tcp::socket;

  TcpConnection(Socket socket, Credentials credentials, const Limits& limits, Handlers handlers,
                Handshakes* handshakes);

  // One of these starts it.
  void dial(const Address& address, Channel channel, Rank rank);
  void answer(const std::string& greeting, std::function<Handlers(const ConnectionPtr&)> adopt, Letterbox* letterbox);

  void send(std::string_view frame) override;
  void ask(std::string_view frame) override;
  void ask_again_if_overdue(Micros now) override;
  void close() override;
  void finish() override;
  [[nodiscard]] bool is_confirmed() override;
  [[nodiscard]] const Identity& identity() const override { return identity_; }

 private:
  enum class State : std::uint8_t { opening, open, closed };
  using Continuation = std::function<void()>;
  using Completion = std::function<void(const boost::system::error_code&, std::size_t)>;
  // How a step of the TLS handshake has ended.
  struct Step {
    bool is_last = false;
    std::optional<std::string> failure;
  };

  // What a dialer needs for its postcards.
  struct Asker {
    boost::asio::ip::udp::socket socket;
    PostcardTrust trust;
    std::string unanswered;      // the last question, until it has had a reply or is on the stream
    std::uint64_t asked_in = 0;  // the first postcard that had it
    Postcard::Packet packet{};
  };

  void greet(Channel channel);
  void tune(Channel channel);
  void secure(Continuation next);
  void shake_hands(bool is_first_step, Continuation next);
  [[nodiscard]] Step take_step(Micros latest);
  void end_step(const Step& step, const Continuation& next);
  void leave_line_on_hang_up();
  void identify(const Continuation& next);
  [[nodiscard]] std::string proof(bool of_dialer) const;
  void check_proof(Continuation next);
  void open();

  // False if that has closed the connection.
  bool review();
  void review_regularly();
  void take_revocations(std::string_view keys);
  void queue(std::string_view frame, std::uint32_t flag);
  void append(std::string_view frame, std::uint32_t flag);

  void read_frames();
  void deliver();
  void take_frame(std::string_view part, bool is_last);
  void write_queued();
  void write_from(std::size_t offset);
  // Moves what it can from `unread_` to `input_`. False if that was nothing, or has closed the connection.
  bool decrypt();
  [[nodiscard]] boost::asio::mutable_buffer room_for_encrypted();

  void begin_postcards();
  void end_postcards();
  std::uint64_t post_question(Micros now);
  void ask_on_stream();
  void read_replies();
  void take_reply(const Postcard& reply);
  // Whether its frame may be taken now.
  bool is_next(const Postcard& postcard);
  Postcard reply_to(const Postcard& question, std::string& room) override;

  // Goes on with `next` unless the operation failed or the connection was closed meanwhile.
  Completion then(Continuation next);
  void read_exactly(std::size_t count, Continuation next);
  void decrypt_until_full(const Continuation& next);
  void read_encrypted(Continuation next);
  void write_all(std::string bytes, Continuation next);
  // Writes `writing_`.
  void write_as_it_is(Continuation next);
  void give_up_after(Micros limit, const char* why);
  void fail(const std::string& why);

  Socket socket_;
  std::weak_ptr<Dial> dial_;
  Credentials credentials_;
  Handshakes* handshakes_;
  Rank rank_ = 0;
  // While a step of the handshake waits or runs, these two and `encrypted_` are that step's alone.
  std::optional<Tls> tls_;
  std::string_view unread_;  // of encrypted_
  std::string encrypted_;    // as it came from the socket
  Certificate certificate_;  // of the far end
  std::shared_ptr<void> use_;
  std::uint64_t reviewed_ = 0;  // the credentials' version
  std::size_t revocations_told_ = 0;
  Micros ends_at_ = kNever;
  boost::asio::steady_timer timer_;
  Limits limits_;
  Handlers handlers_;
  Identity identity_;
  std::atomic<State> state_ = State::opening;
  bool dialer_ = false;
  bool is_in_line_ = false;  // for the first step of its handshake
  bool muted_ = false;       // its owner has let go of it
  // These two count what is on the stream, and may wrap around.
  std::uint32_t frames_sent_ = 0;
  std::uint32_t frames_taken_ = 0;
  Letterbox* letterbox_ = nullptr;
  std::optional<PostcardSeal> seal_;  // once it is open, if the listener takes postcards
  std::unique_ptr<Asker> asker_;
  std::string transcript_;
  std::string input_;
  std::size_t filled_ = 0;           // of input_
  std::string parts_;                // of a frame that is not whole yet
  std::size_t queued_in_parts_ = 0;  // of queued_, and then of writing_
  std::size_t writing_in_parts_ = 0;
  std::string queued_;
  std::string writing_;
  std::string writing_encrypted_;  // a piece of it
};

}  // namespace hollowmere::net
