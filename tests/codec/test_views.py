"""Arrays that overlap in one value arrive overlapping, and no others do."""

import itertools

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra.numpy import basic_indices

import oarlock
from oarlock._codec.values import Serialized, load

SHAPE = 4, 6, 8


@st.composite
def ways_to_view(draw):
    dtype = draw(st.sampled_from(["i4", "i4", "i4", "u1", "i8", [("a", "i2"), ("b", "i2")]]))
    shape = np.zeros(SHAPE, "i4").view(dtype).shape
    shape = draw(st.sampled_from([shape, shape, shape[::-1], (24, shape[2])]))
    index, is_transposed = draw(basic_indices(shape, min_dims=1, allow_newaxis=True)), draw(st.booleans())

    def view(whole):
        part = whole.view(dtype).reshape(shape)[index]
        return part.T if is_transposed else part

    return view


@settings(max_examples=1000)
@given(st.lists(ways_to_view(), min_size=2, max_size=4), st.booleans())
def test_writes_through_any_views_show_as_they_would_have_here(ways, canonical):
    whole = np.arange(np.prod(SHAPE), dtype="i4").reshape(SHAPE)
    sent = [way(whole) for way in ways]
    got = load(Serialized(sent, canonical).whole())
    for value, pair in enumerate(zip(sent, got, strict=True), 100):
        assert [each.tolist() for each in got] == [each.tolist() for each in sent]
        for each in pair:
            each[...] = value
    assert [each.tolist() for each in got] == [each.tolist() for each in sent]
    assert all(each.flags.aligned for each in got)


def write_through_the_view(whole, view):
    view[...] = 7
    return whole.sum().item()


def pair(count):
    return (whole := np.zeros((2, count))), whole[1]


@pytest.mark.parametrize("count", [4, 1 << 20])
def test_every_route_keeps_the_overlap(count):
    def through_a_message():
        if oarlock.rank() == 0:
            return write_through_the_view(*oarlock.recv(1))
        oarlock.send(pair(count), 0)

    many = dict(enumerate([*pair(count), *(np.ones(1) for _ in range(100))]))
    with oarlock.Session(2) as session:
        saved = session.save(session.call(pair, count)).result()
        values = session.put(many), session.scatter([pair(count), pair(count)]), session.restore(saved)
        sums = [session.call(lambda both: write_through_the_view(both[0], both[1]), each) for each in values]
        sums += session.call(write_through_the_view, *pair(count)), session.call(through_a_message)
        assert [each.get() for each in sums] == [7 * count] * 5
        assert write_through_the_view(*session.call(pair, count).get()) == 7 * count


def test_interleaved_views_that_share_no_element_arrive_dense_and_apart():
    whole = np.zeros((4, 90))
    for sent in (np.split(whole, 3, axis=1), list(whole.T), [whole[:, ::2], whole[:, 1::2]]):
        got = load(Serialized(sent).whole())
        assert all(each.flags.c_contiguous for each in got)
        assert not any(itertools.starmap(np.may_share_memory, itertools.combinations(got, 2)))


def test_crops_and_columns_that_share_no_element_arrive_dense():
    image = np.arange(3 * 8 * 8).reshape(3, 8, 8)
    crops = [image[:, :2, :3], image[:, 1:3, 4:7], image[:, 2:5, 1:4], image[:, 5:, 2:6]]
    table = image[0].astype(object)
    for sent in (crops, [image[0, :, 0], image[0, ::3, 1]], [table[:, 0], table[::2, 1]]):
        got = load(Serialized(sent).whole())
        assert all(each.flags.c_contiguous for each in got) and all(map(np.array_equal, sent, got))


def test_shifted_windows_leave_the_rest_of_their_rows_behind():
    tokens = np.arange(8 << 16).reshape(8, -1)
    serialized = Serialized([tokens[:, 5:133], tokens[:, 6:134]])
    assert serialized.size_bytes < 2 * tokens[:, :128].nbytes
    inputs, targets = load(serialized.whole())
    assert np.shares_memory(inputs, targets) and (targets == tokens[:, 6:134]).all()


def test_a_view_that_cannot_be_written_still_follows_its_buffer():
    row = np.zeros(3)
    row, repeated = load(Serialized([row, np.broadcast_to(row, (2, 3))]).whole())
    row += 1
    assert repeated.sum() == 6 and not repeated.flags.writeable


def test_overlaps_that_cannot_be_kept_are_refused(local):
    words, huge = np.array(["a", "b", "c"], object), np.zeros((1 << 14, 1 << 14), "u1")
    with pytest.raises(TypeError, match=r"arrays of objects.*Pass a copy"):
        local.call(print, words[1:], words[:-1])
    with pytest.raises(TypeError, match=r"spread over 256 MiB.*Pass a copy"):
        local.call(print, huge[0], huge[:, -1])
    assert local.call(np.append, words[:1], words[2:]).get().tolist() == ["a", "c"]


def test_each_of_many_arrays_keeps_its_own_dtype():
    sent = {at: np.ones(1, each) for at, each in enumerate(["m8[1000ms]", "m8[s]", "l", "q"] * 20)}
    got = load(Serialized(sent).whole())
    assert all(
        (got[at].dtype.str, got[at].dtype.char) == (x.dtype.str, x.dtype.char) for at, x in sent.items()
    )


def test_small_views_of_a_large_array_are_not_borrowed():
    whole = np.zeros((1000, 1000))
    serialized = Serialized([whole[3], whole[:, 3]])
    serialized.copy_small_arrays(1 << 20)
    whole[:] = 1
    assert not any(each.any() for each in load(serialized.whole()))
