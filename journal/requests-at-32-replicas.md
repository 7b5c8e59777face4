# Requests at 32 replicas

**Problem.** One controller carried 7,200 requests a second with one replica, and 3,750 with 32. The target is 10,000 with 32, and 80% of one's rate.

**Cause.** On a quiet machine with TLS, a write cost its caller about 35 us with one replica, and 60 to 100 with 32. It holds the GIL, encrypts, runs both ends of TCP, and wakes an idle core.

**Decision.** A busy controller copies each small batch to a *parcel*, and one native thread writes those of all sessions. Opening a step and holding a plain call are native.
