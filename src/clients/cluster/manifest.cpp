#include "cluster/manifest.h"

#include <fmt/core.h>
#include <boost/json/serialize.hpp>
#include <boost/json/value_from.hpp>

#include "base/error.h"
#include "format/document.h"
#include "format/fields.h"
#include "net/credentials.h"

namespace hollowmere::cluster {
namespace {

namespace fs = std::filesystem;
namespace json = boost::json;

constexpr const char* kFile = "cluster.json";

std::vector<std::string> read_texts(const format::Field& field) {
  std::vector<std::string> texts;
  for (const format::Field item : field.items()) texts.emplace_back(item.text());
  return texts;
}

std::vector<Process> read_processes(const format::Field& list, std::string_view old_dir, const fs::path& dir) {
  const std::string old_prefix = fmt::format("{}/", old_dir);
  const auto moved = [&](std::string_view text) {
    return text.starts_with(old_prefix) ? (dir / text.substr(old_prefix.size())).string() : std::string(text);
  };
  std::vector<Process> processes;
  for (const format::Field item : list.items()) {
    const format::Fields fields(item);
    Process& process = processes.emplace_back();
    process.pid = fields.get("pid").integer<pid_t>(0, std::numeric_limits<pid_t>::max());
    for (const std::string& word : read_texts(fields.get("argv"))) process.argv.push_back(moved(word));
    // The directory's own path in the arguments is what tells our processes from all others.
    const auto ours = [&](const std::string& word) { return word.starts_with((dir / "credentials").string()); };
    if (std::ranges::none_of(process.argv, ours)) {
      fields.get("argv").fail("is not a command of this cluster");
    }
    process.log = moved(fields.get("log").text());
    process.fault_socket = moved(fields.get("fault_socket").text());
    if (const auto nodes = fields.find("nodes")) {
      process.nodes = read_texts(*nodes);
    } else {
      process.url = fields.get("url").text();
      process.data_dir = moved(fields.get("data_dir").text());
    }
  }
  return processes;
}

void write_processes(std::string& out, const std::vector<Process>& processes) {
  for (const Process& process : processes) {
    json::object entry{{"pid", process.pid}};
    if (process.url.empty()) {
      entry["nodes"] = json::value_from(process.nodes);
    } else {
      entry["url"] = process.url;
      entry["data_dir"] = process.data_dir;
    }
    entry["log"] = process.log;
    entry["fault_socket"] = process.fault_socket;
    entry["argv"] = json::value_from(process.argv);
    out += (&process == processes.data() ? "\n  " : ",\n  ") + json::serialize(entry);
  }
}

}  // namespace

bool Manifest::exists(const fs::path& dir) { return fs::exists(dir / kFile); }

Manifest Manifest::load(const fs::path& dir) {
  if (!exists(dir)) throw InputError(fmt::format("{} holds no cluster: it has no {}", dir.string(), kFile));
  const std::string path = dir / kFile;
  const json::value document = format::load_document(path);
  return format::naming(path, [&] {
    const format::Fields fields{format::Field(document)};
    Manifest manifest{fs::canonical(dir),
                      std::string(fields.get("token").text()),
                      "",
                      std::string(fields.get("members").text()),
                      fields.get("traffic").number(0, 1),
                      fields.get("agents_made").integer<std::size_t>(0, std::numeric_limits<int>::max())};
    if (fields.find("ca")) manifest.ca = manifest.credentials() / "client" / net::kAuthorityFile;
    manifest.controllers = read_processes(fields.get("controllers"), fields.get("dir").text(), manifest.dir);
    manifest.agents = read_processes(fields.get("agents"), fields.get("dir").text(), manifest.dir);
    if (manifest.controllers.empty()) fields.get("controllers").fail("is empty");
    return manifest;
  });
}

void Manifest::save() const {
  std::string text = json::serialize(json::object{{"token", token},
                                                  {"dir", dir.string()},
                                                  {"members", members},
                                                  {"traffic", traffic},
                                                  {"agents_made", agents_made}});
  text.back() = ',';
  if (!ca.empty()) text += fmt::format("\"ca\":{},", json::serialize(json::string(ca)));
  text += "\n \"controllers\": [";
  write_processes(text, controllers);
  text += "],\n \"agents\": [";
  write_processes(text, agents);
  net::write_private(dir / kFile, text + "]}\n");
}

client::Settings Manifest::client_settings() const {
  client::Settings settings{.token = token, .ca_file = ca};
  for (const Process& controller : controllers) settings.endpoints.push_back(client::Endpoint::parse(controller.url));
  return settings;
}

std::string Manifest::live_page(std::size_t controller) const {
  const fs::path folder = ca.empty() ? credentials() : fs::path(ca).parent_path();
  return fmt::format("{}/#token={}", controllers.at(controller).url, net::read_secret(folder / net::kReadTokenFile));
}

}  // namespace hollowmere::cluster
