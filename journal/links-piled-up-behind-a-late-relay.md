# Links piled up behind a late relay

**Problem.** `test_64_workers_need_no_more_than_1024_descriptors` failed once over TCP, on a busy machine. The sum was
right, but the agent had run out of descriptors, and offered no slots meanwhile.

**Cause.** The agent answered a dial, and then queued the connection for the relay. Without TLS a worker dials its next
link as soon as it has that answer, so nothing bounded the queue. 64 workers make 2,016 links for their first large sum.
We did not see why the relay was late in the failed run, but stopping it 0.1 s into that sum gives the same message.

| Relay stopped for | Most descriptors in the agent, before | After |
|---|---|---|
| 0 s | 35 to 43 | 52 to 67 |
| 0.3 s | 237 | |
| 0.6 s | 954 | |
| 1 s | 1,024, the limit | 74 |
| 2 s | 1,024, also in 0.6.0 | 73 |

A first try stopped the relay before the sum was issued, and showed nothing: the command goes through the relay too.

**Fix.** While the agent holds connections for a relay, it delays its answer to that generation's links. Each of a
worker's streams dials one at a time, and those that wait count towards the bound on handshakes. Nothing changes until
the relay's socket is full, at about 280 connections.

**Not chosen.** If the agent stopped accepting, one frozen relay would hold up other sessions and `status`. A refusal
would end a generation whose relay is only late.
