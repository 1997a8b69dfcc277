# An input controller that had been out of touch ended waits with `installed: false`

Status: fixed

**Found by** the benchmark's overload with pauses and cuts. The checker failed in three runs of six, and later in three of three with cuts.

**How it showed.** A wait ended after 10 to 13.7 s with `installed: false`, and named up to 150 switches that had had the change for 12 s. Another controller had said `installed` within 2 s.

**Cause.** The record shows each such answer at the controller that was hit, and most within a second of its return. The wait's time had run out meanwhile. The controller learnt that the change was saved, and judged it at once by the
reports that it had from before the fault. Overload only made it likelier that a wait was open when the fault began. One that was still cut off answered the same.

**Fix.** A controller notes when it is out of touch (`Lapses`): it stands still, is not ready, or for 3 s is deaf to a shard while another member hears all. A wait that met a lapse goes on until a second after it.
If the controller then still lacks some shard's word, a change gets a 504 and a read of a group a 503, so that the client asks another. A change with no key keeps its 200, since its client could not ask again.

**Test.** `OutOfTouchTest`.

**Cost.** Such a wait can pass its timeout by a second.
