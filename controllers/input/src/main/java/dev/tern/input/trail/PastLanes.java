package dev.tern.input.trail;

import dev.tern.config.store.Former;
import dev.tern.input.trail.PastBlock.Step;
import dev.tern.model.Port;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The body of a {@link PastBlock} that many tenants share, laid out so that a search for one of
 * them, or for an interface id, inflates little of the rest. An owner's key gives its lane.
 *
 * <pre>
 * index: where each lane begins (4 each) | hash
 * ids:   the {@link String#hashCode} of each port's interface id (4) | hash
 * lanes: each a {@link PastBody} with all the steps. Only the first has their times
 * </pre>
 */
final class PastLanes {
  static final int LEAST_OWNERS = 32;

  private static final int LANES = 8;
  private static final int INDEX_BYTES = LANES * Integer.BYTES + Long.BYTES;

  private final FileChannel file;
  private final long start;
  private final ByteBuffer index;

  PastLanes(FileChannel file, long start) throws IOException {
    this.file = file;
    this.start = start;
    index = sealed(0, INDEX_BYTES);
  }

  /** Writes at the file's position, and leaves that at the end. */
  static void write(FileChannel file, List<Step> steps, IntPredicate owners) throws IOException {
    long start = file.position();
    ByteBuf ids = Unpooled.buffer();
    for (Step step : steps) {
      for (Former former : step.formers()) {
        if (former.resource() instanceof Port port
            && port.ifaceId() != null
            && owners.test(former.owner())) {
          ids.writeInt(port.ifaceId().hashCode());
        }
      }
    }
    OutputStream out = Channels.newOutputStream(file.position(start + INDEX_BYTES));
    PastBlock.seal(ids, 0).readBytes(out, ids.writerIndex());
    ByteBuf index = Unpooled.buffer();
    for (int i = 0; i < LANES; i++) {
      int lane = i;
      index.writeInt(Math.toIntExact(file.position() - start));
      IntPredicate inLane = owner -> owner % LANES == lane && owners.test(owner);
      var _ = PastBody.write(out, steps, inLane, lane == 0, Long.MAX_VALUE);
    }
    long end = file.position();
    file.position(start);
    PastBlock.seal(index, 0).readBytes(out, INDEX_BYTES);
    file.position(end);
  }

  private ByteBuffer sealed(int from, int until) throws IOException {
    byte[] bytes = PastBlock.read(file, start + from, until - from);
    if (bytes.length < until - from || !AuditBlock.isWhole(bytes)) {
      throw new IOException("a block's index is damaged");
    }
    return ByteBuffer.wrap(bytes, 0, bytes.length - Long.BYTES);
  }

  boolean hasId(IntPredicate hashes) throws IOException {
    for (ByteBuffer ids = sealed(INDEX_BYTES, index.getInt(0)); ids.hasRemaining(); ) {
      if (hashes.test(ids.getInt())) {
        return true;
      }
    }
    return false;
  }

  /** See {@link PastBlock#steps}. */
  List<Step> steps(IntStream owners, PastBody.Sieve sieve) throws IOException {
    int[] lanes = owners.map(owner -> owner % LANES).distinct().toArray();
    List<Step> steps = lane(lanes.length == 0 ? 0 : lanes[0], sieve);
    for (int i = 1; i < lanes.length; i++) {
      List<Step> more = lane(lanes[i], sieve);
      for (int step = 0; step < steps.size(); step++) {
        steps.get(step).formers().addAll(more.get(step).formers());
      }
    }
    return steps;
  }

  private List<Step> lane(int lane, PastBody.Sieve sieve) throws IOException {
    file.position(start + index.getInt(lane * Integer.BYTES));
    return PastBody.steps(Channels.newInputStream(file), sieve);
  }
}
