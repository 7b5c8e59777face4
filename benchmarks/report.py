"""Turns saved results into tables. A failed or missing figure counts as the worst one."""

import math
from dataclasses import dataclass
from statistics import median

from cases import CASES, Line
from systems import BASELINE, BASELINE_PLAIN, OARLOCK, OURS, PLAIN

START, END = "<!-- results:start -->", "<!-- results:end -->"
_HEADLINE = ["", "p99, ms", "p50, ms", "Steps a second, back to back", "Cores used"]
_HEADER = ["Work", "Oarlock", "Best peer", "Times better", "Target"]


def values(runs, line):
    worst = 0.0 if line.more_is_better else math.inf
    return [worst if run.get(line.metric) is None else run[line.metric] for run in runs]


def best_peer(runs, line):
    """The peer with the best median among those that ran the most rounds, or None if none gave a figure."""
    peers = {
        name: found
        for name, found in runs.items()
        if name not in OURS.values() and any(line.metric in run for run in found)
    }
    sign = 1 if line.more_is_better else -1
    return max(peers, key=lambda n: (len(peers[n]), sign * median(values(peers[n], line))), default=None)


def _times_better(ours, theirs, line):
    over, under = (ours, theirs) if line.more_is_better else (theirs, ours)
    if ours == (0 if line.more_is_better else math.inf):
        return 0.0
    return over / under if under else math.inf


@dataclass(frozen=True)
class Outcome:
    line: Line
    ours: list[float]
    peer: str | None
    theirs: list[float]
    baseline: list[float]

    @property
    def ratios(self):
        """One for each round, in which both ran one after the other."""
        return [_times_better(a, b, self.line) for a, b in zip(self.ours, self.theirs, strict=False)]

    @property
    def verdicts(self):
        line, words = self.line, {True: "met", False: "**missed**"}
        if line.limit is not None:
            met = _times_better(median(self.ours), line.limit, line) >= 1
            yield f"{_figure(line.limit, line)}: {words[met]}"
        if line.times is not None:
            verdict = words[median(self.ratios) >= line.times] if self.ratios else "no peer finished"
            yield f"{line.times:g} times: {verdict}"


def outcomes(results):
    for name in (name for name in CASES if name in results and OARLOCK in results[name]["runs"]):
        runs, lines = results[name]["runs"], CASES[name].lines
        for line in lines:
            peer = best_peer(runs, lines[0] if line.detail else line)
            theirs, baseline = values(runs.get(peer, []), line), values(runs.get(BASELINE, []), line)
            yield Outcome(line, values(runs[OARLOCK], line), peer, theirs, baseline)


def _number(value):
    return "∞" if math.isinf(value) else f"{value:,.0f}" if abs(value) >= 100 else f"{value:.3g}"


def _figure(value, line):
    return _number(value) + (line.unit if line.unit in ("/s", "%") else f" {line.unit}")


def _spread(samples):
    return f"({_number(min(samples))}-{_number(max(samples))})"


def _cells(outcome):
    line, peer = outcome.line, "" if outcome.line.detail else f", {outcome.peer}"
    return [
        line.work,
        f"{_figure(median(outcome.ours), line)} {_spread(outcome.ours)}",
        _figure(median(outcome.theirs), line) + peer if outcome.peer else "",
        f"{_number(median(outcome.ratios))} {_spread(outcome.ratios)}" if outcome.peer else "",
        "; ".join(outcome.verdicts),
        _figure(median(outcome.baseline), line) if outcome.baseline else "",
    ]


def _markdown(rows):
    return [f"| {' | '.join(row)} |" for row in [rows[0], ["---"] * len(rows[0]), *rows[1:]]]


def _median_and_spread(samples):
    return _number(median(samples)) + f" {_spread(samples)}" * (len(samples) > 1)


def _ratio(over, under, line):
    pairs = list(zip(values(over, line), values(under, line), strict=True))
    if not all(0 < value < math.inf for pair in pairs for value in pair):
        return "none"
    return _median_and_spread([a / b for a, b in pairs])


def side_by_side(name, runs, header=None):
    """Every system's figures in one case, and then one's divided by another's, round by round."""
    lines = CASES[name].lines
    rows = [header or [f"`{name}`", *(line.metric for line in lines)]]
    for system, found in runs.items():
        label = system + ", TLS" * (system in (OARLOCK, BASELINE))
        if failed := sum(run.get("failed_steps", 0) for run in found):
            label += f" ({failed} of {sum(run.get('steps', 0) for run in found)} steps failed)"
        rows.append([label, *(_median_and_spread(values(found, line)) for line in lines)])
    pairs = [(ours, peer) for peer in runs if peer not in OURS.values() for ours in (OARLOCK, PLAIN)]
    pairs += [(OARLOCK, PLAIN), (OARLOCK, BASELINE), (PLAIN, BASELINE_PLAIN)]
    short = {OARLOCK: "TLS", PLAIN: "plain"}
    for over, under in pairs:
        if over in runs and under in runs:
            label = f"{short[over]} / {short.get(under, under)}"
            rows.append([label, *(_ratio(runs[over], runs[under], line) for line in lines)])
    return _markdown(rows)


def headline_table(results):
    """For the README: the main job as users run it."""
    return "\n".join(side_by_side("rack", results["rack"]["runs"], _HEADLINE))


def table(results, only_targets=False):
    """Markdown: the table, then where it was measured, what failed, what was not measured, and each rack."""
    header = _HEADER + ["Baseline"] * any(BASELINE in result["runs"] for result in results.values())
    shown = list(outcomes(results))
    if only_targets:
        lines = [*CASES["serve"].lines, *(each.line for each in shown if any(each.verdicts))]
        wanted = set(map(id, lines))
        details = {id(line) for line in lines if line.detail}  # Each needs the line that it adds to.
        wanted |= {id(case.lines[0]) for case in CASES.values() if details & set(map(id, case.lines))}
        shown = [each for each in shown if id(each.line) in wanted]
    rows = [header, *(_cells(each)[: len(header)] for each in shown)]
    notes = sorted({f"Measured on {result['setup']}." for result in results.values()})
    for name, result in results.items():
        for contender, runs in result["runs"].items():
            if failures := sum(bool(run.get("error")) for run in runs):
                notes.append(f"`{name}`: {failures} of {len(runs)} runs failed or timed out on {contender}.")
    if not only_targets and (missing := [f"`{name}`" for name in CASES if name not in results]):
        notes.append(f"Not measured: {', '.join(missing)}.")
    text = [*_markdown(rows), "", *(f"- {note}" for note in notes)]
    for name, case in CASES.items():
        if case.rack and name in results and not only_targets:
            text += ["", *side_by_side(name, results[name]["runs"])]
    return "\n".join(text)


def update_page(page, text):
    head, started, rest = page.read_text().partition(START)
    _, ended, tail = rest.partition(END)
    if not (started and ended):
        raise ValueError(f"{page} has no {START} and {END} to put the table between")
    page.write_text(f"{head}{START}\n{text}\n{END}{tail}")
