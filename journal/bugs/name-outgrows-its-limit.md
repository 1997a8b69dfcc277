# A name grew past its limit, and could then not be deleted or finish a migration

Status: fixed

**Found by** the testers of the clients and of storage.

**How it showed** 70 letters U+0958 were saved as 140 characters, which the parser refused.

**Cause** The length was measured before composing, which splits some letters, and in UTF-16 units.

**Fix** The length is measured after composing, in code points, and combining marks do not count; there may be 384 with them. Simply measuring after composing would have stranded the names that are stored already. Every one of those fits this rule.

**Test** `NamesTest`, over all of Unicode, and `TrueAnswersTest.aNameWorksAsItWasTypedAndAsItIsShown`, which failed without the fix.
