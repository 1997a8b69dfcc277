"""A machine that migrates as QEMU's do: it has a tap on each of two hypervisors, and uses one."""

import contextlib
import os
import select
import threading
import time

from machine import Machine

# The real thing pauses, and loses what comes meanwhile. This one listens to both until a moment
# after it has left the source, so any packet that is lost was lost by the network.
_OVERLAP = 0.2


class Migrant(Machine):
    def __init__(self, hypervisor, device, mtu):
        super().__init__(hypervisor, device, mtu, True, True)
        self._taps = [hypervisor.tap(device)]
        self._active, self._running = self._taps[0], True
        self._read_until = {self._active: float("inf")}
        self._thread = threading.Thread(target=self._carry, daemon=True)
        self._thread.start()

    def make_interface(self, mtu, up):
        self._own = self.tap("eth0")
        self.ip(f"link set eth0 mtu {mtu}")

    def prepare(self, hypervisor):
        """The new tap is not read yet, so it keeps what it is given."""
        self._taps.append(hypervisor.tap(self.device))

    def arrive(self, announcement):
        self._read_until = {**self._read_until, self._taps[-1]: float("inf")}
        os.write(self._taps[-1], announcement)

    def switch_over(self):
        self._read_until[self._active] = time.monotonic() + _OVERLAP
        self._active = self._taps[-1]

    def _carry(self):
        while self._running:
            read_until = self._read_until
            for end in select.select([self._own, *read_until], [], [], 0.01)[0]:
                with contextlib.suppress(OSError):
                    frame = os.read(end, 1 << 16)
                    if end == self._own:
                        os.write(self._active, frame)
                    elif time.monotonic() < read_until[end]:
                        os.write(self._own, frame)

    def close(self):
        self._running = False
        self._thread.join()
        super().close()
        for end in [self._own, *self._taps]:
            os.close(end)
