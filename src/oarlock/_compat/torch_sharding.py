"""The state that a model of `fully_shard` keeps through a backward pass."""

from __future__ import annotations

import functools
import sys
import threading
from typing import Any

_AT_EACH_LAYER = "_register_root_post_backward_final_callback"
SHARDING_MODULE = "torch.distributed.fsdp._fully_shard._fsdp_state"


def note_backward_threads(module: Any) -> None:
    if original := getattr(cls := getattr(module, "FSDPState", None), _AT_EACH_LAYER, None):

        def at_each_layer(state: Any) -> Any:
            if not (_is_unfinished(state) or module.torch.compiler.is_compiling()):
                state._state_ctx.oarlock_thread = threading.get_ident()
            return original(state)

        setattr(cls, _AT_EACH_LAYER, at_each_layer)


def bar_unfinished_backward_passes(text: str) -> None:
    """Each model that this thread has left part-way raises that in later passes, until its reset."""
    if "torch.distributed.fsdp" not in sys.modules:
        return
    for reference in list(sys.modules["torch.distributed._composable_state"]._module_state_mapping.values()):
        if _is_unfinished(state := reference()) and _began_here(state) and _AT_EACH_LAYER not in vars(state):
            setattr(state, _AT_EACH_LAYER, functools.partial(_refuse, text))
            state._reset_iter_state = functools.partial(_reset, state)
            # It would take a forward pass for a recomputation, and add no hooks for the backward one.
            refuse = getattr(state, _AT_EACH_LAYER)
            state.oarlock_bars = [
                each.register_forward_pre_hook(refuse, prepend=True) for each in state._modules
            ]


def _is_unfinished(state: Any) -> bool:
    return getattr(getattr(state, "_state_ctx", None), "post_backward_final_callback_queued", False)


def _began_here(state: Any) -> bool:
    return getattr(state._state_ctx, "oarlock_thread", None) in (None, threading.get_ident())


def _refuse(text: str, *_: object) -> None:
    raise RuntimeError(text)


def _reset(root: Any) -> None:
    """Torch's own leaves the gradients that it had yet to reduce, where `zero_grad` does not find them."""
    type(root)._reset_iter_state(root)
    for state in root._state_ctx.all_states:
        for bar in vars(state).pop("oarlock_bars", ()):
            bar.remove()
        for name in _AT_EACH_LAYER, "_reset_iter_state":
            vars(state).pop(name, None)
        for parameter in (each for group in state._fsdp_param_groups for each in group.fsdp_params):
            parameter.unsharded_accumulated_grad = None
            if hasattr(parameter, "_unsharded_param"):
                parameter._unsharded_param.grad = None
