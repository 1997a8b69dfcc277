# A port could have a MAC that the rules keep for shared addresses

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed** A port with the MAC `0e:80:0a:00:01:c8` and the pair 10.0.1.200 began to migrate. Two rules of its switch had one key, and every audit "repaired" one into the other.

**Cause** Only the routers' prefix was refused, and not `0e:74` or `0e:80` to `0e:8f`, which stand for shared addresses and their slots.

**Fix** From level 6, no port or address pair gets such a MAC. The state machine refuses it and the parser does not, so a port that has one keeps it, and its file still applies.

**Test** `SharingMacsTest`.

**Cost** About one in a thousand random local MACs is refused. An older port with such a MAC is [kept from its slot](older-ports-mac-meets-a-slot.md), and only [an operator's export](old-export-with-reserved-mac-is-refused.md) makes it anew.
