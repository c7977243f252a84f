// The calls on tokens and certificates.

#include <absl/strings/ascii.h>
#include <fmt/core.h>
#include <algorithm>
#include <map>

#include "api/json.h"
#include "api/routes.h"
#include "api/writes.h"
#include "base/error.h"
#include "format/fields.h"
#include "format/write.h"
#include "ledger/suspension.h"

namespace hollowmere::api {
namespace {

using format::Field;
using format::Fields;

constexpr std::size_t kLongestName = 64;

std::string read_hash(const Field& field) {
  constexpr std::size_t kDigits = 64;
  const std::string text(field.text());
  if (text.size() != kDigits || !std::ranges::all_of(text, absl::ascii_isxdigit))
    field.must_be("a SHA-256 hash, in 64 hexadecimal digits");
  return absl::AsciiStrToLower(text);
}

const std::string& token_name(const Call& call) {
  if (const char* fault = format::name_fault(call.id)) throw InputError(fmt::format("the name {}", fault), "name");
  require_reachable(call.id, "name");
  if (call.id.size() > kLongestName)
    throw InputError(fmt::format("the name may have at most {} bytes", kLongestName), "name");
  if (call.id == kClusterAuthor) throw InputError("the name cluster stands for what nobody asked for", "name");
  if (call.id == ledger::kFileTokenName)
    throw InputError("the token admin is the one in each controller's file `token`; change it there", "name");
  return call.id;
}

void change(Call& call, decltype(ledger::Command::action) action, const std::string& canonical,
            std::string_view detail = {}) {
  WriteOptions options = unconditional_options(call);
  options.add_detail(detail);
  call.ask(options.write(std::move(action), [&] { return canonical; }), [](Call& call, controller::Reply& reply) {
    call.answer(json([&](Object& out) { out.add("revision", reply.revision); }));
  });
}

// The valid keys with which agents last registered their nodes, and that are not connected.
std::map<ledger::ShortKey, std::vector<std::string>> absent_keys(const ledger::Tables& tables,
                                                                 const std::vector<net::Certificate>& connected) {
  std::map<ledger::ShortKey, std::vector<std::string>> nodes;
  for (NodeIndex node = 0; node < tables.plant->nodes().size(); ++node) {
    const ledger::ShortKey key = tables.agent_key(node);
    if (key != 0 && tables.plant->has_part(node_part(node)) && !tables.access->has_revoked(key))
      nodes[key].push_back(tables.plant->nodes()[node].id);
  }
  for (const net::Certificate& one : connected) nodes.erase(ledger::short_key(one.key_sha256));
  return nodes;
}

}  // namespace

void list_tokens(Call& call) {
  call.ask(controller::ReadRevision{}, [](Call& call, controller::Reply& /*reply*/) {
    std::vector<ledger::Token> tokens = call.context.service.access()->tokens;
    std::ranges::sort(tokens, {}, &ledger::Token::name);
    call.answer(json([&](Object& out) {
      out.objects("tokens", tokens, [](Object& entry, const ledger::Token& token) {
        entry.add("name", token.name).add("role", name_of(token.role));
        format::write_stamp(entry.key("created"), token.created);
        if (is_suspended(token)) entry.add("suspended", true);
      });
    }));
  });
}

// The client makes the secret, so no controller sees it before it is used, and a retry gives the same token.
void put_token(Call& call) {
  const Fields body(Field(call.json()), {"role", "sha256"});
  const ledger::Token token{token_name(call), read_hash(body.get("sha256")),
                            static_cast<ledger::Role>(body.get("role").one_of({"read", "write", "admin"}))};
  change(call, ledger::CreateToken{token},
         fmt::format("token {} {} {}", name_of(token.role), token.sha256, token.name));
}

void confirm_token(Call& call) {
  call.ask(controller::ReadRevision{}, [name = token_name(call)](Call& call, controller::Reply& reply) {
    const ledger::AccessPtr access = call.context.service.access();
    const auto found = std::ranges::find(access->tokens, name, &ledger::Token::name);
    if (found == access->tokens.end())
      return call.refuse(Reason::not_found, "there is no token " + name, reply.revision);
    change(call, ledger::CreateToken{suspended(*found)}, "confirm token " + name);
  });
}

void delete_token(Call& call) { change(call, ledger::RevokeToken{token_name(call)}, "revoke token " + call.id); }

void list_certificates(Call& call) {
  call.with_ledger([](Call& call, const ledger::View& view) {
    const std::vector<net::Certificate> connected = call.context.settings.certificates();
    call.answer(json([&](Object& out) {
      out.objects("certificates", connected, [](Object& entry, const net::Certificate& one) {
        entry.add("name", one.name).add("key_sha256", one.key_sha256).add("issuer", one.issuer);
        format::write_time(entry.key("valid_from"), one.not_before_us);
        format::write_time(entry.key("expires"), one.not_after_us);
        entry.list("nodes", one.nodes);
      });
      out.objects("absent", absent_keys(*view, connected), [](Object& entry, const auto& one) {
        entry.add("key", fmt::format("{:016x}", one.first)).list("nodes", one.second);
      });
      out.objects("revoked", view->access->revoked, [](Object& entry, const ledger::RevokedKey& key) {
        entry.add("name", key.name).add("key_sha256", key.sha256);
        format::write_stamp(entry.key("revoked"), key.revoked);
      });
    }));
  });
}

void post_revocation(Call& call) {
  const Fields body(Field(call.json()), {"name", "key_sha256"});
  const ledger::RevokedKey key{read_hash(body.get("key_sha256")), std::string(body.get("name").name())};
  change(call, ledger::RevokeKey{key}, "revoke key " + key.sha256, key.name);
}

}  // namespace hollowmere::api
