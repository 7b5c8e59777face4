"""The link on which a relay sends its workers' output to the controller."""

from oarlock._io.frames import decoder_for

TEXT = 32
"""Bytes as a worker wrote them. The frame's detail is its rank, and the number is its descriptor."""
SPOOLED = 41
"""Like `TEXT`, but it has waited on the host's disk, where more may be."""
DROPPED = 34
"""The number is a count of bytes that the relay had to drop."""
FINISHED = 35
"""The workers have gone, and nothing follows."""
STOPPED = 36
"""The host's workers have lost their lease, and start no more commands. The detail is its first rank."""
READING = 37
"""From a controller that is holding output back only because its own reader is slow, or awaits the last.

The number is how many bytes that reader has taken since the previous one.
"""
EXITED = 40
"""A worker has gone. The detail is its rank, and the payload its return code, as text."""
PROGRAMS = 44
"""The payload names what the workers have started and the host would have to kill. It replaces the last."""
DELAYED = 42
"""The number is how many milliseconds the host has added to its workers' exit, as they waited for cores."""
ALIVE = 43
"""Sent every `PING_S` on an idle link, until the workers have gone or been killed."""
SPANS = 45
"""Ahead of `STOPPED`, a piece of a trace that the ending has cut short, with its rank and its stream."""

LAST_BYTES_A_WORKER, LAST_BYTES_A_HOST = 32 << 10, 256 << 10
"""What an agent keeps of an ended generation's output."""
LAST_OUTPUT = decoder_for(dict[int, bytes])
"""That, by rank. It answers the route `logs` of any version, whose body is a generation."""

MAX_WAITING_BYTES = 16 << 20
STALL_S = 2.0
"""Output goes to disk once `MAX_WAITING_BYTES` wait for a reader that has taken nothing for this long."""
