# A frozen TLS tunnel stopped every later session

**Found by.** An independent check of fleets, run by a model.

**How it showed.** With the controller's tunnel stopped, the generation ended in time, but no other could start. The errors said
that none of the healthy hosts answered.

**Cause.** Another tunnel was started only when the old one's control socket had closed.

**Fix.** A tunnel that has left connections waiting on that socket for 2.5 s, and taken none, gets no more. It is not killed,
since it may only be paused, and it exits once its own connections have ended.

**Test.** `tests/fleet/test_frozen_tunnel.py`.
