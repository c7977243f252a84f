#include "attachment/listener.h"

#include <fmt/format.h>
#include <grp.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <pthread.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <sys/xattr.h>
#include <algorithm>
#include <array>
#include <system_error>

#include "attachment/records.h"
#include "base/error.h"
#include "base/log.h"

namespace hollowmere::attachment {
namespace {

namespace fs = std::filesystem;

// The caller has keep-alives or frames to send, and each link takes the file system tens of microseconds.
constexpr std::size_t kMostLinksAtOnce = 100;

Descriptor new_socket() { return Descriptor(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)); }

gid_t group_named(const std::string& name) {
  const group* found = getgrnam(name.c_str());  // NOLINT(concurrency-mt-unsafe): nothing else looks up groups
  if (found == nullptr) throw InputError(fmt::format("this machine has no group \"{}\"", name));
  return found->gr_gid;
}

// An owner can give a file only to a group that it belongs to, but can name any group in the file's access list.
bool add_to_access_list(const fs::path& path, gid_t group) {
  constexpr std::uint16_t kUse = ACL_READ | ACL_WRITE;
  const struct {
    posix_acl_xattr_header header;
    std::array<posix_acl_xattr_entry, 5> entries;
  } list{{POSIX_ACL_XATTR_VERSION},
         {{{ACL_USER_OBJ, kUse}, {ACL_GROUP_OBJ, 0}, {ACL_GROUP, kUse, group}, {ACL_MASK, kUse}, {ACL_OTHER, 0}}}};
  return setxattr(path.c_str(), "system.posix_acl_access", &list, sizeof list, 0) == 0;
}

// Only the socket's own mode says who may attach, so the umask must not keep anybody from reaching it.
void make_folders(const fs::path& folder, std::error_code& error) {
  if (fs::is_directory(folder, error) || !folder.has_relative_path()) return;
  make_folders(folder.parent_path(), error);
  if (!error && fs::create_directory(folder, error))
    fs::permissions(folder, fs::perms::group_exec | fs::perms::others_exec, fs::perm_options::add, error);
}

void admit_group(const fs::path& path, const std::string& name) {
  const gid_t group = group_named(name);
  if (chown(path.c_str(), static_cast<uid_t>(-1), group) == 0) {
    fs::permissions(path, fs::perms::group_read | fs::perms::group_write, fs::perm_options::add);
  } else if (!add_to_access_list(path, group)) {
    throw InputError(
        fmt::format("cannot open {} to the group \"{}\": its file system has no access lists, so the agent "
                    "must be a member, as with SupplementaryGroups= in its unit",
                    path.string(), name));
  }
}

}  // namespace

Listener::Listener(const Settings& settings) : path_(fs::absolute(settings.socket)), socket_(new_socket()) {
  const auto must = [&](int outcome) {
    if (outcome != 0) throw std::system_error(errno, std::generic_category(), "cannot listen on " + path_.string());
  };
  std::error_code error;
  make_folders(path_.parent_path(), error);
  if (error) throw fs::filesystem_error("cannot create directories", path_.parent_path(), error);
  const ShortPath short_path(path_);
  sockaddr_un address{.sun_family = AF_UNIX};
  if (short_path.text().size() >= sizeof address.sun_path) throw InputError(path_.string() + " has too long a name");
  short_path.text().copy(address.sun_path, sizeof address.sun_path);
  const auto* name = reinterpret_cast<const sockaddr*>(&address);
  const Descriptor probe = new_socket();
  if (fs::is_socket(path_) && connect(probe.get(), name, sizeof address) != 0 && errno == ECONNREFUSED) {
    fs::remove(path_);
  }
  // Linux gives the file the socket's own mode, so it is never open to others, not even for a moment.
  must(fchmod(socket_.get(), S_IRUSR | S_IWUSR));
  must(bind(socket_.get(), name, sizeof address));
  if (!settings.group.empty()) admit_group(path_, settings.group);
  must(listen(socket_.get(), SOMAXCONN));
}

Descriptor Listener::accept() const {
  return Descriptor(accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
}

void Listener::set_nodes(const std::vector<std::string>& nodes, const SharedDevices& shared) {
  std::vector<std::pair<std::string, bool>> fresh;
  for (const std::string& node : nodes) {
    if (!has(node)) fresh.emplace_back(node, shared.contains(node) && !shared.at(node));
  }
  nodes_ = {nodes.begin(), nodes.end()};
  if (fresh.size() <= kMostLinksAtOnce) {
    for (const auto& [node, gives_way] : fresh) link(node, gives_way);
    return;
  }
  std::erase_if(linking_, [](const auto& job) { return job.wait_for(Duration()) == std::future_status::ready; });
  linking_.push_back(std::async(std::launch::async, [this, fresh = std::move(fresh)] {
    const sched_param ordinary{};  // the caller may have real-time priority
    pthread_setschedparam(pthread_self(), SCHED_OTHER, &ordinary);
    for (const auto& [node, gives_way] : fresh) link(node, gives_way);
  }));
}

void Listener::link(const std::string& node, bool gives_way) const {
  std::array<char, HM_SOCKET_NAME_BYTES> relative{};
  hm_socket_name_(node.substr(0, HM_TEXT_BYTES - 1).c_str(), relative.data());
  const fs::path name = path_.parent_path() / relative.data();
  const fs::path target = path_.lexically_relative(name.parent_path());
  std::error_code error;
  if (name == path_ || fs::read_symlink(name, error) == target) return;
  if (target.has_parent_path()) make_folders(name.parent_path(), error);
  // Another host of the device may make its link between the two steps.
  for (int tries = 0; tries == 0 || (tries < 3 && error == std::errc::file_exists); ++tries) {
    if (gives_way && fs::is_socket(name, error)) return;
    if (fs::is_symlink(name, error) && !(gives_way && fs::exists(name, error))) fs::remove(name, error);
    fs::create_symlink(target, name, error);
  }
  if (error) log(Level::warning, "no_link_to_socket", {{"node", node}, {"cause", error.message()}});
}

}  // namespace hollowmere::attachment
