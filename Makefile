PYTHON ?= python3
VENV ?= .venv
BIN := $(VENV)/bin
NATIVE := $(wildcard src/oarlock/native/*)

.PHONY: install test lint

install: $(VENV)/installed

$(VENV)/installed: pyproject.toml setup.py $(NATIVE)
	test -x $(BIN)/python || $(PYTHON) -m venv $(VENV)
	$(BIN)/pip install --quiet --editable '.[dev,demo]'
	touch $@

test: install
	$(BIN)/pytest -q -m alone
	$(BIN)/pytest -q -m 'not alone' --numprocesses auto --dist loadgroup

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy

include $(wildcard */rules.mk)
