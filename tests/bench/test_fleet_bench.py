"""`oarlock bench fleet` measures what it says, and fails a run that went wrong."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import oarlock
from oarlock.bench import fleet_driver, fleet_saves, fleet_slow_steps
from oarlock.bench.fleet import services_of, session_sizes, shares_of
from oarlock.bench.fleet_records import Failure, Generation, Load, Record
from oarlock.bench.fleet_summary import Fault, Look, Results, summarize
from tests.support import sessions as rig
from tests.support.fleet import cli

LIGHT = ["--rate", "200", "--shard-mib", "1", "--seed", "1"]


def test_sizes_are_mixed_and_fill_the_share():
    sizes = session_sizes(120, 6120, seed=1)
    assert (len(sizes), sum(sizes), set(sizes)) == (120, 6120, set(range(8, 65, 8)))
    assert sizes == session_sizes(120, 6120, seed=1)
    with pytest.raises(ValueError, match="cannot fill"):
        session_sizes(2, 129, seed=1)


def test_most_sessions_are_small_where_a_few_are_wide():
    sizes = sorted(session_sizes(1000, 18_000, seed=1, widest=256))
    assert (sum(sizes), sizes[0], sizes[750], sizes[-1]) == (18_000, 8, 8, 256)


def test_a_session_on_a_frozen_host_errs_and_serves_again():
    # Seed 1 freezes the first host, which is where the only session goes if it is waited for.
    options = ["--hosts", "2", "--sessions", "1", "--fill", "0.5", "--lose", "1", "--duration", "14"]
    source = """
        from oarlock._controller.placement import host_selection
        from oarlock.cli.main import main
        host_selection._QUIET_S = 10
        main()
    """
    with rig.python(source, "bench", "fleet", *options, *LIGHT, "--json") as program:
        figures = json.loads(program.finish()[1])
    assert (figures["passed"], figures["sessions_on_lost_hosts"], figures["wrong_answers"]) == (True, 1, 0)
    assert figures["fault_to_error_s_worst"] < min(10, figures["fault_to_serving_s_worst"])
    assert figures["status_hosts_up"][1] == 1


def test_machines_run_their_shares_and_the_summary_misses_none(tmp_path):
    with oarlock.local_fleet(2, 8) as fleet:
        options = ["--hosts", ",".join(fleet.hosts), "--sessions", "2", "--fill", "1", "--machines", "3"]
        options += ["--start-at", str(time.time()), "--duration", "8", *LIGHT]
        with ThreadPoolExecutor(3) as pool:
            runs = list(
                pool.map(lambda index: cli("bench", "fleet", *options, "--index", str(index)), range(3))
            )
    files = [tmp_path / str(index) for index in range(3)]
    for path, run in zip(files, runs, strict=True):
        path.write_text(run.stdout)
    assert json.loads(cli("bench", "fleet", "--summarize", *files, "--json").stdout)["passed"]
    partial = cli("bench", "fleet", "--summarize", *files[1:], "--json")
    assert (partial.returncode, json.loads(partial.stdout)["sessions_missing"]) == (1, [0])


def test_a_skipped_command_is_a_wrong_answer(monkeypatch):
    send = oarlock.Session.send
    monkeypatch.setattr(oarlock.Session, "send", lambda *args: args[3] == 0 or send(*args))
    monkeypatch.setattr(fleet_driver._Serving, "serve", serve_ten_steps)
    with oarlock.local_fleet(1, 2) as fleet:
        [record] = fleet_driver.drive(Load(1, time.time(), 60, 1000, 100, 1024, 1 << 20), fleet.hosts, [0], 2)
    assert (record.wrong_answers, record.failures) == (record.steps - 1, [])
    assert record.wrong_answers


def test_the_load_follows_a_session_that_moves(monkeypatch):
    def drain_and_serve(serving, seat, end, is_serving, serve=fleet_driver._Serving.serve):
        monkeypatch.setattr(fleet_driver._Serving, "serve", serve_ten_steps)
        cli("drain", serving._generation.hosts[0])
        return serve(serving, seat, end, is_serving)

    monkeypatch.setattr(fleet_driver._Serving, "serve", drain_and_serve)
    with oarlock.local_fleet(2, 1) as fleet:
        [record] = fleet_driver.drive(Load(1, time.time(), 60, 100, 100, 1024, 1 << 20), fleet.hosts, [0], 1)
    assert [bool(each.left_at) for each in record.generations] == [True, False]
    assert record.generations[0].left_because.startswith("drain")
    assert (record.wrong_answers, record.failed_steps, record.failures) == (0, 0, [])


def test_services_have_replicas_of_one_size_and_machines_share_them_evenly():
    services = services_of([8, 16, 8, 16, 8, 8, 24], 2, 2)
    assert services == [[0, 2], [1, 3], [4], [5], [6]]
    assert shares_of(services, 2) == [[[0, 2], [4], [6]], [[1, 3], [5]]]
    with pytest.raises(ValueError, match="too few sessions"):
        services_of([8, 16], 1, 2)


def test_each_replica_of_a_service_gets_its_load_and_its_values_back(monkeypatch):
    monkeypatch.setattr(fleet_driver._Serving, "serve", serve_ten_steps)
    with oarlock.local_fleet(3, 1) as fleet:
        load = Load(1, time.time(), 60, 100, 100, 1024, 1 << 20, save_bytes=1024)
        records = fleet_driver.drive(load, fleet.hosts, [0, 1, 2], 1)
    assert sorted(each.hosts[0] for record in records for each in record.generations) == sorted(fleet.hosts)
    assert all(record.steps > 1 and len(record.saves.restored_s) == 1 for record in records)
    assert summarize([Results(load, 3, 3, [1, 1, 1], records)], None)["passed"]


def test_a_value_that_does_not_come_back_fails_the_run():
    load, record = Load(1, 0, 60, 0, 1, 8, 8, save_bytes=1024), Record(0, 1, [Generation(["a"], 1, 2, 3)])
    values = fleet_saves.Values(load, record)
    with oarlock.Session(1) as session:
        values.save_if_due(session)
        values.check(session)
        assert [each.result() for each in values.release()] == [True]
        values.check(session)
    figures = summarize([Results(load, 1, 1, [1], [record])], None)
    assert (figures["restores"], figures["saved_values_lost"], figures["passed"]) == (1, 1, False)


def test_a_slow_step_is_put_down_to_the_stage_and_host_that_took_longest():
    stamp, step = fleet_slow_steps.Stamp, fleet_slow_steps.SlowStep(10, 3, "")
    stamps = [stamp(10.2, 12.8, 0), stamp(12.6, 12.7, 2.3)]
    fleet_slow_steps.explain(fleet_slow_steps._Slow(1, 10, 10.1, 13, step), stamps, ["a", "b"])
    assert step.stage == "reaching a worker"
    assert step.detail.endswith("b entered 2.40 s after the first; a worker on b waited 2.30 s for a core")


def serve_ten_steps(serving, seat, end, is_serving, serve=fleet_driver._Serving.serve):
    class End:
        """A time that comes after those, however long the first one took."""

        def __gt__(self, now):
            return serving._steps <= 10

        def __le__(self, now):
            return not self > now

    return serve(serving, seat, End(), is_serving)


@pytest.mark.parametrize(("host", "passed"), [("lost", True), ("sound", False)])
def test_only_sessions_on_lost_hosts_may_err(host, passed):
    generations = [Generation([host], 101, 102, 109), Generation(["spare"], 116, 117, 130)]
    record = Record(0, 8, generations, [Failure(115, "HostLost", "why", host, 0)])
    results = Results(Load(1, 100, 30, 0, 1, 8, 8), 3, 24, [8], [record])
    figures = summarize([results], Fault(110, ["lost"]))
    assert figures["passed"] == passed
    if passed:
        assert (figures["fault_to_error_s_worst"], figures["fault_to_serving_s_worst"]) == (5, 7)
        assert (figures["answer_to_error_s_worst"], figures["answer_to_answer_s_worst"]) == (6, 8)


@pytest.mark.parametrize(
    ("at", "hosts_up", "passed"), [(105, 3, True), (105, 2, False), (120, 2, True), (120, 1, False)]
)
def test_status_must_reach_every_host_that_was_not_lost(at, hosts_up, passed):
    record = Record(0, 8, [Generation(["sound"], 101, 102, 130)])
    results = Results(Load(1, 100, 30, 0, 1, 8, 8), 3, 24, [8], [record], looks=[Look(at, 1, hosts_up, 1)])
    assert summarize([results], Fault(110, ["lost"]))["passed"] == passed


@pytest.mark.parametrize("failures", [[], [Failure(115, "HostLost", "why", "lost", 1)]])
def test_a_session_is_not_struck_by_the_loss_of_a_replacement_that_it_never_used(failures):
    record = Record(0, 8, [Generation(["sound"], 101, 102, 130), Generation(["lost"], 105)], failures)
    figures = summarize([Results(Load(1, 100, 30, 0, 1, 8, 8), 3, 24, [8], [record])], Fault(110, ["lost"]))
    assert (figures["passed"], figures["sessions_on_lost_hosts"]) == (True, 0)
