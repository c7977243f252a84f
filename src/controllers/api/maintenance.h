#pragma once

// What drains and what-ifs share.

#include <string_view>
#include <vector>

#include "api/json.h"
#include "format/fields.h"
#include "repair/what_if.h"

namespace hollowmere::api {

// The body's "nodes", "links" and "zones", ascending. Throws InputError if there are none.
std::vector<PartIndex> read_parts(const format::Fields& body, const Plant& plant);

// The mode, or the one that a drain has with the body's `give_up_protection`. Throws InputError if it is no drain.
Mode read_kind_of_drain(const format::Fields& body, Mode mode);

// Both sort by id.
void add_ids(Object& out, std::string_view name, std::vector<ChainPtr> chains);
void add_losses(Object& out, std::string_view name, std::vector<repair::Forecast::Loss> losses, const Plant& plant);

}  // namespace hollowmere::api
