# An outside address that a put named was dropped or replaced, and the repeat got a 400

Status: fixed

**Found by** the tester of clients, with random requests.

**How it showed** `PUT` of a router with only `external_ip` got a 200 and lost that address. One that changed `external_network` and left the address in got another address, as did a floating IP.
The same request then got a 400, though a put may be repeated as often as one likes.

**Cause** A put keeps the address. `RouterSchema` and `OutsideAddressAllocator` could not tell a kept one from a given one.

**Fix** From feature level 6, a given address is used or refused, as a port's is. Taking both requests was the other choice. But then a forgotten field would cost a tenant its public address, with a 200.
A first fix refused the router's case before the log. It could not judge the other, which needs the state.

**Test** `TrueAnswersTest.anOutsideAddressWithNoNetworkIsRefusedTheFirstTimeToo` and `anOutsideAddressThatIsNamedIsNotReplacedInAnotherNetwork`. Both fail without the fix.

**Cost** To change or remove the network by editing an export, remove the address too. The changelog says so.
