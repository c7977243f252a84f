// The live page's files and the OpenAPI description.

#include "api/assets.h"

#include <algorithm>

#include "api/routes.h"

namespace hollowmere::api {
namespace {

// Trusted types make the browser refuse any text as markup, whatever a script tries.
constexpr const char* kPolicy =
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; base-uri 'none'; "
    "form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

std::string_view type_of(std::string_view name) {
  if (name.ends_with(".js")) return "text/javascript; charset=utf-8";
  if (name.ends_with(".css")) return "text/css; charset=utf-8";
  if (name.ends_with(".svg")) return "image/svg+xml";
  return name.ends_with(".html") ? "text/html; charset=utf-8" : "application/json";
}

void answer_asset(Call& call, std::string_view name) {
  const auto asset = std::ranges::find(assets(), name, &Asset::name);
  if (asset == assets().end()) return call.refuse(Reason::not_found, "the page has no such file");
  call.answer({200,
               std::string(asset->text),
               type_of(name),
               {{"Content-Security-Policy", kPolicy},
                {"X-Content-Type-Options", "nosniff"},
                {"Referrer-Policy", "no-referrer"},
                {"Cache-Control", "no-cache"}}});
}

}  // namespace

void get_asset(Call& call) { answer_asset(call, call.id.empty() ? "index.html" : call.id); }

void get_openapi(Call& call) { answer_asset(call, "openapi.json"); }

}  // namespace hollowmere::api
