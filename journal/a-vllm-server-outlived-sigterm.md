# A vLLM server outlived SIGTERM

**Found by.** An independent review of the manual's caveats, run by a model.

**How it showed.** A server that got SIGTERM while its first workers loaded was still there 90 s later. One with a stream open stayed until that client left.

**Cause.** Both are in vLLM's API process. During the start its handler raises `KeyboardInterrupt`. A trace showed it run inside a ZeroMQ poll, and the process go on; why was not found.
Later, its shutdown cancels the task that feeds the streams, and tells none of them.

**Fix.** When that process imports the executor, the first handler is replaced by one that kills the engine and exits. A shutdown now gives each open request `EngineDeadError`. Neither costs anything.

**Tests.** vllm_checks/test_stopping.py. The stream's test at first required an error, and failed once when the engine aborted the request before it was killed. It now takes that too, but no normal end.
