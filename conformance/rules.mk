# An environment of its own keeps torch out of `make test`.
CONFORMANCE_VENV ?= .venv-conformance

.PHONY: conformance

$(CONFORMANCE_VENV)/installed: pyproject.toml setup.py conformance/rules.mk $(NATIVE)
	test -x $(@D)/bin/python || $(PYTHON) -m venv $(@D)
	$(@D)/bin/pip install --quiet --editable '.[demo]' pytest pytest-timeout transformers torch==2.13.0
	touch $@

conformance: $(CONFORMANCE_VENV)/installed
	$(CONFORMANCE_VENV)/bin/python -m pytest -q conformance
	$(CONFORMANCE_VENV)/bin/python -m pytest -q tests/test_docs.py
