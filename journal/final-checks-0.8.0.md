# The final checks of 0.8.0

## The independent check

Someone who wrote none of the code brought [the list of promises](promises.md) up to date, and read the last changes for a loss, a leak or a wrong answer.
[The check in mid-round](mid-checks-0.8.0.md) came before.

### What the reading found

It covers `e1bf37e4` to `415e990b`, and no later fix.

| Change | Finding |
| --- | --- |
| [The stored term led](bugs/restarted-leader-forgets-that-it-resumed.md), and [relayed receipts](bugs/rebooted-member-without-a-witness-is-outvoted.md) | None |
| [Voters that wait for the winner](bugs/slow-disks-and-a-pause-cost-many-elections.md) | None. It only refuses pre-votes, for one timeout at most |
| [The chassis layer's floor](bugs/put-back-table-without-a-leader.md) | No write passes it. Its proof claimed too much: the two runs are alike only if neither a disk nor the agent has noted the newest group. The text now says so |
| [A full disk during a snapshot's copy](bugs/full-disk-stops-a-copying-member.md) | Nothing is lost. A file that cannot be made still stops the member, as that page says |
| [A tap that is set up again](bugs/user-space-switch-sets-a-new-tap-down.md) | None. News that overflows the agent's socket is lost, as if the agent were away |
| [Turns by age](bugs/modest-payer-starves-after-ten-seconds.md) | No wrong answer. The median is of the payers that wait, so floods that are over half of those keep their turns by age |
| [Floods](floods.md), against the nine findings of their review | Seven are mended. DHCP is [only half mended](bugs/guarded-port-can-serve-dhcp.md). The mending of shared addresses with no router [made a new bug](bugs/routerless-subnet-asks-as-its-gateway.md). `77cd3532` has since mended both |

With broadcast, a pair's range may also claim another's virtual IP, or an unbound or disabled port's address. In 0.7.0 Neutron's driver gave a range only its own project's reserved addresses. The manual called all these free, and now names them.

### Tests that were changed

| Test | Verdict |
| --- | --- |
| `InstallTest.withoutALeaderANodeThatHasJustLoadedStillRepairs`, replaced by three | **Weaker in one point:** they ask for a report within 2 s where it asked for a repair. That is what C6 promises, and the changelog lists the loss. They are stricter on C7, and still ask a running twin for the repair |
| `WitnessedTest`, `ForkedLogTest`, `QuickRefusalsTest`, `FullDiskTest` | As strict. The old cases keep their steps and assertions |
| `UnreadOutputTest` | As strict. The output is still a full pipe that nobody reads |
| `ProviderNetworkTest` | As strict on Tern. Its tagging bridge no longer learns addresses, but the one between the hosts does, and no ping may be lost |
| `OpenersTest`'s call through a migrating appliance | It is an expected failure, and now runs only in user space. No test holds the kernel to that case |
| Tempest with no filtering | One scenario that could pass by chance has made way for another, and each must now fail in a ping |
| The packet model | No verdict changes without floods. With them it excuses the very bytes that an open neighbour has sent, which is sound. It also excuses any ARP or solicitation from a MAC of the network, so it cannot notice a false claim |

No seed of the model with floods had played to its end by then. [One has since](floods.md#the-packet-model), and seed 3 has played past its stray solicitation.

### The runs

| At | Run | Result |
| --- | --- | --- |
| floods, just before they landed | The tracer, with an open port's DHCP request and a filtered port's answer | The answer arrived, which showed the bug above |
| the same | `testing/record --seed 14400 --control --seconds 25 --writers 6`, in a trial that also opened ports | **Failed** only the 10 s: 2 of 37 probes took 11.6 s. Other work filled its six cores at a higher priority, and it saved only 152 changes. It was not repeated |

The reading judges no packet on a real switch, and no time.
