"""A record of the text of each single-file module at its import, of which Python keeps no copy."""

import contextlib
import os
import struct
import sys
import sysconfig
import time
from collections.abc import Sequence
from importlib.machinery import PathFinder
from pathlib import Path
from types import ModuleType

STANDARD_LIBRARY = Path(sysconfig.get_path("stdlib")).resolve()

# By the module's name and file.
imported_sources: dict[tuple[str, str], bytes] = {}


def is_own_file(name: str, file_name: object) -> bool:
    """Report whether a module is a single source file outside the standard library."""
    if "." in name or not isinstance(file_name, str) or not file_name.endswith(".py"):
        return False
    path = Path(file_name)
    return path.name != "__init__.py" and path.resolve().parent != STANDARD_LIBRARY


class SourceRecorder:
    """A finder that finds nothing. Each import and reload consults it just before the file is read."""

    def find_spec(self, name: str, path: Sequence[str] | None, target: ModuleType | None = None) -> None:
        if path is None and (spec := PathFinder.find_spec(name)) and is_own_file(name, spec.origin):
            with contextlib.suppress(OSError):  # The import reports it.
                imported_sources[name, str(spec.origin)] = Path(str(spec.origin)).read_bytes()


def find_imported_source(name: str, module: ModuleType) -> bytes | None:
    """Return the text that module was imported from. If that went unrecorded, the file must provably be unchanged."""
    key = name, str(module.__file__)
    if key not in imported_sources:
        path = Path(key[1])
        source, status = path.read_bytes(), path.stat()
        if PROCESS_START_TIME < status.st_mtime <= time.time() and not matches_bytecode(module, status):
            return None
        imported_sources[key] = source
    return imported_sources[key]


def matches_bytecode(module: ModuleType, status: os.stat_result) -> bool:
    """Report whether the module's cached bytecode is of a file with status. Its header has the time and size."""
    try:
        header = Path(vars(module).get("__cached__") or "").read_bytes()[:16]
    except OSError:
        return False
    return header[8:] == struct.pack("<II", int(status.st_mtime) % 2**32, status.st_size % 2**32)


def get_process_start_time() -> float:
    """Return when this process started, rounded up, or the present time on a system that does not say."""
    try:
        start_ticks = int(Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[19]) + 1
    except OSError:
        return time.time()
    return time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) + start_ticks / os.sysconf("SC_CLK_TCK")


def start_recording() -> None:
    """Record the modules that are already imported, and from now on every other."""
    for name, module in list(sys.modules.items()):
        if type(module) is ModuleType and is_own_file(name, vars(module).get("__file__")):
            with contextlib.suppress(OSError):  # A call that needs the file reports it.
                find_imported_source(name, module)
    sys.meta_path.insert(0, SourceRecorder())


PROCESS_START_TIME = get_process_start_time()
start_recording()
