package dev.tern.node.receipt;

import dev.tern.node.ClusterFile;
import dev.tern.node.Host;
import dev.tern.node.Identity;
import dev.tern.node.Link;
import dev.tern.node.LinkHandler;
import dev.tern.node.Links;
import dev.tern.node.Loop;
import dev.tern.node.Member;
import dev.tern.node.Member.Service;
import dev.tern.node.ProtocolException;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A logical or chassis controller's keeping of receipts, in memory, on a loop of its own. */
public final class ReceiptKeeper implements LinkHandler {
  /** To the witness: one receipt. */
  static final int KEEP = 1;

  /**
   * To the witness: nothing. Back: all that it keeps, and the input controllers in its cluster
   * file.
   */
  static final int SHOW = 2;

  private final Receipts kept;
  private final List<String> inputs;
  private @Nullable Link link;

  private ReceiptKeeper(Receipts kept, List<String> inputs) {
    this.inputs = inputs;
    this.kept = kept;
  }

  /** Listens until the host stops. */
  public static void start(Host host, ClusterFile cluster, String name) {
    Loop loop = host.newLoop("receipts");
    var kept = new Receipts();
    List<String> inputs = cluster.inputs().stream().map(Member::name).toList();
    var local = cluster.endpoint(cluster.member(name), Service.RECEIPTS);
    loop.execute(
        () -> Links.serve(loop, local, Identity::input, () -> new ReceiptKeeper(kept, inputs)));
  }

  @Override
  public void opened(Link opened) {
    link = opened;
  }

  @Override
  public void frame(ByteBuf frame) {
    int type = frame.readByte();
    if (type == KEEP) {
      kept.add(Receipt.read(frame));
    } else if (type != SHOW) {
      throw new ProtocolException("unknown frame type " + type);
    } else if (link != null && link.writable()) {
      Wire.send(
          link,
          SHOW,
          out -> {
            Wire.writeList(out, kept.all(), (to, each) -> each.write(to));
            Wire.writeList(out, inputs, Wire::writeString);
          });
    }
  }

  @Override
  public void closed(String reason) {}
}
