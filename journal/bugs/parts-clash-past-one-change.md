# `apply --in-parts` could still give away an outside address or `ofport` that a later part names

Status: fixed

**Found by** the author of [the fix for smaller files](parts-give-away-outside-address.md), at its limit.

**How it showed** A file had 4,000 tenants, each with a router that named no outside address and a floating IP that did. The first part saved 19,998 operations, and the second was refused: "100.64.13.15 is taken by router t0004/r".
Nothing is lost, and the command says what it saved. With 3,000 tenants the file goes through. An export names every such value, and is not affected.

**Cause** A floating IP cannot be saved before its port's router. Once such pairs fill more than one change, a router is given its address before the last floating IP has named its own.

**Tried** Two orders of the parts, which mended every smaller case. No order mends this one. Two other ways were rejected, and not built. Saving each floating IP first without its port would cut off one that exists.
Having the command choose the routers' addresses would need the cluster's state, and a repeated command must find the same parts.

A dry run of each such part then stopped the command before the clash. That did not apply the file, and another's change between the dry run and the part altered what was allocated.

**Fix** From feature level 7, an operation's `avoid` lists values that its change must not allocate, and `LaterValues` fills it from the later parts. The cluster still chooses, so its checks on released values hold, and the parts depend on the file alone.
It is on an operation and not on the change, so dry runs, replays and the feature level needed nothing of their own.

**Test** `PartsTest.whatMustGoAheadAndFillsMoreThanOneChangeKeepsClearOfTheRest` applies such a file to a state machine. `AllocationTest.aChangeAllocatesNothingThatItIsToldToAvoid`.

**Limit** In the middle of an upgrade such a part is refused. Another client's change can take a value until its part is saved.
