# What Tern promises

Every promise of the required design and of the manual of 0.8.0. Ids are stable: add new ones at the end of a table.
A dash means that no limit is attached, and "Known" marks a [known issue](../docs/known-issues.md). The source is a page of `docs/`, unless it says otherwise.
The pages `api`, `resources` and `monitoring` leave fields and single routes to the OpenAPI document, and `cli` leaves options to `--help`. Some fine points of a row are on the journal's pages of rare cases. [The check in mid-round](mid-checks-0.8.0.md) and [the final one](final-checks-0.8.0.md#the-independent-check) give the verdicts.

## The design

| Id | Promise | Limit or exception | Source |
| --- | --- | --- | --- |
| B1 | A change that the API acknowledges is on disk at a majority of input controllers. | - | design |
| B2 | Every saved change reaches every affected switch, even if one controller per layer crashes, pauses or is cut off. | - | design |
| B3 | At any moment each switch's table matches the rules of some prefix of completed groups, in commit order. | - | design |
| B4 | A switch never holds part of a group, even if a controller crashes halfway through computing it. | - | design |
| B5 | A switch never goes back to an older group. | - | design |
| B6 | An unacknowledged change is applied completely or not at all. | - | design |
| B7 | During a controller outage switches keep their rules and are never flushed. | - | design |
| B8 | During an outage a new change is delayed by at most 10 s. | It may be refused if no majority is reachable. | design |
| B9 | The cluster carries 4,000 switches, 60,000 ports, 3,000 tenants, about 3 million rules and 2,000 changes a second. | - | design |
| B10 | One change may touch 20,000 rules on 800 switches, and is still whole on each. | - | design |
| B11 | Downstream controllers compute from whole groups only, and release outputs only after the marker has come and the computation is done. | - | design |
| B12 | If an upstream controller dies mid-group, a peer with the same inputs finishes the group and sends the marker. | - | design |
| B13 | A logical controller that dies with 40 groups in flight causes no merged group and no duplicate rule, though groups are repeated or split. | - | design |
| B14 | A takeover does not swamp the chassis layer or let the queue of pending groups pass 30 s. | - | design |
| B15 | A marker that comes before its inputs never lets a later group reach a switch ahead of an earlier one. | - | design |
| B16 | A simulated switch is a process that keeps a table and logs every change; hundreds run per machine, on up to 1,000 machines. | - | design |
| B17 | The system itself is written in Java. | Clients, tests, tools and existing software may use any language. | design |

## Core

| Id | Promise | Limit or exception | Source |
| --- | --- | --- | --- |
| C1 | Killing, pausing, cutting off or restarting nodes may cost time but never a right answer. | Nodes do not lie; a disk keeps what it synced or loses it visibly; only Tern writes to switches; what a machine that was put back in time forgot is at a working member that answers within half a second, or has a receipt in reach. A member that hangs for 10 s is out of reach. | guarantees, known-issues |
| C2 | No promise of safety relies on a clock. | - | guarantees |
| C3 | A change that got a 200 is on disk at a majority of input controllers. | With most disks lost the cluster stops, and only an operator gives changes up. | guarantees, known-issues |
| C4 | Every saved change reaches every affected switch with one controller of each layer down, or a whole zone. | The switch must be reachable and accept the rules. Zones must be laid out as in Z1. | guarantees |
| C5 | A switch always holds exactly the rules of all changes up to some group. | Not the agent's tables. Switches may stand at different groups. A restarted switch is empty until filled. | guarantees |
| C6 | An edit by hand or a flush is repaired or reported within 2 s, also while the switch changes controllers. | Needs Open vSwitch 3.0; older ones wait for routine audits. If both controllers have started and heard no leader since, it is only reported. | guarantees, changelog, switches |
| C7 | A switch never returns to an older group, even across its own restart or a flush by hand. | `ovs-ctl restart` puts back what it saved, which passes no packet unless the agent knows it to be the newest. `tern adopt` changes history on purpose. Known: a twin that is behind, over a table put back by hand as the driver dies. | guarantees, known-issues |
| C8 | A change is applied whole or not at all. | After a 504 or no answer it may still be saved later. | guarantees |
| C9 | Switches keep their rules and keep forwarding through any controller outage. | Needs `fail_mode=secure`. A switch that restarts in the outage stays empty until it ends. | guarantees, troubleshooting |
| C10 | With one controller of each layer down, or a whole zone, a change is installed on the switches that are left within 10 s of its first sending. | The client tries another controller; switches are well, and write 25,000 rules a second and any one change within 3 s. Above capacity the time runs from the accepted sending. The known issues list where it breaks. | guarantees, known-issues |
| C11 | With no majority a change is refused. | - | guarantees |
| C12 | A node with an old or empty disk catches up before it votes or answers. | It may wait for another member, and after a reboot of all for a logical or chassis controller, which a peer may hear for it. | guarantees |
| C13 | A read at any input controller sees every change that any of them acknowledged before it. | `/v1/status`, `/v1/members` and `/v1/audit` are one controller's view. Each page of a list has its own moment. | guarantees, api |
| C14 | `installed` means that every affected switch has confirmed the change and none is known to have lost it, and it stays so unless a switch loses it, also across restarts of controllers. | A cached verdict may last some milliseconds more. | guarantees, changelog |
| C15 | A dead or lagging switch holds up only the tenants that it carries. | Also a tenant that has left it, for changes that take access away or may repeat the leaving. An event past the history waits for every switch. After a restore or recovery, changes that cut traffic off wait for every switch. | guarantees, troubleshooting |
| C16 | Two replicas produce the same bytes from the log; if they disagree, nothing of that group is used. | - | architecture, monitoring |
| C17 | A switch refuses a whole bundle from an out-of-date writer, so twins and whole tiers may overlap. | - | architecture |
| C18 | A bundle of which the switch rejects a rule is not committed, and Tern keeps retrying. | Not asked first if the switch took rules of that form on that connection. | architecture, troubleshooting |
| C19 | A fill that was held up cannot land after a newer one has come and been flushed. | - | architecture |
| C20 | Logical and chassis controllers keep only receipts on disk, and a starting one writes nothing until it has heard a leader and caught up. | - | architecture, changelog |
| C21 | A crashed leader is replaced at once and a silent one after the election timeout; one that is slow, distant, on too narrow a line or has applied nothing for 2 s gives way. | Known: up to 10 s for a member that has just linked with the longest log but hangs. | architecture |
| C22 | A chassis twin takes the lead at once if the link closes, after 70 ms of silence, or with a much quicker path, and takes a single switch that answers only it. | Up to 1 s under load or jitter. A slow switch or large bundle changes no hands. | architecture |
| C23 | A failed chassis controller's switches spread over up to six others, on other hosts and in other zones. | - | architecture, operations |
| C24 | A large change holds up only the switches that it may write. | Other tenants on those are delayed; large changes to the same switches wait for each other. | architecture, README |
| C25 | Reads, traces and dry runs hold up no change. | - | architecture |
| C26 | No saved change is lost when a member missed a change of members and others return with empty disks. | Within the limit on lost disks. | changelog |
| C27 | An input controller whose disk hangs refuses requests and serves again when the disk does; a failed read or write, but for lack of room, ends it with status 70. | - | troubleshooting, changelog |
| C28 | A deposed leader's late request, or a disk that was full long before, does not stop a healthy input controller. | - | changelog |
| C29 | A process that is out of memory stops. | - | packaging/release/jvm/common.options |
| C30 | Tuning changes speed or bounds, never safety, and has the listed defaults and ranges. | Read at start. | tuning |
| C31 | At the design's size, install takes the times and cores that the manual gives. | Simulated switches, at the commits that it names. | README, performance |
| C32 | 3 input, 3 logical and 8 chassis controllers of 4 cores carry 4,000 switches at 2,000 changes a second; 3, 6 and 24 carry 15,000 at 5,000. | Simulated; single runs. The region's input controllers have 8 cores. | scaling |
| C33 | With `reached`, every affected switch has confirmed the change except the `pending_switches`, and those are known to be out of reach. | A switch that no chassis controller speaks for is waited for. | guarantees |
| C34 | One running logical or chassis controller's receipt keeps a rolled-back machine, a founder's old image or old copies of most disks from undoing a saved change or giving a wrong answer. | Input controllers must reach its ports. Receipts are on disk within 200 ms. If all are silent for 1.5 s, answers go on without them. | architecture, recovery, changelog |
| C35 | A process that hung while another took its name has no vote when it wakes, refuses all requests and says why; one that starts while the first answers is ignored. | The second takes the name after some seconds of silence, then needs proof, and the cluster may stop meanwhile. | recovery, architecture |
| C36 | When both replicas of a logical shard restart, every stream goes on where it stopped, and no chassis controller loads again. | The group must be in the senders' history. | architecture |
| C37 | Logging never blocks, so a log that nobody reads stops no change. | Past 1 MiB queued, the oldest lines go and are counted. | monitoring, changelog |
| C38 | A restarted chassis controller writes before it reads a table but confirms nothing until it has read it, and slow switches hold up no change to others. | It reads first where a switch was already lagging, or the history does not reach back. Known: past the history, a giant's changes wait until all its tables are compared. | architecture, changelog |
| C39 | No tenant's change, caller without a token, backup or mass of open connections ends or freezes an input controller, and many large switches restarting do not run a chassis controller out of memory. | An unforeseen exception costs one request a 500. | changelog |
| C40 | With no majority that has room on its disks, changes get a 503, while reads, installs and revocations go on. All resumes with no restart once there is room. | One full disk stops nothing. A member that cannot even make a file for a snapshot's copy exits. | operations |
| C41 | Each read and each 200 waits until a logical or chassis controller has the newest receipt, and all have it 100 ms later. | Unless all are silent for 1.5 s. | architecture, recovery |
| C42 | A restart makes no event come twice, and no lost change read as installed. | Level 9. | changelog |
| C43 | A leader that is rolled back with its memory does not outvote a member in reach that has a saved change, also after its restart or reboot. | After a loss of power everywhere it waits for an operator. Going back to 0.7.0 forgets the term that it led. | changelog |

## API

| Id | Promise | Limit or exception | Source |
| --- | --- | --- | --- |
| A1 | Every input controller serves the whole API, and `/v1/openapi.json` describes every call, field and parameter. | - | api |
| A2 | Clients generated from the OpenAPI document can make every call, read every answer, and patch only what they name. | Checked for Java, Python and TypeScript. Clients of 0.5.0 must be generated again. | testing, changelog |
| A3 | `POST /v1/changes` applies its operations whole or not at all, and a 200 means saved in the group that it names. | Unless it is a dry run. | api |
| A4 | A parameter that is unknown, has two values or is blank is a 400; capitals and blanks around a value are forgiven. | `after` may be blank. | api |
| A5 | `wait=installed` answers once every affected switch has confirmed; `wait=up` also once every written port is up, and works on a `GET` of one port. | `timeout` is 10 s by default, at most 10m, counted from arrival. | api, openapi.json |
| A6 | A wait that runs out is a 200 with `installed: false` and at least one entry in `pending_switches`, which omits no switch that lacks the change. | A tenant gets only their number. A controller that was paused, cut off or hears no chassis controller may answer 504 (503 to a read), after 5 s even before the timeout. | api, changelog |
| A7 | `dry_run=true` saves nothing and gives the resources as they would be, with `also_changed`, `also_deleted` and `cuts_off`. | Only operators get counts of rules and switches. | api |
| A8 | `spare_running=true` refuses with 409 `running` and `cuts_off` a change that would cut off a port that is up or plugged in at its `migrating_to`; `spare_enabled=true` does not spare one left disabled. | Judged in the step that would save it. Off by default. | api |
| A9 | For 10 minutes a retry with the same `Idempotency-Key` at any input controller gets the first answer and applies nothing, also for tokens and `forget`. | `installed`, `reached`, `pending_switches`, `up` and `up_stale` are worked out afresh. A change lost in a recovery is applied again. | api, recovery |
| A10 | The same key with another request is a 409 `key-reused`, with the `group` of the first if that was saved. | - | api |
| A11 | A `running`, a 429, a 503 or a 500 `internal` does not use up the key. | It says nothing of an earlier attempt. | api |
| A12 | Keys still expire after a leader's clock was ahead for a moment. | - | changelog |
| A13 | After any error, nothing of the request was applied. | Except a 504, no answer, a 500 not of type `internal`, a proxy's own 5xx, and a change of members. A proxy must not retry writes. | api, openapi.json |
| A14 | Statuses mean: 400 invalid, 401 no valid token, 403 not this token's, 404 missing, 409 conflict, 410 left the history, 412 condition failed, 413 past a limit, 415 `Content-Encoding`, 429 overloaded, 500 a logged fault, 503 try another node (or wait, if `unsettled`), 504 unknown. | - | api |
| A15 | Every error is an RFC 9457 document with one of the listed types, and `op` is the index of the operation at fault. | - | api |
| A16 | A 429 or 503 has `Retry-After`; for a crowded switch it is when the changes ahead will be written. | - | openapi.json, api |
| A17 | Lists are in order of names, and following `next` as `after` gives all items. | A page may be short; each is read at its own moment. | api |
| A18 | Lists filter by `label` (all must hold), and ports by `subnet`, `ip`, `mac`, `iface_id`, `migrating_to` and `migrated_from`. | The last three are not for tenants. | api |
| A19 | Every `GET` works as `HEAD`, and takes `If-Match` (412 if changed) and `If-None-Match` (304 if the same). | - | api |
| A20 | Resources, lists and answers to `PUT` and `PATCH` carry an `ETag`, and of several writers with one tag exactly one succeeds. | A weak tag never satisfies `If-Match`. A change of `up` fails no write. | api |
| A21 | `If-Match: *` only replaces, `If-None-Match: *` only creates, and `If-None-Match: TAG` writes only if the resource was written since. | On any other write these headers are a 400. | api |
| A22 | No tag outlives a deletion or a restore. | - | api |
| A23 | `if_revision` makes an operation conditional, and 0 makes a `put` create-only. A `null` there, as `revision` or as `cascade` is a 400. | - | resources |
| A24 | What was read can be written back, and is a 412 if the resource has changed since and the write would change it, or if it was deleted or lost in a new history. | A missing resource is created if none of its kind and tenant was deleted since. Revision 9007199254740991 is never stale. | resources |
| A25 | A `revision` rises whenever what an operator reads of the resource changes; a write that changes nothing keeps it and makes no event. | - | resources |
| A26 | `put` resets fields left out; `patch` is a JSON merge patch that merges labels and replaces lists whole. | Left out, these are kept: `gateway_ip`, outside addresses, `down_switches`, `tenants`, `quota`, `share`, `zone`, `adopt_from`, `ovsdb`, `locked`, `limits`, `instance_id`, `project_id`, `switch`, `migrating_to`, `iface_id`; `null` resets them. | resources |
| A27 | A port keeps its `ip`, `ip6`, `mac` and `ofport`. | Unless it moves to where the value is taken or does not fit. | resources |
| A28 | `delete` is refused while something refers to the resource; `cascade` takes along all that a tenant owns, or unbinds a switch's ports, and either leaves the lists of external networks. | - | resources |
| A29 | Operations are taken in order and checked against the end state, so a port may precede its subnet and two ports may trade addresses. | A name deleted and put again takes the references; a tenant needs `cascade`. | resources |
| A30 | When a subnet moves, an address that the change gives is used, one that fits stays, and any other keeps its offset and gets a new revision. | A port that does not fit needs an address in the same change. | resources |
| A31 | `add_rules` of a present rule does nothing, and `remove_rules` of an absent one is a 404. | - | resources |
| A32 | Names have up to 128 letters of any script, digits, `_`, `.` and `-`, with case; descriptions 255 characters; labels 32 texts and 1,024 characters. | No leading `.` or `-`; ASCII keys; no commas in values. | resources |
| A33 | Fields are checked as listed: `cidr` /8 to /30, outside reserved ranges, with no overlap in a network or router; `mtu` 576 to 9216; no port at the gateway's address; unicast `mac`, unique in the network and not `02:74:72`, `0e:74` or `0e:80` to `0e:8f`; unique `iface_id`, `datapath_id`, `tunnel_ip` and `ofport`. | Tenants' ranges may overlap. An operator's export of an older port may have the `0e` MACs. | resources |
| A34 | An outside address, public prefix, seat, network key or `by_number` `ofport` passes to another tenant only after the switches that had it confirm the release or are forgotten. | Earlier is a 503 `unsettled`, or 409 in one change. A switch can stay away for 16,000 placed ports and 8 million networks and routers. | resources |
| A35 | Past a quota or a listed limit (200,000 reached, 128,000 ports, 10,000 of other kinds, 16 groups a port, 1,000 rules or routes, 32 tokens, 64 million characters of labels, 400,000 rules a switch, 1.5 million distinct, 2 billion in all) a change gets 413. | A quota below today's use only stops growth, and does not hold for the change that creates the tenant. Rules are an upper estimate, which from level 9 counts a switch's own ports and all of a balancer's rules. | resources |
| A36 | A change that would rewrite over 23 million rules, or 2 million for security groups, gets 413; the sizes in the table go through. | Never for deleting one tenant, patching `down_switches`, or one resource (unless it sets `dns_domain`). 10 s also depends on each switch's speed. | resources |
| A37 | Each change that alters something gets an event, in order of installation, whose `ops` name every altered resource, also moved and cascaded ones. | `revision` is absent if it only deletes. | api |
| A38 | A change held up 2 s gets an event with `installed: false`, and a second once installed. | Second events repeat only if switches have lost thousands of changes of over 100 tenants; the cursor can grow to 14 KiB. Past the history, the event has no `ops` and waits for every switch. | api |
| A39 | An event cursor works at any input controller and outlasts a restart of all controllers; with neither `cursor` nor `from` the feed starts now. | The history is 128 MiB, about a minute after a restart, and starts afresh far behind; then 410. | api, changelog |
| A40 | A held request for events ends with news, or with 503 if its controller loses the majority, or owes a second event and alone hears no chassis controller. | At most 10m. | api, changelog |
| A41 | With `resources=true` each entry has the resource as it is now, or `gone`. | Neither past 8 MiB in a page. | api |
| A42 | Every change of a port's `up` that a read can show has an event, and reads, `wait=up` and events agree at every input controller. | From the first request on; the last 262,144 are kept. | api, changelog |
| A43 | Listing, then following events from the first page's cursor, keeps a copy exactly in step. | Start again after a 410 from every controller. | api |
| A44 | `/v1/groups` gives saved groups in order with cluster, feature level, time and caller; `/v1/groups/{n}` gives one with `installed` and `pending_switches`. | 410 past the history. A group may have no changes. | api |
| A45 | `/v1/switches/{name}/rules` gives what the switch should hold, with every acknowledged change. | - | api, changelog |
| A46 | Past the HTTP limits: 16 KiB line or headers, or 100 headers, is 414 or 431; 8 MiB or 20,000 operations 413; 16 JSON levels or a key over 255 characters 400; pages are cut at 1,000 items or 10,000 groups. | - | api |
| A47 | A connection is closed past 128 pipelined requests, 30 s of their waiting, or 120 s to begin or finish one; a tenant's 513th unanswered request and a third backup get 429. | A wait whose client hung up does not count. | api, changelog |
| A48 | Long bodies and unread answers are held to 32 MiB a tenant, 32 MiB for all without a token and 128 MiB in all, and cannot exhaust memory. | 429, or the largest holder's oldest connection closes. Less with a heap under 512 MiB. | api, changelog |
| A49 | With no room for kept answers (16 MiB a tenant, 24 with refusals) a new key gets 429, but a change that takes access away passes, and other callers can get only a long answer refused. | Long answers: 512 MiB for tenants, less under 8 GiB of heap. Once such changes fill the room again, `resources` is empty, and that tenant must send long ones singly. | api |
| A50 | A change that could not be installed within 7 s gets a 429, within a second under overload and otherwise within 4.5 s, and nothing of it is applied. | Later if the controller is short of CPU. Known: a few take 4.5 s in an overload. | api, known-issues |
| A51 | Under overload, turns alternate between the lightest tenant and the oldest retry, and a modest tenant's retry keeps its turn past 10 s. | From level 9 a retry keeps its age at any controller. | architecture, api, changelog |
| A52 | A change of over 100 rules to a switch waits while that owes 25,000; smaller changes and those for other switches pass it. | Small ones wait while a switch owes 25,000 rules for small changes. | api |
| A53 | A tenant over its share is slowed, and cannot keep another's large change or revocation out. | One change at a time; reads are spaced out. A request that waits too long gets 429. | tuning, changelog |
| A54 | `wait=reachable` answers with `reached: true` once every switch that can be reached has confirmed, and names the others, which get the change when they return. | They keep their old rules until then, so a revocation is complete only with `installed`. | api |
| A55 | A switch is out of reach once no chassis controller reaches it and one has failed to dial it or had no answer for 1.2 s; one that is slow, refuses rules, or whose controllers are unheard is waited for. | A second more for each 25,000 rules; a dial to a hung switch takes about 7 s. A controller that has lost its twin too is believed only if a majority agrees. | api |
| A56 | `wait=reachable,up`, and a read of a port with `wait=up`, do not wait for the tenant's absent switches. | - | api |
| A57 | `/v1/events?switch=NAME` tells only of that switch's ports, from the change that binds one or begins its migration there through the one after which it has left, starting at the `cursor` of the switch's list of ports. | Not for tenants. 404 or 410 if the switch was deleted or registered again. | api |
| A58 | `clear` clears the fields that it names, also in a `quota`, and with it, even as `null`, any other `null` counts as left out. | Feature level 7. | resources |
| A59 | A change allocates no outside address, or `ofport`, that an operation's `avoid` lists. | Up to 10,000; only in a change's list. | resources |
| A60 | A request with a key that reaches the log over 30 s after it came is a 503 `late`. | Its upload and its time behind pipelined requests count. | api |
| A61 | A change of only `enabled: false`, `remove_rules` or `remove_members` goes first in its tenant's queue, and one a second goes before all other tenants'. | - | api |
| A62 | A tenant on 256 switches or more waits while it is 800 rules or 400 ports ahead of each switch, so others pass, also when an operator sends its changes. | - | api, changelog |
| A63 | A controller that refuses thousands a second holds each refusal until the request is 0.5 s old at most; a starting one holds a flood until it is ready and up to 7 s more. | A change held there for 2 s gets a 503. | api |
| A64 | A tenant's `share`, 1 to 16, multiplies its rate, burst and open requests. | Only operators set it. | resources |
| A65 | A tenant may have 128,000 ports, and one change deletes a tenant of any size. | Several large tenants take a change each. | changelog, resources |
| A66 | While no chassis controller speaks for its switch, a port that was up reads `up_stale`, stays guarded by `spare_running`, keeps `wait=up` waiting, and pages of events say `up_stale`. | - | resources, api |
| A67 | A `null` that would widen a security rule is refused. | - | resources |
| A68 | `/v1/groups` without `from` lists restores and recoveries in `histories`. | The latest ones. | api, openapi.json |
| A69 | A request that arrives after its `Tern-Not-After` gets a 408, and applies nothing. | - | api |
| A70 | Changes wait out a silence of the other input controllers for 1 s before a 504. | - | changelog |
| A71 | An input controller that is catching up gives no final 409 or 404, and one that is cut off, paused or deaf ends no wait by its old view. | - | changelog |
| A72 | No made-up cursor has another's change called installed, or exhausts memory. | - | changelog |

## Command line

| Id | Promise | Limit or exception | Source |
| --- | --- | --- | --- |
| L1 | `./tern demo` builds, moves a subnet while killing controllers, checks every switch and cleans up; it and `./tern test` name any missing prerequisite. | Linux x86-64, JDK 25, Maven, make, a C compiler. | README, local-cluster |
| L2 | `tern help` lists the commands, `--help` every option, and `tern completion` sets up bash or zsh. | - | cli |
| L3 | `--dir`, `--api`, `--token`, `--ca` and `--tenant` also come from variables, which a typed option outranks; `-o` gives text, JSON or YAML; `--dry-run` saves nothing; `--wait`, `--wait-reachable` and `--wait-up` wait at most `--timeout`. | - | cli |
| L4 | Exit codes mean: 0 success, 1 refused, failed or output not written, 2 invalid command or file, 3 unavailable and nothing applied, 4 unknown, 5 saved but not yet installed or up. | With 1, a command of several changes may have saved some. 5 also if only the wait failed. | cli |
| L5 | No command claims that nothing was applied after saving a change, also behind a proxy, and after exit 4 the given `--idempotency-key` repeats `apply` safely. | A repeat that is not served ends with 4 again. | cli, changelog |
| L6 | When an input controller fails or is slow, a command tries others for 15 s, and the change applies only once. | - | cli |
| L7 | A command waits without end on 429 and for a minute on 503, says why on standard error, and gives up at `--patience`. | - | cli |
| L8 | `apply` saves all its files, folders or standard input as one change. | With `--in-parts`, which an export gets by itself, earlier parts stay saved if one fails. | cli |
| L9 | `apply` takes one resource, a list, or `resources`, `ops` or `items`, with anchors and a default tenant, in UTF-8 or UTF-16 with a mark; values take their field's type. | - | cli |
| L10 | Two different descriptions of one resource are refused. | Unless one has an `op`. | cli |
| L11 | A blank value is refused, and so is `null` in a rule, as a revision, as `cascade` or as a list's `tenant`. | A list, `labels` and `description` may be blank. | cli |
| L12 | A refusal gives its cause, and with `-o json` the error document with `file` and `line`. | - | cli |
| L13 | `--diff` shows each field that would change, and saves nothing. | - | cli |
| L14 | `--prune` also deletes what has the label and is not in the files, only in the files' tenants and that of a typed `--tenant`, and refuses a folder with unread subfolders. | Never a tenant or a switch. | cli |
| L15 | An export of something that has changed, was deleted or was lost in a recovery since is refused without `--overwrite`. | - | cli |
| L16 | `apply` takes back whatever `get -o yaml` or `-o json` prints, at any size or empty, and a tenant's export unbinds no port. | - | cli, changelog |
| L17 | `get` gives one object for one name and `items` otherwise, with the listed filters. | `all` leaves out switches and external networks. Pages are not one moment. | cli |
| L18 | `delete` deletes its resources as one change; with `-f` it skips those that are gone, and refuses any changed since its `revision` without `--overwrite`. | - | cli |
| L19 | A change that would delete, unbind, move or readdress a port that is up, or cut off a migrating guest, is refused without `--force`, and its dry run says so; where Tern cannot know what is up, it guards every enabled port. | `enabled: false` only warns. | cli |
| L20 | `drain` moves each switch's ports in one change and prints where they went; if stopped it says which switches are done, and a rerun does the rest. | It moves no VM and stops no new binding. Without `--to` it uses all healthy switches. It exits with 1 if it leaves a migrating port, or the switch still relays after `--timeout`. | switches, cli |
| L21 | `token` issues, rotates, revokes and lists tokens; `quota` shows use and sets or lifts quotas; `rules` prints what a switch should hold. | - | cli |
| L22 | `trace` gives the rules' verdict (`delivered`, `answered`, `dropped`) for a packet, its ARP request and its reply, and exits 0 for all three. | It follows the saved configuration, not the switches. | packets |
| L23 | `trace` says if the sender or receiver is not up, if the switches lack those rules, or if the tunnel gets no answer. | The verdict stays that of the rules. | packets, switches |
| L24 | Messages print control characters as text, and name a no-break space or `//` comment in a file. | - | changelog |
| L25 | `up` returns when every controller is ready and every switch holds its rules; `down` keeps the folder, and `up` resumes it and starts only missing nodes. | Only `--set` and `--jvm` may change. | local-cluster |
| L26 | `up` never mixes releases within a running tier, and after a failed `upgrade` starts the newest tier, so that `upgrade` can finish. | - | local-cluster, changelog |
| L27 | `up`'s options do as listed, and `cluster.json` has the API, the token and each node's pid, folder and restart command. | `--ovs` up to 32. `--partitionable` needs root, and its interface goes at `down`. | local-cluster |
| L28 | `chaos` makes the listed faults, `mend` or `--for` undoes them, and `random` is seeded and hits at most one controller of each layer. | Cuts, delay and loss need `--partitionable`. | local-cluster |
| L29 | `bench` exits 1 if a promise broke, a node died, or a saved change took over 10 s from its first sending. | `overload` and `flood` time the accepted sending, and `backlog` from the controllers' start. | testing |
| L30 | `check` compares every switch's log after every bundle with a replay, and exits 1 on any finding. | Simulated switches only; it needs every group from the first. It exits with 2 if it cannot judge, as after a restore. | testing |
| L31 | `examples/first-guest.sh` shows a guest get its address by DHCP and ping the outside. | Root, `openvswitch-switch`, `udhcpc`. | README |
| L32 | A blank argument or variable is refused and never stands for the default, and with `--dir` a `TERN_API` of another cluster is ignored with its token and authority. | - | cli |
| L33 | After exit 5, the same `apply`, `delete -f` or `drain` waits again, even with nothing left to send. | It may wait for more than the first did. | cli |
| L34 | A file sent in parts is first checked whole, keeps each name's operations in order, gives no part an outside address or `ofport` that a later one names, and resumes at a failed part with the given key. | Earlier parts stay saved. A circle of groups must fit one change. A dry run misses clashes between parts. | cli |
| L35 | `tern addresses` and its call list an external network's addresses as used (with the owner), held or free, in rising order and with counts. | Operators only. | guests, openapi.json |
| L36 | `trace --from` follows a packet from outside to the port's floating IP or IPv6 address, and `-6` traces IPv6. | `--from` cannot be ARP. | packets |
| L37 | `up --zones N` puts node i and switch i in `zone-K`, K being i modulo N, and `chaos` takes a zone, its controllers or a shard's two nodes as a target. | - | local-cluster |
| L38 | `examples/rolling-replacement.sh` replaces every member of a service in three tiers with no failed request. | After `tern up --ovs 4`. | balancers |
| L39 | `backup` replaces no file, and `members set` allows no fewer than three members, without `--force`; `restore` needs an empty data folder. | - | `tern backup --help`, `tern members set --help`, `tern restore --help` |
| L40 | `token rotate` prints a new token and revokes all earlier ones of its holder. | It leaves a gap. | `tern token rotate --help` |
| L41 | `node add` defaults the name, role, port and zone; on a local cluster it also starts the node, and `remove` stops it. | `drain` and `remove` wait 5m by default. | `tern node add --help`, `tern node remove --help` |
| L42 | A change that may have been saved is sent for 9 minutes at most, and so is never saved again after its key has expired. | The clock is at most 30 s ahead. | cli |

## Hypervisors and packets

| Id | Promise | Limit or exception | Source |
| --- | --- | --- | --- |
| H1 | Tern drives stock Open vSwitch over OpenFlow 1.5, and a hypervisor needs no JDK. | 3.0 or later; forwarding is tested on 3.1. | switches, README |
| H2 | `tern-attach` makes the bridge, tunnel, agent and TLS listener; it fails and says so with no datapath, no Geneve or files that the switch cannot read; run again it is safe and keeps the listener's address. | - | switches, packaging/release/bin/tern-attach |
| H3 | `tern-attach` refuses another controller's bridge or TLS settings, and changes nothing, without `--replace`. | - | switches, packaging/release/bin/tern-attach |
| H4 | Under systemd the release is copied, so the unpacked folder can go, and the agent restarts within a second, or 10 s if it hangs. | Without systemd, run `--limits-only` after each boot. | switches, packaging/release/libexec/tern-agent.service |
| H5 | After `ovs-ctl restart` guests go on, with no controller, once the agent has checked the saved rules. | If a change came after the save, or the agent was down or hung, they wait for a controller, under a second. A crash, boot or Debian's restart empties the switch. | switches |
| H6 | A port and its labelled interface may be made in either order, also in a move. | - | switches, resources |
| H7 | `up` means that a living, set-up device with the label is plugged in and its rules are there; it falls if the device goes or is set down, the port is moved, disabled or deleted, or the switch restarts empty or is lost from sight. | It stays true, with `up_stale`, while no chassis controller speaks for the switch. `no-forward` and `no-receive` count as down. A device in another namespace counts as up. | resources, api, switches |
| H8 | Tern never changes a guest's interface, so it keeps its number, label and qdiscs. | Whoever plugs it in sets it up, but the agent does so again if a user-space switch has undone that. A port's `limits` replace its policing and QoS. | switches, guests |
| H9 | An interface gets nothing unless its label names an enabled port on that switch. | Ports with `by_number`. | switches |
| H10 | Of two interfaces with one label, the first keeps the port until it is unplugged, set down or gone. | - | switches |
| H11 | A device that returns under an old label gets nothing until it is added again or relabelled, unless it is libvirt's or Nova's. | - | switches |
| H12 | Bound ports can be plugged and unplugged while every controller is down. | - | switches |
| H13 | The agent mends the Geneve port, `protocols` and `fail_mode`, and reports another Geneve port; after a change of `fail_mode` the bridge passes nothing until it is mended. | Leave `flood_vlans` and `no-flood` to Tern. | switches |
| H14 | Two hypervisors whose tunnel gets no answer are both listed in the status. | 8 probes every 3 s; can be turned off. | switches |
| H15 | If the agent stops, running guests go on, new ones wait, a vanished device is still cut off, and within 10 s the status and the alert show it. | Until their leases end or Open vSwitch restarts. A gateway reaches only its router and recent neighbours. IPv6 discovery, metadata, names and relayed protocols stop. | switches |
| H16 | No port's connections are limited until the table (4 million) is half full; then former ports' are deleted, and a port over its part may open at most 1/128 more and is named in the status. | Smaller under 16 GB. Counting takes seconds. Ends within its part or under 3/8 full. If it fills anyway, the port with most loses its connections. | switches |
| H17 | The agent touches only Tern's zones, never lowers the kernel's table sizes, and leaves `nf_conntrack_tcp_loose` alone; resyncs leave meters alone. | - | switches, changelog |
| H18 | A deleted switch is emptied once reachable, and until then the changes that removed its rules are not installed; `forget` ends that wait. | A forgotten switch that returns may reach another tenant. | switches |
| H19 | Changing a `datapath_id` empties the old switch and gives its ports to the new one. | - | resources |
| H20 | A port can send only untagged IPv4, IPv6 and ARP requests, from its own MAC and IP or its address pairs; IP protocol 0 is dropped. | But see E2 and E3. | packets |
| H21 | The sender's switch answers ARP for enabled, bound ports of its network, shared addresses and routed gateways, whatever the security groups. | Probes from 0.0.0.0 get no answer. | packets |
| H22 | A frame goes to the port that has its destination IP now, otherwise by MAC; broadcasts and multicasts are dropped. | Except DHCP, VRRP, frames for appliances, and floods (E1, E2). | packets |
| H23 | Gateways have MAC `02:74:72:00:00:00`, and answer pings that egress rules allow. | - | packets |
| H24 | The longest prefix wins, a subnet beats an equal static route, and the way out is last; with no route, no next hop or TTL 1 the packet is dropped silently. | - | packets, resources |
| H25 | Security groups are stateful, checked at sender and receiver, and match protocol, ports, ICMP type and remote end as written; a filtered port with none passes nothing. | `remote_group` means member ports, not their addresses elsewhere. | packets, resources |
| H26 | Replies and related ICMP errors pass while today's rules allow the first packet, so a revocation stops open connections. | Known: a guess decides if neither switch knows the opener and the reverse is allowed. | packets |
| H27 | A connection survives a migration or a restart of Open vSwitch at one end; for the outside, the gateway is the other end. | If both forget, or a reply is fragmented, only when the opener sends. User space keeps a relearnt TCP connection 30 s until both ends acknowledge. | packets |
| H28 | An allowed datagram passes whole when fragmented. | User space: 32 fragments of 400 bytes or more. Room for fragments is shared. | packets, switches |
| H29 | Rule counts are as listed, an unbound port has none, and nothing multiplies by a group's members. A switch holds the base rules of IPv6, gateways and balancers only while it needs them. | A dry run does not count those. | pipeline, resources |
| H30 | A simulated switch logs each start, and each bundle before confirming it, and answers as Open vSwitch does. | It forwards nothing. | testing |
| H31 | Security groups hold for SCTP, DCCP and UDP-Lite also where the datapath tracks no ports for them, as those packets pass through the agent. | 5,000 a second for each port, 32,768 flows a hypervisor, 5 idle minutes. They stop while the agent is down. | packets |
| H32 | On the kernel datapath no sender fills the queue for new flows: one gets at most half, and one that goes on flooding about 1/32. | Linux 5.6; within 2 s of a start; the status names a failure. Not while the agent is down, or with `ovs-vswitchd` in its own pid namespace. | switches |
| H33 | No frame from a guest ends its hypervisor's agent. | - | changelog |
| H34 | A bridge keeps its datapath id, `--connections`, `--metrics`, `--metadata`, `--metadata-secret` and `--resolvers` until they are given again. | - | `tern-attach --help` |

## Guests

| Id | Promise | Limit or exception | Source |
| --- | --- | --- | --- |
| G1 | DHCP gives a guest its address, DNS servers, host routes, MTU and, with a router, a default route, whatever its groups and with no controller. | Only from the port's own MAC; dropped with `dhcp: false`. | guests |
| G2 | A lease lasts 10 minutes and asks for renewal every 10 s, so a guest outlasts several minutes without its agent. | systemd-networkd 252 may stop renewing after a stall of over 5 s. | guests |
| G3 | After a subnet moves to another range its guests are back within 40 s. | 10 minutes if the client ignores the renewal time. | guests |
| G4 | A port may ask DHCP 20 times a second, in bursts of 40. | Past that its requests are dropped for a second or two. | guests |
| G5 | A router with an external network sends out what has no other route from its `external_ip`, and only replies come back, to the port that asked. | Only ICMP, TCP, UDP, SCTP, DCCP and UDP-Lite. Others need a floating IP. | guests |
| G6 | A port with a floating IP goes out from it and is reached at it, also by other tenants, under its security groups both ways. | One a port, on the router's external network. While the way out is removed, nothing passes. | guests, resources |
| G7 | Outside addresses come from the pool, tenants spread over the gateways, and each address has its own limited zone. | - | guests, resources |
| G8 | A gateway unreached for a second, without an uplink's link, or restarted without its agent is put in `down_switches`, with an event, and its tenants move in under 3 s, to another zone if one works; they return after 10 s sound. | Longer with very many rules. A fault beyond the uplink is not noticed. Addresses that find no seat stay behind. The last gateway stays. | guests, resources |
| G9 | Connections through a floating IP survive a gateway's move. | Those through a router's address wait until the guest sends, and may break. Balanced ones: see LB14. | guests |
| G10 | A gateway, and a sender's switch that routes to a smaller `mtu`, answers too large a packet with "fragmentation needed", or cuts it up if allowed. | 1,000 a second for each outside address or port. | guests |
| G11 | Live migration with `migrating_to` loses no connection and repeats no old packet, even while other switches lag, and can be given up with `null`. | Packets are lost while the VM is paused and until the agent hears its first frame. Some balanced connections break. User space drops some ms without `--disable-system-route`. Needs `nf_conntrack_tcp_loose` at 1. | guests, switches |
| G12 | `migrated_from` clears when every switch has the change, or after a minute if the source is out of reach, with a new revision; earlier sources go on relaying; `up` is about the source until `switch` is patched. | Up to 15 `earlier_sources`. | guests |
| G13 | A port with a range among its pairs forwards for others as a route's next hop. | Up to 10 pairs. It can pose as any port of its tenant in that range. | guests |
| G14 | A shared address goes to the port that last sent a gratuitous ARP for it, with no controller, and has a MAC that never changes. | Up to 16 ports. Before an announcement, or after 5 s without the owner's agent, all get it. A missed announcement is mended by probes in about 5 s, unless two answer or none. It is in no security group. With broadcast it is an announced address (E3), unless it has a MAC of its own. | guests |
| G15 | VRRP multicasts reach the ports that share an address with the sender. | Groups must allow `vrrp` both ways. | guests |
| G16 | A gateway drops what goes to 127/8, 169.254/16, 224/3 or UDP port 6081, what comes in from the router's own subnets, and tagged frames. | ICMP errors of an open connection pass. Tenants reach all else that the external network leads to. | guests |
| G17 | A gateway that is cut off from the controllers, or was left behind by a restore, yields to its heir within about 2 s and passes nothing for the routers that moved. | Its agent must run (not for IPv4 after a restore), and ARP operations 24 and 25 must pass between the uplinks. | guests |
| G18 | An external network's further `ranges` give addresses once those before are used up, and each address leaves by the physical router of its own range. | Up to 64, with no overlap. The physical routers must forward between ranges. | guests, resources |
| G19 | Only the tenants in an external network's `tenants` may name it; to others it does not exist, and one with an address there cannot be taken off. | Up to 1,000. The default is all; an empty list admits none. | resources |
| G20 | A `held` address is given to no other tenant: an allocation takes another, and asking for it is a 503, which for an operator names the switch. | - | guests, resources |
| G21 | When a port loses its floating IP, its answers leave from the router's address only if an egress rule for all ports allows them. | - | guests |
| G22 | A connection of an address pair never passes to a later port or instance. | Known: one heir in 65,535, in four cases. | guests, known-issues |

## Operator's procedures

| Id | Promise | Limit or exception | Source |
| --- | --- | --- | --- |
| O1 | The deploy steps give a working cluster from the release archive, on Java 25; `tern init` refuses an even number of input controllers. | Hard links are needed. The units have not been run under systemd. | operations, changelog |
| O2 | Empty folders become a cluster only with `--found` and once every input controller is up, so wiped disks never do. | Take `--found` away afterwards. | operations |
| O3 | Any node may be killed at any time; the units restart it after 1 s, as user `tern`, with the release and cluster file of its `NAME.env`. | - | operations, packaging/release/systemd/ |
| O4 | `make-cache` is optional, and the heap follows need up to a quarter of memory unless `TERN_JAVA_OPTS` says otherwise. | - | operations |
| O5 | The cluster file is read once, and may have comments and trailing commas; host names are looked up every second, and a node whose own name moves exits. A name keeps its last address while the name server is silent. | Its `logical` and `chassis` lists only say what a new or restored cluster begins with. | operations |
| O6 | A controller refuses to start with an expired certificate, or with a loopback host while others are elsewhere. | - | troubleshooting |
| O7 | After a crash, a reboot or power lost everywhere, starting the input controllers is enough; one empty, old or damaged disk copies what it lacks. | A sole input controller refuses damaged files. | troubleshooting |
| O8 | A rebooted member takes no part until it has word from a leader and a majority without itself, or from everyone named; a mere crash needs no proof. | Of three, it waits while another is down, and changes are refused. The note must be in memory that outlives the process. | recovery |
| O9 | Bringing the absent member back is always safe. | Never `--found` in a recovery. Reboot a VM that was rolled back with its memory before its controller runs. | recovery |
| O10 | `trust-disk` lets a waiting member go on, in a new history; a member that returns with lost changes stops. | Changes only the absent member held are lost. Needs the cluster file's token. Refused by a member that is not waiting, at another member, or if only empty disks were heard. | recovery, changelog |
| O11 | With most disks lost or damaged, the members refuse everything until an operator runs `trust-disk`, and then go on from the best disk left. | Saved changes may be lost, and switches follow at once unless the chassis layer is stopped. | recovery |
| O12 | In a new history, groups and revisions jump to 16 digits that fit a double, keys, MACs and interface ids skip ahead, and the last kept group is logged. | The jump comes from the leader's clock, and can end below a lost history's numbers, so compare no revisions across a 410. | recovery |
| O13 | After a new history, an earlier group or cursor gets 410, a lost write's revision or ETag 412, and a lost change's key applies again. | - | recovery |
| O14 | An input controller can be replaced or added while changes go on, and no other controller restarts; `members set` takes up to two minutes and is safe to repeat. | New members must run. While one is down, it grows only if the others have the new file. Known: a power loss in a growth waits for the newcomer. | recovery |
| O15 | A failed logical or chassis controller needs nothing from the operator, and `tern node` replaces it. | - | operations |
| O16 | A backup, taken while the cluster runs, holds every change acknowledged before it began, at one moment, with idempotency keys and token hashes. | Not the cluster file, operator token, certificates or audit trail. | recovery, cli |
| O17 | A restore on one input controller makes a new cluster with a new id and history, also on other machines, while switches keep forwarding. | Later changes are gone. | recovery |
| O18 | A restored or new cluster leaves alone, and lists, every switch with another cluster's rules. | - | recovery |
| O19 | `adopt` moves each switch in one bundle, its dry run counts rules gained and lost, and `--from` covers switches that are down. | VMs whose port is missing, or known only by number, lose traffic. Without `--force` it refuses rules that name an unregistered tunnel address. It exits with 5 if a switch was not looked at. | recovery |
| O20 | A resize by a second tier lets changes flow throughout; `tern resize` does it locally. | Replace both lists, with new names and ports; keep the old file for old nodes. The new tier heals only after the last step. | operations |
| O21 | `certs --renew` and `--replace-authority` need no outage. A hypervisor takes its files with no restart, and so does a controller whose certificate ends within 90 days. | Replacing the authority restarts controllers in turn. | operations, changelog |
| O22 | `members list` gives each member's own view, and why it refuses requests, without a majority. | - | troubleshooting |
| O23 | When a receipt or a switch shows that the log has gone back, nobody is elected, every request is refused, `members list` says so, no log is overwritten, and a switch with a lost change keeps its rules. | With no receipt left, it answers from the old state and may save changes until a switch is seen, on two chassis controllers' word. A change that touched no switch leaves no evidence. | recovery |
| O24 | If the member that has the lost changes comes back, or the newer disks are put back, the cluster goes on with them. | What the old copies saved meanwhile is lost. | recovery |
| O25 | After a new history, no change that cuts traffic off, first write to a kept resource or write that changes nothing reads as installed until every switch is adopted and back, or deleted. | Switches added after the kept state must be registered again first. | recovery |
| O26 | After a restore or recovery, no outside address or prefix is allocated until each listed gateway has confirmed the new history, so none reaches its former tenant. | An operator may name one. A gateway that nothing names must be registered or stopped. | resources, recovery |
| O27 | Controllers start where the temporary folder is `noexec`, and a host name may end in a dot. | Run `tern certs` again for such a name. | changelog |

## Security

| Id | Promise | Limit or exception | Source |
| --- | --- | --- | --- |
| S1 | No packet or connection crosses tenants, even while switches disagree or a tap's name or an interface's number is reused. | Four windows when root replaces or relabels a device. Tunnels are not authenticated. Not after `forget`, or for a gateway that nothing names after a restore. | guarantees, switches |
| S2 | A network's key is not reused while any switch may know its old meaning, and a tracked connection counts only for its own port. | Not after `forget`. | pipeline, openapi.json |
| S3 | A call without a valid token gets 401, and one that the caller may not make gets 403 before any work is done. | Probes and metrics need no token. | api, changelog |
| S4 | A tenant's token works only on its own resources, and gets the same 403 for another's whether or not it exists. | It sees group and revision numbers. | api |
| S5 | A tenant sees only its own events, only the role of other callers, and no switch, rule, external network or operator's port field, also in traces and waits. | Any tenant may name an external network. | api, packets, resources, openapi.json |
| S6 | Only operators delete tenants, set quotas, shares, limits and locks, and use switches, external networks, groups, tokens, audit, status, members, nodes and backups. | `trust-disk` takes only the cluster file's token. | api, resources |
| S7 | A tenant can neither enable nor delete a `locked` port. | Quarantine also needs `enabled: false`. | resources |
| S8 | A compute token may only read ports and events, and patch the port fields that operators see. | - | api |
| S9 | A token works until it is revoked, its tenant is deleted or a new history starts, and a holder may have several, so rotation has no gap. | 32 a tenant; 1,000 for operators and compute services. | api, resources |
| S10 | A token is shown only in the answer that issued it and in retries with the same key, which make no second token. | - | api |
| S11 | The cluster file's token ends only when that file gets another hash. | - | api |
| S12 | After a restore, `trust-disk` or the loss of most disks, every token but the cluster file's gets 401. | Only if Tern notices the loss. | recovery |
| S13 | With `tls`, HTTP is over TLS and links between controllers need the authority's certificate at both ends; off loopback, nodes run without it only with `plaintext`. | - | operations |
| S14 | A switch's certificate works only for listening, under its own name; only a chassis controller's can drive a switch, and only an input controller's is taken on the Raft port. | A removed node's certificate works until `ca.revoking` is installed. | operations, changelog |
| S15 | A removed input controller's key has no say in the log. | It is heard by a controller that restarts with the old file or has lost its majority. | recovery |
| S16 | After `add`, `sign` and `retire`, the old authority is no longer trusted, and the agent ends the bridge's open OpenFlow connections. | - | operations, switches |
| S17 | Certificates last ten years and the authority thirty; logs, status and an alert warn 90 days ahead. | - | operations |
| S18 | One tenant's connections cannot lock out other tenants, operators or `/healthz`: at 16,384 the caller with the most loses one. | 503 if operators use most of them. | api, changelog |
| S19 | Probes, `/status` and metrics name no tenant, resource or switch. | - | monitoring |
| S20 | The agent talks only to the local Open vSwitch, and holds no keys. | Its second process talks to the compute service and resolvers, and reads the metadata secret. | switches |
| S21 | Once a revocation has its 200, the token gets 401 at every input controller, also in place of the answer to a waiting read. | Except `/v1/status` and `GET /v1/members` at a controller that cannot catch up and hears no serving one that is ahead. | api |

## Stored formats and upgrades

| Id | Promise | Limit or exception | Source |
| --- | --- | --- | --- |
| F1 | Data folders and backups of every earlier release open as they are, and old logs replay as they did. | - | storage, extending, changelog |
| F2 | At start a torn last record is dropped and other damaged files are set aside; a log that ends before `log/end` counts as damaged. | - | storage |
| F3 | A file of a newer version stops the start, and is left as it is. | - | storage |
| F4 | Files have the documented layouts and checksums, a running process holds `lock`, and `damaged-*` may be deleted. | - | storage |
| F5 | Members take snapshots every few seconds under load and delete old segments; a damaged snapshot is not passed on. | - | storage, changelog |
| F6 | A member writes the image and commands of the cluster's feature level, so older members read them and agree during an upgrade. | - | storage, extending |
| F7 | New features get 409 `upgrading` until the level rises from 8 to 9, which happens by itself once every controller runs the new release and the last wave has passed. | - | operations, changelog |
| F8 | Until the level rises, an input controller can go back to the older release. | A tier of 0.7.0 takes no switch back. | operations |
| F9 | With releases side by side, a node that restarts comes back as the release that it was. | Do not replace what old nodes use. | operations |
| F10 | An upgrade from 0.7.0 stops neither changes nor packets, and each switch moves to the new rules in one bundle. | Run `tern-attach` first. Older clusters go to 0.7.0 first. The changelog lists what breaks. | operations, changelog |
| F11 | Withdrawn: an upgrade from 0.7.0 needs no second `tern-attach`. | - | operations |
| F12 | A node of the wrong release for its tier is not `ready`, and the status says so. | - | operations, changelog |
| F13 | Ports bound by 0.2.0 keep working by number until labelled or moved, and labelling loses no connection. | A new or moved port needs its label at once. | resources, changelog |
| F16 | A retry gets the first answer across an upgrade, and event cursors outlast rolling restarts. | - | changelog |
| F17 | A restored cluster begins at the backup's feature level, or at 6, and rises as in an upgrade. | - | recovery |
| F18 | On a local cluster the new release's `tern upgrade` upgrades the input controllers and replaces the tier. | If it fails, run `up` and then `upgrade` again. | operations, local-cluster |
| F19 | New rules come in waves: up to five switches, the rest of their zone, then each other zone, each after the last has been sound for `rollout_settle_seconds`. | No wave waits for a switch that is down. | operations |
| F20 | `tern rollout back` returns every switch to the old rules, and a wave that is refused or unsound goes back by itself. | Only while the old tier runs. From 0.7.0 it only halts, and the halt is not saved. | operations, changelog |
| F21 | Once the old tier's chassis controllers are gone for 5 s, the new tier takes the remaining switches. | Not after going back. | operations |

## Monitoring

| Id | Promise | Limit or exception | Source |
| --- | --- | --- | --- |
| M1 | The status page, `tern status` and `/v1/status` give the same, even without a majority. | May be behind; a figure that cannot be known is left out. | monitoring |
| M2 | `committed` is the newest saved group, and `installed` the newest that every switch has confirmed, which outlasts a restart of all controllers. | One dead or deleted switch holds `installed` back. A lagging switch may have lost groups since. | monitoring, openapi.json, changelog |
| M3 | `lagging_switches` lists every switch not known to be right, with one of the documented reasons, any foreign cluster, and `since`. | `since` needs the history. With `unknown`, `lag` is only a bound. | monitoring, troubleshooting |
| M4 | Switches that a change unconfirmed after a second may concern are listed as `waiting`, and so are tables unread a second after a takeover. | - | monitoring, architecture |
| M5 | `at_least` is true if no serving input controller is heard, and `advice` says what to do about controllers that do not serve. | - | monitoring |
| M6 | `gone_switches` lists deleted switches that were never emptied and whose address another datapath took, and `former_datapaths` the same for registered ones. | They hold up no change, but no key is reused until they are forgotten. | monitoring |
| M7 | A switch's status names the tenants and changes that wait for it. | The oldest 100 changes. | monitoring, openapi.json |
| M8 | Node states mean what is listed: `waiting`, `loading`, `stalled`, `unlisted`, and `unreachable` after 500 ms. | - | troubleshooting |
| M9 | `/v1/status/timing` gives the last 60 s of install times, and counts a change as `overdue` after 10 s. | Sampled. | monitoring, openapi.json |
| M10 | The audit trail has every change that altered a resource, also by move or cascade or by Tern itself, and each token's issue and revocation, with the leader's time and the token's holder, and filters by resource, caller, tenant and time. | No refused requests. Not in backups. | monitoring |
| M11 | The trail keeps 90 days or 16 GiB, and takes at most a quarter of the free space. | Tunable; three days at 2,000 changes a second. | monitoring |
| M12 | A controller lists the times that its trail lacks as `gaps`; `tern audit` merges all trails and warns of a time that none covers. | Follow `next` even past an empty page. | monitoring |
| M13 | `/healthz` is 200 while the process serves HTTP, and `/readyz` is 200 only if the node can do its job, and 503 while a thread has been stuck for 5 s. | An input controller is ready only while level with the leader. | monitoring, changelog |
| M14 | `/metrics` is Prometheus text that describes every metric, and has each listed metric with its stated meaning and labels. | - | monitoring |
| M15 | `tern_input_ready` and the two gauges of unserved logical and chassis shards say whether changes can be saved and installed, also when a disk hangs. | - | monitoring, changelog |
| M16 | `tern_input_backlog` and its age give work saved but not written, `tern_input_throttled_total` counts 429s by cause, and every input controller counts all changes. | - | monitoring |
| M17 | `TernNotSaving` fires when no input controller takes changes, `TernNotInstalling` when both replicas of a shard are away and no node has taken it, and `TernStreamMismatch` when replicas disagree. | The first two after 30 s. | monitoring, packaging/alerts/alerts.yml |
| M18 | Ten further alerts fire for a controller down or not ready, lagging switches, troubled agents, a p99 over 250 ms, overload, frequent elections, failed snapshots, edited tables and expiring certificates. | After the times in the rule file. Overload leaves out `tenant_rate`, `turn` and `kept_answers`. | monitoring, packaging/alerts/alerts.yml |
| M19 | A chassis controller logs `repaired switch` with the name of a switch that it repaired, and a twin's write is not logged as foreign. | - | monitoring, changelog |
| M20 | `installing` is false if some shard has no serving replica in any tier, or a newer release took the switches and failed. | - | monitoring |
| M21 | An input controller's `/status` says whom it hears, `tern_log_unheard_witnesses` counts the controllers with which it can leave no receipt, and `tern status` says if it reaches none. | - | monitoring, changelog |
| M22 | The status tells of a disk that is nearly full or slow, and of receipts that cannot be saved, and counts on no such member. | - | operations |

## Zones, healing and nodes

| Id | Promise | Limit or exception | Source |
| --- | --- | --- | --- |
| Z1 | The cluster goes on saving and installing when any one zone is killed, paused or cut off. | No zone has most input controllers; each lower layer is in two zones; chassis controllers have half as much again to spare; gateways are in two zones. | operations, guarantees |
| Z2 | The two replicas of a shard never share a host, and are always in different zones; a controller's zone is its host unless named. | The layer needs nodes in two zones. In healing, only if another zone has a node left. | operations |
| Z3 | Nodes get equally many replicas, also in zones of different sizes. | Unless one zone has over half of a layer. | operations |
| Z4 | `tern node add NAME --zone ZONE` changes a controller's zone and replicas move to stay apart; a switch's zone may change at any time. | - | operations |
| Z5 | If both replicas of a shard are lost, another node takes it after 1 s of silence, and changes are installed within 10 s, down to one logical and one chassis controller. | Needs a majority of input controllers and capacity. Not a drained node. All tenants wait for a logical shard. After all input controllers restart, an unheard node gets 30 s more. | guarantees, operations |
| Z6 | A replica that is silent for 30 s is replaced, and within 60 s each shard has two replicas again. | As for Z5. | guarantees, operations |
| Z7 | A node that is back for 10 s gets its share again. | Each further absence doubles the wait, up to 21 minutes, until it has stayed an hour. | operations |
| Z8 | A node takes second replicas up to three times its share, and orphaned shards up to eight times; one with other rules takes none. | The map changes only with a majority. | operations |
| Z9 | The nodes of a logical shard with several times the others' work give their other shards away. | - | operations |
| Z10 | The logical shards double when there are over twice as many nodes, or more nodes than shards and one shard takes 0.3 of a core. | The chassis layer keeps its shards; growing far takes a second tier. | operations, README |
| Z11 | When a shard moves, its heir loads before it takes over, the heir's other switches notice nothing, and a leaving replica hands over with no table read. | If both replicas were lost, that shard's tables are read. | architecture |
| Z12 | `tern node add` enters a node in the map and the file and makes its certificate, and once started it takes its share, while changes flow and no other node restarts. | A node only written into the file gets no shards. Only the operator's copy of the file changes. | operations, changelog |
| Z13 | `tern node drain` returns once the node has no shards, and it takes none until `add`, even if all others die. | The last node of a layer gets a 409. | operations, openapi.json |
| Z14 | `tern node remove` drains a node, also a dead one, and takes it out of the map and the file. | It revokes the node's certificate. | operations |
| Z15 | The calls on `/v1/nodes` are safe to send again; deleting a node with shards, or changing its role or address, is a 409; the list shows each node's shards, a rising `map` and `settled`. | - | openapi.json |
| Z16 | `survives` says whether changes would still be saved and installed if one more controller, host or zone were lost now, and `fatal` lists each loss that would stop them. | Only healthy controllers count. A cut takes some seconds to show. | monitoring |
| Z17 | The status, its page and `--shards` show each zone's counts, who runs each shard, and a zone that holds most input controllers. | - | monitoring |
| Z18 | `TernNoSpare` fires if one more controller's loss would stop changes, and `TernZoneIsVital` if a zone's would. | Never the latter with one zone. The metrics are up to 10 s old. | monitoring |

## IPv6

| Id | Promise | Limit or exception | Source |
| --- | --- | --- | --- |
| V1 | In a subnet with `cidr6`, switching, routing, static routes, appliances, security groups, revocation, fragments, migration and traces work as for IPv4. | - | ipv6 |
| V2 | `cidr6` is a /64 unique in its network and router, whose gateway is `PREFIX::1`, `PREFIX::` and `fe80::1`. | `fe80::1` answers no ping. The `mtu` must be 1280 or more. | ipv6 |
| V3 | A port's `ip6` is by default made from its MAC and follows it; a write that leaves it out or gives `null` keeps it; all spellings are one value, read as the shortest. | - | ipv6 |
| V4 | `cidr6` can be added, changed or removed at any time, and ports keep the low halves of their addresses. | - | ipv6 |
| V5 | A rule that does not name IPv6 never allows it; in an IPv6 rule `icmp` or 58 is ICMPv6, and the protocol is that behind any extension headers. | Neighbour discovery, advertisements and DHCPv6 need no rule. | ipv6 |
| V6 | A port sends only from its `ip6` or an IPv6 range among its pairs. | - | ipv6 |
| V7 | ICMPv6 of types 133 to 137, also behind extension headers or in fragments, and anything from or to link-local, multicast, loopback or IPv4-mapped addresses reach no other port, filtered or not. | Unless the port is open or its network has broadcast (E1 to E3). | ipv6 |
| V8 | A stock guest gets its prefix, MTU and default route by advertisements (on request, each minute, within a second of a change) and its address by DHCPv6 or SLAAC, with no controller. | Off with `dhcp: false`. SLAAC only for the default address. No prefix delegation. Names and metadata go by IPv4. | guests |
| V9 | The agent answers neighbour solicitations, also with `dhcp: false`, and a guest's address and route outlast it by over two hours. | Without it guests reach only known neighbours. 500 questions a second, in bursts of 1,000. | guests, ipv6 |
| V10 | A guest that draws a random address is told that it is taken, and uses the right one. | Not ports with IPv6 pairs. A guest that never uses its MAC needs DHCPv6. | guests |
| V11 | When `cidr6` or `ip6` changes, SLAAC follows at once and DHCPv6 within 30 s. | - | guests |
| V12 | A subnet whose `cidr6` lies in the `pool6` of its router's external network, by name or `auto`, reads `public6` and is routed outside untranslated; other prefixes never leave. | Only security groups guard it. The physical router must take the pool to be on the link. | ipv6 |
| V13 | IPv6 fails over with IPv4, and a prefix that a tenant gives up waits like an outside address. | Only the quota on subnets bounds how many a tenant takes. | ipv6 |
| V14 | The sender of too large a packet gets Packet Too Big, and an error passes as long as its connection would. | Some need the agent and must be whole: 1,000 a second from an address, 5,000 from a network. User space drops an outside error that quotes a fragment. | ipv6 |
| V15 | These are refused: no IPv4 beside it, prefixes other than /64, a single IPv6 address as a pair without broadcast, and IPv6 floating IPs, `dns_servers`, `host_routes`, `service_ip` and `tunnel_ip`. | - | ipv6 |

## Load balancers

| Id | Promise | Limit or exception | Source |
| --- | --- | --- | --- |
| LB1 | A balancer spreads its listeners' TCP and UDP over its members, for IPv6 too and from outside through a floating IP; a member sees the client's address, and the client the address it called. | The address takes nothing else, not even pings. IPv6 goes only to members that have it. | balancers, packets |
| LB2 | The client's egress rules see the balancer's address, port and groups, a member's ingress rules the client and `target_port`, and revoking either stops open flows. | A member that draws itself sees the balancer's address, and needs no ingress rule. | packets |
| LB3 | The draw is by the client's address and port, alike on every switch, among the members that are up. | No weights or stickiness. | packets, balancers |
| LB4 | A first answer pins a flow: TCP until the member is removed, UDP until it is down. | Unanswered flows, and those an appliance passes through one port, follow the draw. | packets |
| LB5 | `add_members` and `remove_members` cannot undo each other, and a removed member's flows stop at once, both ways. | `remove_members` must all be members. | balancers, packets, resources |
| LB6 | A draining member keeps its TCP connections and gets no new ones, so adding, draining and removing replaces a member with no failed request. | Unless all are down. | balancers |
| LB7 | Balancers with different listeners may share a port, so one floating IP forwards to several guests; disabling the port turns them off. | 64 on one port. | balancers, resources |
| LB8 | A member in `down_members` gets no new connections; if all are down, all that are bound and enabled do, draining ones too. | - | balancers |
| LB9 | A member is down from the change that unbinds, disables or drains it, and from a second after its switch is found unreachable until a second after its return. | - | balancers |
| LB10 | A member that fails two checks in a row is down within 5 s of its death, and up after two passes; a new one is down until its first pass. | Not if the same change makes the balancer. About 300 balancers a second lose members, and 200 members a second return after a first 2,000. | balancers |
| LB11 | Each finding is saved as a change, with an event and a new revision. | While the controllers or the member's agent are down, it stays as it was. | balancers |
| LB12 | A check runs once a second from the subnet's `gateway_ip`, whatever the groups, and passes if within a second TCP connects or HTTP answers 200 to 399. | IPv4; 16 KiB read; 4,096 a hypervisor, then the status says so. Members count as passing where the process is off or the switch is simulated. Known: a guest at `gateway_ip` cannot call that port. | balancers |
| LB13 | A balancer has up to 64 members, on the network of its unbound port, and 16 listeners, and a tenant up to 1,000 balancers. | A member's protocol and `target_port` serve one listener of one balancer. | balancers |
| LB14 | Balanced connections survive migrations, restarts and failovers as others do. | If the pin is lost and the client sends first, it is drawn again and may be reset (known). One source port cannot call a member directly and through the balancer. A datagram may also come from the member's own address. | packets |
| LB15 | Fragments and ICMP errors reach the flow's member or client, and an error quotes what its receiver sent. | Errors, and fragments in user space, need the agent: 5,000 a second. | packets |
| LB16 | A change of members writes one resource and a few rules on each of the tenant's switches, about as fast as a port's change. | Single runs. | balancers |

## Metadata and names

| Id | Promise | Limit or exception | Source |
| --- | --- | --- | --- |
| D1 | A guest's own hypervisor answers metadata and DNS with no controller, router or security rule, so a stock cloud image gets its key, user data and names. | Off until the subnet sets `metadata` or `dns_domain`. Needs `ethtool` and the agent. | metadata-and-names |
| D2 | The bridge keeps `tern-attach`'s `--metadata`, `--metadata-secret` and `--resolvers`, and `none` clears the first or last. | - | metadata-and-names |
| D3 | Guests ask at `service_ip`, by any next hop; only TCP 80 and port 53 are taken, each while its service is on. | Only from the port's own `ip`. | metadata-and-names |
| D4 | A metadata request reaches the compute service with the asking port's instance id, project id, signature and address; of the guest's headers only `Accept` and `Content-Type` pass. | - | metadata-and-names |
| D5 | The secret's file is read for each request and never leaves the hypervisor, and an `https` service needs a trusted certificate. | - | metadata-and-names |
| D6 | A guest gets 400 for `..` or an escape, 405 unless GET, HEAD or POST, 413 over 8 KiB, 404 with no `instance_id`, and 503 if the service is unset, takes no connection in 3 s or is silent for 30 s. | The status lists a hypervisor that could not connect. | metadata-and-names |
| D7 | DHCP gives a guest its `hostname`, and with a `dns_domain` that domain and the service address before `dns_servers`. | systemd-networkd searches it only with `UseDomains=yes`. | metadata-and-names |
| D8 | Over UDP or TCP, the name of any bound, enabled port of the tenant gives its `ip` or `ip6` for 10 s, and the reverse name gives the name. | Not a balancer's port. | metadata-and-names, balancers |
| D9 | Another name directly under a tenant's domain, or another private reverse name, is NXDOMAIN; any other goes to `--resolvers`, or is REFUSED with none. | Guests reach the resolvers whatever their egress rules say. | metadata-and-names |
| D10 | A shared name gives up to 256 addresses in random order, and only those on the asker's network if there are any. | - | metadata-and-names |
| D11 | No tenant sees another's names, and a port with `network_names_only` sees only its own network's. | Under Neutron, the guests of one network see each other's. | metadata-and-names |
| D12 | The agent starts the services' process when it is needed and again if it ends or hangs; it has 128 MiB of heap, and `tern-services=off` turns it off. | It stops with the agent. | metadata-and-names |
| D13 | A port gets 50 metadata requests and 200 queries a second, with 16 and 64 open, and a flooding neighbour costs it none. | 4 and 16 open on a crowded hypervisor. A connection ends after 10 s of silence or a minute. After 100 refusals the switch drops its requests for a second or two. | metadata-and-names |

## Port limits and traffic counters

| Id | Promise | Limit or exception | Source |
| --- | --- | --- | --- |
| T1 | What a guest sends beyond `egress_kbps` or `egress_kpps` is dropped, and what it receives beyond `ingress_kbps` is queued, counting whole frames, ARP and DHCP too. | Bursts of half a second, 1 Mbit or 1,000 packets. Kernel datapath only; `egress_kpps` needs 5.13. The status names a switch that cannot keep one. | guests |
| T2 | Only operators set `limits`, from 8 to 32,000,000 kbit/s; a patch merges them, `null` lifts one, and the tenant sees them. | - | resources, guests |
| T3 | Limits follow a migration, and outlast restarts and the controllers. | They take effect a moment after `installed` or `up`. `egress_kpps` beside `egress_kbps` needs a running agent. | guests |
| T4 | Limits replace the interface's own policing and QoS, an edit by hand is undone within seconds, and other ports' are left alone. | - | guests |
| T5 | With `tern-attach --metrics`, a hypervisor serves the bytes and packets that each port and outside address sent and received, as the table defines them, with no controller; `none` ends it. | No TLS or token. The first milliseconds may be missed, and counts trail by a second. | monitoring |
| T6 | Nothing that a tenant does, and no restart of the agent, sets a count back, and it stays an hour after its port or address has left. | A restart of Open vSwitch does. After a migration or failover another hypervisor counts. | monitoring |

## OpenStack

| Id | Promise | Limit or exception | Source |
| --- | --- | --- | --- |
| N1 | The six steps give Neutron 21, 26 or 29 working networks and a way out in Tern, with none of its own agents. | The only mechanism driver; known plugins only; one Galera node. | openstack |
| N2 | A port turns `ACTIVE` once an interface on its host has its id as label, and Nova is told; on a host that Tern does not know it fails to bind. | - | openstack |
| N3 | All that the column "Works" lists works, port forwarding and the list of agents too. | With the table's counts. A remote group does not match virtual IPs. No Octavia. | openstack |
| N4 | A request for anything in the column "Refused" gets a 400 with the reason. | - | openstack |
| N5 | A network's IPv6 subnet becomes the `cidr6` of its IPv4 subnet, and is routed outside if it lies in `pools6`, where only a shared subnet pool's subnets may lie. | Both subnets must be on the router. A subnet not for SLAAC must come before the ports. | openstack |
| N6 | Each project that owns a network is a tenant, every resource is named by its Neutron id, and Neutron allocates all addresses. | Ports, routers and floating IPs go to their network's tenant, with copies of their groups. | openstack |
| N7 | Neutron answers once its database has the change, also while Tern is away, and after a crash of either the two agree within 5 s of both running. | Unless a long backlog has built up. | openstack |
| N8 | A slow Neutron server cannot undo a later change. | - | openstack |
| N9 | What Tern refuses gets the status `ERROR`, is tried again within 30 s, holds up nothing else, and keeps nothing that was revoked. | Only if it has a status. A refused port is disabled. | openstack |
| N10 | The driver deletes only what has its label with this database's id, and undoes others' edits of those. | It leaves a port locked and disabled. It undoes `tern drain`. | openstack |
| N11 | After a restore of either side, a comparison mends the differences. | Every 600 s. It deletes nothing if Neutron has no network or lacks over `max_strays` (20). A restored Tern needs a new token. | openstack |
| N12 | `neutron-tern diff` lists each difference with any reason and exits with 1; `repair` has them mended now, and with `--delete` deletes what Neutron lacks, however much. | - | openstack, `neutron-tern --help` |
| N13 | The token's file may be replaced while Neutron runs, a silent input controller is left after `timeout` (2 s), and `PHYSNET:SWITCH` serves only that physical network. | - | openstack |
| N14 | A running cloud moves from OVN to Tern and back. | - | from-ovn |

## Size and speed

| Id | Promise | Limit or exception | Source |
| --- | --- | --- | --- |
| P8 | docs/known-issues.md lists all open bugs, and each has a test that is expected to fail. | Unless its line says otherwise. | known-issues, testing |
| P9 | Zones, healing, giants, a region, a backlog, the highest rate and the race with OVN have the figures that the manual gives. | At the commits and on the machines that it names. | performance, scaling, ovn |

## The past and reverts

| Id | Promise | Limit or exception | Source |
| --- | --- | --- | --- |
| R1 | A read with `at` gives a resource or list as it was at that group or time, and a tenant sees only its own past. | Each input controller keeps a day or 16 GiB, and answers 410 for what it lacks. | api, recovery |
| R2 | A revert is one change that deletes what is newer, and restores the rest with the same addresses, MACs, labels and interface ids. | Level 9; 20,000 resources. Refused if an outside address or interface id has passed to another tenant. | recovery |
| R3 | Quotas, shares, locks and limits stay as operators left them, a locked port is neither enabled nor deleted, and the command names what it has not restored. | - | recovery |
| R4 | A tenant's own revert moves no port, and binds again only those that the tenant itself deleted. | - | recovery |
| R5 | With `--if-stamp`, a revert is refused if the tenant has changed since the diff. | - | recovery |

## Provider networks

| Id | Promise | Limit or exception | Source |
| --- | --- | --- | --- |
| W1 | One uplink serves every VLAN of its physical network. Frames with two tags, or the tag of no network, are dropped. | Level 9. Not a VLAN device. | provider-networks |
| W2 | Only an operator makes a provider network, or chooses a `mac`, `ip6` or pair on it, or a router's address outside the pool. | - | provider-networks |
| W3 | Several tenants' networks, routers and floating IPs may share a segment, and no two get the same address. | - | provider-networks |
| W4 | Guests and machines find each other, also with no controller. Tern serves DHCP, advertisements, metadata and names there. | Each such hypervisor needs the uplink. No broadcast or multicast. | provider-networks |
| W5 | To security groups, machines and other tenants' guests are the outside. What comes from the uplink with a port's address is dropped. | - | provider-networks |

## Broadcast and open ports

| Id | Promise | Limit or exception | Source |
| --- | --- | --- | --- |
| E1 | With `broadcast`, a broadcast or multicast reaches the network's ports on every switch, if the sender's egress rules and each receiver's ingress rules allow it. | Level 9; no provider network. An answer is a new connection. A later fragment passes only by a rule with no port. | ethernet |
| E2 | An open port may send from any IP and any unicast MAC that is not reserved, and gets all floods and the frames for unknown MACs. | It needs `filtered: false` and no pairs. It can pose as any port or router of its network. | ethernet, resources |
| E3 | An address that no port has goes to the guest that announces it, with no controller. A port with anti-spoofing may announce only such an address, within its pairs. | A reserved, unbound or disabled port does not hold its address so. Routers need the agent, find only the holder's own subnet, and follow a missed announcement within about 7 s. | ethernet |
| E4 | Only an open port may advertise a router or serve DHCP. | Router solicitations and DHCPv6 reach no guest. With broadcast, no other port sends to UDP port 68. | ethernet |
| E5 | A tenant with floods may be on 320 switches, with 256 such ports on one, and a port may cause 50,000 copies a second. | The last needs the agent. A switch routes to 1,024 announced addresses of a network. Fragmented floods reach fewer. | ethernet, resources |
| E6 | Neutron's Geneve networks have broadcast, and their ports may turn port security off. A project past E5's limits loses broadcast, and no port. | The further port is refused if another needs floods. | ethernet, openstack |
