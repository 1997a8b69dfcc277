# When an overload sets in, over one refusal in a hundred takes 4.5 s

Status: open

**Found by** `OverloadTest`, which wants 1 s at p99.

**How it showed.** On a free machine of 32 cores, both of its cases took 4.51 s at p99. Every accepted change was in time.

**Cause.** Not traced. The time is the longest that a change may queue, so these had been told to stay. A sudden slowdown looks like a stall at first, and through a stall, such as an election, nothing may be refused.

**Fix.** None. Remembering a flood for 6 s did not end it. The API promises 4.5 s. In three overloads of a minute at full size, the p99 was 0.4 to 0.6 s.

**Test.** `OverloadTest`, whose limit on refusals is expected to fail.
