# A moved value could not be found

**Found by.** Two independent checks, of saved values and of restores, run by a model. The manual stated the limit of 80 hosts.

**How it showed.** After `drain --to`, a value that was renewed every second expired, and each `renew` returned False. In a list of 80 hosts, some sessions could not restore it.

**Cause.** A drained host forgot where it had sent a value. A search then guessed at 80 hosts, spares included, from the list of the program's latest search. A supervisor's renewals of another value replaced that list.

**Fix.** A host remembers where its last 250,000 values went. Holders that a handle does not name keep a signpost at its first 8 spares, and put it back after a restart. A handle remembers where it last found each part.
Failing those, a search sweeps the hosts files of the program's sessions, as they are now. Searches share a sweep, which asks each host only whether it has any such values.

**Not kept, and wrong guesses.** Only lifting the limit would have 1,000 lost values ask 900 hosts each, far past 10 s. A note on the drained host alone goes at the manual's next step, which replaces that agent. Neither was built.

**Cost.** A restore or renewal of a value that has expired or is lost dials every listed host, 256 at a time, and takes 5 s if one is silent. A sweep ends once 256 hosts have been silent; the next asks those last.
The messages are now of version 2, and `Signpost` goes only to agents that have answered with that.

**Test.** `test_a_drained_host_says_where_a_value_went_and_so_does_its_successor` and `test_a_search_covers_all_of_the_hosts_file_as_it_is_now` in tests/saved/test_finding.py.
