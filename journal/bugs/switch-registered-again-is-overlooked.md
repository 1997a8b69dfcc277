# A change was called installed while its switch was being registered again

Status: fixed

**Found by** `testing/record --seed 1`: eight events said `installed` 1.7 s before a switch had them.

**How it showed** An input controller heard no chassis controller. A tenant had left a switch that had not confirmed it, and the switch was deleted. The wrong answer came 17 ms after the switch was registered again.

**Cause** For a shard that it does not hear, the controller looks up which switches a change concerns. It read the catalog first, and the deleted switches later. A switch that passed from the second to the first in between was in neither. By the code, 0.5.0 has the same race.

**Fix** The catalog, the deleted switches and the heirs are read in one step. An heir counts whatever its shard, since it may be newer than the reports.

**Test** `UnheardShardTest`, which failed without the fix.
