"""Property tests of how values become bytes, with no processes involved."""

import marshal
import operator

import ml_dtypes
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra import numpy as arrays

from oarlock._codec import flat
from oarlock._codec.values import Serialized, allocate, load
from tests.support import sessions as rig

thorough = settings(max_examples=len(rig.seeds(300)), deadline=None, database=None, print_blob=True)

ML_DTYPES = [
    np.dtype(kind)
    for kind in vars(ml_dtypes).values()
    if isinstance(kind, type) and issubclass(kind, np.generic)
]
PADDED = [
    np.dtype([("a", "u1"), ("b", "f8")], align=True),
    np.dtype({"names": ["a"], "formats": ["i2"], "offsets": [3], "itemsize": 9}),
    np.dtype([("a", ml_dtypes.bfloat16, (2,)), ("b", "M8[ns]")]),
]
DTYPES = st.one_of(
    arrays.scalar_dtypes(),
    arrays.byte_string_dtypes(),
    arrays.array_dtypes(allow_subarrays=True),
    st.sampled_from([*ML_DTYPES, *PADDED, np.dtype("V5")]),
)


@st.composite
def any_array(draw):
    """Arbitrary bits, perhaps unaligned, then perhaps sliced, transposed, broadcast or made read-only."""
    dtype, shape = draw(DTYPES), draw(arrays.array_shapes(min_dims=0, max_dims=4, min_side=0, max_side=5))
    offset = draw(st.integers(0, 1))
    noise = np.random.default_rng(draw(st.integers(0, 99))).bytes(
        offset + int(np.prod(shape)) * dtype.itemsize
    )
    array = np.ndarray(shape, dtype, bytearray(noise + b"\0"), offset, order=draw(st.sampled_from("CF")))
    if draw(st.booleans()):
        array = array[(*(draw(st.slices(side)) for side in shape), ...)]
    array = array.transpose(draw(st.permutations(range(array.ndim))))
    if draw(st.booleans()):
        array = np.broadcast_to(array, (2, *array.shape))
    elif draw(st.booleans()):
        array.flags.writeable = False
    return array


def bits(array):
    """Without the padding between fields, which means nothing."""
    return [bits(array[name]) for name in array.dtype.names] if array.dtype.names else array.tobytes()


def assert_same(copy, original):
    assert (type(copy), copy.dtype, copy.shape) == (type(original), original.dtype, original.shape)
    assert bits(copy) == bits(original)


@thorough
@given(any_array())
def test_any_array_comes_back_with_the_same_bits_as_a_writable_copy(array):
    writable, before = array.flags.writeable, bits(array)
    copy = load(Serialized(array).whole())
    assert_same(copy, array)
    assert copy.flags.writeable or not copy.size
    assert copy.flags.aligned
    assert not np.may_share_memory(copy, array)
    assert (array.flags.writeable, bits(array)) == (writable, before)


@thorough
@given(st.dictionaries(st.text(max_size=5), any_array(), max_size=4), st.integers(1, 700))
def test_named_arrays_survive_being_sent_in_pieces_of_any_size(named, step):
    serialized = Serialized(named)
    block = allocate(serialized.size_bytes)
    for start in range(0, serialized.size_bytes, step):
        stop = min(start + step, serialized.size_bytes)
        block[start:stop] = serialized.read(start, stop)
    copies = load(block)
    assert list(copies) == list(named)
    for name, array in named.items():
        assert_same(copies[name], array)


@thorough
@given(st.lists(any_array(), min_size=1, max_size=4))
def test_a_dict_of_many_arrays_keeps_each_ones_type_and_bits(kinds):
    named = {f"layer{index}": kinds[index % len(kinds)].copy() for index in range(70)}
    copies = load(Serialized(named).whole())
    assert list(copies) == list(named)
    for name, array in named.items():
        assert_same(copies[name], array)


@pytest.mark.filterwarnings("ignore::PendingDeprecationWarning")
def test_arrays_that_are_more_than_bytes_keep_their_meaning(tmp_path):
    def sent(value):
        return load(Serialized(value).whole())

    for array in (
        np.array([{"a": 1}, None], object),
        np.array(["é", "x" * 100], np.dtypes.StringDType()),
        np.array(["é", "xyz"]),
        np.array([(1, [2])], [("a", "i4"), ("b", object)]),
        np.ma.array([1, 2], mask=[0, 1]),
        np.rec.array([(1, 2.0)], names="a,b"),
        np.matrix([[1, 2]]),
        ml_dtypes.bfloat16(1.5),
    ):
        copy = sent(array)
        assert (type(copy), copy.dtype, copy.tolist()) == (type(array), array.dtype, array.tolist())
    np.save(tmp_path / "a.npy", np.arange(5))
    assert sent(np.load(tmp_path / "a.npy", mmap_mode="r")).tolist() == [0, 1, 2, 3, 4]
    first, second = sent([twice := np.arange(3), twice])
    assert first is second


def test_contiguous_memory_is_not_copied_before_it_is_sent():
    for order in "CF":
        array = np.zeros((500, 500), order=order)
        serialized = Serialized(array)
        assert np.shares_memory(np.frombuffer(serialized.read(4096, 8192), np.uint8), array)


@pytest.mark.parametrize(
    "dtype",
    [*"?bBhHiIlLqQefdgFDG", ">f4", "M8[s]", "m8[ns]", "S3", "U2", "V5", "i4,f8", "O", ml_dtypes.bfloat16,
     np.dtype(ml_dtypes.bfloat16).newbyteorder(), ml_dtypes.float8_e4m3fn, np.dtype("f4", metadata={"a": 1})],
)  # fmt: skip
def test_the_shortcut_for_small_arrays_is_exact_or_declines(dtype):
    for shape in [(), (0,), (3, 2)]:
        array = np.zeros(shape, dtype)
        if array.size and not array.dtype.hasobject:
            np.frombuffer(array, np.uint8)[:] = np.arange(array.nbytes) % 2
        if parts := flat.flatten(array, 1 << 20):
            (copy,) = flat.unmarshal_flat(b"".join(parts))
            assert (copy.dtype, copy.dtype.metadata, copy.shape) == (array.dtype, array.dtype.metadata, shape)
            assert copy.tobytes() == array.tobytes()
            assert copy.flags.writeable
        else:
            assert not array.size or not any(dtype is common for common in ("f", ml_dtypes.bfloat16))


def test_an_array_passed_twice_arrives_as_one_every_time(local):
    array = np.ones(3)
    assert [local.call(operator.is_, array, array).get() for _ in range(4)] == [True] * 4


def test_a_masked_array_keeps_its_mask_fill_value_and_hardness():
    masked = np.ma.array([[1.0, 2.0], [3.0, 4.0]], mask=[[0, 1], [0, 0]], fill_value=7, hard_mask=True).T
    copy, unmasked, constant = load(Serialized([masked, np.ma.array([1]), np.ma.masked]).whole())
    assert (copy.tolist(), copy.data[1, 0], copy.fill_value, copy.hardmask) == (masked.tolist(), 2, 7, True)
    assert unmasked.mask is np.ma.nomask and constant is np.ma.masked


def test_a_subclass_of_ndarray_keeps_its_attributes():
    class Measured(np.ndarray):
        pass

    array = np.arange(3).view(Measured)
    array.unit = "m"
    copy = load(Serialized(array).whole())
    assert (type(copy), copy.unit, copy.tolist()) == (Measured, "m", [0, 1, 2])


@pytest.mark.parametrize("canonical", [False, True])
@pytest.mark.parametrize("count", [2, 100])
def test_equal_dtypes_keep_their_own_metadata(canonical, count):
    dtypes = [np.dtype("f4", metadata={"unit": index}) for index in range(count)]
    for wrap, unwrap in ((np.dtype, np.dtype), (lambda each: [("a", each)], lambda each: each["a"])):
        sent = {index: np.zeros(2, wrap(dtype)) for index, dtype in enumerate(dtypes)}
        got = load(Serialized(sent, canonical).whole())
        assert [unwrap(array.dtype).metadata["unit"] for array in got.values()] == list(range(count))


def test_a_long_pickle_reports_progress_at_both_ends():
    value, reports = [*map(str, range(400_000)), bytes(100_000)], []
    block = Serialized(value, on_progress=lambda: reports.append("out")).whole()
    assert load(block, lambda: reports.append("in")) == value
    assert min(reports.count("out"), reports.count("in")) >= len(block) // (128 << 10)


@thorough
@given(
    st.lists(
        st.integers(-(2**31) - 2, 2**31 + 1) | st.sampled_from([None, True, 0.5, "", b"iiiii"]), max_size=14
    )
)
def test_small_arguments_arrive_as_they_were_and_never_in_part(values):
    whole = marshal.dumps(tuple(values), 2)
    assert repr(flat.unmarshal_flat(whole)) == repr(tuple(values))
    for size_bytes in range(len(whole)):
        with pytest.raises((EOFError, ValueError)):
            flat.unmarshal_flat(whole[:size_bytes])
