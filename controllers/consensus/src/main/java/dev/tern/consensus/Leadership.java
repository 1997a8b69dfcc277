package dev.tern.consensus;

import dev.tern.consensus.StateMachine.Opening;
import dev.tern.consensus.gate.LogEnd;
import dev.tern.consensus.jraft.DirectAppends;
import dev.tern.consensus.net.FrameType;
import dev.tern.consensus.net.PeerLink;
import dev.tern.node.Loop;
import dev.tern.node.Wire;
import io.prometheus.metrics.core.metrics.Counter;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whom this member follows, and its {@link Sequencer} while it leads itself. Used on the loop,
 * except where noted.
 */
final class Leadership {
  /** Tells the followers that an entry is committed. */
  interface Announcer {
    void announce(long term, long index);
  }

  private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);
  private static final Counter LEADERS =
      Counter.builder()
          .name("tern_log_leader_changes")
          .help("Times that this input controller has found a leader")
          .register();

  private final String self;
  private final Loop loop;
  private final DirectAppends appends;
  private final Announcer announcer;
  private final Settings settings;
  private final GroupPace pace;
  private volatile @Nullable Leader leader;
  private volatile @Nullable Sequencer sequencer;
  private long followedIndex;

  Leadership(
      String self,
      Loop loop,
      DirectAppends appends,
      Announcer announcer,
      Settings settings,
      GroupPace pace) {
    this.self = self;
    this.loop = loop;
    this.appends = appends;
    this.announcer = announcer;
    this.settings = settings;
    this.pace = pace;
  }

  /** For any thread. */
  @Nullable Leader leader() {
    return leader;
  }

  /** Whether this member has opened a term, and goes on with it. For any thread. */
  boolean leads() {
    return sequencer != null;
  }

  /** Null unless it {@link #leads}. */
  @Nullable Sequencer sequencer() {
    return sequencer;
  }

  /**
   * @param opening for this member's first entry, if it is to lead
   */
  void follow(@Nullable Leader next, @Nullable Opening opening) {
    leader = next;
    if (sequencer != null) {
      sequencer.stop();
      sequencer = null;
    }
    if (next != null) {
      LOG.info("{} leads term {}", next.name(), next.term());
      LEADERS.inc();
      if (opening != null) {
        sequencer =
            new Sequencer(
                loop,
                appends::append,
                index -> announcer.announce(next.term(), index),
                settings,
                pace,
                next.term());
        sequencer.open(opening);
      }
    }
  }

  /** Returns false if nothing was sent. */
  boolean forward(
      Leader to, @Nullable PeerLink link, List<ProposedCommand> commands, boolean urgent) {
    if (to.name().equals(self)) {
      return accept(to.term(), commands, urgent);
    }
    if (link != null) {
      link.send(
          FrameType.COMMANDS,
          out -> {
            Wire.writeList(out.writeLong(to.term()), commands, ProposedCommand::write);
            out.writeBoolean(urgent);
          });
    }
    return link != null;
  }

  boolean accept(long term, List<ProposedCommand> commands, boolean urgent) {
    if (sequencer == null || sequencer.term != term) {
      return false;
    }
    sequencer.accept(commands, urgent);
    return true;
  }

  /** For the apply thread. */
  void committed(long term, long index) {
    Sequencer leading = sequencer;
    if (leading != null && leading.term == term) {
      leading.committed(index);
    }
  }

  /** Only a batch can get a receipt, so one follows the entry that has set the members. */
  void followChangeOfMembers(long index, LogEnd applied) {
    Sequencer leading = sequencer;
    if (leading != null
        && applied.term() == leading.term
        && index > Math.max(applied.index(), followedIndex)) {
      followedIndex = index;
      leading.appendEmpty();
    }
  }
}
