"""Imports point left only, as docs/architecture.md says, and form no cycle."""

import ast
import graphlib
import importlib.util
from pathlib import Path

import oarlock
from oarlock._compat import syntax

PACKAGE = Path(oarlock.__file__).parent
LAYERS = [
    ("errors", "_version", "_native", "_compat"),
    ("_os",),
    ("_io",),
    ("_codec", "_store"),
    ("_protocol", "store"),
    ("_health", "_metrics"),
    ("_queues", "_collectives"),
    ("_torch",),
    ("_worker",),
    ("_host", "_controller"),
    ("__init__",),
    ("bench", "vllm"),
    ("cli",),
    ("__main__",),
]
"""Parts in one layer may not import each other, and the controller may not import the worker."""
LEVELS = {part: level for level, parts in enumerate(LAYERS) for part in parts}
FILES = [*PACKAGE.rglob("*.py"), *PACKAGE.rglob("*.pyi")]
MODULES = {path.relative_to(PACKAGE).with_suffix("").parts: path for path in FILES}


def _module_of(name):
    """The module that a dotted name is, or is in."""
    parts = tuple(name.split(".")[1:])
    candidates = parts, (*parts, "__init__"), parts[:-1], (*parts[:-1], "__init__")
    return next(each for each in candidates if each in MODULES)


def _imports(path):
    """Includes those inside functions."""
    names = []
    for node in ast.walk(syntax.parse(path.read_bytes())):
        if isinstance(node, ast.Import):
            names += [alias.name for alias in node.names]
        elif isinstance(node, ast.ImportFrom):
            package = ".".join(path.relative_to(PACKAGE.parent).parent.parts)
            source = importlib.util.resolve_name("." * node.level + (node.module or ""), package)
            names += [f"{source}.{alias.name}" for alias in node.names]
    return {_module_of(name) for name in names if name.partition(".")[0] == "oarlock"}


def test_imports_point_left_only():
    assert {module[0] for module in MODULES} == set(LEVELS)
    assert not [
        f"{'.'.join(module)} imports {'.'.join(target)}"
        for module, path in MODULES.items()
        for target in _imports(path)
        if target[0] != module[0]
        and (LEVELS[target[0]] >= LEVELS[module[0]] or (module[0], target[0]) == ("_controller", "_worker"))
    ]


def test_no_modules_import_each_other_in_a_cycle():
    order = graphlib.TopologicalSorter({module: _imports(path) for module, path in MODULES.items()})
    assert set(order.static_order()) == set(MODULES)
