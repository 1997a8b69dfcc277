# A group read as installed while a change in it did not

Status: fixed

**Found by** the tester of the record.

**How it showed.** A port was unbound from a hung switch, and the client repeated that request. Both answers said `installed: false`. Whenever the repeat shared its group with another tenant's change, `GET /v1/groups/N` said `true`.

**Cause.** A group was awaited as one change. It counted as a repeat only if all its changes did, so it lost the wait for the switches that the repeat's tenant had left.

**Fix.** A group joins only changes that wait by the same rules, and waits for each such sort. That also keeps a change that names no tenant apart, which after a restore waits for more than its neighbours.

**Test.** `ChangeScopeTest.aGroupWaitsForAllThatEachOfItsChangesDoes`.
