"""Drives a headless Chromium through ChromeDriver, with the W3C WebDriver protocol."""
from __future__ import annotations

import base64
import http.client
import json
import os
import re
import shutil
import subprocess
from pathlib import Path
from typing import Any, Sequence

from harness import PATIENCE_S, wait_for

ENTER = "\ue007"
TAB = "\ue004"
FLAGS = ["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
         "--disable-component-update", "--disable-sync", "--disable-dev-shm-usage", "--no-proxy-server",
         "--hide-scrollbars"]


class Browser:
    def __init__(self, folder: Path, width: int = 1400, height: int = 1000, flags: Sequence[str] = ()):
        self._folder = folder
        # Chromium will not start as root with its sandbox.
        self._flags = [*FLAGS, *flags, f"--user-data-dir={folder / 'profile'}", f"--window-size={width},{height}",
                       *(["--no-sandbox"] if os.geteuid() == 0 else [])]
        self._session = ""

    def __enter__(self) -> Browser:
        log = self._folder / "chromedriver.log"
        with log.open("wb") as out:
            self._driver = subprocess.Popen(["chromedriver", "--port=0"], stdout=out, stderr=out)
        try:
            started = wait_for(lambda: re.search(r"successfully on port (\d+)", log.read_text()), "the driver")
            self._port = int(started[1])
            wanted = {"goog:chromeOptions": {"binary": shutil.which("chromium"), "args": self._flags},
                      "goog:loggingPrefs": {"browser": "ALL"}}
            self._session = "/" + self._call("POST", "", {"capabilities": {"alwaysMatch": wanted}})["sessionId"]
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: Any) -> None:
        try:
            if self._session:
                self._call("DELETE", "")
        finally:
            self._driver.terminate()
            self._driver.wait(PATIENCE_S)

    def _call(self, method: str, path: str, body: Any = None) -> Any:
        connection = http.client.HTTPConnection("127.0.0.1", self._port, timeout=PATIENCE_S)
        try:
            connection.request(method, f"/session{self._session}{path}", None if body is None else json.dumps(body))
            response = connection.getresponse()
            value = json.load(response)["value"]
        finally:
            connection.close()
        if response.status != 200:
            raise AssertionError(f"{path}: {value['message']}")
        return value

    def open(self, url: str) -> None:
        self._call("POST", "/url", {"url": url})

    def back(self) -> None:
        self._call("POST", "/back", {})

    def run(self, script: str, *arguments: Any) -> Any:
        return self._call("POST", "/execute/sync", {"script": script, "args": arguments})

    def text(self, selector: str) -> str:
        """What a reader can see of the first such element."""
        return self.run("const found = document.querySelector(arguments[0]);"
                        "return found?.checkVisibility() ? found.textContent : ''", selector)

    def wait_text(self, selector: str, wanted: str) -> None:
        try:
            wait_for(lambda: wanted in self.text(selector))
        except AssertionError:
            raise AssertionError(f"{selector} never had {wanted!r}, only {self.text(selector)!r}") from None

    def count(self, selector: str) -> int:
        return self.run("return document.querySelectorAll(arguments[0]).length", selector)

    def click(self, selector: str) -> None:
        """In one step, since the page may draw an element anew between a search and a click."""
        wait_for(lambda: self.run("const found = document.querySelector(arguments[0]);"
                                  "found?.dispatchEvent(new MouseEvent('click', {bubbles: true}));"
                                  "return found !== null", selector), selector)

    def type(self, selector: str, keys: str) -> None:
        """In place of what the field has."""
        wait_for(lambda: self.run("return document.querySelector(arguments[0])?.checkVisibility()", selector), selector)
        (element,) = self._call("POST", "/element", {"using": "css selector", "value": selector}).values()
        self._call("POST", f"/element/{element}/clear", {})
        self._call("POST", f"/element/{element}/value", {"text": keys})

    def press(self, key: str) -> None:
        """On whatever has the focus."""
        steps = [{"type": "keyDown", "value": key}, {"type": "keyUp", "value": key}]
        self._call("POST", "/actions", {"actions": [{"type": "key", "id": "keys", "actions": steps}]})

    def point(self, selector: str, kind: str = "mouse", hold_ms: int | None = 0) -> None:
        """Presses with a real mouse or finger ("touch") for that long, or only moves there."""
        wait_for(lambda: self.count(selector), selector)
        element = self._call("POST", "/element", {"using": "css selector", "value": selector})
        self.run("arguments[0].scrollIntoView({block: 'center'})", element)
        steps: list[dict[str, Any]] = [{"type": "pointerMove", "origin": element, "x": 0, "y": 0}]
        if hold_ms is not None:
            steps += [{"type": "pointerDown", "button": 0}, {"type": "pause", "duration": hold_ms},
                      {"type": "pointerUp", "button": 0}]
        pointer = {"type": "pointer", "id": kind, "parameters": {"pointerType": kind}, "actions": steps}
        self._call("POST", "/actions", {"actions": [pointer]})

    def resize(self, width: int, height: int) -> None:
        self._call("POST", "/window/rect", {"width": width, "height": height})

    def errors(self) -> list[str]:
        """Script errors and breaches of the content security policy since the last call."""
        return [entry["message"] for entry in self._call("POST", "/se/log", {"type": "browser"})
                if entry["level"] in ("SEVERE", "WARNING") and entry["source"] != "network"]

    def screenshot(self, path: Path) -> None:
        path.write_bytes(base64.b64decode(self._call("GET", "/screenshot")))
