"""The manual's links lead somewhere, and its first steps work as they are written."""
import re
import subprocess
from pathlib import Path

import harness

ROOT = Path(__file__).parents[2]


def anchors(page):
    headings = re.findall(r"(?m)^#+ (.*)", re.sub(r"(?s)```.*?```", "", page.read_text()))
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


class ManualTest(harness.TestCase):
    def test_every_link_leads_somewhere(self):
        self.check_links([ROOT / "README.md", ROOT / "CHANGELOG.md", *(ROOT / "docs").rglob("*.md")])

    def test_no_page_of_the_package_links_to_a_file_that_it_lacks(self):
        subprocess.run(["cmake", "--install", Path(harness.BINARY).parents[1], "--component", "pages",
                        "--prefix", self.folder], check=True, capture_output=True)
        pages = list(self.folder.rglob("*.md"))
        self.assertIn(self.folder / "share/doc/hollowmere/docs/operations.md", pages)
        self.check_links(pages)

    def check_links(self, pages):
        for page in pages:
            for path, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", page.read_text()):
                with self.subTest(page=page.name, link=f"{path}#{anchor}"):
                    target = page.parent / path if path else page
                    self.assertTrue(target.exists())
                    if anchor:
                        self.assertIn(anchor, anchors(target))

    def test_every_alert_has_advice(self):
        advice = (ROOT / "docs/troubleshooting.md").read_text()
        alerts = re.findall(r"alert: Hollowmere(\w+)", (ROOT / "packaging/prometheus/alerts.yml").read_text())
        self.assertTrue(alerts)
        self.assertEqual([alert for alert in alerts if f"`{alert}`" not in advice], [])

    def test_getting_started(self):
        plant = self.folder / "plant"
        self.addCleanup(harness.run, "down", "--dir", plant, expect=None)
        script = "".join(re.findall(r"```sh\n(.*?)```", (ROOT / "docs/getting-started.md").read_text(), re.S))
        script = script.replace("/tmp/plant", str(plant)).replace("$PWD/build/bin", str(Path(harness.BINARY).parent))
        script = f"trap '[ $? = 0 ] || kill $(cat {plant}/programs.pids)' EXIT\n" + script
        # The failure may still need attention when `status` runs.
        script = script.replace("hollowmere status", "hollowmere status || test $? = 1")
        done = subprocess.run(["timeout", str(2 * harness.PATIENCE_S), "bash", "-e", "-c", script], cwd=ROOT,
                              capture_output=True, text=True)
        self.assertEqual(done.returncode, 0, done.stdout + done.stderr)
        self.assertRegex(done.stdout, r"added +weld-check")
        self.assertRegex(done.stdout, r"failed +node edge-1")
