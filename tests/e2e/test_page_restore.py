"""A page that stays open forgets what a restore has undone."""
import shutil

import harness
import test_page_truth
from harness import chain, wait_for


class Restore(test_page_truth.Page):
    def test_a_changeover_that_the_backup_lacks_is_forgotten(self):
        cluster, backup = self.start(controllers=1, agents=1, traffic=0), self.folder / "before.backup"
        cluster.cli("backup", backup)
        browser = self.open(cluster)
        cluster.cli("apply", "-f", self.write("c.json", chain("later")), "--at", "+1h")
        browser.wait_text("#changes", "later")
        cluster.down()
        directory = cluster.controller(0)["data_dir"]
        shutil.rmtree(directory)
        harness.run("init", "--data-dir", directory, "--backup", backup)
        cluster.up()
        wait_for(lambda: browser.run("return document.getElementById('changes').hidden"), "the card to go")
