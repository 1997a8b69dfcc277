# A try that arrives after its key has expired saves its change again

Status: fixed

**Found by** the tester of the fixes of the command line.

**How it showed.** After exit 4, `tern apply` was repeated at once with its key and `--patience 20m`. It got through after 635 s, was saved again, and enabled a port that somebody had disabled. So was a try that a stalled proxy held for 650 s.

**Cause.** A cluster keeps a key for 10 minutes, and a request does not say how old its change is. A repeat does not know when the first command began. Nor can a client call back what it has sent.

**Fix.** The client [stopped after 10 minutes of its own](patient-change-is-saved-twice.md), which covered a repeat that begins at once. Two things were added.

- The key that a command prints ends in the time of the first try that may have been applied. A repeat counts from that. A time inside the key itself was not chosen: a key is made long before its change is in doubt, as for a late part of an export.
- Each try has the header `Tern-Not-After`, 9 minutes after that first try, and a controller refuses one that arrives later. The last minute is for the way to the log, which may take 30 s, and for a client's clock that is ahead. The refusal has the controller's time, so a client whose clock is behind loses only one try at each controller. Asking for the time first would have cost every change a round trip.

**What remains.** A request with no time, such as a repeat with a key of the user's own, looks exactly like a new change that uses an old key again. Only keeping every key for ever could catch it. The manual states that. A client's clock that is over 30 s ahead leaves a gap of the excess, and 0.7.0's controllers ignore the header.

**Test.** `TernClientTest.norIsARepeatThatBeganLateInItsKeysLife`, which now repeats with the printed key, `aTrySaysHowLongItIsGoodByTheClockOfAControllerThatCalledOneLate`, and `ConditionalRequestsTest.aTryThatWasHeldForTooLongSavesNothing`.
