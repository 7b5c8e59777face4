# One version of each module, however it is loaded

**Problem.** 0.8.0 [compared the files that ranks import](a-deploy-gave-ranks-different-imports.md), but only those that Python's own finder, or pip's editable one, had found outside `site-packages`.
Its known issues listed the rest: paths, zip files, libraries' finders, edits by hand in `site-packages`, and fallbacks for a missing module.

**Rule.** A deploy never gives two ranks different versions of a module, and absence is a version.

## Where to look

| Option | Verdict |
|---|---|
| A finder ahead of Python's, with a case for each kind of loader | 0.8.0 had it, and a trial added zip files. A load by path asks no finder. It also searched twice for a missing module. |
| An audit hook for `exec` | It sees all code, but cannot be removed, and is called for each command's `marshal.loads`. Not built. |
| Wrapping `exec_module` in Python's loader classes | It misses a library's own loader. Not built. |
| Wrapping `module_from_spec` | Chosen. Every import and every load by path calls it, before a native module is opened. The finder is now the last one, and sees only misses. |

The first version compared in a wrapper that it then put on the loader's `exec_module`. Its test failed: `spec.loader.exec_module(module_from_spec(spec))` reads the method before the wrapper is there.
So it compares at once, and the wrapper only takes back the record of an import that fails. A lazy module is compared when it runs.

`torch.compile` and `cpp_extension` build a native module on each host, at one path, and load it by that path. Their bytes need not be equal, so those are compared only within a host. That is from reading; no such difference was measured.

## Edits in `site-packages`

Recording every installed module in the store would cost each rank thousands of round trips: torch and transformers bring a worker to 3,128 modules. So the later rank cannot know who has the earlier file, and refuses any that has changed since the start.
The time of modification misses `cp -p`, and the time of change is also set when uv or conda links the file into another environment. A file with only a new time of change therefore passes if it has the digest in its package's `RECORD`, and was not renamed into place.
The standard library is left out, since Oarlock itself imports from it while it reports a failure.

## Fallbacks

Each rank notes a miss in the store. A rank that finds the module at its first look is refused while another's latest look is a miss, if the file is new or they share a host.
A trial refused at once. That would make a race of an ordinary pattern: rank 0 checks for a module, builds it, and all import it after a barrier. So the finder waits up to 3 s for the others to follow.
The other order is refused too: a miss of a module that came during the generation, before any rank had missed it. No rank made that one, so it is a deploy that has yet to reach this host.

**Cost,** on three cores of a busy machine. The check of an installed module takes 57 to 73 µs. A first miss takes 517 to 764 µs, against 316 to 435, and importing torch and transformers has 71 of them.
That import took 4.1 to 5.2 s of CPU, against 4.0 to 5.3, in three alternating runs.

## What no runtime can see

Each of these has a right twin, which makes the same calls and reads the same bytes. Any rule treats both alike, so it either permits the wrong program or refuses the right one, which is ordinary.

| The wrong program | Its right twin |
|---|---|
| Rank 0 reads `scale.txt`, a deploy replaces it, and rank 1 reads it. They use both as one model's. | The file is a control file, a log or a spool that each rank polls. `oarlock run` scripts also read each other's checkpoints so. What differs is only what the program takes the number to mean. |
| Rank 0 misses a module and keeps a fallback. Later it imports the module, as the others do, but goes on with the fallback. | Rank 0 checks for a package, keeps the answer in order to install it, and then all import it. |
| A rank keeps a fallback, while another, which had missed the module too, looks again and finds it. | Each host builds the module when its import fails, and one takes a minute longer. When the quick one imports it, the slow one has only missed it. |
| One host has lacked a module from the start, and its ranks' fallback gives other results. | The fallback gives the same results, as an optional accelerator's does. Or that host is a fresh one, and is about to build what the others have cached. |
| A deploy replaces a native module that ranks on two hosts load by its path. | Each host has compiled its own. |

Pinning each file at its first read would not help: the poller would then never see its news. Nor can a runtime see most reads, which native code makes.
A loader that names no file for its module, and `runpy.run_path`, read data in this sense.

torchrun and MPI start processes and compare none of their files. In all these cases they run the program, as they do in every case that is refused above. That is from their design, and was not tried.

**Tests.** tests/host/test_deploys.py. Its two expected failures are the first two wrong programs, and `test_one_rank_may_make_a_module_that_it_finds_missing_for_all` is the second's twin.
