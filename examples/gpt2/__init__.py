"""GPT-2, split tensor-parallel over Oarlock workers. Run it with `python -m examples.gpt2`."""
