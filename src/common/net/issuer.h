#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "net/certificates.h"

namespace hollowmere::net {

// Writes the credentials directory of each process of a cluster, under one root. The root's `authority` holds the key
// that signs, the secret and the tokens. They are made once and then kept, so a later run adds or renews certificates.
class Issuer {
 public:
  // Each certificate lasts `days`.
  Issuer(std::filesystem::path root, int days);

  // Each returns the directory that it wrote. A valid certificate for the same names is kept, since its key may be in
  // use, and the directory would otherwise no longer show which key that is.
  [[nodiscard]] std::filesystem::path controller(std::size_t index, std::vector<std::string> hosts) const;
  [[nodiscard]] std::filesystem::path agent(const std::string& name, std::vector<std::string> nodes) const;
  [[nodiscard]] std::filesystem::path client() const;

  // Gives each of these directories that has a certificate a new key, and returns those.
  [[nodiscard]] std::vector<std::filesystem::path> renew(const std::vector<std::filesystem::path>& chosen) const;

  // These work on every directory that is there, and return those that they changed.
  [[nodiscard]] std::vector<std::filesystem::path> renew() const;
  // The new one signs from now on, and the old ones stay trusted.
  [[nodiscard]] std::vector<std::filesystem::path> add_authority();
  // Throws InputError if a certificate still depends on one.
  [[nodiscard]] std::vector<std::filesystem::path> drop_old_authorities();

  // Whether an Issuer has written there.
  [[nodiscard]] static bool exists(const std::filesystem::path& root);

 private:
  [[nodiscard]] std::vector<std::filesystem::path> folders() const;
  [[nodiscard]] std::vector<std::filesystem::path> spread_authorities() const;
  // Null if the directory of that name has a certificate that serves as well.
  [[nodiscard]] const Issued* unless_present(const std::string& name, const Issued& fresh) const;
  void keep_replaced(const std::filesystem::path& folder) const;
  [[nodiscard]] std::filesystem::path fill(const std::string& name, std::initializer_list<const char*> shared,
                                           const Issued* own) const;

  std::filesystem::path root_;
  int days_;
  Issued authority_;
};

}  // namespace hollowmere::net
