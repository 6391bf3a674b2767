"""Tests of the pages of ListOutputs."""

import tempfile
import unittest
from pathlib import Path
from typing import Any
from unittest import mock

import umbra
from umbra._transport import Transport


class OutputPageTest(unittest.TestCase):
    def test_list_has_every_page(self) -> None:
        pages = {
            "": {"outputs": [{"name": "a"}, {"name": "b", "sizeBytes": "2"}], "hasMore": True},
            "b": {"outputs": [{"name": "c", "sizeBytes": "3"}]},
        }
        with (
            umbra.Client.from_config() as client,
            mock.patch.object(Transport, "call", side_effect=lambda _, request, __: pages[request["afterName"]]),
        ):
            self.assertEqual(client.list_outputs("job"), {"a": 0, "b": 2, "c": 3})

    def test_download_creates_empty_directories(self) -> None:
        def answer_call(_method: str, request: dict[str, Any], _timeout: float) -> dict[str, Any]:
            return {"outputs": [{"name": "runs/empty/"}]} if request.get("includeEmptyDirectories") else {}

        with (
            umbra.Client.from_config() as client,
            mock.patch.object(Transport, "call", side_effect=answer_call),
            tempfile.TemporaryDirectory() as directory,
        ):
            self.assertEqual(client.list_outputs("job"), {})
            self.assertEqual(client.download_outputs("job", directory), [])
            self.assertTrue(Path(directory, "runs/empty").is_dir())
