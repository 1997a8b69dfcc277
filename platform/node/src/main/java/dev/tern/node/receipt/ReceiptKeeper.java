package dev.tern.node.receipt;

import dev.tern.node.ClusterFile;
import dev.tern.node.DiskTrouble;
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
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A logical or chassis controller's keeping of receipts, on a loop of its own. */
public final class ReceiptKeeper {
  /** To the witness: one receipt. */
  static final int KEEP = 1;

  /** To the witness: a {@link CallingCard} or nothing. Back: its {@link ShownReceipts}. */
  static final int SHOW = 2;

  /** Past this, it serves without what its disk has, until that comes. */
  private static final long DISK_PATIENCE_SECONDS = 2;

  /** A running member renews its card sooner. */
  private static final long CARD_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final Loop loop;
  private final Receipts kept = new Receipts();
  private final List<Member> filed;
  private final List<String> inputs;
  private final @Nullable ReceiptFile file;
  private final Predicate<Member> answeredAsFiled;
  private final Consumer<Member> leaders;
  private boolean restarted = true;
  private @Nullable CallingCard lastCard;
  private long lastCardNanos;

  /** The id that one of the file's input controllers showed last, or 0. */
  private long ownCluster;

  private ReceiptKeeper(
      Loop loop,
      ClusterFile cluster,
      @Nullable Path folder,
      Predicate<Member> answeredAsFiled,
      Consumer<Member> leaders) {
    this.loop = loop;
    this.answeredAsFiled = answeredAsFiled;
    this.leaders = leaders;
    filed = cluster.inputs();
    inputs = filed.stream().map(Member::name).toList();
    file = folder == null ? null : new ReceiptFile(folder, kept);
  }

  /**
   * Listens until the host stops.
   *
   * @param folder null to keep receipts in memory only
   * @param answeredAsFiled whether a caller that spells its address otherwise is one of the file's
   * @param leaders is told of each input controller that calls as the leader of this node's cluster
   */
  public static ReceiptKeeper start(
      Host host,
      ClusterFile cluster,
      String name,
      @Nullable Path folder,
      Predicate<Member> answeredAsFiled,
      Consumer<Member> leaders) {
    Loop loop = host.newLoop("receipts");
    var keeper = new ReceiptKeeper(loop, cluster, folder, answeredAsFiled, leaders);
    if (keeper.file != null) {
      keeper.file.load().completeOnTimeout(null, DISK_PATIENCE_SECONDS, TimeUnit.SECONDS).join();
    }
    var local = cluster.endpoint(cluster.member(name), Service.RECEIPTS);
    loop.execute(() -> Links.serve(loop, local, Identity::input, () -> keeper.new Caller()));
    return keeper;
  }

  /** Why its receipts would not outlast a restart, if so. Any thread may ask. */
  public @Nullable DiskTrouble trouble() {
    return file == null ? null : file.trouble();
  }

  /** Until it knows who was removed, it takes only the word of one that its file lists. */
  private void take(CallingCard card, @Nullable Identity holder) {
    String name = card.caller().name();
    if (lastCard == null ? !inputs.contains(name) : lastCard.disowns(name, holder)) {
      return;
    }
    if (isFiled(card.caller()) || answeredAsFiled.test(card.caller())) {
      ownCluster = card.cluster();
    }
    if (ownCluster == 0 || ownCluster == card.cluster()) {
      lastCard = card;
      lastCardNanos = loop.nanoTime();
    }
    if (card.leads() && ownCluster == card.cluster()) {
      leaders.accept(card.caller());
    }
  }

  /** After a restore onto other machines, the former cluster still calls, maybe by these names. */
  private boolean isFiled(Member caller) {
    return filed.stream()
        .anyMatch(
            it ->
                it.name().equals(caller.name())
                    && it.host().equals(caller.host())
                    && it.port() == caller.port());
  }

  /** An old card proves nothing: the member may have been added again since. */
  private boolean stillRemoved(String name, @Nullable Identity holder) {
    return lastCard != null
        && loop.nanoTime() - lastCardNanos < CARD_NANOS
        && lastCard.disowns(name, holder);
  }

  private final class Caller implements LinkHandler {
    private @Nullable Link link;
    private @Nullable Identity holder;

    @Override
    public void opened(Link opened) {
      link = opened;
      holder = opened.peer();
    }

    @Override
    public void frame(ByteBuf frame) {
      int type = frame.readByte();
      if (type == KEEP) {
        Receipt receipt = Receipt.readWhole(frame);
        requireCertificateOf(receipt.giver());
        if (stillRemoved(receipt.giver(), holder)) {
          // Or a removed member's key could stop the real ones.
          receipt = receipt.withOpening(0);
        }
        restarted = false;
        if (kept.add(receipt) && file != null) {
          file.saveSoon();
        }
      } else if (type != SHOW) {
        throw new ProtocolException("unknown frame type " + type);
      } else if (link != null && link.writable()) {
        Wire.send(
            link,
            SHOW,
            new ShownReceipts(file == null ? kept.all() : file.all(), inputs, restarted)::write);
      }
      if (type == SHOW && frame.isReadable()) {
        CallingCard card = CallingCard.read(frame);
        requireCertificateOf(card.caller().name());
        take(card, holder);
      }
    }

    private void requireCertificateOf(String name) {
      if (holder != null && !holder.name().equals(name)) {
        throw new ProtocolException(name + " shows the certificate of " + holder.name());
      }
    }

    @Override
    public void closed(String reason) {}
  }
}
