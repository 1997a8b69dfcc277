# One change from any tenant stopped all input controllers, and again at every restart

Status: fixed

**Found by** the testers of storage and of the clients' record, with random changes.

**How it showed.** A change deleted a router or subnet that was in use, and gave a floating IP to a port behind it. Or an operator's deleted a
gateway, and wrote a router of its external network. Every input controller ended with status 70, and ended again when it replayed the entry.

**Cause.** A change takes what it deletes out of the store, builds what it writes, and only then looks for references to what is gone. Three places
followed a saved resource's key while building, and found nothing.

**Fix.** `Resolver.referent` follows such keys, and refuses with `in-use`. It holds at every feature level, since no member of 0.4.0 ever got past
such an entry. Checking references earlier was ruled out: it changes which refusal an old log remembers, so members would diverge.

**Test.** `GuestsTest.whatIsInUseCannotBeDeletedBesideAWriteThatLeadsToIt`, and `StoredFormatTest.aLogThatStoppedRelease040OpensAndGoesOn`, on three
data folders at which 0.4.0 had just ended. Both fail without the fix.
