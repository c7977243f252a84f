#include "controller/grounds.h"

#include <boost/json/array.hpp>
#include <boost/json/value.hpp>

namespace hollowmere::controller {

boost::json::object describe(const Grounds& grounds) {
  boost::json::array witnesses;
  for (const Grounds::Word& word : grounds.words) {
    boost::json::object witness{{"node", word.node}, {"controller", word.controller}, {"age_us", word.age_us}};
    if (word.silent_us) witness["silent_us"] = *word.silent_us;
    witnesses.push_back(std::move(witness));
  }
  return {{grounds.is_link ? "link" : "node", grounds.part},
          {"condition", name_of(grounds.condition)},
          {"witnesses", std::move(witnesses)},
          {"commit_us", grounds.commit_us}};
}

}  // namespace hollowmere::controller
