# Once a log that had gone back had grown again, switches followed it, and the loss went unnoticed

Status: fixed

**Found by** the tester of the log's fixes.

**How it showed.** All controllers stopped, and the input controllers came back with old disks. Clients saved changes before the lower layers
were up. The switches then lost the rules of the lost changes, nothing was reported, and a revoked token worked.

**Cause.** A switch's version named its group by number only. [The evidence](old-disks-say-installed.md) was a number beyond the log's end, and
the log soon had that number again. A chassis controller then took the switch for merely behind, and overwrote the only evidence.

A lone witness was a second gap. Only the driver read a switch, and its word alone counted for just ten minutes after a reboot.

**Fix.** The version's cookie holds 32 bits of the history's chain, and a check that tells it from a cookie set by hand. Before a driver writes
over a version that it has not computed, and that its twin does not vouch for, an input controller must clear it (`HistoryCheck`). One whose log has
another chain there never does, and takes it for evidence. A driver that waits for 1 s gives up its cover, so the twin reads the switch too.
That makes two witnesses at any time. With the twin down, the switch keeps its rules and is listed until it is back.

Refusing changes after a power loss until the chassis layer has reported was rejected. It has no bound, and misses a switch that comes late.
The first attempt forgot its question whenever the twin took over, and the two replicas passed the switch to and fro.
It also took the first answer, so the tester of this fix got past it by restarting one follower. An input controller that no longer knows the
chain now clears a version only if no other objects within 250 ms (`StampQuestionTest`), and never while the log is in doubt: the tester next
stopped the ones that knew.

An input controller knew only the chains of its last 65,536 groups since its snapshot at start. A [later fix](evidence-of-old-disks-is-forgotten.md) keeps more.

**Test.** `NewHistoryTest.aSwitchKeepsLostChangesThoughTheLogHasTheirNumbersAgain` and `LostHistoryTest` (`tools/mutants 1 clearing-a-switch`).

**Cost.** Each bundle looks up a chain and sets a cookie. When both replicas of a shard start cold, their switches wait for one round trip to any
input controller, with or without a majority. For a switch that has long been idle, and with an input controller down, they wait up to 0.5 s.
