#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include "format/samples.h"

namespace hollowmere::format {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

TEST(OrdinaryFiles, WorkWithCrlfAndAByteOrderMark) {
  const ScratchFile file("plant.json", "\xef\xbb\xbf" + absl::StrReplaceAll(std::string(kPlant), {{"\n", "\r\n"}}));
  EXPECT_EQ(load_plant(file.path())->layout(), sample_plant().layout());
}

TEST(OrdinaryFiles, WorkInUtf16) {
  const ScratchFile file("wide.json", std::string_view("\xff\xfe\"\0\xe9\0\"\0", 8));
  EXPECT_EQ(load_document(file.path()), "é");
}

TEST(OrdinaryFiles, AnErrorNamesTheFileTheLineAndTheCause) {
  for (const auto& [text, message] : std::initializer_list<std::pair<std::string, std::string>>{
           {"", "line 1, column 1: there is no JSON"},
           {"{\n\"a\": 1,\n}", "line 3, column 1: JSON allows no comma"},
           {"{\"a\": 1,\n\"a\": 2}", "has the key \"a\" twice"},
           {"{\"a\": \"caf\xe9 au lait\"}", "not UTF-8"},
           {"{\"a\": NaN}", "line 1, column 7: not valid JSON at \"NaN}\""},
           {"[1, // one", "line 1, column 5: JSON allows no comments"},
           {"[1e999]", "out of range"},
           {"{} {}", "the JSON has ended"}}) {
    const ScratchFile file("bad.json", text);
    EXPECT_THAT(complaint([&] { load_document(file.path()); }), AllOf(StartsWith(file.path()), HasSubstr(message)));
  }
  EXPECT_THAT(complaint([] { load_plant("/no/such/plant"); }), StartsWith("/no/such/plant: cannot be read"));
  EXPECT_THAT(complaint([] { load_plant("/"); }), HasSubstr("Is a directory"));
}

TEST(OrdinaryFiles, SavingReplacesTheWholeFileOrSaysWhyNot) {
  const ScratchFile file("saved", "a long old text");
  save_text(file.path(), "new");
  EXPECT_EQ(read_text(file.path()), "new");
  EXPECT_THAT(complaint([&] { save_text(file.path() + "/inside", "x"); }), HasSubstr("cannot be written"));
}

TEST(Yaml, MeansTheSameAsJson) {
  EXPECT_EQ(parse_yaml("base: &b {mbps: 1e3, reservable: .9}\nlink:\n  <<: *b\n  mbps: 10\n  on: [é, '5']\n  up: true"),
            parse_json(R"({"base": {"mbps": 1e3, "reservable": 0.9},
                           "link": {"mbps": 10, "reservable": 0.9, "on": ["é", "5"], "up": true}})"));
  EXPECT_EQ(parse_yaml("a: 1\n---\na: 2\n---\n"), parse_json(R"([{"a": 1}, {"a": 2}])"));
  EXPECT_EQ(read_layout(parse_yaml(kPlant)), sample_plant().layout());
}

TEST(Yaml, NoLineIsSwallowedSilently) {
  for (const char* text : {"a: 1\nid: \"weld\nstandby: true\n", "a: 1\r\nid: 'weld\r\n", "a: 1\nid: \"weld\\\"\n",
                           "a: 1\nid: &x !!str 'it''s\nb: 2\n", "a: 1\nid: \"weld\nstandby: true # lens of 5\"\nb: 2\n",
                           "- a\n- 'b\n- c'\n", "\ufeffé: 1\nid: \"weld\n  priority: 9\n"}) {
    EXPECT_THAT(complaint([&] { parse_yaml(text); }), testing::AllOf(StartsWith("line 2"), HasSubstr("not closed")))
        << text;
  }
  EXPECT_THAT(complaint([] { parse_yaml("a: 1\n# \x04\nb: 2\n"); }), StartsWith("line 2: there is a control"));
  EXPECT_EQ(parse_yaml("a: 1 # note\rb: 2\n"), parse_json(R"({"a": 1, "b": 2})"));
}

TEST(Yaml, TakesTextsAsProgramsWriteThem) {
  EXPECT_EQ(parse_yaml("a: \"line\\_4: caf\\xE9\\\n  \\ north\"\nb: 'it''s\n  folded'\nc: '\\'\nd: ''\n"),
            parse_json(R"({"a": "line\u00a04: café north", "b": "it's folded", "c": "\\", "d": ""})"));
}

TEST(Yaml, NeverGuessesAtAWordWithTwoMeanings) {
  EXPECT_EQ(parse_yaml("[no, on, 010, 1:30, 0x10, 1_000, .inf]"),
            parse_json(R"(["no", "on", "010", "1:30", "0x10", "1_000", ".inf"])"));
  EXPECT_THAT(complaint([] { parse_yaml("a: 1\na: 2"); }), StartsWith("line 2, column 1: the key \"a\" is here twice"));
  EXPECT_THAT(complaint([] { parse_yaml("a: !!int '5'"); }), HasSubstr("tags"));
  EXPECT_THAT(complaint([] { parse_yaml("a: &x [*x]"); }), HasSubstr("inside its own anchor"));
  EXPECT_THAT(complaint([] { parse_yaml("a:\n- b: 1\n\tc: 2\n"); }), HasSubstr("indented with a tab"));
  EXPECT_THAT(complaint([] { parse_yaml(","); }), HasSubstr("not valid YAML"));
}

TEST(Limits, AnAliasBombIsRefused) {
  std::string bomb = "a0: &a0 [x, x, x, x, x, x, x, x]\n";
  for (int level = 1; level < 20; ++level) {
    bomb += fmt::format("a{0}: &a{0} [*a{1}, *a{1}, *a{1}, *a{1}, *a{1}, *a{1}, *a{1}, *a{1}]\n", level, level - 1);
  }
  EXPECT_THAT(complaint<TooLarge>([&] { parse_yaml(bomb); }), HasSubstr("aliases"));
}

TEST(Limits, NestingIsRefusedOneLevelPastTheLimit) {
  const auto nested = [](std::size_t depth) { return std::string(depth, '[') + std::string(depth, ']'); };
  EXPECT_EQ(parse_json(nested(kMaxDepth)), parse_yaml(nested(kMaxDepth)));
  EXPECT_THROW(parse_json(nested(kMaxDepth + 1)), TooLarge);
  EXPECT_THROW(parse_yaml(nested(kMaxDepth + 1)), TooLarge);
}

TEST(Limits, YamlIsNotReadFarIntoBracketsThatNeverClose) {
  EXPECT_THAT(complaint<TooLarge>([] { parse_yaml(std::string(kMaxYamlBytes, '[')); }), HasSubstr("512 KiB"));
}

TEST(Limits, OnlyTheNamedListIsHandedOutItemByItem) {
  boost::json::array taken;
  const auto take = [&](const boost::json::value& item) { taken.push_back(item); };
  EXPECT_EQ(parse_json_items(R"({"a": [0], "b": {"k": [1]}, "k": [2, [3], {"k": [4]}], "c": [5]})", "k", take),
            parse_json(R"({"a": [0], "b": {"k": [1]}, "k": [], "c": [5]})"));
  EXPECT_EQ(parse_json_items(R"(["k", [6]])", "k", take), parse_json(R"(["k", [6]])"));
  EXPECT_EQ(taken, parse_json(R"([2, [3], {"k": [4]}])"));
}

TEST(Limits, AHugeFileIsRefusedUnread) {
  const ScratchFile file("huge.json", "");
  std::filesystem::resize_file(file.path(), kMaxDocumentBytes + 1);
  EXPECT_THAT(complaint<TooLarge>([&] { load_plant(file.path()); }), HasSubstr("limit of 64 MiB"));
  EXPECT_THROW(parse_json(fmt::format("\"{:x<{}}\"", "", kMaxTextBytes + 1)), TooLarge);
}

}  // namespace
}  // namespace hollowmere::format
