#pragma once

// The API's calls that several commands make, and the reading of replies.

#include <boost/json/object.hpp>
#include <boost/json/value.hpp>
#include <span>
#include <stdexcept>
#include <string>

#include "client/client.h"
#include "model/chain.h"
#include "model/delivery.h"
#include "model/scenario.h"

namespace hollowmere::client {

// A reply that tells of no success, or none.
class ApiError : public std::runtime_error {
 public:
  explicit ApiError(const Response& response);

  [[nodiscard]] int status() const { return status_; }
  // It was a change, and may or may not have been made.
  [[nodiscard]] bool outcome_unknown() const { return outcome_unknown_; }
  // Always has "reason" and "message".
  [[nodiscard]] const boost::json::object& body() const { return body_; }

 private:
  ApiError(const Response& response, boost::json::object body);

  int status_;
  bool outcome_unknown_;
  boost::json::object body_;
};

// These throw ApiError unless the status is 200, or the 202 of a cancel.
boost::json::value body_of(const Response& response);
boost::json::value get(Client& client, const std::string& target);
PlantPtr fetch_plant(Client& client);
// For reading specs, which may still name the nodes that it once had.
PlantPtr fetch_plant_with_removed(Client& client);
// The same, as the API gives it.
boost::json::value get_plant_with_removed(Client& client);
std::vector<Delivery> deliveries_in(const Response& response);
// One for each id: its status among those, or null.
std::vector<boost::json::value> pick_statuses(boost::json::array statuses, std::span<const std::string> ids);
// Null for an id that is unknown.
std::vector<boost::json::value> fetch_statuses(Client& client, std::span<const std::string> ids,
                                               const std::string& query = {});

// A field of an object; empty, zero or false if it is absent or null.
std::string text_of(const boost::json::value& object, std::string_view field);
std::int64_t integer_of(const boost::json::value& object, std::string_view field);
double number_of(const boost::json::value& object, std::string_view field);
bool flag_of(const boost::json::value& object, std::string_view field);
const boost::json::array& list_of(const boost::json::value& object, std::string_view field);
const boost::json::value& field_of(const boost::json::value& object, std::string_view field);

// For one segment of a path, or a value in a query.
std::string escape(std::string_view text);
std::string chain_path(std::string_view id);
std::string change_path(ChangeId id);

// For a put or a retire.
Request request_for(const Event& event, const Plant& plant);
Request changeover_for(std::span<const Event> events, const Plant& plant);

}  // namespace hollowmere::client
