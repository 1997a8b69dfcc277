package dev.tern.universal;

import dev.tern.openflow.Action;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.Rule;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/**
 * What a hypervisor has found by its {@link MemberCheck}s: a number for each that has a result. It
 * leaves them in a rule, which chassis controllers read.
 */
public final class CheckResults {
  /** How many checks a hypervisor runs. */
  public static final int MOST = 4096;

  /** The only result of a hypervisor on which checks are turned off. */
  public static final int OFF = 0;

  public static final int TABLE = Question.FLAGS;

  private static final long COOKIE = 0x6865_616c_7468L;

  /** No packet is in this network. */
  private static final Match NEVER = Match.ANY.with(Question.NETWORK, 0xffff_ffffL);

  private CheckResults() {}

  public static boolean areIn(EncodedRule rule) {
    return rule.priority() == 0 && rule.cookie() == COOKIE;
  }

  public static int of(int check, boolean passes) {
    return check << 1 | (passes ? 1 : 0);
  }

  public static EncodedRule rule(int... results) {
    var note = ByteBuffer.allocate(Integer.BYTES * (1 + results.length));
    note.asIntBuffer().put(results.length).put(results);
    return Rule.of(TABLE, 0, NEVER, Action.Note.of(note.array())).withCookie(COOKIE).encode();
  }

  /** None for a rule of another form. */
  public static IntStream in(EncodedRule rule) {
    var note =
        rule.decode()
            .filter(_ -> areIn(rule))
            .flatMap(Rule::note)
            .orElse(Unpooled.EMPTY_BUFFER)
            .nioBuffer()
            .asIntBuffer();
    int count = note.hasRemaining() ? note.get(0) : 0;
    return IntStream.rangeClosed(1, count < note.limit() ? count : 0).map(note::get);
  }
}
