"""The chance that a frame of a pool is beyond its seat's rate, by summing every term."""
from math import exp, lgamma, log, log1p


def beyond_rate_bound(spec):
    pool, gap_us, burst = spec["pool"], spec["trigger"]["min_gap_us"], spec["trigger"]["burst"]
    others = pool["cameras"] - 1
    if pool["cameras"] * gap_us > pool["seats"] * pool["min_gap_us"]:
        return 1

    def chance_of(count, share):
        return exp(lgamma(others + 1) - lgamma(count + 1) - lgamma(others - count + 1) +
                   count * log(share) + (others - count) * log1p(-share))
    too_many = range(pool["seats"] * burst, others + 1, pool["seats"])
    return sum(chance_of(count, gaps * gap_us / pool["min_gap_us"])
               for gaps, least in enumerate(too_many, 1) for count in range(least, others + 1))
