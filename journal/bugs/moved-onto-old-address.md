# Logical controllers never dialed a moved input controller whose old address another had used

Status: fixed

**Found by** the tester of the log's fixes.

**How it showed.** Members moved under their names, and two took an address that another had left. After one crash, saved changes reached no switch.

**Cause.** [The cluster file's address](lower-layers-forget-new-inputs.md) counted as a proxy for a member if whoever answered there had named that
member. But each input controller names all the voters.

**Fix.** Only a sender's word about itself counts. It has always named itself first.

**Test.** `ChoosingSendersTest.anotherSenderAtTheFilesAddressIsNoProxyForOneThatHasMoved` (`tools/mutants 1 a-senders-word-on-itself`).
