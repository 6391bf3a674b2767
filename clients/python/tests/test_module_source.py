"""The source that the executor sends for a module whose file is edited."""

import importlib
import importlib.machinery
import importlib.util
import os
import py_compile
import runpy
import sys
import tempfile
import unittest
from contextlib import AbstractContextManager
from pathlib import Path
from types import ModuleType
from unittest import mock

from umbra._module_source import read_module_source
from umbra._source_recorder import ORIGINAL_GET_CODE

# Each has a 10 that decides the result of a call.
SOURCES = {
    "body": "def scale(x): return x * 10",
    "default": "def scale(x, factor=10): return x * factor",
    "keyword default": "def scale(x, *, factor=2 * 10): return x * factor",
    "cached function": "import functools\n@functools.cache\ndef scale(x): return x * 10",
    "closure of a decorator": "def wrap(f): return lambda x: f(x)\n@wrap\ndef scale(x): return x * 10",
    "property": "class Model:\n    @property\n    def factor(self): return 10",
    "computed value": "FACTOR = abs(10)",
    "class attribute": "class Model:\n    factor: int = 10",
    "constant": "FACTORS = {'red': 10}\ndef scale(x): return x * FACTORS['red']",
}

# Its values change as it runs, or as its classes are created.
STATEFUL_SOURCE = """
import dataclasses, enum
results, call_count = [4], 0
results.append(6)
class Color(enum.Enum):
    RED = 1
@dataclasses.dataclass(slots=True)
class Point:
    x: int = 1
def record(value, seen={}):
    global call_count
    call_count += 1
    results.append(value)
    seen[value] = True
"""


def suspend_recording() -> AbstractContextManager[object]:
    return mock.patch.object(importlib.machinery.SourceFileLoader, "get_code", ORIGINAL_GET_CODE)


class ModuleSourceTest(unittest.TestCase):
    def setUp(self) -> None:
        directory = self.enterContext(tempfile.TemporaryDirectory())
        self.path = Path(directory) / "edited.py"
        self.enterContext(mock.patch.object(sys, "path", [directory, *sys.path]))
        self.enterContext(mock.patch.object(sys, "dont_write_bytecode", True))
        self.enterContext(mock.patch.dict(sys.modules))

    def import_source(self, source: str) -> ModuleType:
        self.path.write_text(source)
        sys.modules.pop("edited", None)
        importlib.invalidate_caches()
        return importlib.import_module("edited")

    def test_edit_after_an_unrecorded_import_is_refused_until_a_reload(self) -> None:
        with suspend_recording():
            module = self.import_source(SOURCES["computed value"])
        self.path.write_text(edited := SOURCES["computed value"].replace("10", "99"))
        with self.assertRaisesRegex(RuntimeError, "has changed since it was imported"):
            read_module_source("edited")
        importlib.reload(module)
        self.assertEqual(read_module_source("edited").decode(), edited)

    def test_bytecode_shows_that_an_unrecorded_import_is_current(self) -> None:
        with suspend_recording(), mock.patch.object(sys, "dont_write_bytecode", False):
            self.import_source(SOURCES["body"])
        self.assertEqual(read_module_source("edited").decode(), SOURCES["body"])

    def test_edit_counts_only_after_a_reload(self) -> None:
        for name, source in SOURCES.items():
            with self.subTest(name):
                module = self.import_source(source)
                self.path.write_text(edited := source.replace("10", "99"))
                self.assertEqual(read_module_source("edited").decode(), source)
                importlib.reload(module)
                self.assertEqual(read_module_source("edited").decode(), edited)

    def test_code_that_is_replaced_in_place_counts_as_a_reload(self) -> None:
        module = self.import_source(SOURCES["body"])
        self.path.write_text(edited := SOURCES["body"].replace("10", "99"))
        module.scale.__code__ = compile(edited, str(self.path), "exec").co_consts[0]
        self.assertEqual(read_module_source("edited").decode(), edited)

    def test_file_that_is_loaded_again_without_an_import_has_its_new_text(self) -> None:
        for source in ("FACTOR = 10", "FACTOR = 999"):
            self.path.write_text(source)
            spec = importlib.util.spec_from_file_location("edited", self.path)
            assert spec and spec.loader
            sys.modules["edited"] = importlib.util.module_from_spec(spec)
            spec.loader.exec_module(sys.modules["edited"])
            self.assertEqual(read_module_source("edited").decode(), source)

    def test_bytecode_of_another_process_changes_nothing(self) -> None:
        self.import_source(SOURCES["constant"])
        self.path.write_text(SOURCES["constant"].replace("10", "999"))
        py_compile.compile(str(self.path))
        self.assertEqual(read_module_source("edited").decode(), SOURCES["constant"])

    def test_edited_constant_that_a_loader_has_run_is_refused_until_a_reload(self) -> None:
        for is_same_loader in True, False:
            module = self.import_source(SOURCES["constant"])
            self.path.write_text(edited := SOURCES["constant"].replace("10", "999"))
            spec = module.__spec__ if is_same_loader else importlib.util.spec_from_file_location("edited", self.path)
            assert spec and spec.loader
            spec.loader.exec_module(module)
            self.assertRaises(RuntimeError, read_module_source, "edited")
            importlib.reload(module)
            self.assertEqual(read_module_source("edited").decode(), edited)

    def test_script_that_is_run_again_has_its_new_text(self) -> None:
        for factor in (10, 99):
            self.path.write_text(source := f"FACTOR = {factor}\nsent = read(__name__)")
            self.assertEqual(
                runpy.run_path(str(self.path), {"read": read_module_source}, "edited")["sent"].decode(), source
            )

    def test_replacement_with_an_old_time_and_its_own_bytecode_is_refused(self) -> None:
        with suspend_recording():
            self.import_source(SOURCES["body"])
        self.path.write_text(SOURCES["body"].replace("10", "99"))
        os.utime(self.path, (1e9, 1e9))
        py_compile.compile(str(self.path))
        self.assertRaises(RuntimeError, read_module_source, "edited")

    def test_variables_are_no_edit(self) -> None:
        self.import_source(STATEFUL_SOURCE).record(1)
        self.assertEqual(read_module_source("edited").decode(), STATEFUL_SOURCE)
