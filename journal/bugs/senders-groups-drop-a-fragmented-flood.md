# A sender's groups make a fragmented flood vanish on every switch

Status: open

**Found by** a tester who compared Tern with Open vSwitch's source.

**How it showed.** A sender with ten groups broadcast a datagram in two fragments, beside 100 receivers with three groups each. Nobody got it, also on another switch. Open vSwitch logged "over 4096 resubmit actions".

**Cause.** A whole packet gets a pass of its own for each receiver, by a visit to the tracker. A fragment cannot, since the user-space tracker holds it back. So all receivers share one frame's look-ups, and each takes 8 + g × (3 + s) for g groups of its own and s of the sender. Past the limit the switch drops all of the frame's actions.

**Fix.** None was built, and the manual now has the true bound. To skip the sender's groups for a group that names none would take a rule for each group, which counts towards a tenant's limits, and would not help where they are named.
Pushing and popping an MPLS label makes Open vSwitch begin a new pass with no tracker. That could end it, but needs two more actions in the codec, the simulated switch and the tracer, and a trial on both datapaths.

**Test.** `WideFloodTest.aSendersGroupsCostAFragmentedFloodNoReceiver`, which is expected to fail.
