# One backup ran all three input controllers out of memory

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed** With 140 MB of state and a heap of 640 MB, `tern backup` ended each member in turn.

**Cause** The image was written into a growing array and then copied, which took three to four times its size.

**Fix** `Download` sends the image as it is written, one chunk at a time and as fast as the client reads. A member sends two backups at most at a time.

**Test** `HeldBytesTest.aBackupIsSentAsItIsWritten`, which failed without the fix. Two tests of `HttpServerTest` cover slow clients and broken downloads.

**Cost** The answer has no `Content-Length`, and its connection closes after it.
