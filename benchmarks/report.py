"""Turns saved results into the table and the plot. A failed or missing figure counts as the worst one."""

import math
from dataclasses import dataclass
from statistics import median

from contenders import BASELINE, OARLOCK
from rows import CASES, Line

START, END = "<!-- results:start -->", "<!-- results:end -->"
_HEADER = [
    "Row",
    "Work",
    "Oarlock",
    "Best peer",
    "Times better (range)",
    "Target",
    "Result",
    "Gain over baseline",
]


def values(runs, line, metric=None):
    worst = 0.0 if line.more_is_better else math.inf
    found = [run.get(metric or line.metric) for run in runs]
    return [worst if value is None else value for value in found]


def best_peer(runs, line, metric=None):
    """The peer with the best median among those that ran the most rounds, or None if none gave a figure."""
    peers = {
        name: found
        for name, found in runs.items()
        if name not in (OARLOCK, BASELINE) and any((metric or line.metric) in run for run in found)
    }
    sign = 1 if line.more_is_better else -1
    return max(
        peers, key=lambda n: (len(peers[n]), sign * median(values(peers[n], line, metric))), default=None
    )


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
    def verdict(self):
        line = self.line
        if line.limit is not None:
            return "met" if _times_better(median(self.ours), line.limit, line) >= 1 else "missed"
        if line.times is None:
            return ""
        if not self.ratios:
            return "no peer finished"
        return "met" if median(self.ratios) >= line.times else "missed"


def outcomes(results):
    found = []
    for name in CASES.keys() & results.keys():
        runs = results[name]["runs"]
        for position, line in enumerate(CASES[name].lines):
            peer_case, metric = line.against or (name, line.metric)
            peer_runs = results.get(peer_case, {}).get("runs", {})
            # A line with no target adds detail to the case's first line, so it shows the same peer.
            peer = (
                best_peer(peer_runs, line, metric)
                if line.has_target
                else best_peer(runs, CASES[name].lines[0])
            )
            theirs = values(peer_runs.get(peer, []), line, metric)
            outcome = Outcome(
                line, values(runs[OARLOCK], line), peer, theirs, values(runs.get(BASELINE, []), line)
            )
            found.append(((line.row, list(CASES).index(name), position), outcome))
    return [outcome for _, outcome in sorted(found, key=lambda pair: pair[0])]


def _number(value):
    return "∞" if math.isinf(value) else f"{value:,.0f}" if abs(value) >= 100 else f"{value:.3g}"


def _figure(value, line):
    return _number(value) + (line.unit if line.unit in ("/s", "%") else f" {line.unit}")


def _spread(samples):
    return f"({_number(min(samples))} to {_number(max(samples))})"


def _cells(outcome):
    line, ours = outcome.line, median(outcome.ours)
    target = "" if line.times is None else f"{line.times:g}"
    if line.limit is not None:
        target = f"{'at least' if line.more_is_better else 'within'} {_figure(line.limit, line)}"
    return [
        str(line.row),
        line.work,
        _figure(ours, line) + ("" if outcome.peer else f" {_spread(outcome.ours)}"),
        f"{_figure(median(outcome.theirs), line)} ({outcome.peer})" if outcome.peer else "",
        f"{_number(median(outcome.ratios))} {_spread(outcome.ratios)}" if outcome.peer else "",
        target,
        outcome.verdict,
        _number(_times_better(ours, median(outcome.baseline), line)) if outcome.baseline else "",
    ]


def table(results):
    """Markdown: the table, then where it was measured, what failed and what was not measured."""
    rows = [_HEADER, ["---"] * len(_HEADER), *map(_cells, outcomes(results))]
    notes = sorted({f"Measured on {result['setup']}." for result in results.values()})
    for name, result in results.items():
        for contender, runs in result["runs"].items():
            if failures := sum(bool(run.get("error")) for run in runs):
                notes.append(f"`{name}`: {failures} of {len(runs)} runs failed or timed out on {contender}.")
    if missing := [f"`{name}`" for name in CASES if name not in results]:
        notes.append(f"Not measured: {', '.join(missing)}.")
    return "\n".join([*(f"| {' | '.join(row)} |" for row in rows), "", *(f"- {note}" for note in notes)])


def update_page(page, results):
    head, started, rest = page.read_text().partition(START)
    _, ended, tail = rest.partition(END)
    if not (started and ended):
        raise ValueError(f"{page} has no {START} and {END} to put the table between")
    picture = page.with_suffix(".svg")
    image = f"![Oarlock against the best peer]({picture.name})\n\n" if _plot(picture, results) else ""
    page.write_text(f"{head}{START}\n{image}{table(results)}\n{END}{tail}")


def _plot(path, results):
    """Draws every line whose target is a ratio. Returns whether there was one."""
    from matplotlib import rc_context
    from matplotlib.figure import Figure

    shown = [o for o in outcomes(results) if o.line.times and o.ratios]
    if not shown:
        return False
    figure = Figure(figsize=(10, 1.2 + 0.28 * len(shown)), layout="constrained")
    axes = figure.subplots()
    for y, outcome in enumerate(shown):
        # A system that fell behind has a ratio of 0 or infinity, which is drawn at the edge.
        low, middle, high = (min(max(f(outcome.ratios), 1 / 256), 256) for f in (min, median, max))
        colour = "tab:blue" if outcome.verdict == "met" else "tab:orange"
        axes.errorbar(middle, y, xerr=[[middle - low], [high - middle]], fmt="o", color=colour)
        axes.plot(outcome.line.times, y, "k|", markersize=12)
    axes.axvline(1, color="grey", linewidth=0.8)
    axes.set_yticks(range(len(shown)), [f"{o.line.row}. {o.line.work.replace('`', '')}" for o in shown])
    axes.invert_yaxis()
    axes.set_xscale("log", base=2)
    axes.xaxis.set_major_formatter("{x:g}")
    axes.set_xlabel("Times better than the best peer (black: target; orange: missed)")
    with rc_context({"svg.fonttype": "none", "svg.hashsalt": "oarlock"}):
        figure.savefig(path, metadata={"Date": None})
    return True
