# The manual's runs for 0.5.0

`testing/manual/run` follows [operations](../docs/operations.md) and [recovery](../docs/recovery.md) from the release archive, with TLS and under load. After each procedure it adds a hypervisor,
binds and revokes a port, and reboots every controller. It fills five cores.

These runs had the archive of `24d3cad4`, unless another is named, and most followed one another in the same cluster. A time in seconds is a pass.

| Procedure | Calm | With `--kill` |
| --- | --- | --- |
| deploy | 41 | never: the script starts its kills afterwards |
| certificates | 178 | 244, at `db2a4740` |
| resize | 81 | 92 |
| upgrade from 0.4.0, going back once | 217 | 248 |
| upgrade from 0.3.0, going back once | 207 | 252 |
| replace | [failed at its last check](#what-failed); 114 in a new cluster, at `db2a4740` | 149 |
| grow | 131 | 115 |
| twin | 61 | 85 |
| twin_keep_first | 64 | 87 |
| trust | 64 | 123 |
| lose_disks | 65 | 97 |
| go_back | 63 | 126, after [a fault of the script](#what-failed) was mended |
| put_back | 90 | 92 |
| go_on_from_absent | 91 | 126 |
| restore | 97 | 111 |
| restore_twice | 90 | 128, at `db2a4740` |
| restore_elsewhere | 87 | 88, at `db2a4740` |

At `24d3cad4` the load made 34,081 changes. None was lost but where a procedure gives changes up, and no simulated switch had a wrong table. Outside the outages that the procedures cause, the slowest took 5.2 s.

No other run was repeated on the fixes that came after `24d3cad4`. Labelling the interfaces of 0.2.0 is in no run.
At earlier commits, `replace`, `restore` and `lose_disks` also passed in the middle of an upgrade from 0.4.0.

With real taps and open connections, `stories.py upgrade` and `upgrade_killed` passed from 0.4.0 and from 0.3.0 at `ab40fb96`, and lost none of 166,000 datagrams.

## What failed

The first two are of `24d3cad4`, and the others of earlier commits.

| Run | Cause |
| --- | --- |
| `go_back` under `--kill` | The script killed the member that `trust-disk` names, and gave the command again before that ran. It rightly failed. Waiting in the command would have the member act before it has heard of the other disks, so the script now waits |
| `replace`, after restores in the same cluster | The replacement worked. The script then asks the audit trail for the cluster's first port, but the trail is not in backups, and `tern audit` listed its gaps. Run `replace` before any restore |
| `begin_upgrade restore`, from 0.4.0 | [The older tier disowned a new switch](bugs/older-tier-disowns-switch-after-restore.md) |
| `--kill 5 grow` | [`members set` gave up on a member that restarted](bugs/members-set-gives-up-on-restarting-member.md) |
| `go_on_from_absent` | [A rebooted member hid the doubt](bugs/rebooted-member-hides-doubt.md) |
| deploy, from 0.3.0 | The script's `ovsdb-server` lacked the options that `ovs-ctl` gives it, so 0.3.0's listener never opened |
| `begin_upgrade`, from 0.3.0 | A hypervisor that only the new manual had attached never had a port up. The old tier needs 0.3.0's database listener, which the manual now says |

`tern_input_unserved_logical_shards` was suspected of staying at 1 beside a tier of 0.3.0. The run now checks both such gauges after each step, and that passed.

## For 0.7.0

The script now installs `ca.revoking` after each removal, and checks that the hypervisor's file refuses the removed certificate.
With an archive from shortly before `6d853747`, these passed in calm: `replace`, `grow`, `twin`, `resize`, `renew_nodes`, `certificates`, `trust`, `lose_disks`, `go_back`, `put_back`, `go_on_from_absent` and `restore`.
The other procedures, the upgrades and `--kill` were not run.
