# A visitor on a shared network takes calls to the owner's names

Status: fixed

**Found by** a tester of the Neutron driver.

**How it showed.** A visitor named its port `db`. The owner's guests on a private network got that address beside the one of their own `db`, and the visitor took 8 of 20 calls.

**Cause.** `network_names_only` limited what a port sees, and not who sees it.

**Fix.** The note with such a port's name has a flag, and the agent tells that name only on its network. There the visitor's name still comes before one on another network. And over 256 visitors of one name can still crowd the owner's out of an answer, though they get no call by that.

**Test.** `ServicesTest.suchAPortsNameIsKeptToItsNetworkToo`.
