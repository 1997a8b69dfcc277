# In a region, a zone that is cut off costs 7 s and many 429s

Status: open

**Found by** the runs of [the region](../region.md).

**How it showed.** A cut zone took 7.3 s, with 29,452 answers of 429, where earlier code took 2.8 s. A member that was cut off took 9 s to refuse, which is [a bug of its own](cut-off-member-holds-a-wait-too-long.md), and fixed.

**Cause.** Not known. The new leader had started 41 s before, and saved hardly more than was offered, so it may have been [cold](cold-cluster-passes-the-bound.md).

**Tried.** `tern bench --scenario zone --fault cut --scale 0.05 --hold 12s` ran on four cores, at 200 changes a second, and at 500 with `--wait-reachable`. After the warm-up neither drew a 429, and the slowest change took 0.6 and 2.0 s.
One run at 800 a second had three cores, which it nearly filled. Of 23,894 changes, 67 sendings got a 429, and 99.9% were installed within 2.4 s. The slowest, a subnet's move, took 5.9 s.
The rate of saving held through the cut, where the region's backlog hardly drained. So there was nothing to bisect.

**Test.** None. It has shown only on 87 machines.
