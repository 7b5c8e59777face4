"""Any round's plan gets every chunk to every host that it serves, and swamps no source."""

from collections import Counter

from hypothesis import given
from hypothesis import strategies as st

from oarlock._controller.transfer.routes import Holder, Round, Target, Value
from oarlock._host.shard_server import MAX_READERS
from oarlock._protocol.shard_cache import CHUNK_BYTES
from oarlock._protocol.transfer import Shard


@given(st.integers(1, 70), st.integers(1, 20), st.integers(0, 12), st.randoms())
def test_a_round_completes_its_hosts_and_each_chunk_leaves_the_controller_at_most_once(
    hosts, chunks, kept, random
):
    value = Value(object(), [], Shard(1, chunks * CHUNK_BYTES, "name", shared=True))
    targets = [Target(value, rank, f"host{rank}") for rank in range(hosts)]
    for target in targets:
        target.missing -= {index for index in range(1, chunks) if random.random() < 0.1}
    holders = [Holder(f"holder{number}") for number in range(kept)]
    (plan := Round()).add(targets, holders, True)
    has = {target.host: set(range(chunks)) - target.missing for target in targets}
    has |= {holder.address: set(range(chunks)) for holder in holders}
    assert len(plan.sends) == (not holders)
    for receivers, sent in plan.sends:
        for index in sent:
            has[random.choice(receivers).host].add(index)
    for _ in range(8):
        for target, sources in plan.reads.items():
            has[target.host].update(*(has[source] for source in sources))
    assert all(len(has[target.host]) == chunks for target in targets[:48])
    connections = Counter()
    for target, streams in plan.streams(is_far=True).items():
        connections.update(plan.reads[target] * streams)
    assert max(connections.values(), default=0) <= MAX_READERS // 2
