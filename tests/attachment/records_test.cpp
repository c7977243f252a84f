#include "attachment/records.h"

#include <gtest/gtest.h>

#include <string>

#include "base/error.h"

namespace hollowmere::attachment {
namespace {

Request attach_as(const std::string& name) {
  hm_attach_record record{.kind = HM_ATTACH, .version = HM_VERSION, .role = HM_STAGE, .node = "edge-1"};
  name.copy(record.name, sizeof record.name);
  return read_request({reinterpret_cast<const char*>(&record), sizeof record});
}

TEST(Records, AProgramMayAttachOnlyUnderANameThatASpecCanHave) {
  for (const std::string& name : {std::string("Prüfung 2"), std::string(253, 'p')})
    EXPECT_EQ(std::get<Attach>(attach_as(name)).program.name, name);
  for (const std::string& name : {std::string("surface\n"), std::string("Pr\xfc"), std::string(254, 'p')})
    EXPECT_THROW(attach_as(name), InputError) << name;
}

}  // namespace
}  // namespace hollowmere::attachment
