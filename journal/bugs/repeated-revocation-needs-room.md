# With no room for answers, a repeated revocation gets a 429

Status: open

**Found by** a trial in which ten tenants filled the room for kept answers.

**How it showed** Another tenant disabled a port that had 600 characters of labels, while its switch was paused. That was saved, and `tern apply --wait` exited with 5.
The same command, which the manual offers as the way to wait again, then got 429s. So did an operator's, once operators had filled their room too.

**Cause** The repeat changes nothing, so it takes no access away, and its long answer needs room like any other. The first change stays saved and gets installed.

**Not tried** A change that alters nothing could also be answered without its resources. But every `put` of a client that keeps Tern in step is such a change, and would lose its `resources` where it now waits.

**Way round** Follow the first change's group in the events, or send the repeat without a key.

**Test** `RevocationRoomTest.aRevocationCanBeRepeatedToWaitForIt`.
