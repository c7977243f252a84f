#pragma once

// The option --plant, with which a question is about today's chains on other hardware.

#include <boost/json/object.hpp>
#include <string>

#include "cli/remote.h"

namespace hollowmere::cli {

Option other_plant_option();
// Null without the option.
PlantPtr other_plant_of(const Arguments& arguments);

// Posts the question, with the other plant if there is one. It warns of chains that have no place there.
boost::json::value ask_about(client::Client& client, const PlantPtr& other, const std::string& path,
                             boost::json::object body);
bool leaves_some_out(const boost::json::value& answer);

boost::json::value json_of(const Spec& spec, const Plant& plant);

// `plan --plant`
int plan_on_plant(const Arguments& arguments);

}  // namespace hollowmere::cli
