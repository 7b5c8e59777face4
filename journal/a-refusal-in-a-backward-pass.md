# A refusal in a backward pass

**Found by.** An independent check of the PyTorch backend, run by a model.

**How it showed.** A collective was refused inside a `fully_shard` model's backward pass. The program issued the step again, as the manual said, and trained on to other weights than one process gets.
Under DDP the retry was right, but the refusal came as a plain `RuntimeError`.

**Cause.** FSDP notes that it has queued its final callback, and an exception leaves that note, so no later pass queues it. DDP's native reducer keeps only an error's text.

**Fix.** After a refusal, each model that is part-way through a backward pass raises in any later pass, until the program calls `reset_iter_state()`. That call then also drops the gradients that were yet to be reduced,
which torch's own leaves where `zero_grad` does not look. DDP's error is matched with the stream's unheard refusal, which is raised in its place.

**What failed.** The first fix ended the generation. That was safe, but lost weights that were still right. Resetting the model without asking would silently drop earlier micro-batches' gradients.

The second barred only backward passes. A test showed that FSDP takes the next forward pass for a recomputation, and then runs none of its backward hooks.

**Cost.** Such a program needs one more call.

At first a model that another stream had in a backward pass was barred too, as an independent check of the clients, run by a model, saw from the code. A pass now notes its thread.
The test is `test_a_refusal_bars_no_model_that_another_stream_is_training`.

**Tests.** `test_a_sharded_model_whose_backward_pass_was_refused_trains_only_after_a_reset` and `test_a_refused_step_of_a_parallel_model_says_so_and_can_be_issued_again`.
