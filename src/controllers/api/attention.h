#pragma once

// What needs attention. This is the one judgement of health: `status`, the live page and the metrics only repeat it.

#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "api/census.h"
#include "controller/request.h"
#include "net/credentials.h"

namespace hollowmere::api {

// One way in which a chain can have less than it asked for.
struct Shortfall {
  std::string_view kind;
  bool urgent = false;  // results are not arriving, or may not be
  std::string_view words;
  std::function<bool(const Chain&)> applies;
};

// The tests refer to the tables, and must not outlive them. One that needs more than the chain itself must be for
// attached chains only, or else be known to the census.
std::vector<Shortfall> shortfalls(const ledger::Tables& tables, const Census& census);

// All that is wrong in one way.
struct Problem {
  static constexpr std::size_t kMostNames = 20;

  std::string_view subject;  // cluster, controller, certificate, node, link, chain, change, program or stage
  std::string_view kind;
  bool urgent = false;
  std::string_view words;
  std::size_t count = 0;
  std::vector<std::string> names;  // the first in alphabetical order
  std::string example;             // what is the matter with one of them, if the words do not say it all

  void add(std::string_view name);
  [[nodiscard]] std::string message() const;
};

// Every kind that this controller can judge, also with a count of 0. Urgent ones come first.
std::vector<Problem> find_problems(const controller::Reply& reply, const Census& census,
                                   std::span<const net::Certificate> certificates = {});

// Of a controller, in one word.
std::string_view health_of(const health::MemberStatus& member);

// The part is not healthy, and is not merely a link of a silent node.
bool is_at_fault(const ledger::Tables& tables, PartIndex part);

}  // namespace hollowmere::api
