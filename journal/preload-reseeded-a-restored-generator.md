# A preload's generators lost the states that they were given

- **Found by** an independent check of the operator's tools, run by a model.
- **How it showed.** After `PCG64(42).jumped()`, `set_state` or unpickling at import, ranks that should have drawn alike diverged. After `RandomState().seed()`, all drew alike.
- **Cause.** A generator counted as unseeded by how it was constructed. All of these construct with no seed, and then set the state.
- **Fix.** `random.Random`'s `setstate` is watched. NumPy's classes cannot be patched, so the state itself is traced to a seed from the system: by PCG's increment or
  Philox's key, and otherwise by searching that seed's first 67 million words.
- **PyTorch.** A `torch.Generator` keeps only its seed, so afterwards `seed()` looks like `manual_seed` with a large number, and the collector does not list it. We first took its class
  for one that cannot be patched. Its `__dict__` can be, so its seeding methods are watched during the imports. Generators with one state get one new seed, so twins stay twins.
- **Test.** `test_a_generator_keeps_a_state_that_it_was_given_and_no_other` in tests/host/test_preload.py, and
  `test_a_torch_generator_that_a_preload_seeded_from_the_system_differs_among_workers` in conformance/test_preload.py.
