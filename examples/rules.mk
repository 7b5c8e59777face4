.PHONY: demo

demo: install
	$(BIN)/python -m examples.gpt2
