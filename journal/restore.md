# Numbers after a restore

## The problem

A restored cluster went on counting where its backup stopped, so it gave out the very tunnel keys, MACs and port
numbers that the old cluster had given out after the backup. A VM that outlived the restore ended up in another
tenant's network. A cluster founded anew did the same from 1. `adopt --dry-run` compiled only this cluster's own
configuration, and so said that nothing would be removed.

## Options

| option | |
| --- | --- |
| Read the keys in use from the switches | Exact only for switches that are up and known, and the backup may know neither. Every change would wait for it |
| Put the cluster id in the tunnel | Exact, but adopted and unadopted switches could no longer talk, even within a network that both know |
| Skip a fixed distance | Two restores of one backup would collide |
| **Skip a distance drawn from the new cluster id** | Needs no switch, and replays from the log |

The last was built, and the others only reasoned about. A restore moves the tunnel keys, the port keys that MACs are
made of, and each switch's seats on by between a quarter and three quarters of their range. That is certain to
miss what the old cluster gave out, unless it made over 4 million networks and routers, or 8,000 bindings on one
switch, after the backup. A newly founded cluster knows nothing of the old one, and can only start at a random
place. Its packet reaches a wrong port only if the tunnel key (23 random bits) and the MAC both repeat. An allocated MAC adds
30 more.

A switch has too few seats for chance to be enough, so the chassis controller also mutes a wrong interface before its
seat gets rules; see [seats.md](seats.md). Addresses inside a subnet are not skipped: they stay within one tenant.

`RestoreTest` lets a second tenant repeat the first one's steps, with the same MACs, beside a switch that is not
adopted yet. With the skip taken out, the first tenant's packets arrive at the second one's VM.

## The dry run

The chassis controller reads the switch's table when it is asked, and compares it with what it would write. Doing
that for every foreign switch all the time would have saved a question in the protocol. But the counts change with
each change that the operator applies again, and the dumps would compete with the adoptions themselves.

## What is left

A port that 0.2.0 bound serves whichever interface has its number. If a backup holds such a port, and the number
has since passed to another VM, adoption joins the two. Giving those ports seats at a restore would instead cut off
every VM that is still plugged by number, and `tern label` could not find them again.
