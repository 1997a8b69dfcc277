# A client that tried for over ten minutes saved its change twice

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** The first try of `tern apply --patience 15m` was saved, and its answer lost. The line stayed away for 11 minutes, and somebody disabled the port. The next try was saved again, and enabled it.

**Cause.** The client retried until its deadline, though a cluster keeps a key for 10 minutes. A long run of 429s, or a laptop's sleep, could do the same with the default patience.

**Fix.** Ten minutes after the first try that may have been applied, the Java client sends no more. It then says that the outcome is unknown, and offers no key. It goes by the wall clock, which also runs during sleep. A repeat with a given key counts from its own start. [Two more ways were closed later](late-try-outlives-its-key.md).

**Test.** `TernClientTest.aChangeInDoubtIsNotSentOnceItsKeyMayBeForgotten`.
