"""The store's logic against a plain model, over a network that loses, repeats and delays messages.

OARLOCK_SEEDS=n runs n seeds, and OARLOCK_SEED=n only that one.
"""

import os
import random
from collections import Counter

import msgspec
from hypothesis import given, settings
from hypothesis import strategies as st

from oarlock._store import protocol as p
from oarlock._store.state import Limits, State

encode, decode = msgspec.msgpack.encode, msgspec.msgpack.decode
KEYS = ["a", "b", "c", "d"]
TIGHT = Limits(stored_bytes=1500, deleted_bytes=500, absent_clients=2)


def model(values, request):
    """Returns the reply that `request` is due, and the values after it."""
    after, result = dict(values), None
    match request:
        case p.Get(key):
            return ((p.OK, values[key]) if key in values else (p.MISSING, key)), values
        case p.Set(items):
            after.update(items)
        case p.Append(key, value):
            after[key] = values.get(key, b"") + value
        case p.Delete(key):
            result = after.pop(key, None) is not None
        case p.CompareSet(key, expected, _) if values.get(key) != expected:
            result = [False, values.get(key)]
        case p.CompareSet(key, _, desired):
            after[key], result = desired, [True, None]
        case p.Add(key, amount):
            if not (text := values.get(key, b"0")).isdigit() or int(text) + amount >= 2**63:
                return (p.REFUSED, None), values
            result = int(text) + amount
            after[key] = b"%d" % result
    return (
        ((p.OK, result), after) if stored_bytes(after) <= TIGHT.stored_bytes else ((p.REFUSED, None), values)
    )


def stored_bytes(values):
    return sum(200 + len(key) + len(value) for key, value in values.items())


class Simulation:
    """Stale requests stay in flight across reconnections, which the real server does not even allow."""

    def __init__(self, seed):
        self.random, self.now, self.seen = random.Random(seed), 0.0, Counter()
        self.replies, self.in_flight, self.timers = [], [], []
        self.state = State(lambda *sent: self.replies.append(sent), TIGHT)
        self.values, self.answers, self.latest_write, self.parked = {}, {}, Counter(), {}
        self.history, self.deletions = [set()], 0
        """For each count of deletions, the keys that existed while it stood."""
        self.clients = [{"id": self.state.attach(0), "number": 0, "pending": None} for _ in range(4)]

    def draw(self):
        key, other = self.random.sample(KEYS, 2)
        value = self.random.choice([b"", b"7", b"x" * 300])
        return self.random.choice(
            [
                p.Get(key),
                p.Wait([key, other], p.MAX_HOLD_S, self.random.choice([None, self.deletions])),
                p.Set({key: value, other: b"1"}),
                p.Add(key, self.random.randrange(9)),
                p.Append(key, value),
                p.CompareSet(key, self.random.choice([None, b"1", value]), b"2"),
                p.Delete(key),
            ]
        )

    def send(self):
        client = self.random.choice(self.clients)
        if not client["pending"] or self.random.random() < 0.1:
            client["number"] += 1
            client["pending"] = client["id"], client["number"], self.draw()
        self.in_flight.append(client["pending"])

    def reconnect(self):
        client = self.random.choice(self.clients)
        self.parked.pop(client["id"], None)
        self.state.detach(client["id"])
        for _ in range(self.random.choice([0, 0, 1, 2])):
            self.state.detach(self.state.attach(0))
        previous, client["id"] = client["id"], self.state.attach(client["id"])
        if client["id"] != previous:
            self.latest_write[previous] = float("inf")

    def deliver(self):
        if not self.in_flight:
            return
        client, number, request = message = self.in_flight.pop(self.random.randrange(len(self.in_flight)))
        self.in_flight += [message] * (self.random.random() < 0.2)
        if self.random.random() < 0.2:
            return
        if isinstance(request, p.Wait):
            if any(live["id"] == client for live in self.clients):
                self.deliver_wait(client, number, request)
            return
        self.state.handle(client, number, encode(request), self.now)
        *to, (kind, payload) = self.replies.pop()
        result, latest = payload and decode(payload), self.latest_write[client]
        got = kind, None if kind == p.REFUSED else result
        assert to == [client, number]
        if isinstance(request, p.Get):
            assert got == model(self.values, request)[0]
        elif number > latest:
            due, self.values = model(self.values, request)
            self.answers[client], self.latest_write[client] = due, number
            if isinstance(request, p.Delete) and due[1]:
                self.deletions += 1
                self.history.append(set())
            self.history[-1] |= set(self.values)
            assert got == due and result != p.FORGOTTEN
        elif number < latest:
            assert result == p.FORGOTTEN
            self.seen["stale" if latest < float("inf") else "record dropped"] += 1
        elif kind == p.AGAIN:
            assert len(encode(self.answers[client])) > 256 and self.answers[client][1][0] is False
            self.seen["large reply dropped"] += 1
        else:
            assert got == self.answers[client]
            self.seen["replayed"] += 1
        self.acknowledge(message)

    def deliver_wait(self, client, number, request):
        existed = set(self.values) if request.since is None else set().union(*self.history[request.since :])
        seen = [key in existed for key in request.keys]
        expiry = self.state.handle(client, number, encode(request), self.now)
        if expiry:
            assert not all(seen)
            self.timers.append((expiry, client))
            self.parked[client] = number, request.keys, seen, self.deletions, expiry
        elif self.replies:
            self.parked.pop(client, None)
            kind, payload = self.replies.pop()[2]
            if kind == p.REFUSED:
                assert self.deletions - request.since > 2  # The store remembers two keys.
                self.seen["wait refused"] += 1
            else:
                assert all(seen) and decode(payload) == [self.deletions, b"\1\1"]
                self.seen["came and went"] += not set(request.keys) <= set(self.values)
        else:
            assert self.parked[client][0] >= number
        self.acknowledge((client, number, request))

    def acknowledge(self, message):
        for client in self.clients:
            if client["pending"] == message and self.random.random() < 0.7:
                client["pending"] = None

    def tick(self):
        self.now += self.random.random() / 2
        for expiry, client in self.timers:
            if expiry <= self.now:
                self.state.expire(client, expiry)
        self.timers = [timer for timer in self.timers if timer[0] > self.now]

    def check(self):
        due = []
        for client, (number, keys, seen, since, expiry) in list(self.parked.items()):
            awaited = 0 if seen[1] else 1
            seen[awaited] = keys[awaited] in self.values
            if seen[awaited] or expiry <= self.now:
                del self.parked[client]
                due.append((client, number, (p.OK, encode((since, bytes(seen))))))
                self.seen["woken" if seen[awaited] else "timed out"] += 1
        assert sorted(self.replies) == sorted(due)
        self.replies.clear()
        assert self.state.values == self.values
        assert self.state.stored_bytes == stored_bytes(self.values)
        assert 0 <= self.state.deleted_bytes <= TIGHT.deleted_bytes
        assert sum(map(len, self.state._waiting_on.values())) == len(self.parked)

    def run(self):
        steps = [self.send, self.deliver, self.reconnect, self.tick]
        for step in self.random.choices(steps, [10, 12, 1, 1], k=1500):
            step()
            self.check()
        return self.seen


def test_no_schedule_applies_a_write_twice_or_loses_a_wake_up():
    only, seen = os.environ.get("OARLOCK_SEED"), Counter()
    seeds = [int(only)] if only else range(int(os.environ.get("OARLOCK_SEEDS", 60)))
    for seed in seeds:
        try:
            seen += Simulation(seed).run()
        except Exception as error:
            error.add_note(f"failing seed: rerun with OARLOCK_SEED={seed}")
            raise
    assert len(seen) == 8 or len(seeds) < 60, f"some outcome was never exercised: {seen}"


atoms = st.none() | st.floats() | st.integers(-(2**63), 2**64 - 1) | st.binary() | st.sampled_from(KEYS)
fields = st.recursive(atoms, lambda inner: st.lists(inner, max_size=3) | st.dictionaries(st.text(), inner))
near_requests = st.builds(
    lambda tag, rest: encode([tag, *rest]), st.integers(0, 10), st.lists(fields, max_size=3)
)
damaged = st.builds(
    lambda data, at, junk: data[:at] + junk + data[at + 1 :],
    near_requests,
    st.integers(0, 12),
    st.binary(max_size=2),
)
hostile = st.sampled_from(
    [b"\x92\x01\xdd\xff\xff\xff\xff", b"\x92\x04\xdf\xff\xff\xff\xff", b"\x91" * 100_000]
)


@settings(deadline=None, database=None, max_examples=300)
@given(st.lists(near_requests | damaged | st.binary() | hostile, max_size=6))
def test_any_payload_gets_one_reply_and_a_refusal_changes_nothing(payloads):
    replies = []
    state = State(lambda *sent: replies.append(sent), Limits())
    client = state.attach(0)
    for number, payload in enumerate(payloads, 1):
        before = dict(state.values)
        state.expire(client, state.handle(client, number, payload, 1.0) or 0)
        [(_, answered, (kind, reply))] = replies
        assert answered == number
        assert kind == p.OK or (isinstance(decode(reply), str) and state.values == before)
        replies.clear()
