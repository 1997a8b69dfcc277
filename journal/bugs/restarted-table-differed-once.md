# Once, a restarted switch's table differed from its earlier copy

Status: fixed

**Found by** a test on a busy machine.

**How it showed.** A restarted switch's table never equalled the copy that the test had taken before. Apart from that, `UpheavalsTest` once failed for no known cause. [The packet model](../packet-model.md) has since replaced it.

**Cause.** Most likely the test's: its copy includes the agent's tables 240 and 241, which are written after the others. The first run left no evidence, but the same symptom can be made at will.
With the agent held for a second as a guest was plugged in, the restarted table differed for good, by just that guest's two rules. With the copy taken after the agent had written, 15 restarts of 15 gave equal tables.

**Fix.** None in the product. `Site` waits for a new switch's tables to settle, and for a booted guest's port to be up. In 96 earlier restarts, many in mid-fill, no switch stayed unfilled.

**Test.** `Site.restart` compares the tables in every test that restarts a switch, and names the rules that differ.
