"""Refuses to send a class by value if a module's code ran as it was made, unless that hook is tested.

Such a hook may record the class anywhere. The receiver cannot run it as the sender did: it makes the class
before its attributes, and Python keeps no record of a class's keywords.
"""

from __future__ import annotations

import sys
from collections.abc import Iterator
from typing import Any

from oarlock._codec.names import is_importable, name_of

_OF_BASES = ("__init_subclass__", "__pydantic_init_subclass__", "__pydantic_on_complete__")
_OF_METACLASSES = ("__prepare__", "__new__", "__init__", "mro", "__setattr__", "__delattr__")
_TESTED = {
    "pydantic._internal._model_construction.ModelMetaclass",
    "pydantic.main.BaseModel",
    "pydantic.root_model.RootModel",
    "sklearn.utils._metadata_requests._MetadataRequester",
    "sklearn.utils._set_output._SetOutputMixin",
    "torch._C._TensorMeta",
    "torch.autograd.function.FunctionMeta",
    "torch.utils._python_dispatch.TorchDispatchMode",
    "transformers.configuration_utils.PreTrainedConfig",
    "transformers.modeling_layers.GradientCheckpointingLayer",
    "transformers.modeling_utils.PreTrainedModel",
    "transformers.utils.generic.ModelOutput",
    "transformers.utils.generic._BCCacheNameMeta",
    "typing_extensions.Protocol",
    "typing_extensions._ProtocolMeta",
    "typing_extensions._TypedDictMeta",
}
"""The classes whose hooks conformance/test_library_classes.py covers."""
_EACH_PROCESS_HAS_ITS_OWN = {
    # Compiled autograd caches by the number in it, which each process counts up.
    "_backward_cls": "FunctionMeta",
    # Every local variable around the class statement, such as the session.
    "__pydantic_parent_namespace__": "ModelMetaclass",
}
"""Attributes that do not travel, each with the metaclass that sets it."""
_MEMO: dict[str, Any] = {}
"""Travels in place of the table that a pydantic model fills as its objects' fields are assigned."""


def settle(cls: type[Any]) -> None:
    """Has libraries store now what they would at a first use, which would then count as a change."""
    for name in ("_can_set_attn_implementation", "_can_set_experts_implementation"):
        if any(name in vars(each) and each.__module__.startswith("transformers.") for each in cls.__mro__):
            getattr(cls, name)()


def without_memos(attributes: dict[str, Any]) -> dict[str, Any]:
    return attributes | dict.fromkeys(attributes.keys() & {"__pydantic_setattr_handlers__"}, _MEMO)


def check(cls: type) -> None:
    for owner, hook in _hooks(cls):
        module = _module_of(owner, hook)
        is_standard = module.partition(".")[0] in sys.stdlib_module_names
        if module and not is_standard and f"{module}.{owner.__name__}" not in _TESTED:
            raise TypeError(
                f"class {cls.__qualname__} cannot be sent, because {owner.__qualname__}.{hook} of module "
                f"{module} takes part in making it, and another process cannot repeat that. "
                "Move the class to the top level of a module that workers can import."
            )


def _hooks(cls: type) -> Iterator[tuple[type, str]]:
    for owners, hooks in ((cls.__mro__[1:], _OF_BASES), (type(cls).__mro__, _OF_METACLASSES)):
        yield from ((owner, hook) for owner in owners for hook in hooks if hook in vars(owner))


def _module_of(owner: type, hook: str) -> str:
    """The importable module that a hook comes from, if any. A class that its function made has no name."""
    if name_of(owner):
        return owner.__module__
    function: Any = vars(owner)[hook]
    namespace = getattr(getattr(function, "__func__", function), "__globals__", {})
    module = str(namespace.get("__name__"))
    return module if is_importable(module) and vars(sys.modules[module]) is namespace else ""


def stays_behind(cls: type, attribute: str) -> bool:
    maker = _EACH_PROCESS_HAS_ITS_OWN.get(attribute)
    return maker is not None and any(each.__name__ == maker for each in type(cls).__mro__)
