package dev.tern.agent.services;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.node.Json;
import dev.tern.node.Pause;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The process that {@link ServiceKeeper} starts. If one of its standing threads fails, it ends. */
public final class ServiceProcess {
  private static final Logger LOG = LoggerFactory.getLogger(ServiceProcess.class);
  private static final Duration BEAT = Duration.ofSeconds(2);

  private ServiceProcess() {}

  /** Takes Open vSwitch's run folder, and the bridge's name. */
  public static void main(String[] arguments) throws InterruptedException {
    var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    try {
      start(
          new LocalSwitch(Path.of(arguments[0]), arguments[1]),
          Json.MAPPER.readValue(input.readLine(), ServiceSettings.class));
      input.transferTo(Writer.nullWriter());
    } catch (IOException | RuntimeException e) {
      tell(unableToStart(e));
    }
    System.exit(1);
  }

  static String unableToStart(Exception cause) {
    return "its metadata and name service cannot start: " + cause.getMessage();
  }

  private static void start(LocalSwitch ovs, ServiceSettings settings)
      throws IOException, InterruptedException {
    var relay = new MetadataRelay(settings.metadata(), Path.of(settings.secret()));
    var reception =
        new ServiceListener(
            new SwitchBook(ovs), relay, NameServer.using(settings.resolverAddresses()));
    ServiceDevice device = ServiceDevice.plugInto(ovs, settings);
    repeat("metadata", () -> reception.takeMetadata(device.metadata().accept()));
    repeat("name-streams", () -> reception.takeNames(device.nameStreams().accept()));
    repeat("names", () -> reception.takeDatagram(device.names(), device.answers()));
    var checker = new HealthChecker(ovs);
    device.inside().execute(forever("checks", checker::serve));
    repeat(
        "tidying",
        () -> {
          Pause.sleep(BEAT);
          reception.forgetIdle();
          relay.recheck();
        });
    repeat(
        "beat",
        () -> {
          tell(relay.trouble().isEmpty() ? checker.trouble() : relay.trouble());
          Pause.sleep(BEAT);
        });
  }

  private static void tell(String complaint) {
    System.out.println(complaint.replaceAll("[\\n;]", ","));
  }

  static void repeat(String name, ServiceListener.Work step) {
    Thread.ofPlatform().name(name).start(forever(name, step));
  }

  private static Runnable forever(String name, ServiceListener.Work step) {
    return () -> {
      try {
        while (true) {
          step.run();
        }
      } catch (IOException | RuntimeException | Error e) {
        LOG.error("the {} thread failed", name, e);
        Runtime.getRuntime().halt(1);
      }
    };
  }
}
