"""Reads everything that a store holds, for the tests that search it for secrets."""

import ctypes

ZSTD_MAGIC = b"\x28\xb5\x2f\xfd"
MAX_PLAN_SIZE = 16 << 20


def decompress_plan(definition):
    """Returns the encoded plan of a JobDefinition object, which is its only Zstandard frame."""
    zstd = ctypes.CDLL("libzstd.so.1")
    zstd.ZSTD_findFrameCompressedSize.restype = zstd.ZSTD_decompress.restype = ctypes.c_size_t
    frame = definition[definition.index(ZSTD_MAGIC) :]
    frame_size = zstd.ZSTD_findFrameCompressedSize(frame, ctypes.c_size_t(len(frame)))
    assert frame_size <= len(frame)
    plan = ctypes.create_string_buffer(MAX_PLAN_SIZE)
    plan_size = zstd.ZSTD_decompress(plan, ctypes.c_size_t(MAX_PLAN_SIZE), frame, ctypes.c_size_t(frame_size))
    assert plan_size <= MAX_PLAN_SIZE
    return plan[:plan_size]


def read_stored_plans(directory):
    return [decompress_plan(path.read_bytes()) for path in directory.glob(".lockstep/definitions/[!.]*")]


def read_store_bytes(directory):
    """Returns all files of the store in `directory`, and its decompressed plans."""
    contents = [path.read_bytes() for path in (directory / ".lockstep").rglob("*") if path.is_file()]
    assert contents
    return b"".join(contents + read_stored_plans(directory))
