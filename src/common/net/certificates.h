#pragma once

// The cluster's own certificate authority. A certificate carries its holder's Identity as URI names.

#include <string>
#include <vector>

#include "net/credentials.h"

struct x509_st;

namespace hollowmere::net {

// Both in PEM.
struct Issued {
  std::string certificate;
  std::string key;
};

// Apple's systems refuse a server's certificate that spans more than 825 days, and ours begin 30 days early.
inline constexpr int kMostDaysForSafari = 794;

Issued make_authority(int days);
// `authority.certificate` may hold several. This gives the one that belongs to the key, or throws InputError.
std::string signing_certificate(const Issued& authority);

// `hosts` are the names and IP addresses under which clients reach a controller. Throws InputError if the authority's
// certificate or key cannot be read.
Issued issue(const Issued& authority, const std::string& name, const Identity& identity,
             const std::vector<std::string>& hosts, int days);

// The same with a new key, for the holder of that certificate.
Issued reissue(const Issued& authority, const std::string& certificate, int days);

// Whether `present` can stay in the place of `fresh`: it has the same names and signer, has not expired, and has its
// key.
bool serves_as(const Issued& present, const Issued& fresh);

Identity identity_in(const x509_st& certificate);
Certificate describe(const x509_st& certificate);
// The first in the text. Throws InputError.
Certificate describe(const std::string& pem);

}  // namespace hollowmere::net
