"""Arithmetic on inclusive ranges of sequence numbers."""

from typing import Iterable

Range = tuple[int, int]


def merge_ranges(ranges: Iterable[Range]) -> list[Range]:
    merged: list[Range] = []
    for first, last in sorted(ranges):
        if merged and first <= merged[-1][1] + 1:
            merged[-1] = (merged[-1][0], max(last, merged[-1][1]))
        elif first <= last:
            merged.append((first, last))
    return merged


def subtract_ranges(ranges: Iterable[Range], removed: Iterable[Range]) -> list[Range]:
    holes = merge_ranges(removed)
    remaining = []
    for first, last in merge_ranges(ranges):
        for hole_first, hole_last in holes:
            if hole_first <= last and first <= hole_last:
                remaining.append((first, hole_first - 1))
                first = hole_last + 1
        remaining.append((first, last))
    return merge_ranges(remaining)


def count_packets(ranges: Iterable[Range]) -> int:
    return sum(last - first + 1 for first, last in ranges)
