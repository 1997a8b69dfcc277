#!/usr/bin/env python3
"""Times a 300-byte write and fdatasync, into a growing file and into one filled with zeros."""
import os, tempfile, time

for kind in "growing", "zeroed", "growing", "zeroed":
    with tempfile.NamedTemporaryFile() as file:
        fd, ms = file.fileno(), []
        if kind == "zeroed":
            for _ in range(32):
                os.write(fd, bytes(256 << 10))
            os.fsync(fd)
        for i in range(3000):
            start = time.perf_counter()
            os.pwrite(fd, b"x" * 300, 300 * i)
            os.fdatasync(fd)
            ms.append((time.perf_counter() - start) * 1000)
        ms.sort()
        print(kind, f"p50={ms[1500]:.3f} p99={ms[2970]:.3f} max={ms[-1]:.1f} ms")
