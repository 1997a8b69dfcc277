# Older rules that `ovs-ctl restart` put back served ports that are plugged in by number

Status: fixed

**Found by** a reading of [the fix for saved rules](saved-rules-pass-packets.md).

**How it showed.** Such a port was disabled just after the rules were saved, and got packets again after the restart.

**Cause.** An agent that finds older rules empties the map of interfaces, and opens its latch. These ports need no map.

**Fix.** Until the rules have caught up, it also keeps a rule that takes away every packet's input port.

**Test.** `SavedNumbersTest`. It fails without the fix.
