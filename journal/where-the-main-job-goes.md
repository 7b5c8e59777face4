# Where the main job's time goes, at full size

**The question for many machines:** with 64 workers, a core each, and 64 shards of 2 GiB, which phase of the main job is furthest from the
hardware's limit, and do the machines compute, send or wait in it? One machine of 32 cores and 125 GB holds neither the shards nor the workers.
The smallest cluster that does has eight hosts of eight cores, a spare host, and a controller.

`benchmarks/main_job/` runs the job, reads every machine's counters, and prints the table.
