#include "transport/connection/tls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <string_view>

#include "core/security/protocol_version.h"
#include "core/wire/handshake_datagram.h"

namespace feedrelay {
namespace {

constexpr std::string_view kExporterLabel = "EXPORTER-feedrelay-v1";
// The token that identifies the key travels beside the ClientHello, where the acceptor reads it before any TLS work.
constexpr std::array<uint8_t, 1> kPskIdentity{0};
constexpr std::array<uint8_t, 2> kCipherSuite{0x13, 0x01};  // TLS_AES_128_GCM_SHA256

}  // namespace

TlsSession::TlsSession(const Credentials& credentials, ConnectionId local_id, std::optional<Resumption> resumption,
                       SoftwareVersion own_version)
    : local_id_(local_id),
      resumption_(std::move(resumption)),
      versions_{std::move(own_version)},
      ssl_(SSL_new(credentials.get_tls_context()), SSL_free) {
  BIO* input = BIO_new(BIO_s_mem());
  BIO* output = BIO_new(BIO_s_mem());
  FEEDRELAY_CHECK(ssl_ && input != nullptr && output != nullptr);
  SSL_set_bio(ssl_.get(), input, output);
  if (is_dialler_id(local_id)) {
    SSL_set_connect_state(ssl_.get());
  } else {
    SSL_set_accept_state(ssl_.get());
  }
  attach_version_exchange(ssl_.get(), versions_);
  if (resumption_) enable_resumption();
}

SSL_SESSION* TlsSession::create_psk_session(SSL* ssl) {
  const Block& secret = static_cast<const TlsSession*>(SSL_get_app_data(ssl))->resumption_.value().secret;
  SSL_SESSION* session = SSL_SESSION_new();
  FEEDRELAY_CHECK(session != nullptr && SSL_SESSION_set1_master_key(session, secret.data(), secret.size()) == 1 &&
                  SSL_SESSION_set_cipher(session, SSL_CIPHER_find(ssl, kCipherSuite.data())) == 1 &&
                  SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION) == 1);
  return session;
}

void TlsSession::enable_resumption() {
  SSL_set_app_data(ssl_.get(), this);
  // A server that verifies its peers resumes no session without an ID context.
  FEEDRELAY_CHECK(is_dialler_id(local_id_) ||
                  SSL_set_session_id_context(ssl_.get(), kPskIdentity.data(), kPskIdentity.size()) == 1);
  SSL_set_psk_use_session_callback(ssl_.get(), [](SSL* ssl, const EVP_MD* /*digest*/, const uint8_t** identity,
                                                  size_t* size, SSL_SESSION** session) {
    *identity = kPskIdentity.data();
    *size = kPskIdentity.size();
    *session = create_psk_session(ssl);
    return 1;
  });
  SSL_set_psk_find_session_callback(ssl_.get(),
                                    [](SSL* ssl, const uint8_t* /*identity*/, size_t /*size*/, SSL_SESSION** session) {
                                      *session = create_psk_session(ssl);
                                      return 1;
                                    });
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
  const Resumption* resumption = resumption_ && is_resumed() ? &*resumption_ : nullptr;
  if (resumption == nullptr && certificate == nullptr) return make_error("the peer sent no certificate");
  Result<Identity> peer = resumption != nullptr ? resumption->peer : read_identity(certificate);
  if (!peer) return tl::unexpected(peer.error());

  const bool is_dialler = is_dialler_id(local_id_);
  std::array<uint8_t, sizeof(ConnectionId) + 1> context;
  store_integer(context.data(), is_dialler ? get_opposite_id(local_id_) : local_id_);
  context.back() = static_cast<uint8_t>(path_count);
  std::array<DirectionKeys, 2> keys;  // The dialler's send keys, then the acceptor's.
  FEEDRELAY_CHECK(SSL_export_keying_material(ssl_.get(), reinterpret_cast<uint8_t*>(keys.data()), sizeof keys,
                                             kExporterLabel.data(), kExporterLabel.size(), context.data(),
                                             context.size(), 1) == 1);
  const uint8_t* protocol = nullptr;
  unsigned protocol_size = 0;
  SSL_get0_alpn_selected(ssl_.get(), &protocol, &protocol_size);
  return HandshakeResult{
      .peer = std::move(*peer),
      .send_keys = keys[is_dialler ? 0 : 1],
      .receive_keys = keys[is_dialler ? 1 : 0],
      .protocol_version = parse_protocol_version({reinterpret_cast<const char*>(protocol), protocol_size}),
      .is_resumed = resumption != nullptr,
      .issuer = resumption != nullptr ? resumption->issuer : std::nullopt,
      .peer_version = versions_.peer_version};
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
