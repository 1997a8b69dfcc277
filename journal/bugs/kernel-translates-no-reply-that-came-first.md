# On the kernel, a server that had forgotten lost its answers through a new gateway

Status: fixed

**Found by** the packet model's seed 8302 on the kernel datapath, in round 3.

**How it showed.** The outside had opened a flow to a floating IP. After a failover the guest answered again, and then its switch forgot the flow. Its next answers were lost until the outside sent again. In user space they passed.

**Cause.** The new gateway's entry had seen only the guest's packets, so the kernel calls each of them new. It translates such a packet only if the action names the address, which needs `commit`.
An unproven reply must make no entry, so it went through with its inside address, and no rule let that leave.

**Fix.** If the entry says that the outside opened the flow, a rule sets the floating IP itself.

**Test.** `OpenersTest.aServerThatHasForgottenAnswersThroughAGatewayThatHasHadOnlyItsAnswers`, on the kernel.
