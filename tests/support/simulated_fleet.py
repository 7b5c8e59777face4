"""Runs the real placement code against simulated agents, in simulated time. A seed decides everything.

Each program has a thread, and only one runs at a time. A controller spends `DIAL_S` of its one core on each
connection, and a lost host is silent. Agents take no time, and reservations never lapse.
"""

import heapq
import itertools
import queue
import random
import threading
from collections import deque
from functools import partial
from types import SimpleNamespace

import msgspec

from oarlock._controller.placement import (
    hints,
    host_domains,
    host_probe,
    host_selection,
    placement,
    waiting_line,
)
from oarlock._controller.placement.fleet_view import FleetView
from oarlock._controller.placement.reservation import ANSWER_S
from oarlock._controller.placement.waiting_line import Place, Urgency
from oarlock._host.hint_board import HintBoard
from oarlock._host.reservations import left_for
from oarlock._protocol.agent import Take
from oarlock.errors import ChannelTimeout

DIAL_S, ROUND_TRIP_S = 0.003, 0.001
_WAKE_S = 0.03
"""From an answer until its search runs. Taking several at once saves switches between threads."""


class Host:
    def __init__(self, capacity, domain):
        self.domain, self.is_robbed = domain, False
        self.capacity, self.line, self.board, self.is_lost, self.dials = capacity, [], HintBoard(), False, 0
        self.occupied = 0
        """By sessions that are not simulated."""

    @property
    def free(self):
        return self.capacity - self.occupied - sum(each.slots for each in self.line)


class Controller:
    def __init__(self, name="controller"):
        self.name, self.view, self.busy_until = name, FleetView(), 0
        self.domains = {}
        self.dials = self.connections = self.most_connections = 0


class _Connector:
    def __init__(self, fleet, host, _secret):
        self.fleet, self.controller = fleet, fleet.controller
        self.host = self.address = self.agent = host

    look_up = pin = lambda *_: None

    def reach(self):
        if (host := self.fleet.hosts[self.host]).is_lost:
            raise ChannelTimeout(f"{self.host} is silent")
        host.dials += 1
        self.controller.domains[self.host], self.is_robbed = host.domain, host.is_robbed
        return host

    def query(self, hello, *_):
        return self.reach().board.exchange(msgspec.msgpack.decode(hello.body))


class _Reservation:
    """Both its ends."""

    slots = wanted = namesakes = set_aside = cores = machine = 0
    order, open, draining, went_silent, problem, kept_for = (), True, False, False, "", ()

    def __init__(self, connector, *_):
        self.connector, self._host = connector, connector.reach()
        self.capacity, self.ends = self._host.capacity, ("10.255.0.1", connector.host.partition(":")[0])
        self._host.line.append(self)
        connector.controller.connections += 1
        self.poll()

    @property
    def room(self):
        return self.slots + self.free

    @property
    def is_answering(self):
        return self.open and not self._host.is_lost

    def poll(self):
        if self.open:
            self.first_in_line = min((each.order for each in self._host.line if each.wanted), default=())
            self.free = left_for(self, self._host.free, self._host.line)

    def ask(self, request):
        if self._host.is_lost:
            self.went_silent = True
            self.close()
        elif self.open and isinstance(request, Take):
            self.order, self.wanted = request.order, request.wanted
            self.poll()
            self.slots = min(request.slots, self.room)
        elif self.open:
            self.slots *= request.keep_slots
        self.poll()

    def close(self):
        if self.open:
            self.open, self.slots, self.free = False, 0, 0
            self._host.line.remove(self)
            self.connector.controller.connections -= 1


class _Queue:
    def __init__(self, fleet):
        self._fleet, self._items, self._wakers = fleet, deque(), []

    def put(self, item):
        self._items.append(item)
        if self._wakers:
            self._fleet.after(_WAKE_S, self._wakers.pop())

    def get(self, timeout):
        if timeout and not self._items:
            self._fleet.sleep(timeout, self._wakers.append)
            self._wakers.clear()
        if not self._items:
            raise queue.Empty
        return self._items.popleft()


class _OwnDomains:
    """Those that the running controller has heard of."""

    def __init__(self, fleet):
        self._fleet = fleet

    def get(self, host, default):
        return self._fleet.controller.domains.get(host, default)

    def __contains__(self, host):
        return host in self._fleet.controller.domains


class SimulatedFleet:
    def __init__(self, monkeypatch, seed, hosts=5000, slots=4, rack=0):
        """Each `rack` hosts give one domain, as they answer."""
        self.hosts = {
            f"10.0.{at // 250}.{at % 250 + 1}:7420": Host(slots, f"rack{at // rack}" if rack else "")
            for at in range(hosts)
        }
        self.now, self.chance, self.controller = 0.0, random.Random(seed), None
        self._events, self._numbers, self._errors = [], itertools.count(), []
        self._paused, self._programs, self._names = queue.SimpleQueue(), 0, list(self.hosts)
        replacements = {
            "time": SimpleNamespace(monotonic=lambda: self.now, time=lambda: self.now, sleep=self.sleep),
            "queue": SimpleNamespace(SimpleQueue=partial(_Queue, self), Empty=queue.Empty),
            "socket": SimpleNamespace(gethostname=lambda: self.controller.name),
            "sys": SimpleNamespace(argv=[]),
            "_random": self.chance,
            "own_view": lambda: self.controller.view,
            "start_thread": self._dial,
            "ask_all": self._ask_all,
            "await_room": lambda _reservations, timeout_s, _suffices: self.sleep(timeout_s),
            "load_secret": bytes,
            "Connector": partial(_Connector, self),
            "last_domains": _OwnDomains(self),
            "Renewer": lambda _: None,
        }
        for module in (hints, host_domains, host_probe, host_selection, placement, waiting_line):
            for name in replacements.keys() & vars(module):
                monkeypatch.setattr(module, name, replacements[name])
        monkeypatch.setattr(host_probe, "Reservation", _Reservation)

    def placement(self, workers, urgency=Urgency.NEW, timeout_s=5):
        """A supervised one, whose `acquire` is yet to be called."""
        hosts = placement.SupervisedHosts(
            SimpleNamespace(read=lambda: self._names), place=Place(urgency, workers)
        )
        return placement.FleetPlacement(workers, hosts, timeout_s)

    def after(self, delay_s, action):
        heapq.heappush(self._events, (self.now + delay_s, next(self._numbers), action))

    def start(self, controller, program, *arguments, delay_s=0):
        def run():
            try:
                program(*arguments)
            except BaseException as error:
                self._errors.append(error)
            self._programs -= 1
            self._paused.put(None)

        self._programs += 1
        self.after(
            delay_s, partial(self._switch_to, controller, threading.Thread(target=run, daemon=True).start)
        )

    def _switch_to(self, controller, resume):
        self.controller = controller
        resume()
        self._paused.get()

    def run(self):
        """Until every program has returned. Raises the first error of any."""
        while self._programs:
            self.now, _, action = heapq.heappop(self._events)
            action()
        if self._errors:
            raise self._errors[0]

    def sleep(self, seconds, take_waker=id):
        resumed, sleeping = queue.SimpleQueue(), [self.controller]

        def wake():
            if sleeping:
                self._switch_to(sleeping.pop(), partial(resumed.put, None))

        take_waker(wake)
        self.after(seconds, wake)
        self._paused.put(None)
        resumed.get()

    def _ask_all(self, requests, _overdue=None):
        if requests := list(requests):
            self.sleep(ROUND_TRIP_S)
        for reservation, request in requests:
            reservation.ask(request)

    def _dial(self, _name, target, host, *arguments):
        def finish():
            self.controller = controller
            controller.connections -= 1
            target(host, *arguments)

        controller = self.controller
        controller.dials += 1
        controller.connections += 1
        controller.most_connections = max(controller.most_connections, controller.connections)
        controller.busy_until = max(controller.busy_until, self.now) + DIAL_S * self.chance.uniform(0.5, 1.5)
        self.after(ANSWER_S if self.hosts[host].is_lost else controller.busy_until - self.now, finish)
        return SimpleNamespace(join=lambda _: None)
