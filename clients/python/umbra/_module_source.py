"""The source files that a pickled call needs, as this process has imported them."""

import io
import os
import pickle
import sys
import sysconfig
import time
from pathlib import Path
from types import CodeType, ModuleType
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary

from umbra._source_check import find_edited_name, list_functions

STANDARD_LIBRARY = Path(sysconfig.get_path("stdlib")).resolve()


def get_process_start_time() -> float:
    """Return when this process started, or the present time on a system that does not say."""
    if sys.platform != "linux":
        return time.time()
    start_ticks = int(Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[19])
    return time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) + start_ticks / os.sysconf("SC_CLK_TCK")


PROCESS_START_TIME = get_process_start_time()


class CachedSource(NamedTuple):
    """A module's source at its first use. A reload replaces its spec, and any other update its functions' code."""

    spec: object
    code_by_id: dict[int, CodeType]
    source: bytes


cached_sources: WeakKeyDictionary[ModuleType, CachedSource] = WeakKeyDictionary()


class ModuleCollector(pickle.Pickler):
    """A pickler that notes the modules of the functions and classes that it meets."""

    def __init__(self, file: io.BytesIO) -> None:
        super().__init__(file)
        self.module_names: set[str] = set()

    def reducer_override(self, value: Any) -> Any:
        if callable(value) and isinstance(name := getattr(value, "__module__", None), str):
            self.module_names.add(name)
        return NotImplemented


def pickle_with_sources(call: object) -> tuple[bytes, dict[str, bytes]]:
    """Return the pickle of call, and by name the sources of its modules that are single files of the user."""
    content = io.BytesIO()
    collector = ModuleCollector(content)
    collector.dump(call)
    sources = {name: read_module_source(name) for name in sorted(collector.module_names)}
    return content.getvalue(), {name: source for name, source in sources.items() if source}


def read_module_source(name: str) -> bytes:
    """Return the source of a module that is a single file outside the standard library, or else nothing."""
    module = sys.modules.get(name)
    path = Path(getattr(module, "__file__", None) or "")
    if module is None or "." in name or hasattr(module, "__path__") or path.suffix != ".py":
        return b""
    if path.resolve().parent == STANDARD_LIBRARY:
        return b""
    functions, spec = list_functions(module), getattr(module, "__spec__", None)
    code_by_id = {id(function.__code__): function.__code__ for function in functions}
    cached = cached_sources.get(module)
    if cached is None or cached.spec is not spec or not code_by_id.keys() <= cached.code_by_id.keys():
        source = path.read_bytes()
        # An import hook may rewrite code, so only a file that was saved while this process ran is compared.
        if path.stat().st_mtime > PROCESS_START_TIME and (edited_name := find_edited_name(module, functions, source)):
            raise RuntimeError(
                f"{module.__file__} has changed since it was imported, so a task would run with another "
                f"{edited_name}; reload the module, or restart the program"
            )
        cached = cached_sources[module] = CachedSource(spec, code_by_id, source)
    return cached.source
