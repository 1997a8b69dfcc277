# `ovs-ctl restart` undoes a change that arrived after it saved the rules

Status: open

**Found by** the testers of faults on hypervisors.

**How it showed.** A port that was disabled in that moment got traffic again, until a controller returned.

**Cause.** `ovs-ctl` dumps the rules, restarts the daemons, and puts the dump back. The dump is a read like any other, so nothing can hold changes
back after it. Controllers are shut out until the rules are back (`bridge_configure_remotes`).

**Fix.** Only a narrower window. The agent reads the switch's version up to ten times a second. If a restarted switch gets an older one, the agent
maps no interface until a controller has caught it up. That is a race with the end of the restoring. On a very busy machine nothing passed in 6 tries
of 8, and one of the others let 36 datagrams through in 50 ms, against 302 in 390 ms before. The table itself still goes back. Muting all ports
beforehand would win the race, but would leave them mute if the agent then died. Rules that cannot be saved would end the promise that this restart
needs no controller.

**Test.** `SavedRulesTest.guestsWaitForAControllerAndWhatWasRevokedDoesNotPass` failed without that. `theTableDoesNotGoBack` is expected to fail.

**Cost.** If a change does arrive in that moment, all guests of the hypervisor wait for a controller. The agent reads one more rule after changes.
