# An input controller at a removed one's address blocks every new node

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** A dead input controller was replaced by one of a new name at the same address. Every `tern node add` then got a 400 about a shared port, and the status showed the removed member as a healthy follower.

**Cause.** A member still counts those of the file that it read at its start. And whoever answered at an address was taken for the node that was asked.

**Fix.** A new node's ports are checked only against the voters'. Each `/status` names its node, and an answer under another name is none.

**Test.** `RecoveryTest.aLostMachineIsReplacedAndThreeGrowToFiveUnderLoad` and `NodeProbesTest`.
