# A router's `external_ip` with no `external_network` took its way out away, and the repeat got a 400

Status: fixed

**Found by** the tester of clients, with random requests.

**How it showed** `PUT` of a router with only `external_ip` got a 200 and lost that address. The same request then got a 400, though a put may be repeated as often as one likes.

**Cause** `external_ip` is kept by a put. `RouterSchema` could not tell a kept one from a given one, and let both pass if the router had a way out.

**Fix** `StrayAddresses` refuses it the first time too, as an `ofport` with no `switch` is. It does so before the log, so old logs replay as they did, and a retry still gets its first answer.
Taking both requests was the other choice. But then a forgotten field would cost a tenant its public address, with a 200.

**Test** `TrueAnswersTest.anOutsideAddressWithNoNetworkIsRefusedTheFirstTimeToo`. It fails without the fix.

**Cost** To take a way out away by editing an export, remove both fields. The changelog says so.
