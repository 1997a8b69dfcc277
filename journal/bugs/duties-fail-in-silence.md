# A duty that failed said nothing, and one that hung stopped for good

Status: fixed

**Found by** a reader of the code. No trigger was found.

**How it showed.** It has not.

**Cause.** Nine duties kept the future of their last attempt, and asked only whether it was done.

**Fix.** `Attempts` logs a failure once until it changes, and gives an attempt up after 300 of the duty's turns.

**Test.** `AttemptsTest`.
