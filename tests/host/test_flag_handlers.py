"""Which handlers pass for flags. Other tests show what that does for a script's save."""

from logging import warning

from oarlock._worker.flag_handlers import only_sets_a_flag


def log(model):
    model.save()


def test_a_librarys_function_is_judged_by_its_name_however_it_was_imported():
    assert only_sets_a_flag(lambda *_: warning("stopping"))
    assert not only_sets_a_flag(lambda *_: log(None))
