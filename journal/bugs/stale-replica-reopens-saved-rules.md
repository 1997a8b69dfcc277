# A replica that lacked a revocation reopened a switch's saved rules

Status: fixed

**Found by** the tester of reach and healing, on a real Open vSwitch.

**How it showed.** One chassis replica was cut from the logical layer. With the agent down, a revocation was installed in the middle of `ovs-ctl restart`, and the other replica died.
The new agent sealed the saved rules, the stale replica removed the seal, and 150 of 150 revoked datagrams passed.

**Cause.** A replica repaired any table whose version was not past its own head. Only a switch with no version waited for the leader's commit point. But under a seal, the version need not be the last that the switch held.

**Fix.** A repair that finds the seal writes nothing, also when it reads the table back. The replica then asks for the commit point, reaches it, and repairs, as for an empty switch. One that hears no leader leaves the switch to its twin.
Asking before every repair was not chosen: an edit by hand must be repaired with no leader too.

**Cost.** A sealed switch is read twice, and stays dark while the input controllers have no majority.

**Test.** `WrongSwitchTest.aReplicaThatIsBehindLeavesSavedRulesSealed`, which fails without the fix.
