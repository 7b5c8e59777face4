"""Programs that share a name through etcd all serve its record, whichever of them, or of etcd, is lost."""

import base64
import contextlib
import datetime
import ipaddress
import os
import signal
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

import oarlock
from oarlock._controller.record import programs, recorder
from oarlock._controller.record.etcd import EtcdStore
from tests.record import service
from tests.record.service import Traffic, answers, ask, become, checkpoint, load, note, supervisor_for
from tests.support.etcd import cluster, needs_etcd
from tests.support.fleet import dead_host, status_of, until
from tests.support.proxy import Proxy

pytestmark = needs_etcd


@pytest.fixture
def etcd(tmp_path, monkeypatch):
    monkeypatch.setattr(service, "hooks", {})
    with cluster(tmp_path / "etcd") as running:
        yield running


@pytest.fixture
def hosts():
    with oarlock.local_fleet(2, 3) as fleet:
        yield fleet.hosts


class History:
    """Of updates that have returned."""

    def __init__(self):
        self.returned = {0: 0}

    def update(self, supervisor, version):
        supervisor.update(become, version, key="weights", version=version)
        self.returned[version] = time.monotonic()

    def check(self, log, may_fail=False):
        assert may_fail or not [each for each in log if isinstance(each[1], str)]
        for began, answer in log:
            least = max(version for version, at in self.returned.items() if at < began)
            assert isinstance(answer, str) or answer >= least


def keys_in(etcd, prefix):
    span = {"key": base64.b64encode(prefix).decode(), "range_end": base64.b64encode(prefix + b"~").decode()}
    return [base64.b64decode(each["key"]) for each in etcd.ask("kv/range", **span).get("kvs", ())]


def test_changes_on_either_program_reach_both_in_one_order(etcd, hosts, tmp_path, monkeypatch):
    def notes(supervisor):
        with supervisor.use() as model:
            return model.notes

    (link := tmp_path / "current").symlink_to(checkpoint(tmp_path / "7.safetensors", 7))
    monkeypatch.setenv("FIRST_WEIGHTS", str(link))
    with (
        supervisor_for(etcd.url, hosts=hosts, replicas=2) as one,
        supervisor_for(etcd.url, hosts=hosts) as other,
        ThreadPoolExecutor(6) as pool,
    ):
        assert [*pool.map(ask, (one, other))] == [7, 7]
        link.unlink()
        link.symlink_to(checkpoint(tmp_path / "8.safetensors", 8))
        other.replace()
        assert answers(one, 2) == {8}
        for each in [pool.submit((one, other)[at % 2].update, note, at) for at in range(6)]:
            each.result()
        assert notes(one) == notes(other) and sorted(notes(one)) == [(at,) for at in range(6)]
        one.update(load, saved := service.save(hosts, 9), key="weights")
        saved.release().result()
        assert ask(other) == 9
        order = notes(one)
    assert keys_in(etcd, b"/oarlock/") == [b"/oarlock/chat/keys/record"]
    with supervisor_for(etcd.url, hosts=hosts) as later:
        assert (ask(later), notes(later)) == (9, order)


@pytest.mark.long
@pytest.mark.parametrize("fault", ["killed", "paused"])
def test_one_program_is_lost_and_the_other_serves_and_updates(etcd, hosts, fault, monkeypatch):
    monkeypatch.setattr(programs, "_has_exited", lambda *_: False)  # As on another machine: only hosts know.
    monkeypatch.setattr(recorder, "_UNHEARD_S", 200)
    history = History()
    with supervisor_for(etcd.url, hosts=hosts) as one, service.program(etcd.url, hosts=hosts) as other:
        assert ask(one) == other("ask(supervisor)") == 0
        traffic, _ = Traffic(one), other("(traffic := Traffic(supervisor))")
        history.update(one, 1)
        # It is lost with the turn, in the middle of an update of its own.
        number = {"killed": signal.SIGKILL, "paused": signal.SIGSTOP}[fault].value
        other(f"hooks.update({{-1: lambda _: os.kill(os.getpid(), {number})}})")
        other.begin("supervisor.update(become, -1, key='weights')")
        os.waitid(os.P_PID, other.pid, os.WEXITED | os.WSTOPPED | os.WNOWAIT)
        history.update(one, 2)
        if fault == "paused":
            os.kill(other.pid, signal.SIGCONT)
            assert other.end() is not None
            until(lambda: other("traffic.log[-1][1]") == 2, 120)
            history.update(one, 3)
            history.check(other("traffic.stop()"), may_fail=True)
        history.check(traffic.stop())
    assert not [key for key in keys_in(etcd, b"/oarlock/") if b"program" in key]


@pytest.mark.long
def test_a_program_that_is_cut_off_from_etcd_serves_on_and_is_named(etcd, hosts, monkeypatch):
    def lose_worker():
        other("exec('with supervisor.use() as model: model.session.send(os._exit, 1)')")
        until(lambda: other("model.session.ending"), 60)

    history = History()
    with (
        Proxy(etcd.clients[0]) as proxy,
        supervisor_for(etcd.url, hosts=hosts) as one,
        service.program(f"etcd://{proxy.address}", hosts=hosts) as other,
    ):
        assert ask(one) == other("ask(supervisor)") == 0
        traffic = Traffic(one)
        history.update(one, 1)
        passing, proxy.filter = proxy.filter, lambda *_: None
        lose_worker()
        assert other("ask(supervisor)") == 1
        other.begin("supervisor.update(become, -1, key='weights')")
        with (
            monkeypatch.context() as hurried,
            pytest.raises(oarlock.Overdue, match=f"program .*:{other.pid}"),
        ):
            hurried.setattr(recorder, "_UNHEARD_S", 2)
            history.update(one, 2)
        assert other.end().startswith("Unavailable: etcd could not be reached")
        assert (ask(one), other("ask(supervisor)")) == (2, 1)
        until(lambda: {each.version for host in hosts for each in status_of(host).records} == {"2"}, 60)
        lose_worker()  # Its next session tells the hosts of a version that is no longer the latest.
        assert other("[ask(supervisor), supervisor._recorder._notes.wait(60)]") == [1, None]
        assert {each.version for host in hosts for each in status_of(host).records} == {"2"}
        # Once it has given up its slots it counts as gone, and so may start no session until it has heard.
        other("exec('with supervisor.use() as model: model.session.close()')")
        history.update(one, 3)
        assert other("supervisor.use(timeout_s=2).__enter__()").startswith("Overdue")
        proxy.filter = passing
        assert other("ask(supervisor)") == 3
        history.update(one, 4)
        assert other("ask(supervisor)") == 4
        history.check(traffic.stop())


@pytest.mark.long
def test_programs_serve_on_without_the_leader_or_a_majority(etcd, hosts):
    history = History()
    with supervisor_for(etcd.url, hosts=hosts) as one, service.program(etcd.url, hosts=hosts) as other:
        assert ask(one) == other("ask(supervisor)") == 0
        traffic, _ = Traffic(one), other("(traffic := Traffic(supervisor))")
        service.hooks[1] = lambda _: etcd.kill(lost[0])  # Just before it is written.
        lost = [etcd.leader()]
        history.update(one, 1)
        etcd.kill(etcd.leader())
        with one.use() as model:
            pass
        with pytest.raises(oarlock.Unavailable, match="no majority"):
            history.update(one, 2)
        assert one.is_serving(model) and ask(one) == 1
        etcd.start(lost[0])
        etcd.leader()
        assert other("supervisor.update(become, 3, key='weights')") is None
        history.returned[3] = time.monotonic()
        history.check(traffic.stop())
        history.check(other("traffic.stop()"))


def test_a_program_that_cannot_take_an_update_is_named_and_serves_on(etcd, hosts):
    with supervisor_for(etcd.url, hosts=hosts) as one, service.program(etcd.url, hosts=hosts) as other:
        assert ask(one) == other("ask(supervisor)") == 0
        other("delattr(sys.modules[__name__], 'become')")
        with pytest.raises(oarlock.Overdue, match=f":{other.pid}: Refused: .*which this program lacks"):
            one.update(become, 1, key="weights")
        assert (ask(one), other("ask(supervisor)")) == (1, 0)
        one.update(note, key="weights")
        assert other("[each.version for each in supervisor._recorder._book.latest.updates]") == [None]


def test_a_lone_replica_on_which_an_update_fails_comes_back_with_the_old_version(etcd, hosts):
    with supervisor_for(etcd.url, hosts=hosts) as one, service.program(etcd.url, hosts=hosts) as other:
        one.update(become, 1, key="weights")
        assert other("ask(supervisor)") == 1
        other("hooks.update({2: lambda _: 1 / 0})")
        with pytest.raises(oarlock.Overdue, match=f":{other.pid}: ZeroDivisionError"):
            one.update(become, 2, key="weights")
        assert other("[*{ask(supervisor) for _ in range(50)}]") == [1]
        one.update(become, 3, key="weights")
        assert other("ask(supervisor)") == 3


def test_a_lone_replica_that_lacks_an_updates_files_comes_back_with_the_old_version(etcd, tmp_path):
    path = checkpoint(tmp_path / "2.safetensors", 2)
    with supervisor_for(etcd.url) as one, service.program(etcd.url) as other:
        one.update(become, 1, key="weights")
        assert other("ask(supervisor)") == 1
        service.hooks[2] = lambda model: (load(model, path), model.session.sync(), os.unlink(path))
        other(f"hooks.update({{2: lambda model: load(model, {path!r})}})")
        with pytest.raises(oarlock.Overdue, match=f":{other.pid}: FileNotFoundError"):
            one.update(become, 2, key="weights")
        assert other("[*{ask(supervisor) for _ in range(50)}]") == [1]


def test_a_program_whose_updates_have_lost_their_files_follows_anothers_repair(etcd, tmp_path, monkeypatch):
    monkeypatch.setenv("OARLOCK_KEEP_MIB", "0")
    paths = {key: checkpoint(tmp_path / f"{key}.safetensors", at) for at, key in enumerate("ab", 1)}
    with supervisor_for(etcd.url) as one, supervisor_for(etcd.url) as other:
        for key, path in paths.items():
            one.update(load, path, key=key)
        assert ask(other) == 2
        for path in paths.values():
            os.unlink(path)
        service.lose_session(other)
        with pytest.raises(FileNotFoundError):
            ask(other)
        one.update(become, 3, key="a")
        one.update(become, 4, key="b")
        assert ask(one) == ask(other) == 4


def test_a_program_that_closes_while_it_takes_an_update_does_not_fail_that(etcd, hosts, monkeypatch):
    def leave(programs, real=programs.Programs.leave):
        published.append(programs._own.problem)
        real(programs)

    reached, go, published = threading.Event(), threading.Event(), []
    service.hooks[1] = lambda _: (reached.set(), go.wait(120))
    monkeypatch.setattr(programs.Programs, "leave", leave)
    with supervisor_for(etcd.url, hosts=hosts) as one, service.program(etcd.url, hosts=hosts) as other:
        assert ask(one) == other("ask(supervisor)") == 0
        other.begin("supervisor.update(become, 1)")
        assert reached.wait(60)
        (closing := threading.Thread(target=one.close)).start()
        until(lambda: published, 60)
        go.set()
        closing.join()
        assert other.end() is None and published == [""]


def test_an_update_that_waits_for_another_program_can_be_closed_and_outlives_a_fault_there(etcd, hosts):
    with supervisor_for(etcd.url, hosts=hosts) as one, service.program(etcd.url, hosts=hosts) as other:
        assert ask(one) == other("ask(supervisor)") == 0
        other("hooks.update({1: lambda model: (hooks.clear(), model.session.call(os._exit, 1).get())})")
        one.update(become, 1, key="weights")
        assert other("ask(supervisor)") == 1
        other("hooks.update({2: lambda _, go=(go := threading.Event()): go.wait(120)})")
        with ThreadPoolExecutor(1) as pool:
            updating = pool.submit(one.update, become, 2, key="weights")
            until(lambda: ask(one) == 2, 60)
            one.close()
            with pytest.raises(RuntimeError, match="closed"):
                updating.result(60)
        other("go.set()")
        until(lambda: other("ask(supervisor)") == 2, 60)


def test_a_program_that_is_between_sessions_keeps_its_turn(etcd, hosts, monkeypatch):
    def set_up_later(*args, real=recorder.Recorder.note_start):
        if args[0] is one._recorder:
            assert go.wait(120)
        real(*args)

    def take_turn_later(self, seconds, real=recorder.Recorder._pause):
        if self is other._recorder:
            go.set()
        real(self, seconds)

    go = threading.Event()
    monkeypatch.setattr(recorder, "_STARTING_S", 200)
    with (
        supervisor_for(etcd.url, hosts=hosts) as one,
        supervisor_for(etcd.url, hosts=hosts) as other,
        ThreadPoolExecutor(1) as pool,
    ):
        assert ask(one) == ask(other) == 0
        until(lambda: other._recorder._book.latest.serial == one._recorder._book.latest.serial, 60)
        monkeypatch.setattr(recorder.Recorder, "note_start", set_up_later)
        monkeypatch.setattr(recorder.Recorder, "_pause", take_turn_later)
        with one.use() as model:
            model.session.close()
        updating = pool.submit(one.update, note, 1)
        until(lambda: one._recorder._book.latest.turn, 60)
        other._recorder._programs.live(lambda *_: True)  # As when it waits for others to take a change.
        other.update(note, 2)
        updating.result()
        with one.use() as model:
            assert model.notes == [(1,), (2,)]


def test_a_large_record_goes_in_pieces_and_a_damaged_one_is_left_alone(etcd):
    with supervisor_for(etcd.url + "/team/a") as supervisor:
        for letter in "abc":
            supervisor.update(note, letter * 900_000)
        supervisor.update(become, 1)
    assert len(keys_in(etcd, b"/team/a/chat/pieces/")) == 3
    with supervisor_for(etcd.url + "/team/a") as supervisor, supervisor.use() as model:
        assert (model.answer(), model.notes) == (1, [(letter * 900_000,) for letter in "abc"])
    with contextlib.closing(EtcdStore(etcd.url + "/team/a", "chat")) as store:
        data, revision = store.read("record")
        assert store.write("record", b"late", revision - 1) is None
        revision = store.write("record", data[:1000], revision)
        with supervisor_for(etcd.url + "/team/a") as supervisor:
            for call in (lambda: ask(supervisor), supervisor.replace):
                with pytest.raises(oarlock.Refused, match=r"/team/a/chat/keys/record in etcd.* is damaged"):
                    call()
        assert store.read("record") == (data[:1000], revision) and not keys_in(etcd, b"/team/a/chat/pieces/")


def issue(folder, name, authority=None):
    """A certificate for loopback. It has no common name, which etcd's gateway would refuse."""
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.datetime.now(datetime.UTC)
    subject = x509.Name([x509.NameAttribute(x509.NameOID.ORGANIZATION_NAME, name)])
    signer, issuer = authority or (key, subject)
    day, loopback = datetime.timedelta(1), x509.IPAddress(ipaddress.ip_address("127.0.0.1"))
    builder = x509.CertificateBuilder(issuer, subject, key.public_key(), 1, now - day, now + day)
    for extension, is_critical in [
        (x509.BasicConstraints(not authority, None), True),
        (x509.KeyUsage(True, False, False, False, False, not authority, False, False, False), True),
        (x509.SubjectAlternativeName([loopback]), False),
        (x509.SubjectKeyIdentifier.from_public_key(key.public_key()), False),
        (x509.AuthorityKeyIdentifier.from_issuer_public_key(signer.public_key()), False),
    ]:
        builder = builder.add_extension(extension, is_critical)
    pem = serialization.Encoding.PEM
    (folder / f"{name}.pem").write_bytes(builder.sign(signer, hashes.SHA256()).public_bytes(pem))
    private = key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    (folder / f"{name}.key").write_bytes(private)
    return key, subject


def test_tls_and_a_password_are_used_and_wrong_ones_are_refused(tmp_path, monkeypatch):
    issue(tmp_path, "own", issue(tmp_path, "authority"))
    issue(tmp_path, "stranger")
    ca, cert, key = (str(tmp_path / each) for each in ("authority.pem", "own.pem", "own.key"))
    (context := ssl.create_default_context(cafile=ca)).load_cert_chain(cert, key)
    options = ["--cert-file", cert, "--key-file", key, "--trusted-ca-file", ca, "--client-cert-auth"]
    settings = {"CA": ca, "CERT": cert, "KEY": key, "USER": "chat", "PASSWORD": "a long password"}
    for name, value in settings.items():
        monkeypatch.setenv(f"OARLOCK_ETCD_{name}", value)
    with cluster(tmp_path / "etcd", 1, [*options, "--bcrypt-cost", "4"], context) as etcd:
        first, after = (base64.b64encode(each).decode() for each in (b"/oarlock/chat/", b"/oarlock/chat0"))
        for name in ("root", "chat"):
            etcd.ask("auth/user/add", name=name, password=settings["PASSWORD"])
            etcd.ask("auth/role/add", name=name)
            etcd.ask("auth/user/grant", user=name, role=name)
        etcd.ask("auth/role/grant", name="chat", perm={"permType": 2, "key": first, "range_end": after})
        etcd.ask("auth/enable")
        with supervisor_for(etcd.url) as supervisor:
            supervisor.update(become, 1)
            with supervisor._recorder._book.lock:
                (member,) = supervisor._recorder._book.store._members
                member.session.headers["Authorization"] = "expired.1"
            supervisor.update(become, 2)
            assert settings["PASSWORD"] not in repr(supervisor._recorder._book.latest)
        with (
            supervisor_for(etcd.url, name="other") as supervisor,
            pytest.raises(oarlock.Refused, match="denied"),
        ):
            ask(supervisor)
        for name, value, text in [
            ("PASSWORD", "wrong", "authentication failed"),
            ("USER", "", "user name is empty"),
            ("CA", str(tmp_path / "stranger.pem"), "CERTIFICATE_VERIFY_FAILED"),
            ("KEY", "", "set both"),
            ("CA", str(tmp_path / "absent"), "not a file"),
        ]:
            with monkeypatch.context() as wrong, pytest.raises(oarlock.Refused, match=text):
                wrong.setenv(f"OARLOCK_ETCD_{name}", value)
                with supervisor_for(etcd.url) as supervisor:
                    ask(supervisor)


def test_a_program_does_not_start_without_its_record_and_addresses_are_checked(monkeypatch):
    with (
        dead_host() as address,
        supervisor_for(f"etcd://{address}", patience_s=0) as supervisor,
        pytest.raises(oarlock.Unavailable, match=f"could not be reached.*\n.*{address}"),
    ):
        ask(supervisor)
    for url, text in [("etcd://me:hush@a:1", "only hosts"), ("etcd://a", "port"), ("s3://a", "etcd://host")]:
        with pytest.raises(ValueError, match=text) as caught:
            supervisor_for(url)
        assert "hush" not in str(caught.value)
    # Neither of these makes a connection.
    assert [each.protocol for each in EtcdStore("etcd://etcd.test:1,[::1]:1", "a")._members] == [
        "https",
        "http",
    ]
    monkeypatch.setenv("OARLOCK_PLAINTEXT", "1")
    assert EtcdStore("etcd://etcd.test:1", "a")._members[0].protocol == "http"
