#include "server/backup.h"

#include <sys/stat.h>
#include <unistd.h>

#include "base/error.h"
#include "cli/remote.h"
#include "cli/terminal.h"
#include "format/document.h"
#include "net/credentials.h"

namespace hollowmere::cli {
namespace {

namespace fs = std::filesystem;

// A file is replaced whole or not at all, by a rename. That must not hit a link, a pipe or a device.
void save(fs::path path, std::string_view bytes) {
  if (fs::is_other(path)) return format::save_text(path, bytes);
  while (fs::is_symlink(path)) path = path.parent_path() / fs::read_symlink(path);
  net::write_private(path, bytes);
}

// By whatever name, such as /dev/stdout. A summary would be printed into the backup.
bool is_standard_output(const std::string& file) {
  struct stat named {};
  struct stat output {};
  return file == "-" || (stat(file.c_str(), &named) == 0 && fstat(STDOUT_FILENO, &output) == 0 &&
                         named.st_dev == output.st_dev && named.st_ino == output.st_ino);
}

int backup(const Arguments& arguments) {
  const std::string file = arguments.text("FILE");
  const bool is_printed = is_standard_output(file);
  if (is_printed && isatty(STDOUT_FILENO) != 0) throw InputError("a backup is not text; pipe it, or name a file");
  const client::Response response = client::Client(settings_of(arguments)).call({.target = "/v1/backup"});
  if (response.status != 200) throw client::ApiError(response);
  const Revision revision = server::decode_backup(response.body).tables.revision;
  if (is_printed) {
    print_bytes(response.body);
    return kOk;
  }
  save(file, response.body);
  if (arguments.json()) {
    print_json({{"file", file}, {"revision", revision}, {"bytes", response.body.size()}});
  } else {
    say("Saved revision {} to {} ({} bytes). `init --backup` and `up --backup` restore it.", revision, file,
        response.body.size());
  }
  return kOk;
}

const Registration kBackup({
    "Controllers",
    "backup",
    "Save the plant and the ledger, at one revision, to a file",
    with_connection({{"FILE", "Only its owner can read it; - is standard output", Option::required}}),
    backup,
});

}  // namespace
}  // namespace hollowmere::cli
