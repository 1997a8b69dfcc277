# Moves of many ports ran the input controllers of a healthy cluster out of memory

Status: fixed

**Found by** the tester of the core.

**How it showed** With heaps of 192 MB and no fault, about 1,190 moves of 2,000 ports ended an input controller.

**Cause** A released ofport rests for 200,000 changes and a seat for 20,000, however many each change releases. Releases that a later one had superseded stayed in memory as long.

**Fix** `Releases` rewrites its settled part once most of that is superseded, which no answer or image shows. From feature level 6, at most 400,000 ofports and as many seats rest, and the oldest stop first.
That follows from the accepted changes alone, so members and replays agree. Resting only spares a change a wait: a number that is not settled is still refused.

**Test** `ReleasedOfportsTest.wideChangesTakeBoundedMemoryAndAMemberThatLoadsAnImageAgrees`. It fails without either half.

**Cost** Two more look-ups for each released number. On a switch that has lagged through 400,000 releases, a new port can meet an unsettled number and get a 503, as it could after 200,000 changes.
