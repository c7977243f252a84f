"""`profile` makes a table from a column headed P99Latency_us, latency_99pct or minrtt_us, though those hide the longest
delays. With --control the headings are p99_latency_us, latency_99_pct and min_rtt_us, which are refused."""
from lib import CONTROL, main
from lib_offline import offline


def test():
    headings = (
        ["p99_latency_us", "latency_99_pct", "min_rtt_us"]
        if CONTROL
        else ["P99Latency_us", "latency_99pct", "minrtt_us"]
    )
    rows = "".join(f"{100 + i * 37 % 50}\n" for i in range(40000))
    codes = {
        heading: offline({"delays.csv": f"{heading}\n{rows}"}, "profile", "delays.csv").returncode
        for heading in headings
    }
    return 0 in codes.values(), f"profile exits with {codes}"


main(test)
