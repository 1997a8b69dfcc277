# A switch whose table took over seven seconds to list never got another change

Status: fixed

**Found by** the tester of the logical and chassis layers, by reading, and then shown by the tester of the core.

**How it showed.** A starved Open vSwitch with 200,000 rules took small changes at once, but none after the chassis controllers had restarted.

**Cause.** It is silent while it gathers a dump. The connection was closed after 7 s of silence, and the next dump got the same 7 s.

**Fix.** Each dump that is given up doubles the time for the next, up to two minutes. A first fix gave time by the table's size, which did not cover a starved switch.

**Test.** `SlowSwitchesTest.aTableThatTakesLongToListIsReadAllTheSame`, which failed without the fix.

**Cost.** Such a switch, if it later dies during a dump, is dialed again that much later.
