"""Compares random file operations with a model."""

import ctypes

PUNCH_HOLE_AND_KEEP_SIZE = 3


def punch_hole(descriptor, offset, length):
    if ctypes.CDLL(None, use_errno=True).fallocate(descriptor, PUNCH_HOLE_AND_KEEP_SIZE, ctypes.c_long(offset),
                                                   ctypes.c_long(length)) != 0:
        raise OSError(ctypes.get_errno(), "fallocate")
