"""Plans and conducts the `service` runs, whose program is `service_client.py`.

They are `update` runs, with the same faults, in which a service uses all that a supervisor has. Updates may
have a `prepare`, or go between steps. Meanwhile sessions are ejected or fail their check, hosts are drained,
and long requests hold updates up.

No step may see two versions, no request an ejected session, and no slot may leak.
"""

import random

from chaos import updates
from chaos.checks.services import verdict
from chaos.conductor import main

FIRST_SEED = 1_500_000
"""The seeds from this one on are `service` runs."""
ACTIONS = "eject", "sicken", "drain", "linger"


def blank(seed=FIRST_SEED, actions=ACTIONS, **settings):
    return updates.blank(seed, **settings) | dict(scenario="service", actions=actions)


def draw(seed):
    rng = random.Random(f"{seed}/service")
    actions = [*ACTIONS, *rng.choices(ACTIONS, k=2)]
    rng.shuffle(actions)
    return updates.draw(seed) | dict(scenario="service", actions=actions)


class ServiceConductor(updates.UpdateConductor):
    async def start_controller(self):
        await self.cluster.start_controller("first", "chaos.service_client")


if __name__ == "__main__":
    main(ServiceConductor, verdict)
