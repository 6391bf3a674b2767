"""The comparison of an imported module with a source text."""

import ast
import contextlib
import inspect
from collections import Counter
from collections.abc import Iterator
from functools import cached_property
from types import CodeType, FunctionType, ModuleType

CONSTANT_NODES = (ast.Constant, ast.BinOp, ast.UnaryOp, ast.operator, ast.unaryop, ast.Tuple, ast.Load)
CONTAINER_NODES = (ast.List, ast.Dict, ast.Set)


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


def find_edited_name(module: ModuleType, functions: list[FunctionType], source: bytes) -> str | None:
    """Return the name of one of functions, or of a constant, that source defines differently than module has it."""
    tree = ast.parse(source, module.__file__ or "")
    compiled = list(list_nested_code(compile(tree, module.__name__, "exec", dont_inherit=True)))
    names = {code.co_qualname for code in compiled}
    definitions = {
        (node.name, min(part.lineno for part in (node, *node.decorator_list))): node.args
        for node in ast.walk(tree)
        if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef)
    }
    for function in functions:
        code = function.__code__
        if code.co_qualname in names and code not in compiled:
            return code.co_qualname
        arguments = definitions.get((code.co_name, code.co_firstlineno))
        if arguments and has_other_defaults(function, arguments):
            return code.co_qualname
    return find_edited_constant(module, tree)


def list_nested_code(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from list_nested_code(constant)


def has_other_defaults(function: FunctionType, arguments: ast.arguments) -> bool:
    defaults, keyword_defaults = function.__defaults__ or (), function.__kwdefaults__ or {}
    keyword_pairs = zip(arguments.kwonlyargs, arguments.kw_defaults, strict=True)
    return (
        len(defaults) != len(arguments.defaults)
        or any(map(is_other_constant, arguments.defaults, defaults))
        or any(node and is_other_constant(node, keyword_defaults.get(name.arg)) for name, node in keyword_pairs)
    )


def find_edited_constant(module: ModuleType, tree: ast.Module) -> str | None:
    """Return a name of module or of one of its classes that tree assigns once, to another constant than it has."""
    store_counts = Counter(
        node.id if isinstance(node, ast.Name) else node.attr
        for node in ast.walk(tree)
        if isinstance(node, ast.Name | ast.Attribute) and isinstance(node.ctx, ast.Store)
    )
    scopes: list[tuple[object, list[ast.stmt]]] = [(module, tree.body)]
    scopes += [(vars(module).get(node.name), node.body) for node in tree.body if isinstance(node, ast.ClassDef)]
    for owner, statements in scopes:
        values = getattr(owner, "__dict__", {})
        for statement in statements:
            match statement:
                case (
                    ast.Assign(targets=[ast.Name(name)], value=node)
                    | ast.AnnAssign(target=ast.Name(name), value=ast.expr() as node)
                ) if store_counts[name] == 1 and name in values:
                    # A class may replace an attribute, as an enumeration does.
                    is_replaced = owner is not module and type(values[name]).__module__ != "builtins"
                    if (
                        not is_replaced
                        and not inspect.isdatadescriptor(values[name])
                        and is_other_constant(node, values[name])
                    ):
                        return name
    return None


def is_other_constant(node: ast.expr, value: object) -> bool:
    """Report whether node consists of literals and differs from value. An empty container is there to be filled."""
    if not all(isinstance(part, CONSTANT_NODES + CONTAINER_NODES) for part in ast.walk(node)):
        return False
    constant = eval(compile(ast.Expression(node), "constant", "eval"))
    if isinstance(node, CONTAINER_NODES) and not constant:
        return False
    return type(constant) is not type(value) or bool(constant != value)
