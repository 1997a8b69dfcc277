package dev.tern.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.alipay.sofa.jraft.rpc.RpcRequests.PingRequest;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import dev.tern.consensus.gate.Voters;
import dev.tern.consensus.net.PeerLink;
import dev.tern.consensus.net.Peers;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a follower to give up on a leader whose long entry, and so every change, is slow to arrive.
 * It first tries its lines to the other followers: if they are no wider, any leader would be as
 * slow. Used on the loop. Safety does not depend on it, as it only lets an election timer run out.
 */
final class NarrowLeader {
  private static final Logger LOG = LoggerFactory.getLogger(NarrowLeader.class);

  /** The largest entry takes this long at 45 Mbit/s. */
  private static final long SLOW_FRAME_NANOS = MILLISECONDS.toNanos(1500);

  /** Just too few to count as congestion. */
  private static final int PROBE_BYTES = 250_000;

  /** The probe takes this long at 50 Mbit/s. */
  private static final long WIDE_NANOS = MILLISECONDS.toNanos(40);

  /** A slow probe may only have met a busy peer, but repeating it at once would clog the line. */
  private static final int REST_PER_PROBE_TIME = 6;

  private static final long PROBE_EVERY_NANOS = MILLISECONDS.toNanos(500);
  private static final long ELECTION_NANOS = MILLISECONDS.toNanos(4000);

  /** If the lines only seemed wide, the next leader gets time to save the entry. */
  private static final long REST_NANOS = MILLISECONDS.toNanos(PeerLink.CONGESTED_EXTRA_MILLIS);

  /** Every release skips the field that it does not know. */
  private static final PingRequest PROBE =
      PingRequest.newBuilder()
          .setSendTimestamp(0)
          .setUnknownFields(
              UnknownFieldSet.newBuilder()
                  .addField(
                      100,
                      UnknownFieldSet.Field.newBuilder()
                          .addLengthDelimited(ByteString.copyFrom(new byte[PROBE_BYTES]))
                          .build())
                  .build())
          .build();

  /** A frame that is slow to arrive, and the members that have been found quick to reach. */
  private static final class SlowFrame {
    final PeerLink link;
    final long sinceTick;
    final Set<String> wide = new HashSet<>();
    final Set<String> notToProbe = new HashSet<>();
    final Map<String, Long> restingUntilNanos = new HashMap<>();
    long probedNanos;

    SlowFrame(PeerLink link, long probedNanos) {
      this.link = link;
      this.sinceTick = link.frameAtTick();
      this.probedNanos = probedNanos;
    }

    boolean arriving() {
      return link.frameAtTick() == sinceTick;
    }
  }

  private final String self;
  private final Peers peers;
  private final long tickNanos;
  private final LongSupplier clockNanos;
  private @Nullable SlowFrame slow;
  private @Nullable SlowFrame givenUp;
  private long gaveUpNanos;

  NarrowLeader(String self, Peers peers, long tickNanos, LongSupplier clockNanos) {
    this.self = self;
    this.peers = peers;
    this.tickNanos = tickNanos;
    this.clockNanos = clockNanos;
  }

  /** Call while a frame from the leader is on its way in. */
  void receiving(PeerLink leader, List<String> members) {
    long now = clockNanos.getAsLong();
    if ((peers.ticks() - leader.frameAtTick()) * tickNanos < SLOW_FRAME_NANOS
        || (givenUp != null && now - gaveUpNanos < REST_NANOS)) {
      return;
    }
    if (slow == null || !slow.link.equals(leader) || !slow.arriving()) {
      slow = new SlowFrame(leader, now - PROBE_EVERY_NANOS);
      slow.wide.add(self);
      slow.notToProbe.add(leader.name());
    }
    SlowFrame frame = slow;
    if (frame.wide.size() > 1 && Voters.majority(members, frame.wide::contains)) {
      LOG.warn("the line from {} is far narrower than those to the others", leader.name());
      givenUp = frame;
      gaveUpNanos = now;
    } else if (now - frame.probedNanos >= PROBE_EVERY_NANOS) {
      frame.probedNanos = now;
      members.forEach(member -> probe(frame, member));
    }
  }

  private void probe(SlowFrame frame, String member) {
    PeerLink link = peers.link(member);
    long sent = clockNanos.getAsLong();
    if (link != null
        && sent - frame.restingUntilNanos.getOrDefault(member, sent) >= 0
        && frame.notToProbe.add(member)) {
      link.call(
          PROBE,
          PeerLink.CONGESTED_EXTRA_MILLIS,
          (_, error) -> {
            long took = clockNanos.getAsLong() - sent;
            if (error == null && took <= WIDE_NANOS) {
              frame.wide.add(member);
            } else if (error == null) {
              frame.restingUntilNanos.put(member, sent + REST_PER_PROBE_TIME * took);
              frame.notToProbe.remove(member);
            }
          });
    }
  }

  /** Whether signs of this peer's life must not count as heartbeats just now. */
  boolean givenUpOn(String peer) {
    return givenUp != null
        && givenUp.link.name().equals(peer)
        && givenUp.arriving()
        && clockNanos.getAsLong() - gaveUpNanos < ELECTION_NANOS;
  }
}
