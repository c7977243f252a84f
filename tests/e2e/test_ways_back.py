"""The ways back from a disaster in docs/operations.md, in the orders that it allows, with agents and chains running."""
from __future__ import annotations

import shutil
from pathlib import Path

import harness
from harness import run, wait_for
from machines import NODES, Machines


class WaysBack(Machines):
    def back_up(self) -> Path:
        backup = self.folder / "backup"
        backup.write_bytes(self.call(1, "GET", "/v1/backup"))
        return backup

    def end(self, index: int) -> None:
        child = self.controllers.pop(index)
        child.kill()
        child.wait()

    def certify(self, hosts: list[str]) -> None:
        self.hosts = hosts
        run("certs", "--dir", self.certs, "--controllers", ",".join(hosts), "--agent", "all=" + ",".join(NODES))

    def host(self, number: int) -> str:
        return f"{self.hosts[0].rpartition('.')[0]}.{number}"

    def await_log(self, index: int, text: str) -> None:
        wait_for(lambda: text in (self.folder / f"{index}.log").read_text(), text)

    def test_a_copy_of_a_recovered_directory_waits_for_every_controller(self) -> None:
        self.found()
        self.stop()
        run("recover", "--data-dir", self.data(0), "--accept-data-loss")
        copy = shutil.copytree(self.data(0), self.folder / "copy")
        self.boot(0, 1)
        self.admit("second")
        self.stop()
        shutil.rmtree(self.data(0))
        shutil.move(copy, self.data(0))
        self.boot(0, 2)
        self.await_log(0, "override_lapsed")
        self.await_log(2, "setting aside the data of epoch 1")
        self.assertEqual(wait_for(lambda: self.request(0, "GET", "/v1/ledger")[0], "the first answer"), 503)
        self.boot(1)
        for index in range(3):
            self.assertEqual(self.held(index), ["first", "second"])

    def test_a_restore_takes_on_machines_that_were_set_up_anew(self) -> None:
        self.found()
        backup = self.back_up()
        self.stop()
        for index in range(3):
            shutil.rmtree(self.data(index))
        run("init", "--data-dir", self.data(0), "--plant", self.plant)
        self.boot(0, 1, 2)
        for index in range(3):
            self.assertEqual(self.held(index), [])
        self.stop()
        for _ in range(2):
            run("init", "--data-dir", self.data(1), "--backup", backup, "--replace")
        self.boot(0, 1, 2)
        self.admit("second", 2)
        self.assertEqual(self.held(0), ["first", "second"])

    def test_n1794_so_it_does_one_that_comes_only_after_recover(self) -> None:
        self.found()
        backup = self.back_up()
        self.stop()
        for index in range(3):
            shutil.rmtree(self.data(index))
        run("init", "--data-dir", self.data(0), "--plant", self.plant)
        self.boot(0, 1, 2)
        self.assertEqual(self.held(2), [])
        self.stop()
        run("init", "--data-dir", self.data(0), "--backup", backup, "--replace")
        run("recover", "--data-dir", self.data(0), "--accept-data-loss")
        self.boot(0, 1)
        self.assertEqual(self.held(1), ["first"])
        self.boot(2)
        self.assertEqual(self.held(2), ["first"])

    def test_a_restore_takes_three_controllers_to_five_and_back(self) -> None:
        self.found()
        backup = self.back_up()
        self.stop()
        three = self.hosts
        self.certify(three + [self.host(4), self.host(5)])
        self.boot(0)
        self.await_log(0, "belongs to a cluster of 3 controllers, not 5")
        self.stop()
        for hosts, restored in ((self.hosts, 4), (three, 1)):
            self.hosts = hosts
            run("init", "--data-dir", self.data(restored), "--backup", backup, "--replace")
            self.boot(*range(len(hosts)))
            for index in range(len(hosts)):
                self.assertEqual(self.held(index), ["first"])
            self.stop()

    def test_a_controller_with_a_new_entry_replaces_another_whichever_is_restarted_first(self) -> None:
        self.found()
        for number, leader_first in ((4, False), (5, True)):
            self.end(2)
            shutil.rmtree(self.data(2))
            self.admit(f"without-{number}")
            leader = self.call(0, "GET", "/v1/cluster")["leader"]
            self.certify(self.hosts[:2] + [self.host(number)])
            self.boot(2)
            for index in (leader, 1 - leader) if leader_first else (1 - leader, leader):
                self.end(index)
                self.request(1 - index, "PUT", "/v1/chains/first", harness.chain("first"))  # its log gets ahead
                self.boot(index)
                self.call(index, "GET", "/healthz?ready=true")
            self.assertIn(f"without-{number}", self.held(2))
