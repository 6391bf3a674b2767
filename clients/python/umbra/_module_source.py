"""The source files that a pickled call needs, as this process has imported them."""

import io
import pickle
import sys
from pathlib import Path
from typing import Any

from umbra._source_check import has_same_functions
from umbra._source_recorder import find_imported_source, is_own_file, last_loaded_sources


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
    if module is None or not is_own_file(name, file_name := getattr(module, "__file__", None)):
        return b""
    imported = find_imported_source(module)
    if imported is not None:
        path = Path(str(file_name))
        current = path.read_bytes() if path.exists() else imported
        # A loader that has since run another text may have done so in this module.
        is_last_load = last_loaded_sources.get(path.resolve(), imported) == imported
        if current == imported and is_last_load:
            return imported
        if has_same_functions(module, imported):
            if is_last_load:
                return imported
        elif has_same_functions(module, current):  # A notebook may update functions without an import.
            return current
    raise RuntimeError(
        f"{file_name} has changed since it was imported, or may have; reload the module, or restart the program"
    )
