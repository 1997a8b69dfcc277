# In a region, a zone that is cut off costs 7 s and many 429s

Status: open

**Found by** the runs of [the region](../region.md).

**How it showed.** A cut zone took 7.3 s, with 29,452 answers of 429, where earlier code took 2.8 s. A member that was cut off took requests for 9 s.

**Cause.** Not known.

**Fix.** Not tried. Bisect from `d7bb6038`.

**Test.** None. It has shown only on 87 machines.
