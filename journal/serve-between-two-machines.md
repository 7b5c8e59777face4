# `serve` between two machines

**The question:** on real links with a round trip of 2 ms, does `serve` on several streams, with TLS, come within 1.25 times the p99 of the same exchanges on bare sockets?
Namespaces on one machine have no such links. It takes two hosts of 8 cores, and a controller.
