# A guard that was null or blank counted as no guard

Status: fixed

**Found by** a check of the promises against 0.5.0. The other cases came from trying every condition and option with no value.

**How it showed** A client whose variable for the revision was unset sent `if_revision: null`, and enabled or deleted a port that another had just disabled. So did `revision: null` and `revision: 0`, in the API and in files.
`?cascade=` deleted a tenant with all that it owned, and `?cursor=` skipped every event until then. `tern apply --dry-run=` saved the change, and `tern drain --to ,` used every switch.

**Cause** Each reader took "has no value" for "was left out".

**Fix** Three places refuse it, whatever the name: `OperationParser` for an operation's guards, `Routes` for every query parameter but `after`, and `BlankArguments` for every argument and variable of a command.
`revision: 0` now means what `if_revision: 0` does. The log holds parsed operations, so it replays as it did, and a retry of what 0.5.0 saved under a key still gets its first answer.

**Test** `TrueAnswersTest.soIsAGuardThatIsNull` and the two after it, `ApplyCommandTest.aGuardWithNoValueIsRefused`, `CommandLineTest.namesAMistakenArgument`.
