# A user-space switch drops tunnel traffic when a device of its host changes

Status: open

**Found by** the audit of 0.4.0.

**How it showed.** A live migration lost a ping now and then, when the destination's tap was made. The migration tests had been changed to make it
before they counted.

**Cause.** Any change of a link makes Open vSwitch 3.1 empty its routes and read them again (`name_table_change` and `route_table_reset` in
`lib/route-table.c`; 4.0 still empties them first), and a tunnel has no route meanwhile. While 60 devices came and went, 34 of about 14,000 datagrams were lost, at the sender's host and at the receiver's alike.

**Fix.** None in Tern. An added route alone does not help: it outlasts the emptying, but each route that goes also takes its device off the list of those where tunnels end
(`rt_entry_delete__` in `lib/ovs-router.c`), and the host always has a route for its own address. That list is consulted before any of Tern's rules. With `--disable-system-route` as well, the same two runs lost nothing, so the manual now
gives that setting, and `tern-attach` says if it is missing. It is an option of the daemon, which the agent cannot set. The rack's switches run with it, and `LiveMigrationTest` again makes the tap in the manual's
order, while pings count.

**Test.** `SwitchCachesTest.aTunnelLosesNothingWhileDevicesOfItsHostComeAndGo`, on a switch without the setting. It is expected to fail.

On starved cores, `stories.py upgrade` [can lose a few packets](../story-losses.md) when a device of the host changes, also with no upgrade and with `--disable-system-route`. The likely place is Open vSwitch's output to a tap of its own in another namespace.
