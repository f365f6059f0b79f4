"""Which release a worker is: all the modules that it has loaded or names in an import, but for Python's own.

A node's first worker writes those into the pin, which the node gives to all later ones.
The second adds the data files that it has read. See ``_pinned.py``.
"""

from __future__ import annotations

import ast
import gc
import hashlib
import inspect
import marshal
import os
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass
from importlib.machinery import FileFinder, ModuleSpec, PathFinder, SourceFileLoader
from importlib.util import resolve_name
from pathlib import Path
from types import ModuleType
from typing import Any

from . import _pinned
from ._pinned import Pin

WORKER = "_KEELHAUL_WORKER"
"""The node sets it to 1."""

_STANDARD = os.path.dirname(os.__file__) + os.sep

_BY_PATH = "/"
"""Begins the name that the pin gives to a source which has been run, and is not in ``sys.modules``."""

_executed: set[str] = set()


def _note_executed(event: str, arguments: tuple[Any, ...]) -> None:
    if event == "exec":
        _executed.add(getattr(arguments[0], "co_filename", ""))


def _is_first_worker() -> bool:
    try:
        return WORKER in os.environ and os.fstat(_pinned.DESCRIPTOR).st_size == 0
    except OSError:  # in a process that the program has started
        return False


if _is_first_worker():  # Such a hook stays for good, and slows all down. But this worker takes no steps.
    sys.addaudithook(_note_executed)


@dataclass(frozen=True)
class _Module:
    path: str
    loader: Any

    @property
    def installed(self) -> bool:
        return not {"site-packages", "dist-packages"}.isdisjoint(self.path.split(os.sep))

    @property
    def standard(self) -> bool:
        return self.path.startswith(_STANDARD) and not self.installed

    def read(self) -> bytes:
        try:
            content: bytes = self.loader.get_data(self.path)  # which reaches into a zip
        except (AttributeError, OSError):
            content = Path(self.path).read_bytes() if os.path.isfile(self.path) else b""
        return content


def identify(own: set[str]) -> dict[str, Any]:
    """Gives the hello's fields. ``own`` has the names of the modules that declare actors, wherever they lie."""
    try:
        if _is_first_worker():
            return _write_pin({name.partition(".")[0] for name in [*own, __name__]})
        return {"code": _check_pin()}
    finally:
        os.close(_pinned.DESCRIPTOR)


def _write_pin(own: set[str]) -> dict[str, Any]:
    modules = _loaded()
    modules |= _run_by_path({os.path.abspath(module.path) for module in modules.values()})
    contents: dict[str, bytes] = {}
    while unread := modules.keys() - contents.keys():
        for name in unread:
            module = modules[name]
            contents[name] = module.read()
            if module.path.endswith(".py") and (name.partition(".")[0] in own or not module.installed):
                for other, found in _imported_by(name, module, contents[name]):
                    if other.partition(".")[0] in own or not (found.installed or found.standard):
                        modules.setdefault(other, found)
    digests = {name: hashlib.sha256(content).digest() for name, content in contents.items()}
    generated = {name for name, module in modules.items() if _written_since_launch(module.path)}
    fields = {
        "code": _code_of(digests),
        "command": sys.orig_argv[1:],
        "first_folder": os.path.dirname(os.path.realpath(modules["__main__"].path)) if "__main__" in modules else "",
        "paths": {name: module.path for name, module in modules.items()},
        "digests": digests,
        "generated": generated,
        "listings": _listings({os.path.dirname(modules[name].path) for name in generated}),
        "library": contents[_pinned.__name__],
        "made": os.fstat(_pinned.DESCRIPTOR).st_ctime,
        "data": None,
        "unserved": set(),
        "sources": {m.path: contents[name] for name, m in modules.items() if type(m.loader) is SourceFileLoader},
    }
    _save(fields)
    pin = {"variable": "PYTHONPATH", "value": _pinned.ARCHIVE, "separator": os.pathsep}
    return {"code": fields["code"], "pin": pin}


def _save(fields: dict[str, Any]) -> None:
    import zipfile

    with open(_pinned.DESCRIPTOR, "r+b", closefd=False) as file:
        file.seek(0)
        file.truncate()
        file.write(marshal.dumps(fields))
        with zipfile.ZipFile(file, "a") as archive:  # a zip is read from its end
            archive.writestr("sitecustomize.py", fields["library"])


def _save_data(pin: Pin, unserved: set[str]) -> None:
    """Leaves out what the program writes itself, and the listings of folders from which it has loaded nothing."""
    files = {path: kept for path, kept in pin.data.files.items() if not _written_since_launch(path)}
    loaded = [*files, *map(os.path.abspath, pin.served)]
    listings = {
        folder: names
        for folder, names in pin.data.listings.items()
        if any(path.startswith(folder + os.sep) for path in loaded)
        and not any(_written_since_launch(os.path.join(folder, name)) for name in names if not name.endswith(os.sep))
    }
    data = {"roots": pin.data.roots, "files": files, "listings": listings, "statuses": pin.data.statuses}
    _save(pin.fields | {"data": data, "unserved": unserved})


def _check_pin() -> int:
    """Returns the pin's code if that is what has been loaded. A command may have kept the pin from coming into force."""
    if _pinned.NAME in sys.modules:
        pin: Pin = sys.modules[_pinned.NAME].in_force
    else:
        pin = Pin()
        pin.enforce()  # for what is imported later
    pin.data.end()
    pin.listings = {}  # they are for the program's loading
    digests, modules = dict(pin.digests), _loaded()
    if pin.generated - modules.keys():  # so the program generates its modules under fresh names
        modules = {name: m for name, m in modules.items() if name in digests or not _written_since_launch(m.path)}
    for name, path in pin.paths.items():
        if name.startswith(_BY_PATH) and name not in pin.generated:
            modules[name] = _Module(path, None)
    for name, module in modules.items():
        # A library's threads may be further with their imports than they were in the first worker.
        if module.path not in pin.served and (name in digests or not module.installed or _is_newer(module, pin)):
            digests[name] = _digest_as_loaded(module)
    unserved = _run_from_disk(pin, {os.path.abspath(module.path) for module in modules.values()})
    if not pin.data.recording:
        digests |= {_BY_PATH + path: b"" for path in unserved - pin.fields["unserved"]}
    if _pinned.NAME not in sys.modules and os.environ[WORKER] == "1":
        if digests != pin.digests or pin.data.recording or pin.data.have_changed():
            _start_again()
    if pin.data.recording:
        _save_data(pin, unserved)
    pin.fields.clear()
    pin.data.files.clear()
    pin.data.statuses.clear()
    return _code_of(digests)


def _is_newer(module: _Module, pin: Pin) -> bool:
    """Says whether a file has been installed since the node started."""
    made: float = pin.fields["made"]
    return os.path.isfile(module.path) and made < os.stat(module.path).st_ctime


def _run_from_disk(pin: Pin, modules: set[str]) -> set[str]:
    """Gives the program's own sources that were run by their paths, and are not in the pin."""
    sources = [_Module(path, None) for path in pin.unserved - modules if path.endswith(".py")]
    return {s.path for s in sources if not (s.installed or s.standard or _written_since_launch(s.path))}


def _start_again() -> None:
    """Is for a command that has set PYTHONPATH anew."""
    path = os.pathsep.join(filter(None, [_pinned.ARCHIVE, os.environ.get("PYTHONPATH")]))
    os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], os.environ | {"PYTHONPATH": path, WORKER: "2"})


def _digest_as_loaded(module: _Module) -> bytes:
    """Is empty for a file that has been written since the launch, of which nobody knows what was loaded."""
    digest = hashlib.sha256(module.read()).digest()
    return b"" if os.path.isfile(module.path) and _written_since_launch(module.path) else digest


def _written_since_launch(path: str) -> bool:
    """A file that has been deleted counts too."""
    try:
        return os.fstat(_pinned.DESCRIPTOR).st_ctime < os.stat(path).st_ctime <= time.time()
    except OSError as error:
        return isinstance(error, FileNotFoundError)


def _code_of(digests: dict[str, bytes]) -> int:
    """Leaves out the paths, which may differ from node to node."""
    whole = hashlib.sha256(b"".join(name.encode() + b"\0" + digest for name, digest in sorted(digests.items())))
    return int.from_bytes(whole.digest()[:8], "big")


def _loaded() -> dict[str, _Module]:
    modules = {}
    for name, module in sorted(sys.modules.copy().items()):
        # A plain look at a module that is loaded lazily would load it.
        path, loader, spec = (inspect.getattr_static(module, f, None) for f in ("__file__", "__loader__", "__spec__"))
        if isinstance(path, str) and name not in ("sitecustomize", _pinned.NAME, "__mp_main__"):
            modules[spec.name if isinstance(spec, ModuleSpec) else name] = _Module(path, loader)
    return {name: module for name, module in modules.items() if not module.standard}


def _run_by_path(known: set[str]) -> dict[str, _Module]:
    """Of what ran before this library was imported, only the modules that still exist can be found."""
    alive = [inspect.getattr_static(each, "__file__", None) for each in gc.get_objects() if type(each) is ModuleType]
    paths = {os.path.abspath(path) for path in [*_executed, *alive] if isinstance(path, str) and path.endswith(".py")}
    found = [_Module(path, SourceFileLoader("", path)) for path in sorted(paths - known) if os.path.isfile(path)]
    own = [module for module in found if not (module.installed or module.standard)]
    return {f"{_BY_PATH}{number}": module for number, module in enumerate(own)}


def _listings(changing: set[str]) -> dict[str, list[tuple[str, bool]]]:
    """Is for a program that finds its modules with ``pkgutil``."""
    if "pkgutil" not in sys.modules:
        return {}
    finders = [finder for finder in list(sys.path_importer_cache.values()) if isinstance(finder, FileFinder)]
    folders = {finder.path: _Module(finder.path + os.sep, finder) for finder in finders if finder.path not in changing}
    lister = sys.modules["pkgutil"].iter_importer_modules
    return {path: list(lister(f.loader)) for path, f in folders.items() if not (f.installed or f.standard)}


def _imported_by(name: str, module: _Module, source: bytes) -> Iterator[tuple[str, _Module]]:
    """Runs nothing. An import within a function may not have happened yet."""
    package = name if os.path.basename(module.path) == "__init__.py" else name.rpartition(".")[0]
    try:
        tree = ast.parse(source)
    except (SyntaxError, ValueError):  # so it is never imported here
        return
    for node in ast.walk(tree):
        if isinstance(node, ast.Import):
            for alias in node.names:
                yield from _find(alias.name)
        elif isinstance(node, ast.ImportFrom) and node.level <= len(package.split(".") if package else []):
            parent = resolve_name("." * node.level + (node.module or ""), package)
            for alias in node.names:
                yield from _find(f"{parent}.{alias.name}")


def _find(name: str) -> Iterator[tuple[str, _Module]]:
    """Gives a module and the packages around it, as far as they exist."""
    parts, folders = name.split("."), None
    for depth in range(1, len(parts) + 1):
        name = ".".join(parts[:depth])
        try:
            spec = _spec_of(name, folders)
            folders = list(spec.submodule_search_locations or []) if spec else []
        except Exception:  # such as from a finder that needs the package to be loaded
            return
        if spec and spec.has_location and spec.origin:
            yield name, _Module(spec.origin, spec.loader)
        if not folders:
            return


def _spec_of(name: str, folders: list[str] | None) -> ModuleSpec | None:
    try:
        return next(filter(None, (finder.find_spec(name, folders) for finder in sys.meta_path)), None)
    except KeyError:  # A folder without __init__.py looks for its parent among the loaded modules, if it has one.
        return PathFinder.find_spec(name.rpartition(".")[2], folders)
