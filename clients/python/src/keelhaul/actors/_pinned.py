"""Has Python load the code that its node started with, whatever a deploy has done to the files since.

The node runs this file as ``sitecustomize`` in each worker, ahead of the program. So it imports nothing of ours, and
little else. ``_build.py`` makes the pin, and checks that it has held.
"""

from __future__ import annotations

import io
import marshal
import os
import sys
from importlib.machinery import FileFinder, ModuleSpec, PathFinder, SourceFileLoader
from importlib.util import module_from_spec, spec_from_file_location
from types import CodeType
from typing import IO, Any, NoReturn

DESCRIPTOR = 7
ARCHIVE = f"/dev/fd/{DESCRIPTOR}"
NAME = "_keelhaul_pinned"  # in sys.modules, once it is in force


class Pin:
    """Is a finder of modules too."""

    def __init__(self) -> None:
        fields = marshal.loads(os.pread(DESCRIPTOR, os.fstat(DESCRIPTOR).st_size, 0))
        self.code: int = fields["code"]
        self.command: list[str] = fields["command"]
        self.first_folder: str = fields["first_folder"]
        self.paths: dict[str, str] = fields["paths"]
        """By the modules' names."""
        self.folder = os.path.dirname(os.path.realpath(self.paths["__main__"])) if self.first_folder else ""
        """Where the script's path leads now. A deploy may have moved a link."""
        self.digests: dict[str, bytes] = fields["digests"]
        self.sources: dict[str, bytes] = fields["sources"]
        """By their paths. Native modules and those with loaders of their own have none."""
        self.generated: set[str] = fields["generated"]
        """The names of the modules that were written while the first worker loaded."""
        self.listings: dict[str, list[tuple[str, bool]]] = fields["listings"]
        """What ``pkgutil`` found in each folder."""
        self.served: set[str] = set()
        """The paths whose pinned source has been loaded."""

    def enforce(self) -> None:
        from_disk, open_on_disk = SourceFileLoader.get_code, io.open_code

        def get_code(loader: SourceFileLoader, name: str) -> CodeType | None:
            path = self._as_pinned(str(loader.path))
            if path not in self.sources:
                return from_disk(loader, name)
            as_on_disk = path == loader.path and self._unchanged(path)
            code = from_disk(loader, name) if as_on_disk else None  # for the sake of its cached bytecode
            self.served.add(path)
            return code if code and self._unchanged(path) else loader.source_to_code(self.sources[path], path)

        def open_code(path: str) -> IO[bytes]:  # for runpy
            pinned = self._as_pinned(path)
            if pinned not in self.sources:
                return open_on_disk(path)
            self.served.add(pinned)
            return io.BytesIO(self.sources[pinned])

        setattr(SourceFileLoader, "get_code", get_code)
        setattr(io, "open_code", open_code)
        sys.meta_path.insert(sys.meta_path.index(PathFinder), self)
        if self.listings:
            self._list_as_pinned()

    def _list_as_pinned(self) -> None:
        import pkgutil

        lister: Any = getattr(pkgutil, "iter_importer_modules")
        on_disk = lister.dispatch(FileFinder)

        def modules_in(finder: FileFinder, prefix: str = "") -> Any:
            if finder.path not in self.listings:
                return on_disk(finder, prefix)
            return [(prefix + name, is_package) for name, is_package in self.listings[finder.path]]

        lister.register(FileFinder, modules_in)

    def _as_pinned(self, path: str) -> str:
        if path in self.sources:
            return path
        path = os.path.abspath(path)
        if self.folder == self.first_folder or path in self.sources:
            return path
        return os.path.normpath(os.path.join(self.first_folder, os.path.relpath(path, self.folder)))

    def find_spec(self, name: str, *_: Any) -> ModuleSpec | None:
        """Finds a module where it was, even if it has been moved or deleted."""
        path = self.paths.get(name)
        if path not in self.sources:
            return None
        return spec_from_file_location(name, path, loader=SourceFileLoader(name, path))

    def take_script(self, path: str) -> NoReturn:
        """Python reads a script by itself. But first it asks the hooks of paths, in case that is a folder or a zip."""
        if os.path.abspath(path) != os.path.abspath(sys.argv[0]):
            raise ImportError
        sys.path_hooks.remove(self.take_script)
        if not getattr(sys.flags, "safe_path", False):
            sys.path.insert(0, self.first_folder)
        script, main = self.paths["__main__"], vars(sys.modules["__main__"])
        main.update(__file__=script, __cached__=None, __loader__=SourceFileLoader("__main__", script))
        self.served.add(script)
        try:
            exec(compile(self.sources[script], script, "exec", dont_inherit=True), main)
        except SystemExit:
            raise
        except BaseException:  # Python would go on to run the file on the disk.
            sys.excepthook(*sys.exc_info())
        sys.exit(1)

    def _unchanged(self, path: str) -> bool:
        try:
            with open(path, "rb") as file:
                return file.read() == self.sources[path]
        except OSError:
            return False


def _begin() -> None:
    sys.path[:] = [folder for folder in sys.path if folder != ARCHIVE]
    # The archive's descriptor will be another file's. Nothing may read it again, as a stack trace would for our lines.
    sys.path_importer_cache.pop(ARCHIVE, None)
    globals().update(__loader__=None, __spec__=None)
    pin = Pin()
    if pin.command == sys.orig_argv[1:]:  # and this is no launcher that is written in Python
        os.environ["PYTHONPATH"] = os.pathsep.join(
            folder for folder in os.environ["PYTHONPATH"].split(os.pathsep) if folder != ARCHIVE
        )
        if not os.environ["PYTHONPATH"]:
            del os.environ["PYTHONPATH"]
        sys.modules[NAME] = sys.modules[__name__]
        globals()["in_force"] = pin
        pin.enforce()
        if pin.paths.get("__main__") in pin.sources:
            sys.path_hooks.insert(0, pin.take_script)
    hidden = PathFinder.find_spec(__name__)
    if hidden and hidden.loader:
        module = sys.modules[__name__] = module_from_spec(hidden)
        hidden.loader.exec_module(module)


if __name__ == "sitecustomize":
    _begin()
