# Fragments for a shared address on the gateway can come only in part

Status: open

**Found by** the packet model.

**How it showed.** On the user-space datapath, an unfiltered port on the gateway had called the outside from a shared address, which another port there also listed. A reply came in two fragments,
of which the first had to be cut. Only a part of it arrived.

**Cause.** Not known.

**Fix.** None was tried.

**Test.** None of its own. `PacketModelTest` fails with `-Dtern.seed=501 -Dtern.conversation=62030`, for as long as its draws stay as they are. Other seeds may meet it too.
