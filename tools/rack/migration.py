"""A machine that migrates as QEMU's do: it has a tap on each of two hypervisors, and uses one."""

import contextlib
import os
import select
import threading
import time

from machine import Machine

# The real thing pauses, and loses what comes meanwhile. This one listens to both for a moment, so
# any packet that is lost was lost by the network.
_OVERLAP = 0.2


class Migrant(Machine):
    def __init__(self, hypervisor, device, mtu):
        super().__init__(hypervisor, device, mtu, True, True)
        self._taps = [hypervisor.tap(device)]
        self._active, self._switched_at, self._running = self._taps[0], 0, True
        self._thread = threading.Thread(target=self._carry, daemon=True)
        self._thread.start()

    def make_interface(self, mtu, up):
        self._own = self.tap("eth0")
        self.ip(f"link set eth0 mtu {mtu}")

    def prepare(self, hypervisor):
        self._taps.append(hypervisor.tap(self.device))

    def switch_over(self):
        self._active, self._switched_at = self._taps[-1], time.monotonic()

    def _carry(self):
        while self._running:
            for end in select.select([self._own, *self._taps], [], [], 0.05)[0]:
                with contextlib.suppress(OSError):
                    frame = os.read(end, 1 << 16)
                    if end == self._own:
                        os.write(self._active, frame)
                    elif end == self._active or time.monotonic() - self._switched_at < _OVERLAP:
                        os.write(self._own, frame)

    def close(self):
        self._running = False
        self._thread.join()
        super().close()
        for end in [self._own, *self._taps]:
            os.close(end)
