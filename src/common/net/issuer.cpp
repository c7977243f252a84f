#include "net/issuer.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>
#include <algorithm>

#include "base/error.h"

namespace hollowmere::net {
namespace {

namespace fs = std::filesystem;

constexpr const char* kAuthorityFolder = "authority";
constexpr const char* kAuthorityKeyFile = "ca-key.pem";
constexpr const char* kReplacedFolder = "replaced";
constexpr int kAuthorityDays = 30 * 365;

// A name may hold anything, a slash too.
std::string as_file_name(const std::string& name) {
  std::string escaped;
  for (const unsigned char c : name) {
    const bool plain = absl::ascii_isalnum(c) || c == '-' || c == '_' || c == '.' || c >= 0x80;
    escaped += plain ? std::string(1, static_cast<char>(c)) : fmt::format("%{:02X}", c);
  }
  // A file's name has at most 255 bytes.
  constexpr std::size_t kLongest = 249;
  if (escaped.size() <= kLongest) return escaped;
  std::size_t kept = kLongest - 17;
  while ((escaped[kept] & 0xC0) == 0x80) --kept;
  return escaped.substr(0, kept) + '~' + sha256_of(name).substr(0, 16);
}

}  // namespace

Issuer::Issuer(fs::path root, int days) : root_(std::move(root)), days_(days) {
  const fs::path folder = root_ / kAuthorityFolder;
  if (!exists(root_) && fs::exists(root_) && !folders().empty()) {
    throw InputError(
        fmt::format("{} has certificates, but not their authority. Put {} back, or name an empty directory",
                    root_.string(), folder.string()));
  }
  make_loopback_credentials(folder);
  if (!fs::exists(folder / kAuthorityFile)) {
    const Issued made = make_authority(kAuthorityDays);
    write_private(folder / kAuthorityKeyFile, made.key);
    write_private(folder / kAuthorityFile, made.certificate);
  }
  require_private(folder / kAuthorityKeyFile);
  authority_ = {read_whole(folder / kAuthorityFile), read_whole(folder / kAuthorityKeyFile)};
}

bool Issuer::exists(const fs::path& root) { return fs::exists(root / kAuthorityFolder / kAuthorityFile); }

fs::path Issuer::controller(std::size_t index, std::vector<std::string> hosts) const {
  hosts.insert(hosts.end(), {"localhost", "127.0.0.1", "::1"});
  const std::string name = fmt::format("controller-{}", index);
  const Issued own = issue(authority_, name, {.controller = true}, hosts, days_);
  return fill(name, {kAuthorityFile, kSecretFile, kTokenFile, kReadTokenFile}, unless_present(name, own));
}

fs::path Issuer::agent(const std::string& name, std::vector<std::string> nodes) const {
  const Issued own = issue(authority_, "agent", {.nodes = std::move(nodes)}, {}, days_);
  const std::string folder = "agent-" + as_file_name(name);
  return fill(folder, {kAuthorityFile, kSecretFile}, unless_present(folder, own));
}

const Issued* Issuer::unless_present(const std::string& name, const Issued& fresh) const try {
  const Issued present{read_whole(root_ / name / kCertificateFile), read_whole(root_ / name / kKeyFile)};
  return serves_as(present, fresh) ? nullptr : &fresh;
} catch (const InputError&) {
  return &fresh;  // one of the files is missing
}

fs::path Issuer::client() const { return fill("client", {kAuthorityFile, kTokenFile, kReadTokenFile}, nullptr); }

std::vector<fs::path> Issuer::folders() const {
  std::vector<fs::path> found;
  for (const fs::directory_entry& entry : fs::directory_iterator(root_)) {
    const fs::path& folder = entry.path();
    if (folder.filename() != kAuthorityFolder && fs::exists(folder / kAuthorityFile)) found.push_back(folder);
  }
  std::ranges::sort(found);
  return found;
}

std::vector<fs::path> Issuer::renew() const { return renew(folders()); }

std::vector<fs::path> Issuer::renew(const std::vector<fs::path>& chosen) const {
  std::vector<fs::path> renewed;
  for (const fs::path& folder : chosen) {
    if (!fs::exists(folder / kCertificateFile)) continue;
    const Issued own = reissue(authority_, read_whole(folder / kCertificateFile), days_);
    renewed.push_back(fill(folder.filename(), {kAuthorityFile}, &own));
  }
  return renewed;
}

std::vector<fs::path> Issuer::add_authority() {
  const Issued made = make_authority(kAuthorityDays);
  // If the key is then not written, the old one still has its certificate here.
  write_private(root_ / kAuthorityFolder / kAuthorityFile, made.certificate + authority_.certificate);
  write_private(root_ / kAuthorityFolder / kAuthorityKeyFile, made.key);
  authority_ = {made.certificate + authority_.certificate, made.key};
  return spread_authorities();
}

std::vector<fs::path> Issuer::drop_old_authorities() {
  const std::string newest = signing_certificate(authority_);
  for (const fs::path& folder : folders()) {
    const fs::path file = folder / kCertificateFile;
    if (fs::exists(file) && describe(read_whole(file)).issuer != describe(newest).name)
      throw InputError(file.string() + " is signed by an old authority; first --renew, and give out the new files");
  }
  write_private(root_ / kAuthorityFolder / kAuthorityFile, authority_.certificate = newest);
  return spread_authorities();
}

std::vector<fs::path> Issuer::spread_authorities() const {
  std::vector<fs::path> all = folders();
  for (const fs::path& folder : all) write_private(folder / kAuthorityFile, authority_.certificate);
  return all;
}

// Its key stays valid, and the file is then the way to revoke it.
void Issuer::keep_replaced(const fs::path& folder) const {
  if (!fs::exists(folder / kCertificateFile)) return;
  const std::string old = read_whole(folder / kCertificateFile);
  const fs::path archive = root_ / kAuthorityFolder / kReplacedFolder / folder.filename();
  for (const fs::path& level : {archive.parent_path(), archive}) {
    fs::create_directory(level);
    fs::permissions(level, fs::perms::owner_all);
  }
  write_private(archive / (sha256_of(old).substr(0, 16) + ".pem"), old);
}

fs::path Issuer::fill(const std::string& name, std::initializer_list<const char*> shared, const Issued* own) const {
  fs::path folder = root_ / name;
  fs::create_directory(folder);
  fs::permissions(folder, fs::perms::owner_all);
  for (const char* file : shared) write_private(folder / file, read_whole(root_ / kAuthorityFolder / file));
  if (own != nullptr) {
    keep_replaced(folder);
    write_private(folder / kKeyFile, own->key);
    write_private(folder / kCertificateFile, own->certificate);
  }
  return folder;
}

}  // namespace hollowmere::net
