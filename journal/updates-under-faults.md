# Updates under faults

The seeded runs covered `replace`, but never `update`, `use` or replicas. The new runs have seeds of their own, from 1000000, so that every earlier seed keeps its plan.

An update takes tens of milliseconds, so a fault at a random time would seldom land in one. The update's function therefore loads one layer, tells the conductor, which strikes,
and loads the other. Each run ends by killing every session, since only a successor shows what the supervisor remembers.

100 seeds made 1,801 updates, of which 91 failed, beside 66,604 requests. None saw mixed, old or failed weights. Two early failures were the checks' own:

- The first check let a request fail only with its session. But a fault had made the latest update raise as it was run again on the only session, and `use` raises that, as it does an error of `set_up`.
- A test expected its kill and its error to fail an update. Once in 20 runs, no update failed. Recording where each fault struck showed the same once in 18 more, with both in such a repeat.
  The test now strikes only an update that is awaited, and every run checks that such an update raises.

An independent check, run by a model, found the first change too wide. Any earlier error in an update excused any waiting request's `CommandError`, for the rest of the run.
A planted bug that gives an awaited update's error to a request passed. Now the error must have struck a set-up, no newer session may have answered since, and no session may have
answered both before and after the request. A killed host must fail its update too. 48 seeds, chosen for such faults, pass. The second change is stricter than what it replaced.
