# An address pair read back as a value that was refused

Status: fixed

**Found by** the tester of the lower layers, by fuzzing.

**How it showed** `224.0.0.18/32` was saved, and shown as `224.0.0.18`, which is not a unicast address.

**Cause** Every /32 was printed without its prefix, and only the form without one is checked for unicast.

**Fix** The prefix is left out only for an address that a machine can have. What is stored already can so be written back.

**Test** `TrueAnswersTest.anAddressPairIsWrittenBackAsItWasRead`, which failed without the fix.
