"""Turns messages into tokens, and tokens into text.

- A message is only ever text: one that spells a special token, such as the end of a turn, does not get it.
- Text is released in whole characters, and never while it could still turn out to begin a stop string.
"""

import re
import secrets
from collections.abc import Sequence

import jinja2
from tokenizers import Tokenizer
from tokenizers.decoders import DecodeStream
from transformers import PreTrainedTokenizerBase

from ..hosting import BadInput


class Codec:
    """Thread-safe."""

    def __init__(self, tokenizer: PreTrainedTokenizerBase) -> None:
        self._template = tokenizer.apply_chat_template
        self._tokenizer, self._plain = (
            Tokenizer.from_str(tokenizer.backend_tokenizer.to_str()) for _ in "12"
        )
        for each in (self._tokenizer, self._plain):
            each.no_truncation()
            each.no_padding()
        self._plain.encode_special_tokens = True
        special = [token.content for token in tokenizer.added_tokens_decoder.values() if token.special]
        self._special = re.compile("|".join(map(re.escape, special)) or "(?!)")

    def encode(self, messages: Sequence[tuple[str, str]]) -> list[int]:
        """The prompt for these roles and contents. Slow for long ones, but lets other threads run."""
        # Special tokens in the messages pass through the template in hexadecimal, between two marks.
        mark = secrets.token_hex(16)
        hidden = [
            {"role": role, "content": self._special.sub(lambda m: mark + m[0].encode().hex() + mark, content)}
            for role, content in messages
        ]
        try:
            prompt = self._template(hidden, add_generation_prompt=True, tokenize=False)
        except jinja2.TemplateError as error:
            raise BadInput(f"the model's chat template refuses these messages: {error}") from error
        tokens = []
        for index, piece in enumerate(prompt.split(mark)):
            tokenizer = self._plain if index % 2 else self._tokenizer
            text = bytes.fromhex(piece).decode() if index % 2 else piece
            # Unlike `encode`, this releases the GIL.
            tokens += tokenizer.encode_batch_fast([text], add_special_tokens=False)[0].ids
        return tokens

    def decoder(self, stops: Sequence[str]) -> "Decoder":
        return Decoder(self._tokenizer, stops)


class Decoder:
    """One answer's text, up to the first stop string."""

    def __init__(self, tokenizer: Tokenizer, stops: Sequence[str]) -> None:
        self._tokenizer, self._stops = tokenizer, stops
        self._stream = DecodeStream(skip_special_tokens=True)
        self._unreleased: list[int] = []
        self.held = ""
        """What may be the start of a stop string. It belongs to the answer if no more tokens come."""
        self.has_stopped = False

    def add(self, token: int) -> str:
        """The text that this token releases, which may be none."""
        text = self.held + self._decode(token)
        if found := [text.index(stop) for stop in self._stops if stop in text]:
            self.held, self.has_stopped = "", True
            return text[: min(found)]
        cut = next(
            (at for at in range(len(text)) if any(stop.startswith(text[at:]) for stop in self._stops)),
            len(text),
        )
        self.held = text[cut:]
        return text[:cut]

    def _decode(self, token: int) -> str:
        self._unreleased.append(token)
        try:
            text = self._stream.step(self._tokenizer, token)
        except Exception:  # tokenizers raises no narrower type.
            # One stray byte makes U+FFFD of a whole run of byte tokens, even of those that were released.
            # A new stream must follow a word, or it would drop a leading space.
            word = self._tokenizer.encode("a", add_special_tokens=False).ids
            self._stream = DecodeStream(word, skip_special_tokens=True)
            text = self._stream.step(self._tokenizer, self._unreleased)
        if text:
            self._unreleased = []
        return text or ""
