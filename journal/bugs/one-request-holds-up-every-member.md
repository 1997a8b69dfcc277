# One change within all limits froze every input controller, and again on replay

Status: fixed

**Found by** the tester of storage (labels) and the tester of overload (rule edits). The other shapes came from reading.

**How it showed** 20,000 patches of one resource held the apply thread for 25 s to minutes, at every member.

**Cause** Work that grew with the operations times the size of what they touched:

- Each patch copied all labels so far. Each `add_rules` hashed the whole group, and rules can be chosen to hash alike.
- Each parent decoded all its referrers again: 600 replaced groups that 330 large ones name, or a tenant that is deleted over and over.
- Each new outside address searched a nearly full pool from its own start.
- Each datapath that was registered again sorted all unsettled releases.
- The estimate of rewritten rules scanned all of a tenant's counts for each group.

**Fix** Labels are a persistent map, and `EditedRules` edits a draft's rules in place, keeping duplicates as before. Referrers are decoded once,
`FillingRing` remembers what is taken, and the releases and counts are gone through once for a change. Rules have an order, so a
hash map keeps colliding ones in a tree. `Claim` uses the seeded hash in place of a plain product. No result changes, so it holds at every level:
`experiments/schema/same` agrees with 0.4.0, on logs that now include duplicate rules.

An operator could still name thousands of full groups in one short change. From feature level 6 that has a limit, of a million rules and routes.

**Test** `WorkOfAChangeTest`, whose cases take from 5 s to over 40 s without the fix, or are not refused. The 600 replaced groups went from
2.4 s to 0.2 s, which was never past the bound of 3 s. The estimate's scan and the two hashes have no test of their own.
