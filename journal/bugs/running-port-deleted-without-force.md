# Deleting or patching a running port by name cut its guest off, with only a warning

Status: fixed

**Found by** the authors of the release, who listed it as known.

**How it showed.** `tern delete port` and a patch of its address or switch needed no `--force`.

**Cause.** Naming the port was taken for consent.

**Fix.** Both need `--force`, as every other way to cut a guest off does. Disabling a port still needs none: it has no other purpose, and a script
that shuts out a hostile guest must not begin to fail.

**Test.** `RunningGuestsTest` of the command, whose two rows for these now demand a refusal, and fail without the fix.

**Cost.** A script that deletes ports while they are up needs `--force`.
