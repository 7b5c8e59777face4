"""Right programs that issue the same commands as wrong ones. No rule may refuse them."""

from concurrent.futures import ThreadPoolExecutor

import oarlock
from tests.collectives.test_pipelines_and_swaps import pass_value
from tests.collectives.test_unseen_errors import fail_on, quiet, refused, see
from tests.support.steps import InSteps, slow_step


def count(served, tokens, bad_ranks=()):
    fail_on(bad_ranks)
    served["tokens"] += tokens


def test_ranks_may_add_up_what_each_has_served_after_a_handled_bad_request():
    with quiet(2) as session:
        see(session.call(count, served := session.put({"tokens": 1}), 99, [1]))
        assert session.call(lambda served: oarlock.allreduce(served["tokens"]), served).get() == 101


def test_so_may_stages_after_one_that_their_last_has_failed():
    def add_up(served):
        return oarlock.recv(0) + served["tokens"] if oarlock.rank() else oarlock.send(served["tokens"], 1)

    with quiet(2) as session:
        served = session.put({"tokens": 1})
        InSteps(session).send(lambda served: (pass_value(), count(served, 99, [1])), served)
        assert InSteps(session).call(add_up, served).get(1) == 101


def test_a_recv_may_wait_through_a_command_in_which_its_sender_only_prepares():
    with quiet(2) as session:
        with session.step():
            batch = session.on(0).call(int, 2)
            received = session.on(1).call(oarlock.recv, 0)
            session.on(0).send(oarlock.send, batch, 1)
        assert received.get() == 2


def test_another_thread_may_probe_the_workers_in_the_middle_of_a_step():
    with quiet(2) as session, ThreadPoolExecutor(1) as prober:
        served, probes = session.put({"tokens": 1}), session.stream()
        with slow_step():
            session.on(0).send(count, served, 1)
            assert prober.submit(lambda: probes.call(len, served).get()).result() == 1
            assert session.on(1).call(count, served, 1).get() is None


def add_up_tokens(served):
    return oarlock.allreduce(served["tokens"]).item()


def test_another_streams_job_outlives_a_bad_request_that_was_handled_while_it_waited(gate):
    with quiet(2) as session:
        served, stream = session.put({"tokens": 1}), session.stream()
        stream.send(gate.wait)
        summed = stream.call(add_up_tokens, served).fetch()
        see(InSteps(session).call(count, served, 99, [1]))
        gate.open()
        assert summed.result() == 101


def test_no_retry_sums_caches_that_a_departed_clients_request_has_left_unlike():
    with quiet(2) as session:
        cache = session.put({"tokens": 1})
        InSteps(session).send(lambda cache: (pass_value(), count(cache, 99, [1])), cache)
        for _ in range(3):
            session.recover()
            refused(InSteps(session).call(add_up_tokens, cache))
