#pragma once

// Appends the model to a string as JSON, on one line. These run for every reply and event, so they build no tree.

#include <span>
#include <string>

#include "format/text.h"
#include "model/chain.h"
#include "model/delivery.h"
#include "model/scenario.h"

namespace hollowmere::format {

void write_layout(std::string& out, const Layout& layout);    // without removed parts
void write_profile(std::string& out, const Jitter& profile);  // as a member of an object: "name":{...}
void write_parts(std::string& out, const std::vector<PartIndex>& parts, const Plant& plant);  // "nodes" and "links"
void write_spec(std::string& out, const Spec& spec, const Plant& plant);
void write_event(std::string& out, const Event& event, const Plant& plant);
std::string_view author_of(const Stamp& stamp);
void write_stamp(std::string& out, const Stamp& stamp);
void write_next(std::string& out, const Chain& chain, const Plant& plant);  // its timed change
// The members that say what a chain's change or move still waits for, each after a comma.
void write_waits(std::string& out, const Chain& chain, const Plant& plant);
// The answer to a request names the change that it has `made`, in place of the open one that the chain is in.
void write_status(std::string& out, const Chain& chain, const Plant& plant, ChangeId made = 0);
void write_ledger(std::string& out, Revision revision, std::span<const ChainPtr> chains, const Plant& plant);
// Adds "revision" if one is given.
void write_refusal(std::string& out, const Refusal& refusal, const Plant& plant, std::optional<Revision> revision = {});
// The array that goes under "chains".
void write_deliveries(std::string& out, std::span<const Delivery> chains);

}  // namespace hollowmere::format
