# A try that arrives after its key has expired saves its change again

Status: open

**Found by** the tester of the fixes of the command line.

**How it showed.** After exit 4, `tern apply` was repeated at once with its key and `--patience 20m`. It got through after 635 s, was saved again, and enabled a port that somebody had disabled. So was a try that a stalled proxy held for 650 s.

**Cause.** A cluster keeps a key for 10 minutes, and a request does not say how old its change is. A repeat does not know when the first command began. Nor can a client call back what it has sent.

**Fix.** The client [stops after 10 minutes of its own](patient-change-is-saved-twice.md), which covers a repeat that begins at once. The rest needs a time in each request, which the cluster checks. That would rest on the client's clock, and was not built. `if_revision` prevents it.

**Test.** `TernClientTest.norIsARepeatThatBeganLateInItsKeysLife`, which is expected to fail.
