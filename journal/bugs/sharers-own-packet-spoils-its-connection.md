# A port that listed a shared address could lose its own connection to it

Status: fixed

**Found by** the packet model.

**How it showed.** A guest was a client of an address that it also listed, while it was not standing by. When the server's switch forgot the connection,
the replies stopped, though the client's switch should have known it.

**Cause.** Its packets were copied to every port that lists the address, itself included. The copy never came out, but it passed the port's filter first,
which then remembered the port as its own peer.

**Fix.** A port gets no copy of what comes from its own MAC.

**Test.** `GuestsTest.aPortThatAlsoListsASharedAddressKeepsItsConnectionToIt`. It fails without the fix.
