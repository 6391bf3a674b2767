"""A record of the text of each single-file module at its import, of which Python keeps no copy."""

import contextlib
import os
import struct
import sys
import sysconfig
import time
import traceback
from importlib.machinery import SourceFileLoader
from pathlib import Path
from types import CodeType, ModuleType

from umbra._source_check import has_same_functions

STANDARD_LIBRARY = Path(sysconfig.get_path("stdlib")).resolve()

# An attribute of the module's loader or spec, which each import and reload replaces, or of a module without a spec.
SOURCE_ATTRIBUTE = "__umbra_source__"

# The text of each file at its last load by this process, by resolved path.
last_loaded_sources: dict[Path, bytes] = {}


def is_own_file(name: str, file_name: object) -> bool:
    """Report whether a module is a single source file outside the standard library."""
    if "." in name or not isinstance(file_name, str) or not file_name.endswith(".py"):
        return False
    path = Path(file_name)
    return path.name != "__init__.py" and path.resolve().parent != STANDARD_LIBRARY


def record_and_get_code(self: SourceFileLoader, fullname: str) -> CodeType | None:
    """SourceFileLoader.get_code, which first records the text that it is about to read.

    Unlike a finder, it also sees the loads that are no import, such as that of a spec from spec_from_file_location.
    """
    if is_own_file(self.name, str(self.path)):
        with contextlib.suppress(OSError):  # The load reports it.
            path = Path(self.path).resolve()
            last_loaded_sources[path] = source = path.read_bytes()
            vars(self).setdefault(SOURCE_ATTRIBUTE, source)  # A second load may be for another module.
    return ORIGINAL_GET_CODE(self, fullname)


def get_loader_attributes(module: ModuleType) -> dict[str, bytes | None]:
    loader = getattr(vars(module).get("__spec__"), "loader", None)
    return vars(loader) if isinstance(loader, SourceFileLoader) else {}


def find_imported_source(module: ModuleType) -> bytes | None:
    """Return the text that module was imported from. If that went unrecorded, the file must provably be unchanged."""
    if (recorded := get_loader_attributes(module).get(SOURCE_ATTRIBUTE)) is not None:
        return recorded
    attributes = vars(vars(module).get("__spec__") or module)
    if SOURCE_ATTRIBUTE not in attributes:
        path = Path(str(module.__file__))
        source = path.read_bytes()
        status = path.stat()  # A rename or a copy can keep the modification time.
        is_saved_since_start = PROCESS_START_TIME < max(status.st_mtime, status.st_ctime) <= time.time()
        if is_saved_since_start and not (
            is_executing(module, source) or (matches_bytecode(module) and has_same_functions(module, source))
        ):
            return None
        attributes[SOURCE_ATTRIBUTE] = source
    return bytes(attributes[SOURCE_ATTRIBUTE])


def matches_bytecode(module: ModuleType) -> bool:
    """Report whether the module's cached bytecode is of its present file. Its header has that file's time and size."""
    try:
        header = Path(vars(module).get("__cached__") or "").read_bytes()[:16]
        status = Path(str(module.__file__)).stat()
    except OSError:
        return False
    return header[8:] == struct.pack("<II", int(status.st_mtime) % 2**32, status.st_size % 2**32)


def is_executing(module: ModuleType, source: bytes) -> bool:
    """Report whether a thread is running source as the top level of module, as one does for a script."""
    codes = [
        frame.f_code
        for innermost in sys._current_frames().values()
        for frame, _ in traceback.walk_stack(innermost)
        if frame.f_globals is vars(module)
    ]
    with contextlib.suppress(SyntaxError):
        return compile(source, module.__name__, "exec", dont_inherit=True) in codes
    return False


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
            get_loader_attributes(module).setdefault(SOURCE_ATTRIBUTE, None)  # Its first load has passed.
            with contextlib.suppress(OSError):  # A call that needs the file reports it.
                find_imported_source(module)
    SourceFileLoader.get_code = record_and_get_code  # type: ignore[assignment, method-assign]


ORIGINAL_GET_CODE = SourceFileLoader.get_code
PROCESS_START_TIME = get_process_start_time()
start_recording()
