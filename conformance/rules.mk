# An environment of its own keeps torch out of `make test`.
CONFORMANCE_VENV ?= .venv-conformance

.PHONY: conformance bench-pytorch

$(CONFORMANCE_VENV)/installed: pyproject.toml setup.py conformance/rules.mk $(NATIVE)
	test -x $(@D)/bin/python || $(PYTHON) -m venv $(@D)
	$(@D)/bin/pip install --quiet --editable '.[demo]' pytest pytest-timeout pytest-xdist markdown-it-py openai accelerate attrs pandas pydantic scikit-learn transformers torch==2.13.0
	touch $@

conformance: $(CONFORMANCE_VENV)/installed
	$(CONFORMANCE_VENV)/bin/python -m compileall -q src
	$(CONFORMANCE_VENV)/bin/python -m pytest -q -n 4 --dist loadfile conformance
	$(CONFORMANCE_VENV)/bin/python -m pytest -q tests/test_docs.py

# Options: make bench-pytorch BENCH='--hosts 2 --models pythia'
bench-pytorch: $(CONFORMANCE_VENV)/installed .venv-intel/peer-installed
	$(CONFORMANCE_VENV)/bin/python -m oarlock run --workers 8 benchmarks/pytorch/small_sums.py
	GLOO_SOCKET_IFNAME=lo $(CONFORMANCE_VENV)/bin/python -m oarlock run --workers 8 --gloo benchmarks/pytorch/operations.py
	$(CONFORMANCE_VENV)/bin/python benchmarks/pytorch/compare.py $(BENCH)
