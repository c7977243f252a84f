#include "replay/record.h"

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "base/error.h"
#include "format/write.h"

namespace hollowmere::lab {
namespace {

namespace json = boost::json;

json::value parsed_or_null(std::string_view text) {
  json::error_code ignored;
  return json::parse(text, ignored);
}

}  // namespace

Record::Record(const std::string& path) : path_(path), file_(path) {
  if (!file_) throw InputError("cannot write " + path);
}

void Record::begin(const Plant& plant, std::size_t controllers, const json::value& ledger) {
  std::string layout;
  format::write_layout(layout, plant.layout());
  add({{"kind", "begin"},
       {"plant", json::parse(layout)},
       {"controllers", controllers},
       {"ledger", ledger},
       {"steady", json::array()}});
}

std::size_t Record::watch(std::size_t controller, Revision after) {
  const std::size_t stream = numbers_++;
  add({{"kind", "watch"}, {"stream", stream}, {"to", controller}, {"after", after}, {"code", 200}});
  return stream;
}

void Record::event(std::size_t stream, const json::value& status) {
  add({{"kind", "event"}, {"stream", stream}, {"at", now()}, {"line", status}});
}

void Record::send(Record* record, client::Client& client, const client::Request& request, client::Client::Done done) {
  if (record == nullptr) return client.send(request, std::move(done));
  client.send(request, [record, request, start = record->now(), done = std::move(done)](client::Response response) {
    record->add({{"kind", "call"},
                 {"op", record->numbers_++},
                 {"to", nullptr},
                 {"method", request.method},
                 {"path", request.target},
                 {"key", nullptr},
                 {"if_match", nullptr},
                 {"body", parsed_or_null(request.body)},
                 {"start", start},
                 {"end", record->now()},
                 {"code", response.status == 0 ? json::value() : json::value(response.status)},
                 {"reply", parsed_or_null(response.body)}});
    done(std::move(response));
  });
}

void Record::end() {
  add({{"kind", "end"}, {"at", now()}});
  const std::scoped_lock lock(mutex_);
  if (!file_.flush()) throw InputError("cannot write " + path_);
}

void Record::add(const json::object& entry) {
  const std::string line = json::serialize(entry);
  const std::scoped_lock lock(mutex_);
  file_ << line << '\n';
}

}  // namespace hollowmere::lab
