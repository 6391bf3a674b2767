"""The comparison of an imported module's functions with a source text."""

import contextlib
import inspect
from collections.abc import Iterator
from functools import cached_property
from types import CodeType, FunctionType, ModuleType


def has_same_functions(module: ModuleType, source: bytes) -> bool:
    """Report whether source defines no function of module differently than this process has it."""
    try:
        compiled = list(list_nested_code(compile(source, module.__name__, "exec", dont_inherit=True)))
    except SyntaxError:
        return False
    return all(function.__code__ in compiled for function in list_functions(module))


def list_functions(module: ModuleType) -> list[FunctionType]:
    """Return the functions and methods that the file of module has defined, including decorated ones."""
    pending, visited = list(vars(module).values()), {}
    while pending:
        if id(value := pending.pop()) not in visited:
            visited[id(value)] = value
            pending += list_nested_definitions(module, value)
    functions = (value for value in visited.values() if type(value) is FunctionType)
    return [function for function in functions if function.__code__.co_filename == module.__file__]


def list_nested_definitions(module: ModuleType, value: object) -> list[object]:
    """Return the members of a class of module, or what value wraps. It runs no code of value."""
    kind = type(value)
    if issubclass(kind, type):
        return list(vars(value).values()) if vars(value).get("__module__") == module.__name__ else []
    if issubclass(kind, staticmethod | classmethod | property | cached_property):
        return [getattr(value, name, None) for name in ("__func__", "fget", "fset", "func")]
    nested = [inspect.getattr_static(value, "__wrapped__", None)] if callable(value) else []
    if type(value) is FunctionType:
        for cell in value.__closure__ or ():
            with contextlib.suppress(ValueError):  # The cell is empty.
                nested.append(cell.cell_contents)
    return nested


def list_nested_code(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from list_nested_code(constant)
