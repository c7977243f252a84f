#include "format/selector.h"

#include <gtest/gtest.h>
#include <boost/json/parse.hpp>

#include "base/error.h"

namespace hollowmere::format {
namespace {

std::vector<ChainLabel> labels(std::string_view text) {
  const boost::json::value value = boost::json::parse(text);
  return read_chain_labels(Field(value));
}

TEST(Selector, PicksAsKubectlDoes) {
  const std::vector<ChainLabel> own = labels(R"({"line": "4", "mill.example/in": "Straße", "spare": ""})");
  for (const char* text : {"line=4", " line == 4 ", "line!=3", "kind!=test", "line in (3, 4)", "kind notin (a)", "line",
                           "!kind", "spare=", "line in(4),mill.example/in=Straße"})
    EXPECT_TRUE(Selector(text, "-l").picks(own)) << text;
  for (const char* text :
       {"line=3", "line=", "line!=4", "line notin (3,4)", "kind in (a)", "kind", "!line", "line=4,kind"})
    EXPECT_FALSE(Selector(text, "-l").picks(own)) << text;
}

TEST(Selector, RefusesWhatItCannotRead) {
  for (const char* text : {"", " ", ",", "line=4,", "=4", "!", "!line=4", "line=4=5", "line 4", "line in 4",
                           "line in (4", "line in )", "line=(4)", "line notin"})
    EXPECT_THROW(Selector(text, "-l"), InputError) << text;
}

TEST(Selector, RefusesSignsThatWouldMakeItPickWhatWasToBeSpared) {
  for (const char* text :
       {"line notin ('3','4')", "line!=\"4\"", "line notin (3;4)", "line!=3|4", "line!=4*", "line>3", "line>=4",
        "line<>4", "line!=“4”", "line!=4\u00a0", "line notin (3，4)", "line≠4", "line!=$LINE", "line!=[3,4]", "!'line'",
        "line!=~4", "line!=", "line notin ()", "line!=\xff"})
    EXPECT_THROW(Selector(text, "-l"), InputError) << text;
}

TEST(Selector, CanStillNameALabelWithSuchASign) {
  const std::vector<ChainLabel> own = labels(R"({"pipe": "4\"", "path": "a\\b", "shift": "06:00", "gap": "5µm"})");
  EXPECT_TRUE(Selector(R"(pipe=4\",path=a\\b,shift=06:00,gap=5µm)", "-l").picks(own));
  EXPECT_FALSE(Selector(R"(pipe notin (3\",4\"))", "-l").picks(own));
}

TEST(Selector, KeepsABackslashThatStandsBeforeALetter) {
  const std::vector<ChainLabel> own = labels(R"({"owner": "CORP\\alice"})");
  for (const char* text : {R"(owner!=CORP\alice)", R"(owner!=CORP\\alice)", R"(owner notin (bob,CORP\alice))"})
    EXPECT_FALSE(Selector(text, "-l").picks(own)) << text;
}

TEST(Selector, NoticesALabelThatItWouldSpareButForItsBackslashes) {
  const std::vector<ChainLabel> own = labels(R"({"share": "\\\\nas\\line4"})");
  EXPECT_NE(Selector(R"(share!=\\nas\line4)", "-l").nearly_spares(own), nullptr);
}

TEST(Labels, AreTextThatASelectorCanName) {
  EXPECT_EQ(labels(R"({"b": "1", "a": "2"})"), labels(R"({"a": "2", "b": "1"})"));
  for (const char* text : {R"(["a"])", R"({"line": 4})", R"({"": "4"})", R"({"a=b": "4"})", R"({"a": "x y"})"})
    EXPECT_THROW(labels(text), InputError) << text;
  EXPECT_THROW(labels(R"({"a": ")" + std::string(kMaxNameBytes + 1, 'x') + "\"}"), InputError);
}

}  // namespace
}  // namespace hollowmere::format
