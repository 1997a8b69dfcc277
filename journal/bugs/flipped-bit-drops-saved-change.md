# One flipped bit in the log's last record passed for an interrupted write

Status: fixed

**Found by** the tester of storage.

**How it showed.** After a reboot, a saved network read 404 and its group number was given out again. The record had one flipped bit, and
began in the last two bytes of a sector or ended with a zero just past one.

**Cause.** The reader took any sector whose share of the record was all zeros for one that had never been written. A length's high bytes
are zero in a good record, and so is the last byte of most entries.

**Fix.** `BadRecord` no longer counts a sector that holds only the length's high bytes. A sliver at the end counts only if other bytes there
would give the checksum. And a record that one bit would mend is damaged wherever its zeros lie: a CRC is linear, so running the mismatch
backwards finds that bit in one pass. Only the reader changed. A trailer on each record would have kept older releases from reading the log.

**Test.** `BadRecordTest` flips every bit of a record at every offset in a sector. It fails with either rule taken out
(`tools/mutants 1 zeros-of-a-good-record slivers`).

**Cost.** A write that was really interrupted counts as damage if it looks like one wrong bit: about once in 500 for a record of a megabyte,
and once in two million for a usual one.
