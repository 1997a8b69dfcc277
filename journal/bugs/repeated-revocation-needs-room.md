# With no room for answers, a repeated revocation gets a 429

Status: fixed

**Found by** a trial in which ten tenants filled the room for kept answers.

**How it showed** Another tenant disabled a port that had 600 characters of labels, while its switch was paused. That was saved, and `tern apply --wait` exited with 5.
The same command, which the manual offers as the way to wait again, then got 429s. So did an operator's, once operators had filled their room too.

**Cause** The repeat changes nothing, so it takes no access away, and its long answer needs room like any other. The first change stays saved and gets installed.

**Fix** From level 7, a change that states something and alters nothing passes as a revocation does. Nothing tells a repeat from the `put` of a client that keeps Tern in step, so that passes too, where it got a 429.
This ends once the tenant's own answers have filled its room for refusals, so such changes leave it room to revoke.

**Test** `RevocationRoomTest.aRevocationCanBeRepeatedToWaitForIt`, which was an expected failure.
