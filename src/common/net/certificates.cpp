#include "net/certificates.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <arpa/inet.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <algorithm>
#include <ctime>
#include <memory>
#include <set>
#include <utility>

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
using X509Ptr = std::unique_ptr<X509, Free<X509_free>>;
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

  void copy_extension(int kind, const X509& from) {
    const int place = X509_get_ext_by_NID(&from, kind, -1);
    if (place >= 0) CHECK(X509_add_ext(certificate_.get(), X509_get_ext(&from, place), -1) == 1);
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
  X509Ptr certificate_{X509_new()};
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

X509Ptr read_certificate(const std::string& pem) {
  X509Ptr certificate(PEM_read_bio_X509(reader_of(pem).get(), nullptr, nullptr, nullptr));
  if (!certificate) throw InputError("it holds no certificate in PEM");
  return certificate;
}

std::pair<X509Ptr, Key> signer_of(const Issued& authority) {
  Key key(PEM_read_bio_PrivateKey(reader_of(authority.key).get(), nullptr, nullptr, nullptr));
  const Buffer certificates = reader_of(authority.certificate);
  while (X509Ptr one{PEM_read_bio_X509(certificates.get(), nullptr, nullptr, nullptr)}) {
    if (key && EVP_PKEY_eq(X509_get0_pubkey(one.get()), key.get()) == 1) return {std::move(one), std::move(key)};
  }
  throw InputError("the authority's certificate and key are damaged, or are not a pair");
}

std::string common_name(const X509_NAME* name) {
  const int place = X509_NAME_get_index_by_NID(name, NID_commonName, -1);
  if (place < 0) return "unnamed";
  const ASN1_STRING* text = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(name, place));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(text)),
          static_cast<std::size_t>(ASN1_STRING_length(text))};
}

// Each in DER.
std::set<std::string> alternative_names_in(const X509& certificate) {
  const std::unique_ptr<GENERAL_NAMES, Free<GENERAL_NAMES_free>> names(
      static_cast<GENERAL_NAMES*>(X509_get_ext_d2i(&certificate, NID_subject_alt_name, nullptr, nullptr)));
  std::set<std::string> all;
  for (int i = 0; i < sk_GENERAL_NAME_num(names.get()); ++i) {
    unsigned char* bytes = nullptr;
    const int size = i2d_GENERAL_NAME(sk_GENERAL_NAME_value(names.get(), i), &bytes);
    if (size > 0) all.emplace(reinterpret_cast<const char*>(bytes), size);
    OPENSSL_free(bytes);
  }
  return all;
}

Micros wall_time_of(const ASN1_TIME* time) {
  std::tm parts{};
  return ASN1_TIME_to_tm(time, &parts) == 1 ? timegm(&parts) * kSecond : 0;
}

}  // namespace

Issued make_authority(int days) {
  Draft draft("Hollowmere " + absl::BytesToHexString(random_bytes(4)), days);
  draft.extend(NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  draft.extend(NID_key_usage, "critical,keyCertSign");
  return draft.sign_itself();
}

std::string signing_certificate(const Issued& authority) {
  const X509Ptr issuer = signer_of(authority).first;
  return written_by([&](BIO* out) { return PEM_write_bio_X509(out, issuer.get()); });
}

Issued issue(const Issued& authority, const std::string& name, const Identity& identity,
             const std::vector<std::string>& hosts, int days) {
  const auto [issuer, issuer_key] = signer_of(authority);
  Draft draft(name, days);
  draft.extend(NID_basic_constraints, "critical,CA:FALSE");
  draft.extend(NID_key_usage, "critical,digitalSignature");
  draft.extend(NID_ext_key_usage, identity.controller ? "serverAuth,clientAuth" : "clientAuth");
  draft.extend(NID_subject_alt_name, alternative_names(identity, hosts));
  return draft.sign(issuer.get(), issuer_key.get());
}

Issued reissue(const Issued& authority, const std::string& certificate, int days) {
  const auto [issuer, issuer_key] = signer_of(authority);
  const X509Ptr old = read_certificate(certificate);
  Draft draft(common_name(X509_get_subject_name(old.get())), days);
  for (const int kind : {NID_basic_constraints, NID_key_usage, NID_ext_key_usage, NID_subject_alt_name})
    draft.copy_extension(kind, *old);
  return draft.sign(issuer.get(), issuer_key.get());
}

bool serves_as(const Issued& present, const Issued& fresh) {
  const X509Ptr old(PEM_read_bio_X509(reader_of(present.certificate).get(), nullptr, nullptr, nullptr));
  const Key key(PEM_read_bio_PrivateKey(reader_of(present.key).get(), nullptr, nullptr, nullptr));
  const X509Ptr wanted = read_certificate(fresh.certificate);
  return old && key && EVP_PKEY_eq(X509_get0_pubkey(old.get()), key.get()) == 1 &&
         X509_cmp_current_time(X509_get0_notAfter(old.get())) > 0 &&
         X509_issuer_name_cmp(old.get(), wanted.get()) == 0 &&
         alternative_names_in(*old) == alternative_names_in(*wanted);
}

Certificate describe(const X509& certificate) {
  unsigned char* key = nullptr;
  const int size = std::max(0, i2d_X509_PUBKEY(X509_get_X509_PUBKEY(&certificate), &key));
  const Identity identity = identity_in(certificate);
  Certificate described{
      identity.nodes.empty() ? common_name(X509_get_subject_name(&certificate)) : "agent-" + identity.nodes.front(),
      common_name(X509_get_issuer_name(&certificate)),
      sha256_of({reinterpret_cast<const char*>(key), static_cast<std::size_t>(size)}),
      wall_time_of(X509_get0_notBefore(&certificate)),
      wall_time_of(X509_get0_notAfter(&certificate)),
      identity.nodes};
  OPENSSL_free(key);
  return described;
}

Certificate describe(const std::string& pem) { return describe(*read_certificate(pem)); }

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
