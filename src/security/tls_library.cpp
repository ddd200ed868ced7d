// An OpenSSL provider (see provider(7)) that re-exports part of the default one, and replaces two of its operations.
#include "security/tls_library.h"

#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/params.h>
#include <openssl/provider.h>
#include <sodium.h>

#include <array>
#include <string_view>
#include <vector>

#include "base/error.h"

namespace feedrelay {
namespace {

constexpr const char* kProviderName = "feedrelay";
constexpr size_t kKeyBytes = 32;
// SHA-1 only identifies a parsed certificate in memory. libssl disables Ed25519 certificates unless ECDSA exists, for
// which no key can be loaded.
constexpr std::array<std::pair<int, std::string_view>, 10> kUnchangedAlgorithms{{{OSSL_OP_DIGEST, "SHA2-256"},
                                                                                 {OSSL_OP_DIGEST, "SHA1"},
                                                                                 {OSSL_OP_CIPHER, "AES-128-GCM"},
                                                                                 {OSSL_OP_MAC, "HMAC"},
                                                                                 {OSSL_OP_KDF, "TLS13-KDF"},
                                                                                 {OSSL_OP_RAND, "CTR-DRBG"},
                                                                                 {OSSL_OP_RAND, "SEED-SRC"},
                                                                                 {OSSL_OP_KEYMGMT, "ED25519"},
                                                                                 {OSSL_OP_KEYEXCH, "X25519"},
                                                                                 {OSSL_OP_SIGNATURE, "ECDSA"}}};

template <class Function>
OSSL_DISPATCH make_dispatch(int function_id, Function* function) {
  return {function_id, reinterpret_cast<void (*)()>(function)};
}

template <class Function>
Function* find_function(const OSSL_ALGORITHM& algorithm, int function_id) {
  const OSSL_DISPATCH* entry = algorithm.implementation;
  for (; entry->function_id != function_id; ++entry) FEEDRELAY_CHECK(entry->function_id != 0);
  return reinterpret_cast<Function*>(entry->function);
}

// The default provider's implementation of `name`, whose properties contain `property`.
OSSL_ALGORITHM find_algorithm(const OSSL_PROVIDER* provider, int operation_id, std::string_view name,
                              std::string_view property = "") {
  int is_uncacheable = 0;
  for (const OSSL_ALGORITHM* entry = OSSL_PROVIDER_query_operation(provider, operation_id, &is_uncacheable);; ++entry) {
    FEEDRELAY_CHECK(entry != nullptr && entry->algorithm_names != nullptr);
    const std::string_view names = entry->algorithm_names;
    if (names.substr(0, names.find(':')) == name &&
        std::string_view(entry->property_definition).find(property) != std::string_view::npos)
      return *entry;
  }
}

struct DefaultProvider {
  OSSL_PROVIDER* handle = OSSL_PROVIDER_load(nullptr, "default");
  void* context = OSSL_PROVIDER_get0_provider_ctx(handle);
  OSSL_ALGORITHM ed25519_keys = find_algorithm(handle, OSSL_OP_KEYMGMT, "ED25519");
  OSSL_ALGORITHM x25519_keys = find_algorithm(handle, OSSL_OP_KEYMGMT, "X25519");
};

const DefaultProvider& get_default_provider() {
  static const DefaultProvider provider;
  return provider;
}

// The context of a signature operation, in the form that libsodium takes: the seed, then the public key.
struct SignatureKey {
  std::array<uint8_t, crypto_sign_SECRETKEYBYTES> bytes{};
  bool has_seed = false;

  uint8_t* get_public_key() { return &bytes[kKeyBytes]; }
};

void* create_signature_key(void* /*provider_context*/, const char* /*properties*/) { return new SignatureKey; }

void* copy_signature_key(void* context) { return new SignatureKey(*static_cast<SignatureKey*>(context)); }

void free_signature_key(void* context) {
  sodium_memzero(context, sizeof(SignatureKey));
  delete static_cast<SignatureKey*>(context);
}

int load_signature_key(void* context, const char* digest_name, void* key_data, const OSSL_PARAM* /*parameters*/) {
  if (key_data == nullptr || (digest_name != nullptr && *digest_name != '\0')) return 0;
  auto& key = *static_cast<SignatureKey*>(context);
  std::array<OSSL_PARAM, 3> parts{{OSSL_PARAM_octet_string(OSSL_PKEY_PARAM_PRIV_KEY, key.bytes.data(), kKeyBytes),
                                   OSSL_PARAM_octet_string(OSSL_PKEY_PARAM_PUB_KEY, key.get_public_key(), kKeyBytes),
                                   OSSL_PARAM_END}};
  const int result = find_function<OSSL_FUNC_keymgmt_get_params_fn>(
      get_default_provider().ed25519_keys, OSSL_FUNC_KEYMGMT_GET_PARAMS)(key_data, parts.data());
  key.has_seed = parts[0].return_size == kKeyBytes;
  return result == 1 && parts[1].return_size == kKeyBytes ? 1 : 0;
}

// With a null `signature`, only returns the size.
int sign_message(void* context, uint8_t* signature, size_t* signature_size, size_t capacity, const uint8_t* message,
                 size_t message_size) {
  *signature_size = crypto_sign_BYTES;
  if (signature == nullptr) return 1;
  const auto& key = *static_cast<SignatureKey*>(context);
  if (!key.has_seed || capacity < crypto_sign_BYTES) return 0;
  return crypto_sign_detached(signature, nullptr, message, message_size, key.bytes.data()) == 0 ? 1 : 0;
}

int verify_message(void* context, const uint8_t* signature, size_t signature_size, const uint8_t* message,
                   size_t message_size) {
  if (signature_size != crypto_sign_BYTES) return 0;
  const uint8_t* public_key = static_cast<SignatureKey*>(context)->get_public_key();
  return crypto_sign_verify_detached(signature, message, message_size, public_key) == 0 ? 1 : 0;
}

// The context of a key generation is the selection of the parts to generate.
void* start_key_generation(void* /*provider_context*/, int selection, const OSSL_PARAM* /*parameters*/) {
  return new int(selection);
}

void finish_key_generation(void* selection) { delete static_cast<int*>(selection); }

void* generate_x25519_key(void* selection, OSSL_CALLBACK* /*on_progress*/, void* /*argument*/) {
  const DefaultProvider& provider = get_default_provider();
  void* key = find_function<OSSL_FUNC_keymgmt_new_fn>(provider.x25519_keys, OSSL_FUNC_KEYMGMT_NEW)(provider.context);
  // libssl generates an empty key to receive the peer's share.
  if (key == nullptr || (*static_cast<int*>(selection) & OSSL_KEYMGMT_SELECT_KEYPAIR) == 0) return key;
  std::array<uint8_t, crypto_kx_SECRETKEYBYTES> private_key;
  std::array<uint8_t, crypto_kx_PUBLICKEYBYTES> public_key;
  const std::array<OSSL_PARAM, 3> parts{
      {OSSL_PARAM_octet_string(OSSL_PKEY_PARAM_PRIV_KEY, private_key.data(), private_key.size()),
       OSSL_PARAM_octet_string(OSSL_PKEY_PARAM_PUB_KEY, public_key.data(), public_key.size()), OSSL_PARAM_END}};
  const auto import_key = find_function<OSSL_FUNC_keymgmt_import_fn>(provider.x25519_keys, OSSL_FUNC_KEYMGMT_IMPORT);
  FEEDRELAY_CHECK(crypto_kx_keypair(public_key.data(), private_key.data()) == 0 &&
                  import_key(key, OSSL_KEYMGMT_SELECT_KEYPAIR, parts.data()) == 1);
  sodium_memzero(private_key.data(), private_key.size());
  return key;
}

// The only parameter is the group name, which can only be X25519.
int ignore_parameters(void* /*context*/, const OSSL_PARAM* /*parameters*/) { return 1; }

const OSSL_PARAM* list_generation_parameters(void* /*context*/, void* /*provider_context*/) {
  static const std::array<OSSL_PARAM, 2> parameters{
      {OSSL_PARAM_utf8_string(OSSL_PKEY_PARAM_GROUP_NAME, nullptr, 0), OSSL_PARAM_END}};
  return parameters.data();
}

// Every list of algorithms or functions ends with an empty entry.
struct Algorithms {
  Algorithms() {
    const DefaultProvider& provider = get_default_provider();
    for (const OSSL_DISPATCH* entry = provider.x25519_keys.implementation; entry->function_id != 0; ++entry) {
      if (entry->function_id < OSSL_FUNC_KEYMGMT_GEN_INIT || entry->function_id > OSSL_FUNC_KEYMGMT_GEN_CLEANUP)
        x25519_functions.push_back(*entry);
    }
    x25519_functions.emplace_back();
    add_algorithm(OSSL_OP_KEYMGMT, "X25519").implementation = x25519_functions.data();
    add_algorithm(OSSL_OP_SIGNATURE, "ED25519").implementation = signature_functions.data();
    add_algorithm(OSSL_OP_DECODER, "ED25519", "structure=SubjectPublicKeyInfo");
    for (const auto& [operation_id, name] : kUnchangedAlgorithms) add_algorithm(operation_id, name);
    for (std::vector<OSSL_ALGORITHM>& list : by_operation) list.emplace_back();
  }

  OSSL_ALGORITHM& add_algorithm(int operation_id, std::string_view name, std::string_view property = "") {
    return by_operation.at(static_cast<size_t>(operation_id))
        .emplace_back(find_algorithm(get_default_provider().handle, operation_id, name, property));
  }

  std::vector<OSSL_DISPATCH> x25519_functions{
      make_dispatch(OSSL_FUNC_KEYMGMT_GEN_INIT, start_key_generation),
      make_dispatch(OSSL_FUNC_KEYMGMT_GEN_SET_PARAMS, ignore_parameters),
      make_dispatch(OSSL_FUNC_KEYMGMT_GEN_SETTABLE_PARAMS, list_generation_parameters),
      make_dispatch(OSSL_FUNC_KEYMGMT_GEN, generate_x25519_key),
      make_dispatch(OSSL_FUNC_KEYMGMT_GEN_CLEANUP, finish_key_generation)};
  std::array<OSSL_DISPATCH, 8> signature_functions{
      make_dispatch(OSSL_FUNC_SIGNATURE_NEWCTX, create_signature_key),
      make_dispatch(OSSL_FUNC_SIGNATURE_DUPCTX, copy_signature_key),
      make_dispatch(OSSL_FUNC_SIGNATURE_FREECTX, free_signature_key),
      make_dispatch(OSSL_FUNC_SIGNATURE_DIGEST_SIGN_INIT, load_signature_key),
      make_dispatch(OSSL_FUNC_SIGNATURE_DIGEST_SIGN, sign_message),
      make_dispatch(OSSL_FUNC_SIGNATURE_DIGEST_VERIFY_INIT, load_signature_key),
      make_dispatch(OSSL_FUNC_SIGNATURE_DIGEST_VERIFY, verify_message)};
  std::array<std::vector<OSSL_ALGORITHM>, OSSL_OP__HIGHEST + 1> by_operation;
};

const OSSL_ALGORITHM* query_operation(void* /*provider_context*/, int operation_id, int* is_uncacheable) {
  // Never destroyed: OpenSSL's exit handler may run after static destructors.
  static const Algorithms* const algorithms = new Algorithms;
  *is_uncacheable = 0;
  const auto index = static_cast<size_t>(operation_id);
  return index < algorithms->by_operation.size() ? algorithms->by_operation[index].data() : nullptr;
}

int get_capabilities(void* /*provider_context*/, const char* capability, OSSL_CALLBACK* callback, void* argument) {
  return OSSL_PROVIDER_get_capabilities(get_default_provider().handle, capability, callback, argument);
}

int initialize_provider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*core_functions*/,
                        const OSSL_DISPATCH** provider_functions, void** provider_context) {
  static const std::array<OSSL_DISPATCH, 3> functions{
      make_dispatch(OSSL_FUNC_PROVIDER_QUERY_OPERATION, query_operation),
      make_dispatch(OSSL_FUNC_PROVIDER_GET_CAPABILITIES, get_capabilities)};
  *provider_functions = functions.data();
  // The re-exported algorithms expect it.
  *provider_context = get_default_provider().context;
  return 1;
}

OSSL_LIB_CTX* create_tls_library() {
  OSSL_LIB_CTX* library = OSSL_LIB_CTX_new();
  FEEDRELAY_CHECK(sodium_init() >= 0 && library != nullptr &&
                  OSSL_PROVIDER_add_builtin(library, kProviderName, initialize_provider) == 1 &&
                  OSSL_PROVIDER_load(library, kProviderName) != nullptr);
  return library;
}

}  // namespace

OSSL_LIB_CTX* get_tls_library() {
  static OSSL_LIB_CTX* const library = create_tls_library();
  return library;
}

}  // namespace feedrelay
