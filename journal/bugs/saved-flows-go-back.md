# `ovs-ctl restart` undoes a change that arrived after it saved the rules

Status: open

**Found by** the testers of faults on hypervisors.

**How it showed.** A port that was disabled in that moment got traffic again, until a controller returned.

**Cause.** `ovs-ctl` dumps the rules, restarts the daemons, and puts the dump back. The dump is a read like any other, so nothing can hold changes
back after it. Controllers are shut out until the rules are back (`bridge_configure_remotes`).

**Fix.** The older rules pass no packet, [whether an agent saw the change](saved-rules-pass-packets.md) or [not](unwitnessed-restart-undoes-revocation.md).
The table itself still goes back, and that has no fix: `ovs-ctl` writes it, and rules that could not be saved would make every restart wait for a controller.

**Test.** `SavedRulesTest.theTableDoesNotGoBack` is expected to fail.
