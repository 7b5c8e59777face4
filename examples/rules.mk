.PHONY: demo bench-demo

demo: install
	$(BIN)/python -m examples.gpt2

# The peers' environments are those of `make bench`. Options: make bench-demo BENCH='--workers 12'
bench-demo: install .venv-openmpi/peer-installed .venv-gloo/peer-installed
	$(BIN)/python benchmarks/gpt2.py $(BENCH)
