package dev.tern.agent.services;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.agent.ovs.Bridge;
import dev.tern.agent.ovs.Complaints;
import dev.tern.agent.ovs.Database;
import dev.tern.agent.ovs.Interface;
import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.agent.ovs.SwitchLink;
import dev.tern.agent.ovs.TableWatch;
import dev.tern.node.Json;
import dev.tern.node.Pause;
import dev.tern.openflow.FlowCommand;
import dev.tern.openflow.Messages;
import dev.tern.openflow.Reply;
import dev.tern.universal.CheckResults;
import dev.tern.universal.ServedPort;
import java.io.BufferedReader;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The agent's thread that keeps a {@link ServiceProcess} running, from the first time that it has
 * settings or a port to serve. That process reads its settings as one line, and ends with its
 * input. It prints a line every few seconds, which is empty unless something is wrong.
 */
public final class ServiceKeeper implements Runnable {
  private static final String TOPIC = "services";

  /** The bridge's setting that turns them off. */
  private static final String SETTING = "tern-services";

  private static final long SILENT_NANOS = SECONDS.toNanos(15);

  /** A slow machine would gain nothing by starting it again. */
  private static final long STARTING_NANOS = SECONDS.toNanos(600);

  /** Between two starts, and before the database must show the device. */
  private static final long SETTLING_NANOS = SECONDS.toNanos(5);

  private final LocalSwitch ovs;
  private final Database database;
  private final Complaints complaints;

  private volatile @Nullable SwitchLink link;
  private boolean needed;
  private boolean saidOff;
  private @Nullable Child child;

  public ServiceKeeper(LocalSwitch ovs, Database database, Complaints complaints) {
    this.ovs = ovs;
    this.database = database;
    this.complaints = complaints;
    database.onNews(this::wake);
  }

  private void wake() {
    SwitchLink waiting = link;
    if (waiting != null) {
      waiting.wake();
    }
  }

  @Override
  public void run() {
    while (true) {
      try (SwitchLink opened = ovs.openFlow()) {
        link = opened;
        saidOff = false;
        var ports =
            new TableWatch(
                opened.out(), ServedPort.TABLE, (rules, _) -> needed |= !rules.isEmpty());
        while (true) {
          Reply reply = opened.receive(2000);
          if (!needed) {
            if (reply != null) {
              ports.handle(reply, 0);
            }
            if (!(reply instanceof Reply.Flows)) {
              ports.tick();
            }
          }
          tend();
        }
      } catch (IOException _) {
        Pause.sleep(Duration.ofMillis(200));
      }
    }
  }

  private void tend() {
    Database.Reading reading = database.reading();
    try {
      if (reading != null) {
        tend(reading.bridge());
      }
    } catch (IOException e) {
      complaints.set(TOPIC, ServiceProcess.unableToStart(e));
    }
  }

  private void tend(Bridge bridge) throws IOException {
    ServiceSettings settings = ServiceSettings.in(bridge.externalIds());
    Optional<Interface> device =
        bridge.interfaces().stream().filter(row -> row.name().equals(ServiceDevice.NAME)).findAny();
    if ("off".equals(bridge.externalIds().get(SETTING))) {
      stop();
      complaints.set(TOPIC, null);
      if (device.isPresent()) {
        ovs.vsctl(List.of("--if-exists", "del-port", ServiceDevice.NAME));
      }
      SwitchLink open = link;
      if (needed && !saidOff && open != null) {
        saidOff = true;
        Messages.flowMod(open.out(), 1, FlowCommand.ADD, CheckResults.rule(CheckResults.OFF));
      }
      return;
    }
    saidOff = false;
    needed |=
        device.isPresent() || !settings.metadata().isEmpty() || !settings.resolvers().isEmpty();
    boolean plugged =
        device.filter(row -> row.mark() == ServedPort.MARK && !row.dead()).isPresent();
    if (needed && (child == null || !child.settings.equals(settings) || child.failed(plugged))) {
      stop();
      child = new Child(settings);
    }
  }

  private void stop() {
    if (child != null) {
      child.process.destroy();
      child.process.onExit().completeOnTimeout(child.process, SETTLING_NANOS, NANOSECONDS).join();
      child.process.destroyForcibly().onExit().join();
      child = null;
    }
  }

  private final class Child {
    final ServiceSettings settings;
    final Process process;
    final long startedAt = System.nanoTime();
    volatile long heardAt = startedAt;

    /** When it was last starting, or had its device in the switch. */
    long soundAt = startedAt;

    Child(ServiceSettings settings) throws IOException {
      this.settings = settings;
      process =
          new ProcessBuilder(
                  System.getProperty("tern.launcher", "tern-agent"),
                  "serve",
                  ovs.bridge(),
                  ovs.folder().toString())
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
      process
          .outputWriter(UTF_8)
          .append(Json.MAPPER.writeValueAsString(settings))
          .append('\n')
          .flush();
      Thread.ofPlatform().name("services-news").start(this::listen);
    }

    private void listen() {
      try (BufferedReader lines = process.inputReader(UTF_8)) {
        for (String line = lines.readLine(); line != null; line = lines.readLine()) {
          heardAt = System.nanoTime();
          complaints.set(TOPIC, line.isEmpty() ? null : line);
        }
      } catch (IOException _) {
        // It has been stopped.
      }
      process.onExit().thenRun(ServiceKeeper.this::wake);
    }

    boolean failed(boolean plugged) {
      long now = System.nanoTime();
      if (!process.isAlive()) {
        if (heardAt == startedAt) {
          complaints.set(
              TOPIC, "its metadata and name service does not start, and the agent's log says why");
        }
        return now - startedAt > SETTLING_NANOS;
      }
      if (heardAt == startedAt) {
        soundAt = now;
        if (now - startedAt > 3 * SILENT_NANOS) {
          complaints.set(TOPIC, "its metadata and name service has not finished starting");
        }
        return now - startedAt > STARTING_NANOS;
      }
      soundAt = plugged ? now : soundAt;
      if (now - heardAt > SILENT_NANOS) {
        complaints.set(TOPIC, "its metadata and name service has stopped answering");
      }
      return now - soundAt > SETTLING_NANOS || now - heardAt > 3 * SILENT_NANOS;
    }
  }
}
