"""Digests of sinks that do not depend on the order of rows or on their division into files."""

import re
import zlib

# The rule is that of `lockstep generate --sample`. The group of a NULL key is empty.
SAMPLED_KEY_PATTERNS = [(re.compile(rb'"user_id":(?:"(\w{8}))?'), 16), (re.compile(rb'"bidder_id":(\d*)'), 10)]


class SinkDigests:
    def __init__(self, sample_divisor: int = 0) -> None:
        """With `sample_divisor`, the rows of one in that many users and bidders also count for "SINK sample"."""
        self.sinks: dict[str, list[int]] = {}  # The row count, the byte count and the sum of the rows' CRC-32.
        self.sampled_keys: set[bytes] = set()
        self._sample_divisor = sample_divisor

    def add_file(self, sink: str, content: bytes) -> None:
        rows = content.split(b"\n")[:-1]
        self._add_rows(sink, rows)
        for pattern, base in SAMPLED_KEY_PATTERNS:
            if self._sample_divisor and pattern.search(rows[0]):
                pairs = zip(pattern.findall(content), rows, strict=True)
                sample = [(key, row) for key, row in pairs if key and int(key, base) % self._sample_divisor == 0]
                self.sampled_keys.update(key for key, _ in sample)
                self._add_rows(f"{sink} sample", [row for _, row in sample])

    def _add_rows(self, sink: str, rows: list[bytes]) -> None:
        self.add_digest(sink, [len(rows), sum(map(len, rows)), sum(map(zlib.crc32, rows))])

    def add_digests(self, other: "SinkDigests") -> None:
        self.sampled_keys |= other.sampled_keys
        for sink, digest in other.sinks.items():
            self.add_digest(sink, digest)

    def add_digest(self, sink: str, digest: list[int]) -> None:
        self.sinks[sink] = [left + right for left, right in zip(self.sinks.get(sink, [0, 0, 0]), digest, strict=True)]
