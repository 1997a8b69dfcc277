# One tenant's changes ended every tenant's way back

Status: fixed

**Found by** a tester of the limits. The failed write was seen by a tester of the operator's tools.

**How it showed.** A tenant moved a subnet of 100,000 ports with long labels 14 times. Another tenant's read and revert from two minutes before got a 410 at all three members, after waiting for up to 74 s. No log said anything.
A tenant could also push all others out of the 16 GiB, and one failed write ended a member's whole past.

**Cause.** All tenants shared one queue, one writer and one series of files. A group that found the queue full, or whose write failed, was dropped whole, and a search cannot cross a missing group.

**Fix.** What a tenant writes beyond its share of a file goes to a queue and files of its own, and only that is dropped when time or room is short. A failed write is tried again. Every loss is logged. See [the design](../shared-past.md).

**What a tester found in the first form.** A full room forgot one large deletion at once, labels that were not kept ended the list of tenants, and a tenant's revert could take a guest that a dropped part had. The design has each.

**What is left.** While a busy tenant's parts are dropped, another tenant's own revert across that time leaves its deleted ports for an operator to bind.

**Test.** `SharedPastTest`.
