# Fewer bundles, reports and ticks; slow switches

## The limits on paper

From [the floor's units](floor.md): a bundle costs its driver 23 µs and its switch 42, nearly whatever it holds, and a change reaches 42 switches.

| | Sum | So |
| --- | --- | --- |
| 20,000 changes a second, a bundle for each update | 840,000 × 65 µs, or 55 cores | only merging can carry it |
| the same, a bundle for each switch every 40 ms | 100,000 a second: 2.3 cores of drivers, and 4.2 of switches | whatever the rate |
| a change to 805 switches | 805 × 42 µs on 11.6 cores, or 2.9 ms | the simulated switches set most of it. Nothing here shortens it |
| idle: each of 4,000 switches is probed every second, and by its standby every third | 5,300 × 23 µs, or 0.12 cores | the price of finding an edit within 2 s |

## Measuring

The designs took turns of 2.2 s within each run, three each, on 4,000 switches and an otherwise idle machine of 32 virtual cores (`experiments/chassis-turns`). The checker was not run.
Times are those of the answer to `wait=installed`, for tenants on ten switches beside the usual load. They include [the commit of that answer](installed-in-the-log.md). Cores are all controllers', without compilers.
Each cell has three runs. In the first of each kind the host was short of cores, and at the high rate that run collapsed. The first row of a table had the first turn, on colder code, which shows in its p99.

## A rest between bundles

[The window](bundle-window.md) merges only once the switches' or the drivers' cores are full, and everything then waits for a core. At 12,000 changes a second, with about 200 samples a cell:

| Least time between a switch's bundles | Bundles a second, thousands | p50, ms | p99, ms | Drivers' cores | All cores |
| --- | --- | --- | --- | --- | --- |
| none | 50; 132; 128 | 218; 71; 68 | 1,847; 141; 188 | 3.8; 6.3; 6.2 | 12.3; 14.1; 14.2 |
| none, and reports as before | 51; 141; 136 | 213; 61; 68 | 1,615; 168; 125 | 4.1; 6.5; 6.6 | 13.2; 14.4; 14.6 |
| 20 ms | 46; 100; 101 | 197; 53; 50 | 1,803; 88; 74 | 4.0; 5.6; 5.6 | 13.3; 13.5; 13.5 |
| 40 ms | 47; 68; 68 | 94; 67; 67 | 3,137; 84; 88 | 4.0; 4.5; 4.6 | 12.9; 12.4; 12.5 |

The guess had been that a rest would trade time for cores. It gains both. It is now none up to 20,000 updates a second on a driver, which is three times the usual load, 20 ms at this table's, and 40 at most.
That curve is drawn through one measured rate, and was itself run only in simulation. It was not timed at 20,000 changes a second.

## Reports that end a wait

An input controller used to say only up to which group it waited, and heard every step towards that. It now names the tenants of up to 2,000 waits a second, divided by the chassis nodes, and hears when a shard has finished with one. Beyond that it asks as before.

| At 2,000 a second | Cores: confirmations | Cores: compute loops | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| named | 0.28; 0.25; 0.25 | 0.86; 0.83; 0.86 | 12.6; 9.4; 9.5 | 46; 26; 25 |
| as before | 0.44; 0.40; 0.41 | 1.00; 0.99; 1.01 | 11.9; 9.5; 9.7 | 27; 19; 19 |

Later turns with named waits had the p99 of the second row, as in the last table. At 12,000 a second the two steady runs saved 0.07 cores of each.

## Idle ticks

A driver with nothing going on now sleeps until its turn to ping, and such a node reports every 100 ms. Turns were 1.5 s, just after the load, so collectors blur the last column.

| Cores | Drivers | Compute loops | Confirmations | All |
| --- | --- | --- | --- | --- |
| sleeping | 0.18; 0.15; 0.16 | 0.12; 0.10; 0.11 | 0.07; 0.06; 0.06 | 0.60; 0.75; 0.64 |
| as before | 0.28; 0.23; 0.26 | 0.16; 0.13; 0.15 | 0.10; 0.07; 0.09 | 0.82; 0.66; 0.77 |

Twins still tell each other how they stand every 10 ms, since a takeover is counted in those ticks.

## Slow switches

The guess was that switches which are short of CPU fill the window. In simulation they do: when one change meets 50 of them, another tenant's takes 10 ms in place of 1.4.
So a switch whose bundles take over eight times the driver's median, and 5 ms more, now takes only a fraction of a place. That brings it under twice calm's (`SlowSwitchesTest`).

**Under the usual load the guess was wrong, and the change gains nothing.** Probably those switches then nearly always have a bundle out, so that few ask for a place at once. With a quarter of them running 10 ms in each 100, for changes that avoid them:

| | p50, ms | p99, ms |
| --- | --- | --- |
| calm, from the table above | 11.9; 9.5; 9.7 | 27; 19; 19 |
| a fraction of a place, which had the first slow turn | 12.3; 10.4; 10.3 | 32; 23; 22 |
| whole places | 12.8; 9.8; 10.0 | 27; 21; 19 |

It stays for the bursts. What slowed the runs on separate machines is still not known. `tools/slow-switches.py` repeats this on any build.

## Reading tables

A third of a driver's time in a restart went to the buffers around each listed rule's parts. Those are now copied directly. That was done from the profile, and not timed.
