# While no chassis controller of its shard is heard, a dead guest's port reads as up

Status: open

**Found by** the list of known bugs.

**How it showed** With both replicas of a chassis shard down, its ports keep their last `up`. The status says `installing: false` meanwhile, but a read of the port says nothing.

**Cause** `up` is true or false, and only a chassis controller's word changes it.

**Fix** None. Two were worked out and not built. Recording the ports as down would be wrong for every guest that still runs, which is nearly all: `spare_running`
would stop guarding them, and a member that alone is cut off from the chassis layer would fight those that hear it. A third value, or a field beside `up`, would be true.
But it changes what every client reads and writes back, and needs port events of its own.

**Test** `PortsUpTest.aDeadGuestDoesNotReadAsUpWhileNoChassisControllerIsHeard`, which is expected to fail.
