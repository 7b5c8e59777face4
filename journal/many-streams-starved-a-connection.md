# Twelve streams on a narrow link starved one connection

- **Found by** an independent check of a record of requests, run by a model.
- **How it showed.** Twelve streams each ran an `alltoall` of 2 MiB between two hosts, at 20 Mbit/s. The session ended with `LinkFailed`. On one stream the same calls passed.
- **Cause.** Each stream has its own connection for each pair of workers, so 192 shared a queue of about 200 packets. In a trace, a fifth of the packets were dropped, and within 6 s 60 connections had
  timed out three times in a row. Those really carry nothing for 7 s.
- **Attempts that failed,** each in three runs of three: capping the retransmission timeout at 1 s, Reno in place of BBR, and both. The error came 2 to 5 s later.
- **Rejected.** Excusing a connection while others between the same hosts move. A connection that a firewall drops looks the same, and must be reported within 10 s.
- **Open.** Streams would have to share one connection between two hosts.
- **Test.** `test_many_streams_share_a_narrow_link` in tests/health/test_open_detection.py, an expected failure.

A later check of a record of requests, run by a model, met it with 64 workers on two streams (seed 91310), and the `HostLost` named a host whose link was not the slow one.
It also saw collectives stand for 20 to 27 s with no error after damaged packets on a slow link (seed 91303). BBR was pacing at 56 to 270 kbit/s in a repeat, and three rounds with Reno did not stall.
That cause is not proven, and the machine was overloaded.
