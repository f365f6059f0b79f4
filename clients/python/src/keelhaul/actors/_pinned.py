"""Has Python load the code and the data that its node started with, whatever a deploy has done to the files since.

The node runs this file as ``sitecustomize`` in each worker, ahead of the program. So it imports nothing of ours, and
little else. ``_build.py`` makes the pin, and checks that it has held.
"""

from __future__ import annotations

import builtins
import io
import marshal
import os
import stat
import sys
from contextlib import suppress
from functools import partial
from importlib.machinery import FileFinder, ModuleSpec, PathFinder, SourceFileLoader
from importlib.util import module_from_spec, spec_from_file_location
from types import CodeType
from typing import IO, Any, NoReturn

DESCRIPTOR = 7
ARCHIVE = f"/dev/fd/{DESCRIPTOR}"
NAME = "_keelhaul_pinned"  # in sys.modules, once it is in force


Stamp = tuple[int, int, int]

_MOST_DATA = 64 << 20
_MACHINES_OWN = ("/proc/", "/sys/", "/run/", "/var/run/")  # such as tokens, which expire
_stat, _lstat = os.stat, os.lstat  # the disk's


def _stamp(path: str) -> Stamp | None:
    """Changes with a file's content. It is None for all but regular files."""
    try:
        status = _stat(path)
    except (OSError, ValueError):
        return None
    return (status.st_ino, status.st_size, status.st_ctime_ns) if stat.S_ISREG(status.st_mode) else None


def _is_gone(path: Any) -> bool:
    try:
        _lstat(path)
    except OSError:
        return True
    return False


def _digest(path: str) -> str:
    import hashlib

    digest = hashlib.sha256()
    with io.FileIO(path) as file:
        while part := file.read(1 << 20):
            digest.update(part)
    return digest.hexdigest()


def _releases(now: str, then: str) -> tuple[str, str]:
    """Gives the two folders to which a link has led, from two places within them."""
    while now != then and os.path.basename(now) == os.path.basename(then):
        now, then = os.path.dirname(now), os.path.dirname(then)
    return now + os.sep, then + os.sep


def _give_up(path: str) -> NoReturn:
    """Raises nothing, since the program might catch that and go on."""
    print(f"keelhaul: {path} has changed since the node started, and is not pinned", file=sys.stderr, flush=True)
    os._exit(1)


class _Entries(list[Any]):
    """Stands for what ``os.scandir`` returns."""

    def __enter__(self) -> _Entries:
        return self

    def __exit__(self, *_: Any) -> None:
        pass

    def __next__(self) -> Any:
        if not self:
            raise StopIteration
        return self.pop(0)

    def close(self) -> None:
        pass


class DataFiles:
    """The files that a program reads as it loads, and the folders in which it looks for them.

    The node's second worker records them. Later ones get a copy of each that has changed, and its old status.
    A file that changes after a worker has first touched it is the program's own, such as a cache, and is not pinned.
    """

    def __init__(self, saved: dict[str, Any] | None, script_folder: str) -> None:
        self.recording = saved is None
        self.roots = [os.getcwd(), script_folder]
        """A deploy may have moved a link to either."""
        saved = saved or {"roots": self.roots, "files": {}, "listings": {}, "statuses": {}}
        then: list[str] = saved["roots"]
        self._moved = [_releases(new, old) for new, old in zip(self.roots, then) if new != old]
        self.files: dict[str, tuple[Stamp, bytes | str]] = saved["files"]
        """By their paths. Those that there was no room for have a digest for their content."""
        self.listings: dict[str, list[str]] = saved["listings"]
        """The names of folders end in a slash."""
        self.statuses: dict[str, Any] = saved["statuses"]
        """Of those files and folders, and of all that is listed, as arguments for ``os.stat_result``."""
        self._room = _MOST_DATA
        self._touched: dict[str, Stamp | None] = {}
        self._wrapped: list[tuple[Any, str, Any, Any]] = []
        self._from_disk: dict[str, Stamp] = {}
        self._loading = False

    def enforce(self) -> None:
        self._loading = True
        self._open, self._listdir, self._scandir = io.open, os.listdir, os.scandir
        get_data = SourceFileLoader.get_data

        def get_pinned_data(loader: SourceFileLoader, path: str) -> bytes:  # for pkgutil
            content = None if os.fspath(path).endswith((".py", ".pyc")) else self.replacement(path)
            return get_data(loader, path) if content is None else content

        setattr(SourceFileLoader, "get_data", get_pinned_data)
        for module in builtins, io:
            self._wrap(module, "open", self.open)
        self._wrap(os, "listdir", self.listdir)
        self._wrap(os, "scandir", self.scandir)
        for name in "stat", "lstat":
            self._wrap(os, name, partial(self._status, getattr(os, name)))
        for name in "rename", "replace":
            self._wrap(os, name, partial(self._move, getattr(os, name)))

    def _wrap(self, module: Any, name: str, wrapper: Any) -> None:
        real = getattr(module, name)
        self._wrapped.append((module, name, real, wrapper))
        setattr(module, name, wrapper)
        for functions in os.supports_fd, os.supports_dir_fd, os.supports_follow_symlinks:
            if real in functions:
                functions.add(wrapper)

    def end(self) -> None:
        """Is for the end of the loading. What a provider reads later comes from the disk."""
        self._loading = False
        for module, name, real, wrapper in self._wrapped:
            if getattr(module, name) is wrapper:
                setattr(module, name, real)
        for path, stamp in self._from_disk.items():
            if _stamp(path) != stamp:  # perhaps while it was being read
                _give_up(path)

    def have_changed(self) -> bool:
        return bool(self.listings or self._moved) or any(_stamp(path) != kept[0] for path, kept in self.files.items())

    def open(self, file: Any, mode: str = "r", *rest: Any, **named: Any) -> Any:
        if not set(mode) <= set("rbt"):
            self._unpin(file)
        content = None if not set(mode) <= set("rbt") or "opener" in named else self.replacement(file)
        if content is None:
            return self._open(file, mode, *rest, **named)
        import tempfile

        with tempfile.TemporaryFile() as copy:
            copy.write(content)
            copy.seek(0)
            named["opener"] = lambda *_: os.dup(copy.fileno())
            return self._open(file, mode, *rest, **named)

    def listdir(self, path: Any = ".") -> Any:
        names = self._listing(path)
        return self._listdir(path) if names is None else [name.removesuffix(os.sep) for name in names]

    def scandir(self, path: Any = ".") -> Any:
        names = self._listing(path)
        if names is None:
            return self._scandir(path)
        entries = {} if _is_gone(path) else {entry.name: entry for entry in self._scandir(path)}
        return _Entries(entries.get(name.removesuffix(os.sep)) or _Deleted(os.fspath(path), name) for name in names)

    def _status(self, on_disk: Any, path: Any, **named: Any) -> Any:
        key = "" if self.recording or named.get("dir_fd") is not None else self._key(path, self.statuses)
        if key in self.statuses:
            stamp = self._touch(path, key)
            changed = key in self.files and stamp != self.files[key][0]
            if (changed and on_disk is _stat) or (self._is_kept(key) and _is_gone(path)):
                return os.stat_result(*self.statuses[key])
        return on_disk(path, **named)

    def _move(self, on_disk: Any, src: Any, dst: Any, **named: Any) -> None:
        on_disk(src, dst, **named)
        self._unpin(src)
        self._unpin(dst)

    def _is_kept(self, key: str) -> bool:
        return key in self.statuses and (key in self.files or key in self.listings or os.path.dirname(key) in self.listings)

    def _touch(self, path: Any, key: str) -> Stamp | None:
        stamp = _stamp(path)
        if self._touched.setdefault(key, stamp) != stamp:
            self._unpin(path)
        return stamp

    def _unpin(self, path: Any) -> None:
        if key := self._key(path, self.files):
            self.files.pop(key, None)
            self.statuses.pop(key, None)
            self._from_disk.pop(os.path.abspath(path), None)

    def _record_status(self, path: Any, key: str) -> None:
        with suppress(OSError):  # a link that leads nowhere
            self.statuses[key] = _stat(path).__reduce__()[1]

    def _key(self, path: Any, known: dict[str, Any]) -> str:
        """Is empty for what is never pinned."""
        if not self._loading or not isinstance(path, (str, os.PathLike)) or isinstance(os.fspath(path), bytes):
            return ""
        whole: str = os.path.abspath(path)
        for now, then in self._moved:
            if whole not in known and (whole + os.sep).startswith(now):
                return os.path.normpath(then + whole[len(now) :])
        return "" if whole.startswith(_MACHINES_OWN) else whole

    def replacement(self, path: Any) -> bytes | None:
        """Is None if the file on the disk will do."""
        key = self._key(path, self.files)
        stamp = self._touch(path, key) if key else None
        if self.recording and stamp and key not in self.files:
            self._record_status(path, key)
            if stamp[1] <= self._room:
                with io.FileIO(path) as file:
                    self.files[key], self._room = (stamp, file.readall()), self._room - stamp[1]
            else:
                self.files[key] = (stamp, _digest(path))
        if self.recording or key not in self.files:
            return None
        pinned, content = self.files[key]
        if stamp != pinned and isinstance(content, bytes):
            return content
        if stamp is None or (stamp != pinned and _digest(path) != content):
            _give_up(key)
        self._from_disk[os.path.abspath(path)] = stamp
        return None

    def _listing(self, path: Any) -> list[str] | None:
        key = self._key(path, self.listings)
        if self.recording and key:
            entries = list(self._scandir(path))
            self.listings[key] = [entry.name + os.sep * entry.is_dir() for entry in entries]
            self._record_status(path, key)
            for entry in entries:
                self._record_status(entry, os.path.join(key, entry.name))
        if self.recording:
            return None
        if key not in self.listings and self._is_kept(key) and _is_gone(path):
            return []  # nothing was loaded from it
        return self.listings.get(key)


class _Deleted:
    """Stands for the ``os.DirEntry`` of what a deploy has deleted."""

    def __init__(self, folder: str, name: str) -> None:
        self.name, self.path = name.removesuffix(os.sep), os.path.join(folder, name.removesuffix(os.sep))
        self._is_folder = name.endswith(os.sep)

    def __fspath__(self) -> str:
        return self.path

    def stat(self, **_: Any) -> os.stat_result:
        return os.stat(self.path)

    def inode(self) -> int:
        return self.stat().st_ino

    def is_dir(self, **_: Any) -> bool:
        return self._is_folder

    def is_junction(self) -> bool:
        return False

    def is_symlink(self) -> bool:
        return False

    def is_file(self, **_: Any) -> bool:
        return not self._is_folder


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
        self.unserved: set[str] = set()
        """The paths of the sources that have been loaded from the disk."""
        self.fields = fields
        self.data = DataFiles(fields["data"], self.folder)

    def enforce(self) -> None:
        from_disk, open_on_disk = SourceFileLoader.get_code, io.open_code

        def get_code(loader: SourceFileLoader, name: str) -> CodeType | None:
            path = self._as_pinned(str(loader.path))
            if path not in self.sources:
                self.unserved.add(path)
                return from_disk(loader, name)
            as_on_disk = path == loader.path and self._unchanged(path)
            code = from_disk(loader, name) if as_on_disk else None  # for the sake of its cached bytecode
            self.served.add(path)
            return code if code and self._unchanged(path) else loader.source_to_code(self.sources[path], path)

        def open_code(path: str) -> IO[bytes]:  # for runpy
            pinned = self._as_pinned(path)
            if pinned not in self.sources:
                self.unserved.add(pinned)
                content = self.data.replacement(path)
                return open_on_disk(path) if content is None else io.BytesIO(content)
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
            with io.FileIO(path) as file:  # which is never the pin's
                return file.readall() == self.sources[path]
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
        pin.data.enforce()
        if pin.paths.get("__main__") in pin.sources:
            sys.path_hooks.insert(0, pin.take_script)
    hidden = PathFinder.find_spec(__name__)
    if hidden and hidden.loader:
        module = sys.modules[__name__] = module_from_spec(hidden)
        hidden.loader.exec_module(module)


if __name__ == "sitecustomize":
    _begin()
