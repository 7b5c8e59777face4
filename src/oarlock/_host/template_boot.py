"""The first code that a template runs. It is passed with `-c` and uses the standard library alone.

It sets `sys.path` before anything else is imported, so that Oarlock, NumPy and other libraries all
come from the session's own environment. It may find itself in any Python 3, so it keeps to old syntax.

Descriptor 4 is a file that holds the settings. If the template fails, it then holds the reason.
"""

import gc
import marshal
import os
import site
import sys
import time

SETTINGS_FD = 4
PACKAGE_FOLDERS = ("site-packages", "dist-packages")
_WORKERS_NEED = ("oarlock", "numpy", "msgspec", "cloudpickle", "xxhash", "ml_dtypes")


def search_path(
    before: "tuple[bytes, ...]", after: "tuple[bytes, ...]", own: "tuple[list[str], list[str]]"
) -> "list[str]":
    """The `sys.path` of a session's workers. The session's entries go around the first part of `own`."""
    ahead, behind = ([os.fsdecode(each) for each in part if os.path.exists(each)] for part in (before, after))
    last = own[1]
    if is_whole_here(before + after):
        last = [entry for entry in last if not entry.endswith(PACKAGE_FOLDERS)]
    return list(dict.fromkeys(ahead + own[0] + behind + last))


def is_whole_here(entries: "tuple[bytes, ...]") -> bool:
    """Whether this host has the controller's environment, which the agent's packages must then not join."""
    path = [os.fsdecode(entry) for entry in entries]
    installed = [entry for entry in path if entry.endswith(PACKAGE_FOLDERS)]
    return all(map(os.path.isdir, installed)) and all(
        any(os.path.isdir(os.path.join(entry, name)) for entry in path) for name in _WORKERS_NEED
    )


def has_site(entries: "tuple[bytes, ...]", site_folders: "tuple[bytes, ...]") -> bool:
    """Whether the controller's import hooks will work here. Other folders of packages may be missing."""
    return all(map(os.path.isdir, site_folders)) and is_whole_here(tuple(filter(os.path.isdir, entries)))


def own_path(package_root: str) -> "tuple[list[str], list[str]]":
    """An interpreter that the session chose keeps its packages ahead. The agent's own gives way to the
    controller's, where this host has those, and may find Oarlock where the agent did."""
    entries = [entry for entry in sys.path if entry]
    if not package_root:
        return entries, []
    library = os.path.dirname(os.__file__)
    standard = library, os.path.join(library, "lib-dynload")
    return [entry for entry in entries if entry in standard], [*entries, package_root]


def _take_site(folders: "tuple[bytes, ...]", boot_command: str) -> None:
    """Starts again without the import hooks of the agent's packages, and installs those of the controller's.

    That is how many editable installations are found, and nothing can undo what a `.pth` file has run.
    """
    if not sys.flags.no_site:
        os.execv(sys.executable, [sys.executable, "-S", "-c", boot_command, sys.prefix, sys.exec_prefix])
    sys.prefix, sys.exec_prefix = sys.argv[1:]
    del sys.argv[1:]
    for folder in folders:
        site.addsitedir(os.fsdecode(folder))
    for finish in (site.setquit, site.setcopyright, site.sethelper, site.execsitecustomize):
        finish()


class _Searches:
    """An import hook that finds nothing, and notes each module that is looked for, and where."""

    def __init__(self) -> None:
        self.paths: "dict[str, object]" = {}  # noqa: UP037

    def find_spec(self, name: str, path: object = None, target: object = None) -> None:
        self.paths[name] = path


def refuse(reason: str) -> None:
    os.ftruncate(SETTINGS_FD, 0)
    os.pwrite(SETTINGS_FD, reason.encode(errors="backslashreplace"), 0)
    os._exit(3)


def boot() -> None:
    started_at = time.time()
    settings = marshal.loads(os.pread(SETTINGS_FD, os.fstat(SETTINGS_FD).st_size, 0))
    if sys.version_info[:2] != settings["python_version"]:
        versions = sys.version_info[:2] + settings["python_version"]
        refuse("it is Python {}.{}, but the controller runs Python {}.{}".format(*versions))
    settings["has_site"] = has_site(settings["path_before"] + settings["path_after"], settings["other_site"])
    if settings["other_site"] and settings["has_site"]:
        _take_site(settings["other_site"], settings["boot_command"])
    own = own_path(settings["package_root"])
    sys.path[:] = search_path(settings["path_before"], settings["path_after"], own)
    gc.disable()  # Imports make little garbage.
    searches = _Searches()
    sys.meta_path.insert(0, searches)
    try:
        package = __import__("oarlock")
        if package.__version__ != settings["oarlock_version"]:
            refuse(
                f"it has Oarlock {package.__version__} at {package.__file__}, but the agent runs "
                f"{settings['oarlock_version']}. After an upgrade, restart the agent"
            )
        load = __import__("oarlock._host.template", fromlist=["load"]).load
        gc.freeze()
        gc.enable()
        serve = load(settings, own, started_at, searches.paths)
    except BaseException as error:
        refuse(f"it cannot import Oarlock: {error!r}")
    sys.meta_path.remove(searches)
    serve()


if __name__ == "__main__":
    boot()
