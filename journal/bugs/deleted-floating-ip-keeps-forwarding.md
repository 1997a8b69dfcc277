# A deleted floating IP went on forwarding, and took the next project's callers

Status: fixed

**Found by** the tester of the Neutron driver.

**How it showed.** One client associated a floating IP while another deleted it. Tern kept it in 19 of 30 races.

**Cause.** Neutron's transactions read the database as it was at their start, and write it as it is. The deletion looked for the address's tenant in that old view, found none, and left no mark.

**Fix.** Every read that the driver makes in a request's transaction takes a shared lock, and so sees what is committed. A deadlock makes Neutron repeat a request. One read stays unlocked: the count of ports that share a virtual IP has no index. A race over that limit ends as a port in `ERROR`.

**Cost.** At first, 24 requests from 8 clients met up to 36 deadlocks, and took up to four times as long. Three things ended that. A new rule, address, subnet or interface locks its parent first. A port's transaction locks the subnets first, as Neutron does. And Neutron's write of a subnet's `in_use` no longer counts as a change. Eleven of twelve such loads now meet no deadlock, and the last met two. None is more than a sixth slower than before.

**Test.** `tests.quick.test_races` holds two requests on two servers just before their commits, and compares both APIs afterwards. `tests.long.test_races` does so for every pair.
