# `tern delete -f` deleted what had changed since its `revision`

Status: fixed

**Found by** the tester of the clients, as a way round [the API's fix](delete-ignores-revision.md).

**How it showed.** A port was exported and then changed by someone else. `delete -f` of the export deleted it, also under an explicit `if_revision`.

**Cause.** The command kept only the kind, tenant and name of each put.

**Fix.** It keeps both conditions, except `if_revision: 0`, which only makes a put create-only. `--overwrite` drops each `revision`, as it does for `apply`.

**Test.** `ClientCommandsTest.aFileDeletesNothingThatHasChangedSinceItsRevision` failed without that.

**Cost.** A script that deletes by an old export needs `--overwrite`.
