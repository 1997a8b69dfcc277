# A name was written, and not found at the same URL

Status: fixed

**Found by** the tester of the clients.

**How it showed** `PUT .../cafe%CC%81` gave 200, and `GET` of that URL 404.

**Cause** Writes composed the name, and reads took the path as it was.

**Fix** `Routes` composes every variable of a path. So are `after`, a trace's `to`, the audit's `caller`, and the names in a body that must agree with its URL. Blanks around a name are dropped, as in writes. That first let a blank tenant stand for the cluster in the calls for tokens, as a tester of the fixes found; a blank variable is now a 400.

**Test** `TrueAnswersTest.aNameWorksAsItWasTypedAndAsItIsShown`, which failed without the fix.
