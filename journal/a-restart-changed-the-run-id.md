# A restart changed `TORCHELASTIC_RUN_ID`

**Found by.** An independent check of the PyTorch backend and `oarlock run`, run by a model.

**How it showed.** A script that names its checkpoints' folder after it began again at step 0, and the job ended with status 0.

**Cause.** It was the generation's name, and each attempt is a new session.

**Fix.** `oarlock run` draws one for the job. By torchrun's source, two more variables were missing, and are now set: `TORCHELASTIC_USE_AGENT_STORE`
and `TORCH_NCCL_ASYNC_ERROR_HANDLING`. `TORCHELASTIC_ERROR_FILE` stays unset, since nobody would read that file. Each attempt still gets a free `MASTER_PORT`.

**Test.** `test_a_job_keeps_its_id_across_restarts_and_no_other_job_has_it` in tests/host/test_run_scripts.py.
