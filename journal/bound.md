# The 10 s bound, measured for 0.5.0

## What Open vSwitch writes

One Open vSwitch 3.1 with the user-space datapath and no traffic took 18 changes through Tern. They added or removed 24,000 to 60,000 rules, for security groups or for 4,000 ports.
`ovs-vswitchd` wrote 62,000 to 157,000 rules for each second of its CPU time, and 134,000 at the median. So the guarantee's 25,000 a second needs at most 40% of a core.
The machine was too busy for the times on the clock to mean much. Revalidation under traffic was not measured.
