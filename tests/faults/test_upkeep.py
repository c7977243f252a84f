"""An operator's routine under racing load, over TLS: backups, paged lists and a rolling restart."""
import json
import signal
import subprocess
import tempfile
import unittest
from pathlib import Path

import arena
import check
from checker.history import History
from checker.record import Record, load
from checker.statuses import is_live
from endpoint import wait_for
from injector import RECOVERY_S
from local_cluster import BINARY, LocalCluster
from recorder import Recorder


def hollowmere(*arguments):
    return subprocess.run([BINARY, *arguments], check=True, stdout=subprocess.PIPE).stdout


def live_specs(statuses):
    return {status["id"]: status["spec"] for status in statuses if is_live(status)}


class Upkeep(unittest.TestCase):
    def read_pages(self, cluster, index):
        pages = [cluster.ask(index, "/v1/chains?limit=5").body]
        while pages[-1].get("next"):
            pages.append(cluster.ask(index, f"/v1/chains?limit=5&page={pages[-1]['next']}").body)
        return pages

    def restart(self, cluster, index):
        cluster.controllers[index].end(signal.SIGTERM)
        cluster.controllers[index].start()
        self.assertTrue(wait_for(lambda: not cluster.idle_controllers(), RECOVERY_S))

    def restored(self, backup):
        copy = backup.with_suffix(".copy")
        hollowmere("up", "--backup", backup, "--dir", copy, "--controllers", "1", "--agents", "1")
        try:
            return json.loads(hollowmere("get", "--dir", copy, "-o", "json"))["chains"]
        finally:
            hollowmere("down", "--dir", copy)

    def test_backups_and_pages_show_one_revision_during_a_rolling_restart(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="hollowmere-upkeep-")))
        backups, lists = {}, []
        with LocalCluster(folder, arena.plant()) as cluster:
            with Record(folder / "record.jsonl") as record, Recorder(cluster.access, record, seed=3):
                for turn in range(6):
                    index, backup = turn % 3, folder / f"backup-{turn}"
                    self.restart(cluster, index)
                    lists.append(self.read_pages(cluster, index))
                    saved = hollowmere("backup", backup, "--dir", folder / "cluster", "-o", "json")
                    backups[backup] = json.loads(saved)["revision"]
        history = History(load(folder / "record.jsonl"))
        self.assertEqual(check.violations(history, timed=False), [])

        def told(revision):
            return live_specs(history.status_at(name, revision) for name in history.chains)

        for pages in lists:
            listed = [status for page in pages for status in page["chains"]]
            self.assertGreater(len(pages), 1)
            self.assertEqual(live_specs(listed), told(pages[0]["revision"]))
            self.assertTrue(all(status == history.status_at(status["id"], pages[0]["revision"]) for status in listed))
        for backup, revision in backups.items():
            self.assertEqual(live_specs(self.restored(backup)), told(revision))
