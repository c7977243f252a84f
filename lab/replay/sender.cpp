#include "replay/sender.h"

#include <array>
#include <boost/json/monotonic_resource.hpp>
#include <boost/json/parse.hpp>

#include "base/priority.h"
#include "client/calls.h"

namespace hollowmere::lab {

namespace json = boost::json;

void note_result(Recording::Outcome& outcome, const json::value& result) {
  outcome.done = monotonic_now();
  const std::string state = client::text_of(result, "state");
  if (state.empty()) {
    outcome.reason = client::text_of(result, "reason");
    return;
  }
  outcome.running = state == "running";
  outcome.revision = client::integer_of(result, "revision");
}

void Sender::play(const std::atomic<bool>& stop) {
  ask_for_short_slices(100);  // its own wait for a core would be taken for the cluster's
  send_due();
  client_.loop().run_until([&] { return stop || (next_ == events_.size() && lines_.empty()); });
}

void Sender::send_due() {
  for (const Micros now = monotonic_now(); next_ < events_.size(); ++next_) {
    const std::size_t event = events_[next_];
    if (const Micros due = recording_.outcomes[event].due; due > now) {
      return client_.loop().at(due, [this] { send_due(); });
    }
    const auto [line, first] = lines_.try_emplace(recording_.events[event].id);
    first ? send(event, false) : line->second.push_back(event);
  }
}

void Sender::send(std::size_t event, bool overdue) {
  client::Request request = client::request_for(recording_.events[event], *recording_.plant);
  request.overdue = overdue;
  Record::send(record_, client_, request, [this, event](const client::Response& reply) {
    answered(event, reply);
    const auto line = lines_.find(recording_.events[event].id);
    if (line->second.empty()) return lines_.erase(line);
    send(line->second.front(), true);
    line->second.erase(line->second.begin());
  });
}

void Sender::answered(std::size_t event, const client::Response& response) {
  Recording::Outcome& outcome = recording_.outcomes[event];
  if (response.status == 401 || response.status == 403) throw client::ApiError(response);
  if (response.status != 200) {
    outcome.unknown = response.status == 0 || response.status >= 500;
    return note_result(outcome, json::object{{"reason", client::ApiError(response).body().at("reason")}});
  }
  std::array<unsigned char, 32 << 10> temporary;
  json::monotonic_resource memory(temporary.data(), temporary.size());
  note_result(outcome, json::parse(response.body, &memory));
}

}  // namespace hollowmere::lab
