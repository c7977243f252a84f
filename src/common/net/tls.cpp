#include "net/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <boost/asio/ssl/context.hpp>
#include <utility>

#include "base/check.h"

namespace hollowmere::net {

// OpenSSL reads from `input_` and writes to `output_`.
const BIO_METHOD* Tls::transport() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "hollowmere");
    CHECK(made != nullptr);
    BIO_meth_set_read_ex(made, [](BIO* bio, char* room, std::size_t size, std::size_t* count) {
      std::string_view& input = static_cast<Tls*>(BIO_get_data(bio))->input_;
      *count = input.copy(room, size);
      input.remove_prefix(*count);
      *count == 0 ? BIO_set_retry_read(bio) : BIO_clear_retry_flags(bio);
      return *count == 0 ? 0 : 1;
    });
    BIO_meth_set_write_ex(made, [](BIO* bio, const char* bytes, std::size_t size, std::size_t* count) {
      static_cast<Tls*>(BIO_get_data(bio))->output_.append(bytes, size);
      *count = size;
      return 1;
    });
    BIO_meth_set_ctrl(made, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return made;
  }();
  return method;
}

void Tls::begin() {
  ssl_ = {SSL_new(context_->native_handle()), SSL_free};
  BIO* bio = BIO_new(transport());
  CHECK(ssl_ && bio != nullptr);
  BIO_set_data(bio, this);
  SSL_set_bio(ssl_.get(), bio, bio);
  SSL_set_mode(ssl_.get(), SSL_MODE_RELEASE_BUFFERS);
  is_dialer_ ? SSL_set_connect_state(ssl_.get()) : SSL_set_accept_state(ssl_.get());
}

template <class Call>
bool Tls::run(std::string_view& input, Call call) {
  // An error that other code has left on this thread would be taken for this call's.
  if (ERR_peek_error() != 0) ERR_clear_error();
  input_ = input;
  const int result = call();
  input = std::exchange(input_, {});
  if (result == 1) return true;
  if (SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ) return false;
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  throw TlsError(reason != nullptr ? reason : "it closed the connection");
}

bool Tls::shake_hands(std::string_view& input) {
  if (!ssl_) begin();
  return run(input, [&] { return SSL_do_handshake(ssl_.get()); });
}

std::size_t Tls::decrypt(std::string_view& input, std::span<char> room) {
  if (input.empty() && SSL_pending(ssl_.get()) == 0) return 0;
  std::size_t count = 0;
  return run(input, [&] { return SSL_read_ex(ssl_.get(), room.data(), room.size(), &count); }) ? count : 0;
}

void Tls::encrypt(std::string_view plain) {
  std::string_view no_input;
  std::size_t count = 0;
  if (!run(no_input, [&] { return SSL_write_ex(ssl_.get(), plain.data(), plain.size(), &count); }))
    throw TlsError("it has left a message of the handshake unfinished");
}

void Tls::take_output(std::string& bytes) {
  bytes.swap(output_);
  std::string().swap(output_);
}

const X509& Tls::far_certificate() const { return *SSL_get0_peer_certificate(ssl_.get()); }

std::string Tls::shared_secret() const {
  constexpr std::string_view kLabel = "EXPORTER-hollowmere";
  std::string secret(32, '\0');
  CHECK(SSL_export_keying_material(ssl_.get(), reinterpret_cast<unsigned char*>(secret.data()), secret.size(),
                                   kLabel.data(), kLabel.size(), nullptr, 0, 0) == 1);
  return secret;
}

}  // namespace hollowmere::net
