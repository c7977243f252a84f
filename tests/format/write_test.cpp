#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "format/samples.h"

namespace hollowmere::format {
namespace {

template <class Model>
std::string written(void (*write)(std::string&, const Model&, const Plant&), const Model& model) {
  std::string out;
  write(out, model, sample_plant());
  return out;
}

SpecPtr spec_of(const boost::json::value& value) { return std::make_shared<Spec>(read_spec(value, sample_plant())); }

TEST(Writing, APlantReadsBackTheSame) {
  std::string out;
  write_layout(out, sample_plant().layout());
  EXPECT_EQ(read_layout(parse_json(out)), sample_plant().layout());
}

TEST(Writing, ASpecShowsExactlyWhatWasSent) {
  for (const auto& [pointer, value] :
       std::initializer_list<std::pair<const char*, const char*>>{{"/stages", ""},
                                                                  {"/stages", "[]"},
                                                                  {"/period_us", "10000"},
                                                                  {"/release_us", "0"},
                                                                  {"/max_miss", "0.0001"},
                                                                  {"/max_miss", "0"},
                                                                  {"/priority", "5"},
                                                                  {"/standby", "false"},
                                                                  {"/attached", "false"},
                                                                  {"/stages/0/needs", "[]"},
                                                                  {"/stages/0/on", R"(["edge"])"},
                                                                  {"/stages/0/startup_us", "0"}}) {
    const boost::json::value sent = edited(kSpec, pointer, value);
    EXPECT_EQ(parse_json(written(write_spec, *spec_of(sent))), sent);
  }
}

TEST(Writing, AnAttachedChainHasReadmitUnlessItSaysOtherwise) {
  EXPECT_FALSE(spec_of(parse_json(kSpec))->readmit);
  boost::json::value sent = edited(kSpec, "/stages", "[]");
  sent.as_object()["attached"] = true;
  Spec spec = *spec_of(sent);
  EXPECT_TRUE(spec.readmit);
  EXPECT_EQ(parse_json(written(write_spec, spec)), sent);

  // As release 0.6.0 has stored the same file.
  spec.readmit = false;
  sent.as_object()["readmit"] = false;
  EXPECT_EQ(parse_json(written(write_spec, spec)), sent);
  EXPECT_EQ(*spec_of(sent), spec);
}

TEST(Writing, EveryKindOfEventReadsBackTheSame) {
  for (const std::string& line : std::initializer_list<std::string>{
           R"({"at_ms":0,"op":"put","chain":{"id":"c","source":"plc","sink":"plc","deadline_us":9,"bytes":1}})",
           R"({"at_ms":0.125,"op":"retire","id":"c"})",
           R"({"at_ms":5,"op":"fail","how":"kill","nodes":["sw"],"links":["l1"],"controllers":["leader",2]})",
           R"({"at_ms":5,"op":"restore"})", R"({"at_ms":5,"op":"cut","controllers":["all"]})",
           R"({"at_ms":5,"op":"skew","nodes":["edge"],"offset_us":-40})"}) {
    EXPECT_EQ(written(write_event, parse_scenario(line, sample_plant()).at(0)), line);
  }
}

std::string status_text(const Chain& chain) {
  std::string out;
  write_status(out, chain, sample_plant());
  return out;
}

TEST(Writing, ARevokedStatusListsWhatItStillHoldsApartFromGrants) {
  const SpecPtr spec = spec_of(edited(kSpec, "/bytes", "7"));
  const auto grant = std::make_shared<Grant>(Grant{250, 10'000, {{node_resource(1), {{84, 12, 1}}}}});
  const Chain chain{{.spec = spec,
                     .state = State::revoked,
                     .generation = 5,
                     .grants = {{7, 5, spec, grant, Phase::draining}},
                     .trouble = make_refusal(Reason::path_failed, "edge has failed")},
                    {.revision = 9}};
  const boost::json::value status = parse_json(status_text(chain));
  EXPECT_EQ(status.at("grants"), parse_json("[]"));
  EXPECT_EQ(status.at_pointer("/reserved/0/id"), 7);
  EXPECT_EQ(status_text(read_status(status, sample_plant())), status_text(chain));
}

TEST(Writing, AStatusMarksItsStandbyAndItsOlderGrants) {
  const SpecPtr spec = spec_of(edited(kSpec, "/standby", "true"));
  const SpecPtr older = spec_of(edited(kSpec, "/bytes", "7"));
  const auto grant = std::make_shared<Grant>(
      Grant{250, 10'000, {{link_resource(1, false), {{2, 2, 8231}}}, {node_resource(1), {{84, 12, 1}}}}});
  const Chain chain{{.spec = spec,
                     .state = State::displaced,
                     .generation = 5,
                     .grants = {{7, 5, spec, grant, Phase::active},
                                {6, 5, spec, grant, Phase::draining},
                                {8, 5, spec, grant, Phase::installing},
                                {1, 2, older, grant, Phase::draining}},
                     .trouble = std::make_shared<Refusal>(Refusal{Reason::path_suspect, "edge is silent"})},
                    {.revision = 9}};
  const std::string text = status_text(chain);
  const boost::json::value status = parse_json(text);
  EXPECT_EQ(status.at_pointer("/grants/0"), parse_json(R"({"release_us": 250, "id": 7, "phase": "active", "hops": [
      {"link": "l2", "from": "caméra", "runs": [[2, 2, 8231]]}, {"node": "edge", "runs": [[84, 12, 1]]}]})"));
  EXPECT_FALSE(status.at_pointer("/grants/1").as_object().contains("standby"));
  EXPECT_EQ(status.at_pointer("/grants/2/standby"), true);
  EXPECT_EQ(status.at_pointer("/grants/3/spec/bytes"), 7);
  EXPECT_EQ(status.at("reason"), "path_suspect");
  EXPECT_EQ(status_text(read_status(status, sample_plant())), text);
}

TEST(Writing, ARefusalNamesTheResourceAndItsNumbers) {
  std::string out;
  write_refusal(out, {Reason::no_room, "full", Shortage{link_resource(0, true), 900, 40}, 25'000}, sample_plant(), 12);
  EXPECT_EQ(parse_json(out), parse_json(R"({"reason": "no_room", "message": "full", "needed": 900, "available": 40,
      "resource": {"link": "l1", "from": "edge"}, "unit": "bytes", "best_deadline_us": 25000, "revision": 12})"));
}

RC_GTEST_PROP(Writing, AnyBytesGiveValidJsonWithoutControlCharacters, (const std::string& bytes)) {
  std::string out;
  write_string(out, bytes);
  RC_ASSERT(!has_control_character(out));
  const boost::json::value text = boost::json::parse(out);
  RC_ASSERT(text.as_string() == bytes || find_bad_utf8(bytes) != std::string_view::npos);
}

RC_GTEST_PROP(Writing, AnyNumberReadsBackToTheBit, (double number)) {
  std::string out;
  write_number(out, number);
  RC_ASSERT(parse_json(out).to_number<double>() == number);
}

}  // namespace
}  // namespace hollowmere::format
