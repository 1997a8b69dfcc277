# A migrating port with no group got data out

Status: fixed

**Found by** the tester of packets.

**How it showed.** At its destination, the port's SYN-ACKs with data reached a host whose SYN had been dropped.

**Cause.** The destination has not seen the SYN, so it passed the SYN-ACK for the other end to prove. It asked no group, and a gateway proves any SYN
that it has seen.

**Fix.** The SYN-ACK is judged by the ingress rules, from its own headers.

**Test.** `GatewayMemoryTest.aMigratingPortAnswersOnlyWhatItsGroupsLetIn`. It fails without the fix.
