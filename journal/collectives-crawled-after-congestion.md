# Collectives crawled after a link had been slow

- **Found by** an independent check of a record of requests, run by a model.
- **How it showed.** With 64 workers on 4 hosts, one link was limited to 20 Mbit/s for 4 s, and packets were then damaged for a second. Collectives stood for up to 27 s afterwards, with no error.
- **Cause.** The kernel's pacing. The scenario was run again with `ss -ti` sampled each second. In the two longest waits, of 9 and 16 s, a connection between workers had about 900 KB queued, BBR paced it at 150 or 181 kbit/s,
  and 17 to 29 KB of it were acknowledged in each sample, until the pace jumped back and the collective ended. A push's connection was paced at 14 kbit/s. No wait as long as 27 s came again.
- **No fix.** Bytes were moving, so no member had died or hung, and the results came. docs/promises.md now says so.
  Many of those runs ended with `HostLost`, which is the open bug in many-streams-starved-a-connection.md.
- **Test.** None for the kernel's pace. tests/health/test_slow_links.py has links that crawl.
