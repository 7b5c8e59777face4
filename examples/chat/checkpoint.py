"""Finds a Llama-family model, checks it, and says how its tensors are split.

- transformers reads the configuration and the tokenizer, here on the controller.
- A model whose arithmetic differs from that of `model.py` is refused before any worker starts.
"""

import contextlib
import json
import os
import secrets
from pathlib import Path

import torch
from huggingface_hub import hf_hub_download
from huggingface_hub.errors import EntryNotFoundError
from transformers import AutoConfig, AutoModelForCausalLM, AutoTokenizer, GenerationConfig
from transformers.models.llama.modeling_llama import LlamaRotaryEmbedding

import oarlock

from ..hosting import BadInput
from .model import Shape

DEFAULT_MODEL = "HuggingFaceTB/SmolLM2-135M-Instruct"
MODEL_TYPES = ("llama", "mistral", "qwen2")


class Checkpoint:
    """A model in a folder, or else on the model hub. Blocks while it downloads. Raises `BadInput`."""

    def __init__(self, source: str = DEFAULT_MODEL) -> None:
        self.name = source
        self.version = secrets.token_bytes(16)
        """Of the weights. It is new for each reading, and the update that loads that pins its bytes."""
        # A link may come to point at other weights, which only an update may bring in.
        self.folder = Path(source).resolve() if os.path.exists(source) else _download(source)
        try:
            if not (self.folder / "config.json").is_file():
                raise ValueError("it is not a folder with a config.json")
            config = self._config = AutoConfig.from_pretrained(self.folder, trust_remote_code=False)
            _check_arithmetic(config)
            self._check_weights()
            # By name: a mirror of the hub may file it under another revision than the weights.
            self.tokenizer = AutoTokenizer.from_pretrained(source, trust_remote_code=False)
            if not self.tokenizer.chat_template:
                raise ValueError("its tokenizer has no chat template")
            if len(self.tokenizer) > config.vocab_size:
                raise ValueError("its tokenizer has more tokens than its model")
            has_defaults = (self.folder / "generation_config.json").is_file()
            ends = (GenerationConfig.from_pretrained(self.folder) if has_defaults else config).eos_token_id
        except Exception as error:  # The errors of these libraries share no base.
            raise BadInput(f"cannot use {source}: {error}") from error
        self.end_tokens = {self.tokenizer.eos_token_id, *(ends if isinstance(ends, list) else [ends])}
        # Within a sliding window, attention is the usual kind.
        window = getattr(config, "sliding_window", None)
        self.context_tokens = min(config.max_position_embeddings, window or config.max_position_embeddings)
        rotary = LlamaRotaryEmbedding(config)
        self.shape = Shape(
            layers=config.num_hidden_layers,
            head_size=2 * len(rotary.inv_freq),
            vocabulary=config.vocab_size,
            epsilon=config.rms_norm_eps,
            rotary_frequencies=rotary.inv_freq.tolist(),
            rotary_scale=rotary.attention_scaling,
        )

    def __deepcopy__(self, memo: object) -> "Checkpoint":
        """An update copies its arguments. This never changes, and replicas compare it by identity."""
        return self

    def check_workers(self, workers: int) -> None:
        """Any count up to the number of heads works. Beyond the key-value heads, those are replicated."""
        if workers > (heads := self._config.num_attention_heads):
            raise BadInput(
                f"{self.name} has {heads} attention heads and each worker needs a whole one, "
                f"so it runs on 1 to {heads} workers, not {workers}"
            )

    def with_new_weights(self) -> "Checkpoint":
        """What its name holds now. Blocks, and raises `BadInput` if more than the weights has changed."""
        new = Checkpoint(self.name)
        if new._all_but_weights() != self._all_but_weights():
            raise BadInput(f"the configuration or tokenizer of {self.name} has changed: start this again")
        return new

    def _all_but_weights(self) -> tuple[object, ...]:
        tokens = self.tokenizer.get_vocab(), self.tokenizer.chat_template, self.end_tokens
        return self.shape, self.context_tokens, *tokens

    def rule(self, name: str) -> object:
        """How `load_checkpoint` splits a tensor."""
        heads = {"heads": self._config.num_attention_heads, "kv_heads": self._config.num_key_value_heads}
        match name.split(".")[-2:]:
            case ["q_proj" | "k_proj" | "v_proj" as projection, _]:
                return oarlock.Split(0, layout=projection[0], **heads)
            case ["o_proj", "weight"]:
                return oarlock.Split(1, layout="q", **heads)
            case ["down_proj", "weight"]:
                return 1
            case ["o_proj" | "down_proj", "bias"]:
                return oarlock.Split(ranks=[0])  # It must enter the sum once.
            case ["gate_proj" | "up_proj" | "embed_tokens" | "lm_head", _]:
                return 0
        return None

    def _check_weights(self) -> None:
        """Compares the files' tensors with those of the model that transformers would build."""
        found = {name: list(each.shape) for name, each in oarlock.checkpoint_tensors(self.folder).items()}
        with torch.device("meta"):
            model = AutoModelForCausalLM.from_config(self._config)
        for name, parameter in model.named_parameters():
            if name not in found:
                raise ValueError(f"none of its files has the tensor {name}")
            if found[name] != list(parameter.shape):
                raise ValueError(f"{name} is {found[name]}, but config.json needs {list(parameter.shape)}")


def _check_arithmetic(config: AutoConfig) -> None:
    if config.model_type not in MODEL_TYPES:
        raise ValueError(f"its type is {config.model_type}, not one of {', '.join(MODEL_TYPES)}")
    if config.hidden_act != "silu":
        raise ValueError(f"its activation is {config.hidden_act}, not silu")
    if config.rope_parameters["rope_type"] == "longrope":
        raise ValueError("its rotary embedding, longrope, changes with the length of the text")
    if getattr(config, "quantization_config", None):
        raise ValueError("it is quantized")


def _download(name: str) -> Path:
    """Asks for files by name, since not every mirror of the hub can list them.

    transformers' `cached_file` finds its result through the cache's note of the latest revision, which
    another process may change meanwhile.
    """
    try:
        config = Path(hf_hub_download(name, "config.json"))
        with contextlib.suppress(EntryNotFoundError):
            hf_hub_download(name, "generation_config.json")
        configured = json.loads(config.read_bytes()).get("transformers_weights")
        try:  # In the order in which `load_checkpoint` looks for them.
            weights = Path(hf_hub_download(name, configured or "model.safetensors"))
        except EntryNotFoundError:
            weights = Path(hf_hub_download(name, configured or "model.safetensors.index.json"))
        if weights.suffix == ".json":
            for file in set(json.loads(weights.read_bytes())["weight_map"].values()):
                hf_hub_download(name, file)
        return config.parent
    except Exception as error:  # Its errors share no base: some come from its HTTP client.
        raise BadInput(f"{name} is not a folder, and the model hub did not supply it: {error}") from error
