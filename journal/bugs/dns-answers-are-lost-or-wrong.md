# Three kinds of DNS answer are lost or wrong

Status: fixed

**Found by** the tester of the hypervisor's services.

**How it showed.** A guest that asked 100 times a second for a name of 100 ports lost half of its queries. On a network with an `mtu` of 576, a longer answer never came. And a tenant's own domain got NXDOMAIN, which denies all names below it.

**Cause.** Each query read all those rules again, and was charged for it. The room for an answer came from the query alone. And only a name's parent was looked for among the domains.

**Fix.** Long readings are kept until the switch's version changes. An answer over 512 bytes is held against the network's `mtu`, and truncated. A domain of the tenant's gets an empty answer in place of NXDOMAIN. A name above such a domain is still the resolvers' to deny.

**Cost.** Up to 32 readings in memory, and one more question to the switch for each NXDOMAIN or long answer.

**Test.** `NameServerTest.anOwnDomainIsNeverDenied` and `aDatagramFitsTheNetwork`, and `ServicesTest.aNameThatManyPortsShareStaysFresh`. That guards the kept readings; the rate was measured only by hand, with 400 answers to 400 queries.
