"""Headless Chromium, controlled through the pipes of its DevTools protocol."""

import base64
import itertools
import json
import os
import subprocess
from contextlib import contextmanager

from .local_cluster import wait_until

BROWSER_FLAGS = ["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync",
                 "--disable-background-networking", "--disable-component-update", "--no-proxy-server",
                 "--ignore-certificate-errors", "--remote-debugging-pipe",
                 *(["--no-sandbox"] if os.geteuid() == 0 else [])]


class Page:
    def __init__(self, process):
        self._process = process
        self._messages = self._read_messages()
        self._request_ids = itertools.count()
        self._session = {}
        self.log_entries = []
        self.script_errors = []
        target = self.call_method("Target.createTarget", url="about:blank")
        self._session = self.call_method("Target.attachToTarget", flatten=True, **target)
        self.call_method("Log.enable")
        self.call_method("Runtime.enable")

    def call_method(self, method, **parameters):
        request = {"id": next(self._request_ids), "method": method, "params": parameters, **self._session}
        self._process.stdin.write(json.dumps(request).encode() + b"\0")
        for message in self._messages:
            if message.get("id") == request["id"]:
                return message["result"]
            if message.get("method") == "Log.entryAdded":
                self.log_entries.append(message["params"]["entry"])
            if message.get("method") == "Runtime.exceptionThrown":
                self.script_errors.append(message["params"]["exceptionDetails"])
        raise EOFError(f"Chromium exited during {method}")

    def evaluate_script(self, expression):
        return self.call_method("Runtime.evaluate", expression=expression)["result"].get("value")

    def get_text(self):
        return self.evaluate_script("document.body.innerText")

    def set_viewport(self, width, height):
        self.call_method("Emulation.setDeviceMetricsOverride", width=width, height=height,
                         deviceScaleFactor=1, mobile=False)

    def take_screenshot(self):
        return base64.b64decode(self.call_method("Page.captureScreenshot")["data"])

    def _read_messages(self):
        remainder = b""
        while chunk := self._process.stdout.read(1 << 16):
            *messages, remainder = (remainder + chunk).split(b"\0")
            yield from map(json.loads, messages)


@contextmanager
def open_page(cluster, target, profile_directory):
    """Yields the loaded page `target` of node 0."""
    host, port = cluster.get_address()
    command = ["sh", "-c", 'exec chromium "$@" 3<&0 4>&1 >&2', "sh", *BROWSER_FLAGS,
               f"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE {host}",
               f"--user-data-dir={profile_directory}"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as process:
        try:
            page = Page(process)
            page.call_method("Page.navigate",
                             url=f"https://operator:{cluster.load_config()['token']}@{host}:{port}{target}")
            wait_until(lambda: page.evaluate_script("document.title && document.readyState") == "complete")
            yield page
            assert page.script_errors == []
        finally:
            process.terminate()
