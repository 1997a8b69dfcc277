# A table that took over seven seconds to list was read again without end

Status: fixed

**Found by** the tester of the logical and chassis layers, by reading the code.

**How it showed.** In simulation, a switch that needs 8 s to list its rules never got another change after a chassis controller's restart. It was not seen on Open vSwitch.

**Cause.** A connection is closed after 7 s of silence. A commit got more time by its size, but a dump got none.

**Fix.** A dump gets a further second for each 50,000 rules that the table should hold.

**Test.** `SlowSwitchesTest.aTableThatTakesLongToListIsReadAllTheSame`, which failed without the fix.

**Cost.** A switch with a large table that dies during a dump is dialed again that much later.
