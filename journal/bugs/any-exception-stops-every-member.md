# Any exception in the state machine stopped every input controller, and again at each restart

Status: fixed

**Found by** the list of known bugs, and by three triggers that the testers of storage and of recorded requests found.

**How it showed** The entry was committed, so each member met the exception again when it replayed its log.

**Cause** `Transaction.run` rolled back only for refusals.

**Fix** It now rolls back for any exception that comes while the store is whole, logs it, and answers 500 with a fixed text. The answer is not kept
under the key, so a mended release can accept the retry. An exception halfway through a write to the store, or after the change took effect, still
stops the process: going on could give wrong answers. A release that mends such an exception must do so at a new feature level.

The project's generator had never found the triggers, since its changes seldom touched neighbours. `DenseChanges` draws every kind, verb and field
over two or three names.

**Test** `UnforeseenExceptionTest`, which fails without the fix, and `DenseChangesTest`. One run of 600 seeds, or 2.4 million changes, met no
exception and left no trace of a refusal.
