"""The Python examples in README.md and docs/ run, and the links and file names in the pages lead somewhere.

A page's `python` blocks run in order as one script, which must succeed and write nothing to standard error.
It starts in an empty folder. If it mentions hosts, `hosts.txt` and `OARLOCK_HOSTS` name a local fleet of 4
hosts with 8 slots each. `127.0.0.1:7421` stands for the address of a running `oarlock store`.

A word after `python` changes that:

- `python torch` runs only where PyTorch is installed, as it is for `make conformance`.
- `python fragment` is checked only for syntax. It is for code that cannot run without the reader's own.
"""

import re
import sys
from contextlib import ExitStack
from importlib.util import find_spec
from pathlib import Path

import pytest
from markdown_it import MarkdownIt

import oarlock
from tests.support import sessions as rig

ROOT = Path(__file__).parents[1]
STORE_ADDRESS = "127.0.0.1:7421"
RUNS = {"python": True, "python torch": bool(find_spec("torch")), "python fragment": False}


def examples(page):
    blocks = MarkdownIt().parse(page.read_text(encoding="utf-8"))
    return [block for block in blocks if block.type == "fence" and block.info.lower().startswith("py")]


def script_of(page):
    """Each line keeps its number in the page, so that a traceback points there."""
    script = ""
    for block in examples(page):
        assert block.info in RUNS, f"{page.name}: ```{block.info} is not one of {list(RUNS)}"
        compile("\n" * (block.map[0] + 1) + block.content, page, "exec")
        if RUNS[block.info]:
            script += "\n" * (block.map[0] + 1 - script.count("\n")) + block.content
    return script


PAGES = [page for page in [ROOT / "README.md", *sorted(ROOT.glob("docs/*.md"))] if examples(page)]


def run_page(page, folder):
    script, settings = script_of(page), {"GLOO_SOCKET_IFNAME": "lo"}
    with ExitStack() as stack:
        if "hosts" in script:
            fleet = stack.enter_context(oarlock.local_fleet(4, 8))
            (folder / "hosts.txt").write_text("\n".join(fleet.hosts))
            settings["OARLOCK_HOSTS"] = ",".join(fleet.hosts)
        if STORE_ADDRESS in script:
            store = stack.enter_context(rig.command_line("store", "--listen", "127.0.0.1:0"))
            script = script.replace(STORE_ADDRESS, rig.address_in(store.line()))
        (path := folder / f"{page.name}.py").write_text(script, encoding="utf-8")
        with rig.Program(sys.executable, path, cwd=folder, env=rig.environment(**settings)) as program:
            return program.output()


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_the_examples_of_a_page_run(page, tmp_path):
    run_page(page, tmp_path)


def test_a_broken_example_fails_at_its_line_in_the_page(tmp_path):
    page = tmp_path / "page.md"
    page.write_text("```python\nx = 0\n```\n\n```python fragment\nabsent\n```\n\n```python\n1 / x\n```\n")
    with pytest.raises(AssertionError, match=r"(?s)line 10.*ZeroDivisionError"):
        run_page(page, tmp_path)


def headings(page):
    titles = re.findall(r"(?m)^#+ (.*)", page.read_text(encoding="utf-8"))
    return {re.sub(r"[^\w -]", "", title).lower().replace(" ", "-") for title in titles}


def test_every_link_leads_to_a_file_and_a_heading():
    broken = []
    for page in (
        page for folder in (".", "docs", "journal", "benchmarks") for page in (ROOT / folder).glob("*.md")
    ):
        for block in MarkdownIt().parse(page.read_text(encoding="utf-8")):
            for link in (each.attrs["href"] for each in block.children or () if each.type == "link_open"):
                path, _, heading = link.partition("#")
                target = page.parent / (path or page.name)
                if "://" not in link and not (
                    target.exists() and (not heading or heading in headings(target))
                ):
                    broken.append(f"{page.name}: {link}")
    assert not broken


def test_every_file_that_the_architecture_page_names_exists():
    named = re.findall(r"`([\w/]+\.(?:py|c|h))`", (ROOT / "docs/architecture.md").read_text(encoding="utf-8"))
    files = [path.as_posix() for path in (ROOT / "src/oarlock").rglob("*")]
    assert named
    assert not [name for name in named if not any(file.endswith(f"/{name}") for file in files)]


def test_the_known_issues_name_every_expected_failure_and_no_other_test():
    sources = [
        path.read_text("utf-8")
        for folder in ("tests", "conformance", "vllm_checks")
        for path in (ROOT / folder).rglob("test_*.py")
    ]
    marked = {
        name
        for source in sources
        for name in re.findall(r"(?ms)pytest\.mark\.xfail\(.*?^def (test_\w+)", source)
    }
    listed = "".join((ROOT / page).read_text("utf-8") for page in ("README.md", "docs/known-issues.md"))
    assert set(re.findall(r"`(test_\w+)`", listed)) == marked
