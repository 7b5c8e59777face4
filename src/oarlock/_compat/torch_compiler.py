"""What `torch.compile` traces, and how it guards it."""

from __future__ import annotations

import contextlib
import sys
import types
from collections.abc import Callable
from typing import Any

TRACER_MODULE = "torch._dynamo.symbolic_convert"


def hide_from_compiler(*functions_and_classes: Any) -> None:
    """`torch.compile` breaks its graph at a call of these, and compiles neither them nor what they call.

    As `torch.compiler.disable` does, but with no wrapper, and without importing the compiler.
    """
    import torch

    native = torch._C._dynamo.eval_frame
    strategy = native._FrameExecStrategy(native._FrameAction.SKIP, native._FrameAction.SKIP)
    for each in functions_and_classes:
        for function in vars(each).values() if isinstance(each, type) else [each]:
            if isinstance(function, types.FunctionType):
                native.set_code_exec_strategy(function.__code__, strategy)
                vars(function)["_torchdynamo_disable"] = True


def guard_copied_globals(on_tied: Callable[[types.CodeType], object], tracer: Any) -> None:
    """Lets `torch.compile` trace into a function whose globals are a copy, and so have no `__spec__`.

    It takes any globals but the outermost frame's for those of the module that they name. This has the
    guards read them through the function, since the next call may have another copy. Failing that, they are
    tied to this copy, and `on_tied` gets the code. A torch that lacks what this needs is left as it is.
    """
    with contextlib.suppress(AttributeError):
        cls, build = tracer.InliningInstructionTranslator, tracer.VariableBuilder
        original, of_global, of_item = (
            cls.get_globals_source_and_value,
            tracer.GlobalSource,
            tracer.DictGetItemSource,
        )

        of_attribute = tracer.AttrSource

        def through_a_function(frame: Any, own: dict[str, Any]) -> Any:
            """A function that traced code has made has the globals of its maker."""
            while function := getattr(frame, "funcvar", None):
                function = vars(function).get("vt", function)  # A generator's is wrapped.
                if (
                    frame.f_globals is own
                    and type(function).__name__ == "UserFunctionVariable"
                    and function.source
                ):
                    return of_attribute(function.source, "__globals__")
                frame = frame.parent
            return None

        def source_and_value(self: Any, name: str) -> Any:
            if "__spec__" in (own := self.f_globals) or "__name__" not in own:
                return original(self, name)
            if not (source := through_a_function(self, own)):
                on_tied(self.f_code)
                source = of_global(self.output.install_global_by_id("___unnamed_scope", own))
            return own, build(self, source)(own), of_item(source, name)

        cls.get_globals_source_and_value = source_and_value
        _keep_global_integers_constant(sys.modules[build.__module__])


def _keep_global_integers_constant(builder: Any) -> None:
    """torch compiles them in, but would take one that is read through an argument for a part of that."""
    is_constant = builder.is_int_specialization_case
    builder.is_int_specialization_case = lambda value, source: (
        is_constant(value, source) or ".__globals__[" in str(source.name)
    )
