#include "net/certificates.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <arpa/inet.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <algorithm>
#include <memory>

#include "base/check.h"
#include "base/error.h"
#include "net/address.h"

namespace hollowmere::net {
namespace {

constexpr std::string_view kControllerName = "hollowmere:controller";
constexpr std::string_view kAgentName = "hollowmere:agent";
constexpr std::string_view kNodePrefix = "hollowmere:node:";  // and the id in base 64, since a URI is ASCII

template <auto kFree>
struct Free {
  void operator()(auto* pointer) const { kFree(pointer); }
};
using Key = std::unique_ptr<EVP_PKEY, Free<EVP_PKEY_free>>;
using Certificate = std::unique_ptr<X509, Free<X509_free>>;
using Buffer = std::unique_ptr<BIO, Free<BIO_free>>;

Buffer reader_of(const std::string& text) { return Buffer(BIO_new_mem_buf(text.data(), text.size())); }

template <class Write>
std::string written_by(Write write) {
  const Buffer buffer(BIO_new(BIO_s_mem()));
  CHECK(write(buffer.get()) == 1);
  char* data = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(buffer.get(), &data));
  return {data, size};
}

// A certificate for a new key, until it is signed.
class Draft {
 public:
  Draft(const std::string& name, int days) {
    CHECK(key_ && certificate_);
    X509* draft = certificate_.get();
    X509_set_version(draft, X509_VERSION_3);
    ASN1_INTEGER_set_uint64(X509_get_serialNumber(draft), random_number() >> 1);
    X509_time_adj_ex(X509_getm_notBefore(draft), -30, 0, nullptr);  // a host's wall clock may be far behind
    X509_time_adj_ex(X509_getm_notAfter(draft), days, 0, nullptr);
    X509_set_pubkey(draft, key_.get());
    CHECK(X509_NAME_add_entry_by_txt(X509_get_subject_name(draft), "CN", MBSTRING_UTF8,
                                     reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1, 0) == 1);
    extend(NID_subject_key_identifier, "hash");
  }

  void extend(int kind, const std::string& value, X509* issuer = nullptr) {
    X509V3_CTX context{};
    X509V3_set_ctx(&context, issuer, certificate_.get(), nullptr, nullptr, 0);
    const std::unique_ptr<X509_EXTENSION, Free<X509_EXTENSION_free>> extension(
        X509V3_EXT_conf_nid(nullptr, &context, kind, value.c_str()));
    CHECK(extension && X509_add_ext(certificate_.get(), extension.get(), -1) == 1);
  }

  Issued sign_itself() { return sign(certificate_.get(), key_.get()); }

  Issued sign(X509* issuer, EVP_PKEY* issuer_key) {
    X509_set_issuer_name(certificate_.get(), X509_get_subject_name(issuer));
    extend(NID_authority_key_identifier, "keyid", issuer);
    CHECK(X509_sign(certificate_.get(), issuer_key, EVP_sha256()) > 0);
    return {written_by([&](BIO* out) { return PEM_write_bio_X509(out, certificate_.get()); }),
            written_by([&](BIO* out) {
              return PEM_write_bio_PrivateKey(out, key_.get(), nullptr, nullptr, 0, nullptr, nullptr);
            })};
  }

 private:
  Key key_{EVP_EC_gen("P-256")};
  Certificate certificate_{X509_new()};
};

std::string alternative_names(const Identity& identity, const std::vector<std::string>& hosts) {
  std::vector<std::string> names{"URI:" + std::string(identity.controller ? kControllerName : kAgentName)};
  for (const std::string& node : identity.nodes) {
    names.push_back("URI:" + std::string(kNodePrefix) + absl::WebSafeBase64Escape(node));
  }
  for (const std::string& host : hosts) {
    in_addr ipv4{};
    const bool numeric = host.find(':') != std::string::npos || inet_pton(AF_INET, host.c_str(), &ipv4) == 1;
    names.push_back((numeric ? "IP:" : "DNS:") + without_zone(host));
  }
  return absl::StrJoin(names, ",");
}

}  // namespace

Issued make_authority(int days) {
  Draft draft("Hollowmere " + absl::BytesToHexString(random_bytes(4)), days);
  draft.extend(NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  draft.extend(NID_key_usage, "critical,keyCertSign");
  return draft.sign_itself();
}

Issued issue(const Issued& authority, const std::string& name, const Identity& identity,
             const std::vector<std::string>& hosts, int days) {
  const Certificate issuer(PEM_read_bio_X509(reader_of(authority.certificate).get(), nullptr, nullptr, nullptr));
  const Key issuer_key(PEM_read_bio_PrivateKey(reader_of(authority.key).get(), nullptr, nullptr, nullptr));
  if (!issuer || !issuer_key || X509_check_private_key(issuer.get(), issuer_key.get()) != 1) {
    throw InputError("the authority's certificate and key are damaged, or are not a pair");
  }
  Draft draft(name, days);
  draft.extend(NID_basic_constraints, "critical,CA:FALSE");
  draft.extend(NID_key_usage, "critical,digitalSignature");
  draft.extend(NID_ext_key_usage, identity.controller ? "serverAuth,clientAuth" : "clientAuth");
  draft.extend(NID_subject_alt_name, alternative_names(identity, hosts));
  return draft.sign(issuer.get(), issuer_key.get());
}

Identity identity_in(const X509& certificate) {
  const std::unique_ptr<GENERAL_NAMES, Free<GENERAL_NAMES_free>> names(
      static_cast<GENERAL_NAMES*>(X509_get_ext_d2i(&certificate, NID_subject_alt_name, nullptr, nullptr)));
  Identity identity;
  for (int i = 0; i < sk_GENERAL_NAME_num(names.get()); ++i) {
    const GENERAL_NAME* name = sk_GENERAL_NAME_value(names.get(), i);
    if (name->type != GEN_URI) continue;
    const ASN1_STRING* bytes = name->d.uniformResourceIdentifier;
    const std::string uri(reinterpret_cast<const char*>(ASN1_STRING_get0_data(bytes)), ASN1_STRING_length(bytes));
    if (uri == kControllerName) identity.controller = true;
    std::string node;
    if (uri.starts_with(kNodePrefix) && absl::WebSafeBase64Unescape(uri.substr(kNodePrefix.size()), &node)) {
      identity.nodes.push_back(std::move(node));
    }
  }
  std::ranges::sort(identity.nodes);
  return identity;
}

}  // namespace hollowmere::net
