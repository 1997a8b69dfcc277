# A fresh cluster that is offered 20,000 changes a second can take over 10 s for some

Status: open

**Found by** [the benchmark at the highest rate](../../docs/performance.md#a-backlog-and-the-highest-rate).

**How it showed** `./tern bench --rate 20000 --duration 60s` took 12 and 18 s from a first sending, in two runs of 0.6.0.

**Cause** Not known. The controllers are slow until their code is compiled.

**Tried** One fresh cluster at `--scale 0.05` on four shared cores was offered 6,000 changes a second, several times its capacity. It refused most, and the checker found every accepted sending installed in time. So the bug did not show at that size, and no fix was tried.

**Test** None, since it shows only by the speed of the machine.
