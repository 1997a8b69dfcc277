package dev.tern.input.rollout;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.consensus.ReplicatedLog;
import dev.tern.input.waits.ChassisInquiry.Hearing;
import dev.tern.node.ArrayBuf;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/**
 * What the other input controllers have lately said. One member cannot tell a tier's absence from a
 * cut of its own. Releases before 0.9.0 say nothing.
 *
 * @param voters how many members there are, with this one
 * @param serving the words of those that have caught up, and make progress
 */
record Poll(int voters, List<Word> all, List<Word> serving) {
  /** How old a word may be that is taken to tell of the present. */
  static final long FRESH_NANOS = SECONDS.toNanos(1);

  /** Takes the words that follow the {@link Hearing} in each member's note. */
  static Poll of(ReplicatedLog<?> log, String self, long sinceNanos) {
    List<String> voters = log.status().members();
    List<Word> all = new ArrayList<>();
    List<Word> serving = new ArrayList<>();
    for (String voter : voters) {
      ByteBuf note =
          voter.equals(self) ? null : log.noteOf(voter, sinceNanos).map(ArrayBuf::of).orElse(null);
      boolean ready = note != null && Hearing.read(note).ready();
      if (note != null && note.isReadable()) {
        all.add(Word.read(note));
        if (ready) {
          serving.add(all.getLast());
        }
      }
    }
    return new Poll(voters.size(), all, serving);
  }

  /** Whether this member and so many others are a majority. */
  boolean majorityWith(long others) {
    return voters > 0 && 2 * (1 + others) > voters;
  }

  boolean hearsNothingOf(int rules) {
    return majorityWith(serving.size()) && all.stream().noneMatch(it -> it.heard().contains(rules));
  }

  boolean hearsNothingBut(int rules) {
    return majorityWith(serving.size())
        && all.stream().flatMap(it -> it.heard().stream()).allMatch(heard -> heard == rules);
  }

  boolean findsUnfit(int rules) {
    return majorityWith(serving.size())
        && serving.stream().noneMatch(it -> it.fit().contains(rules));
  }
}
