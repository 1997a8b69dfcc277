package dev.tern.consensus.net;

import com.alipay.sofa.jraft.error.InvokeTimeoutException;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.google.protobuf.Message;
import dev.tern.consensus.gate.LogEnd;
import dev.tern.consensus.gate.MemberLives;
import dev.tern.node.Identity;
import dev.tern.node.Link;
import dev.tern.node.LinkHandler;
import dev.tern.node.ProtocolException;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One link to one process of another input controller, used from the loop. Frames end with a
 * CRC-32C, since what they carry is stored for good. Every call is answered once: by the peer, by
 * its timeout, or by the link's closing.
 */
public final class PeerLink implements LinkHandler {
  /** With more than this unanswered, a late answer may only mean a slow line. */
  private static final int CONGESTED_BYTES = 256 << 10;

  private static final long CONGESTION_LINGERS_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long VOTING_NANOS = TimeUnit.SECONDS.toNanos(3);

  /**
   * Time enough to win an election. A peer that cannot must not block the others for good, unless
   * it only waits for a witness.
   */
  private static final long PRECEDENCE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final String RIVAL =
      "the peer has met a second process under a name that is in use";

  /** How much longer an answer may take then: the largest entry at 0.6 Mbit/s. */
  public static final int CONGESTED_EXTRA_MILLIS = 120_000;

  /**
   * A request that is not answered yet.
   *
   * @param offersSnapshot if so, its time runs from the last piece that the peer asked for
   */
  private record Call(
      InvokeCallback callback,
      long sentNanos,
      long timeoutNanos,
      int bytes,
      boolean offersSnapshot) {}

  private final Peers peers;

  /** Whether the peer answers at the address that this member's cluster file gives it. */
  final boolean dialed;

  /** Whom this member dials by that file, or null. */
  private final @Nullable String target;

  private final long begunNanos;

  private final Map<Long, Call> calls = new LinkedHashMap<>();
  private final LongArrayFIFOQueue pingedAtNanos = new LongArrayFIFOQueue();
  private boolean closing;
  private @Nullable Link link;
  private long lastCall;
  private long congestedUntilNanos;
  private long frameAtTick;
  private long votingUntilNanos;

  /** When the peer last asked for a piece of a snapshot, over any link. */
  private long fetchedNanos;

  /** Empty until the peer has said hello. */
  private String name = "";

  private LogEnd logAtHello = LogEnd.EMPTY;
  private long markAtHello;
  private long helloNanos;
  private long precedenceNanos;
  private boolean rollCalled;
  private boolean awaitsWitness;

  private boolean hasSay;
  private long vouchedAtTick;

  private @Nullable Roster sent;
  private @Nullable Roster heard;

  long process;

  /** Whether either end has made it a {@link Peers#sideLink}. */
  boolean side;

  /** Null without TLS, and until the peer has said hello. */
  @Nullable Identity certificate;

  /** The peer's, once it has said hello. */
  private long life = Long.MAX_VALUE;

  /** This member's own, as its hello gave it. */
  private long ownLife;

  private Map<String, Long> toldLives = Map.of();
  private LogDoubt toldDoubt = LogDoubt.NONE;

  /** The tick at which the last bytes came. */
  long heardAtTick;

  long pingedAtTick = -1;

  PeerLink(Peers peers, @Nullable String target) {
    this.peers = peers;
    this.target = target;
    dialed = target != null;
    begunNanos = congestedUntilNanos = votingUntilNanos = fetchedNanos = peers.loop.nanoTime();
  }

  static PeerLink dialedAsSide(Peers peers, String target) {
    var link = new PeerLink(peers, target);
    link.side = true;
    return link;
  }

  public String name() {
    return name;
  }

  /** The tick at which the last whole frame came. */
  public long frameAtTick() {
    return frameAtTick;
  }

  /** The peer is about to save a vote, and sends nothing until it has. */
  public void expectVoting() {
    if (peers.hears(name)) {
      votingUntilNanos = peers.loop.nanoTime() + VOTING_NANOS;
    }
  }

  public boolean mayBeVoting() {
    return votingUntilNanos - peers.loop.nanoTime() > 0;
  }

  /** Where the peer's log ended when the link was made, if it was a voter. */
  public LogEnd logAtHello() {
    return logAtHello;
  }

  /** Of that entry, or 0. */
  public long markAtHello() {
    return markAtHello;
  }

  /** Whether the peer has rebooted, and has heard no witness since. Release 0.7.0 never says so. */
  public boolean awaitsWitness() {
    return awaitsWitness;
  }

  /** The same end, until the peer has had its chance to win with it. */
  LogEnd recentLog() {
    return peers.loop.nanoTime() - precedenceNanos < PRECEDENCE_NANOS ? logAtHello : LogEnd.EMPTY;
  }

  /** Whether every other voter in reach has been heard since this link was made. */
  public boolean rollCalled() {
    rollCalled =
        rollCalled
            || peers.rollCall.isOver(helloNanos, peers.loop.nanoTime(), peers.votersBeside(name));
    return rollCalled;
  }

  /** False while much is queued. Frames that can be done without are then skipped. */
  public boolean hasRoom() {
    return link != null && link.writable();
  }

  public void send(FrameType type, Consumer<ByteBuf> body) {
    if (link != null) {
      Wire.send(
          link,
          type.code,
          out -> {
            int start = out.writerIndex() - 1;
            body.accept(out);
            out.writeInt(checksum(out, start, out.writerIndex()));
          });
    }
  }

  void ping(long cluster, Roster own) {
    send(
        FrameType.PING,
        out -> {
          out.writeLong(cluster);
          if (!own.equals(sent)) {
            own.write(out);
          }
        });
    sent = own;
    toldLives = own.lives();
    toldDoubt = own.doubt();
    pingedAtNanos.enqueue(peers.loop.nanoTime());
  }

  /**
   * Closes it if either end has a later life by now. Else the peer learns of any new life or doubt.
   */
  void review(long cluster, Roster own) {
    MemberLives lives = peers.lives();
    if (ownLife != lives.of(peers.self.name()) || !lives.admits(name, life)) {
      close("a later process has the name");
    } else if (!name.isEmpty()
        && !(toldLives.equals(own.lives()) && toldDoubt.equals(own.doubt()))) {
      ping(cluster, own);
    }
  }

  /** The peer's latest, which is only its own word. */
  @Nullable Roster claimed() {
    return heard;
  }

  /** The peer's latest, if it has a say. */
  @Nullable Roster roster() {
    return hasSay ? heard : null;
  }

  private static int checksum(ByteBuf frame, int from, int to) {
    var crc = new CRC32C();
    crc.update(frame.nioBuffer(from, to - from));
    return (int) crc.getValue();
  }

  public void call(Message request, long timeoutMillis, InvokeCallback callback) {
    if (link == null) {
      callback.complete(null, new RemotingException("the link to " + name + " is closed"));
      return;
    }
    long number = ++lastCall;
    calls.put(
        number,
        new Call(
            callback,
            peers.loop.nanoTime(),
            TimeUnit.MILLISECONDS.toNanos(timeoutMillis),
            request.getSerializedSize(),
            request instanceof InstallSnapshotRequest));
    send(FrameType.CALL, out -> RaftMessages.write(out.writeLong(number), request));
  }

  boolean congested(long nowNanos) {
    return congestedUntilNanos - nowNanos > 0;
  }

  void expireCalls(long nowNanos) {
    if (calls.values().stream().mapToLong(Call::bytes).sum() > CONGESTED_BYTES) {
      congestedUntilNanos = nowNanos + CONGESTION_LINGERS_NANOS;
    }
    long extraNanos =
        congested(nowNanos) ? TimeUnit.MILLISECONDS.toNanos(CONGESTED_EXTRA_MILLIS) : 0;
    for (var numbered : Map.copyOf(calls).entrySet()) {
      Call call = numbered.getValue();
      long waitedNanos = nowNanos - call.sentNanos;
      if (call.offersSnapshot) {
        waitedNanos = Math.min(waitedNanos, nowNanos - fetchedNanos);
      }
      if (waitedNanos > call.timeoutNanos + extraNanos) {
        calls.remove(numbered.getKey());
        call.callback.complete(null, new InvokeTimeoutException(name + " is slow"));
      }
    }
  }

  void close(String reason) {
    closing = true;
    if (link != null) {
      link.close(reason);
    }
  }

  @Override
  public void opened(Link link) {
    this.link = link;
    peers.opened(this);
    toldLives = peers.lives().known();
    ownLife = peers.lives().of(peers.self.name());
    if (peers.lives().superseded()) {
      close("a later process has this member's name");
      return;
    }
    var hello =
        new Hello(
            peers.self.name(),
            peers.process,
            peers.clusterId.getAsLong(),
            toldLives,
            peers.lives().succeeds(),
            peers.logAsVoter,
            side,
            peers.marks.applyAsLong(peers.logAsVoter.index()));
    send(FrameType.HELLO, hello::write);
  }

  /** Checks a frame, and leaves its body to be read. */
  static FrameType open(ByteBuf frame) {
    int end = frame.writerIndex() - Integer.BYTES;
    if (frame.getInt(end) != checksum(frame, frame.readerIndex(), end)) {
      throw new ProtocolException("a frame's checksum is wrong");
    }
    return FrameType.of(frame.writerIndex(end).readUnsignedByte());
  }

  @Override
  public void frame(ByteBuf frame) {
    FrameType type = open(frame);
    if (name.isEmpty() != (type == FrameType.HELLO)) {
      throw new ProtocolException("a link must begin with one hello");
    }
    heardAtTick = peers.ticks;
    frameAtTick = peers.ticks;
    reviewSay();
    switch (type) {
      case HELLO -> hello(Hello.read(frame));
      case PING -> {
        if (peers.sameCluster(this, frame.readLong())) {
          pingedAtTick = peers.ticks;
          heard = frame.isReadable() ? Roster.read(frame) : heard;
          if (hasSay && heard != null) {
            if (isUnproven(heard.lacksProof()) && peers.bringsRival(this, heard.lives(), false)) {
              close(RIVAL);
              return;
            }
            peers.learn(heard);
          }
          peers.listener.pinged(name);
          Pong pong = peers.listener.pong(name);
          send(
              FrameType.PONG,
              out ->
                  out.writeBoolean(pong.leads())
                      .writeLong(pong.delayNanos())
                      .writeBoolean(pong.heldUp())
                      .writeBoolean(pong.diskHangs())
                      .writeBoolean(pong.diskFull())
                      .writeBoolean(peers.awaitsWitness)
                      .writeBytes(peers.notes.own()));
        }
      }
      case PONG -> {
        long askedNanos = pingedAtNanos.dequeueLong();
        long roundTripNanos = peers.loop.nanoTime() - askedNanos;
        if (hasSay) {
          peers.rollCall.answered(name, askedNanos);
          peers.listener.answered(
              this,
              roundTripNanos,
              new Pong(
                  frame.readBoolean(),
                  frame.readLong(),
                  frame.readBoolean(),
                  frame.readBoolean(),
                  frame.isReadable() && frame.readBoolean()));
          awaitsWitness = frame.isReadable() && frame.readBoolean();
          if (awaitsWitness && !peers.hearsWitness) {
            precedenceNanos = peers.loop.nanoTime();
          }
          peers.notes.heard(name, askedNanos, ByteBufUtil.getBytes(frame));
        }
      }
      case CALL -> {
        long number = frame.readLong();
        Message request = RaftMessages.read(frame);
        PeerLink offering = peers.link(name);
        if (request instanceof GetFileRequest && offering != null) {
          offering.fetchedNanos = peers.loop.nanoTime();
        }
        // A joining member fetches the snapshot that the leader has offered it.
        if (hasSay || request instanceof GetFileRequest) {
          peers.listener.called(this, request, reply -> reply(number, reply));
        }
      }
      case REPLY -> {
        long number = frame.readLong();
        Message reply = RaftMessages.read(frame);
        Call call = calls.remove(number);
        if (call != null) {
          call.callback.complete(reply, null);
        }
      }
      default -> {
        if (hasSay || type == FrameType.QUESTION) {
          peers.listener.frame(this, type, frame);
        }
      }
    }
  }

  /** Asks again once in a tick at most, while the peer has a say. */
  private void reviewSay() {
    if (name.isEmpty() || (hasSay && vouchedAtTick == peers.ticks)) {
      return;
    }
    if (peers.vouchedFor(name)) {
      hasSay = true;
      vouchedAtTick = peers.ticks;
    } else if (hasSay && !peers.sayLasts(vouchedAtTick)) {
      peers.linksOf(name).forEach(each -> each.hasSay = false);
    }
  }

  @Override
  public void receiving() {
    if (!name.isEmpty() && heardAtTick != peers.ticks) {
      heardAtTick = peers.ticks;
      if (peers.ticks - frameAtTick > 2) {
        congestedUntilNanos = peers.loop.nanoTime() + CONGESTION_LINGERS_NANOS;
      }
      peers.listener.receiving(this);
    }
  }

  private void hello(Hello hello) {
    Identity holder = link == null ? null : link.peer();
    if (holder != null && !peers.admits(holder, hello.name())) {
      close("not an input controller's certificate");
      return;
    }
    certificate = holder;
    name = hello.name();
    process = hello.process();
    side |= hello.side();
    logAtHello = hello.log();
    markAtHello = hello.mark();
    helloNanos = precedenceNanos = peers.loop.nanoTime();
    if (!peers.sameCluster(this, hello.cluster())) {
      return;
    }
    Map<String, Long> theirs = hello.lives();
    if (!name.equals(peers.self.name())) {
      life = theirs.getOrDefault(name, 0L);
      long succeeds = hello.succeeds();
      long known = peers.lives().of(name);
      boolean otherFolder = succeeds != known && succeeds != life;
      // A voter that was upgraded with no reboot has no life, just like an empty folder.
      // And only its address tells a copy of a folder from the folder.
      otherFolder |= (hello.cluster() == 0 || !dialed) && succeeds != life && peers.isVoter(name);
      if (life > known && peers.nameIsInUse(name, this, otherFolder)) {
        close("another process has the name");
        return;
      }
      Map<String, Long> believed = peers.vouchedFor(name) ? theirs : Map.of(name, life);
      peers.lives().outbid(believed);
      boolean unproven = isUnproven(succeeds != life || life < known);
      if (unproven && peers.bringsRival(this, believed, false)) {
        close(RIVAL);
        peers.reviewLinks();
        return;
      }
      // First, or two that have rebooted would each be kept waiting for knowing of the other.
      peers.meet(name, life);
      if (unproven && peers.bringsRival(this, believed, true)) {
        close(RIVAL);
      } else {
        peers.lives().learn(believed);
      }
    }
    peers.reviewLinks();
    if (!closing) {
      peers.greeted(this);
    }
  }

  /** A machine that was removed while it was down still has its proof. */
  private boolean isUnproven(boolean byItsOwnWord) {
    return byItsOwnWord || !peers.isVoter(name);
  }

  private void reply(long number, Message reply) {
    peers.loop.execute(
        () -> send(FrameType.REPLY, out -> RaftMessages.write(out.writeLong(number), reply)));
  }

  @Override
  public void closed(String reason) {
    link = null;
    if (target != null && name.isEmpty()) {
      peers.rollCall.answered(target, begunNanos);
    }
    peers.closed(this);
    List<Call> unanswered = List.copyOf(calls.values());
    calls.clear();
    unanswered.forEach(call -> call.callback.complete(null, new RemotingException(reason)));
  }
}
