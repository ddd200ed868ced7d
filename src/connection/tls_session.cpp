#include "connection/tls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <string_view>

#include "wire/handshake_datagram.h"

namespace feedrelay {
namespace {

constexpr std::string_view kExporterLabel = "EXPORTER-feedrelay-v1";

}  // namespace

TlsSession::TlsSession(const Credentials& credentials, ConnectionId local_id)
    : local_id_(local_id), ssl_(SSL_new(credentials.get_tls_context()), SSL_free) {
  BIO* input = BIO_new(BIO_s_mem());
  BIO* output = BIO_new(BIO_s_mem());
  FEEDRELAY_CHECK(ssl_ && input != nullptr && output != nullptr);
  SSL_set_bio(ssl_.get(), input, output);
  if (is_dialler_id(local_id)) {
    SSL_set_connect_state(ssl_.get());
  } else {
    SSL_set_accept_state(ssl_.get());
  }
}

void TlsSession::write_input(Bytes input) {
  ERR_clear_error();
  const int size = static_cast<int>(input.size());
  FEEDRELAY_CHECK(size == 0 || BIO_write(SSL_get_rbio(ssl_.get()), input.data(), size) == size);
}

TlsSession::Step TlsSession::process_flight(Bytes flight) {
  write_input(flight);
  const int error = SSL_get_error(ssl_.get(), SSL_do_handshake(ssl_.get()));
  ERR_clear_error();

  BIO* output_bio = SSL_get_wbio(ssl_.get());
  Buffer output(BIO_ctrl_pending(output_bio));
  if (output.size() > kMaxFlightBytes) return {Status::kFailed, {}};
  BIO_read(output_bio, output.data(), static_cast<int>(output.size()));
  if (error == SSL_ERROR_NONE) return {Status::kComplete, std::move(output)};
  if (error == SSL_ERROR_WANT_READ && !output.empty()) return {Status::kInProgress, std::move(output)};
  return {SSL_get_verify_result(ssl_.get()) == X509_V_OK ? Status::kFailed : Status::kUntrusted, std::move(output)};
}

Result<HandshakeResult> TlsSession::export_result(size_t path_count) const {
  const X509* certificate = SSL_get0_peer_certificate(ssl_.get());
  if (certificate == nullptr) return make_error("the peer sent no certificate");
  Result<Identity> peer = read_identity(certificate);
  if (!peer) return tl::unexpected(peer.error());

  const bool is_dialler = is_dialler_id(local_id_);
  std::array<uint8_t, sizeof(ConnectionId) + 1> context;
  store_integer(context.data(), is_dialler ? get_opposite_id(local_id_) : local_id_);
  context.back() = static_cast<uint8_t>(path_count);
  std::array<DirectionKeys, 2> keys;  // The dialler's send keys, then the acceptor's.
  FEEDRELAY_CHECK(SSL_export_keying_material(ssl_.get(), reinterpret_cast<uint8_t*>(keys.data()), sizeof keys,
                                             kExporterLabel.data(), kExporterLabel.size(), context.data(),
                                             context.size(), 1) == 1);
  return HandshakeResult{std::move(*peer), keys[is_dialler ? 0 : 1], keys[is_dialler ? 1 : 0]};
}

bool TlsSession::verify_alert(Bytes record) {
  // OpenSSL also accepts unencrypted alerts, which anybody could forge.
  if (record.empty() || record.front() != SSL3_RT_APPLICATION_DATA) return false;
  write_input(record);
  uint8_t byte = 0;
  SSL_read(ssl_.get(), &byte, 1);
  ERR_clear_error();
  return (SSL_get_shutdown(ssl_.get()) & SSL_RECEIVED_SHUTDOWN) != 0;
}

}  // namespace feedrelay
