PYTHON ?= python3
VENV ?= .venv
BIN := $(VENV)/bin
NATIVE := $(wildcard src/oarlock/native/*)

.PHONY: install test lint sanitize upgrade

install: $(VENV)/installed

$(VENV)/installed: pyproject.toml setup.py $(NATIVE)
	test -x $(BIN)/python || $(PYTHON) -m venv $(VENV)
	@echo 'Installing into $(VENV), which takes about a minute.'
	$(BIN)/pip install --quiet --editable '.[dev,demo,etcd]'
	touch $@

# The tests start thousands of interpreters, which would each compile the package where bytecode is not written.
test: install
	$(BIN)/python -m compileall -q src
	$(BIN)/pytest -q -m alone
	$(BIN)/pytest -q -m 'not alone' --numprocesses auto --dist loadgroup
	@command -v etcd >/dev/null || echo 'Skipped tests/record/test_etcd.py, which needs the program etcd on the PATH.'

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/clang-format --dry-run -Werror $(wildcard src/oarlock/native/*.[ch] benchmarks/*/*.[ch])

# Rolling upgrades from real agents of earlier releases, which are built from this repository's history.
COMMIT_0.7.0 := 8476d75
COMMIT_0.8.0 := a39b8d9

upgrade: install build/0.7.0/installed build/0.8.0/installed
	OARLOCK_OLD_RELEASES=$(CURDIR)/build $(BIN)/pytest -q -n 3 tests/saved/test_upgrade.py

build/%/installed:
	$(PYTHON) -m venv --without-pip $(@D)
	git archive --output $(@D)/source.tar $(COMMIT_$*)
	$(BIN)/pip --python $(@D) install --quiet $(@D)/source.tar
	touch $@

# A copy of the package with instrumented C. Python's own allocator would hide overruns of small objects.
# The sanitizer holds on to $(1) MB of what is freed, which tests that bound memory cannot allow.
sanitized = LD_PRELOAD="$$($(CC) -print-file-name=libasan.so) $$($(CC) -print-file-name=libstdc++.so)" \
	ASAN_OPTIONS=detect_leaks=0:allocator_may_return_null=1:quarantine_size_mb=$(1) \
	PYTHONMALLOC=malloc PYTHONPATH=$(CURDIR)/build/sanitize/lib $(BIN)/pytest -q

sanitize: install
	rm -rf build/sanitize
	CFLAGS='-g -fsanitize=address,undefined -fno-sanitize-recover=all -fno-wrapv' LDFLAGS=-fsanitize=address,undefined \
		$(BIN)/python setup.py --quiet build --build-base build/sanitize --build-lib build/sanitize/lib
	$(BIN)/python -m compileall -q build/sanitize/lib
	$(call sanitized,256) -n auto -k 'not 512_mb and not 200_000 and not abandoned_gets_are_freed' \
		tests/collectives tests/commands tests/io/test_frames.py tests/io/test_link_ends.py \
		tests/io/test_tls.py tests/io/test_tls_streams.py tests/io/test_tls_takeover.py tests/io/test_damaged_handshakes.py \
		tests/transfer/test_chunks.py tests/codec/test_repeats.py tests/codec/test_array_codec.py
	$(call sanitized,0) -k abandoned_gets_are_freed tests/commands

include $(wildcard */rules.mk)
