// `token` and `certificate`.

#include <absl/strings/escaping.h>
#include <absl/time/time.h>
#include <algorithm>
#include <boost/json/serialize.hpp>
#include <filesystem>
#include <set>

#include "api/gate.h"
#include "base/error.h"
#include "cli/remote.h"
#include "cli/stamps.h"
#include "cli/terminal.h"
#include "format/document.h"
#include "format/text.h"
#include "net/certificates.h"

namespace hollowmere::cli {
namespace {

namespace json = boost::json;
using client::field_of;
using client::list_of;
using client::text_of;

// The operand of an action that needs one.
std::string operand(const Arguments& arguments, const char* name) {
  if (!arguments.has(name)) throw InputError(fmt::format("{} needs a {}", arguments.text("ACTION"), name));
  return arguments.text(name);
}

void change(client::Client& client, std::string method, std::string target, const json::object& body = {}) {
  client::body_of(client.call({std::move(method), std::move(target), body.empty() ? "" : json::serialize(body)}));
}

void list_tokens(client::Client& client, bool as_json) {
  const json::value reply = client::get(client, "/v1/tokens");
  if (as_json) return print_json(reply);
  Table table({"TOKEN", "ROLE", "CREATED", "BY"});
  for (const json::value& token : list_of(reply, "tokens")) {
    const json::value& created = field_of(token, "created");
    const char* mark = token.as_object().contains("suspended") ? " (suspended)" : "";
    table.add({text_of(token, "name"), text_of(token, "role") + mark, local_time(field_of(created, "at")),
               author_text(created)});
  }
  list_of(reply, "tokens").empty() ? remark("No named tokens.") : table.print();
}

void create_token(client::Client& client, const Arguments& arguments) {
  const std::string name = operand(arguments, "NAME");
  const std::string secret = std::string(api::kTokenPrefix) + absl::BytesToHexString(net::random_bytes(24));
  change(client, "PUT", "/v1/tokens/" + client::escape(name),
         {{"role", arguments.text("--role")}, {"sha256", net::sha256_of(secret)}});
  if (arguments.json()) return print_json({{"name", name}, {"role", arguments.text("--role")}, {"token", secret}});
  print_line(secret);
  remark("Only its hash is stored, so it cannot be shown again. Use it with --token-file or HOLLOWMERE_TOKEN.");
}

int token(const Arguments& arguments) {
  const std::string action = arguments.text("ACTION");
  if (action != "create" && action != "list" && action != "revoke" && action != "confirm")
    throw InputError("the action is create, list, revoke or confirm, not " + format::quote(action));
  client::Client client(settings_of(arguments));
  if (action == "list") list_tokens(client, arguments.json());
  if (action == "create") create_token(client, arguments);
  if (action == "revoke") {
    const std::string name = operand(arguments, "NAME");
    change(client, "DELETE", "/v1/tokens/" + client::escape(name));
    arguments.json() ? print_json({{"revoked", name}}) : say("Revoked the token {}.", name);
  }
  if (action == "confirm") {
    const std::string name = operand(arguments, "NAME");
    change(client, "POST", "/v1/tokens/" + client::escape(name) + "/confirm");
    arguments.json() ? print_json({{"confirmed", name}}) : say("Confirmed the token {}.", name);
  }
  return kOk;
}

// As many digits of a key's hash as the list shows.
constexpr std::size_t kShortHash = 16;

void print_certificates(const json::value& reply) {
  Table table({"CERTIFICATE", "KEY", "ISSUER", "EXPIRES"});
  const auto key_of = [](const json::value& one) { return text_of(one, "key_sha256").substr(0, kShortHash); };
  for (const json::value& one : list_of(reply, "certificates"))
    table.add({text_of(one, "name"), key_of(one), text_of(one, "issuer"), local_time(field_of(one, "expires"))});
  list_of(reply, "certificates").empty() ? remark("This cluster uses no certificates.") : table.print();
  if (list_of(reply, "revoked").empty()) return;
  Table revoked({"REVOKED", "KEY", "AT", "BY"});
  for (const json::value& one : list_of(reply, "revoked")) {
    const json::value& stamp = field_of(one, "revoked");
    revoked.add({text_of(one, "name"), key_of(one), local_time(field_of(stamp, "at")), author_text(stamp)});
  }
  print_line("");
  revoked.print();
}

// The certificates that any controller sees in use, and that are not revoked. An agent need not be connected to all.
std::vector<net::Certificate> certificates_in_use(const client::Settings& settings) {
  std::vector<net::Certificate> all;
  std::set<std::string> revoked;
  const auto take = [&](const json::value& reply) {
    for (const json::value& one : list_of(reply, "revoked")) revoked.insert(text_of(one, "key_sha256"));
    for (const json::value& one : list_of(reply, "certificates")) {
      const std::string key = text_of(one, "key_sha256");
      if (std::ranges::count(all, key, &net::Certificate::key_sha256) > 0) continue;
      absl::Time since;
      absl::ParseTime(absl::RFC3339_full, text_of(one, "valid_from"), &since, nullptr);
      all.push_back({text_of(one, "name"), text_of(one, "issuer"), key, absl::ToUnixMicros(since)});
      for (const json::value& node : list_of(one, "nodes")) all.back().nodes.emplace_back(node.as_string());
    }
  };
  client::Client any(settings);
  take(client::get(any, "/v1/certificates"));
  for (std::size_t index = 0; settings.endpoints.size() > 1 && index < settings.endpoints.size(); ++index) {
    client::Settings one = settings.only(index);
    one.patience_us = kSecond;
    one.wait_for_controllers = false;
    const client::Response reply = client::Client(one).call({.target = "/v1/certificates"});
    if (reply.status == 200) take(client::body_of(reply));
  }
  std::erase_if(all, [&](const net::Certificate& one) { return revoked.contains(one.key_sha256); });
  return all;
}

// By its file, or by its name or key among those in use.
net::Certificate find_certificate(std::vector<net::Certificate> in_use, const std::string& given) {
  if (std::filesystem::is_regular_file(given))
    return format::naming(given, [&] { return net::describe(net::read_whole(given)); });
  std::erase_if(in_use, [&](const net::Certificate& one) {
    return one.name != given && !(given.size() >= kShortHash && one.key_sha256.starts_with(given));
  });
  if (in_use.size() == 1) return in_use.front();
  if (!in_use.empty())
    throw InputError(format::quote(given) + " is the name of several certificates; give the key of one");
  throw InputError(format::quote(given) + " is no file, and no certificate that is in use; give its cert.pem");
}

std::string short_key(const net::Certificate& certificate) { return certificate.key_sha256.substr(0, kShortHash); }

// With which its nodes were last served, by agents that have no connection to the controller that is asked.
std::vector<std::string> last_keys_of(client::Client& client, const net::Certificate& certificate) {
  const auto is_its_own = [&](const json::value& node) {
    return std::ranges::count(certificate.nodes, std::string_view(node.as_string())) > 0;
  };
  std::vector<std::string> keys;
  const json::value reply = client::get(client, "/v1/certificates");
  for (const json::value& one : list_of(reply, "absent")) {
    if (std::ranges::any_of(list_of(one, "nodes"), is_its_own)) keys.push_back(text_of(one, "key"));
  }
  return keys;
}

std::string effect_on_absent(std::vector<std::string> last_keys, const std::string& revoked) {
  if (last_keys.empty())
    return "No controller has a connection from it, so whether it holds this key or another is not known.";
  std::erase(last_keys, revoked);
  if (last_keys.empty())
    return "It is not connected, and last used this key. So it is shut out, unless it has been given another since.";
  return fmt::format(
      "It is not connected, and is NOT shut out: it last used the key {}. To shut it out, revoke the file with that "
      "key too.",
      last_keys.front());
}

// The key is revoked whatever is in use, since it may have been stolen. But the operator usually means to shut its
// holder out, so it is a success only if that has no other key in use, or has been renewed since.
int revoke(client::Client& client, const Arguments& arguments) {
  const std::string given = operand(arguments, "CERTIFICATE");
  std::vector<net::Certificate> others = certificates_in_use(settings_of(arguments));
  const net::Certificate found = find_certificate(others, given);
  if (found.name == found.issuer) throw InputError("that is an authority; replace it with `certs --add-authority`");
  const std::vector<std::string> last_keys = last_keys_of(client, found);
  json::object body{{"name", found.name}, {"key_sha256", found.key_sha256}};
  change(client, "POST", "/v1/certificates/revoked", body);

  const bool was_in_use =
      std::erase_if(others, [&](const auto& one) { return one.key_sha256 == found.key_sha256; }) > 0;
  // An agent is named after its first node, so one whose nodes have changed can be connected under another name.
  std::erase_if(others, [&](const net::Certificate& one) {
    const bool shares_a_node = std::ranges::find_first_of(one.nodes, found.nodes) != one.nodes.end();
    return one.name != found.name && (was_in_use || !shares_a_node);
  });
  std::ranges::sort(others, {}, &net::Certificate::not_before_us);
  const bool has_missed = !others.empty() && others.front().not_before_us <= found.not_before_us;
  if (arguments.json()) {
    body["was_in_use"] = was_in_use;
    json::array& keys = body["other_keys_in_use"].emplace_array();
    for (const net::Certificate& other : others) keys.emplace_back(other.key_sha256);
    body["last_keys"] = json::array(last_keys.begin(), last_keys.end());
    print_json(body);
  } else if (!has_missed) {
    const std::string effect =
        !others.empty() ? fmt::format("It goes on working with its newer key {}.", short_key(others.front()))
        : was_in_use ? "Its connections end within a second. No controller has seen a newer key of it, so it is shut "
                       "out unless it shows one at once."
                     : effect_on_absent(last_keys, short_key(found));
    say("Revoked {} (key {}). {}", found.name, short_key(found), effect);
  }
  if (!has_missed) return kOk;
  complain(
      fmt::format("{0} is NOT shut out: it works on with the key {1}. Only the key {2} is revoked now. To shut it "
                  "out, run `hollowmere certificate revoke {1}`",
                  found.name, short_key(others.front()), short_key(found)));
  return kFaultOrChanges;
}

int certificate(const Arguments& arguments) {
  const std::string action = arguments.text("ACTION");
  if (action != "list" && action != "revoke")
    throw InputError("the action is list or revoke, not " + format::quote(action) + "; `certs` makes and renews them");
  client::Client client(settings_of(arguments));
  if (action == "revoke") return revoke(client, arguments);
  const json::value reply = client::get(client, "/v1/certificates");
  arguments.json() ? print_json(reply) : print_certificates(reply);
  return kOk;
}

const Registration kToken({
    "Controllers",
    "token",
    "Create, list or revoke named tokens. A change's author is the name of its token",
    with_connection({{"ACTION", "create, list, revoke, or confirm one that a restore has suspended", Option::required},
                     {"NAME", "Of the person or program that will use it"},
                     {"--role", "read, write, or admin, which may also manage tokens and certificates",
                      Option::optional, "write"},
                     kMessage}),
    token,
});

const Registration kCertificate({
    "Controllers",
    "certificate",
    "List the certificates that are in use, or revoke one for good",
    with_connection({{"ACTION", "list or revoke", Option::required},
                     {"CERTIFICATE", "Its cert.pem, or its name or key from the list"},
                     kMessage}),
    certificate,
});

}  // namespace
}  // namespace hollowmere::cli
