# Late fragments for a former port ended its heir's flows through the router's address

Status: fixed

**Found by** `PacketModelTest`, in round 96 of its default seed, before any release had the rule. It showed on free cores only, and not with that conversation alone.

**How it showed.** A port was replaced, and the new one sent UDP through the router's address. The answer was lost, and the gateway's entry was gone.

**Cause.** A reply with no ports for a former owner makes the agent end the flow, by its addresses and protocol. In user space a later fragment reads as having no ports.
So a late UDP answer in fragments, in any conversation, ended every UDP flow between those two addresses.

**Wrong turns.** The address was first taken for a floating IP, and the heir's own fragments for the trigger. Tests of that story passed, and the model was told to
avoid it. A second reader objected, and pointed to the only code that deletes entries. The model's exception is gone again.

**Fix.** Later fragments ask nothing.

**Test.** `OpenersTest.lateFragmentsForAFormerPortEndNoFlowOfItsHeir`, which failed without the fix.
