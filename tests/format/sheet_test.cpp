#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include "format/samples.h"
#include "format/sheet.h"

namespace hollowmere::format {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::SizeIs;

constexpr std::string_view kNodes = "id,kind,lanes,labels\nsw,switch,,\nedge,edge,2,\"gpu,l4\"\n007,device,,\n";
constexpr std::string_view kLinks = "id,a,b,mbps,delay_us,reservable\nl1,sw,edge,2500,5,0.9\nl2,007,sw,12.5,,\n";

class Sheets : public testing::Test {
 protected:
  Layout load(std::string_view nodes, std::string_view links) {
    save_text(folder_ + "nodes.csv", nodes);
    save_text(folder_ + "links.csv", links);
    save_text(folder_ + "plant.yaml", "{cycle_us: 10000, slot_us: 125, nodes: nodes.csv, links: links.csv}");
    return load_plant(folder_ + "plant.yaml")->layout();
  }

  std::vector<std::string> mistakes(std::string_view nodes, std::string_view links) {
    const std::string all = complaint([&] { load(nodes, links); });
    return absl::StrSplit(absl::StrReplaceAll(all, {{folder_ + "plant.yaml: ", ""}, {folder_, ""}}), '\n');
  }

 private:
  Scratch scratch_;
  std::string folder_ = scratch_ / "";
};

TEST_F(Sheets, GiveTheSamePlantAsJsonHoweverTheyWereSaved) {
  const Layout wanted = read_layout(parse_json(R"({"cycle_us": 10000, "slot_us": 125,
    "nodes": [{"id": "sw", "kind": "switch"}, {"id": "edge", "kind": "edge", "lanes": 2, "labels": ["gpu", "l4"]},
              {"id": "007", "kind": "device"}],
    "links": [{"id": "l1", "a": "sw", "b": "edge", "mbps": 2500, "delay_us": 5, "reservable": 0.9},
              {"id": "l2", "a": "007", "b": "sw", "mbps": 12.5}]})"));
  for (const auto& [nodes, links] : std::initializer_list<std::pair<std::string_view, std::string_view>>{
           {kNodes, kLinks},
           {"\xef\xbb\xbfID;Kind;Lanes;Labels\r\nsw;Switch;;\r\nedge;Edge;2,00;gpu, l4\r\n007;Device;;\r\n;;;\r\n",
            "sep=;\r\nId;A;B;Mbps;Delay (µs);Reservable\r\nl1;sw;edge;2500;5;0,9\r\nl2;007;sw;12,5;;\r\n"},
           {"Line 4, nodes\t\t\t\n\nlabels\tlanes\tkind\tid\n\t\tswitch\tsw\ngpu;l4\t2\tedge\tedge\n\t\tdevice\t007",
            "\"id\",\"a\",\"b\",\"mbps\",\"delay_us\",\"reservable\",,\r\"l1\",\"sw\",\"edge\",\"2,5E+03\",\"5\",\"90 "
            "%\",,\r"
            "l2, 007 ,sw,\"12,5\"\r"}}) {
    EXPECT_EQ(load(nodes, links), wanted) << nodes;
  }
}

TEST_F(Sheets, DescribePassiveSwitchesAndHosts) {
  const Layout layout = load(
      "id,kind,lanes,Passive,Buffer (bytes),host,carry_mbps\nsw,switch,,TRUE,128000,,\nedge,edge,2,no,,,9000\n"
      "007,device,,,,edge,\n",
      kLinks);
  EXPECT_TRUE(layout.nodes.at(0).passive);
  EXPECT_EQ(layout.nodes.at(0).buffer_bytes, 128'000);
  EXPECT_EQ(layout.nodes.at(1).carry_mbps, 9'000);
  EXPECT_THAT(layout.nodes.at(2).hosts, ElementsAre(1));
  EXPECT_THAT(mistakes("id,kind,lanes,host\nsw,switch,,\nedge,edge,2,\n007,device,,egde\n", kLinks),
              ElementsAre(HasSubstr("nodes.csv: line 4: host[0]: the plant has no node \"egde\"")));
}

TEST_F(Sheets, TakeNoEverydayHeadingForAFieldOfPassiveSwitches) {
  const Layout layout = load(
      "id,kind,lanes,Hostname,Port,Installed,Cost,Sender\nsw,switch,,a,b,c,d,e\nedge,edge,2\n007,device\n", kLinks);
  EXPECT_EQ(layout.nodes.at(0).description, "Hostname: a; Port: b; Installed: c; Cost: d; Sender: e");
}

TEST_F(Sheets, N1684TakeNoFigureOfPassiveSwitchesForADescription) {
  for (const auto& [heading, field] :
       std::initializer_list<std::pair<std::string, std::string>>{{"Send window", "send_window_us"},
                                                                  {"Port queue", "port_buffer_bytes"},
                                                                  {"Port queue (bytes)", ""},
                                                                  {"Shared memory, bytes", "buffer_bytes"},
                                                                  {"Host server", "host"},
                                                                  {"Hosted on", "host"}}) {
    EXPECT_THAT(mistakes("id,kind,memory_mb,\"" + heading + "\"\nsw,switch\n", kLinks),
                ElementsAre(HasSubstr("looks like " + field)));
  }
  for (const std::string heading : {"Other bytes (max)", "Other traffic (bytes)", "Max other traffic"})
    EXPECT_THAT(mistakes(kNodes, "id,a,b,mbps," + heading + "\n"), ElementsAre(HasSubstr("looks like other_bytes")));
  EXPECT_THAT(load("id,kind,lanes,Host name,Other\nsw,switch,,a,b\nedge,edge,2\n007,device\n", kLinks).nodes,
              SizeIs(3));
}

TEST_F(Sheets, N1658KeepNoDescriptionThatIsTooLong) {
  const Scratch scratch;
  save_text(scratch / "long.csv", "id,Note " + std::string(50'000, 'x') + "\na,y\n");
  Mistakes found;
  const Sheet sheet = load_sheet(scratch / "long.csv", std::array<Column, 1>{{{"id"}}}, 1, found);
  EXPECT_FALSE(sheet.rows.at(0).as_object().contains("description"));
  EXPECT_THAT(complaint([&] { found.raise(); }), HasSubstr("line 2: description: is longer than 1024 bytes"));
}

TEST_F(Sheets, TakeAMarkInsideACellForNoQuote) {
  const Layout layout =
      load("id;kind;lanes;description\nsw;switch;;19 \" rack\nedge;edge;2; \"a;b\"\n007;device;;19,\" deep\n", kLinks);
  ASSERT_EQ(layout.nodes.size(), 3);
  EXPECT_EQ(layout.nodes.at(0).description, "19 \" rack");
  EXPECT_EQ(layout.nodes.at(1).description, "a;b");
}

TEST_F(Sheets, KeepOtherColumnsInTheDescription) {
  const Layout layout = load(
      "Asset tag;id;kind;lanes;description;ip\r\n#100;sw;switch;;\"Left; says \"\"B\"\"\r\n\r\nRow 2\";10.1.0.1\r\n"
      ";edge;edge;2;19\" rack;\r\n;007;device;;;\r\n",
      kLinks);
  EXPECT_EQ(layout.nodes.at(0).description, "Left; says \"B\"\n\nRow 2; Asset tag: #100; ip: 10.1.0.1");
  EXPECT_EQ(layout.nodes.at(1).description, "19\" rack");
  EXPECT_EQ(layout.nodes.at(2).description, "");
  std::string text;
  write_layout(text, layout);
  EXPECT_EQ(read_layout(parse_json(text)), layout);
}

TEST_F(Sheets, HaveAllTheirMistakesListedByLineAndId) {
  EXPECT_THAT(
      mistakes("id;kind;lanes\nsw-1;hub;\nedge;edge;two\nedge;device;\n",
               "id;a;b;mbps;delay_us\nl1;sw-1;egde;10.000;-1\nl2;sw-1;edge;1;5;9\n"),
      ElementsAre(
          R"(nodes.csv: line 2: kind: must be one of device, edge, switch, not the text "hub" (node "sw-1"))",
          R"(nodes.csv: line 3: lanes: must be a whole number from 1 to 4096, not the text "two" (node "edge"))",
          R"(nodes.csv: line 4: id: "edge" is already the id of line 3)",
          R"(links.csv: line 2: mbps: "10.000" may be thousands or a fraction; write 10000 or 10.0000)",
          "links.csv: line 3: has 6 cells, but the header has 5",
          R"(links.csv: line 2: b: the plant has no node "egde"; the nearest is "edge" (link "l1"))",
          HasSubstr("links.csv: line 2: delay_us: must be a whole number from 0")));
}

TEST_F(Sheets, ThatCannotBeReadSayWhyAndNothingElse) {
  for (const auto& [nodes, cause] : std::initializer_list<std::pair<std::string_view, std::string>>{
           {"", "has no header"},
           {"name,kind\nsw,switch\n", "has no header"},
           {"id,type\nsw,switch\n", "needs a column kind"},
           {"id,kind,Kind\nsw,switch,switch\n", "has two columns kind"},
           {"id,kind,Memory (GB)\nsw,switch,\n", R"x(the column "Memory (GB)" looks like memory_mb)x"},
           {"id,kind,label\nsw,switch,\n", "looks like labels"},
           {"id,kind\nsw,switch\n\"edge,edge\ncam,device\n", "line 3: a quote is not closed"},
           {"id,kind\nK\xfchlbett,switch\n", "line 2: is not UTF-8"}}) {
    EXPECT_THAT(mistakes(nodes, kLinks), ElementsAre(HasSubstr(cause)));
  }
}

TEST_F(Sheets, RefuseAColumnThatTheProofWouldNeed) {
  const auto links = [](const std::string& heading) { return "id;a;b;mbps;" + heading + "\nl1;sw;edge;1000;1\n"; };
  for (const auto& [heading, cause] : std::initializer_list<std::pair<std::string, std::string>>{
           {"Cable delay (us)", "looks like delay_us"},
           {"Link delay_us", "looks like delay_us"},
           {"CableDelays", "looks like delay_us"},
           {"Latency", "looks like delay_us"},
           {"Laufzeit [µs]", "looks like delay_us"},
           {"Max. reservable", "looks like reservable"},
           {"Usable, %", "looks like reservable"},
           {"Measured jitter", "looks like jitter"},
           {"delay_us;Switch latency (us)", "has times that the proof would leave out"}}) {
    EXPECT_THAT(mistakes(kNodes, links(heading)), ElementsAre(HasSubstr(cause))) << heading;
  }
  for (const std::string heading : {"GPU RAM (GB)", "Node labels", "Forwarding time (us)"}) {
    EXPECT_THAT(mistakes("id,kind," + heading + "\nsw,switch,\n", kLinks), ElementsAre(HasSubstr(heading)));
  }
  for (const std::string heading : {"Note: Cable delay (us)", "Length (m)", "Relay room", "Status"})
    EXPECT_EQ(load(kNodes, links(heading)).links.at(0).description, heading + ": 1");
}

TEST_F(Sheets, NeverAdviseANewHeadingWithoutItsUnit) {
  for (const auto& [headings, unit] : std::initializer_list<std::pair<std::string, std::string>>{
           {"mbps,Delay (ms)", "convert its numbers to microseconds"},
           {"kbps,Room", "convert its numbers to megabits"},
           {"mbps,delay_us,Switch time (ms)", "in microseconds"}}) {
    EXPECT_THAT(mistakes(kNodes, "id,a,b," + headings + "\nl1,sw,edge,1000,4\n"), ElementsAre(HasSubstr(unit)));
  }
  EXPECT_THAT(mistakes("id,kind,Memory (kB)\nsw,switch,\n", kLinks), ElementsAre(HasSubstr("to megabytes")));
}

TEST_F(Sheets, RefuseTwoCablesInOnePort) {
  const auto links = [](const std::string& headings, const std::string& second) {
    return "id,mbps,a,b," + headings + "\n1,1000,sw,edge,Gi1/0/24,eno1\n2,1000," + second + "\n";
  };
  for (const std::string headings : {"Local port,Remote port", "port_a,port_b", "Local Intf,Port ID", "Port,Port"}) {
    for (const char* again :
         {"edge,sw,eno1,Gi1/0/24", "sw,edge,gi1/0/24,", "edge,sw,,GigabitEthernet1/0/24", "sw,007,Gi1/0/24,eth0"}) {
      EXPECT_THAT(mistakes(kNodes, links(headings, again)), ElementsAre(HasSubstr("already has the cable of line 2")))
          << headings << again;
    }
    for (const char* another : {"edge,sw,ens1,Te1/0/24", "sw,007,Gi1/0/2,eno1", "sw,edge,,"})
      EXPECT_THAT(load(kNodes, links(headings, another)).links, SizeIs(2)) << headings << another;
  }
  for (const char* headings : {"Note: local port,Note: remote port", "Local port type,Remote port type"})
    EXPECT_THAT(load(kNodes, links(headings, "sw,edge,Gi1/0/24,eno1")).links, SizeIs(2));
}

TEST_F(Sheets, FullOfMistakesAreGivenUpEarly) {
  std::string nodes = "id,kind\n";
  for (int row = 0; row < 1'000; ++row) nodes += "n" + std::to_string(row) + ",hub\n";
  const std::vector<std::string> lines = mistakes(nodes, kLinks);
  ASSERT_THAT(lines, SizeIs(51));
  EXPECT_THAT(lines[49], HasSubstr(R"((node "n49"))"));
  EXPECT_EQ(lines[50], "there are more mistakes than these 50");
}

TEST(PlantFile, ThatCameInARequestCannotNameAFile) {
  EXPECT_THAT(complaint([] { read_layout(edited(kPlant, "/nodes", R"("nodes.csv")")); }),
              testing::StartsWith("nodes: must be a list"));
}

TEST(PlantFile, HasAllItsMistakesListedWithTheNearestValidValues) {
  const std::vector<std::string> lines =
      absl::StrSplit(complaint([] {
                       read_layout(parse_json(R"({"cycle_us": 10000, "slot_us": 300, "hyperperiod_us": 25000,
      "jitter": {"wire": {"table": []}},
      "nodes": [{"id": "sw", "kind": "switch", "zoen": "a"}, {"id": "gpu-1", "kind": "edge", "jitter": "Wire"}],
      "links": [{"id": "l1", "a": "sw", "b": "gpu1", "mbps": 100, "jitter": "wire"}]})"));
                     }),
                     '\n');
  EXPECT_THAT(lines, ElementsAre(HasSubstr("the nearest valid lengths are 250 and 400"),
                                 HasSubstr("the nearest valid lengths are 20000 and 30000"),
                                 "jitter.wire.table: needs at least one point",
                                 HasSubstr(R"(nodes[0].zoen: unknown field; the nearest is "zone")"),
                                 R"(nodes[1].lanes: is missing (node "gpu-1"))",
                                 HasSubstr(R"("Wire"; the nearest is "wire" (node "gpu-1"))"),
                                 HasSubstr(R"(no node "gpu1"; the nearest is "gpu-1" (link "l1"))")));
}

}  // namespace
}  // namespace hollowmere::format
