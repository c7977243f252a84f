"""Which copy of hollowmere-opcua-sink writes, and when. A stand-in for the agent gives each its results."""
import signal
import struct
import sys
import threading
import time
from pathlib import Path

import bench
import harness
from harness import wait_for
from hollowmere import now_us
from scripted_agent import READ_ANSWER, SESSION_ANSWER, WRITE_ANSWER, WRITE_REQUEST, Agent, Cable, deafen

sys.path.append(str(bench.ROOT / "tests/known"))
from known import demand, expected_failure  # noqa: E402

OK, FAILED, LATE, LOST, NOTHING = 0, 3, 5, 6, 8
# With so long a period and deadline, no stall of the machine makes a result late or shortens a hold.
PERIOD_US, DEADLINE_US, HOLD_US = 20_000_000, 60_000_000, 50_000
NEVER_US = 2**63 - 1


class OpcuaOrder(bench.Bench):
    LIBRARY, PROGRAM, FAKE = "open62541", "hollowmere-opcua-sink", "fake_plc"

    def setUp(self):
        super().setUp()
        self.server = self.start_fake(PRINTS_TIMES="1", KEEPS_ADDRESS="1")
        self.began_us = now_us()

    def sink(self, name, server="opc.tcp://127.0.0.1:4840"):
        return self.spawn(name, *bench.UNPRIVILEGED, self.program, "--node", "plc-1", "--chain", "c", "--server",
                          server, "--cause", "ns=1;s=Cause", "--counter", "ns=1;s=Counter", "--value", "ns=1;s=Rest",
                          HOLLOWMERE_SOCKET=str(self.folder / f"{name}.sock"))

    def host(self, name, *server):
        agent = self.enterContext(Agent(self.folder / f"{name}.sock"))
        agent.process = self.sink(name, *server)
        agent.welcome()
        return agent

    def give(self, host, *frames, cause=OK, release_us=None, deadline_us=DEADLINE_US):
        """By default each was released before the sink has seen any other copy, as in a long chain."""
        for frame in frames:
            host.give(frame, release_us or self.began_us, PERIOD_US, deadline_us, cause)

    def tell(self, host, *frames, **details):
        self.give(host, *frames, **details)
        host.await_answers(len(frames))

    def take_over(self, host, frame):
        """A stall of the machine can cost a copy its first result, but not one that is released after the stall."""
        self.tell(host, frame)
        if self.counts()[-1][1] != frame:
            self.tell(host, frame + 1, release_us=now_us())

    def writes(self):
        return [(name, bytes.fromhex(digits)) for name, _, digits in
                (line.partition(" ") for line in self.lines("fake"))]

    def counts(self):
        """At each write of the counter: the count, the frame or None, and the cause."""
        seen, held = [], {}
        for name, value in self.writes():
            held[name] = value
            if name == "Counter":
                frame = struct.unpack("<q", held["Rest"])[0] if held["Rest"] else None
                seen.append((int.from_bytes(value, "little"), frame, held["Cause"][0]))
        return seen

    def holds_us(self):
        times = [(name, int.from_bytes(value)) for name, value in self.writes() if name in ("Counter@", "Rest@")]
        return [b[1] - a[1] for a, b in zip(times, times[1:]) if a[0] == "Counter@"]

    def require_holds(self):
        held_us = self.holds_us()
        self.assertGreaterEqual(min(held_us), HOLD_US - 1000, held_us)

    def require_no_write_after_a_successor(self, **details):
        old, new = self.host("old"), self.host("new")
        self.tell(old, 1)
        old.process.send_signal(signal.SIGSTOP)
        self.give(old, 2, 3, **details)
        self.take_over(new, 4)
        before = self.writes()
        old.process.send_signal(signal.SIGCONT)
        old.await_answers(2)
        self.assertEqual(self.writes(), before)
        return old

    def test_n1882_results_that_a_successor_has_overtaken_are_not_written_and_the_chain_may_return(self):
        old = self.require_no_write_after_a_successor()
        self.take_over(old, 9)
        self.assertIn(self.counts()[-1][1], (9, 10))

    def test_n1883_nor_are_causes(self):
        self.require_no_write_after_a_successor(cause=LOST)

    def test_n1882_a_copy_that_stalls_before_its_first_result_does_not_take_its_successor_for_its_predecessor(self):
        first, second = self.host("first"), self.host("second")
        self.tell(first, 1)
        second.process.send_signal(signal.SIGSTOP)
        self.give(second, 2)
        time.sleep(0.5)
        self.tell(first, 3)
        second.process.send_signal(signal.SIGCONT)
        second.await_answers(1)
        self.assertEqual(self.counts(), [(1, 1, OK), (2, 3, OK)])

    def test_n1882_a_copy_that_has_given_way_in_error_tells_of_what_it_left_out(self):
        one, other = self.host("one"), self.host("other")
        self.tell(one, 10)
        self.take_over(other, 1)
        count = self.counts()[-1][0]
        self.tell(one, 11, 12)
        self.tell(one, 13, release_us=now_us())
        self.assertEqual(self.counts()[-2:], [(count + 2, None, LATE), (count + 3, 13, OK)])

    def test_a_copy_without_an_agent_does_not_silence_the_one_in_use(self):
        host = self.host("host")
        self.tell(host, 1)
        self.enterContext(Agent(self.folder / "stray.sock")).give_one_and_go(LOST)
        stray = self.sink("stray")
        wait_for(lambda: [cause for *_, cause in self.counts()[-2:]] == [LOST, LOST], "the other copy's own word")
        stray.kill()
        stray.wait()
        self.tell(host, 2)
        self.assertEqual(self.counts()[-1][1:], (2, OK))

    def test_n1945_a_copy_that_has_never_had_the_chain_writes_nothing_while_it_lacks_its_agent(self):
        host = self.host("host")
        self.tell(host, 1)
        self.sink("spare")
        wait_for(lambda: self.lines("spare"), "the spare to miss its agent")
        time.sleep(0.5)
        self.assertEqual(self.counts(), [(1, 1, OK)])

    def stall_at_write(self, cable, after):
        """Returns an event that tells of the stall, and one that ends it."""
        has_stalled, goes_on = threading.Event(), threading.Event()
        self.addCleanup(goes_on.set)
        passing = iter(range(after))

        def stall(answer):
            if WRITE_ANSWER in answer and next(passing, None) is None:
                has_stalled.set()
                goes_on.wait(harness.PATIENCE_S)
        cable.before_answer = stall
        return has_stalled, goes_on

    def wake_as_the_successor_begins(self, writes_before_stall, deadline_us=DEADLINE_US, has_lease=False):
        cables = [self.enterContext(Cable()) for _ in range(2)]
        old, new = self.host("old", cables[0].url), self.host("new", cables[1].url)
        if has_lease:
            old.set_lease(NEVER_US)
        self.tell(old, 1)
        stalls = [self.stall_at_write(cables[0], writes_before_stall), self.stall_at_write(cables[1], 0)]
        for host, frames, (has_stalled, _) in zip((old, new), ([2, 3], [4]), stalls):
            self.give(host, *frames, release_us=now_us() + 10_000_000 if host is new else None,
                      deadline_us=deadline_us)
            self.assertTrue(has_stalled.wait(harness.PATIENCE_S))
            if has_lease:
                old.set_lease(now_us())
        time.sleep(0.2)
        for host, results, (_, goes_on) in zip((old, new), (2, 1), stalls):
            goes_on.set()
            host.await_answers(results)

    def test_n1894_a_copy_that_wakes_as_its_successor_begins_gives_way(self):
        self.wake_as_the_successor_begins(writes_before_stall=0)
        self.assertEqual(self.counts(), [(1, 1, OK), (2, 4, OK)])

    def test_n1894_also_if_it_was_waiting_for_the_answer_to_a_count(self):
        self.wake_as_the_successor_begins(writes_before_stall=1)
        self.assertEqual(self.counts(), [(1, 1, OK), (2, 2, OK), (3, 4, OK)])

    def test_n1894_also_if_the_successor_has_no_time_for_a_claim(self):
        self.wake_as_the_successor_begins(writes_before_stall=0, deadline_us=PERIOD_US // 4, has_lease=True)
        self.assertEqual(self.counts(), [(1, 1, OK), (2, 4, OK)])

    def lose_a_write(self, after, has_lease=False):
        cable = self.enterContext(Cable())
        host = self.host("host", cable.url)
        if has_lease:
            host.set_lease(NEVER_US)
        self.tell(host, 1)
        cable.pull_at(after)
        self.give(host, 2)
        self.assertTrue(cable.is_out.wait(harness.PATIENCE_S))
        return cable, host

    def require_lost_write_stays_lost(self, after, has_lease=False):
        new = self.host("new")
        cable, old = self.lose_a_write(after, has_lease)
        if has_lease:
            old.set_lease(now_us())
        self.take_over(new, 3)
        self.tell(new, self.counts()[-1][1] + 1, release_us=now_us())
        # The sink connects anew when it has taken its write back.
        end = time.monotonic() + 1.2
        while cable.near is cable.pulled and time.monotonic() < end:
            time.sleep(0.01)
        before = self.writes()
        cable.plug_in()
        old.program.recv(1000)
        self.assertEqual(self.writes(), before)

    def test_n1891_a_lost_count_does_not_reach_the_plc_after_a_successor(self):
        self.require_lost_write_stays_lost(after=WRITE_ANSWER)

    def test_n1891_nor_do_lost_values(self):
        self.require_lost_write_stays_lost(after=READ_ANSWER)

    def hold_a_count(self, seconds):
        """A gateway holds it until a successor has begun so much later. Returns the counts before and after."""
        cable = self.enterContext(Cable())
        old, new = self.host("old", cable.url), self.host("new")
        self.tell(old, 1)
        is_held, goes_on, is_answered = threading.Event(), threading.Event(), threading.Event()
        self.addCleanup(goes_on.set)

        def hold(request):
            if WRITE_REQUEST in request and b"Counter" in request:
                is_held.set()
                goes_on.wait(harness.PATIENCE_S)
        cable.before_request = hold
        self.give(old, 2)
        self.assertTrue(is_held.wait(harness.PATIENCE_S))
        time.sleep(seconds)
        self.take_over(new, 3)
        self.tell(new, self.counts()[-1][1] + 1, release_us=now_us())
        before = self.counts()
        cable.before_answer = lambda answer: is_answered.set()
        goes_on.set()
        # After a stall of the machine, the sink may have given the server up.
        wait_for(lambda: is_answered.is_set() or old.process.poll() is not None, "the server's answer")
        return before, self.counts()

    def test_n1891_nor_a_count_that_a_gateway_has_acknowledged_and_holds(self):
        before, after = self.hold_a_count(0.7)  # as long as a repair waits for a host that is cut off
        self.assertEqual(after, before)

    @expected_failure("N1891", by_chance=True)
    def test_n1891_nor_one_that_is_held_for_less_than_a_session(self):
        before, after = self.hold_a_count(0)
        demand(after == before, f"an old count has followed the successor's: {after}")

    def test_n1891_a_sink_whose_session_has_ended_in_a_stall_opens_another(self):
        cable = self.enterContext(Cable())
        host = self.host("host", cable.url)
        self.tell(host, 1)
        for frame, answer in (2, READ_ANSWER), (3, WRITE_ANSWER):
            stalls = iter([0.8])
            cable.before_answer = lambda data: time.sleep(next(stalls, 0) if answer in data else 0)
            self.tell(host, frame)
        self.assertEqual(self.counts(), [(1, 1, OK), (2, 2, OK), (3, 3, OK)])

    def test_n1891_a_server_that_is_slow_to_open_a_session_gets_a_longer_one(self):
        cable = self.enterContext(Cable())
        cable.before_answer = lambda answer: time.sleep(0.7 if SESSION_ANSWER in answer else 0)
        self.tell(self.host("host", cable.url), 1)
        self.assertEqual(self.counts(), [(1, 1, OK)])

    def test_n1891_nor_a_count_whose_lease_ends_while_it_is_lost(self):
        self.require_lost_write_stays_lost(after=WRITE_ANSWER, has_lease=True)

    def test_n1922_a_write_is_left_to_tcp_while_its_lease_lasts(self):
        cable, host = self.lose_a_write(after=WRITE_ANSWER, has_lease=True)
        wait_for(lambda: cable.near is not cable.pulled, "a new connection")
        # TCP has repeated it by then. A stall can only make this longer.
        self.assertGreater(now_us() - cable.pulled_at_us, 250_000)
        cable.plug_in()
        host.await_answers(1)
        self.assertEqual(self.counts(), [(1, 1, OK), (2, 2, OK)])

    def test_n1891_the_only_copy_writes_a_lost_count_again(self):
        cable, host = self.lose_a_write(after=WRITE_ANSWER)
        time.sleep(0.15)
        cable.plug_in()
        host.await_answers(1)
        self.tell(host, 3)
        self.assertEqual(self.counts(), [(1, 1, OK), (2, 2, OK), (3, 3, OK)])

    def test_n1921_the_time_that_the_values_take_comes_off_the_hold(self):
        self.server.kill()
        self.server.wait()
        self.start_fake(PRINTS_TIMES="1", REST_US="70000")
        host = self.host("host")
        for frame in range(1, 51):
            host.give(frame, self.began_us, 100_000, DEADLINE_US)
        host.await_answers(50)
        # A stall can only make a hold longer.
        self.assertLess(min(self.holds_us()), 30_000, self.holds_us())

    def test_n1922_a_lost_request_for_a_connection_is_soon_repeated(self):
        def attempts():
            names, numbers = (line.split() for line in Path("/proc/thread-self/net/snmp").read_text().splitlines()
                              if line.startswith("Tcp:"))
            return int(numbers[names.index("ActiveOpens")])
        cable = self.enterContext(Cable())
        host = self.host("host", cable.url)
        self.tell(host, 1)
        before = attempts()
        deafen(cable.listener)
        cable.pull_at(WRITE_ANSWER)
        self.give(host, 2)
        wait_for(lambda: attempts() >= before + 3 or host.process.poll() is not None, "attempts to connect")
        self.assertGreaterEqual(attempts(), before + 3)

    def find_the_unanswered_count(self, with_frame, payload=None, has_lease=False):
        """The count of frame 2 has no answer. Another copy writes that count, and frame 3 then reaches the first."""
        other = self.host("other")
        cable, host = self.lose_a_write(after=WRITE_ANSWER, has_lease=has_lease)
        if has_lease:
            host.set_lease(now_us())
        other.give(with_frame, now_us() + 10_000_000, PERIOD_US, DEADLINE_US, payload=payload)
        other.await_answers(1)
        wait_for(lambda: cable.near is not cable.pulled, "a new connection")
        cable.plug_in()
        self.give(host, 3)
        host.await_answers(2)
        return self.counts()

    def test_n1923_an_unanswered_count_with_the_sinks_own_verdict_is_its_own(self):
        self.assertEqual(self.find_the_unanswered_count(with_frame=2), [(1, 1, OK), (2, 2, OK), (3, 3, OK)])

    def test_n1923_with_another_verdict_it_is_a_successors(self):
        self.assertEqual(self.find_the_unanswered_count(with_frame=4), [(1, 1, OK), (2, 4, OK)])

    def test_n1923_also_if_the_successors_only_verdict_is_equal(self):
        counts = self.find_the_unanswered_count(with_frame=4, payload=2, has_lease=True)
        self.assertEqual(counts, [(1, 1, OK), (2, 2, OK)])

    def test_n1884_a_slow_request_does_not_use_up_the_hold(self):
        host = self.host("host")
        self.tell(host, 1)
        self.server.send_signal(signal.SIGSTOP)
        self.give(host, 2, 3)
        time.sleep(0.3)
        self.server.send_signal(signal.SIGCONT)
        host.await_answers(2)
        self.require_holds()

    def test_n1885_a_cause_is_held_before_another_cause(self):
        host = self.host("host")
        for frame, cause in enumerate([FAILED, NOTHING, FAILED], 1):
            self.give(host, frame, cause=cause)
        host.await_answers(3)
        self.require_holds()

    def test_n1886_the_former_copys_last_word_is_held_too(self):
        old, new = self.host("old"), self.host("new")
        for frame, host in enumerate([old, new] * 3, 1):
            self.tell(host, 2 * frame)
        self.tell(old, 20, release_us=now_us() + 10_000_000)
        self.require_holds()

    def test_n1888_silence_at_a_live_agent_takes_the_verdict_away_but_counts_no_loss(self):
        host = self.host("host")
        host.give(1, now_us(), 50_000, 100_000)
        wait_for(lambda: ("Cause", bytes([LOST])) in self.writes(), "the verdict to go")
        time.sleep(0.5)
        self.give(host, 2)
        host.await_answers(2)
        self.assertEqual([count for count, _, _ in self.counts()], [1, 2])
