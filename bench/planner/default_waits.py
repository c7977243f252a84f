#!/usr/bin/env python3
"""What the default waits cost in chains held.

Each deployed family is planned with no jitter declared, and with a profile that allows no delay on every part. Both
prove the same, but only the first gets the default waits. Run it from the root of a checkout.
"""
import argparse
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from deployed import FAMILIES, Form, both_forms, schedule
from passive_switches import Json


def with_profile(form: Form, profile: Json) -> Form:
    def declared(part: Json) -> Json:
        bare = {key: value for key, value in part.items() if key not in ("jitter", "stall")}
        return bare if part.get("kind") == "switch" else bare | profile
    parts = {key: [declared(part) for part in form.plant[key]] for key in ("nodes", "links")}
    return Form(form.plant | parts | {"jitter": {"none": {"table": [[0, 0]]}}}, form.chains)


def measure(family: str, seed: int, folder: Path) -> str:
    deployed = both_forms(family, seed, folder)[1]
    without = schedule(with_profile(deployed, {"jitter": "none"}), folder / "without")
    waiting = schedule(with_profile(deployed, {}), folder / "with")
    return (f"{family:12} {without.chains:8} {waiting.chains:8} {waiting.chains / without.chains:7.1%}"
            f"{without.mean_ms:9.2f} {waiting.mean_ms:8.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    seed = parser.parse_args().seed
    print(f"{'':12} {'without':>8} {'with':>8} {'share':>7} {'mean ms':>8} {'with':>8}")
    with tempfile.TemporaryDirectory(prefix="waits-") as scratch, ThreadPoolExecutor(3) as pool:
        print(*pool.map(lambda family: measure(family, seed, Path(scratch, family)), FAMILIES), sep="\n")


if __name__ == "__main__":
    main()
