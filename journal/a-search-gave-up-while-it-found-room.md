# A search gave up while it was finding room

**Found by** [the runs on 101 machines](wide-sessions-in-a-full-fleet.md).

**How it showed.** Sessions of over 200 workers got `FleetFull` after asking about 700 of 5,000 hosts, a few slots short, though the fleet had room.

**Cause.** `placement_timeout_s` is for waiting in a full fleet, but it also ended a search that was only slow. At 15 ms a host, the simulated fleet fails in the same way.

**Fix.** A search does not give up while hosts remain unasked, and one of the last 256 had free slots.

**A fix that failed.** It first went on for 3 s after each host with room. With 3% of the hosts free, such a gap came by chance, at 252 slots of 256. A count does not depend on the controller's speed.

**On real agents.** 500 agents of 4 slots shared 17 cores, with TLS, and all but 17 were full. A controller that was stopped for 100 ms in every 105 asked for 64 workers, with the default timeout.
With 0.7.0, two starts of three got `FleetFull` after hearing 238 hosts. With the fix all three served, after 14, 15 and 36 s. A controller that was not stopped took at most 2 s on 600 agents, with either.

**Cost.** A large fleet with scattered room, but too little, says so later: at worst once every host has been asked. This was not run on many machines.

**Test.** `test_a_wide_search_goes_on_past_its_time_while_it_finds_room`.
