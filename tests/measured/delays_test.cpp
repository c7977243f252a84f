#include "measured/delays.h"

#include "format/samples.h"

namespace hollowmere::measured {
namespace {

using Bins = std::vector<analysis::Series::Bin>;
using format::complaint;
using format::DecimalMark;
using testing::HasSubstr;

Bins bins_of(std::string_view text, const DelayHints& hints = {}) {
  return parse_delays(text, hints).series.at(0).bins;
}

TEST(DelayFile, SamplesMeanTheSameHoweverTheyAreSaved) {
  const Bins expected{{7, 2}, {1'100, 1}};
  for (const char* text :
       {"7\n1100\n7", "7\r\n\r\n1100\r\n7\r\n", "7\r1100\r7\r", "n,delay\n-,[ms]\n1,0.007\n2,1.100\n3,0.007\n",
        "# a remark\n 7\n+1.1e3\n7.0\n", "Latency (ms)\n0.007\n1.1\n0.0061\n",
        "Line 4, night shift\n\ntime;delay [ns]\n1;7000\n;\n2;1100000\n3;6001\n",
        "\"seq\",\"delay_us\",\"note\"\n\"1\",\"7\",\"a, b\"\n2,1100,\n3,7,\n",
        "seq   jitter\n1     7\n2  1100\n3     7\n", "seq\tdelay (\u00b5s)\n1\t6.5\n2\t1100\n3\t7\n"}) {
    EXPECT_EQ(bins_of(text), expected) << text;
  }
  EXPECT_EQ(bins_of("0,007\n1,1\n0,007", {.unit = "ms", .mark = DecimalMark::comma}), expected);
  EXPECT_EQ(bins_of("1,7\n2,1100\n3,7", {.column = "2"}), expected);
}

TEST(DelayFile, AColumnThatHidesTheLongestSamplesIsRefused) {
  for (const std::string heading : {"avg_latency_us", "Mean delay (us)", "rttAvg", "avgdelay_us", "min_latency_us",
                                    "latency_p99_us", "latency 99th", "Median jitter", "latency_stddev"}) {
    EXPECT_THAT(complaint([&] { bins_of(heading + "\n2\n12\n"); }), HasSubstr("hides the longest")) << heading;
    EXPECT_THAT(complaint([&] { bins_of("n," + heading + "\n1,2\n", {.column = "2"}); }),
                HasSubstr("hides the longest"));
    EXPECT_THAT(complaint([&] { parse_run_times("frames," + heading + "\n1,2\n", {}); }),
                HasSubstr("hides the longest"));
  }
  const char* beside_maxima = "time,latency_us,max_us\n1,40,900\n";
  EXPECT_THAT(complaint([&] { bins_of(beside_maxima); }), HasSubstr("--column"));
  EXPECT_EQ(bins_of(beside_maxima, {.column = "max_us"}), bins_of("900"));
  EXPECT_EQ(bins_of("max_temp,p1_latency_us\n70,900\n"), bins_of("900"));
}

TEST(DelayFile, N1685AStatisticIsKnownHoweverItsWordsAreJoined) {
  for (const std::string heading : {"P99Latency_us", "p99latency", "latency_99pct", "minrtt_us", "minlatency", "rttmin",
                                    "tp99", "q99", "latencyp999", "delay_p_99", "rtt99thpercentile", "stddelay"}) {
    EXPECT_THAT(complaint([&] { bins_of(heading + "\n2\n12\n"); }), HasSubstr("hides the longest")) << heading;
  }
  for (const std::string heading :
       {"port12_latency_us", "admin_rtt_us", "hop10delay", "latency_1080p_us", "latency_10min_us", "minmaxlatency"})
    EXPECT_EQ(bins_of(heading + "\n900\n"), bins_of("900")) << heading;
}

TEST(DelayFile, N2031OnlyANumberOfItsOwnMakesMinutesOfMin) {
  for (const std::string heading : {"eth0_minrtt_us", "cpu0_minlatency_us", "cam1MinLatency_us", "eth0_min_rtt_us"})
    EXPECT_THAT(complaint([&] { bins_of(heading + "\n2\n12\n"); }), HasSubstr("hides the longest")) << heading;
  EXPECT_EQ(bins_of("latency_10min_us\n900\n"), bins_of("900"));
}

TEST(DelayFile, N1685AColumnOfUnitsMustAgreeWithHowItIsRead) {
  const char* milliseconds = "seq,latency,unit\n1,3,ms\n";
  EXPECT_THAT(complaint([&] { bins_of(milliseconds); }), HasSubstr("--unit"));
  EXPECT_EQ(bins_of(milliseconds, {.unit = "ms"}), bins_of("latency_ms\n3\n"));
  EXPECT_THAT(complaint([] { bins_of("latency,Units\n3,µs\n4,ms\n"); }), HasSubstr("line 3"));
  EXPECT_EQ(bins_of("latency,unit\n3,press-1\n"), bins_of("3"));
}

TEST(DelayFile, ARuledLineMayCloseTheSamplesButNotStandForOne) {
  for (const std::string rule : {"------------------------------\n", "=====,=====\r\n\r\n"})
    EXPECT_EQ(bins_of((rule + "packet, rtt(usec)\n0, 7\n1, 12\n").append(rule)), bins_of("7\n12\n")) << rule;
  EXPECT_THAT(complaint([] { bins_of("7\n------\n12\n"); }), HasSubstr("is not a number"));
  EXPECT_THAT(complaint([] { bins_of("7\n12\n--\n"); }), HasSubstr("has no number"));
}

TEST(DelayFile, AHeadingMayBeInARemark) {
  for (const char* text : {"# latency_ms\n2\n12\n", "# seq,delay_ms\n1,2\n2,12\n"})
    EXPECT_EQ(bins_of(text), bins_of("latency_ms\n2\n12\n")) << text;
  EXPECT_EQ(bins_of("# over 60 ms, s/n 4\n# the second run, in us\n2\n12\n"), bins_of("2\n12\n"));
}

TEST(DelayFile, AnotherUnitAboveTheRowsIsAskedAbout) {
  for (const std::string above : {"# all in ms", "# ns-cell4", "# timestamps in ns, delays in us", "# in ms\nlatency",
                                  "latency_ms\nnight shift"}) {
    EXPECT_THAT(complaint([&] { bins_of(above + "\n2\n12\n"); }), HasSubstr("--unit")) << above;
    EXPECT_EQ(bins_of(above + "\n2\n12\n", {.unit = "us"}), bins_of("2\n12\n")) << above;
  }
}

TEST(DelayFile, AUnitInTheHeadingIsReadOrRefused) {
  const auto under = [](const std::string& heading) { return bins_of(heading + "\n2\n12\n"); };
  for (const char* heading : {"latencyMs", "LatencyMS", "rttMillis", "delayMilliSeconds", "Delay (mS)", "delay=ms"})
    EXPECT_EQ(under(heading), under("latency_ms")) << heading;
  for (const char* heading : {"latencyUs", "Camera's delay", "delays", "status"})
    EXPECT_EQ(under(heading), under("latency_us")) << heading;
  for (const char* heading : {"latencyms", "LATENCYMS", "delay_ms_us", "delay_100us"})
    EXPECT_THAT(complaint([&] { under(heading); }), HasSubstr("--unit")) << heading;
  EXPECT_EQ(bins_of("latencyms\n2\n12\n", {.unit = "ms"}), under("latency_ms"));
}

TEST(DelayFile, ABinCountsAtItsUpperEdge) {
  const Bins expected{{20, 90}, {40, 10}};
  EXPECT_EQ(bins_of("10\t90\n20\t0\n30\t10\n40\t0\n", {.histogram = true}), expected);
  EXPECT_EQ(bins_of("count,us\n10,30\n0,20\n90,10\n"), expected);
  EXPECT_EQ(bins_of("samples,lower bound,upper bound\n90,10,20\n10,30,40\n"), expected);
  EXPECT_EQ(bins_of("10 0.90\n20 0\n30 0.10\n", {.histogram = true, .samples = 100}), expected);
  EXPECT_EQ(bins_of("10 1\n20 0\n30 1e-9\n", {.histogram = true, .samples = 100}), (Bins{{20, 99}, {40, 1}}));
}

TEST(DelayFile, WhatWasRoundedCountsAsTheMostThatItCanHaveBeen) {
  EXPECT_EQ(bins_of("delay_ms\n0\n2\n"), (Bins{{1'000, 1}, {3'000, 1}}));
  // Three digits: 0.0124 stands for up to 1,245 of 100,000.
  EXPECT_EQ(bins_of("us,share\n10,0.988\n20,0.0124\n30,1.00e-05\n40,0\n", {.samples = 100'000}),
            (Bins{{20, 98'754}, {30, 1'245}, {40, 1}}));
  EXPECT_EQ(bins_of("us,count\n10,90\n20,10\n", {.samples = 100}), (Bins{{20, 90}, {30, 10}}));
  EXPECT_EQ(bins_of("us,count\n1,9\n2,7\n4,4\n8,0\n"), (Bins{{2, 9}, {4, 7}, {8, 4}}));
}

TEST(DelayFile, AHistogramThatCanHideSamplesIsRefused) {
  const auto of_a_million = [](const char* text) { return complaint([&] { bins_of(text, {.samples = 1'000'000}); }); };
  EXPECT_THAT(of_a_million("us,share\n0,0.900\n100,0.099\n200,0.001\n300,0.000\n"), HasSubstr("may hide 500 of"));
  EXPECT_THAT(of_a_million("us,share\n0,90\n100,10\n"), HasSubstr("may hide 5000 of"));
  EXPECT_THAT(of_a_million("us,share\n0,0.9000000\n100,0.0990000\n"), HasSubstr("add up to 0.999"));
  EXPECT_THAT(of_a_million("us,count\n0,900000\n100,99950\n"), HasSubstr("add up to 999950"));
  for (const auto& [text, message] : std::initializer_list<std::pair<const char*, const char*>>{
           {"us,count\n1,100\n2,1000\n4,500\n8,400\n", "differ in width"},
           {"us,count\n0,900\n10,90\n20,2\n30,50\n", "may collect all longer delays"},
           {"us,count\n0,900\n10,90\n>20,2\n", "is not a number"},
           {"us,count\n0,900\n10,990\n20,999\n30,1000\n40,1000\n", "running totals"},
           {"us,cumulative count\n0,1000\n10,100\n", "running totals"},
           {"us,share (ppm)\n0,999000\n10,1000\n", "--samples"},
           {"us,count\n0,900\n10,90\n# Overflow: 3\n", "line 4: \"# Overflow: 3\" counts samples"},
           {"000000\t000000\n000001\t900000\n000002\t000000\n", "longest delays may be missing"}}) {
    EXPECT_THAT(complaint([file = text] { bins_of(file, {.histogram = true}); }), HasSubstr(message));
  }
}

TEST(DelayFile, WhatIsAmbiguousOrDamagedIsRefusedWithItsCause) {
  for (const auto& [text, message] : std::initializer_list<std::pair<const char*, const char*>>{
           {"", "has no samples"},
           {"1,7\n2,9\n", "--column, or pass --histogram"},
           {"3.7\n4.1\n", "line 1: 3.7 is not in whole microseconds"},
           {"us,count\n1,0.5\n2,0.5\n", "--samples"},
           {"delay_ms\n1,5\n2,5\n", "--decimal-comma"},
           {"n;delay_ms\n1;1,500\n", "line 2: column 2: \"1,500\" has a comma"},
           {"n,delay\n1,5\n2,\n3,5\n", "line 3: column 2: \"\" is not a number"},
           {"delay\n5\ntimeout\n5\n", "line 3: column 1: \"timeout\" is not a number"},
           {"900us\n5\n", "line 1: column 1: \"900us\" is not a number"},
           {"n;delay_us\n1;12\n2;1.234\n", "may mark thousands"},
           {"delay_us\nNaN\n5\n", "line 2: column 1: \"NaN\" is not a number"},
           {"delay_us\n5\n#DIV/0!\n5\n", "line 3: column 1: \"#DIV/0!\" is not a number"},
           {"time,host,delay_us\n10:00,a,120\n10:01,a,340\nAverage,,230\n", "the row \"Average\" sums up"},
           {"time,host,delay_us\n10:00,a,120\n10:01,a,340\n10:02,a,95\nSumme,,555\n", "the total of the others"},
           {"5\n-2\n", "is negative"},
           {"1697189070697100230\n", "is it a timestamp?"},
           {"count,delay\n1,5\n2,5\n", "listed twice"},
           {"T: 0 ( 81) P:80 I:200 C: 300 Min: 7 Act: 10 Avg: 10 Max: 36\n", "only cyclictest's summary"}}) {
    EXPECT_THAT(complaint([file = text] { bins_of(file); }), HasSubstr(message));
  }
  EXPECT_THAT(complaint([] { bins_of("delay_ms\n4\n", {.unit = "us"}); }), HasSubstr("the heading is"));
}

constexpr std::string_view kHistogram =
    "# /dev/cpu_dma_latency set to 0us\n# Histogram\n000000 000000\t000000\t000000\n000001 000090\t000000\t000090\n"
    "000002 000010\t000097\t000107\n# Total: 000000100 000000097 000000197\n# Min Latencies: 00001 00002\n"
    "# Avg Latencies: 00001 00003\n# Max Latencies: 00002 00061 00061\n# Histogram Overflows: 00000 00003 00003\n"
    "# Histogram Overflow at cycle number:\n# Thread 0:\n# Thread 1: 00004 00017 00018\n";

TEST(Cyclictest, EachThreadIsASeriesAndOverflowsCountAtItsMaximum) {
  const Delays delays = parse_delays(kHistogram, {});
  ASSERT_EQ(delays.series.size(), 2);
  EXPECT_EQ(delays.series[0].bins, (Bins{{2, 90}, {3, 10}}));
  EXPECT_EQ(delays.series[1].bins, (Bins{{3, 97}, {62, 3}}));
}

TEST(Cyclictest, AHistogramThatWasCutShortIsRefused) {
  for (const char* end : {"000002", "# Histogram Overflows"}) {
    EXPECT_THAT(complaint([&] { bins_of(kHistogram.substr(0, kHistogram.find(end))); }), HasSubstr("may be missing"));
  }
}

TEST(Cyclictest, TheCyclesThatAStallCoversAreCounted) {
  const std::string run =
      "# Histogram\n000004 000998\n000999 000001\n# Min Latencies: 00004\n# Max Latencies: 01499\n"
      "# Histogram Overflows: 00001\n";
  EXPECT_THAT(complaint([&] { bins_of(run); }), HasSubstr("--interval"));
  EXPECT_EQ(bins_of(run, {.interval_us = 2'000}), (Bins{{5, 998}, {1'000, 1}, {1'500, 1}}));
  // Of 1,003 cycles, two waited for 500 us, two for 1,000 and one for 1,500. Three cycles make one sample.
  const Bins expected{{5, 331}, {500, 1}, {1'500, 1}};
  EXPECT_EQ(bins_of(run, {.interval_us = 500}), expected);
  EXPECT_EQ(bins_of("T: 0 ( 81) P:80 I:500 C: 1000 Min: 4 Act: 4 Avg: 6 Max: 1499\n" + run), expected);
  EXPECT_EQ(bins_of(R"({"cmdline:": "cyclictest -q -i 500 -h 1000", "num_threads": 1, "resolution_in_ns": 0,
                        "thread": {"0": {"histogram": {"4": 998, "999": 1}, "cycles": 1000, "max": 1499}}})"),
            expected);
}

TEST(Cyclictest, OutputThatLacksSamplesIsRefused) {
  const std::string first = "       0:       0:      17\n";
  const std::string ending = "# Min Latencies: 00001\n# Max Latencies: 00002\n# Histogram Overflows: 00000\n";
  for (const auto& [text, message] : std::initializer_list<std::pair<std::string, const char*>>{
           {"# Histogram\n000001 000090\n" + ending, "rows are missing"},
           {"# Histogram\n000002 000090\n# Total: 000000100\n" + ending, "rows are missing"},
           {first + "       0:       2:       4\n", "cycles of thread 0 are missing"},
           {first + "       0:       1:    30", "is cut short"},
           {first + "       2:       0:       4\n", "no samples of thread 1"},
           {first + "T: 0 ( 81) P:80 I:200 C: 2 Min: 17 Act: 90 Avg: 53 Max: 90\n", "is not among the samples"},
           {first + "# Break thread: 81\n# Break value: 90\n", "-b ended the list"}}) {
    EXPECT_THAT(complaint([&file = text] { bins_of(file); }), HasSubstr(message));
  }
}

TEST(Cyclictest, ItsListOfSamplesIsRead) {
  EXPECT_EQ(bins_of("Max CPUs = 2\nThread 0 Interval: 200\n       0:       0:      17\n       0:       1:       4\n"),
            (Bins{{5, 1}, {18, 1}}));
  EXPECT_EQ(
      bins_of(
          "       0:       0:      17       2\n       0:       0:       0       0\n       0:       2:      17       0"),
      (Bins{{1, 1}, {18, 2}}));
}

}  // namespace
}  // namespace hollowmere::measured
