/*
 * Raft with joint changes of members, behind the restart gate. tools/model-check runs it.
 *
 * A log is the number of its last entry, in one tree of all entries; 0 is the empty log. Sets of
 * machines are bit masks. A request and its answer are one step, but a proof, an election and a
 * commit each take many, between which anything may happen. One gate asks at a time, and
 * among more than three machines it asks in a fixed order. Notes only
 * add to what a member waits for, so they are left out, but for a crash that keeps the gate open.
 * The clock stands at zero.
 *
 * Bounds: MACHINES, FOUNDERS (a set), ENTRIES, CHANGES, ELECTIONS, LOSSES, RESTARTS.
 * MOST lets most disks be lost. Entries may then be lost too, but only where a new era begins, on an operator's word.
 * GROWN starts after a growth from three to five, which the third member has missed.
 * OLD_FILES adds that no cluster file names the new members. The third then knows of the fourth.
 * GROWING starts after a growth from three to four, which the third member has missed, and no
 * cluster file has. Any two disks may be lost.
 * NAMING starts before that growth, once each disk has the newcomer's name. A disk drops it on seeing
 * the outcome, which the gate also takes from another disk. Two disks may be lost once four members vote.
 * ZOMBIE lets one lost disk be that of a process which only hangs, and later votes and acknowledges.
 * ROLLBACK lets that many machines resume from an image, with their gates open and their roles. A witness
 * has a receipt for the last entry that was committed before the first does. Only that entry must then stay.
 * COPIES has all boot from their images at once instead, and lets the witness be out of reach at any hearing.
 * Each WITHOUT_... removes one safeguard.
 */
#define ERA 16
#define SHUT 0
#define CATCHING_UP 1
#define OPEN 2
#define NOBODY 255
#define TREE (ENTRIES + 6)

#define BIT(m) (1 << (m))
#define HAS(set, m) (((set) >> (m)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define MAJORITY(set, among) (2 * SIZE((set) & (among)) > SIZE(among))
#define MINORITY(set, among) ((among) == 0 || 2 * SIZE((set) & (among)) < SIZE(among))
#define QUORUM(set, now, before) (MAJORITY(set, now) && ((before) == 0 || MAJORITY(set, before)))
#define REACHES(x, y) (termOf[x] > termOf[y] || (termOf[x] == termOf[y] && index[x] >= index[y]))
#define HOLDS(log, entry) HAS(path[log], entry)
#define VOTERS(log) ((log) == 0 -> listed : current[log] | former[log])
#define MEMBER(m) HAS(VOTERS(disk[m]), m)
/* One that is removed votes as if its log ended at the joint entry. */
#define VOTES_BY(m, log) (HAS(former[joint[log]] & ~VOTERS(log), m) -> joint[log] : log)
/* A former member that is recalled stands among the members and itself. */
#define STANDS_AMONG(m) (MEMBER(m) -> current[disk[m]] : current[disk[m]] | BIT(m))
#define STANDS_BEFORE(m) (MEMBER(m) -> former[disk[m]] : 0)

byte parent[TREE], termOf[TREE], index[TREE], current[TREE], former[TREE], acks[TREE];
short path[TREE];
byte joint[TREE];     /* the last joint entry up to this one */
byte last, committed, brokenIn, listed = FOUNDERS;

byte disk[MACHINES], term[MACHINES], gate[MACHINES], least[MACHINES], votes[MACHINES];
byte tip[MACHINES];   /* a leader's log in memory; 0 for others */
byte won[MACHINES];   /* the last entry that a leader has committed */
byte forgetful;       /* as the folders have it */
byte faulty;          /* the truth */

/* The proof under way. Round 0 is that by a leader. */
byte asker = NOBODY, turn, heard, named, forgot, best, bestMember, highest, leaderTip, leaderTerm;
short firstAnswer[MACHINES];

/* The term for which a disk names the fourth machine; the highest heard, and that of a disk without. */
byte awaits[MACHINES], awaitedIn, outcomeIn;
#define NAMED (named | (awaitedIn != 0 && awaitedIn >= outcomeIn -> BIT(3) : 0))

/* The replaced process, and the machines that know of its successor's life. */
byte zombie = NOBODY, zombieDisk, zombieTerm, fencing;

#ifdef ROLLBACK
/* The receipt, who has been shown it, and each machine's links that are older than its last hearing. */
byte receipt, shown, cleared[MACHINES], rollbacks;
byte imageDisk[MACHINES], imageTerm[MACHINES], imageTip[MACHINES];
bool imaged;
#define STAYS(condition) assert(receipt == 0 || (condition))
#ifdef WITHOUT_RECEIPTS
#define CLEARS(peer, log) true
#else
#define CLEARS(peer, log) (HAS(cleared[me], peer) && (!HAS(shown, me) || HOLDS(log, receipt)))
#endif
#else
#define STAYS(condition) skip
#define CLEARS(peer, log) true
#endif
#ifdef WITHOUT_HOLDING_ENTRIES
#define SENDS(peer) true
#else
#define SENDS(peer) CLEARS(peer, tip[me])
#endif

#ifdef COPIES
byte unwitnessed;     /* those that have heard neither a witness nor a leader since they booted */
#define WITNESSED(m) unwitnessed = unwitnessed & ~BIT(m)
#else
#define WITNESSED(m) skip
#endif

/* Whether the operator will vouch for a member that asks. Where nothing may be lost, even that must do no harm. */
#ifdef MOST
bool vouches;
#else
#define vouches true
#endif

byte entries, changes, elections, losses, restarts;
hidden byte k, at, bound, nextNow, nextBefore, nextEra;
hidden byte allowed, differs;
hidden short answer;

inline append(after, inTerm, now, before) {
  last++;
  printf("entry %d of term %d follows %d; members %d, before %d\n", last, inTerm, after, now, before);
  parent[last] = after; termOf[last] = inTerm; index[last] = index[after] + 1;
  current[last] = now; former[last] = before; path[last] = path[after] | BIT(last);
  joint[last] = (before != 0 -> last : joint[after])
}

/* What goes ahead of a message. The ballot then counts no vote of the replaced process. */
inline tell(from, to) {
  if
  :: HAS(fencing, from) && !HAS(fencing, to) ->
     fencing = fencing | BIT(to); votes[to] = votes[to] & ~BIT(zombie)
  :: else
  fi
}

#if !defined(ZOMBIE) || defined(WITHOUT_LIVES)
#define MEET(one, other) skip
#elif defined(WITHOUT_PASSING_ON)
#define MEET(one, other) if :: one == zombie || other == zombie -> tell(one, other); tell(other, one) :: else fi
#else
#define MEET(one, other) tell(one, other); tell(other, one)
#endif

/* The outcome is the entry that ends the change, or a committed one of a later term. */
inline dropName(m) {
  at = disk[m];
  do :: at != 0 && !HOLDS(committed, at) -> at = parent[at] :: else -> break od;
#ifdef WITHOUT_APPLIED_TERM
  awaits[m] = (term[m] > awaits[m] -> 0 : awaits[m]);
#endif
  awaits[m] = (termOf[at] > awaits[m] || (current[disk[m]] == 15 && former[disk[m]] == 0) -> 0 : awaits[m])
}

inline checkGate(m) {
  if
  :: gate[m] == CATCHING_UP && REACHES(disk[m], least[m]) ->
     gate[m] = OPEN; least[m] = 0; forgetful = forgetful & ~BIT(m); faulty = faulty & ~BIT(m);
     if :: asker == m -> endProof() :: else fi
  :: else
  fi
}

inline dropRole(m) {
  for (k : 1 .. last) { acks[k] = (tip[m] != 0 && termOf[k] == term[m] -> 0 : acks[k]) };
  tip[m] = 0; won[m] = 0; votes[m] = 0
}

inline enter(m, inTerm) {
  if
  :: inTerm > term[m] ->
     disk[m] = (tip[m] != 0 -> tip[m] : disk[m]); dropRole(m); term[m] = inTerm
  :: else
  fi
}

inline clearRound() {
  heard = 0; named = 0; forgot = 0; best = 0; bestMember = 0; highest = 0; leaderTip = 0; leaderTerm = 0;
  awaitedIn = 0; outcomeIn = 0
}

inline endProof() {
  asker = NOBODY; turn = 0; clearRound();
  for (k : 0 .. MACHINES - 1) { firstAnswer[k] = 0 };
  skip
}

inline restart(m) {
  printf("%d restarts with log %d and term %d\n", m, disk[m], term[m]);
  dropRole(m);
  if :: asker == m -> endProof() :: else fi;
#ifdef ROLLBACK
  shown = shown & ~BIT(m); cleared[m] = 0;
#ifndef WITHOUT_HEARING_ANEW
  for (k : 0 .. MACHINES - 1) { cleared[k] = cleared[k] & ~BIT(m) };
#endif
#endif
#ifndef WITHOUT_BALLOT
  for (k : 0 .. MACHINES - 1) { votes[k] = votes[k] & ~BIT(m) }
#endif
  skip
}

inline reboot(m) {
  restart(m); least[m] = 0;
#ifdef WITHOUT_GATE
  gate[m] = OPEN
#else
  gate[m] = SHUT
#endif
}

/* The log takes over, in this term. What it lacks of the committed entries is lost. */
inline goOn(log, inTerm) {
  if
  :: inTerm >= brokenIn && !HOLDS(log, committed) ->
     do :: !HOLDS(log, committed) -> committed = parent[committed] :: else -> break od;
#ifdef MOST
     assert(vouches && inTerm / ERA > termOf[committed] / ERA);
     brokenIn = inTerm
#elif defined(ROLLBACK)
     assert(receipt != 0)
#else
     assert(false)
#endif
  :: else
  fi
}

inline hear(m) {
  printf("%d hears %d in round %d\n", asker, m, turn);
  MEET(asker, m);
#ifdef NAMING
  dropName(m);
#endif
#ifdef WITHOUT_UNSYNCED
  at = disk[m];
#else
  at = (tip[m] != 0 -> tip[m] : disk[m]);
#endif
#ifdef WITHOUT_SAME_ANSWERS
  answer = 1;
#else
  answer = 1 + 2 * (tip[m] != 0) + 4 * (gate[m] == SHUT) + 8 * HAS(forgetful, m) + 16 * at + 256 * term[m] + 16384 * (awaits[m] != 0);
#endif
  differs = (turn == 2 && firstAnswer[m] != answer);
  firstAnswer[m] = (turn == 1 -> answer : 0);
  heard = heard | BIT(m);
  forgot = forgot | (forgetful & BIT(m));
  highest = (term[m] > highest -> term[m] : highest);
  best = (REACHES(best, at) -> best : at);
  bestMember = (!REACHES(bestMember, at) && (tip[m] != 0 || MEMBER(m)) -> at : bestMember);
#ifdef NAMING
  awaitedIn = (awaits[m] > awaitedIn -> awaits[m] : awaitedIn);
#ifdef WITHOUT_LATER_WITNESS
  outcomeIn = (awaits[m] == 0 && !HAS(forgetful, m) -> NOBODY : outcomeIn);
#else
  outcomeIn = (awaits[m] == 0 && !HAS(forgetful, m) && termOf[at] > outcomeIn -> termOf[at] : outcomeIn);
#endif
#endif
#ifdef WITHOUT_FILE
  named = VOTERS(best)
#else
#if defined(GROWING) && !defined(WITHOUT_NEWCOMERS)
  named = named | (m == 2 && !HAS(faulty, 2) -> BIT(3) : 0);
#endif
  named = named | listed | VOTERS(at)
#endif
}

/* The proof gives this bound. */
inline prove(m, forced) {
#ifndef WITHOUT_TERM
#ifdef WITHOUT_TAKING_ERA
  if :: gate[m] == SHUT || forced != 0
#else
  if :: gate[m] == SHUT || forced != 0 || highest / ERA > term[m] / ERA
#endif
     -> at = (forced > highest -> forced : highest); enter(m, at)
  :: else
  fi;
#endif
  forgetful = (forced != 0 -> forgetful & ~BIT(m) : forgetful);
#ifndef WITHOUT_FLOOR
  least[m] = (gate[m] == SHUT || REACHES(least[m], bound) -> bound : least[m]);
#endif
  printf("%d has proof: term %d, floor %d\n", m, term[m], least[m]);
  gate[m] = CATCHING_UP;
  endProof();
  checkGate(m)
}

#define NEXT_ERA ((termOf[best] / ERA + 1) * ERA)
#if defined(WITHOUT_ERA)
#define MOST_FORGOT false
#elif defined(WITHOUT_FORMER)
#define MOST_FORGOT MAJORITY(forgot, current[best])
#else
#define MOST_FORGOT (MAJORITY(forgot, current[best]) || MAJORITY(forgot, former[best]))
#endif
#ifdef WITHOUT_LATE_LOSS
#define GIVES_UP(m) (gate[m] == SHUT)
#else
#define GIVES_UP(m) (gate[m] == SHUT || !REACHES(best, least[m]))
#endif

#ifdef WITHOUT_SECOND_ROUND
#define LAST_ROUND 1
#else
#define LAST_ROUND 2
#endif

inline judge(m) {
  if
  :: turn == 0 && leaderTip != 0 && highest == leaderTerm && MAJORITY(heard, current[leaderTip]) ->
     bound = bestMember; prove(m, 0)
  :: turn == 2 && differs -> endProof()
  :: turn == 1 && turn != LAST_ROUND && (NAMED & ~heard) == 0 ->
     turn = 2; clearRound(); hear(m);
     if :: differs -> endProof() :: else fi
  :: turn == LAST_ROUND && !differs && (NAMED & ~heard) == 0 ->
     if
     :: best == 0 -> endProof()
#ifndef WITHOUT_OPERATOR
     :: best != 0 && MOST_FORGOT && GIVES_UP(m) && highest < NEXT_ERA && !vouches -> endProof()
#endif
     :: else ->
        if
        :: MOST_FORGOT && GIVES_UP(m) -> bound = best; nextEra = NEXT_ERA
        :: else -> bound = (MOST_FORGOT || highest >= NEXT_ERA -> best : bestMember); nextEra = 0
        fi;
        prove(m, nextEra)
     fi
  :: else
  fi
}

inline mayLose(m) {
  allowed = true;
#if !defined(MOST) && !defined(GROWING)
  for (k : committed .. last) {
    allowed = allowed && MINORITY(faulty | BIT(m), current[k]) && MINORITY(faulty | BIT(m), former[k])
  }
#endif
#ifdef NAMING
  allowed = (current[committed] == 15);
#endif
  skip
}

/* keptLog and keptTerm are what the disk has afterwards. */
inline lose(m, keptLog, keptTerm, noticed) {
  mayLose(m);
  if
  :: allowed ->
     losses++; dropRole(m); term[m] = keptTerm; disk[m] = keptLog; faulty = faulty | BIT(m);
     awaits[m] = 0;
     fencing = (m == zombie -> fencing : fencing & ~BIT(m));
     forgetful = forgetful | (noticed << m); reboot(m)
  :: else
  fi
}

/* The votes of the old process stand, since it still answers. */
inline replace(m) {
  mayLose(m);
  if
  :: allowed ->
     printf("%d hangs, and is replaced\n", m);
     zombie = m; zombieDisk = disk[m]; zombieTerm = term[m]; fencing = BIT(m);
     losses++; dropRole(m); term[m] = 0; disk[m] = 0; gate[m] = SHUT;
     faulty = faulty | BIT(m); forgetful = forgetful | BIT(m)
  :: else
  fi
}

inline beginProof(m, kind) {
  asker = m; turn = kind;
  if :: kind != 0 -> hear(m) :: else fi
}

#define me _pid
#define SETTLED (won[me] != 0 && former[tip[me]] == 0 && current[won[me]] == current[tip[me]] && former[won[me]] == 0)

/* What this machine can do with another one. */
#define WITH(peer) \
  :: d_step { votes[me] != 0 && gate[peer] != SHUT && term[me] > term[peer] && CLEARS(peer, disk[me]) \
              && HAS(STANDS_AMONG(me) | STANDS_BEFORE(me), peer) \
              && REACHES(disk[me], least[peer]) && REACHES(disk[me], VOTES_BY(peer, (tip[peer] != 0 -> tip[peer] : disk[peer]))) -> vote(peer) } \
  :: d_step { tip[me] != 0 && peer != me && gate[peer] != SHUT && term[me] >= term[peer] && tip[peer] * (term[me] == term[peer]) == 0 \
              && HAS(VOTERS(tip[me]), peer) && SENDS(peer) -> replicate(peer) } \
  :: d_step { asker == me && peer != me && !HAS(heard, peer) && turn != 0 && IS_NEXT(peer) -> hear(peer); judge(me) } \
  :: d_step { asker == me && peer != me && !HAS(heard, peer) && turn == 0 && gate[peer] != SHUT -> confirm(peer) } \
  :: d_step { tip[me] != 0 && SETTLED && changes < CHANGES && entries < ENTRIES && SIZE(current[tip[me]] ^ BIT(peer)) > 1 \
              && SAFE_AMONG(current[tip[me]] ^ BIT(peer)) && MAY_CHANGE(peer) -> change(peer) }

#if MACHINES > 3
#define IS_NEXT(m) ((NAMED & ~heard & (BIT(m) - 1)) == 0 && HAS(NAMED, m))
#else
#define IS_NEXT(m) true
#endif
#ifdef MOST
#define SAFE_AMONG(members) true
#else
#define SAFE_AMONG(members) MINORITY(faulty, members)
#endif

#ifdef NAMING
#define MAY_CHANGE(peer) (peer == 3 && term[me] == 1)
#else
#define MAY_CHANGE(peer) true
#endif

inline vote(peer) {
  printf("%d votes for %d in term %d\n", peer, me, term[me]);
  MEET(me, peer);
  enter(peer, term[me]);
  count(peer)
}

inline count(peer) {
  votes[me] = votes[me] | BIT(peer);
  if
  :: QUORUM(votes[me], STANDS_AMONG(me), STANDS_BEFORE(me)) ->
     votes[me] = 0; tip[me] = disk[me];
     STAYS(term[me] < termOf[receipt] || HOLDS(disk[me], receipt));
     if :: term[me] > termOf[committed] -> goOn(disk[me], term[me]) :: else fi
  :: else
  fi
}

/* A leader keeps the acknowledgements of processes that have died. */
inline acknowledge(m) {
  at = tip[me];
  do
  :: termOf[at] == term[me] && !HOLDS(won[me], at) ->
     acks[at] = acks[at] | BIT(m);
     if
     :: QUORUM(acks[at], current[at], former[at]) ->
        printf("%d commits %d\n", me, at);
        won[me] = at; acks[at] = 0;
        STAYS(HOLDS(at, receipt) || HOLDS(receipt, at));
        if
        :: !HOLDS(committed, at) && term[me] >= brokenIn -> goOn(at, term[me]); committed = at
        :: else
        fi
     :: else
     fi;
     at = parent[at]
  :: else -> break
  od;
  skip
}

inline replicate(peer) {
  printf("%d takes log %d from %d\n", peer, tip[me], me);
  MEET(me, peer);
  enter(peer, term[me]); votes[peer] = 0; WITNESSED(peer);
  STAYS(!HOLDS(disk[peer], receipt) || HOLDS(disk[peer], tip[me]) || HOLDS(tip[me], receipt));
  disk[peer] = (HOLDS(disk[peer], tip[me]) -> disk[peer] : tip[me]);
  checkGate(peer);
  acknowledge(peer)
}

inline confirm(peer) {
  hear(peer);
  if
  :: tip[peer] != 0 && HAS(current[tip[peer]], peer) -> leaderTip = tip[peer]; leaderTerm = term[peer]
  :: else
  fi;
  judge(me)
}

inline change(peer) {
  changes++; entries++;
#ifndef NAMING
  listed = listed | BIT(peer);
#endif
  append(tip[me], term[me], current[tip[me]] ^ BIT(peer), current[tip[me]]); tip[me] = last
}

/* A change of members ends once its joint entry is committed. */
inline propose() {
  entries++;
  nextNow = (HAS(VOTERS(tip[me]), me) -> current[tip[me]] : current[tip[me]] | BIT(me));
  nextBefore = (former[won[me]] != 0 || !HAS(VOTERS(tip[me]), me) -> 0 : former[tip[me]]);
  append(tip[me], term[me], nextNow, nextBefore);
  tip[me] = last
}

inline found() {
  append(0, 1, FOUNDERS, 0);
  for (k : 0 .. MACHINES - 1) { gate[k] = OPEN; term[k] = 1; disk[k] = HAS(FOUNDERS, k) }
#ifdef ROLLBACK
  for (k : 0 .. MACHINES - 1) { cleared[k] = BIT(MACHINES) - 1 };
#endif
#ifdef GROWN
  append(1, 1, 15, 7); append(2, 1, 15, 0); append(3, 1, 31, 15); append(4, 1, 31, 0);
  listed = 31; disk[0] = 5; disk[1] = 5; disk[3] = 5; disk[4] = 5;
#endif
#ifdef GROWING
  append(1, 1, 15, 7); append(2, 1, 15, 0); disk[0] = 3; disk[1] = 3; disk[3] = 3;
#endif
#ifdef NAMING
  awaits[0] = 1; awaits[1] = 1; awaits[2] = 1;
#endif
#ifdef OLD_FILES
  listed = FOUNDERS;
#ifndef WITHOUT_GROWING_TOGETHER
  disk[2] = 3;
#endif
#endif
  committed = last; tip[0] = last; won[0] = last
}

active [MACHINES] proctype machine() {
  d_step { if :: last == 0 -> found() :: else fi }
end:
  do
  WITH(0)
  WITH(1)
  WITH(2)
#if MACHINES > 3
  WITH(3)
#endif
#if MACHINES > 4
  WITH(4)
#endif
  :: d_step { elections < ELECTIONS && gate[me] == OPEN && tip[me] == 0 && disk[me] != 0 ->
              elections++; term[me]++; votes[me] = BIT(me) }
  :: d_step { tip[me] != 0 && entries < ENTRIES && (termOf[tip[me]] != term[me] || HAS(VOTERS(tip[me]), me)) -> propose() }
  :: d_step { tip[me] != 0 && disk[me] != tip[me] -> printf("%d syncs\n", me); disk[me] = tip[me]; acknowledge(me) }
  :: d_step { restarts < RESTARTS && tip[me] != 0 -> restarts++; restart(me) }
  :: d_step { restarts < RESTARTS && gate[me] != SHUT -> restarts++; reboot(me) }
  :: d_step { losses < LOSSES && disk[me] != 0 -> lose(me, 0, 0, 1) }
#ifndef NAMING
  :: d_step { losses < LOSSES && parent[disk[me]] != 0 -> lose(me, parent[disk[me]], term[me], 1) }
#endif
#ifdef MOST
  :: d_step { !vouches && asker == me -> vouches = true }
#else
  :: d_step { losses < LOSSES && disk[me] != 0 -> lose(me, 1, 1, 0) }
#endif
#ifdef ROLLBACK
  :: d_step { !imaged -> imaged = true;
              for (k : 0 .. MACHINES - 1) { imageDisk[k] = disk[k]; imageTerm[k] = term[k]; imageTip[k] = tip[k] }; skip }
#ifdef COPIES
  :: d_step { imaged && rollbacks == 0 -> rollbacks++; receipt = committed; reboot(0); reboot(1); reboot(2);
              for (k : 0 .. 2) { disk[k] = imageDisk[k]; term[k] = imageTerm[k] };
#ifndef WITHOUT_AWAITING_WITNESS
              unwitnessed = 7;
#endif
              skip }
  :: d_step { cleared[me] != 7 && !HAS(unwitnessed, me) -> cleared[me] = 7 }
#else
  :: d_step { imaged && rollbacks < ROLLBACK -> rollbacks++; receipt = (receipt == 0 -> committed : receipt);
              restart(me); gate[me] = OPEN; disk[me] = imageDisk[me]; term[me] = imageTerm[me]; tip[me] = imageTip[me] }
#endif
  :: d_step { cleared[me] != BIT(MACHINES) - 1 -> cleared[me] = BIT(MACHINES) - 1; shown = shown | (receipt != 0 -> BIT(me) : 0); WITNESSED(me) }
#endif
#ifdef ZOMBIE
  :: d_step { losses < LOSSES && zombie == NOBODY && gate[me] == OPEN && (MACHINES == 3 || me == 4) -> replace(me) }
  :: d_step { zombie != NOBODY && !HAS(fencing, me) && votes[me] != 0 && term[me] > zombieTerm && REACHES(disk[me], zombieDisk) ->
              zombieTerm = term[me]; count(zombie) }
  :: d_step { zombie != NOBODY && !HAS(fencing, me) && tip[me] != 0 && term[me] >= zombieTerm ->
              zombieTerm = term[me]; zombieDisk = tip[me]; acknowledge(zombie) }
#endif
  :: d_step { asker == NOBODY && gate[me] != OPEN -> beginProof(me, 0) }
  :: d_step { asker == NOBODY && gate[me] != OPEN -> beginProof(me, 1) }
  od
}
