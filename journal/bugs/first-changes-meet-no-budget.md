# A cluster that had just started admitted large changes without limit

Status: fixed

**Found by** the independent check, which noticed that `AdmissionTest`'s model ran for 400 ms before every story.

**How it showed.** Without that wait, eighty large changes for one switch were all saved at once, and a bystander there waited over 20 s.

**Cause.** Nothing is deferred until the log has a budget. The first one was logged only when it was overdue, after 300 ms, and again a second later if the log had not been ready.

**Fix.** A controller that has heard no budget logs one at once, and again every 100 ms.

**Test.** `LargeChangesTest.eightyTenantsCannotFillOneSwitch`. The model no longer waits, in any story.
