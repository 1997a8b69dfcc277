# A retry of a saved change got 409 `running`

Status: fixed

**Found by** the testers of the record and of the clients.

**How it showed** A change with `spare_running` was saved, the port came up, and the retry with the same key was refused.

**Cause** The trial ran before the log had looked the key up.

**Fix** From feature level 6 on, the log judges `spare_running` after it has looked the key up. Below that, if the trial finds a guest, `EarlierAnswers` asks the log for the key's answer. It sends the change inside a temporary refusal, which every release answers without applying or keeping anything.

**Test** `PortsUpTest.aRetryGetsItsFirstAnswerThoughThePortHasComeUpSince`, which failed without the fix. `SubmitterTest` covers the look-up at level 5.
