# `oarlock status NAME` showed another session

**Found by** an independent check of fleets, run by a model.

**How it showed.** A session named `1` had died. Its status showed healthy workers, of a session whose id began `000001`.

**Cause.** Parts of running sessions' ids were tried before the names of ended ones.

**Fix.** All names come before any id.

**Test.** tests/fleet/test_status_names.py.
