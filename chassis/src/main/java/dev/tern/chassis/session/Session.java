package dev.tern.chassis.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tern.node.Endpoint;
import dev.tern.node.Framing;
import dev.tern.node.Link;
import dev.tern.node.LinkHandler;
import dev.tern.openflow.Messages;
import dev.tern.openflow.Reply;
import io.netty.buffer.ByteBuf;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one connection to one switch up, and runs jobs on it. It counts as connected once the
 * switch has shown the right datapath id. The public methods are for the compute loop; the rest
 * runs on the driver's.
 *
 * <p>A job belongs to the connection that the compute loop knew of when it made the job, and never
 * runs on a later one: the switch may have restarted in between.
 */
public final class Session {
  /** Hears from a session, on the compute loop and in order, until the session is closed. */
  public interface Listener {
    void connected();

    /** A bulky bundle has begun or ended its wait for a turn, which is no fault of the switch. */
    void waitingForDriver(boolean waiting);

    /** The switch has committed these advances, as one bundle. Any later ones go on. */
    void advanced(Job.Advance merged);

    /** Any job is over too, with an unknown outcome. Also called for each dial that fails. */
    void disconnected(String reason);

    /** The job is over, with all its extensions. */
    void done(Job.Outcome outcome);
  }

  private static final long FIRST_REDIAL_NANOS = MILLISECONDS.toNanos(50);
  private static final long LAST_REDIAL_NANOS = MILLISECONDS.toNanos(800);

  /** Silence is counted in the driver's ticks, so a paused controller blames no switch. */
  private static final int PROBE_AT_TICK = 3;

  private static final int CLOSE_AT_TICK = 7;

  /** A switch may be silent for a further tick while it commits this many rules. */
  private static final int RULES_PER_TICK = 5_000;

  private final Driver driver;
  private final int switchKey;
  private final Endpoint address;
  private final long datapathId;
  private final Listener listener;

  // The compute loop's.
  private @Nullable Connection announced;
  private boolean closed;

  // The driver's.
  private @Nullable Connection connection;
  private long redialNanos = FIRST_REDIAL_NANOS;
  private boolean ended;

  Session(Driver driver, int switchKey, Endpoint address, long datapathId, Listener listener) {
    this.driver = driver;
    this.switchKey = switchKey;
    this.address = address;
    this.datapathId = datapathId;
    this.listener = listener;
  }

  /** Queues a job for the driver's next flush. The session must be connected and have no job. */
  public void run(Job job) {
    Connection target = announced();
    driver.toDriver(() -> target.jobs().run(job));
  }

  /** Adds to the advance that is running. It is dropped if an earlier part fails. */
  public void extend(Job.Advance next) {
    Connection target = announced();
    driver.toDriver(() -> target.jobs().extend(next));
  }

  private Connection announced() {
    if (announced == null) {
      throw new IllegalStateException("switch " + switchKey + " is not connected");
    }
    return announced;
  }

  public void close() {
    closed = true;
    driver.toDriver(
        () -> {
          ended = true;
          driver.forget(this);
          if (connection != null) {
            connection.close("no longer needed");
          }
        });
  }

  void dial() {
    if (!ended) {
      connection = new Connection();
      driver.loop().connect(address, Framing.OPENFLOW, connection);
    }
  }

  void tick() {
    if (connection != null) {
      connection.tick();
    }
  }

  private void tell(Runnable news) {
    driver.toCompute(
        () -> {
          if (!closed) {
            news.run();
          }
        });
  }

  private final class Connection implements LinkHandler {
    private @Nullable Link link;
    private @Nullable JobQueue jobs;
    private boolean ready;
    private int silentTicks;

    @Override
    public void opened(Link opened) {
      link = opened;
      jobs = new JobQueue(driver, opened, switchKey, listener, Session.this::tell);
      if (ended) {
        close("no longer needed");
      } else {
        opened.send(Messages.featuresRequest(Messages.hello(opened.buffer(32)), 0));
      }
    }

    /** Called only once the link has opened. */
    JobQueue jobs() {
      return Objects.requireNonNull(jobs);
    }

    @Override
    public void frame(ByteBuf frame) {
      silentTicks = 0;
      Reply reply = Reply.read(frame);
      if (reply instanceof Reply.EchoRequest probe) {
        // A switch that probes but does not read gets no more answers than the link holds.
        if (link != null && link.writable()) {
          link.send(Messages.echoReply(link.buffer(16), probe));
        }
      } else if (!ready) {
        handshake(reply);
      } else if (jobs().handle(reply)) {
        redialNanos = FIRST_REDIAL_NANOS;
      }
    }

    private void handshake(Reply reply) {
      switch (reply) {
        case Reply.Hello hello when !hello.speaksOpenFlow15() ->
            close("it does not speak OpenFlow 1.5");
        case Reply.Failure failure -> close("it refused the handshake: " + failure.error());
        case Reply.Features features when features.datapathId() != datapathId ->
            close(
                "its datapath id is %016x, not %016x".formatted(features.datapathId(), datapathId));
        case Reply.Features _ -> {
          ready = true;
          tell(
              () -> {
                announced = this;
                listener.connected();
              });
        }
        default -> {}
      }
    }

    @Override
    public void writable() {
      silentTicks = 0;
      jobs().queueChunk();
    }

    void tick() {
      if (link == null) {
        return;
      }
      silentTicks = jobs().takeStarted() ? 1 : silentTicks + 1;
      if (silentTicks >= CLOSE_AT_TICK + jobs().runningSize() / RULES_PER_TICK) {
        close("it does not answer");
      } else if (silentTicks == PROBE_AT_TICK && ready && !jobs().running()) {
        link.send(Messages.echoRequest(link.buffer(8), 0));
      }
    }

    void close(String reason) {
      if (link != null) {
        link.close(reason);
      }
    }

    @Override
    public void closed(String reason) {
      link = null;
      if (jobs != null) {
        jobs.close();
      }
      tell(
          () -> {
            announced = null;
            listener.disconnected(reason);
          });
      // The key spreads the dials of switches that failed together.
      driver
          .loop()
          .schedule(redialNanos + redialNanos * (switchKey % 61) / 256, Session.this::dial);
      redialNanos = Math.min(2 * redialNanos, LAST_REDIAL_NANOS);
    }
  }
}
