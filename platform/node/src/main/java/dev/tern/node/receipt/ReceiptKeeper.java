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
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A logical or chassis controller's keeping of receipts, on a loop of its own. */
public final class ReceiptKeeper {
  /** To the witness: one receipt. */
  static final int KEEP = 1;

  /** To the witness: nothing. Back: its {@link ShownReceipts}. */
  static final int SHOW = 2;

  /** Past this, it serves without what its disk has, until that comes. */
  private static final long DISK_PATIENCE_SECONDS = 2;

  private final Receipts kept = new Receipts();
  private final List<String> inputs;
  private final @Nullable ReceiptFile file;
  private boolean restarted = true;

  private ReceiptKeeper(ClusterFile cluster, @Nullable Path folder) {
    inputs = cluster.inputs().stream().map(Member::name).toList();
    file = folder == null ? null : new ReceiptFile(folder, kept);
  }

  /**
   * Listens until the host stops.
   *
   * @param folder null to keep receipts in memory only
   */
  public static void start(Host host, ClusterFile cluster, String name, @Nullable Path folder) {
    Loop loop = host.newLoop("receipts");
    var keeper = new ReceiptKeeper(cluster, folder);
    if (keeper.file != null) {
      keeper.file.load().completeOnTimeout(null, DISK_PATIENCE_SECONDS, TimeUnit.SECONDS).join();
    }
    var local = cluster.endpoint(cluster.member(name), Service.RECEIPTS);
    loop.execute(() -> Links.serve(loop, local, Identity::input, () -> keeper.new Caller()));
  }

  private final class Caller implements LinkHandler {
    private @Nullable Link link;

    @Override
    public void opened(Link opened) {
      link = opened;
    }

    @Override
    public void frame(ByteBuf frame) {
      int type = frame.readByte();
      if (type == KEEP) {
        restarted = false;
        if (kept.add(Receipt.read(frame)) && file != null) {
          file.saveSoon();
        }
      } else if (type != SHOW) {
        throw new ProtocolException("unknown frame type " + type);
      } else if (link != null && link.writable()) {
        Wire.send(link, SHOW, new ShownReceipts(kept.all(), inputs, restarted)::write);
      }
    }

    @Override
    public void closed(String reason) {}
  }
}
