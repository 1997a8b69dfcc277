# A refusal said that a port "is up", though it read as down

Status: fixed

**Found by** the check of a record of clients' requests.

**How it showed** `spare_running` refused a change to a port that had `migrating_to` and no interface.

**Cause** Such a port counts as running, since its guest may be at either end. Neither the message nor the manual said so.

**Fix** The message says "is running", and the manual says what that means.

**Test** `SparingTest`, which holds the message.
