package dev.tern.node.receipt;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tern.node.Endpoint;
import dev.tern.node.Link;
import dev.tern.node.LinkHandler;
import dev.tern.node.Links;
import dev.tern.node.Loop;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An input controller's links to the witnesses, which are first dialed by a hearing. Each tick
 * gives them its newest receipt, if they lack it. Any thread may call it, and callbacks run on its
 * loop.
 */
public final class WitnessLinks {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(100);
  private static final long GIVE_NANOS = MILLISECONDS.toNanos(10);

  /** A consultation that has taken so long asks two more witnesses. */
  private static final long ASK_MORE_NANOS = MILLISECONDS.toNanos(5);

  /** In ticks, so that a process that was itself paused does not take its witnesses for away. */
  private static final int PATIENCE_TICKS = 5;

  /** A process's first TLS handshakes run on cold code. */
  private static final int FIRST_PATIENCE_TICKS = 20;

  /** For so long a consultation awaits any witness. New ones have called by then. */
  private static final int SILENCE_TICKS = 15;

  /** A former leader's card may arrive late. */
  private static final int TICKS_PER_CARD = 20;

  private static final int FRAMES_BYTES = 256;

  /** Takes what witnesses show. */
  public interface Judge {
    /**
     * Takes one answer.
     *
     * @param judged to be run, from any thread, if the log has all of those entries. Until then a
     *     new link is asked at each tick, and given no receipt, since that could cover the evidence
     */
    void weigh(ShownReceipts shown, Runnable judged);
  }

  private final Loop loop;
  private final Supplier<List<Endpoint>> witnesses;
  private final Supplier<@Nullable Receipt> newest;
  private final Judge judge;
  private final AtomicBoolean resting = new AtomicBoolean();
  private volatile List<Call> calls = List.of();
  private List<Runnable> inThisHearing = List.of();
  private List<Runnable> inNextHearing = new ArrayList<>();
  private volatile boolean asks;
  private volatile @Nullable CallingCard card;
  private int ticksLeft;
  private int turn;
  private long ticks;
  private List<Runnable> inThisConsultation = List.of();
  private List<Runnable> inNextConsultation = new ArrayList<>();
  private long consultation;
  private Loop.Handle askingMore = () -> {};

  /** It answered first, and alone is asked until the tick. */
  private @Nullable Call quickest;

  private int silentTicks = SILENCE_TICKS;

  public WitnessLinks(
      Loop loop,
      Supplier<List<Endpoint>> witnesses,
      Supplier<@Nullable Receipt> newest,
      Judge judge) {
    this.loop = loop;
    this.witnesses = witnesses;
    this.newest = newest;
    this.judge = judge;
  }

  /**
   * Runs the task once each witness has been dialed anew, and has shown its receipts, or refused,
   * or been silent for too long. An old link proves nothing: it may have died in a cut, or while
   * this machine was an image.
   */
  public void hear(Runnable then) {
    loop.execute(
        () -> {
          inNextHearing.add(then);
          review();
        });
  }

  /**
   * Runs the task once a witness has taken the newest receipt, and has then shown all that it has.
   * If all have been silent for a while, it does not wait.
   */
  public void consult(Runnable then) {
    loop.execute(
        () -> {
          inNextConsultation.add(then);
          if (inThisConsultation.isEmpty()) {
            nextConsultation();
          }
        });
  }

  private void nextConsultation() {
    inThisConsultation.forEach(Runnable::run);
    inThisConsultation = inNextConsultation;
    inNextConsultation = new ArrayList<>();
    consultation++;
    askingMore.cancel();
    if (!inThisConsultation.isEmpty()) {
      askingMore = loop.every(ASK_MORE_NANOS, this::consultOneOfEachLayer);
      if (quickest != null && quickest.free()) {
        quickest.consult();
      } else {
        consultOneOfEachLayer();
      }
      if (silentTicks >= SILENCE_TICKS) {
        nextConsultation();
      }
    }
  }

  private void consultOneOfEachLayer() {
    for (List<Call> layerFirst : List.of(calls, calls.reversed())) {
      layerFirst.stream().filter(Call::free).findFirst().ifPresent(Call::consult);
    }
  }

  private void tickConsultation() {
    quickest = null;
    boolean waiting = !inThisConsultation.isEmpty();
    if (silentTicks < SILENCE_TICKS && (waiting || answering() == 0)) {
      silentTicks++;
    }
    if (waiting && silentTicks == SILENCE_TICKS) {
      nextConsultation();
    } else if (waiting && silentTicks == PATIENCE_TICKS) {
      hear(() -> {});
    } else if (waiting && silentTicks > 1) {
      calls.forEach(Call::consult);
    }
  }

  /** There is a new receipt, which a few witnesses should get before the tick. */
  public void giveSoon() {
    if (!resting.getAndSet(true)) {
      loop.execute(this::giveAndRest);
    }
  }

  /** Whether to ask one witness at each tick, in turn. Each is asked anyway on a new link. */
  public void keepAsking(boolean wanted) {
    asks = wanted;
  }

  /** Has each witness get this card now and then. */
  public void present(@Nullable CallingCard now) {
    card = now;
  }

  /** How many witnesses have answered on a link that is still open. */
  public long answering() {
    return calls.stream().filter(call -> call.answering).count();
  }

  private void giveAndRest() {
    // From both ends of the list, and so from both layers.
    Receipt given = give(Stream.concat(few(calls), few(calls.reversed())));
    loop.schedule(
        GIVE_NANOS,
        () -> {
          resting.set(false);
          Receipt now = newest.get();
          if (now != null && !now.equals(given)) {
            giveSoon();
          }
        });
  }

  private static Stream<Call> few(List<Call> calls) {
    return calls.stream().filter(call -> call.answering).limit(2);
  }

  private @Nullable Receipt give(Stream<Call> to) {
    Receipt receipt = newest.get();
    if (receipt != null) {
      to.forEach(call -> call.give(receipt));
    }
    return receipt;
  }

  private void tick() {
    give(calls.stream());
    if (++ticks % TICKS_PER_CARD == 0) {
      calls.forEach(call -> call.presented = null);
    }
    calls.stream().filter(call -> !call.judged || call.owesCard()).forEach(Call::ask);
    tickConsultation();
    if (asks) {
      turn = (turn + 1) % calls.size();
      calls.get(turn).ask();
    }
    ticksLeft = Math.max(0, ticksLeft - 1);
    review();
  }

  private void review() {
    if (ticksLeft == 0 || calls.stream().allMatch(call -> call.settled)) {
      inThisHearing.forEach(Runnable::run);
      inThisHearing = List.of();
    }
    if (inThisHearing.isEmpty() && !inNextHearing.isEmpty()) {
      inThisHearing = inNextHearing;
      inNextHearing = new ArrayList<>();
      ticksLeft = calls.isEmpty() ? FIRST_PATIENCE_TICKS : PATIENCE_TICKS;
      if (calls.isEmpty()) {
        loop.every(TICK_NANOS, this::tick);
      }
      calls.forEach(call -> call.dialing.cancel());
      quickest = null;
      calls = witnesses.get().stream().map(Call::new).toList();
    }
  }

  /** The links to one witness, from one hearing until the next. */
  private final class Call implements LinkHandler {
    private final Loop.Handle dialing;
    private @Nullable Link link;
    private @Nullable Receipt given;
    private @Nullable CallingCard presented;
    private boolean asking;
    private boolean judged;
    private long askedIn = -1;
    private boolean settled;
    private volatile boolean answering;

    Call(Endpoint witness) {
      dialing = Links.dial(loop, witness, () -> this);
    }

    @Override
    public void opened(Link opened) {
      link = opened;
      given = null;
      presented = null;
      asking = false;
      judged = false;
      askedIn = -1;
      ask();
    }

    boolean free() {
      return answering && judged && !asking;
    }

    void consult() {
      if (free() && !inThisConsultation.isEmpty()) {
        askedIn = consultation;
        ask(newest.get());
      }
    }

    void give(Receipt receipt) {
      if (link != null && lacks(receipt, link)) {
        link.send(keep(receipt, link.buffer(FRAMES_BYTES)));
      }
    }

    private boolean lacks(Receipt receipt, Link open) {
      return judged && open.writable() && !receipt.equals(given);
    }

    private ByteBuf keep(Receipt receipt, ByteBuf out) {
      given = receipt;
      return Wire.frame(out, ReceiptKeeper.KEEP, receipt::writeWhole);
    }

    boolean owesCard() {
      return !Objects.equals(card, presented);
    }

    void ask() {
      ask(null);
    }

    /** The receipt and the question go in one packet. */
    private void ask(@Nullable Receipt first) {
      if (link != null && !asking) {
        asking = true;
        ByteBuf out = link.buffer(FRAMES_BYTES);
        if (first != null && lacks(first, link)) {
          keep(first, out);
        }
        link.send(Wire.frame(out, ReceiptKeeper.SHOW, this::addCard));
      }
    }

    private void addCard(ByteBuf out) {
      if (judged && owesCard()) {
        presented = card;
        if (presented != null) {
          presented.write(out);
        }
      }
    }

    @Override
    public void frame(ByteBuf frame) {
      Link from = link;
      judge.weigh(
          ShownReceipts.read(frame.skipBytes(1)),
          judged ? () -> {} : () -> loop.execute(() -> firstJudged(from)));
      asking = false;
      answering = true;
      settled = true;
      if (inThisConsultation.isEmpty() || askedIn == consultation) {
        quickest = inThisConsultation.isEmpty() ? quickest : this;
        silentTicks = 0;
        nextConsultation();
      } else {
        consult();
      }
      review();
    }

    private void firstJudged(@Nullable Link from) {
      if (link != null && link.equals(from)) {
        judged = true;
        WitnessLinks.this.give(Stream.of(this));
        consult();
      }
    }

    @Override
    public void closed(String reason) {
      link = null;
      answering = false;
      settled = true;
      review();
    }
  }
}
