"""Where Oarlock's backend hooks into `torch.distributed`, its futures and DDP."""

from __future__ import annotations

import functools
import inspect
import sys
from collections.abc import Callable
from typing import Any

from oarlock._compat.torch_compiler import hide_from_compiler

C10D_MODULE = "torch.distributed.distributed_c10d"
"""Defines the process groups. The two functions below work as soon as its code has run."""


def rendezvous_handlers() -> Any:
    """Maps a URL's scheme to its handler. Torch's public function cannot replace one."""
    return sys.modules["torch.distributed.rendezvous"]._rendezvous_handlers


def override_device_backends(choose: Callable[[dict[str, str]], dict[str, str]]) -> None:
    """From now on, a new process group gets `choose(asked_for)` as its backend for each type of device."""
    config = sys.modules[C10D_MODULE].BackendConfig
    asked_for = config.get_device_backend_map
    config.get_device_backend_map = lambda self: choose(dict(asked_for(self)))


def replace_body(name: str, body: Callable[..., Any]) -> Callable[..., Any]:
    """Has that function of `dist` call `body`, and keeps its identity, by which `torch.compile` knows it.

    Returns torch's own body. A torch whose function is not the expected logging wrapper, around the same
    parameters, is left as it is.
    """
    function = getattr(sys.modules[C10D_MODULE], name)
    original: Callable[..., Any] = inspect.unwrap(function)
    if list(inspect.signature(original).parameters) == list(inspect.signature(body).parameters):
        for cell in getattr(function, "__closure__", None) or ():
            if cell.cell_contents is original:
                cell.cell_contents = functools.wraps(original)(body)
    return original


def coalescing_groups() -> Any:
    """Torch's own table of them, which it changes in place."""
    return sys.modules[C10D_MODULE]._world.pg_coalesce_state


def replace_native_fp16_hook(group_type: type) -> None:
    """DDP gets the Python hook for such groups, since the native one cannot read a future from Python."""
    import torch

    register = (cls := torch.nn.parallel.DistributedDataParallel)._register_builtin_comm_hook

    @functools.wraps(register)
    def register_hook(model: Any, kind: Any) -> Any:
        from torch.distributed.algorithms.ddp_comm_hooks.default_hooks import fp16_compress_hook

        if isinstance(model.process_group, group_type) and kind.name == "FP16_COMPRESS":
            return model.register_comm_hook(model.process_group, fp16_compress_hook)
        return register(model, kind)

    cls._register_builtin_comm_hook = register_hook


def unbatch_messages(group_type: type) -> None:
    """Such groups start a graph's batch of messages one by one. Torch's kernel needs a native backend."""
    import torch

    ops = torch.ops._c10d_functional
    if not hasattr(ops, "batch_p2p_ops"):
        return

    def start(kinds: list[str], peers: list[int], tags: list[int], tensors: list[Any], name: str) -> Any:
        if not isinstance(torch._C._distributed_c10d._resolve_process_group(name), group_type):
            native = torch._C.DispatchKey.CompositeExplicitAutograd
            return ops.batch_p2p_ops.default._op_dk(native, kinds, peers, tags, tensors, name)
        starts = [{"isend": ops.isend, "irecv": ops.irecv}[kind] for kind in kinds]
        messages = list(zip(starts, tensors, peers, tags, strict=True))
        return [each(*message, name) for each, *message in messages]

    torch.library.impl("_c10d_functional::batch_p2p_ops", "cpu", start)


def profiler_test() -> Callable[[], bool]:
    """A native function that says whether the calling thread is being profiled."""
    test: Callable[[], bool] = sys.modules["torch"].autograd._profiler_enabled
    return test


def mode_test() -> Callable[[], bool]:
    """Says whether a dispatch mode would see the calling thread's next operator."""
    native = sys.modules["torch"]._C
    count, is_excluded = native._len_torch_dispatch_stack, native._dispatch_tls_is_dispatch_key_excluded
    return lambda: count() > 0 and not is_excluded(native.DispatchKey.Python)


def dispatch_mode_class() -> Any:
    from torch.utils._python_dispatch import TorchDispatchMode

    return TorchDispatchMode


@functools.cache
def parameters_of(operator: Any) -> tuple[list[str], int]:
    """Their names, and how many results it has."""
    schema = operator._schema
    return [each.name for each in schema.arguments], len(schema.returns)


@functools.cache
def _c10d_library() -> Any:
    """Its kernels last only as long as it does."""
    return sys.modules["torch"].library.Library("c10d", "IMPL")


def put_before_device_kernels(operator: Any, kernel: Callable[..., Any]) -> None:
    """Once modes have seen that `c10d` operator, it calls `kernel(go_on_natively, *args)`."""
    native = sys.modules["torch"]._C
    later = native._dispatch_keyset_full_after(native.DispatchKey.BackendSelect)

    def call(keys: Any, *args: Any) -> Any:
        return kernel(lambda: operator.redispatch(keys & later, *args), *args)

    _c10d_library().impl(operator, call, "BackendSelect", with_keyset=True)


def set_object_pickler(pickler: Callable[[Any], Any]) -> None:
    """Torch's object collectives then call `pickler(file).dump(value)`."""
    vars(sys.modules[C10D_MODULE])["_pickler"] = pickler


def wrap_futures(attach: Callable[..., Any], wait: Callable[[Any], Any]) -> list[Callable[..., Any]]:
    """Has every future's `then` and `add_done_callback` call `attach(torchs_own, future, callback)`.

    `wait` replaces that method. Returns torch's own three. A subclass would not do, since `then` returns the
    native class.
    """
    import torch

    cls = torch._C.Future
    own = [cls.then, cls.add_done_callback, cls.wait]
    cls.then = lambda future, callback: attach(own[0], future, callback)
    cls.add_done_callback = lambda future, callback: attach(own[1], future, callback)
    cls.wait = wait
    hide_from_compiler(cls.then, cls.add_done_callback)
    return own


class WorkRegistry:
    """The operations that `wait_tensor` knows of, by their memory. It keeps each until it has waited for it.

    Functional collectives and torch's native groups enter theirs themselves.
    """

    def __init__(self) -> None:
        self._torch = sys.modules["torch"]
        native = self._torch._C._distributed_c10d
        self.wants_eager_operations: Callable[[], bool] = native._allow_inflight_collective_as_graph_input
        self.add: Callable[[Any, Any], None] = native._register_work
        self.size: Callable[[], int] = native._get_work_registry_size

    def remove(self, tensor: Any) -> None:
        """Waits for every operation on that memory, which is the only way. No mode or subclass sees it."""
        torch = self._torch
        with torch._C.DisableTorchFunction(), torch._C._DisableTorchDispatch(), torch.no_grad():
            torch.ops._c10d_functional.wait_tensor(tensor)


@functools.cache
def restore_errors_in_backward(on_error: Callable[[Exception], None]) -> None:
    """Has `backward` raise a signal handler's `KeyboardInterrupt` or `SystemExit` as itself.

    DDP's native reducer reads our futures with Python, which lets handlers run. It keeps only their text.
    `on_error` first gets any error, and may raise another.
    """
    autograd: Any = sys.modules["torch.autograd"]
    run = autograd._engine_run_backward

    @functools.wraps(run)
    def run_backward(*args: Any, **kwargs: Any) -> Any:
        try:
            return run(*args, **kwargs)
        except Exception as error:
            on_error(error)
            if not isinstance(error, RuntimeError):
                raise
            what = str(error).partition("\n\nAt:\n")[0].removeprefix("Cannot extract tensors from value: ")
            kind, _, text = what.partition(": ")
            if kind == "KeyboardInterrupt":
                raise KeyboardInterrupt from None
            if kind != "SystemExit":
                raise
            if text in ("<EMPTY MESSAGE>", "None"):
                raise SystemExit from None
            raise SystemExit(int(text) if text.removeprefix("-").isdecimal() else text) from None

    autograd._engine_run_backward = autograd.graph._engine_run_backward = run_backward
