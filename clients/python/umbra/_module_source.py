"""The source files that a pickled call needs, as this process has imported them."""

import inspect
import io
import pickle
import sys
import sysconfig
import time
from collections.abc import Iterator
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any
from weakref import WeakKeyDictionary

STANDARD_LIBRARY = Path(sysconfig.get_path("stdlib")).resolve()
IMPORT_TIME = time.time()

# Each module's source at its first use, with its functions and classes then. Running the module again replaces those.
cached_sources: WeakKeyDictionary[ModuleType, tuple[dict[str, Any], bytes]] = WeakKeyDictionary()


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
    cached = cached_sources.get(module)
    if cached is None or any(vars(module).get(key) is not value for key, value in cached[0].items()):
        source = path.read_bytes()
        # An import hook may rewrite code, so only a file that was saved meanwhile is compared.
        if path.stat().st_mtime > IMPORT_TIME:
            check_functions(module, source)
        definitions = {key: value for key, value in vars(module).items() if isinstance(value, FunctionType | type)}
        cached_sources[module] = definitions, source
    return cached_sources[module][1]


def check_functions(module: ModuleType, source: bytes) -> None:
    """Raise RuntimeError if source defines a function or a method of module differently than this process has it."""
    compiled = list(list_nested_code(compile(source, module.__name__, "exec", dont_inherit=True)))
    names = {code.co_qualname for code in compiled}
    classes = [value for value in vars(module).values() if isinstance(value, type)]
    for value in [value for owner in (module, *classes) for value in vars(owner).values()]:
        function = value.__func__ if isinstance(value, staticmethod | classmethod) else value
        if not isinstance(function, FunctionType):
            continue
        code = getattr(inspect.unwrap(function), "__code__", function.__code__)
        if code.co_filename == module.__file__ and code.co_qualname in names and code not in compiled:
            raise RuntimeError(
                f"{module.__file__} has changed since it was imported, so a task would run another "
                f"{code.co_qualname}; reload the module, or restart the program"
            )


def list_nested_code(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from list_nested_code(constant)
