# Options: make vllm VLLM='-k standby', make bench-vllm BENCH='--workers 4 --compiled'
VLLM_VENV ?= .venv-vllm
MODEL ?= openai-community/gpt2

.PHONY: vllm bench-vllm

$(VLLM_VENV)/vllm-installed: vllm_checks/install.py
	test -x $(@D)/bin/python || $(PYTHON) -m venv $(@D)
	$(@D)/bin/python vllm_checks/install.py
	touch $@

$(VLLM_VENV)/installed: $(VLLM_VENV)/vllm-installed pyproject.toml setup.py $(NATIVE)
	$(@D)/bin/pip install --quiet --editable . pytest pytest-timeout
	touch $@

vllm: $(VLLM_VENV)/installed
	$(VLLM_VENV)/bin/python -m vllm_checks.isolated -m pytest -q vllm_checks $(VLLM)

bench-vllm: $(VLLM_VENV)/installed
	BENCH_MODEL=$(MODEL) $(VLLM_VENV)/bin/python -m vllm_checks.isolated -m vllm_checks.speed --model $(MODEL) $(BENCH)
