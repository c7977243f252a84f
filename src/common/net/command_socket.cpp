#include "net/command_socket.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <boost/asio/io_context.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>

#include "base/descriptor.h"
#include "base/error.h"
#include "net/accept.h"

namespace hollowmere::net {
namespace {

namespace asio = boost::asio;
namespace fs = std::filesystem;
using boost::system::error_code;
using Local = asio::local::stream_protocol;

constexpr std::size_t kLongestLine = 4 << 20;

struct Caller {
  Local::socket socket;
  std::string input;
  std::string answer;
};

}  // namespace

class CommandSocket::Acceptor : public std::enable_shared_from_this<Acceptor> {
 public:
  Acceptor(Loop& loop, fs::path path, Answer answer)
      : socket(loop.context(), Local()), path(std::move(path)), answer_(std::move(answer)) {}

  void listen() {
    const ShortPath short_path(path);
    if (fs::is_socket(path)) {
      error_code dead;
      Local::socket(socket.get_executor()).connect(short_path.text(), dead);
      if (dead == asio::error::connection_refused) fs::remove(path);
    }
    // Linux gives the file the socket's own mode, so it is never open to others, not even for a moment.
    fchmod(socket.native_handle(), S_IRUSR | S_IWUSR);
    socket.bind(short_path.text());
    socket.listen();
  }

  void serve(const std::shared_ptr<Caller>& caller) {
    auto heard = [self = shared_from_this(), caller](const error_code& error, std::size_t length) {
      if (error || !self->socket.is_open()) return;
      caller->answer = self->answer_to(std::string_view(caller->input).substr(0, length - 1)) + '\n';
      caller->input.erase(0, length);
      asio::async_write(caller->socket, asio::buffer(caller->answer), [self, caller](const error_code& failed, auto) {
        if (!failed) self->serve(caller);
      });
    };
    asio::async_read_until(caller->socket, asio::dynamic_buffer(caller->input, kLongestLine), '\n', heard);
  }

  Local::acceptor socket;
  fs::path path;

 private:
  std::string answer_to(std::string_view line) {
    try {
      return answer_(line);
    } catch (const InputError& error) {
      return std::string("error: ") + error.what();
    }
  }

  Answer answer_;
};

CommandSocket::CommandSocket(Loop& loop, const fs::path& path, Answer answer)
    : acceptor_(std::make_shared<Acceptor>(loop, path, std::move(answer))) {
  try {
    acceptor_->listen();
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error(fmt::format("cannot listen on {}: {}", path.string(), error.code().message()));
  }
  accept_each(acceptor_->socket,
              [self = acceptor_](Local::socket socket) { self->serve(std::make_shared<Caller>(std::move(socket))); });
}

CommandSocket::~CommandSocket() {
  std::error_code gone;
  fs::remove(acceptor_->path, gone);
  error_code ignored;
  acceptor_->socket.close(ignored);
}

std::string send_command(const fs::path& path, std::string_view line, Micros timeout) {
  asio::io_context context;
  Caller self{Local::socket(context), std::string(line) + '\n'};
  const ShortPath short_path(path);
  error_code outcome = asio::error::timed_out;
  self.socket.async_connect(short_path.text(), [&](const error_code& error) {
    if (error) {
      outcome = error;
      return;
    }
    asio::async_write(self.socket, asio::buffer(self.input), [](const error_code&, std::size_t) {});
    asio::async_read_until(self.socket, asio::dynamic_buffer(self.answer, kLongestLine), '\n',
                           [&](const error_code& failed, std::size_t) { outcome = failed; });
  });
  context.run_for(std::chrono::microseconds(timeout));
  if (outcome) throw std::runtime_error(fmt::format("{}: {}", path.string(), outcome.message()));
  self.answer.resize(self.answer.find('\n'));
  if (self.answer.starts_with("error: ")) throw std::runtime_error(fmt::format("{}: {}", path.string(), self.answer));
  return self.answer;
}

}  // namespace hollowmere::net
