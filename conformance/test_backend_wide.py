"""`torch.distributed`'s all-to-all, among enough ranks that it goes through envoys."""

import torch
import torch.distributed as dist

import oarlock
from oarlock._collectives.context import current

HOSTS, SLOTS = 3, 3
SIZE = HOSTS * SLOTS


def exchange(group, ranks, seed):
    me = ranks.index(dist.get_rank())
    counts = torch.randint(3, (SIZE, SIZE), generator=torch.Generator().manual_seed(seed)) * seed
    counts[seed % SIZE] = counts[:, 2] = 0

    def part(sender, to):
        return (torch.arange(counts[sender, to] * 5).view(-1, 5) + 11 * sender + to).bfloat16()

    sent, due = [part(me, to) for to in range(SIZE)], [part(sender, me) for sender in range(SIZE)]
    whole, parts = torch.zeros_like(torch.cat(due)), [*map(torch.zeros_like, due)]
    sizes = counts[:, me].tolist(), counts[me].tolist()
    work = dist.all_to_all_single(whole, torch.cat(sent), *sizes, group, async_op=True)
    dist.all_to_all(parts, sent, group)
    work.wait()
    assert whole.equal(torch.cat(due)) and all(map(torch.equal, parts, due))


def test_uneven_and_empty_parts_arrive_over_one_link_for_each_pair_of_hosts():
    def check():
        torch.set_num_threads(1)
        dist.init_process_group("oarlock")
        for seed in range(10):
            exchange(None, list(range(SIZE)), seed)
        return int((current().resources.links.rows[:, 0] >= 0).sum())

    def check_in_another_order():
        ranks = list(range(SIZE))[::-1]
        exchange(dist.new_group(ranks, sort_ranks=False), ranks, 3)

    with (
        oarlock.local_fleet(HOSTS, SLOTS) as fleet,
        oarlock.Session(SIZE, hosts=fleet.hosts, stall_timeout_s=120) as session,
    ):
        assert sum(session.call(check).gather()) == HOSTS * (HOSTS - 1)
        session.call(check_in_another_order).gather()
