"""Random programs on streams with depths, against a model of which commands run, and in what order."""

import contextlib
import random
import time
from concurrent.futures import CancelledError, ThreadPoolExecutor
from dataclasses import dataclass, field

import pytest

import oarlock
from oarlock._controller.commands.exclusive_and_busy import Block
from oarlock._protocol.commands import IN_UPDATE
from tests.support import sessions as rig
from tests.support.processes import until
from tests.support.work import Gate, Log, Tracked

WORKERS = 3


def note(log, name, sleep_s, *inputs):
    time.sleep(sleep_s)
    log.add(name)
    return name, [each[0] for each in inputs], Tracked()


@dataclass(eq=False)
class Command:
    name: tuple
    stream: int
    ranks: list
    inputs: list
    unit: list = field(repr=False)
    epoch: int
    """Odd inside an `exclusive` block."""
    may_expire: bool = False
    ref: object = None
    future: object = None
    is_cancelled: bool = False

    def outcome(self):
        try:
            return self.future.result(60)[:2]
        except (CancelledError, oarlock.Expired, oarlock.CommandError) as error:
            return type(error)


class Driver:
    def __init__(self, session, streams, log, seed):
        self.session, self.streams, self.log = session, streams, log
        self.seed, self.random, self.commands, self.epoch = seed, random.Random(seed), [], 0
        self.is_updating = bool(seed % 3)
        """Then its blocks are like an update's, which outlive a command that lacks its input."""

    def issue(self, index, unit, may_expire=False, sleep_s=0, is_bare=False):
        pick = self.random
        ranks = sorted(pick.sample(range(WORKERS), pick.choice([1, 2, WORKERS, WORKERS])))
        if self.epoch % 2:  # A block that failed on only some workers would end the generation.
            ranks = list(range(WORKERS))
        usable = [each for each in self.commands[-6:] if each.ref and set(ranks) <= set(each.ranks)]
        if self.epoch % 2 and not self.is_updating:
            usable = [each for each in usable if each.epoch % 2]
        if is_bare and len(ranks) < WORKERS:  # So would such a call, for want of a withdrawn result.
            usable = [each for each in usable if each.epoch % 2 and not each.inputs]
        inputs = pick.sample(usable, min(len(usable), pick.choice([0, 0, 0, 1, 2])))
        command = Command((self.seed, len(self.commands)), index, ranks, inputs, unit, self.epoch, may_expire)
        target, arguments = self.streams[index].on(ranks), [each.ref for each in inputs]
        if pick.random() < 0.25:
            target.send(note, self.log, command.name, sleep_s, *arguments)
        else:
            command.ref = target.call(note, self.log, command.name, sleep_s, *arguments)
            command.future = command.ref.fetch()
        unit.append(command)
        self.commands.append(command)
        return command

    def enter_in_an_update(self, block):
        exclusive = self.session._streams.exclusive
        exclusive.enter(block, float("inf"), bool)
        exclusive.changes[block] = next(exclusive._change_numbers) << 1 | IN_UPDATE, False

    def race(self):
        pick = self.random
        for _ in range(60):
            index, unit, draw = pick.randrange(len(self.streams)), [], pick.random()
            with contextlib.ExitStack() as blocks:
                if may_expire := pick.random() < 0.3:
                    blocks.enter_context(self.streams[index].deadline(pick.choice([0, 0.002, 0.02])))
                if draw < 0.3:
                    blocks.enter_context(self.streams[index].step())
                    for _ in range(pick.randint(1, 3)):
                        self.issue(index, unit, may_expire)
                elif draw < 0.36:
                    blocks.enter_context(
                        Block(self.enter_in_an_update) if self.is_updating else self.session.exclusive()
                    )
                    self.epoch += 1
                    for _ in range(3):
                        self.issue(pick.randrange(len(self.streams)), [])
                    self.epoch += 1
                else:
                    self.issue(index, unit, may_expire, pick.choice([0, 0.003]), is_bare=True)
            if pick.random() < 0.3 and (victim := pick.choice(self.commands[-8:])).future:
                victim.is_cancelled |= victim.future.cancel()
            if pick.random() < 0.1 and self.commands[-1].future:
                self.commands[-1].outcome()

    def check(self, logs):
        ran = {name for log in logs for name in log}
        for command in self.commands:
            has_run, unit = command.name in ran, command.unit
            assert [rank for rank, log in enumerate(logs) if command.name in log] == command.ranks * has_run
            has_inputs = all(each.name in ran for each in command.inputs)
            outcomes = [each.outcome() for each in unit if each.future]
            if withdrawals := [each for each in outcomes if each in (CancelledError, oarlock.Expired)]:
                assert not has_run and outcomes == withdrawals[:1] * len(outcomes) and command.epoch % 2 == 0
                lost_an_input = any(source.name not in ran for each in unit for source in each.inputs)
                assert lost_an_input or any(each.is_cancelled or each.may_expire for each in unit), command
            else:
                assert has_run == has_inputs and not command.is_cancelled, command
                value = command.name, [each.name for each in command.inputs]
                assert not command.future or command.outcome() == (value if has_run else oarlock.CommandError)
        for log in logs:
            own = [self.commands[number] for seed, number in log if seed == self.seed]
            assert [each.epoch for each in own] == sorted(each.epoch for each in own)
            for index in range(len(self.streams)):
                names = [each.name for each in own if each.stream == index]
                assert names == sorted(set(names))
            for epoch in range(1, self.epoch, 2):
                places = [log.index(each.name) for each in own if each.epoch == epoch]
                assert not places or places[-1] - places[0] == len(places) - 1, "a block was not alone"


@pytest.mark.parametrize("seed", rig.seeds(4))
def test_racing_commands_run_everywhere_or_nowhere_in_their_order_and_are_freed(seed):
    layout = ["auto", "hosts"][seed % 2]
    with rig.open_session(WORKERS, layout, on_error=id, depth=[None, 2][seed // 2 % 2]) as session:
        streams, log = [session, session.stream(depth=1), session.stream(depth=3)], session.call(Log)
        drivers = [Driver(session, streams, log, 3 * seed + each) for each in range(3)]
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(Driver.race, drivers))
        with session.exclusive():
            logs = session.call(Log.read, log).gather(60)
        for driver in drivers:
            driver.check(logs)
            for command in driver.commands:
                command.ref = None

        def is_clean():
            with contextlib.suppress(oarlock.CommandError):
                session.sync()
                return session.call(Tracked.count).gather() == [0] * WORKERS

        until(is_clean)
        assert session.backlog().commands == 0


@pytest.mark.parametrize("seed", rig.seeds(3))
def test_cancel_succeeds_exactly_for_commands_that_the_model_says_are_waiting(seed, tmp_path):
    pick, depth = random.Random(seed), 1 + seed % 3
    with oarlock.Session(WORKERS, depth=depth) as session:
        log, admitted, waiting, ran, cancelled = session.call(Log), [], [], [], 0
        session.sync()
        for turn in range(80):
            if (draw := pick.random()) < 0.55:
                gate, is_step = Gate(tmp_path / str(turn)), pick.random() < 0.5
                with session.step() if is_step else contextlib.nullcontext():
                    if is_step:
                        session.on(pick.randrange(WORKERS)).send(int)
                    ref = session.call(lambda gate, turn: [gate.wait(), log.add(turn)], gate, turn)
                waiting.append((turn, gate, ref.fetch(), 1 + is_step))
            elif draw < 0.8 and admitted:
                victim = pick.choice(admitted + waiting)
                assert victim[2].cancel() == (victim in waiting)
                if victim in waiting:
                    waiting.remove(victim)
                    cancelled += victim[3]
            elif admitted:
                finished, gate, future, _ = admitted.pop(0)
                gate.open()
                ran.append(finished)
                assert future.result(60)[1] == len(ran)
            while waiting and len(admitted) < depth:
                admitted.append(waiting.pop(0))
            until(lambda: session.backlog().waiting == sum(each[3] for each in waiting))
            assert session.backlog().cancelled == cancelled
        for turn, gate, *_ in admitted + waiting:
            gate.open()
            ran.append(turn)
        assert session.call(Log.read, log).gather(60) == [ran] * WORKERS
