# A member that heard no chassis controller called a lost change installed, and withheld second events

Status: fixed

**Found by** the tester of the record.

**How it showed.** A follower was cut off from the chassis controllers, but kept its majority. A switch restarted and stayed empty, and 10 s after the leader knew that, the follower still said `installed: true`.
With some switch dead, its feed called a sound switch's change late, and then gave only empty pages.

**Cause.** Such a member knows only what the log has recorded. A wrong table is not in the log, and a dead switch keeps the log from recording what nobody asks about. Only a wait's "no" took account of the deafness.

**Fix.** The members that hear say in their `/status` whether they know of a wrong table. While one does, the deaf member calls nothing installed, and sends waits elsewhere. Its feed answers 503 once it owes a second event.
At first a read or a retry with no wait then got `installed: false` for a sound switch's change, as a tester showed. Those are now sent elsewhere too.
Refusing every "yes" of a deaf member would have been simpler, but the log's word is good while no table is wrong.

**Cost.** A deaf member probes the others twice a second, and not once. Any wrong table, of any tenant, stops its answers.

**Limit.** A member takes 3 to 4 s to conclude that it alone is deaf.

**Test.** `PortsUpTest.aMemberThatAloneHearsNoChassisControllerSendsItsClientsElsewhere`, which fails without either part.
