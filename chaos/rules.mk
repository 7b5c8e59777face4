# Options: make chaos CHAOS='--runs 1000 --jobs 24'
.PHONY: chaos

chaos: install
	$(BIN)/python -m chaos $(CHAOS)
