# A machine's call through a router waits for its guest's migration to end

Status: open

**Found by** `ProviderModelTest`, in round 121 of seed 0.

**How it showed.** A physical machine opened a TCP connection through a provider network's router, to a guest of another network that already ran at its migration's destination. The SYN-ACK was lost.

**Cause.** A destination stores no SYN until the port is bound there, so the SYN-ACK is an unproven reply. `Segments.barred` drops it on the router's gateway, which tracks nothing and cannot see that the sender is arriving. The client's next SYN after the binding should get through.

**Fix.** None was tried. The router could let out an unproven SYN-ACK, as `ProviderPort.answeringOnArrival` does, if no other sender can make one.

**Test.** `ProviderModelTest` with `-Dtern.seed=0`, which stops there.
