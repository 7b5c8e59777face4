# Three small faults on Python 3.13 and 3.14

**Found by** the first run of the whole suite on those versions. Each test below fails there without its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After one start had failed for want of descriptors, every later one raised `AttributeError: 'installed_base'`. | `sysconfig` marks itself ready before it imports its data, and that import had failed. | The path is read when Oarlock is imported. | `test_an_exhausted_limit_is_named_and_loses_nothing[RLIMIT_NOFILE-controller-start-fleet]` |
| On 3.14, a script under `oarlock run` had an `__annotations__` global, which Python no longer makes. | It was always set. | It is set only before 3.14. | `test_a_script_sees_what_it_sees_under_python` |
| Workers always took the slow teardown. That lost nothing. | The callback that tidies a `threading.local` has a new name, and unknown callbacks count as the user's. | The name is known. | `test_the_teardown_is_skipped_only_if_nothing_could_notice` |

One test also called `os.memfd_create`, which conda's builds lack. It now uses the helper that the product uses.
