"""Marks a test as expected to fail, for a bug in the README's known issues.

Only the test's `demand` may fail. Anything else that goes wrong is a fault of its set-up, and fails it as usual. When
the bug is fixed, take the mark off, and move the test to its own kind.
"""
import functools


class Shown(AssertionError):
    """The product does not do what it promises."""


def demand(promise_holds, otherwise):
    if not promise_holds:
        raise Shown(otherwise)


def expected_failure(bug, by_chance=False):
    """A bug that shows `by_chance` depends on timing, so a run without it is no sign of a fix."""
    def mark(test):
        @functools.wraps(test)
        def run(self):
            try:
                test(self)
            except Shown as shown:
                print(f"expected failure, {bug}: {shown}")
            else:
                self.assertTrue(by_chance, f"{bug} no longer shows, so take its mark off")
        return run
    return mark
